//! Tells a destination whose its waiting keys are, so that a revocation erases them even if the source has forgotten.
//! It must also know whose its [read](super::read) keys are, to see the slave move on.
//!
//! So must a source, to name them to a [moved](super::strays) slave's home. Either end that has a read key and lacks that
//! keeps asking the other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use super::{Accounts, HeldKey, Issued, Ledger, StoredKey};
use crate::env::Env;
use crate::wire::{AFTER_0_4, KeyClaim, Place, StockId};
use crate::{CollectRequest, KeyId, Micros, SECOND};

/// By then the source has heard that most keys are finished.
const TOLD_AFTER: Micros = 2 * SECOND;
/// When an owner is due that the other end lacks.
const ASKED_FOR: Micros = 0;
/// Bounds what a lying peer can cost.
const MAX_NAME_BYTES: usize = 1024;
const ASKED_EVERY: Micros = 5 * SECOND;
const ASKED_AT_ONCE: usize = 2048;

/// The read keys that had no owner when they were last looked at.
#[derive(Default)]
pub(super) struct Unowned {
    keys: BTreeSet<Place>,
    /// How far this round of questions has got, and when the next begins.
    asked_to: Option<Place>,
    next_round: Micros,
    /// At a source, the lost keys whose destinations are to be told that they may take one path.
    laxer: BTreeMap<StockId, Vec<KeyId>>,
}

impl StoredKey {
    /// Release 0.4.0 says of every key that its pair does not refuse one path.
    fn learn_terms(&mut self, env: &Env, refuses_single_path: bool) {
        self.refuses_single_path |= refuses_single_path;
        self.allows_single_path = !self.refuses_single_path && env.config.topology.allows(AFTER_0_4);
    }
}

impl Accounts {
    /// The key has just been issued, or is a pad that has just had its deposit.
    pub fn tell_owner(&mut self, now: Micros, stock: StockId, untagged: KeyId) {
        if stock.source != stock.destination {
            self.account(stock).untold_owners.push_back((now + TOLD_AFTER, untagged));
        }
    }

    /// The other end does not know whose the key is. Returns whether it is to be told.
    pub fn tell_owner_again(&mut self, stock: StockId, untagged: KeyId) -> bool {
        let is_known = self.get(stock, untagged).is_some_and(|HeldKey { stored, .. }| {
            (!stored.stage.is_handed_over() || stored.stage.is_read()) && stored.issued.is_some()
        });
        if is_known {
            self.account(stock).untold_owners.push_front((ASKED_FOR, untagged));
        }
        is_known
    }

    /// A destination that has handed a key over has stored whose it is. Only one that has said that it lacks that is told.
    /// A keeper is told only a pad's [age](super::ages).
    pub fn take_owners_due(&mut self, env: &Env, stock: StockId) -> Vec<KeyId> {
        let is_known = |HeldKey { stored, is_pad, .. }: &HeldKey| {
            stored.stage.is_handed_over()
                && (*is_pad
                    || stored.issued.as_ref().is_some_and(|it| env.config.moves.of(&it.slave).is_none()))
        };
        let mut keys = Vec::new();
        while let Some((due, untagged)) =
            self.account(stock).untold_owners.pop_front_if(|(due, _)| *due <= env.now)
        {
            if self.get(stock, untagged).is_some_and(|held| due == ASKED_FOR || !is_known(held)) {
                keys.push(untagged);
            }
        }
        keys
    }

    pub fn owner(&self, stock: StockId, untagged: KeyId) -> Option<KeyClaim> {
        let key = &self.get(stock, untagged)?.stored;
        let (Issued { id, master, slave, .. }, revoked) = (key.issued.clone()?, key.revoked);
        Some(KeyClaim {
            id,
            master,
            slave,
            revoked,
            retry: None,
            refuse_single_path: key.refuses_single_path,
        })
    }
}

impl Ledger {
    /// At the destination.
    pub fn on_owner(&mut self, env: &Env, stock: StockId, claim: KeyClaim) {
        let KeyClaim { id, master, slave, revoked, refuse_single_path, .. } = claim;
        if self.get(stock, id.untagged()).is_some_and(|held| held.stored.issued.is_none()) {
            self.note_issue(env, (stock, id.untagged()), None);
        }
        let account = self.accounts.account(stock);
        let held = account.entries.get_mut(&id.untagged()).filter(|held| held.stored.issued.is_none());
        let Some(held) = held.filter(|_| master.len().max(slave.len()) <= MAX_NAME_BYTES) else { return };
        (held.stored.issued, held.stored.revoked) =
            (Some(Issued { id, master, slave, retry: None }), revoked);
        held.stored.learn_terms(env, refuse_single_path);
        if held.stored.is_dead(env) {
            account.first_expiry = 0;
        }
        match held.has_own_record || held.stored.stage.is_read() {
            true => self.unstored.push((stock, id.untagged())),
            false => self.storage.touch((stock, id.untagged())),
        }
    }

    /// The destination has no owner for this key. A retry may have fetched it over one path, and its slave may call before
    /// it is back here.
    pub(super) fn tell_terms(&mut self, place @ (stock, untagged): Place) {
        if self.parked.may_be_retried_over_one_path(place) {
            self.unowned.laxer.entry(stock).or_default().push(untagged);
        }
    }

    pub fn take_laxer(&mut self, stock: StockId) -> Vec<KeyId> {
        self.unowned.laxer.remove(&stock).unwrap_or_default()
    }

    /// At the destination.
    pub fn on_laxer(&mut self, env: &Env, (stock, untagged): Place) {
        let unowned = self.get_mut(stock, untagged).filter(|held| held.stored.issued.is_none());
        unowned.into_iter().for_each(|held| held.stored.learn_terms(env, false));
    }

    /// A slave is about to be handed these keys, which names the owner of any whose source has yet to.
    pub fn learn_terms(&mut self, env: &Env, request: &CollectRequest) {
        for untagged in request.ids.iter().map(|id| id.untagged()) {
            let held =
                self.accounts.locate(env.me(), untagged).and_then(|stock| self.get_mut(stock, untagged));
            let unowned = held.filter(|held| held.stored.issued.is_none());
            unowned.into_iter().for_each(|held| held.stored.learn_terms(env, request.refuse_single_path));
        }
    }

    pub(super) fn note_if_unowned(&mut self, env: &Env, place @ (stock, untagged): Place) {
        let is_unowned = |held: &HeldKey| held.stored.issued.is_none() && held.stored.stage.is_read();
        if stock.peer_of(env.me()).is_some()
            && self.get(stock, untagged).is_some_and(|held| is_unowned(held) && !held.is_pad)
        {
            self.unowned.keys.insert(place);
        }
    }

    /// The keys to ask each stock's other end about now. A source checks the answer, and only a whole key has the tag key for that.
    pub fn take_unowned(&mut self, env: &Env) -> BTreeMap<StockId, Vec<KeyId>> {
        let (mut asked, Unowned { keys, asked_to, next_round, .. }) =
            (BTreeMap::<_, Vec<_>>::new(), &mut self.unowned);
        if asked_to.is_none() && env.now < *next_round {
            return asked;
        }
        let next = keys.range((asked_to.map_or(Unbounded, Excluded), Unbounded)).take(ASKED_AT_ONCE);
        let next = Vec::from_iter(next.copied());
        *asked_to = next.last().copied().filter(|_| next.len() == ASKED_AT_ONCE);
        *next_round = if next.is_empty() { 0 } else { env.now + ASKED_EVERY };
        for place @ (stock, untagged) in next {
            let is_source = stock.source == env.me();
            let peer = if is_source { stock.destination } else { stock.source };
            match self
                .get(stock, untagged)
                .map(|held| (held.stored.issued.is_some(), held.stored.key.is_some() || !is_source))
            {
                Some((false, true)) if env.config.topology.allows(AFTER_0_4) && !env.is_retired(peer) => {
                    asked.entry(stock).or_default().push(untagged)
                }
                Some((false, _)) => {}
                Some((true, _)) if is_source => {
                    self.unowned.keys.remove(&place);
                    self.strays.on_owner_known(env);
                }
                Some((true, _)) | None => _ = self.unowned.keys.remove(&place),
            }
        }
        asked
    }

    /// At the source. A read key is in no quota, so nothing counts it.
    pub fn on_owner_returned(&mut self, env: &mut Env, stock: StockId, claim: KeyClaim) {
        let (untagged, is_short) =
            (claim.id.untagged(), claim.master.len().max(claim.slave.len()) <= MAX_NAME_BYTES);
        // A run that has been replaced may still have it ready.
        let Some(HeldKey { stored, .. }) = self.get(stock, untagged).filter(|held| held.may_be_issued())
        else {
            return;
        };
        let is_awaited = stored.issued.is_none() && stored.key.is_some() && stored.stage.is_read();
        if is_awaited && is_short && stored.tag_key.confirms(&claim, claim.revoked) {
            self.note_issue(env, (stock, untagged), None);
            let account = self.accounts.account(stock);
            let stored = &mut account.entries.get_mut(&untagged).expect("it was just found").stored;
            let KeyClaim { id, master, slave, revoked, refuse_single_path, .. } = claim;
            stored.refuses_single_path |= refuse_single_path;
            (stored.issued, stored.revoked) = (Some(Issued { id, master, slave, retry: None }), revoked);
            if stored.is_dead(env) {
                account.first_expiry = 0;
            }
            self.store_alone(env, stock, untagged);
            self.strays.on_owner_known(env);
        }
    }
}
