//! Keys that a peer's master has made for a slave of ours.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use keybraid_tls::now_unix_s;
use keybraid_types::{MAX_KEYS_PER_REQUEST, Refusal, Secret};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use uuid::Uuid;

use crate::book::{Change, Entry, Fate, Row};
use crate::errand::Task;
use crate::messages::Status;
use crate::planted::{self, Bug};
use crate::{Crossing, Failure, Gateway, Kind, Machine, Pair, Route, lock};

/// As many of the longest keys as fit in a request to a node.
pub const ENTRIES_IN_AN_ERRAND: usize = 32;
/// Once a key is safe, the other holders have this long.
pub const GRACE: Duration = Duration::from_millis(20);
/// A key is not called `relayed` with less of its life left, or than a quarter of it.
const TIME_TO_COLLECT: Duration = Duration::from_secs(2);
/// A pair whose quota is full gets room for one batch this often.
const RELIEF_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Imports {
    /// The IDs that are being given pads.
    busy: Mutex<HashMap<Uuid, Pair>>,
    freed: Notify,
    /// Its key is never stored, so a print says nothing once the run has ended.
    printer: RandomState,
    relieved: Mutex<HashMap<Pair, Instant>>,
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

    /// Its first half stands for the run.
    fn print(&self, key: &Secret) -> [u8; 16] {
        (u128::from(self.printer.hash_one(())) << 64 | u128::from(self.printer.hash_one(key.expose())))
            .to_be_bytes()
    }
}

impl Gateway {
    /// Stores each new key here, under a pad. A repeat takes no pad, so the retry of a call that was refused half way
    /// goes on from there.
    pub(crate) async fn take_in(
        &self,
        route: &Route,
        keys: Vec<(Uuid, Secret)>,
    ) -> Result<Vec<Row>, Failure> {
        let ids = Vec::from_iter(keys.iter().map(|(id, _)| *id));
        let _turn = self.state.imports.turn(&route.pair, &ids).await;
        let look = self.state.book.apply(route, Change::Look(ids.clone()), false);
        let (mut rows, ()) = tokio::try_join!(look, self.check_slave_can_collect(route))?;
        let known = HashMap::<Uuid, &Row>::from_iter(rows.iter().map(|row| (row.id, row)));
        let (repeats, mut new): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|(id, _)| known.contains_key(id));
        let repeats =
            repeats.into_iter().filter_map(|(id, key)| Some((known[&id].entry.clone()?, key))).collect();
        self.check_same_bytes(route, repeats).await?;
        new.sort_by_key(|(_, key)| key.len());
        let sizes = new.chunk_by(|a, b| a.1.len() == b.1.len());
        for alike in Vec::from_iter(sizes.flat_map(|alike| alike.chunks(MAX_KEYS_PER_REQUEST as usize))) {
            rows.extend(self.hide(route, alike).await?);
        }
        Ok(rows)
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

    /// By the print if this run made it, and otherwise by the pad. Once that has ended, the bytes reach nobody.
    async fn check_same_bytes(&self, route: &Route, repeats: Vec<(Entry, Secret)>) -> Result<(), Failure> {
        let imports = &self.state.imports;
        let is_printed = |(first, key): &(Entry, Secret)| first.print[..8] == imports.print(key)[..8];
        let mut unprinted =
            Vec::from_iter(repeats.iter().filter(|it| !is_printed(it)).map(|(first, _)| first));
        let find =
            async |entries: &[&Entry]| self.find_pads(route, entries.iter().map(|it| it.pad).collect()).await;
        let pads = match find(&unprinted).await {
            Ok(pads) => pads,
            // No node need say whether it still has a pad that the slave has had.
            Err(_) => {
                let (rows, _) =
                    self.ask_enough(route, Change::Look(unprinted.iter().map(|it| it.id).collect())).await?;
                unprinted.retain(|it| !rows.iter().any(|row| row.id == it.id && row.fate == Fate::Claimed));
                find(&unprinted).await?
            }
        };
        for repeat @ (first, key) in &repeats {
            let is_same = match pads.get(&first.pad) {
                _ if key.len() != first.hidden.len() => false,
                None => !is_printed(repeat) || first.print == imports.print(key),
                Some(pad) if pad.bytes.len() != key.len() => return Err(Failure::UNSURE),
                Some(pad) => under(key, pad.bytes.clone()) == first.hidden,
            };
            if !is_same {
                return Err(Failure::Invalid(format!("key {} came before with another value", first.id)));
            }
        }
        Ok(())
    }

    /// For one call to the core.
    async fn hide(&self, route: &Route, keys: &[(Uuid, Secret)]) -> Result<Vec<Row>, Failure> {
        let expires_unix_s = now_unix_s().saturating_add_unsigned(route.key_lifetime_s);
        let ids = Vec::from_iter(keys.iter().map(|(id, _)| *id));
        let pads = self.host.clone().issue(route.pair.clone(), keys.len() as u32, keys[0].1.len() as u32);
        let (twins, census, pads) =
            tokio::join!(self.possible_twins(route, ids.clone()), self.census(route, ids), pads);
        if let Err(Failure::Refused(Refusal::Quota)) = pads {
            self.relieve(route).await?;
        }
        let mut entries = Vec::from_iter(keys.iter().zip(pads?).map(|((id, key), (pad, bytes))| Entry {
            id: *id,
            pad,
            hidden: under(key, bytes),
            expires_unix_s,
            has_twin: twins.contains(id) || !census.as_ref().is_ok_and(|it| it.is_whole),
            revoked: Some(route.revoked),
            print: self.state.imports.print(key),
        }));
        let pads = Vec::from_iter(entries.iter().map(|entry| entry.pad));
        let taken = census.inspect_err(|_| self.give_up(route, pads.clone()))?.taken;
        let (barred, spare): (Vec<_>, _) =
            entries.extract_if(.., |entry| taken.contains(&entry.id)).map(|it| (it.id, it.pad)).unzip();
        let storing = async {
            let (mut rows, keep_s) = (Vec::new(), route.keep_s());
            if !barred.is_empty() {
                self.give_up(route, spare);
                rows = self.state.book.apply(route, Change::Void { ids: barred, keep_s }, false).await?;
            }
            let crossing =
                |entry: &Entry| Crossing { kind: Kind::Imported, id: entry.id, own_id: Some(entry.pad) };
            self.record(route, entries.iter().map(crossing).collect()).await?;
            rows.extend(self.state.book.apply(route, Change::Put { entries, keep_s }, false).await?);
            Ok(rows)
        };
        storing.await.inspect_err(|_| self.host.pass(pads))
    }

    /// Pads that hide nothing.
    fn give_up(&self, route: &Route, pads: Vec<Uuid>) {
        drop(self.ask_each(&route.gateway, route, &Task::GiveUp(pads)));
    }

    /// No master may have had the keys that fill the quota, and only a later key can show that, by being collected.
    /// The core's bound on all of a master's keys still holds.
    async fn relieve(&self, route: &Route) -> Result<(), Failure> {
        let relieved = &self.state.imports.relieved;
        if lock(relieved).entry(route.pair.clone()).or_insert_with(Instant::now).elapsed() >= RELIEF_EVERY {
            lock(relieved).insert(route.pair.clone(), Instant::now());
            let (rows, _) = self.ask_enough(route, Change::Unvoided { up_to: Uuid::max() }).await?;
            let pads = BTreeSet::from_iter(rows.iter().filter_map(|row| row.pad));
            self.host.pass(pads.into_iter().rev().take(MAX_KEYS_PER_REQUEST as usize).collect());
        }
        Ok(())
    }

    /// Brings keys that are stored here to the slave's node. A key has `failed` only once no book can give it out.
    pub(crate) async fn relay(&self, route: &Route, rows: &[Row]) -> Result<Vec<(Uuid, Status)>, Failure> {
        let entries = Vec::from_iter(rows.iter().filter_map(|row| row.entry.clone()));
        let spreading = Vec::from_iter(
            entries.chunks(ENTRIES_IN_AN_ERRAND).map(|entries| self.spread(route, entries.to_vec())),
        );
        let mut relayed = HashSet::<Uuid>::from_iter(try_join_all(spreading).await?.concat());
        let ids = Vec::from_iter(rows.iter().map(|row| row.id).filter(|id| !relayed.contains(id)));
        if !ids.is_empty() {
            let is_collected = |row: &Row| {
                row.fate == Fate::Claimed && row.entry.as_ref().is_some_and(|it| !self.is_revoked(route, it))
            };
            let ended = self.end(route, ids).await?;
            relayed.extend(
                ended.into_iter().filter(|(_, rows)| rows.iter().any(is_collected)).map(|(id, _)| id),
            );
        }
        let status = |id: &Uuid| if relayed.contains(id) { Status::Relayed } else { Status::Failed };
        Ok(rows.iter().map(|row| (row.id, status(&row.id))).collect())
    }

    /// Returns the IDs that a machine of the slave's and one more have, and that are alive in every book.
    async fn spread(&self, route: &Route, mut entries: Vec<Entry>) -> Result<Vec<Uuid>, Failure> {
        loop {
            let put = Change::Put { entries: entries.clone(), keep_s: route.keep_s() };
            let (rows, mut is_whole) = self.ask_enough(route, put).await?;
            let dead = self.dead_among(route, &rows).await?;
            entries.retain(|entry| !dead.contains(&entry.id));
            // Until now they may have been in this book alone, which another pair's census can do without.
            let unmarked = Vec::from_iter(entries.iter().filter(|it| !it.has_twin).map(|it| it.id));
            if is_whole && !unmarked.is_empty() {
                let census = self.census(route, unmarked).await?;
                is_whole = census.is_whole && census.taken.is_empty();
            }
            let twins = Vec::from_iter(
                rows.iter()
                    .filter_map(|row| row.entry.as_ref())
                    .filter(|it| it.has_twin || !is_whole)
                    .map(|it| it.id),
            );
            if entries.iter().all(|entry| entry.has_twin || !twins.contains(&entry.id)) {
                return Ok(entries.iter().map(|entry| entry.id).collect());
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

    /// Those of these new IDs that the gateway's other machine may have taken in.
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

fn under(key: &Secret, mut pad: Secret) -> Secret {
    pad.xor(key.expose());
    pad
}
