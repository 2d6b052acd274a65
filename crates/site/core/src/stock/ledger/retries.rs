//! Lets a master that lost a reply ask again under the same token, and get the same keys.
//!
//! What a retry's reply rests on is in each key's stored [`Promise`]. A token outlives its keys, however they end, so
//! the last retries are refused before any gets new ones.

use std::collections::{BTreeMap, VecDeque};

use super::deeds::{Deed, Place};
use super::key::Call;
use super::{Ending, Issued, Ledger, Promise, State, StoredKey};
use crate::env::Env;
use crate::journal::{Pending, Record};
use crate::wire::{Memo, StockId};
use crate::{AuditEvent, Grade, History, IssueRequest, KeyId, Micros, SECOND, Served, WaitingFor};

/// A token outlives its keys by this long.
const STRAYS_WITHIN: Micros = 3 * SECOND;
/// A retry gets no key that has less of its lifetime left, since its slave must yet collect it.
const TIME_TO_COLLECT: Micros = SECOND / 2;
/// Keys that no reply has carried wait this long for a retry. They would otherwise fill their master's quota.
const UNSEEN_KEPT_FOR: Micros = 10 * SECOND;
/// A machine that has just started or become alone has more urgent work.
const REVIEW_AFTER: Micros = SECOND;
const REVIEW_SPACING: Micros = SECOND / 5;
const REVIEWED_PER_STEP: usize = 2048;

impl IssueRequest {
    pub(crate) fn call(&self) -> Option<Call> {
        Some((self.retry?, self.revoked))
    }
}

/// Where an earlier attempt may have got keys: with any home of the slave, the latest first, and in any grade.
pub(super) fn call_stocks(env: &Env, request: &IssueRequest) -> Vec<StockId> {
    let (source, history) = (env.me(), env.config.moves.of(&request.slave));
    let mut homes = Vec::from_iter(history.into_iter().flat_map(History::former_homes));
    homes.push(request.slave_node);
    let stocks = homes.into_iter().rev();
    let stocks =
        stocks.flat_map(|destination| Grade::all().map(move |grade| StockId { source, destination, grade }));
    // A token can be guessed, and no third node may choose a shielded pair's key. A former home has to be believed after a lost disk.
    let is_believed = |stock: &StockId| match stock.destination {
        home if home == source => stock.grade.shielded,
        home => home == request.slave_node || stock.grade.shielded && env.tenure.may_have_lost_calls(),
    };
    stocks.filter(|stock| !request.grade.shielded || is_believed(stock)).collect()
}

struct Reply {
    stock: StockId,
    /// Empty until the request has been filled.
    ids: Vec<KeyId>,
    /// How many of `ids` are still in the ledger or in `finished`.
    left: u32,
    /// The write that ties the keys to the token.
    stored: Pending,
}

#[derive(Default)]
pub(crate) struct Retries {
    replies: BTreeMap<Call, Reply>,
    /// Keys that have left the ledger, but which a retry may still want. The disk has only their [deeds](super::deeds).
    finished: BTreeMap<KeyId, StoredKey>,
    forget_at: VecDeque<(Micros, Place)>,
    /// The calls whose keys nobody has seen, and when each is given up.
    unseen: BTreeMap<Call, Micros>,
    review: Review,
}

/// A lone machine's pass through the calls, for those that a partner used to cover.
#[derive(Default)]
struct Review {
    next_step: Micros,
    /// The first call that it has yet to look at.
    from: Call,
    has_skipped: bool,
    is_done: bool,
}

pub(crate) enum Replay {
    /// No request with this token is remembered.
    New,
    Wait(WaitingFor),
    /// With the writes that tie them to the token.
    Same(Served, Pending),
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
            reply.ids.insert(reply.ids.partition_point(|earlier| *earlier < id), id);
            reply.left += 1;
        }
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
        env.journal.put(record, &Deed::of_ended(&stored));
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
        let new = || Reply { stock, ids: Vec::new(), left: 0, stored: Pending::default() };
        self.replies.entry(call).or_insert_with(new)
    }

    fn release(&mut self, stored: &StoredKey) {
        if let Some(token) = stored.issued.as_ref().and_then(|issued| issued.retry)
            && let Some(reply) = self.replies.get_mut(&(token, stored.revoked))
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

    pub fn replay(&mut self, env: &mut Env, call: Call, count: u32) -> Replay {
        let Some(reply) = self.retries.replies.get(&call) else { return Replay::New };
        if reply.ids.is_empty() || !env.journal.is_done(&reply.stored) {
            return Replay::Wait(WaitingFor::Answer);
        }
        // Keys that their master may have had already gain nothing by waiting.
        let is_unseen = env.tenure.is_alone() && self.retries.unseen.contains_key(&call);
        if is_unseen && reply.ids.iter().any(|id| self.awaits_memos(reply.stock, &[id.untagged()])) {
            return Replay::Wait(WaitingFor::Answer);
        }
        let mut served = Served::default();
        // A call that started again has its later keys.
        let ids = &reply.ids[reply.ids.len().saturating_sub(count as usize)..];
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
        if served.keys.len() != count as usize {
            return Replay::Gone;
        }
        let (stock, mut waiting) = (reply.stock, Vec::from_iter(ids.iter().map(|id| id.untagged())));
        waiting.retain(|id| self.get(stock, *id).is_some_and(|held| !held.stored.is_handed_over));
        let ends_soon = |held| self.accounts[&stock].terms.expiry(held) < env.now + TIME_TO_COLLECT;
        if waiting
            .iter()
            .any(|id| self.expires_soon(stock, *id) || self.get(stock, *id).is_some_and(ends_soon))
        {
            return Replay::Wait(WaitingFor::Recovery);
        }
        for untagged in served.keys.iter().map(|(id, _)| id.untagged()) {
            if self.renew(env, stock, untagged) {
                self.store_alone(env, stock, untagged);
                self.retries.await_write(stock, call, env.journal.once_durable(()));
            } else {
                self.tell_deed(env, stock, untagged);
            }
        }
        Replay::Same(served, self.retries.reply(stock, call).stored.hold(()))
    }

    /// A retry is to have this key. Returns whether that must be stored.
    fn renew(&mut self, env: &mut Env, stock: StockId, untagged: KeyId) -> bool {
        let Some(stored) = self.get_mut(stock, untagged).map(|held| &mut held.stored) else { return false };
        let is_untrailed = std::mem::take(&mut stored.is_untrailed);
        if let (true, Some(issued), Some(key)) = (is_untrailed, &stored.issued, &stored.key) {
            issued.audit(env, AuditEvent::Issued, key.len(), stored);
        }
        !stored.is_handed_over && std::mem::replace(&mut stored.promise, Promise::Renewed) != Promise::Renewed
            || is_untrailed
    }

    /// The keys that only [deeds](super::deeds) give for this call.
    pub fn awaited_by(&self, call: Call) -> Vec<Place> {
        self.parked.of_call(call)
    }

    /// A retry is being sent the call's keys.
    pub fn on_seen(&mut self, request: &IssueRequest) {
        request.call().into_iter().for_each(|call| _ = self.retries.unseen.remove(&call));
    }

    /// Some of the waiting keys whose tokens no other node has, of the stocks that can now be told.
    pub fn take_without_memos(
        &mut self,
        env: &Env,
        can_tell: impl Fn(StockId) -> bool,
    ) -> Vec<(StockId, Memo)> {
        let (mut review, mut found) = (std::mem::take(&mut self.retries.review), Vec::new());
        if !env.tenure.is_alone() || review.next_step == 0 {
            review = Review { next_step: env.now + REVIEW_AFTER, ..Review::default() };
        } else if !review.is_done && env.now >= review.next_step {
            let (mut calls, mut seen) = (self.retries.replies.range(review.from..), 0);
            while seen < REVIEWED_PER_STEP
                && let Some((&call, Reply { stock, ids, .. })) = calls.next()
            {
                seen += ids.len().max(1);
                let lacks_memo =
                    |id: &KeyId| self.get(*stock, *id).is_some_and(|it| it.stored.memo.is_none());
                let has_peer = stock.source == env.me()
                    && stock.destination != env.me()
                    && !env.is_retired(stock.destination);
                for id in ids.iter().map(|id| id.untagged()).filter(|id| has_peer && lacks_memo(id)) {
                    match can_tell(*stock) {
                        true => found.push((*stock, Memo { id, call: Some(call), shares: 0, mask: None })),
                        false => review.has_skipped = true,
                    }
                }
            }
            review.next_step = env.now + REVIEW_SPACING;
            let next = calls.next().map(|(call, _)| *call);
            review.from = next.unwrap_or_default();
            review.is_done = next.is_none() && !std::mem::take(&mut review.has_skipped);
        }
        self.retries.review = review;
        found
    }

    /// The call that took these keys has been refused, before they were durable.
    pub fn on_refused_unseen(&mut self, env: &Env, ids: &[KeyId]) {
        let held = ids.first().and_then(|id| self.get(self.locate(env.me(), id.untagged())?, id.untagged()));
        if let Some(held) = held.filter(|held| held.state == State::Fresh)
            && let Some(token) = held.stored.issued.as_ref().and_then(|issued| issued.retry)
        {
            self.retries.unseen.insert((token, held.stored.revoked), env.now + UNSEEN_KEPT_FOR);
        }
    }

    /// Gives such keys up.
    pub fn expire_unseen(&mut self, env: &mut Env) {
        for (call, _) in Vec::from_iter(self.retries.unseen.extract_if(.., |_, at| env.now >= *at)) {
            let Some((stock, ids)) = self.unfinished_of(call) else { continue };
            ids.into_iter().for_each(|id| _ = self.withdraw(env, stock, id));
        }
    }

    /// Frees the token of a call whose keys nobody has seen.
    pub fn untie(&mut self, env: &mut Env, call: Call) {
        let Some(Reply { stock, ids, .. }) = self.retries.replies.remove(&call) else { return };
        self.retries.unseen.remove(&call);
        let ids = Vec::from_iter(ids.iter().map(|id| id.untagged()));
        for &id in &ids {
            let Some(held) = self.get_mut(stock, id) else { continue };
            held.stored.memo = None;
            held.stored.issued.iter_mut().for_each(|issued| issued.retry = None);
            self.store_alone(env, stock, id);
        }
    }

    /// An old disk's key has been finished since. It may have been given up unseen, so not even a stray retry gets it.
    pub(super) fn on_outdated(&mut self, stock: StockId, untagged: KeyId) {
        let held = self.accounts.get_mut(&stock).and_then(|account| account.entries.get_mut(&untagged));
        let Some(stored) = held.map(|held| &mut held.stored) else { return };
        self.retries.release(stored);
        stored.issued.iter_mut().for_each(|issued| issued.retry = None);
    }

    /// The keys that another node's memos give for this call, if this node has no record of it. A refused attempt can
    /// leave memos too, so these are the last.
    pub fn recalled(&self, env: &Env, request: &IssueRequest) -> Option<(StockId, Vec<KeyId>)> {
        let call = request.call()?;
        let mut each = call_stocks(env, request).into_iter().map(|it| (it, self.memos.recalled(it, call)));
        let (stock, mut ids) = each.find(|(_, ids)| !ids.is_empty())?;
        Some((stock, ids.split_off(ids.len().saturating_sub(request.count as usize))))
    }

    /// Ties [recalled](Self::recalled) keys, which must be whole, to their call again. The trail has lost them too.
    pub fn issue_again(
        &mut self,
        env: &mut Env,
        request: &IssueRequest,
        call: Call,
        (stock, ids): (StockId, Vec<KeyId>),
    ) {
        let IssueRequest { master, slave, retry, revoked, .. } = request;
        for untagged in ids {
            self.memos.forget_call(stock, call, untagged);
            let held = self.accounts.get_mut(&stock).and_then(|account| account.entries.get_mut(&untagged));
            let stored = &mut held.expect("the key was just recalled").stored;
            let id = stored.tag_key.id_for(untagged, master, slave, *revoked);
            let issued = Issued { id, master: master.clone(), slave: slave.clone(), retry: *retry };
            let key = stored.key.as_ref().expect("it is whole");
            issued.audit(env, AuditEvent::Issued, key.len(), stored);
            (stored.issued, stored.revoked) = (Some(issued), *revoked);
            stored.refuses_single_path = request.refuse_single_path;
            self.retries.remember(stock, stored);
            self.store_alone(env, stock, untagged);
        }
        self.retries.await_write(stock, call, env.journal.once_durable(()));
    }
}
