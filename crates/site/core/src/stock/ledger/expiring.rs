//! Keeps a destination from serving the keys of an expired backlog that its source has yet to finish.
//!
//! Only the source ends a key, and it ends a backlog at the pace of the line. So a call waits while the destination asks
//! about any key that is over by its own [count](super::ages). That may have missed time, so a source also says how far
//! the expired keys of a backlog go.
//! One that has expired then ends before all others. None of this is stored, and none outlasts the session.

use std::collections::BTreeMap;
use std::mem::{replace, take};

use super::Ledger;
use crate::env::Env;
use crate::wire::{Fates, LedgerMessage, StockId};
use crate::{KeyId, Micros, SECOND};

/// The last keys that were due have been withdrawn and finished by then.
const LINGERS: Micros = 10 * SECOND;
/// A scan finds an expired key no sooner than that either.
const ANSWER_LASTS: Micros = SECOND;
/// A source that takes longer holds up no call, as one that is down never does.
const PATIENCE: Micros = SECOND;
const IDS_PER_QUESTION: usize = 512;

#[derive(Default)]
pub(super) struct Expiring {
    /// No later key is known to have expired.
    up_to: KeyId,
    /// At the source: what this session has said of that, and when keys were last due.
    told: KeyId,
    last_due_at: Micros,
    /// At the destination: whether calls for each key wait, and when to ask again.
    waits: BTreeMap<KeyId, (bool, Micros)>,
    unasked: Vec<KeyId>,
    unanswered_since: Option<Micros>,
    /// When it last offered any key to a master's new home or recovery node.
    offered_at: Micros,
}

impl Expiring {
    pub fn on_found(&mut self, now: Micros, last: KeyId) {
        (self.up_to, self.last_due_at) = (self.up_to.max(last), now);
    }

    /// Returns whether it is over.
    pub fn review(&mut self, now: Micros, has_due_keys: bool) -> bool {
        if has_due_keys {
            self.last_due_at = now;
        }
        let is_over = now >= self.last_due_at + LINGERS;
        if is_over {
            self.up_to = KeyId::default();
        }
        is_over
    }

    pub fn on_new_session(&mut self, is_source: bool) {
        match is_source {
            true => self.told = KeyId::default(),
            false => self.on_told(KeyId::default()),
        }
    }

    fn on_told(&mut self, up_to: KeyId) {
        if up_to == KeyId::default() {
            *self = Self { offered_at: self.offered_at, ..Self::default() };
        }
        self.up_to = up_to;
    }

    /// A key that this run or the last has just offered may be with its master, so its slave must have it too.
    pub fn may_have_just_offered(&self, env: &Env) -> bool {
        env.now < self.offered_at.max(env.started_at) + Fates::OFFER_NEEDS
    }

    /// At the destination, for a call that names this key.
    pub fn holds_up(&mut self, env: &Env, untagged: KeyId, is_over: bool) -> bool {
        if !is_over && untagged > self.up_to
            || self.unanswered_since.is_some_and(|since| env.now >= since + PATIENCE)
        {
            return false;
        }
        let wait = self.waits.entry(untagged).or_default();
        if env.now >= wait.1 {
            *wait = (true, env.now + PATIENCE);
            self.unasked.push(untagged);
            self.unanswered_since.get_or_insert(env.now);
        }
        wait.0
    }

    pub fn has_questions(&self) -> bool {
        !self.unasked.is_empty()
    }
}

impl Ledger {
    /// What this end has to say.
    pub fn take_expiring(&mut self, env: &Env, stock: StockId) -> Vec<LedgerMessage> {
        let expiring = &mut self.account(stock).expiring;
        if stock.source == env.me() {
            let is_news = replace(&mut expiring.told, expiring.up_to) != expiring.up_to;
            return Vec::from_iter(is_news.then_some(LedgerMessage::Expiring(expiring.up_to)));
        }
        let unasked = take(&mut expiring.unasked);
        unasked.chunks(IDS_PER_QUESTION).map(|ids| LedgerMessage::AskExpired(ids.to_vec())).collect()
    }

    pub fn on_expiring(&mut self, stock: StockId, up_to: KeyId) {
        self.account(stock).expiring.on_told(up_to);
    }

    pub fn on_asked_if_expired(&mut self, env: &mut Env, stock: StockId, ids: Vec<KeyId>) -> LedgerMessage {
        let answer = |untagged| (untagged, self.hurry_own_expiry(env, (stock, untagged)));
        LedgerMessage::Expired(ids.into_iter().take(IDS_PER_QUESTION).map(answer).collect())
    }

    pub fn on_expired(&mut self, env: &Env, stock: StockId, answers: Vec<(KeyId, bool)>) {
        let expiring = &mut self.account(stock).expiring;
        expiring.unanswered_since = None;
        expiring.waits.retain(|_, (_, until)| env.now < *until + PATIENCE);
        for (untagged, has_expired) in answers {
            expiring.waits.entry(untagged).and_modify(|wait| *wait = (has_expired, env.now + ANSWER_LASTS));
        }
    }

    pub fn on_offered(&mut self, env: &Env, stock: StockId) {
        self.account(stock).expiring.offered_at = env.now;
    }
}
