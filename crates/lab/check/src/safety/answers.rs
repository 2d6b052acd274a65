//! Holds each answer that an application got, or failed to get, to what was promised, given the outages.

use std::ops::Range;

use keybraid_core::{Denied, IssueRequest, KeyId, NodeId, Served};

use super::{Excuse, Issued, Safety};
use crate::{Digest, ViolationKind as Kind};

/// Retries under one `Idempotency-Key` are exact for at least this long after collection, unless
/// the master's node restarts.
const RETRY_WINDOW_S: f64 = 2.0;
/// A slave that did not read a reply may ask again for this long.
const ASK_AGAIN_S: f64 = 3.0;
/// A node notices a pause of this length, and then counts that time afresh.
const NOTICED_PAUSE_S: f64 = 0.3;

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
    /// When the slave first let its time to ask again run out, if it was sent the keys after all.
    pub lapsed_s: Option<f64>,
    /// When the slave made the call that got it the keys.
    pub collected_s: Option<f64>,
    /// It gave its node no evidence that it had read that reply.
    pub is_unconfirmed: bool,
    /// The driver has seen the keys on a disk of one of these nodes, each time that either started.
    pub was_always_stored: bool,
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
        let may_repeat =
            exchange.is_unconfirmed || self.excuse_if(self.may_be_undone(exchange), Excuse::CollectionUndone);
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

    /// Whether the slave's node has crashed since it handed the keys over, or its machines were parted as it did.
    pub fn may_be_undone(&self, exchange: &Exchange) -> bool {
        exchange.collected_s.is_some_and(|at_s| {
            self.outages.crashed(exchange.ends.1, at_s..f64::INFINITY)
                || self.outages.is_unsettled(exchange.ends.1, at_s..at_s + ASK_AGAIN_S)
        })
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
        let &Exchange { ends, asked_s, acknowledged_s, unread, lapsed_s, .. } = exchange;
        let is_final = |(node, at_s)| now_s >= self.may_ask_again_until_s(node, at_s);
        // Both nodes had rightly erased the keys, and a restored disk served them again. After one more
        // crash, nothing need be left to tell of that reply.
        let was_last_copy = |((node, at_s), lapsed_s)| {
            self.outages.was_restored(node, lapsed_s, at_s) && self.outages.crashed(node, at_s..now_s)
        };
        if !exchange.was_always_stored && self.outages.lost_both_copies(ends, asked_s, acknowledged_s) {
            Some(Excuse::LostWithBothDisks)
        } else if unread.is_some_and(is_final) || unread.zip(lapsed_s).is_some_and(was_last_copy) {
            Some(Excuse::HandedOver)
        } else {
            (now_s - asked_s >= self.limits.key_lifetime_s as f64).then_some(Excuse::Expired)
        }
    }

    /// Until when a slave may ask again for keys that `node` wrote at `at_s`.
    pub fn may_ask_again_until_s(&self, node: NodeId, at_s: f64) -> f64 {
        let pauses = self
            .outages
            .pauses
            .iter()
            .filter(|(paused, time)| *paused == node && time.end - time.start >= NOTICED_PAUSE_S);
        let crashes = self.outages.crashes.iter().filter(|crash| crash.node == node);
        let mut stops: Vec<_> = pauses.map(|(_, time)| time.clone()).collect();
        stops.extend(crashes.map(|crash| crash.at_s..self.outages.next_start_s(node, crash.at_s)));
        stops.sort_by(|a, b| a.start.total_cmp(&b.start));
        let until_s = stops.iter().fold(at_s + ASK_AGAIN_S, |until_s, stop| {
            if stop.start < until_s { until_s.max(stop.end + ASK_AGAIN_S) } else { until_s }
        });
        // A second copy cannot know that the slave has no way to reach it, so the time runs out there.
        let copies = self.outages.copies.iter().filter(|(copied, _)| *copied == node);
        let at_copy = |(_, time): &(_, Range<f64>)| {
            Some(time.start.max(at_s) + ASK_AGAIN_S).filter(|end_s| *end_s <= time.end)
        };
        copies.filter_map(at_copy).fold(until_s, f64::min)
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
            lapsed_s: None,
            collected_s: None,
            is_unconfirmed: false,
            was_always_stored: false,
        };
        let held_up = self.outages.holds_up_key(ends, at_s, end_s).then_some(Excuse::HeldUp);
        self.excuse(end_s, &exchange).or(held_up)
    }
}
