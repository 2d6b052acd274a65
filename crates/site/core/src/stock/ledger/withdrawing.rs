//! Ends a key that its master's next home, or its recovery node, could still give to a retry.
//!
//! That node asks the key's destination or its keepers, which cannot tell when it expires. So each of those first stores
//! that the key is [withdrawn](Promise::Withdrawn), and the source ends it once their last answers have run out.

use std::collections::BTreeMap;

use super::{Accounts, Ledger, Promise};
use crate::env::Env;
use crate::wire::{Fates, Place, StockId};
use crate::{KeyId, Micros};

pub(super) struct Withdrawal {
    /// The copies and pads whose holders have yet to store it.
    untold: Vec<Place>,
    last_told_at: Micros,
}

impl Accounts {
    pub fn is_withdrawn(&self, (stock, untagged): Place) -> bool {
        self.get(stock, untagged).is_some_and(|held| held.stored.promise == Promise::Withdrawn)
    }
}

impl Ledger {
    /// For a key that is withdrawn, and due to end. Returns whether it must wait for other nodes.
    pub(super) fn begin_withdrawal(&mut self, env: &Env, place @ (stock, untagged): Place) -> bool {
        let moves = &env.config.moves;
        let is_elsewhere = |master: &str| {
            moves.refuges.recovery_of(master).is_some()
                || moves.home(master).is_some_and(|home| home != env.me())
        };
        let issued = self.get(stock, untagged).and_then(|held| held.stored.issued.as_ref());
        if !issued.is_some_and(|issued| is_elsewhere(&issued.master))
            && !self.may_have_token_elsewhere(env, place)
        {
            return false;
        }
        let untold = if stock.destination == env.me() { self.pads_of(place) } else { vec![place] };
        self.withdrawals.insert(place, Withdrawal { untold, last_told_at: env.now });
        true
    }

    /// Whether a recovery node may have a token for this key that only the recorder [had received](crate::commit_order).
    pub(super) fn may_have_token_elsewhere(&self, env: &Env, (stock, untagged): Place) -> bool {
        stock.destination != env.me()
            && env
                .config
                .moves
                .refuges
                .recoveries()
                .any(|it| it.node == env.me() && untagged.serial() < it.ceiling)
            && self
                .get(stock, untagged)
                .is_some_and(|it| !it.is_own && !it.is_pad && it.stored.call().is_none())
    }

    /// Runs about once a second. Ends the keys that no node offers any more, and returns what each stock is to be told.
    pub fn advance_withdrawals(&mut self, env: &mut Env) -> BTreeMap<StockId, Vec<KeyId>> {
        let mut untold = BTreeMap::<_, Vec<_>>::new();
        for (place @ (stock, untagged), mut it) in std::mem::take(&mut self.withdrawals) {
            if !self.accounts.is_withdrawn(place) {
                continue;
            }
            it.untold.retain(|(stock, _)| !env.is_retired(stock.destination));
            if it.untold.is_empty() && env.now >= it.last_told_at + Fates::OFFER_NEEDS {
                self.end(env, stock, untagged);
            } else {
                it.untold.iter().for_each(|(stock, id)| untold.entry(*stock).or_default().push(*id));
                self.withdrawals.insert(place, it);
            }
        }
        untold
    }

    pub fn on_withdrawal_stored(&mut self, env: &Env, told: Place) {
        let wrapped = self.wrapped_under(told).and_then(|id| Some((StockId::holding(id, env.me())?, id)));
        if let Some(it) =
            self.withdrawals.get_mut(&wrapped.unwrap_or(told)).filter(|it| it.untold.contains(&told))
        {
            it.untold.retain(|place| *place != told);
            it.last_told_at = env.now;
        }
    }

    /// At the destination.
    pub fn on_withdrawn(&mut self, env: &mut Env, (stock, untagged): Place) {
        if let Some(held) = self.get_mut(stock, untagged) {
            held.stored.promise = Promise::Withdrawn;
            self.store_alone(env, stock, untagged);
        }
    }
}
