//! Counts each master's uncollected keys from its calls and their replies, without asking a node.
//! A `quota` refusal is right only if this count leaves no room for the request.

use std::ops::Range;

use foldhash::HashMap;
use keybraid_core::{Denied, IssueRequest, KeyId, MILLISECOND, Micros, NodeId, Refusal, SECOND, Served};

use super::draw::{Habits, Trial};
use super::mishaps::Planned;
use super::record::FaultRecord;
use crate::world::{Fault, Partition};

/// A node looks for expired keys once a second, on a tick of 200 ms.
const EXPIRY_LAG: Micros = 1200 * MILLISECOND;
/// Collected keys are reported after 1.4 s, on such a tick.
const REPORT_LAG: Micros = 1700 * MILLISECOND;
/// A report that a fault has swallowed is sent again after 5 s.
const RESEND_LAG: Micros = 5 * SECOND;

pub(super) struct QuotaRecord {
    quota: u32,
    key_lifetime: Micros,
    accounts: Vec<Account>,
}

/// One master's keys. Each pair has a master of its own.
struct Account {
    /// The master's node and the slave's.
    ends: [NodeId; 2],
    /// When a report might not pass between them, in order of start.
    interruptions: Vec<Range<Micros>>,
    keys: HashMap<KeyId, Keys>,
    /// By order, calls that may have been given keys although no reply has named them.
    in_doubt: HashMap<usize, Keys>,
}

#[derive(Clone, Copy)]
struct Keys {
    count: u32,
    /// The end of time while the call waits, since a paused node may yet serve it.
    issued_by: Micros,
    /// The call had an `Idempotency-Key`, so the node's disk says whose keys they are.
    outlive_restarts: bool,
    /// When the slave got them, or was told that they are gone.
    finished_at: Option<Micros>,
}

impl QuotaRecord {
    pub fn new(trial: &Trial) -> Self {
        Self {
            quota: trial.limits.quota_keys,
            key_lifetime: trial.limits.key_lifetime_s * SECOND,
            accounts: trial.pairs.iter().map(|habits| Account::new(habits, &trial.faults)).collect(),
        }
    }

    /// An `enc_keys` is on its way to a running node.
    pub fn asked(&mut self, (pair, order): (usize, usize), request: &IssueRequest) {
        let outlive_restarts = request.retry.is_some();
        let keys = Keys { count: request.count, issued_by: Micros::MAX, outlive_restarts, finished_at: None };
        self.accounts[pair].in_doubt.insert(order, keys);
    }

    /// The node has written its reply to an `enc_keys`, whether or not the master read it.
    pub fn replied(&mut self, now: Micros, (pair, order): (usize, usize), reply: &Result<Served, Denied>) {
        let account = &mut self.accounts[pair];
        // Only a retry, which has an `Idempotency-Key`, can find its order already settled.
        let outlive_restarts = account.in_doubt.get(&order).is_none_or(|keys| keys.outlive_restarts);
        // Keys whose write was too slow are kept for a retry.
        if outlive_restarts && matches!(reply, Err(Denied::Refused(Refusal::Overloaded))) {
            return self.left_in_doubt(now, (pair, order));
        }
        account.in_doubt.remove(&order);
        for (id, _) in reply.iter().flat_map(|served| &served.keys) {
            let key = Keys { count: 1, issued_by: now, outlive_restarts, finished_at: None };
            account.keys.entry(*id).or_insert(key);
        }
    }

    /// An `enc_keys` has ended. If no reply settled it, it may have been given keys until now.
    pub fn left_in_doubt(&mut self, now: Micros, (pair, order): (usize, usize)) {
        self.accounts[pair].in_doubt.entry(order).and_modify(|keys| keys.issued_by = keys.issued_by.min(now));
    }

    /// The slave has these keys, or has been told that they are gone.
    pub fn finished(&mut self, now: Micros, pair: usize, ids: &[KeyId]) {
        for id in ids {
            self.accounts[pair].keys.entry(*id).and_modify(|key| key.finished_at = Some(now));
        }
    }

    /// The most keys that the master's node can rightly hold against it now.
    pub fn uncollected(&self, now: Micros, pair: usize, faults: &FaultRecord) -> u32 {
        self.counted(now, pair, faults).map(|(_, count)| count).sum()
    }

    pub fn has_room(&self, uncollected: u32, wanted: u32) -> bool {
        uncollected + wanted <= self.quota
    }

    /// When enough keys will have expired or been reported to leave room for `wanted` more.
    pub fn room_at(&self, now: Micros, pair: usize, wanted: u32, faults: &FaultRecord) -> Micros {
        let is_settled = |(until, _): &(Micros, u32)| *until < Micros::MAX;
        let mut counted: Vec<_> = self.counted(now, pair, faults).filter(is_settled).collect();
        counted.sort_unstable();
        let mut left = 0;
        let last_in_the_way = counted.into_iter().rfind(|(_, count)| {
            left += count;
            !self.has_room(left, wanted)
        });
        last_in_the_way.map_or(now, |(until, _)| until)
    }

    /// The keys that may count now, each with the time by which it must have stopped counting.
    fn counted(&self, now: Micros, pair: usize, faults: &FaultRecord) -> impl Iterator<Item = (Micros, u32)> {
        let account = &self.accounts[pair];
        let all = account.keys.values().chain(account.in_doubt.values());
        all.map(|keys| (account.counts_until(keys, self.key_lifetime, faults), keys.count))
            .filter(move |(until, _)| now < *until)
    }
}

impl Account {
    fn new(habits: &Habits, faults: &[Planned]) -> Self {
        let ends @ [master_node, slave_node] = [habits.node, habits.request.slave_node];
        let interrupts = |planned: &&Planned| match &planned.fault {
            Fault::Kill(node, _)
            | Fault::KillAtWrite { node, .. }
            | Fault::DiskFull(node)
            | Fault::SlowDisk { node, .. }
            | Fault::Pause(node) => ends.contains(node),
            Fault::Partition(Partition { nodes, .. }) => {
                nodes.contains(&master_node) != nodes.contains(&slave_node)
            }
            Fault::Noise(_) => true,
            Fault::Link { .. } | Fault::DevicesDown | Fault::ClockJump { .. } | Fault::Retire { .. } => false,
        };
        let interruptions =
            faults.iter().filter(interrupts).map(|planned| planned.at..planned.over_by() + RESEND_LAG);
        let (keys, in_doubt) = Default::default();
        Self { ends, interruptions: interruptions.collect(), keys, in_doubt }
    }

    fn counts_until(&self, keys: &Keys, lifetime: Micros, faults: &FaultRecord) -> Micros {
        let [master_node, slave_node] = self.ends;
        // A restart forgets the count, but for keys on the disk, which get a whole lifetime again.
        let restarted_at = faults.last_start(master_node);
        if restarted_at > keys.issued_by && !keys.outlive_restarts {
            return 0;
        }
        let expired_by = keys.issued_by.max(restarted_at).saturating_add(lifetime + EXPIRY_LAG);
        let Some(finished_at) = keys.finished_at else { return expired_by };
        let reported_by = self.reported_by(finished_at.max(restarted_at));
        // A crash before the report can undo a collection, and the key then waits to expire.
        let undone = faults.killed_within(slave_node, finished_at..reported_by);
        if undone { expired_by } else { reported_by.min(expired_by) }
    }

    fn reported_by(&self, finished_at: Micros) -> Micros {
        self.interruptions.iter().fold(finished_at + REPORT_LAG, |due, interruption| {
            let delays = interruption.start < due && finished_at < interruption.end;
            if delays { due.max(interruption.end + REPORT_LAG) } else { due }
        })
    }
}
