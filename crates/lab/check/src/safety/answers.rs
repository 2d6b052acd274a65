//! Holds each answer that an application got, or failed to get, to what was promised, given the outages.

use std::collections::BTreeSet;
use std::ops::Range;

use keybraid_core::{Denied, IssueRequest, KeyId, NodeId, Served};

use super::{Excuse, Issued, Safety};
use crate::{Digest, ViolationKind as Kind};

/// Retries under one `Idempotency-Key` are exact for at least this long after collection, unless
/// the master's node restarts.
const RETRY_WINDOW_S: f64 = 2.0;
/// A slave that is sent two later keys this far apart has moved on.
const MOVED_ON_S: f64 = 60.0;
/// Within this long of a call, its node has answered and heard that the reply was read.
const ANSWER_S: f64 = 0.21;

/// Keys that a master got in one reply, and what their pair has seen of them since.
#[derive(Clone, Copy, Debug)]
pub struct Exchange {
    pub pair: u32,
    /// That of the first key.
    pub id: KeyId,
    /// The master's node and the slave's.
    pub ends: (NodeId, NodeId),
    pub asked_s: f64,
    pub acknowledged_s: f64,
    /// Which node last wrote a reply with the keys that the slave failed to read, and when.
    pub unread: Option<(NodeId, f64)>,
    /// When the slave made the call that got it the keys.
    pub collected_s: Option<f64>,
    /// It gave its node no evidence that it had read that reply.
    pub is_unconfirmed: bool,
    /// Its call had an `Idempotency-Key`, so the keys stay stored, and only memory says that they were read.
    pub has_token: bool,
    /// For all that the driver has seen, one of the keys went with lost disks, and no node erased it.
    pub went_with_disks: bool,
}

/// When a call waited, and the keys that it named.
pub(super) type Ask = (Range<f64>, Vec<KeyId>);

/// One key in a reply to a slave.
pub(super) struct Written {
    at_s: f64,
    id: KeyId,
    is_plainly_read: bool,
    is_abandoned: bool,
}

impl Safety {
    /// A call got no answer over this time. That is a hang unless the node may be silent, which is returned.
    pub fn unanswered(&mut self, node: NodeId, from_s: f64, to_s: f64) -> bool {
        let is_excused = self.excuse_if(self.outages.silences(node, from_s, to_s), Excuse::NodeSilent);
        if !is_excused {
            let (node, waited_s) = (self.log.node(node), to_s - from_s);
            let detail = format!("{node} was running and left a call unanswered for {waited_s:.1} s");
            self.log.add(from_s, Kind::Hang, detail);
        }
        is_excused
    }

    /// `pair`'s master got these keys from `node`. `retry` if it has sent this `Idempotency-Key` before.
    pub fn served(
        &mut self,
        at_s: f64,
        (pair, node): (u32, NodeId),
        request: &IssueRequest,
        served: &Served,
        retry: bool,
    ) {
        let &IssueRequest { count, key_bytes, slave_node, grade, refuse_single_path, .. } = request;
        let (single_path, shielded) = (served.single_path, grade.shielded);
        if served.keys.len() != count as usize
            || served.keys.iter().any(|(_, key)| key.len() != key_bytes as usize)
        {
            self.log.add(
                at_s,
                Kind::KeyMismatch,
                format!("pair {pair} did not get the keys that it asked for"),
            );
        }
        if single_path && refuse_single_path {
            self.log.add(
                at_s,
                Kind::UnmarkedSinglePath,
                format!("pair {pair} got a single-path key that it refuses"),
            );
        }
        for (id, key) in &served.keys {
            let (id, digest, ends) = (*id, Digest::of(key.expose()), (node, slave_node));
            self.issued(Issued { at_s, pair, id, digest, key_bytes, ends, single_path, shielded, retry });
        }
    }

    /// The highest ID that `pair`'s master has had.
    pub fn last_id(&self, pair: u32) -> KeyId {
        self.last_ids.get(&pair).copied().unwrap_or_default()
    }

    /// Checks a reply that may have passed others, on its way through another machine. Its IDs need
    /// only be above `had`, the pair's last when it made the call.
    pub fn overtaken(&mut self, pair: u32, had: KeyId, check: impl FnOnce(&mut Self)) {
        let last = self.last_ids.insert(pair, had).unwrap_or_default();
        check(self);
        let new = self.last_id(pair);
        self.excuse_if(had < new && new < last, Excuse::Overtaken);
        self.last_ids.insert(pair, last.max(new));
    }

    /// A retry under the exchange's `Idempotency-Key` got other keys.
    pub fn retry_got_new_keys(&mut self, at_s: f64, &Exchange { pair, id, ends, asked_s, .. }: &Exchange) {
        let may_forget = at_s - asked_s >= RETRY_WINDOW_S
            || self
                .excuse_if(self.outages.crashed(ends.0, asked_s..f64::INFINITY), Excuse::RetryAfterRestart)
            || self.excuse_by_copy(ends.0, asked_s..at_s);
        if !may_forget {
            self.log.add(at_s, Kind::KeyMismatch, format!("pair {pair}'s retry did not get {id} again"));
        }
    }

    /// The slave named these IDs, and got this.
    pub fn handed_over(&mut self, at_s: f64, pair: u32, named: &[KeyId], served: &Served) {
        served.keys.iter().for_each(|(id, key)| self.collected(at_s, pair, *id, Digest::of(key.expose())));
        if !served.keys.iter().map(|(id, _)| id).eq(named) {
            self.log.add(at_s, Kind::KeyMismatch, format!("pair {pair} did not get the keys that it named"));
        }
    }

    /// The slave got keys that it had already collected.
    pub fn handed_over_again(&mut self, at_s: f64, exchange: &Exchange, possible_repeat: bool) {
        let is_marked = possible_repeat || self.excuse_by_copy(exchange.ends.1, exchange.asked_s..at_s);
        let has_restarted = |since_s| {
            self.outages.crashed(exchange.ends.1, since_s..f64::INFINITY)
                || self.outages.has_copy(exchange.ends.1, since_s..at_s)
        };
        let is_undone = self.may_be_undone(exchange)
            || exchange.has_token && exchange.collected_s.is_some_and(has_restarted);
        let may_repeat = exchange.is_unconfirmed || self.excuse_if(is_undone, Excuse::CollectionUndone);
        if !(may_repeat && is_marked) {
            let marked = if possible_repeat { "" } else { ", unmarked" };
            let detail = format!("pair {} got {} a second time{marked}", exchange.pair, exchange.id);
            self.log.add(at_s, Kind::RepeatedKey, detail);
        }
    }

    /// A slave with no `Idempotency-Key` got keys that had been in an earlier reply, which it did not read.
    pub fn handed_over_after_unread(&mut self, at_s: f64, exchange: &Exchange, possible_repeat: bool) {
        if !possible_repeat && !self.excuse_by_copy(exchange.ends.1, exchange.asked_s..at_s) {
            let detail = format!("pair {} was sent {} a second time, unmarked", exchange.pair, exchange.id);
            self.log.add(at_s, Kind::RepeatedKey, detail);
        }
    }

    /// Whether two copies of `node` may have run at any of this time, which is then used as an excuse.
    pub fn excuse_by_copy(&mut self, node: NodeId, time_s: Range<f64>) -> bool {
        self.excuse_if(self.outages.has_copy(node, time_s), Excuse::SecondCopy)
    }

    /// Whether the slave's node may have lost its record of the collection: in a crash before it was
    /// stored, with a disk from before then, or between two machines that were parted as it was made.
    fn may_be_undone(&self, &Exchange { ends, collected_s, .. }: &Exchange) -> bool {
        collected_s.is_some_and(|at_s| {
            self.outages.setbacks(ends.1, at_s, self.outages.stored_by_s(ends.1, at_s)).next().is_some()
                || self.outages.is_unsettled(ends.1, at_s..at_s + ANSWER_S)
        })
    }

    /// Whether both nodes may have lost theirs, so that the keys wait on a disk until they expire.
    pub fn may_be_forgotten(&self, exchange: &Exchange) -> bool {
        let (&Exchange { ends, asked_s, .. }, outages) = (exchange, &self.outages);
        let Some(at_s) = exchange.collected_s else { return false };
        let known_by_s =
            outages.stored_by_s(ends.0, outages.reported_by_s(ends, outages.stored_by_s(ends.1, at_s)));
        // Old disks can hold the keys under the IDs that they had before they were renumbered.
        let was_rolled_back =
            |node| outages.setbacks(node, asked_s, known_by_s).any(|crash| crash.loses_from_s <= known_by_s);
        // The master's node finishes a key only on the word of the slave's, which these keys are yet to get.
        let is_early = exchange.is_unconfirmed
            || exchange.has_token
            || outages.setbacks(ends.1, at_s, known_by_s).any(|crash| crash.at_s <= known_by_s)
            || outages.is_unsettled(ends.1, at_s..at_s + ANSWER_S);
        self.may_be_undone(exchange) && is_early || was_rolled_back(ends.0) && was_rolled_back(ends.1)
    }

    /// The slave was told that the keys are not there for it. That needs an excuse.
    pub fn turned_away(&mut self, at_s: f64, exchange: &Exchange, denied: Denied) {
        match self.excuse(at_s, exchange) {
            Some(excuse) => self.use_excuse(excuse),
            None => {
                let detail = format!("pair {} got {denied:?} for {}", exchange.pair, exchange.id);
                self.log.add(at_s, Kind::NeverCollected, detail);
            }
        }
    }

    /// Why these acknowledged keys may never be collected.
    pub fn excuse(&self, now_s: f64, exchange: &Exchange) -> Option<Excuse> {
        let &Exchange { pair, id, ends, asked_s, acknowledged_s, unread, .. } = exchange;
        if exchange.went_with_disks && self.outages.lost_both_copies(ends, asked_s, acknowledged_s) {
            Some(Excuse::LostWithBothDisks)
        } else if now_s - asked_s >= self.limits.key_lifetime_s as f64 {
            Some(Excuse::Expired)
        } else {
            unread
                .is_some_and(|(node, at_s)| self.has_moved_on(pair, id, node, at_s))
                .then_some(Excuse::MovedOn)
        }
    }

    /// A node has written a reply with these keys to `pair`'s slave, which `is_plainly_read` or not.
    pub fn wrote(&mut self, at_s: f64, pair: u32, ids: &[KeyId], is_plainly_read: bool) {
        self.written.entry(pair).or_default().extend(ids.iter().map(|&id| Written {
            at_s,
            id,
            is_plainly_read,
            is_abandoned: false,
        }));
    }

    /// The same, to a slave that had closed its call. That is no sign that it has moved on.
    pub fn wrote_too_late(&mut self, at_s: f64, pair: u32, ids: &[KeyId]) {
        let keys = ids.iter().map(|&id| Written { at_s, id, is_plainly_read: false, is_abandoned: true });
        self.written.entry(pair).or_default().extend(keys);
    }

    /// A call for keys that may be unconfirmed has waited for this time. Whatever its answer, it kept them the newest.
    pub fn asked_again(&mut self, time_s: Range<f64>, pair: u32, ids: &[KeyId]) {
        self.asked_again.entry(pair).or_default().push((time_s, ids.into()));
    }

    /// Whether what the slave has been sent since `at_s`, when it last asked for this key, finishes it.
    fn has_moved_on(&self, pair: u32, id: KeyId, node: NodeId, at_s: f64) -> bool {
        let written = self.written.get(&pair).map_or(&[][..], Vec::as_slice);
        let (before, since) = written.split_at(written.partition_point(|key| key.at_s < at_s));
        let mut unconfirmed = BTreeSet::new();
        // After a restart, only their IDs say which keys are the oldest.
        let restarts = self.outages.crashes.iter().filter(|crash| crash.node == node && crash.at_s >= at_s);
        let restarts_s = Vec::from_iter(restarts.map(|crash| crash.at_s));
        // A key whose erasure a restart has undone is unconfirmed again.
        let is_finished = |key: &Written| {
            let next_s = restarts_s.get(restarts_s.partition_point(|at_s| *at_s < key.at_s));
            key.is_plainly_read && next_s.is_none_or(|at_s| *at_s > self.outages.stored_by_s(node, key.at_s))
        };
        for key in before.iter().filter(|key| !restarts_s.is_empty() && key.id > id) {
            _ = if is_finished(key) { unconfirmed.remove(&key.id) } else { unconfirmed.insert(key.id) };
        }
        let asks = self.asked_again.get(&pair).into_iter().flatten();
        let mut asks = Vec::from_iter(asks.filter(|(time_s, _)| time_s.end >= at_s));
        asks.sort_by(|a, b| b.0.start.total_cmp(&a.0.start));
        // Even a reply that is plainly read is unfinished for a moment.
        let was_crowded = since.chunk_by(|a, b| a.at_s == b.at_s).any(|reply| {
            while let Some((_, ids)) = asks.pop_if(|(time_s, _)| time_s.start <= reply[0].at_s) {
                unconfirmed.extend(ids);
            }
            unconfirmed.extend(reply.iter().map(|key| key.id));
            let count = unconfirmed.len();
            reply.iter().filter(|key| is_finished(key)).for_each(|key| _ = unconfirmed.remove(&key.id));
            count > self.limits.quota_keys as usize
        });
        let mut later = since.iter().filter(|key| !key.is_abandoned && key.id > id);
        let first = later.next();
        was_crowded
            || first.is_some_and(|first| {
                later.any(|key| key.id != first.id && key.at_s >= first.at_s + MOVED_ON_S)
            })
    }

    /// Why a key may be uncollected when a run ends at `end_s`.
    pub(super) fn why_left(
        &self,
        &Issued { at_s, pair, id, ends, .. }: &Issued,
        end_s: f64,
    ) -> Option<Excuse> {
        let exchange = Exchange {
            pair,
            id,
            ends,
            asked_s: at_s,
            acknowledged_s: at_s,
            unread: None,
            collected_s: None,
            is_unconfirmed: false,
            has_token: false,
            went_with_disks: true,
        };
        let held_up = self.outages.holds_up_key(ends, at_s, end_s).then_some(Excuse::HeldUp);
        self.excuse(end_s, &exchange).or(held_up)
    }
}
