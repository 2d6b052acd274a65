//! What a master's node keeps for each pair: its last ID, and its quota of uncollected keys.

use std::collections::BTreeMap;

use super::Issued;
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::{
    AlarmKind, AlarmSubject, AppName, FullQuota, IssueRequest, KeyId, MAX_KEYS_PER_REQUEST, Micros, NodeId,
};

/// Once a master's pairs together hold this many quotas, each is left room for only a few
/// batches. That bounds what it can hoard, and its pairs that do collect carry on.
const QUOTAS_PER_MASTER: u32 = 10;
const SQUEEZED_QUOTA: u32 = 2 * MAX_KEYS_PER_REQUEST;

#[derive(Default)]
struct Pair {
    last_issued: KeyId,
    last_issued_at: Micros,
    uncollected: u32,
    /// The slave's node, and the number of keys that were refused, until there is room for them.
    refused: Option<(NodeId, u32)>,
}

#[derive(Default)]
struct Master {
    uncollected: u32,
    by_slave: BTreeMap<AppName, Pair>,
}

impl Master {
    fn quota(&self, env: &Env) -> u32 {
        let quota = env.config.limits.quota_keys;
        let is_hoarding = self.uncollected >= quota.saturating_mul(QUOTAS_PER_MASTER);
        if is_hoarding { quota.min(SQUEEZED_QUOTA) } else { quota }
    }
}

#[derive(Default)]
pub(crate) struct Pairs(BTreeMap<AppName, Master>);

impl Pairs {
    /// The pair's next key must have a higher ID than this.
    pub fn last_issued(&self, request: &IssueRequest) -> KeyId {
        let pair = self.0.get(&request.master).and_then(|master| master.by_slave.get(&request.slave));
        pair.map_or_else(KeyId::default, |pair| pair.last_issued)
    }

    pub fn exceeds_quota(&self, env: &Env, request: &IssueRequest) -> bool {
        let none = Master::default();
        let master = self.0.get(&request.master).unwrap_or(&none);
        let uncollected = master.by_slave.get(&request.slave).map_or(0, |pair| pair.uncollected);
        uncollected.saturating_add(request.count) > master.quota(env)
    }

    /// Raises an alarm, which lasts until the request would fit.
    pub fn on_refused(&mut self, env: &mut Env, request: &IssueRequest) {
        let master = self.0.entry(request.master.clone()).or_default();
        let pair = master.by_slave.entry(request.slave.clone()).or_default();
        if pair.uncollected > 0 {
            pair.refused = Some((request.slave_node, request.count));
            env.set_alarm(AlarmKind::Quota, AlarmSubject::Node(request.slave_node), true);
        }
    }

    pub fn full_quotas(&self) -> impl Iterator<Item = FullQuota> {
        self.iter().filter_map(|(master, slave, pair)| {
            let (master, slave, uncollected_keys) = (master.clone(), slave.clone(), pair.uncollected);
            Some(FullQuota { master, slave, slave_node: pair.refused?.0, uncollected_keys })
        })
    }

    /// Both applications of each pair that has uncollected keys.
    pub fn owed(&self) -> impl Iterator<Item = &AppName> {
        self.iter().filter(|(.., pair)| pair.uncollected > 0).flat_map(|(master, slave, _)| [master, slave])
    }

    pub(super) fn add(&mut self, now: Micros, issued: &Issued) {
        let master = self.0.entry(issued.master.clone()).or_default();
        let pair = master.by_slave.entry(issued.slave.clone()).or_default();
        master.uncollected += 1;
        pair.uncollected += 1;
        (pair.last_issued, pair.last_issued_at) = (pair.last_issued.max(issued.id.untagged()), now);
    }

    pub(super) fn remove(&mut self, issued: &Issued) {
        let Some(master) = self.0.get_mut(&issued.master) else { return };
        let Some(pair) = master.by_slave.get_mut(&issued.slave) else { return };
        master.uncollected -= 1;
        pair.uncollected -= 1;
    }

    pub(super) fn expire(&mut self, env: &mut Env) {
        let mut alarms: BTreeMap<NodeId, bool> = BTreeMap::new();
        self.0.retain(|_, master| {
            let quota = master.quota(env);
            master.by_slave.retain(|_, pair| {
                if let Some((node, count)) = pair.refused {
                    let is_full = pair.uncollected > 0 && pair.uncollected + count > quota;
                    *alarms.entry(node).or_default() |= is_full;
                    pair.refused.take_if(|_| !is_full);
                }
                // By then every key that was bound before the pair's last has been discarded.
                pair.uncollected > 0 || env.now < pair.last_issued_at + 2 * UNISSUED_LIFETIME
            });
            !master.by_slave.is_empty()
        });
        for (node, raised) in alarms {
            env.set_alarm(AlarmKind::Quota, AlarmSubject::Node(node), raised);
        }
    }

    fn iter(&self) -> impl Iterator<Item = (&AppName, &AppName, &Pair)> {
        let masters = self.0.iter();
        masters
            .flat_map(|(name, master)| master.by_slave.iter().map(move |(slave, pair)| (name, slave, pair)))
    }
}
