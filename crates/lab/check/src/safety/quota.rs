//! Counts each pair's uncollected keys from its calls and their replies, without asking a node.
//! A `quota` refusal is right only if this count leaves no room for the request, or if the pair has reached its
//! master's bound, in which unread keys count too. Each master has one pair.
//!
//! It needs every reply as the node wrote it, whether or not the master read it.

use std::convert::identity;
use std::ops::Range;

use keybraid_core::{Denied, IssueRequest, KeyId, NodeId, Refusal, Served};
use rustc_hash::FxHashMap;

use super::Safety;
use crate::{Outages, ViolationKind};

/// A node looks for expired keys once a second, on a tick of 200 ms.
const EXPIRY_LAG_S: f64 = 1.2;
/// No key stops counting sooner than this after anything that happens to it, so a full count stays full.
const COUNT_LASTS_S: f64 = 0.8;
/// A master's bound, in quotas, and the keys that each of its pairs may have beyond that.
const QUOTAS_PER_MASTER: u32 = 10;
const SQUEEZED_QUOTA: u32 = 256;

/// A pair, and a number that one `enc_keys` shares with its retries.
type Call = (u32, usize);

/// One pair's keys.
#[derive(Default)]
pub(super) struct Account {
    keys: FxHashMap<KeyId, Keys>,
    /// By number, calls that may have been given keys although no reply has named them.
    in_doubt: FxHashMap<usize, Keys>,
    /// The master's node and the slave's, from its latest call.
    ends: Option<(NodeId, NodeId)>,
    /// While it is known to have no room for so many keys. A pair may be refused for an hour on end.
    full: Option<(u32, Range<f64>)>,
    /// Its latest reply was a second copy's.
    is_at_copy: bool,
}

#[derive(Clone, Copy)]
struct Keys {
    count: u32,
    /// The nodes that stored them, which may no longer be the pair's.
    ends: Option<(NodeId, NodeId)>,
    /// Infinite while the call waits, since a paused node may yet serve it.
    issued_by_s: f64,
    /// The call had an `Idempotency-Key`, so the node's disk says whose keys they are.
    outlive_restarts: bool,
    /// When the slave got them, or was told that they are gone.
    finished_s: Option<f64>,
    /// The same, unless his node has had no sign that he read them.
    read_s: Option<f64>,
    /// The node saw that their reply never left.
    is_unsent: bool,
    /// The call went to a second copy of the machine.
    is_at_copy: bool,
}

impl Safety {
    /// An `enc_keys` is on its way to a running node.
    pub fn asked(&mut self, (pair, number): Call, node: NodeId, request: &IssueRequest) {
        let (account, outlive_restarts) = (self.accounts.entry(pair).or_default(), request.retry.is_some());
        let keys = Keys {
            count: request.count,
            ends: Some((node, request.slave_node)),
            issued_by_s: f64::INFINITY,
            outlive_restarts,
            finished_s: None,
            read_s: None,
            is_unsent: false,
            is_at_copy: false,
        };
        account.in_doubt.insert(number, keys);
        account.ends = Some((node, request.slave_node));
    }

    /// The call that was just [asked](Self::asked) goes to a second copy of the machine.
    pub fn asked_at_copy(&mut self, (pair, number): Call) {
        self.accounts
            .entry(pair)
            .or_default()
            .in_doubt
            .entry(number)
            .and_modify(|keys| keys.is_at_copy = true);
    }

    /// The node has written its reply to an `enc_keys` for `wanted` keys.
    pub fn replied(&mut self, at_s: f64, (pair, number): Call, wanted: u32, reply: &Result<Served, Denied>) {
        let account = self.accounts.entry(pair).or_default();
        // Only a retry, which has an `Idempotency-Key`, can find its call already settled.
        let outlive_restarts = account.in_doubt.get(&number).is_none_or(|keys| keys.outlive_restarts);
        // Keys whose write was too slow are kept for a retry.
        if outlive_restarts && matches!(reply, Err(Denied::Refused(Refusal::Overloaded))) {
            return self.left_in_doubt(at_s, (pair, number));
        }
        let call = account.in_doubt.remove(&number);
        let (ends, is_at_copy) = call.map_or((account.ends, false), |keys| (keys.ends, keys.is_at_copy));
        if std::mem::replace(&mut account.is_at_copy, is_at_copy) != is_at_copy {
            account.full = None;
        }
        for (id, _) in reply.iter().flat_map(|served| &served.keys) {
            let key = Keys {
                count: 1,
                ends,
                issued_by_s: at_s,
                outlive_restarts,
                finished_s: None,
                read_s: None,
                is_unsent: false,
                is_at_copy,
            };
            account.keys.entry(*id).or_insert(key);
        }
        let is_known_full = account.full.as_ref().is_some_and(|(count, time_s)| {
            let has_restarted = |(node, _)| self.outages.last_start_s(node) >= time_s.start;
            *count <= wanted && time_s.contains(&at_s) && !ends.is_some_and(has_restarted)
        });
        if matches!(reply, Err(Denied::Refused(Refusal::Quota))) && !is_known_full {
            self.check_refusal(at_s, pair, wanted);
        }
    }

    fn check_refusal(&mut self, at_s: f64, pair: u32, wanted: u32) {
        if let Some(until_s) = self.quota_full_until_s(at_s, pair, wanted) {
            self.accounts.entry(pair).or_default().full =
                Some((wanted, at_s..until_s.min(at_s + COUNT_LASTS_S)));
            return;
        }
        let count =
            |view: fn(Keys) -> Keys| self.counted(at_s, pair, view).map(|(_, count)| count).sum::<u32>();
        let (held, with_unread) = (count(identity), count(Keys::in_masters_bound));
        let is_at_bound = with_unread >= self.limits.quota_keys.saturating_mul(QUOTAS_PER_MASTER)
            && with_unread + wanted > SQUEEZED_QUOTA;
        if held + wanted <= self.limits.quota_keys && !is_at_bound {
            let detail = format!("pair {pair} was refused {wanted} keys with at most {held} uncollected");
            self.log.add(at_s, ViolationKind::FalseQuota, detail);
        }
    }

    /// An `enc_keys` has ended. If no reply settled it, it may have been given keys until now.
    pub fn left_in_doubt(&mut self, at_s: f64, (pair, number): Call) {
        let call = self.accounts.entry(pair).or_default().in_doubt.entry(number);
        call.and_modify(|keys| keys.issued_by_s = keys.issued_by_s.min(at_s));
    }

    /// The node has seen that this reply, to a call with no `Idempotency-Key`, did not reach the master.
    pub fn never_sent(&mut self, pair: u32, served: &Served) {
        let account = self.accounts.entry(pair).or_default();
        served
            .keys
            .iter()
            .for_each(|(id, _)| _ = account.keys.entry(*id).and_modify(|key| key.is_unsent = true));
    }

    /// The slave has these keys, or has been told that they are gone.
    pub fn finished(&mut self, at_s: f64, pair: u32, ids: &[KeyId]) {
        let account = self.accounts.entry(pair).or_default();
        ids.iter().for_each(|id| _ = account.keys.entry(*id).and_modify(|key| key.finished_s = Some(at_s)));
    }

    /// The slave's node has had a sign that he read these keys, or has told him that they are gone.
    pub fn seen_read(&mut self, at_s: f64, pair: u32, ids: &[KeyId]) {
        let account = self.accounts.entry(pair).or_default();
        for id in ids {
            account
                .keys
                .entry(*id)
                .and_modify(|key| key.read_s = key.read_s.or(key.finished_s.and(Some(at_s))));
        }
    }

    /// When enough keys will have expired or been reported to leave room for `wanted` more, if not yet.
    fn quota_full_until_s(&self, now_s: f64, pair: u32, wanted: u32) -> Option<f64> {
        let mut counted: Vec<_> =
            self.counted(now_s, pair, identity).filter(|(until_s, _)| until_s.is_finite()).collect();
        counted.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut left = 0;
        let last_in_the_way = counted.into_iter().rfind(|(_, count)| {
            left += count;
            left + wanted > self.limits.quota_keys
        });
        last_in_the_way.map(|(until_s, _)| until_s)
    }

    /// The keys that may count now, each with the time by which it must have stopped counting.
    fn counted(&self, now_s: f64, pair: u32, view: fn(Keys) -> Keys) -> impl Iterator<Item = (f64, u32)> {
        let (account, lifetime_s) = (self.accounts.get(&pair), self.limits.key_lifetime_s as f64);
        let ends = account.and_then(|account| account.ends);
        let is_at_copy = account.is_some_and(|account| account.is_at_copy);
        let all =
            account.into_iter().flat_map(|account| account.keys.values().chain(account.in_doubt.values()));
        let until_s = move |keys: &Keys| {
            let keys = view(Keys { is_at_copy: keys.is_at_copy && is_at_copy, ..*keys });
            let each = [keys.ends, ends].into_iter().flatten();
            each.map(|ends| keys.count_until_s(now_s, ends, lifetime_s, &self.outages)).reduce(f64::max)
        };
        all.filter_map(move |keys| Some((until_s(keys)?, keys.count)))
            .filter(move |(until_s, _)| now_s < *until_s)
    }
}

impl Keys {
    /// There they count until they are seen to be read, and no restart forgets them.
    fn in_masters_bound(self) -> Self {
        Self { finished_s: self.read_s, outlive_restarts: true, ..self }
    }

    fn count_until_s(&self, now_s: f64, ends: (NodeId, NodeId), lifetime_s: f64, outages: &Outages) -> f64 {
        // A restart forgets the count, but for keys on the disk, which get a whole lifetime again.
        let restarted_s = outages.last_start_s(ends.0);
        // A copy remembers what it has issued, whatever the original does, and when it is left in the original's place.
        let is_from_copy = outages.copies.iter().any(|(node, time_s)| {
            let has_counted_on = time_s.end == restarted_s || self.is_at_copy && time_s.contains(&now_s);
            *node == ends.0 && has_counted_on && time_s.contains(&self.issued_by_s)
        });
        if restarted_s > self.issued_by_s && !self.outlive_restarts && !is_from_copy {
            return 0.0;
        }
        if self.is_unsent {
            return outages.stored_by_s(ends.0, self.issued_by_s);
        }
        let expired_by_s = self.issued_by_s.max(restarted_s) + lifetime_s + EXPIRY_LAG_S;
        let Some(finished_s) = self.finished_s else { return expired_by_s };
        // A second copy may start at any time while it runs, and serve through the standby.
        let copies = outages.copies.iter().filter(|(node, time_s)| *node == ends.0 && time_s.start <= now_s);
        let loaded_s = copies
            .filter(|_| self.outlive_restarts)
            .fold(restarted_s, |at_s, (_, time_s)| at_s.max(time_s.end));
        let reported_by_s = outages.reported_by_s(ends, finished_s.max(loaded_s));
        // A crash before the report can undo a collection, and the key then waits to expire.
        let is_undone = outages.crashed(ends.1, finished_s..reported_by_s);
        if is_undone { expired_by_s } else { reported_by_s.min(expired_by_s) }
    }
}
