//! Lets a master that lost a reply ask again under the same token, and get the same keys.
//!
//! What a retry's reply rests on is in each key's stored [`Promise`]. A token outlives its keys, however they end, so
//! the last retries are refused before any gets new ones.

use std::collections::{BTreeMap, VecDeque};

use super::key::Call;
use super::{Ending, Issued, Ledger, Promise, State, StoredKey};
use crate::env::Env;
use crate::facts::Ticket;
use crate::journal::{Pending, Record};
use crate::wire::{Deed, Facts, Place, StockId};
use crate::{AuditEvent, History, IssueRequest, KeyId, Micros, SECOND, Served, WaitingFor};

/// A token outlives its keys by this long.
const STRAYS_WITHIN: Micros = 3 * SECOND;
/// A retry gets no key that has less of its lifetime left, since its slave must yet collect it.
const TIME_TO_COLLECT: Micros = SECOND / 2;
/// Keys that no reply has carried wait this long for a retry. They would otherwise fill their master's quota.
const UNSEEN_KEPT_FOR: Micros = 10 * SECOND;

impl IssueRequest {
    pub(crate) fn call(&self) -> Option<Call> {
        Some((self.retry?, self.revoked))
    }
}

struct Reply {
    stock: StockId,
    /// Empty until the request has been filled.
    ids: Vec<KeyId>,
    /// How many of `ids` are still in the ledger or in `finished`.
    left: u32,
    /// The write that ties the keys to the token.
    stored: Pending,
    /// No ticket up to this one covers the last renewal of its keys.
    renewed_after: Ticket,
    /// A retry has been sent them in this run.
    is_seen: bool,
}

#[derive(Default)]
pub(crate) struct Retries {
    replies: BTreeMap<Call, Reply>,
    /// Keys that have left the ledger, but which a retry may still want. The disk has only their [deeds](super::deeds).
    finished: BTreeMap<KeyId, StoredKey>,
    forget_at: VecDeque<(Micros, Place)>,
    /// The calls whose keys nobody has seen, and when each is given up.
    unseen: BTreeMap<Call, Micros>,
    /// Those of earlier runs. Their wait begins once this one has every fact.
    once_unseen: Vec<Call>,
}

pub(crate) enum Replay {
    /// No request with this token is remembered.
    New,
    Wait(WaitingFor),
    /// With the writes that tie them to the token, and the ticket that the reply's must come after.
    Same(Served, Pending, Ticket),
    /// Some of the keys were collected too long ago.
    Gone,
}

impl Retries {
    /// A request with this token is waiting to be filled, or [abandoned](Self::abandon).
    pub fn begin(&mut self, stock: StockId, call: Call) {
        self.reply(stock, call);
    }

    pub fn abandon(&mut self, call: Call) {
        self.replies.remove(&call);
    }

    pub(super) fn keys_of(&self, call: Call) -> Option<(StockId, &[KeyId])> {
        self.replies.get(&call).map(|reply| (reply.stock, &reply.ids[..]))
    }

    pub(super) fn remember(&mut self, stock: StockId, stored: &StoredKey) {
        if let Some(Issued { id, retry: Some(token), .. }) = stored.issued {
            let reply = self.reply(stock, (token, stored.revoked));
            // Attempts in two stocks: the master has had the later one's, if any.
            if reply.stock != stock {
                if reply.ids.last() > Some(&id) {
                    return;
                }
                (reply.stock, reply.ids, reply.left) = (stock, Vec::new(), 0);
            }
            reply.ids.insert(reply.ids.partition_point(|earlier| *earlier < id), id);
            reply.left += 1;
        }
    }

    /// Undoes [`remember`](Self::remember).
    pub(super) fn unload(&mut self, stored: &StoredKey) {
        self.release(stored);
        if let Some(Issued { id, retry: Some(token), .. }) = stored.issued
            && let Some(reply) = self.replies.get_mut(&(token, stored.revoked))
        {
            reply.ids.retain(|other| *other != id);
        }
    }

    pub(super) fn into_scrap(self) -> impl Iterator<Item = ()> {
        self.replies.into_iter().map(drop).chain(self.finished.into_iter().map(drop))
    }

    pub(super) fn note_unseen(&mut self, stored: &StoredKey) {
        self.once_unseen.extend(stored.call().filter(|_| stored.promise == Promise::Unseen));
    }

    /// Another run has given this key to its call, which may be one that this run has refused.
    pub(super) fn on_recalled(&mut self, stored: &StoredKey) {
        stored.call().into_iter().for_each(|call| _ = self.unseen.remove(&call));
        self.note_unseen(stored);
    }

    pub(super) fn await_write(&mut self, stock: StockId, call: Call, stored: Pending) {
        let reply = self.reply(stock, call);
        reply.stored = stored.and(&reply.stored);
    }

    pub(super) fn finish(&mut self, env: &mut Env, place: Place, mut stored: StoredKey, ending: Ending) {
        let record = Record::Deed(place.0, place.1);
        if stored.issued.as_ref().is_none_or(|issued| issued.retry.is_none()) {
            return env.journal.untell(record);
        }
        if ending == Ending::Expired {
            (stored.key, stored.promise) = (None, Promise::Withdrawn);
        }
        let facts = Facts { issued: stored.issued.clone(), revoked: stored.revoked, ..Facts::default() };
        let deed = Deed { facts, ..Deed::default() };
        env.journal.put(record, &deed);
        if stored.wrap.take().is_some() {
            env.journal.tell(record, || &deed);
        }
        self.finished.insert(place.1, stored);
        self.forget_at.push_back((env.now + STRAYS_WITHIN, place));
    }

    pub(super) fn has_ended(&self, untagged: KeyId) -> bool {
        self.finished.contains_key(&untagged)
    }

    pub(super) fn expire(&mut self, env: &mut Env) {
        while let Some((_, (stock, id))) = self.forget_at.pop_front_if(|(at, _)| env.now >= *at) {
            if let Some(stored) = self.finished.remove(&id) {
                self.release(&stored);
                env.journal.delete(Record::Deed(stock, id));
                env.journal.untell(Record::Deed(stock, id));
            }
        }
    }

    fn reply(&mut self, stock: StockId, call: Call) -> &mut Reply {
        let new = || Reply {
            stock,
            ids: Vec::new(),
            left: 0,
            stored: Pending::default(),
            renewed_after: Ticket::default(),
            is_seen: false,
        };
        self.replies.entry(call).or_insert_with(new)
    }

    fn release(&mut self, stored: &StoredKey) {
        if let Some(Issued { id, retry: Some(token), .. }) = stored.issued
            && let Some(reply) = self.replies.get_mut(&(token, stored.revoked))
            && reply.ids.contains(&id)
        {
            reply.left -= 1;
            if reply.left == 0 {
                self.replies.remove(&(token, stored.revoked));
                self.unseen.remove(&(token, stored.revoked));
            }
        }
    }
}

impl Ledger {
    /// The untagged IDs of the call's keys that are still in the ledger.
    pub fn unfinished_of(&self, call: Call) -> Option<(StockId, Vec<KeyId>)> {
        let (stock, ids) = self.retries.keys_of(call)?;
        Some((
            stock,
            ids.iter().map(|id| id.untagged()).filter(|id| self.get(stock, *id).is_some()).collect(),
        ))
    }

    pub fn replay(&mut self, env: &mut Env, call: Call, request: &IssueRequest) -> Replay {
        let Some(reply) = self.retries.replies.get(&call) else { return Replay::New };
        if reply.ids.is_empty() || !env.journal.is_done(&reply.stored) {
            return Replay::Wait(WaitingFor::Answer);
        }
        let mut served = Served::default();
        // An old disk may have an earlier attempt's too.
        let ids = &reply.ids[reply.ids.len().saturating_sub(request.count as usize)..];
        for &id in ids {
            let held = self.get(reply.stock, id.untagged()).map(|entry| &entry.stored);
            if let Some(stored) = held.or_else(|| self.retries.finished.get(&id.untagged())) {
                if stored.promise == Promise::Withdrawn {
                    return Replay::Wait(WaitingFor::Recovery);
                }
                served.keys.extend(stored.key.clone().map(|key| (id, key)));
                served.single_path |= stored.single_path;
            }
        }
        if served.keys.len() != request.count as usize {
            return Replay::Gone;
        }
        let (stock, mut waiting) = (reply.stock, Vec::from_iter(ids.iter().map(|id| id.untagged())));
        waiting.retain(|id| self.get(stock, *id).is_some_and(|held| !held.stored.stage.is_handed_over()));
        let ends_soon = |held| self.accounts[&stock].terms.expiry(held) < env.now + TIME_TO_COLLECT;
        if waiting
            .iter()
            .any(|id| self.expires_soon(stock, *id) || self.get(stock, *id).is_some_and(ends_soon))
        {
            return Replay::Wait(WaitingFor::Recovery);
        }
        for untagged in served.keys.iter().map(|(id, _)| id.untagged()) {
            if self.renew(env, request, stock, untagged) {
                self.store_alone(env, stock, untagged);
                self.retries.await_write(stock, call, env.journal.once_durable(()));
                self.retries.reply(stock, call).renewed_after = env.journal.facts.last_ticket();
            } else {
                self.tell_deed(env, stock, untagged);
            }
        }
        let reply = self.retries.reply(stock, call);
        Replay::Same(served, reply.stored.hold(()), reply.renewed_after)
    }

    /// A retry is to have this key. Returns whether that must be stored.
    fn renew(&mut self, env: &mut Env, request: &IssueRequest, stock: StockId, untagged: KeyId) -> bool {
        let Some(stored) = self.get_mut(stock, untagged).map(|held| &mut held.stored) else { return false };
        let is_untrailed = std::mem::take(&mut stored.is_untrailed);
        if let (true, Some(issued), Some(key)) = (is_untrailed, &stored.issued, &stored.key) {
            issued.audit(env, AuditEvent::Issued, request.certificate, key.len(), stored);
        }
        !stored.stage.is_handed_over()
            && std::mem::replace(&mut stored.promise, Promise::Renewed) != Promise::Renewed
            || is_untrailed
    }

    /// The keys that only [deeds](super::deeds) give for this call.
    pub fn awaited_by(&self, call: Call) -> Vec<Place> {
        self.parked.of_call(call)
    }

    /// A retry is being sent the call's keys.
    pub fn on_seen(&mut self, request: &IssueRequest) {
        let Some(call) = request.call() else { return };
        self.retries.unseen.remove(&call);
        self.retries.replies.entry(call).and_modify(|reply| reply.is_seen = true);
    }

    /// The call that took these keys has been refused, before they were durable.
    pub fn on_refused_unseen(&mut self, env: &mut Env, ids: &[KeyId]) {
        let held = ids.first().and_then(|id| self.get(self.locate(env.me(), id.untagged())?, id.untagged()));
        if let Some(held) = held.filter(|held| held.state == State::Fresh)
            && let Some(call) = held.stored.call()
            && self.retries.replies.get(&call).is_none_or(|reply| !reply.is_seen)
        {
            self.retries.unseen.insert(call, env.now + UNSEEN_KEPT_FOR);
            ids.iter().for_each(|id| self.store_unseen(env, id.untagged()));
        }
    }

    /// A retry has been refused. It may have stored that it had keys which nobody has seen, so that is undone.
    pub fn on_retry_refused(&mut self, env: &mut Env, request: &IssueRequest) {
        let call = request.call().filter(|call| self.retries.unseen.contains_key(call));
        if let Some((_, ids)) = call.and_then(|call| self.unfinished_of(call)) {
            ids.into_iter().for_each(|id| self.store_unseen(env, id));
            env.journal.hurry();
        }
    }

    fn store_unseen(&mut self, env: &mut Env, untagged: KeyId) {
        if let Some(stock) = self.locate(env.me(), untagged)
            && let Some(held) = self
                .get_mut(stock, untagged)
                .filter(|it| matches!(it.stored.promise, Promise::AsIssued | Promise::Renewed))
        {
            held.stored.promise = Promise::Unseen;
            self.store_alone(env, stock, untagged);
        }
    }

    /// Gives such keys up. Call it only once the run has been admitted.
    pub fn expire_unseen(&mut self, env: &mut Env) {
        for call in std::mem::take(&mut self.retries.once_unseen) {
            let is_unseen =
                |stock, id| self.get(stock, id).is_some_and(|it| it.stored.promise == Promise::Unseen);
            if self
                .unfinished_of(call)
                .is_some_and(|(stock, ids)| ids.into_iter().all(|id| is_unseen(stock, id)))
            {
                self.retries.unseen.insert(call, env.now + UNSEEN_KEPT_FOR);
            }
        }
        for (call, _) in Vec::from_iter(self.retries.unseen.extract_if(.., |_, at| env.now >= *at)) {
            let Some((stock, ids)) = self.unfinished_of(call) else { continue };
            ids.into_iter().for_each(|id| _ = self.withdraw(env, stock, id));
        }
    }

    /// The destination of a key can seal a deed for it, and a token can be guessed. So a call is freed from keys that
    /// only a deed gave it, unless they are bound with a home of its slave, on its terms.
    pub fn untie_if_foreign(&mut self, env: &mut Env, request: &IssueRequest, call: Call) {
        let Some((stock, ids)) = self.unfinished_of(call) else { return };
        let has_lived_there =
            |history: &History| history.former_homes().any(|home| home == stock.destination);
        let is_fit = stock.destination == request.slave_node
            || env.config.moves.of(&request.slave).is_some_and(has_lived_there)
                && (stock.grade.shielded || !request.grade.shielded);
        for id in ids.into_iter().filter(|_| !is_fit) {
            if self.get(stock, id).is_some_and(|held| held.stored.is_untrailed) {
                self.on_outdated(stock, id);
                self.store_alone(env, stock, id);
            }
        }
    }

    /// An old disk's key has been finished since. It may have been given up unseen, so not even a stray retry gets it.
    pub(super) fn on_outdated(&mut self, stock: StockId, untagged: KeyId) {
        let held = self.accounts.get_mut(&stock).and_then(|account| account.entries.get_mut(&untagged));
        let Some(stored) = held.map(|held| &mut held.stored) else { return };
        self.retries.release(stored);
        stored.issued.iter_mut().for_each(|issued| issued.retry = None);
    }
}
