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
//! neither. A pair with many is only slowed while its calls go on being refused. Past the master's bound, such pairs share one
//! call in each pause, so their number does not matter.
//!
//! A pair with no room is only slowed too, by its [`overdraft`].

mod overdraft;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::{ByName, Ending, Issued, Stage};
use crate::env::{DEED_BYTES, Env, UNISSUED_LIFETIME};
use crate::{
    AlarmKind, AlarmSubject, AppName, FullQuota, Grade, IssueRequest, KeyId, MAX_KEYS_PER_REQUEST, Micros,
    NodeId, SECOND,
};
use overdraft::Overdraft;

/// Once a master's pairs together hold this many quotas, passed and unread keys included, each is left room for only a
/// few batches of either kind. That bounds the memory that it can take, and its pairs that do collect carry on.
/// So is every pair while the node's deeds take more than the first of [`DEED_BYTES`].
const QUOTAS_PER_MASTER: u32 = 10;
const SQUEEZED_QUOTA: u32 = 2 * MAX_KEYS_PER_REQUEST;
/// A pair with more than a quota of unseen keys takes none for a new token within this long of leaving another. With over
/// two quotas, it waits as long as for an overdraft.
const PAUSE_AFTER_UNSEEN: Micros = SECOND;

/// A hub has too many for its cache, so this is all that a rekey touches if its slave reads on.
#[derive(Default)]
struct Pair {
    last_issued: KeyId,
    last_issued_at: Micros,
    /// In order.
    awaited: VecDeque<KeyId>,
    /// Of all that this run has issued to it, a bit for each [code](Grade::code).
    grades: u8,
    /// Where the last of the awaited keys went.
    slave_node: Option<NodeId>,
    /// How often its applications had moved by then.
    moves: u32,
    /// `None` if it would be empty, but for a moment.
    others: Option<Box<Others>>,
}

#[derive(Default)]
struct Others {
    passed: BTreeSet<KeyId>,
    unread: BTreeSet<KeyId>,
    abandoned: BTreeSet<KeyId>,
    /// Those keys in the order that they were abandoned in, among some that have left since.
    abandoned_in_turn: VecDeque<KeyId>,
    unseen: BTreeSet<KeyId>,
    last_unseen_at: Micros,
    /// The slave's node, and the number of keys that were refused, until there is room for them.
    refused: Option<(NodeId, u32)>,
    overdraft: Overdraft,
}

#[derive(Default)]
struct Master {
    keys: u32,
    pairs: u32,
    /// Those that had no room at the last look.
    refused_pairs: u32,
    /// Every slave whose pair has abandoned keys to spare, among some that no longer have.
    spare: BTreeSet<AppName>,
    unseen: u32,
    last_unseen_at: Micros,
    /// When a [failing](Pair::is_failing) pair was last given keys.
    tried_at: Micros,
}

impl Master {
    /// Whether its failing pairs must wait. A try that leaves no key unseen ends the wait for all.
    fn is_paused(&self, env: &Env) -> bool {
        self.unseen > env.config.limits.quota_keys.max(SQUEEZED_QUOTA).saturating_mul(QUOTAS_PER_MASTER)
            && env.now < (self.last_unseen_at + overdraft::PAUSE).max(self.tried_at + PAUSE_AFTER_UNSEEN)
    }
}

impl Others {
    fn counted(&self) -> u32 {
        (self.passed.len() + self.unread.len() + self.abandoned.len()) as u32
    }

    fn passed_and_unread(&self) -> [usize; 2] {
        [self.passed.len(), self.unread.len()]
    }

    /// Its oldest abandoned key, unless it has only a few batches of them.
    fn give_up_oldest(&mut self) -> Option<KeyId> {
        if self.abandoned.len() as u32 <= SQUEEZED_QUOTA {
            return None;
        }
        std::iter::from_fn(|| self.abandoned_in_turn.pop_front()).find(|id| self.abandoned.remove(id))
    }
}

impl Pair {
    fn others(&mut self) -> &mut Others {
        self.others.get_or_insert_default()
    }

    fn held(&self) -> u32 {
        self.awaited.len() as u32 + self.others.as_ref().map_or(0, |others| others.counted())
    }

    /// It has left more than a few batches unseen, its last among them.
    fn is_failing(&self) -> bool {
        let unseen = self.others.as_ref().map(|others| &others.unseen);
        unseen.is_some_and(|it| {
            it.len() as u32 > SQUEEZED_QUOTA && it.last().map(|id| id.untagged()) == Some(self.last_issued)
        })
    }

    fn take_awaited(&mut self, id: KeyId) -> Option<KeyId> {
        self.awaited.remove(self.awaited.binary_search(&id).ok()?)
    }

    /// Takes it out of those that its slave has yet to be sent.
    fn take_uncollected(&mut self, id: KeyId) -> Option<KeyId> {
        self.take_awaited(id).or_else(|| self.others.as_mut()?.passed.take(&id))
    }

    /// With no ID, all that are awaited.
    fn pass_before(&mut self, later: Option<KeyId>) {
        while let Some(id) = self.awaited.pop_front_if(|id| later.is_none_or(|later| *id < later)) {
            self.others().passed.insert(id);
        }
    }

    /// Its slave has been sent this key.
    fn pass_up_to(&mut self, id: KeyId) {
        self.pass_before(Some(id));
        if let Some(others) = &mut self.others {
            others.overdraft.on_sent(id, others.passed_and_unread());
        }
    }

    fn may_overdraw(&self, env: &Env, master: &Master, request: &IssueRequest) -> bool {
        if request.is_continued && self.others.as_ref().is_some_and(|it| it.overdraft.is_open(env.now)) {
            return true;
        }
        let (limits, refused) = (&env.config.limits, self.others.as_ref().filter(|it| it.refused.is_some()));
        request.count <= limits.quota_keys
            && refused.is_some_and(|it| it.overdraft.is_due(env.now, limits, self.awaited.len(), master))
    }

    fn has_room(&self, env: &Env, masters_keys: impl FnOnce() -> u32, count: u32) -> bool {
        let (quota, awaited) = (env.config.limits.quota_keys, self.awaited.len() as u32);
        let [passed, unread] =
            self.others.as_ref().map_or([0, 0], |it| it.overdraft.unexcused(it.passed_and_unread()));
        // The last reply on a kept connection stays unread until the next, so those have room of their own.
        let holds_few = awaited + passed as u32 + count <= SQUEEZED_QUOTA && unread as u32 <= SQUEEZED_QUOTA;
        let is_within_bounds =
            || masters_keys() < quota.saturating_mul(QUOTAS_PER_MASTER) && env.deed_bytes < DEED_BYTES[0];
        awaited + count <= quota && (holds_few || is_within_bounds())
    }
}

fn moves_of(env: &Env, pair: [&AppName; 2]) -> u32 {
    let histories = pair.into_iter().filter_map(|name| env.config.moves.of(name));
    histories.map(|history| history.earlier.len() as u32).sum()
}

fn names_of(request: &IssueRequest) -> (AppName, AppName) {
    (request.master.clone(), request.slave.clone())
}

#[derive(Default)]
pub(crate) struct Pairs {
    pairs: ByName<(AppName, AppName), Pair>,
    /// Each that has a pair.
    masters: ByName<AppName, Master>,
}

impl Pairs {
    /// The pair's next key must have a higher ID than this.
    pub fn last_issued(&self, request: &IssueRequest) -> KeyId {
        self.pairs.get(&names_of(request)).map_or_else(KeyId::default, |pair| pair.last_issued)
    }

    pub fn exceeds_quota(&self, env: &Env, request: &IssueRequest) -> bool {
        let masters_keys = || self.masters.get(&request.master).map_or(0, |master| master.keys);
        match self.pairs.get(&names_of(request)) {
            None => !Pair::default().has_room(env, masters_keys, request.count),
            Some(pair) => {
                !pair.has_room(env, masters_keys, request.count)
                    && !pair.may_overdraw(env, &self.masters[&request.master], request)
            }
        }
    }

    /// The request is about to be given keys.
    pub fn on_issuing(&mut self, env: &Env, request: &IssueRequest) {
        let Some(pair) = self.pairs.get_mut(&names_of(request)) else { return };
        if pair.is_failing()
            && let Some(master) = self.masters.get_mut(&request.master)
            && master.tried_at <= master.last_unseen_at
        {
            master.tried_at = env.now;
        }
        if !pair.has_room(env, || self.masters[&request.master].keys, request.count) {
            let last_issued = pair.last_issued;
            pair.others().overdraft.on_drawn(env.now, last_issued, request.count, request.is_continued);
        }
    }

    /// Whether a call with a new token must wait, lest it leave yet more keys unseen.
    pub fn is_paused(&self, env: &Env, request: &IssueRequest) -> bool {
        let Some(pair) = self.pairs.get(&names_of(request)) else { return false };
        if pair.is_failing() && self.masters[&request.master].is_paused(env) {
            return true;
        }
        pair.others.as_ref().is_some_and(|others| {
            let (unseen, quota) =
                (others.unseen.len(), env.config.limits.quota_keys.max(SQUEEZED_QUOTA) as usize);
            let pause = if unseen > 2 * quota { overdraft::PAUSE } else { PAUSE_AFTER_UNSEEN };
            unseen > quota && env.now < others.last_unseen_at + pause
        })
    }

    /// Raises an alarm, which lasts until the request would fit, or the pair is served and has room for another key.
    pub fn on_refused(&mut self, env: &mut Env, request: &IssueRequest) {
        let (masters_keys, pair) = self.enter(names_of(request));
        // No slave can make room for more than a whole quota.
        let count = if request.count > env.config.limits.quota_keys { 1 } else { request.count };
        if pair.held() > 0 && !pair.has_room(env, || *masters_keys, count) {
            if pair.others().refused.replace((request.slave_node, count)).is_none() {
                pair.others().overdraft.refused_since = env.now;
            }
            env.set_alarm(AlarmKind::Quota, AlarmSubject::Node(request.slave_node), true);
        }
    }

    pub fn full_quotas(&self) -> Vec<FullQuota> {
        let mut full = Vec::from_iter(self.pairs.iter().filter_map(|((master, slave), pair)| {
            let slave_node = pair.others.as_ref()?.refused?.0;
            Some(FullQuota {
                master: master.clone(),
                slave: slave.clone(),
                slave_node,
                uncollected_keys: pair.held(),
            })
        }));
        full.sort_by_key(|full| (full.master.clone(), full.slave.clone()));
        full
    }

    /// That node has restarted, and may have forgotten that it handed keys over.
    pub fn pass_all(&mut self, slave_node: NodeId) {
        let pairs = self.pairs.values_mut().filter(|pair| pair.slave_node == Some(slave_node));
        pairs.for_each(|pair| pair.pass_before(None));
    }

    /// A slave's former home may never say which keys it had handed over, nor a master's which later ones were collected.
    pub fn follow_moves(&mut self, env: &Env, request: &IssueRequest) {
        let now = (Some(request.slave_node), moves_of(env, [&request.master, &request.slave]));
        if let Some(pair) =
            self.pairs.get_mut(&names_of(request)).filter(|it| (it.slave_node, it.moves) != now)
        {
            pair.pass_before(None);
        }
    }

    /// The grades that the pair's keys may be of.
    pub fn grades(&self, request: &IssueRequest) -> BTreeSet<Grade> {
        let codes = self.pairs.get(&names_of(request)).map_or(0, |pair| pair.grades);
        Grade::all().filter(|grade| codes >> grade.code() & 1 == 1).chain([request.grade]).collect()
    }

    /// Its ID is above all that the pair has had.
    pub(super) fn add(&mut self, env: &Env, issued: &Issued, slave_node: NodeId) {
        let (masters_keys, pair) = self.note_issued(env.now, issued);
        *masters_keys += 1;
        pair.moves = moves_of(env, [&issued.master, &issued.slave]);
        pair.awaited.push_back(issued.id);
        pair.grades |= issued.id.origin().map_or(0, |(_, grade)| 1 << grade.code());
        pair.slave_node = Some(slave_node);
        pair.others.iter_mut().flat_map(|others| &mut others.refused).for_each(|(_, count)| *count = 1);
    }

    /// Another run has issued it, and it has got this far.
    pub(super) fn load(&mut self, now: Micros, issued: &Issued, stage: &Stage) {
        let (masters_keys, pair) = self.note_issued(now, issued);
        if !stage.is_read() {
            *masters_keys += 1;
            let Others { passed, unread, .. } = pair.others();
            if stage.is_handed_over() { unread } else { passed }.insert(issued.id);
        }
        if stage.is_abandoned() {
            self.on_abandoned(issued);
        }
    }

    pub(super) fn on_loaded(&mut self, now: Micros) {
        self.pairs.values_mut().for_each(|pair| pair.last_issued_at = now);
    }

    pub(super) fn pass(&mut self, issued: &Issued) {
        if let Some(pair) = self.pairs.get_mut(&issued.pair())
            && let Some(id) = pair.take_awaited(issued.id)
        {
            pair.others().passed.insert(id);
        }
    }

    pub(super) fn on_unseen(&mut self, now: Micros, issued: &Issued) {
        if let Some(pair) = self.pairs.get_mut(&issued.pair())
            && let Some(id) = pair.take_uncollected(issued.id)
        {
            pair.others().unseen.insert(id);
            pair.others().last_unseen_at = now;
            let master = self.master_of(issued);
            (master.keys, master.unseen, master.last_unseen_at) = (master.keys - 1, master.unseen + 1, now);
        }
    }

    pub(super) fn is_unseen(&mut self, issued: &Issued) -> bool {
        self.others_of(issued).is_some_and(|others| others.unseen.contains(&issued.id))
    }

    pub(super) fn on_seen(&mut self, issued: &Issued) {
        if let Some(others) = self.others_of(issued)
            && others.unseen.remove(&issued.id)
        {
            others.passed.insert(issued.id);
            let master = self.master_of(issued);
            (master.keys, master.unseen) = (master.keys + 1, master.unseen - 1);
        }
    }

    pub(super) fn on_sent(&mut self, issued: &Issued) {
        self.on_seen(issued);
        if let Some(pair) = self.pairs.get_mut(&issued.pair()) {
            if let Some(id) = pair.take_uncollected(issued.id) {
                pair.others().unread.insert(id);
            }
            pair.pass_up_to(issued.id);
        }
    }

    pub(super) fn on_abandoned(&mut self, issued: &Issued) {
        if let Some(others) = self.others_of(issued)
            && others.unread.remove(&issued.id)
        {
            others.abandoned.insert(issued.id);
            others.abandoned_in_turn.push_back(issued.id);
            if others.abandoned.len() as u32 > SQUEEZED_QUOTA {
                self.master_of(issued).spare.insert(issued.slave.clone());
            }
        }
    }

    /// The abandoned keys that must end to keep a master within its bound, the calling pair's first. A few batches of each
    /// pair always stay.
    pub(super) fn take_crowded(&mut self, env: &Env, request: &IssueRequest) -> Vec<KeyId> {
        let (mut crowded, bound) =
            (Vec::new(), env.config.limits.quota_keys.saturating_mul(QUOTAS_PER_MASTER));
        let Some(Master { keys, spare, .. }) = self.masters.get_mut(&request.master) else { return crowded };
        while *keys >= bound
            && let Some(slave) = spare.get(&request.slave).or(spare.first()).cloned()
        {
            let pair = self.pairs.get_mut(&(request.master.clone(), slave.clone()));
            match pair.and_then(|pair| pair.others.as_mut()?.give_up_oldest()) {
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
        let Some(pair) = self.pairs.get_mut(&issued.pair()) else { return false };
        let (mut was_counted, mut was_unseen) = (pair.take_uncollected(issued.id).is_some(), false);
        if let Some(others) = pair.others.as_mut().filter(|_| !was_counted) {
            was_counted = others.unread.remove(&issued.id) || others.abandoned.remove(&issued.id);
            was_unseen = others.unseen.remove(&issued.id);
            while others.abandoned_in_turn.pop_front_if(|id| !others.abandoned.contains(id)).is_some() {}
        }
        if ending != Ending::Expired {
            pair.pass_up_to(issued.id);
        }
        if was_counted {
            self.master_of(issued).keys -= 1;
        }
        if was_unseen {
            self.master_of(issued).unseen -= 1;
        }
        was_counted || was_unseen
    }

    pub(super) fn expire(&mut self, env: &mut Env) {
        let mut alarms: BTreeMap<NodeId, bool> = BTreeMap::new();
        self.masters.values_mut().for_each(|master| master.refused_pairs = 0);
        self.pairs.retain(|(name, _), pair| {
            pair.others.iter_mut().for_each(|it| it.overdraft.shrink_to(it.passed_and_unread()));
            if let Some((node, count)) = pair.others.as_ref().and_then(|others| others.refused) {
                let is_full = pair.held() > 0 && !pair.has_room(env, || self.masters[name].keys, count);
                *alarms.entry(node).or_default() |= is_full;
                self.masters.get_mut(name).expect("it has a pair").refused_pairs += u32::from(is_full);
                pair.others().refused.take_if(|_| !is_full);
            }
            pair.others.take_if(|it| it.counted() == 0 && it.unseen.is_empty() && it.refused.is_none());
            // By then every key that was bound before the pair's last has been discarded.
            let stays = !pair.awaited.is_empty()
                || pair.others.is_some()
                || env.now < pair.last_issued_at + 2 * UNISSUED_LIFETIME;
            if !stays && let Entry::Occupied(mut master) = self.masters.entry(name.clone()) {
                master.get_mut().pairs -= 1;
                if master.get().pairs == 0 {
                    master.remove();
                }
            }
            stays
        });
        for (node, raised) in alarms {
            env.set_alarm(AlarmKind::Quota, AlarmSubject::Node(node), raised);
        }
    }

    fn note_issued(&mut self, now: Micros, issued: &Issued) -> (&mut u32, &mut Pair) {
        let (masters_keys, pair) = self.enter(issued.pair());
        (pair.last_issued, pair.last_issued_at) = (pair.last_issued.max(issued.id.untagged()), now);
        (masters_keys, pair)
    }

    /// With the count of its master's keys.
    fn enter(&mut self, names: (AppName, AppName)) -> (&mut u32, &mut Pair) {
        let master = self.masters.entry(names.0.clone()).or_default();
        let pair = self.pairs.entry(names).or_insert_with(|| {
            master.pairs += 1;
            Pair::default()
        });
        (&mut master.keys, pair)
    }

    fn others_of(&mut self, issued: &Issued) -> Option<&mut Others> {
        self.pairs.get_mut(&issued.pair())?.others.as_deref_mut()
    }

    fn master_of(&mut self, issued: &Issued) -> &mut Master {
        self.masters.get_mut(&issued.master).expect("it has a pair")
    }
}
