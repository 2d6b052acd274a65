//! Keys that a peer's master has made for a slave of ours.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use keybraid_tls::now_unix_s;
use keybraid_types::{MAX_KEYS_PER_REQUEST, Secret};
use tokio::sync::Notify;
use tokio::time::timeout;
use uuid::Uuid;

use crate::book::{Change, Entry, Fate, Findings, Print, Row};
use crate::errand::Task;
use crate::messages::Status;
use crate::planted::{self, Bug};
use crate::repeats::Prints;
use crate::{Crossing, Failure, Gateway, Kind, Machine, Pair, Route, lock};

/// As many of the longest keys as fit in a request to a node, and as many with the longest extensions.
const ENTRIES_IN_AN_ERRAND: [usize; 2] = [32, 8];
/// Once a key is safe, the other holders have this long.
pub const GRACE: Duration = Duration::from_millis(20);
/// A key is not called `relayed` with less of its life left, or than a quarter of it.
const TIME_TO_COLLECT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Imports {
    /// The IDs that are being given pads.
    busy: Mutex<HashMap<Uuid, Pair>>,
    freed: Notify,
    /// The last IDs could not be vetted.
    is_in_doubt: AtomicBool,
    /// The pairs whose last keys could not be brought to their slave's node.
    pub failing: Mutex<HashSet<Pair>>,
}

/// A key as the peer has sent it.
pub struct Offer {
    pub id: Uuid,
    pub key: Secret,
    pub extension: String,
}

/// The keys of one call, once they are stored here.
pub struct Intake {
    pub rows: Vec<Row>,
    /// Of the bytes that this call had.
    prints: Prints,
}

/// What is known of IDs that this book lacks.
#[derive(Default)]
struct Vetting {
    /// Another pair has had these.
    taken: BTreeSet<Uuid>,
    /// The keys that other books have for this pair.
    known: Vec<Row>,
    /// These may have been given out under another pad.
    twins: HashSet<Uuid>,
}

struct Turn<'a>(&'a Imports, &'a [Uuid]);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.1.iter().for_each(|id| _ = lock(&self.0.busy).remove(id));
        self.0.freed.notify_waiters();
    }
}

impl Imports {
    async fn turn<'a>(&'a self, pair: &Pair, ids: &'a [Uuid]) -> Turn<'a> {
        loop {
            let freed = self.freed.notified();
            {
                let mut busy = lock(&self.busy);
                if !ids.iter().any(|id| busy.contains_key(id)) {
                    busy.extend(ids.iter().map(|id| (*id, pair.clone())));
                    return Turn(self, ids);
                }
            }
            freed.await;
        }
    }

    pub fn is_taking_for_another(&self, own: &Pair, ids: &[Uuid]) -> bool {
        let busy = lock(&self.busy);
        ids.iter().any(|id| busy.get(id).is_some_and(|pair| pair != own))
    }
}

impl Gateway {
    /// Stores each new key here, under a pad. A repeat takes no pad, so the retry of a call that was refused half way
    /// goes on from there.
    pub(crate) async fn take_in(&self, route: &Route, mut offers: Vec<Offer>) -> Result<Intake, Failure> {
        let ids = Vec::from_iter(offers.iter().map(|offer| offer.id));
        let prints = Prints::from_iter(offers.iter().map(|it| (it.id, Print::of(it.id, &it.key))));
        let _turn = self.state.imports.turn(&route.pair, &ids).await;
        let look = self.state.book.apply(route, Change::Look(ids.clone()), false);
        let (mut rows, ()) = tokio::try_join!(look, self.check_slave_can_collect(route))?;
        self.compare(route, &rows, &prints).await?;
        let known = HashSet::<Uuid>::from_iter(rows.iter().map(|row| row.id));
        offers.retain(|offer| !known.contains(&offer.id));
        offers.sort_by_key(|offer| offer.key.len());
        let sizes = offers.chunk_by(|a, b| a.key.len() == b.key.len());
        let parts = Vec::from_iter(sizes.flat_map(|alike| alike.chunks(MAX_KEYS_PER_REQUEST as usize)));
        for (place, alike) in parts.into_iter().enumerate() {
            rows.extend(self.hide(route, alike, &prints, place > 0).await?);
        }
        Ok(Intake { rows, prints })
    }

    /// Every key that crosses is marked as single-path, whatever paths its pad took. A slave that is enrolled to refuse
    /// that has no route. But until `finalise`, only the core knows those that called release 0.4.0 by SKIP.
    async fn check_slave_can_collect(&self, route: &Route) -> Result<(), Failure> {
        if !self.host.is_finalised()
            && self.ask_node(route, &route.gateway, Task::Pads(Vec::new())).await?.is_slave_blind
        {
            let slave = &route.pair.slave;
            return Err(Failure::Forbidden(format!("{slave:?} takes no key that has crossed a gateway")));
        }
        Ok(())
    }

    /// For one call to the core.
    async fn hide(
        &self,
        route: &Route,
        offers: &[Offer],
        prints: &Prints,
        is_continued: bool,
    ) -> Result<Vec<Row>, Failure> {
        let expires_unix_s = now_unix_s().saturating_add_unsigned(route.key_lifetime_s);
        let (count, key_bytes) = (offers.len() as u32, offers[0].key.len() as u32);
        let (vetting, issue) = (self.vet(route, offers, prints), || {
            self.host.clone().issue(route.pair.clone(), count, key_bytes, is_continued)
        });
        // Side by side is quicker by a commit, but a peer's retries must not use up key for as long as a doubt lasts.
        let (vetting, pads) = match self.state.imports.is_in_doubt.load(Relaxed) {
            true => (Ok(vetting.await?), issue().await),
            false => tokio::join!(vetting, issue()),
        };
        self.state.imports.is_in_doubt.store(vetting.is_err(), Relaxed);
        let pads = pads?;
        let pad_ids = Vec::from_iter(pads.iter().map(|(id, _)| *id));
        let Vetting { taken, known, twins } =
            vetting.inspect_err(|_| self.give_up(route, pad_ids.clone()))?;
        let mut entries = Vec::from_iter(offers.iter().zip(pads).map(|(offer, (pad, bytes))| Entry {
            id: offer.id,
            pad,
            hidden: under(&offer.key, bytes),
            expires_unix_s,
            has_twin: twins.contains(&offer.id),
            revoked: Some(route.revoked),
            print: Some(prints[&offer.id]),
            // A book of release 0.4.0 would drop it.
            extension: if self.host.is_finalised() { offer.extension.clone() } else { String::new() },
        }));
        let is_known = |id: &Uuid| known.iter().any(|row| row.id == *id);
        let (old, spare): (Vec<_>, _) = entries
            .extract_if(.., |entry| taken.contains(&entry.id) || is_known(&entry.id))
            .map(|it| (it.id, it.pad))
            .unzip();
        let storing = async {
            let (book, mut rows, keep_s) = (&self.state.book, Vec::new(), route.keep_s());
            if !old.is_empty() {
                self.give_up(route, spare);
                let (repeats, barred) = old.into_iter().partition(is_known);
                book.apply(route, Change::Merge(known.clone()), false).await?;
                rows = book.apply(route, Change::Look(repeats), false).await?;
                rows.extend(book.apply(route, Change::Void { ids: barred, keep_s }, false).await?);
            }
            let crossing =
                |entry: &Entry| Crossing { kind: Kind::Imported, id: entry.id, own_id: Some(entry.pad) };
            self.record(route, entries.iter().map(crossing).collect()).await?;
            // First, since a void of all keys may list this book alone.
            let own = book.begin(route, Change::Put { entries: entries.clone(), keep_s }, false)?;
            // Their syncs then run beside this book's, and `relay` finds the rows stored.
            let others = Vec::from_iter(route.holders().filter(|it| !it.is_this_one).cloned());
            for entries in in_errands(&entries).map(Vec::from) {
                drop(self.ask_each(&others, route, &Task::Book(Change::Put { entries, keep_s })));
            }
            rows.extend(own.await?);
            Ok(rows)
        };
        storing.await.inspect_err(|_| self.host.pass(pad_ids))
    }

    /// Enters their IDs in the register. It fails rather than take a key for new that may not be.
    async fn vet(&self, route: &Route, offers: &[Offer], prints: &Prints) -> Result<Vetting, Failure> {
        let ids = Vec::from_iter(offers.iter().map(|offer| offer.id));
        let Some(Findings { taken, seen, .. }) =
            self.once_finalised(self.register(route, ids.clone())).await?
        else {
            let (twins, census) =
                tokio::join!(self.possible_twins(route, ids.clone()), self.census(route, ids.clone()));
            let census = census?;
            let twins = if census.is_whole { twins } else { HashSet::from_iter(ids) };
            return Ok(Vetting { taken: census.taken, twins, ..Vetting::default() });
        };
        if seen.is_empty() {
            return Ok(Vetting { taken, ..Vetting::default() });
        }
        // An earlier try has been refused, or has been taken in by another machine or disk.
        let (mut known, is_whole) =
            self.ask_enough(route, Change::Look(Vec::from_iter(seen.clone()))).await?;
        if !is_whole && !seen.iter().all(|id| known.iter().any(|row| row.id == *id)) {
            return Err(Failure::UNSURE);
        }
        known.retain(|row| row.entry.is_some());
        self.compare(route, &known, prints).await?;
        Ok(Vetting { taken, known, ..Vetting::default() })
    }

    /// Pads that hide nothing.
    fn give_up(&self, route: &Route, pads: Vec<Uuid>) {
        drop(self.ask_each(&route.gateway, route, &Task::GiveUp(pads)));
    }

    /// Brings keys that are stored here to the slave's node. A key has `failed` only once no book can give it out.
    pub(crate) async fn relay(&self, route: &Route, intake: &Intake) -> Result<Vec<(Uuid, Status)>, Failure> {
        let Intake { rows, prints } = intake;
        let entries = Vec::from_iter(rows.iter().filter_map(|row| row.entry.clone()));
        let spreading =
            Vec::from_iter(in_errands(&entries).map(|entries| self.spread(route, entries.to_vec())));
        let mut copies = try_join_all(spreading).await?.concat();
        let alive = HashSet::<Uuid>::from_iter(copies.iter().map(|row| row.id));
        let ids = Vec::from_iter(rows.iter().map(|row| row.id).filter(|id| !alive.contains(id)));
        if !ids.is_empty() {
            let is_collected = |row: &Row| {
                row.fate == Fate::Claimed && row.entry.as_ref().is_some_and(|it| !self.is_revoked(route, it))
            };
            copies.extend(self.end(route, ids).await?.into_values().flatten().filter(is_collected));
        }
        let relayed = HashSet::<Uuid>::from_iter(copies.iter().map(|row| row.id));
        copies.extend(rows.iter().filter(|row| relayed.contains(&row.id)).cloned());
        if !self.compare(route, &copies, prints).await? && !planted::has(Bug::TrustUncompared) {
            return Err(Failure::UNSURE);
        }
        let status = |id: &Uuid| if relayed.contains(id) { Status::Relayed } else { Status::Failed };
        Ok(rows.iter().map(|row| (row.id, status(&row.id))).collect())
    }

    /// Returns the rows of the keys that a machine of the slave's and one more have, and that are alive in every book.
    async fn spread(&self, route: &Route, mut entries: Vec<Entry>) -> Result<Vec<Row>, Failure> {
        loop {
            let put = Change::Put { entries: entries.clone(), keep_s: route.keep_s() };
            let (mut rows, is_whole) = self.ask_enough(route, put).await?;
            let dead = self.dead_among(route, &rows).await?;
            entries.retain(|entry| !dead.contains(&entry.id));
            let twins = Vec::from_iter(
                rows.iter()
                    .filter_map(|row| row.entry.as_ref())
                    .filter(|it| it.has_twin || !is_whole)
                    .map(|it| it.id),
            );
            if entries.iter().all(|entry| entry.has_twin || !twins.contains(&entry.id)) {
                rows.retain(|row| !dead.contains(&row.id));
                return Ok(rows);
            }
            entries.iter_mut().for_each(|entry| entry.has_twin |= twins.contains(&entry.id));
        }
    }

    /// The IDs that are void or revoked, or whose pads have ended unclaimed. The core is asked about each pad that no book
    /// shows to be within its first lifetime.
    async fn dead_among(&self, route: &Route, rows: &[Row]) -> Result<Vec<Uuid>, Failure> {
        let margin = TIME_TO_COLLECT.min(Duration::from_secs(route.key_lifetime_s) / 4);
        let is_sure = |row: &Row, entry: &Entry| {
            // By the book's clock too, since the calendar may have gone back.
            let age_s = u64::from(route.keep_s().saturating_sub(row.keep_s));
            let is_young = now_unix_s().saturating_add_unsigned(margin.as_secs() + 1) < entry.expires_unix_s
                && age_s + margin.as_secs() < route.key_lifetime_s;
            is_young && entry.revoked.is_some() || row.fate == Fate::Claimed
        };
        let entries = || rows.iter().filter_map(|row| Some((row, row.entry.as_ref()?)));
        let sure =
            HashSet::<Uuid>::from_iter(entries().filter(|(row, it)| is_sure(row, it)).map(|(_, it)| it.pad));
        let (revoked, mut doubted): (Vec<_>, Vec<_>) =
            entries().map(|(_, entry)| entry).partition(|entry| self.is_revoked(route, entry));
        doubted.retain(|entry| !sure.contains(&entry.pad));
        let pads = self.find_pads(route, doubted.iter().map(|entry| entry.pad).collect()).await?;
        if pads.values().any(|pad| pad.time_left.is_some_and(|left| left < margin)) {
            return Err(Failure::UNSURE);
        }
        let dead = doubted.into_iter().filter(|entry| !pads.contains_key(&entry.pad)).chain(revoked);
        let void = rows.iter().filter(|row| row.entry.is_none()).map(|row| row.id);
        Ok(dead.map(|entry| entry.id).chain(void).collect())
    }

    pub(crate) fn is_revoked(&self, route: &Route, entry: &Entry) -> bool {
        entry.revoked.is_some_and(|then| self.host.is_revoked(&route.pair, then))
            && !planted::has(Bug::IgnoreCounts)
    }

    /// Hears a machine of our application's, one more, and any that are nearly as quick. Returns their rows, and whether a
    /// whole node has answered that has caught up. Every intake reaches a machine of each node, so that shows any earlier one.
    pub(crate) async fn ask_enough(
        &self,
        route: &Route,
        change: Change,
    ) -> Result<(Vec<Row>, bool), Failure> {
        let only_reads = !matches!(change, Change::Put { .. } | Change::Bind { .. });
        let (mut answers, mut rows) = (self.ask_holders(route, change), Vec::new());
        let (mut heard, mut caught_up) = (Vec::new(), Vec::new());
        loop {
            let knows = |machine: &Machine| caught_up.contains(machine);
            let is_whole = route.home.iter().all(knows) || route.gateway.iter().all(knows);
            let is_safe = route.home.iter().any(|machine| heard.contains(machine))
                && heard.len() >= route.holders().count().min(2);
            let answer = match is_safe {
                _ if only_reads && is_whole => None,
                true => timeout(GRACE, answers.next()).await.ok().flatten(),
                false => Some(answers.next().await.ok_or(Failure::UNREACHABLE)?),
            };
            let Some((machine, answer)) = answer else { return Ok((rows, is_whole)) };
            if let Ok(report) = answer {
                caught_up.extend((!report.is_behind).then(|| machine.clone()));
                heard.push(machine);
                rows.extend(report.rows);
            }
        }
    }

    /// Until `finalise`: those of these new IDs that the gateway's other machine may have taken in.
    async fn possible_twins(&self, route: &Route, ids: Vec<Uuid>) -> HashSet<Uuid> {
        if route.gateway.len() == 1 {
            return HashSet::new();
        }
        match self.ask_enough(route, Change::Look(ids.clone())).await {
            Ok((rows, true)) => rows.iter().map(|row| row.id).collect(),
            _ => HashSet::from_iter(ids),
        }
    }
}

pub fn in_errands(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    entries.chunks(ENTRIES_IN_AN_ERRAND[usize::from(entries.iter().any(|entry| !entry.extension.is_empty()))])
}

pub fn under(key: &Secret, mut pad: Secret) -> Secret {
    pad.xor(key.expose());
    pad
}
