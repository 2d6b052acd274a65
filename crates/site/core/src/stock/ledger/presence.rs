//! Whether this node has a key that another asks after. To lack a key is not to know that it is finished.

use super::Ledger;
use crate::KeyId;
use crate::env::Env;
use crate::serials::Serials;
use crate::wire::{Place, StockId};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Presence {
    /// It is whole, and on a disk that is current.
    Held,
    Finished,
    /// It will never be here, since the other end is retired. Another node may have it.
    Lacking,
    /// It may yet come back, or turn out to be finished. Nothing may be denied or acknowledged meanwhile.
    Unknown,
}

impl Ledger {
    /// A moved application waits for this key. If this node has lost it, it is to come back ahead of the backlog.
    pub fn on_sought(&mut self, env: &Env, untagged: KeyId) {
        let stock = self.accounts.locate_own(env.me(), untagged).or(StockId::holding(untagged, env.me()));
        let is_lost = |&place @ (stock, _): &Place| {
            self.get(stock, untagged).map_or(self.parked.awaits_pads(place), |held| held.stored.key.is_none())
        };
        let lost = stock.map(|stock| (stock, untagged)).filter(is_lost);
        self.to_hurry.extend(lost);
    }

    /// If the answer rests on another node, that is asked.
    pub fn presence(
        &mut self,
        env: &mut Env,
        serials: &Serials,
        place @ (stock, untagged): Place,
    ) -> Presence {
        let peer = stock.peer_of(env.me());
        let is_alone = peer.is_some_and(|peer| env.is_retired(peer));
        match self.get(stock, untagged) {
            Some(held) if held.stored.key.is_some() => match self.may_be_stale(env, stock, untagged) {
                true => Presence::Unknown,
                false => Presence::Held,
            },
            None if self.accounts.is_on_offer(env, place) => Presence::Unknown,
            None if peer.is_none() => {
                let may_come = !serials.is_leased()
                    || self.parked.awaits_pads(place)
                    || self.reclaiming.may_turn_up(env, untagged);
                if may_come { Presence::Unknown } else { Presence::Finished }
            }
            None if self.accounts.would_hold(stock, untagged) => Presence::Finished,
            _ if is_alone => Presence::Lacking,
            _ => {
                self.to_compare.extend((stock.source == env.me()).then_some(stock));
                Presence::Unknown
            }
        }
    }
}
