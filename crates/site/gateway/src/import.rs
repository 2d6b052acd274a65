//! Keys that a peer's master has made for a slave of ours.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use keybraid_tls::now_unix_s;
use keybraid_types::{MAX_KEYS_PER_REQUEST, Secret};
use tokio::sync::watch;
use tokio::time::timeout;
use uuid::Uuid;

use crate::book::{Change, Entry, Fate, Row};
use crate::messages::Status;
use crate::{Crossing, Failure, Gateway, Machine, Route};

/// As many of the longest keys as fit in a request to a node.
const ENTRIES_IN_AN_ERRAND: usize = 32;
/// Once a key is safe, the other holders have this long.
const GRACE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Imports {
    /// The IDs that are being given pads.
    busy: watch::Sender<HashSet<Uuid>>,
    /// Its key is never stored, so a print says nothing once the run has ended.
    printer: RandomState,
}

struct Turn<'a>(&'a Imports, &'a [Uuid]);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.busy.send_modify(|busy| self.1.iter().for_each(|id| _ = busy.remove(id)));
    }
}

impl Imports {
    async fn turn<'a>(&'a self, ids: &'a [Uuid]) -> Turn<'a> {
        let mut changes = self.busy.subscribe();
        let take = |busy: &mut HashSet<Uuid>| {
            let is_free = !ids.iter().any(|id| busy.contains(id));
            busy.extend(ids.iter().filter(|_| is_free));
            is_free
        };
        while !self.busy.send_if_modified(take) {
            _ = changes.changed().await;
        }
        Turn(self, ids)
    }

    /// Its first half stands for the run.
    fn print(&self, key: &Secret) -> [u8; 16] {
        (u128::from(self.printer.hash_one(())) << 64 | u128::from(self.printer.hash_one(key.expose())))
            .to_be_bytes()
    }
}

impl Gateway {
    /// Stores each new key here, under a pad. A repeat takes no pad.
    pub(crate) async fn take_in(
        &self,
        route: &Route,
        keys: Vec<(Uuid, Secret)>,
    ) -> Result<Vec<Row>, Failure> {
        let (imports, ids) = (&self.state.imports, Vec::from_iter(keys.iter().map(|(id, _)| *id)));
        let _turn = imports.turn(&ids).await;
        let mut rows = self.state.book.apply(&route.pair, Change::Look(ids.clone())).await?;
        let known = HashMap::<Uuid, &Row>::from_iter(rows.iter().map(|row| (row.id, row)));
        let (repeats, new): (Vec<_>, Vec<_>) = keys.into_iter().partition(|(id, _)| known.contains_key(id));
        for (id, key) in repeats {
            let print = imports.print(&key);
            if known[&id]
                .entry
                .as_ref()
                .is_some_and(|first| first.print[..8] == print[..8] && first.print != print)
            {
                return Err(Failure::Invalid(format!("key {id} came before with another value")));
            }
        }
        if !new.is_empty() {
            let twins = self.possible_twins(route, new.iter().map(|(id, _)| *id).collect());
            let (twins, entries) = tokio::join!(twins, self.hide(route, new));
            let mut entries = entries?;
            entries.iter_mut().for_each(|entry| entry.has_twin = twins.contains(&entry.id));
            let crossing =
                |entry: &Entry| Crossing { kind: "imported", id: entry.id, own_id: Some(entry.pad) };
            self.host.record(route, entries.iter().map(crossing).collect()).await?;
            rows.extend(
                self.state.book.apply(&route.pair, Change::Put { entries, keep_s: route.keep_s() }).await?,
            );
        }
        Ok(rows)
    }

    async fn hide(&self, route: &Route, mut keys: Vec<(Uuid, Secret)>) -> Result<Vec<Entry>, Failure> {
        let (mut entries, expires_unix_s) =
            (Vec::new(), now_unix_s().saturating_add_unsigned(route.key_lifetime_s));
        keys.sort_by_key(|(_, key)| key.len());
        let sizes = keys.chunk_by(|a, b| a.1.len() == b.1.len());
        for alike in Vec::from_iter(sizes.flat_map(|alike| alike.chunks(MAX_KEYS_PER_REQUEST as usize))) {
            let pads = self
                .host
                .clone()
                .issue(route.pair.clone(), alike.len() as u32, alike[0].1.len() as u32)
                .await?;
            for ((id, key), (pad, mut hidden)) in alike.iter().zip(pads) {
                hidden.xor(key.expose());
                let print = self.state.imports.print(key);
                entries.push(Entry { id: *id, pad, hidden, expires_unix_s, has_twin: false, print });
            }
        }
        Ok(entries)
    }

    /// Brings keys that are stored here to the slave's node. A key has `failed` only once no book can give it out.
    pub(crate) async fn relay(&self, route: &Route, rows: &[Row]) -> Result<Vec<(Uuid, Status)>, Failure> {
        let now = now_unix_s();
        let live = Vec::from_iter(
            rows.iter().filter_map(|row| row.entry.clone()).filter(|entry| now < entry.expires_unix_s),
        );
        let spreading = Vec::from_iter(
            live.chunks(ENTRIES_IN_AN_ERRAND).map(|entries| self.spread(route, entries.to_vec())),
        );
        let mut relayed = HashSet::<Uuid>::from_iter(try_join_all(spreading).await?.concat());
        let ids = Vec::from_iter(rows.iter().map(|row| row.id).filter(|id| !relayed.contains(id)));
        if !ids.is_empty() {
            let fates = self.fates(route, Change::Void { ids, keep_s: route.keep_s() }).await?;
            relayed.extend(
                fates.into_iter().filter(|(_, fates)| fates.contains(&Fate::Claimed)).map(|(id, _)| id),
            );
        }
        let status = |id: &Uuid| if relayed.contains(id) { Status::Relayed } else { Status::Failed };
        Ok(rows.iter().map(|row| (row.id, status(&row.id))).collect())
    }

    /// Returns the IDs that a machine of the slave's and one more have, and that no holder has called void.
    async fn spread(&self, route: &Route, mut entries: Vec<Entry>) -> Result<Vec<Uuid>, Failure> {
        loop {
            let put = Change::Put { entries: entries.clone(), keep_s: route.keep_s() };
            let (rows, is_whole) = self.ask_enough(route, put).await?;
            entries.retain(|entry| rows.iter().all(|row| row.id != entry.id || row.entry.is_some()));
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

    /// Hears a machine of the slave's, one more, and any that are nearly as quick. Returns their rows, and whether a
    /// whole node has answered. Every intake reaches a machine of each node, so that shows any earlier one.
    async fn ask_enough(&self, route: &Route, change: Change) -> Result<(Vec<Row>, bool), Failure> {
        let (mut answers, mut rows, mut heard) = (self.ask_holders(route, &change), Vec::new(), Vec::new());
        loop {
            let is_heard = |machine: &Machine| heard.contains(machine);
            let is_whole = route.home.iter().all(is_heard) || route.gateway.iter().all(is_heard);
            let is_safe = route.home.iter().any(is_heard) && heard.len() >= route.holders().count().min(2);
            let answer = match change {
                Change::Look(_) if is_whole => None,
                _ if is_safe => timeout(GRACE, answers.next()).await.ok().flatten(),
                _ => Some(answers.next().await.ok_or(Failure::UNREACHABLE)?),
            };
            let Some((machine, answer)) = answer else { return Ok((rows, is_whole)) };
            heard.extend(answer.is_ok().then_some(machine));
            rows.extend(answer.unwrap_or_default());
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
