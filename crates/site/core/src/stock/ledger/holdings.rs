//! Counts the unfinished keys, for an operator who is about to remove a machine.
//!
//! Most counts are [kept](super::entries::Tally) as keys change. Only wraps must be looked at, which goes in steps.

use std::collections::BTreeMap;

use super::Ledger;
use crate::Holding;
use crate::env::Env;
use crate::wire::{Place, StockId};

/// What the wraps that have been looked at add to one stock's counts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wraps {
    /// Keys of which only the wrap is here.
    pub issued: u64,
    pub pads: u64,
    pub unwrapped: u64,
}

impl Wraps {
    pub fn holding_of(self, StockId { source, destination, grade }: StockId) -> Holding {
        let Self { issued, pads, unwrapped } = self;
        Holding { source, destination, grade, issued, unclaimed: 0, pads, unwrapped, in_step: None }
    }
}

impl Ledger {
    /// Call before [`count_wraps`](Self::count_wraps), so that none is missed as it is opened.
    pub fn count_parked_wraps(&self, counts: &mut BTreeMap<StockId, Wraps>) {
        for (&place, _) in self.parked.wrapped() {
            counts.entry(place.0).or_default().issued += 1;
            self.pads_of(place).iter().for_each(|(stock, _)| counts.entry(*stock).or_default().pads += 1);
        }
    }

    /// Looks at up to `most` of the keys within this node, after `last`. Returns where to go on.
    pub fn count_wraps(
        &self,
        env: &Env,
        last: Option<Place>,
        most: usize,
        counts: &mut BTreeMap<StockId, Wraps>,
    ) -> Option<Place> {
        let can_wrap =
            !env.config.topology.neighbours(env.me()).is_empty() && !env.config.witnesses.is_empty();
        let (mut keys, mut seen) = (self.accounts.own_keys(env, last), None);
        for (place @ (own, untagged), held) in keys.by_ref().take(most) {
            counts.entry(own).or_default().unwrapped += u64::from(can_wrap && self.lacks_wrap(env, held));
            for &pad @ (stock, _) in held.stored.wrap.iter().flat_map(|wrap| &wrap.pads) {
                counts.entry(stock).or_default().pads += u64::from(self.wrapped_under(pad) == Some(untagged));
            }
            seen = Some(place);
        }
        keys.next().and(seen)
    }

    /// Whether a key waits here whose other end has retired. It goes nowhere else until its slave names it.
    pub fn has_keys_of_retired(&self, env: &Env) -> bool {
        self.accounts.iter().any(|(stock, account)| {
            stock.peer_of(env.me()).is_some_and(|peer| env.is_retired(peer))
                && account.tally().whole_and_waiting > 0
        })
    }

    /// None says whether its stock is in step.
    pub fn holdings(
        &self,
        env: &Env,
        wraps: &BTreeMap<StockId, Wraps>,
    ) -> impl Iterator<Item = (StockId, Holding)> {
        self.accounts.iter().filter(|(stock, _)| !stock.is_for_guests()).map(move |(&stock, account)| {
            let (tally, holding) =
                (account.tally(), wraps.get(&stock).copied().unwrap_or_default().holding_of(stock));
            let (issued, unclaimed) = match stock.source == env.me() {
                true => (tally.whole_and_issued, 0),
                false => (tally.whole_and_claimed, tally.whole - tally.whole_and_claimed),
            };
            (
                stock,
                Holding { issued: holding.issued + issued as u64, unclaimed: unclaimed as u64, ..holding },
            )
        })
    }
}
