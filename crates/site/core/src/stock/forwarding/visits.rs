//! What has become of each [guest](crate::stock::forwarding): its **visit**.
//!
//! The home that fetched a key stores that, and repeats it until every holder has stored it too. So it outlasts the
//! guest, a restart of any of them, and the slave's next move. Many visits are told as a [chore](crate::chores).

use std::collections::{BTreeMap, BTreeSet};

use crate::env::Env;
use crate::journal::{self, Pending, Record};
use crate::stock::deeds::estates::Estates;
use crate::stock::ledger::{KeyRecord, counts_as_read, is_of_a_call};
use crate::stock::shared::Shared;
use crate::wire::{Deed, ForwardingMessage, KeyClaim, RunId, StockId, Visit};
use crate::{History, KeyId, MILLISECOND, Micros, NodeId, Progress, SECOND};

const PROBE_EVERY: Micros = SECOND / 2;
const RETELL_EVERY: Micros = 2 * SECOND;
/// Many visits are told again less often: after so long for each, but within that.
const RETELL_LATER: (Micros, Micros) = (5 * MILLISECOND, 60 * SECOND);
pub(super) const VISITS_PER_PART: usize = 64;
/// A holder may have shipped a key just before it heard that it is finished.
const FINISHED_KEPT: Micros = 10 * SECOND;

struct Entry {
    claim: KeyClaim,
    visit: Visit,
    changed_at: Micros,
    stored: Option<Pending>,
}

/// The visits that one holder is not known to have stored.
#[derive(Default)]
struct Owed {
    all: BTreeSet<KeyId>,
    unsent: BTreeSet<KeyId>,
    /// When the last part of a long list was sent, or all were last counted as unsent, and to which run.
    told: (Micros, Option<RunId>),
}

impl Owed {
    fn is_behind(&self) -> bool {
        self.unsent.len() >= VISITS_PER_PART
    }
}

#[derive(Default)]
pub(in crate::stock) struct Visits {
    /// By untagged ID.
    entries: BTreeMap<KeyId, Entry>,
    owed: BTreeMap<StockId, Owed>,
    /// What each home has told this holder of keys that have yet to come back. It is not acknowledged until they have.
    pub(in crate::stock) early: BTreeMap<(KeyId, NodeId), (KeyClaim, Visit)>,
}

impl Visits {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, env: &Env, value: &[u8]) -> Option<()> {
        let (claim, visit): (KeyClaim, Visit) = journal::decode(value)?;
        self.owe(env, &claim);
        let entry = Entry { claim, visit, changed_at: env.now, stored: None };
        self.entries.insert(entry.claim.id.untagged(), entry);
        Some(())
    }

    pub fn get(&self, untagged: KeyId) -> Option<&Visit> {
        self.entries.get(&untagged).map(|entry| &entry.visit)
    }

    pub fn finished(&self) -> impl Iterator<Item = KeyId> {
        self.entries.iter().filter(|(_, entry)| entry.visit.is_finished).map(|(id, _)| *id)
    }

    /// The keys that were read under a token, and are not finished.
    pub fn read(&self) -> impl Iterator<Item = &KeyClaim> {
        let is_read = |it: &&Entry| it.visit.read_under.iter().any(counts_as_read) && !it.visit.is_finished;
        self.entries.values().filter(is_read).map(|entry| &entry.claim)
    }

    pub fn is_marked(&self, untagged: KeyId) -> bool {
        self.get(untagged).is_some_and(|visit| visit.single_path)
    }

    /// A holder must have checked the claim.
    pub fn update(&mut self, env: &mut Env, claim: &KeyClaim, change: impl FnOnce(&mut Visit)) {
        let untagged = claim.id.untagged();
        let mut visit = self.get(untagged).cloned().unwrap_or_default();
        change(&mut visit);
        if self.get(untagged) == Some(&visit) {
            return;
        }
        if visit != Visit::default() {
            self.owe(env, claim);
        }
        env.journal.put(Record::Visit(untagged), &(claim, &visit));
        let stored = Some(env.journal.once_durable(()));
        self.entries.insert(untagged, Entry { claim: claim.clone(), visit, changed_at: env.now, stored });
    }

    /// Adds what has become of the key at another home.
    pub fn merge(&mut self, env: &mut Env, claim: &KeyClaim, other: KeyRecord) {
        self.update(env, claim, |visit| *visit = visit.record().merge(other).into_visit());
    }

    /// Whether the key that is claimed is finished here, or revoked.
    pub fn is_dead(&self, env: &Env, claim: &KeyClaim) -> bool {
        let visit = self.get(claim.id.untagged()).map(Visit::record).unwrap_or_default();
        claim.record().merge(visit).is_dead(&env.config.revocations)
    }

    /// Some copy of the key has taken one path, or is about to. Returns whether that is durable.
    pub fn mark(&mut self, env: &mut Env, claim: &KeyClaim) -> bool {
        self.update(env, claim, |visit| visit.single_path = true);
        env.journal.is_over(&self.entries[&claim.id.untagged()].stored)
    }

    /// The same for a key that was fetched by its deed. Another copy may yet be given out, and has not travelled.
    pub fn mark_fetched(&mut self, env: &mut Env, deed: &Deed) -> bool {
        deed.claim().filter(|_| !deed.facts.single_path).is_none_or(|claim| self.mark(env, &claim))
    }

    /// Evidence can come when the guest has gone, with an earlier run or since its slave has moved on.
    pub fn on_late_reply(&mut self, env: &mut Env, untagged: KeyId, progress: Progress) {
        let Some(claim) = self.entries.get(&untagged).map(|entry| entry.claim.clone()) else { return };
        self.update(env, &claim, |visit| {
            visit.is_sent |= !matches!(progress, Progress::Unsent | Progress::Unknown);
            match progress {
                Progress::ReadUnder(token) if !visit.read_under.contains(&token) => {
                    visit.read_under.push(token)
                }
                Progress::Read if !visit.read_under.iter().any(is_of_a_call) => visit.is_finished = true,
                _ => {}
            }
        });
    }

    /// The stocks in whose sessions there is something to [`tell`](Self::tell).
    pub fn owed_stocks(&mut self, env: &Env) -> Vec<StockId> {
        self.owed.retain(|stock, owed| !owed.all.is_empty() && !env.is_retired(stock.source));
        self.owed.keys().copied().collect()
    }

    pub fn tell(&mut self, env: &mut Env, shared: &mut Shared) {
        let Some(owed) = self.owed.get_mut(&shared.id) else { return };
        let is_answering = env.now < shared.channel.liveness.heard + RETELL_EVERY;
        if !shared.channel.is_open() || !is_answering {
            shared.channel.probe_every(env, PROBE_EVERY);
        }
        if !shared.channel.is_open() {
            return;
        }
        let rest = (owed.all.len() as Micros * RETELL_LATER.0).clamp(RETELL_EVERY, RETELL_LATER.1);
        let is_due = !owed.is_behind() && env.now >= owed.told.0 + rest;
        if is_answering && (is_due || owed.told.1 != shared.channel.peer_run()) {
            owed.unsent.clone_from(&owed.all);
            owed.told = (env.now, shared.channel.peer_run());
        }
        if !owed.is_behind() && shared.channel.takes_parts(env) {
            self.send(env, shared);
        }
    }

    /// The stocks that have a whole part to be told.
    pub fn stocks_behind(&self) -> impl Iterator<Item = StockId> {
        self.owed.iter().filter(|(_, owed)| owed.is_behind()).map(|(stock, _)| *stock)
    }

    pub fn tell_part(&mut self, env: &Env, shared: &mut Shared) {
        self.owed.entry(shared.id).or_default().told.0 = env.now;
        self.send(env, shared);
        shared.channel.end_part();
    }

    fn send(&mut self, env: &Env, shared: &mut Shared) {
        let Some(owed) = self.owed.get_mut(&shared.id) else { return };
        let part = std::iter::from_fn(|| owed.unsent.pop_first()).take(VISITS_PER_PART);
        for entry in part.filter_map(|id| self.entries.get(&id)) {
            let stays = env.config.moves.of(&entry.claim.slave).map_or(0, |it| it.earlier.len() as u32);
            shared.send(ForwardingMessage::Visited(entry.claim.clone(), stays, entry.visit.clone()));
        }
    }

    pub fn on_noted(&mut self, stock: StockId, untagged: KeyId, visit: &Visit) {
        if self.get(untagged) == Some(visit) {
            self.owed.get_mut(&stock).into_iter().for_each(|owed| _ = owed.all.remove(&untagged));
        }
    }

    pub fn expire(&mut self, env: &mut Env, estates: &Estates) {
        let (now, lifetime) = (env.now, env.config.limits.key_lifetime_s.saturating_mul(SECOND));
        let is_over = |untagged: &KeyId, entry: &mut Entry| {
            let is_told = || self.owed.values().all(|owed| !owed.all.contains(untagged));
            let age = now - entry.changed_at;
            // A holder may have a longer lifetime than this node, and gives its keys a new one when it restarts.
            age >= FINISHED_KEPT
                && (entry.visit.is_finished || age >= lifetime)
                && !estates.has_wrap(*untagged)
                && is_told()
        };
        for (untagged, _) in Vec::from_iter(self.entries.extract_if(.., is_over)) {
            env.journal.delete(Record::Visit(untagged));
        }
    }

    fn owe(&mut self, env: &Env, claim: &KeyClaim) {
        let Some((source, grade)) = claim.id.origin() else { return };
        let nodes = env.config.moves.of(&claim.slave).map_or([source].into(), |it| holders(env, it, source));
        for node in nodes.into_iter().filter(|node| *node != env.me()) {
            let owed = self.owed.entry(StockId { source: node, destination: env.me(), grade }).or_default();
            owed.all.insert(claim.id.untagged());
            owed.unsent.insert(claim.id.untagged());
        }
    }
}

/// The nodes that may have a copy of a key from `source`, outside the stock that this one shares with it.
pub(in crate::stock) fn holders(env: &Env, history: &History, source: NodeId) -> BTreeSet<NodeId> {
    let homes = history.former_homes().filter(|home| *home != env.me());
    homes.chain([source]).filter(|node| !env.is_retired(*node)).collect()
}
