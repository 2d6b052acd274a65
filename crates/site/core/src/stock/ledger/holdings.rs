//! Counts the unfinished keys, for an operator who is about to remove a machine.

use std::iter::successors;

use super::Ledger;
use crate::Holding;
use crate::NodeId;
use crate::env::Env;
use crate::wire::Deposit;
use crate::wire::StockId;

impl Ledger {
    pub fn all_deposits_of(&self, me: NodeId, source: NodeId) -> Vec<Deposit> {
        let next = |(_, rest): &(_, Option<_>)| {
            rest.map(|from| self.deposits.deposits_of(me, source, Some(from), 0))
        };
        successors(Some(self.deposits.deposits_of(me, source, None, 0)), next)
            .flat_map(|(page, _)| page)
            .collect()
    }

    /// None says whether its stock is in step.
    pub fn holdings(&self, env: &Env) -> impl Iterator<Item = (StockId, Holding)> {
        let can_wrap =
            !env.config.topology.neighbours(env.me()).is_empty() && !env.config.witnesses.is_empty();
        self.accounts.iter().filter(|(stock, _)| !stock.is_for_guests()).map(move |(&stock, account)| {
            let StockId { source, destination, grade } = stock;
            let (mut issued, mut unclaimed, mut pads, mut unwrapped) = (0, 0, 0, 0);
            for (&untagged, held) in account.entries.iter().filter(|(_, held)| held.stored.key.is_some()) {
                let key = &held.stored;
                match source == env.me() {
                    true => issued += u64::from(held.may_be_issued()),
                    false if key.issued.is_some() || key.stage.is_handed_over() => issued += 1,
                    false => unclaimed += 1,
                }
                pads += u64::from(self.is_needed_pad(env, (stock, untagged)));
                unwrapped += u64::from(source == destination && can_wrap && self.lacks_wrap(env, held));
            }
            for (&place, _) in self.parked.wrapped() {
                issued += u64::from(place.0 == stock);
                pads += self.pads_of(place).iter().filter(|pad| pad.0 == stock).count() as u64;
            }
            (stock, Holding { source, destination, grade, issued, unclaimed, pads, unwrapped, in_step: None })
        })
    }
}
