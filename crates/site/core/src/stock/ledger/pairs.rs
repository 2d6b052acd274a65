//! What a master's node keeps for each pair: its last ID, and its quota of uncollected keys.
//!
//! A reply that its master never read looks just like one that it did, so such keys live out their lifetime.
//! They leave the quota once the slave has **passed** them, by collecting a later one. So do those in a reply
//! that may never have been written, or a pair could fill its quota with no later key to collect. So do those that
//! a restart of either node, or a move of either application, has left in doubt.
//!
//! A key that its slave was sent, and was not seen to read, is **unread**. Nothing erases it before its time, so
//! it counts towards the master's bound. So does one that is **abandoned**, by a late close of its connection. But some
//! pools end every call so, and at the bound the oldest of those make room.
//!
//! A key that a refused call took for its token is **unseen**. That is no fault of the master's, so it counts towards
//! neither. A pair with many is only slowed while its calls go on being refused.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{ByName, Ending, Issued};
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::{
    AlarmKind, AlarmSubject, AppName, FullQuota, Grade, IssueRequest, KeyId, MAX_KEYS_PER_REQUEST, Micros,
    NodeId, SECOND,
};

/// Once a master's pairs together hold this many quotas, passed and unread keys included, each is left room for only a
/// few batches of either kind. That bounds the memory that it can take, and its pairs that do collect carry on.
const QUOTAS_PER_MASTER: u32 = 10;
const SQUEEZED_QUOTA: u32 = 2 * MAX_KEYS_PER_REQUEST;
/// A pair with more than a quota of unseen keys takes none for a new token within this long of leaving another.
const PAUSE_AFTER_UNSEEN: Micros = SECOND;

#[derive(Default)]
struct Pair {
    last_issued: KeyId,
    last_issued_at: Micros,
    awaited: BTreeSet<KeyId>,
    passed: BTreeSet<KeyId>,
    unread: BTreeSet<KeyId>,
    abandoned: BTreeSet<KeyId>,
    /// Those keys in the order that they were abandoned in, among some that have left since.
    abandoned_in_turn: VecDeque<KeyId>,
    unseen: BTreeSet<KeyId>,
    last_unseen_at: Micros,
    /// Of all that this run has issued to it.
    grades: BTreeSet<Grade>,
    /// Where the last of the awaited keys went.
    slave_node: Option<NodeId>,
    /// How often its applications had moved by then.
    moves: usize,
    /// The slave's node, and the number of keys that were refused, until there is room for them.
    refused: Option<(NodeId, u32)>,
}

#[derive(Default)]
struct Master {
    keys: u32,
    by_slave: ByName<AppName, Pair>,
    /// Every slave whose pair has abandoned keys to spare, among some that no longer have.
    spare: BTreeSet<AppName>,
}

impl Pair {
    fn uncollected(&self) -> u32 {
        (self.awaited.len() + self.passed.len()) as u32
    }

    fn held(&self) -> u32 {
        self.uncollected() + (self.unread.len() + self.abandoned.len()) as u32
    }

    /// Its oldest abandoned key, unless it has only a few batches of them.
    fn give_up_oldest(&mut self) -> Option<KeyId> {
        if self.abandoned.len() as u32 <= SQUEEZED_QUOTA {
            return None;
        }
        std::iter::from_fn(|| self.abandoned_in_turn.pop_front()).find(|id| self.abandoned.remove(id))
    }

    fn has_room(&self, env: &Env, masters_keys: u32, count: u32) -> bool {
        let quota = env.config.limits.quota_keys;
        // The last reply on a kept connection stays unread until the next, so those have room of their own.
        let holds_few =
            self.uncollected() + count <= SQUEEZED_QUOTA && self.unread.len() as u32 <= SQUEEZED_QUOTA;
        self.awaited.len() as u32 + count <= quota
            && (holds_few || masters_keys < quota.saturating_mul(QUOTAS_PER_MASTER))
    }
}

fn moves_of(env: &Env, pair: [&AppName; 2]) -> usize {
    pair.into_iter().filter_map(|name| env.config.moves.of(name)).map(|history| history.earlier.len()).sum()
}

#[derive(Default)]
pub(crate) struct Pairs(ByName<AppName, Master>);

impl Pairs {
    /// The pair's next key must have a higher ID than this.
    pub fn last_issued(&self, request: &IssueRequest) -> KeyId {
        let pair = self.0.get(&request.master).and_then(|master| master.by_slave.get(&request.slave));
        pair.map_or_else(KeyId::default, |pair| pair.last_issued)
    }

    pub fn exceeds_quota(&self, env: &Env, request: &IssueRequest) -> bool {
        let (master, none) = (self.0.get(&request.master), Pair::default());
        let pair = master.and_then(|master| master.by_slave.get(&request.slave)).unwrap_or(&none);
        !pair.has_room(env, master.map_or(0, |master| master.keys), request.count)
    }

    /// Whether a call with a new token must wait, lest it leave yet more keys unseen.
    pub fn is_paused(&self, env: &Env, request: &IssueRequest) -> bool {
        let pair = self.0.get(&request.master).and_then(|master| master.by_slave.get(&request.slave));
        pair.is_some_and(|pair| {
            pair.unseen.len() as u32 > env.config.limits.quota_keys.max(SQUEEZED_QUOTA)
                && env.now < pair.last_unseen_at + PAUSE_AFTER_UNSEEN
        })
    }

    /// Raises an alarm, which lasts until the request would fit, or the pair is served and has room for another key.
    pub fn on_refused(&mut self, env: &mut Env, request: &IssueRequest) {
        let master = self.0.entry(request.master.clone()).or_default();
        let pair = master.by_slave.entry(request.slave.clone()).or_default();
        // No slave can make room for more than a whole quota.
        let count = if request.count > env.config.limits.quota_keys { 1 } else { request.count };
        if pair.held() > 0 && !pair.has_room(env, master.keys, count) {
            pair.refused = Some((request.slave_node, count));
            env.set_alarm(AlarmKind::Quota, AlarmSubject::Node(request.slave_node), true);
        }
    }

    pub fn full_quotas(&self) -> Vec<FullQuota> {
        let mut full = Vec::from_iter(self.iter().filter_map(|(master, slave, pair)| {
            let (master, slave, uncollected_keys) = (master.clone(), slave.clone(), pair.held());
            Some(FullQuota { master, slave, slave_node: pair.refused?.0, uncollected_keys })
        }));
        full.sort_by_key(|full| (full.master.clone(), full.slave.clone()));
        full
    }

    /// That node has restarted, and may have forgotten that it handed keys over.
    pub fn pass_all(&mut self, slave_node: NodeId) {
        let pairs = self.0.values_mut().flat_map(|master| master.by_slave.values_mut());
        for pair in pairs.filter(|pair| pair.slave_node == Some(slave_node)) {
            pair.passed.append(&mut pair.awaited);
        }
    }

    /// A slave's former home may never say which keys it had handed over, nor a master's which later ones were collected.
    pub fn follow_moves(&mut self, env: &Env, IssueRequest { master, slave, slave_node, .. }: &IssueRequest) {
        let pair = self.0.get_mut(master).and_then(|master| master.by_slave.get_mut(slave));
        let now = (Some(*slave_node), moves_of(env, [master, slave]));
        if let Some(pair) = pair.filter(|pair| (pair.slave_node, pair.moves) != now) {
            pair.passed.append(&mut pair.awaited);
        }
    }

    /// The grades that the pair's keys may be of.
    pub fn grades(&self, request: &IssueRequest) -> BTreeSet<Grade> {
        let pair = self.0.get(&request.master).and_then(|master| master.by_slave.get(&request.slave));
        pair.into_iter().flat_map(|pair| &pair.grades).copied().chain([request.grade]).collect()
    }

    pub(super) fn add(&mut self, env: &Env, issued: &Issued, slave_node: NodeId) {
        let pair = self.count(env.now, issued);
        pair.moves = moves_of(env, [&issued.master, &issued.slave]);
        pair.awaited.insert(issued.id);
        pair.grades.extend(issued.id.origin().map(|(_, grade)| grade));
        pair.slave_node = Some(slave_node);
        pair.refused.iter_mut().for_each(|(_, count)| *count = 1);
    }

    pub(super) fn load(&mut self, now: Micros, issued: &Issued, is_handed_over: bool) {
        let pair = self.count(now, issued);
        if is_handed_over { &mut pair.unread } else { &mut pair.passed }.insert(issued.id);
    }

    pub(super) fn on_loaded(&mut self, now: Micros) {
        self.0
            .values_mut()
            .flat_map(|master| master.by_slave.values_mut())
            .for_each(|pair| pair.last_issued_at = now);
    }

    pub(super) fn pass(&mut self, issued: &Issued) {
        if let Some(pair) = self.find(issued) {
            pair.passed.extend(pair.awaited.take(&issued.id));
        }
    }

    pub(super) fn on_unseen(&mut self, now: Micros, issued: &Issued) {
        if let Some((masters_keys, pair)) = self.find_with_total(issued)
            && (pair.awaited.remove(&issued.id) || pair.passed.remove(&issued.id))
        {
            pair.unseen.insert(issued.id);
            (*masters_keys, pair.last_unseen_at) = (*masters_keys - 1, now);
        }
    }

    pub(super) fn is_unseen(&mut self, issued: &Issued) -> bool {
        self.find(issued).is_some_and(|pair| pair.unseen.contains(&issued.id))
    }

    pub(super) fn on_seen(&mut self, issued: &Issued) {
        if let Some((masters_keys, pair)) = self.find_with_total(issued)
            && pair.unseen.remove(&issued.id)
        {
            pair.passed.insert(issued.id);
            *masters_keys += 1;
        }
    }

    pub(super) fn on_sent(&mut self, issued: &Issued) {
        self.on_seen(issued);
        if let Some(pair) = self.find(issued) {
            pair.unread.extend(pair.awaited.take(&issued.id).or_else(|| pair.passed.take(&issued.id)));
            pair.passed.extend(pair.awaited.extract_if(..issued.id, |_| true));
        }
    }

    pub(super) fn on_abandoned(&mut self, issued: &Issued) {
        if let Some(Master { by_slave, spare, .. }) = self.0.get_mut(&issued.master)
            && let Some(pair) = by_slave.get_mut(&issued.slave)
            && pair.unread.remove(&issued.id)
        {
            pair.abandoned.insert(issued.id);
            pair.abandoned_in_turn.push_back(issued.id);
            if pair.abandoned.len() as u32 > SQUEEZED_QUOTA && !spare.contains(&issued.slave) {
                spare.insert(issued.slave.clone());
            }
        }
    }

    /// The abandoned keys that must end to keep a master within its bound, the calling pair's first. A few batches of each
    /// pair always stay.
    pub(super) fn take_crowded(&mut self, env: &Env, request: &IssueRequest) -> Vec<KeyId> {
        let (mut crowded, bound) =
            (Vec::new(), env.config.limits.quota_keys.saturating_mul(QUOTAS_PER_MASTER));
        let Some(Master { keys, by_slave, spare }) = self.0.get_mut(&request.master) else { return crowded };
        while *keys >= bound
            && let Some(slave) = spare.get(&request.slave).or(spare.first()).cloned()
        {
            match by_slave.get_mut(&slave).and_then(Pair::give_up_oldest) {
                Some(oldest) => {
                    *keys -= 1;
                    crowded.push(oldest);
                }
                None => _ = spare.remove(&slave),
            }
        }
        crowded
    }

    /// Returns whether the key was counted.
    pub(super) fn remove(&mut self, issued: &Issued, ending: Ending) -> bool {
        let Some((masters_keys, pair)) = self.find_with_total(issued) else { return false };
        let was_counted = [&mut pair.awaited, &mut pair.passed, &mut pair.unread, &mut pair.abandoned]
            .iter_mut()
            .any(|ids| ids.remove(&issued.id));
        *masters_keys -= u32::from(was_counted);
        while pair.abandoned_in_turn.pop_front_if(|id| !pair.abandoned.contains(id)).is_some() {}
        if ending != Ending::Expired {
            pair.passed.extend(pair.awaited.extract_if(..issued.id, |_| true));
        }
        was_counted || pair.unseen.remove(&issued.id)
    }

    pub(super) fn expire(&mut self, env: &mut Env) {
        let mut alarms: BTreeMap<NodeId, bool> = BTreeMap::new();
        self.0.retain(|_, master| {
            master.by_slave.retain(|_, pair| {
                if let Some((node, count)) = pair.refused {
                    let is_full = pair.held() > 0 && !pair.has_room(env, master.keys, count);
                    *alarms.entry(node).or_default() |= is_full;
                    pair.refused.take_if(|_| !is_full);
                }
                // By then every key that was bound before the pair's last has been discarded.
                pair.held() > 0
                    || !pair.unseen.is_empty()
                    || env.now < pair.last_issued_at + 2 * UNISSUED_LIFETIME
            });
            !master.by_slave.is_empty()
        });
        for (node, raised) in alarms {
            env.set_alarm(AlarmKind::Quota, AlarmSubject::Node(node), raised);
        }
    }

    fn count(&mut self, now: Micros, issued: &Issued) -> &mut Pair {
        let master = self.0.entry(issued.master.clone()).or_default();
        let pair = master.by_slave.entry(issued.slave.clone()).or_default();
        master.keys += 1;
        (pair.last_issued, pair.last_issued_at) = (pair.last_issued.max(issued.id.untagged()), now);
        pair
    }

    fn find(&mut self, issued: &Issued) -> Option<&mut Pair> {
        self.find_with_total(issued).map(|(_, pair)| pair)
    }

    /// With the count of its master's keys.
    fn find_with_total(&mut self, issued: &Issued) -> Option<(&mut u32, &mut Pair)> {
        let Master { keys, by_slave, .. } = self.0.get_mut(&issued.master)?;
        Some((keys, by_slave.get_mut(&issued.slave)?))
    }

    fn iter(&self) -> impl Iterator<Item = (&AppName, &AppName, &Pair)> {
        let masters = self.0.iter();
        masters
            .flat_map(|(name, master)| master.by_slave.iter().map(move |(slave, pair)| (name, slave, pair)))
    }
}
