//! Ends a key that its master's next home, or its recovery node, could still give to a retry.
//!
//! That node asks the key's destination or its keepers, which cannot tell when it expires. So each of those first stores
//! that the key is [withdrawn](Promise::Withdrawn), and the source ends it once their last answers have run out.
//! Each is told once in a session, as a [chore](crate::chores).

use std::collections::{BTreeMap, VecDeque};

use super::{Accounts, Ledger, Promise};
use crate::chores::PART_BYTES;
use crate::env::Env;
use crate::wire::{Fates, Place, StockId};
use crate::{KeyId, Micros};

/// That takes a few milliseconds.
const RETIRED_AT_ONCE: usize = 8192;

struct Withdrawal {
    /// The copies and pads whose holders have yet to store it.
    untold: Vec<Place>,
    ends_at: Micros,
}

/// What one stock's destination has yet to store.
#[derive(Default)]
struct Untold {
    /// Each copy or pad, with its key.
    all: BTreeMap<KeyId, Place>,
    /// Those that this session has yet to send.
    unsent: VecDeque<KeyId>,
}

#[derive(Default)]
pub(crate) struct Withdrawals {
    keys: BTreeMap<Place, Withdrawal>,
    untold: BTreeMap<StockId, Untold>,
    /// The keys whose holders have all stored it, each with when it may end.
    told: VecDeque<(Micros, Place)>,
}

impl Withdrawals {
    fn begin(&mut self, env: &Env, key: Place, mut untold: Vec<Place>) {
        untold.retain(|(stock, _)| !env.is_retired(stock.destination));
        for &(stock, untagged) in &untold {
            let Untold { all, unsent } = self.untold.entry(stock).or_default();
            all.insert(untagged, key);
            unsent.push_back(untagged);
        }
        let ends_at = env.now + Fates::OFFER_NEEDS;
        self.told.extend(untold.is_empty().then_some((ends_at, key)));
        self.keys.insert(key, Withdrawal { untold, ends_at });
    }

    pub fn stocks_with_unsent(&self) -> impl Iterator<Item = StockId> {
        self.untold.iter().filter(|(_, untold)| !untold.unsent.is_empty()).map(|(stock, _)| *stock)
    }

    pub fn take_part(&mut self, stock: StockId) -> Vec<KeyId> {
        let Some(Untold { unsent, .. }) = self.untold.get_mut(&stock) else { return Vec::new() };
        unsent.drain(..unsent.len().min(PART_BYTES / size_of::<KeyId>())).collect()
    }

    /// The stock has a new session.
    pub fn send_again(&mut self, stock: StockId) {
        if let Some(Untold { all, unsent }) = self.untold.get_mut(&stock) {
            *unsent = all.keys().copied().collect();
        }
    }

    pub fn on_stored(&mut self, env: &Env, told @ (stock, untagged): Place) {
        let Some(key) = self.untold.get_mut(&stock).and_then(|it| it.all.remove(&untagged)) else { return };
        if let Some(it) = self.keys.get_mut(&key).filter(|it| it.untold.contains(&told)) {
            it.untold.retain(|place| *place != told);
            it.ends_at = env.now + Fates::OFFER_NEEDS;
            self.told.extend(it.untold.is_empty().then_some((it.ends_at, key)));
        }
    }

    pub(super) fn has_due(&self, now: Micros) -> bool {
        self.told.front().is_some_and(|(at, _)| now >= *at)
    }

    /// The next key that no node offers any more.
    pub(super) fn take_due(&mut self, now: Micros) -> Option<Place> {
        while let Some((_, key)) = self.told.pop_front_if(|(at, _)| now >= *at) {
            // It may have been withdrawn anew.
            if self.keys.get(&key).is_some_and(|it| it.untold.is_empty() && now >= it.ends_at) {
                return self.keys.remove(&key).map(|_| key);
            }
        }
        None
    }
}

impl Accounts {
    pub fn is_withdrawn(&self, (stock, untagged): Place) -> bool {
        self.get(stock, untagged).is_some_and(|held| held.stored.promise == Promise::Withdrawn)
    }
}

impl Ledger {
    /// For a key that is withdrawn, and due to end. Returns whether it must wait for other nodes.
    pub(super) fn begin_withdrawal(&mut self, env: &Env, place @ (stock, _): Place) -> bool {
        if !self.is_master_elsewhere(env, place) {
            return false;
        }
        let untold = if stock.destination == env.me() { self.pads_of(place) } else { vec![place] };
        self.withdrawals.begin(env, place, untold);
        true
    }

    fn is_master_elsewhere(&self, env: &Env, place @ (stock, untagged): Place) -> bool {
        let moves = &env.config.moves;
        let is_elsewhere = |master: &str| {
            moves.refuges.recovery_of(master).is_some()
                || moves.home(master).is_some_and(|home| home != env.me())
        };
        let issued = self.get(stock, untagged).and_then(|held| held.stored.issued.as_ref());
        issued.is_some_and(|issued| is_elsewhere(&issued.master)) || self.may_have_token_elsewhere(env, place)
    }

    /// Whether another node may just have given the key to a retry, so that its slave must be served until it ends.
    pub(super) fn may_be_on_offer_elsewhere(&self, env: &Env, place @ (stock, untagged): Place) -> bool {
        let Some(held) = self.get(stock, untagged).filter(|_| stock.source == env.me()) else { return false };
        (held.stored.call().is_some() || self.may_have_token_elsewhere(env, place))
            && !held.stored.stage.may_be_delivered()
            && self.is_master_elsewhere(env, place)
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

    /// Runs about once a second. A retired node offers nothing. Returns the stocks whose destinations are awaited.
    pub fn review_withdrawals(&mut self, env: &Env) -> Vec<StockId> {
        let retired = self.withdrawals.untold.iter().filter(|(stock, _)| env.is_retired(stock.destination));
        let retired = retired.flat_map(|(stock, untold)| untold.all.keys().map(|id| (*stock, *id)));
        for place in Vec::from_iter(retired.take(RETIRED_AT_ONCE)) {
            self.withdrawals.on_stored(env, place);
        }
        self.withdrawals.untold.retain(|_, untold| !untold.all.is_empty());
        self.withdrawals.untold.keys().copied().filter(|stock| !env.is_retired(stock.destination)).collect()
    }

    /// At the destination.
    pub fn on_withdrawn(&mut self, env: &mut Env, (stock, untagged): Place) {
        if let Some(held) = self.get_mut(stock, untagged) {
            held.stored.promise = Promise::Withdrawn;
            self.store_alone(env, stock, untagged);
        }
    }
}
