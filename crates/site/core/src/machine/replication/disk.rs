//! This machine's disk: its commits, and a copy in memory for whoever starts from it next.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use super::copy::{Incoming, Parts};
use super::in_flight::InFlight;
use crate::encoding::encode_secret;
use crate::journal::{self, Record, Records};
use crate::machine::api::Action;
use crate::machine::port::Port;
use crate::stock::{Ledger, Overwritten, Preload, stocks_in_log};
use crate::succession::Place;
use crate::view::register::Note;
use crate::wire::{AFTER_0_5, Position, StockId};
use crate::{Batch, DamagedRecord, MILLISECOND, Micros, NodeId, Output, RecordKey, Secret};

/// A commit that takes this much longer at one machine than at the other has stalled.
pub(in crate::machine) const DISK_LAG: Micros = 100 * MILLISECOND;
/// One that takes this long has hung, whatever the other machine's does.
pub(in crate::machine) const DISK_HANG: Micros = 1000 * MILLISECOND;

/// Two disks that are alike end a commit within this long of each other.
const NOTES_WAIT: Micros = 2 * MILLISECOND;

#[derive(Default)]
pub(in crate::machine) struct Disk {
    /// Every record but this machine's own, with the writes that are not yet durable. A node that is serving without a
    /// standby has no use for it.
    records: Option<Records>,
    pub preload: Preload,
    pub overwritten: Overwritten,
    pub place: Place,
    /// It has every fact that a recorder was sent before this position. That is its own, or an earlier one if it has a key
    /// without its [token](crate::withheld_tokens). Release 0.5.0 did not store it.
    pub recall_from: Option<Position>,
    /// A node could not start from it, so this process takes no further role.
    pub is_unreadable: bool,
    /// The machine has given way for the commit that is under way.
    pub has_stalled: bool,
    /// It goes before all that is queued.
    copy: Option<Parts>,
    queued: Batch,
    /// Counts writes, of which several may share a commit.
    written: u64,
    committed: u64,
    durable: u64,
    /// The last that was of the node's records.
    records_written: u64,
    /// The last write of each outstanding commit.
    committing: InFlight<u64>,
    /// When the last commit ended.
    pub synced_at: Option<Micros>,
    loading: bool,
}

impl Disk {
    /// Also returns the notes, which are this machine's own. They are in no copy, and its node never sees them.
    pub fn new(
        mut stored: Vec<(RecordKey, Secret)>,
    ) -> Result<(Self, BTreeMap<NodeId, Note>), DamagedRecord> {
        let notes = stored.extract_if(.., |(key, _)| noted_node(key).is_some());
        let notes = notes.map(|(key, value)| {
            noted_node(&key).zip(journal::decode(value.expose())).ok_or(DamagedRecord(key))
        });
        let notes = notes.collect::<Result<_, _>>()?;
        let overwritten = Overwritten::load(&mut stored)?;
        let (mut records, key) = (records_of(stored), Record::Position.key());
        let erasures = Parts::undo(&mut records)?;
        let stored = records.get(&key).map_or(Some(<_>::default()), |value| journal::decode(value.expose()));
        let (place, recall_from) = stored.ok_or(DamagedRecord(key))?;
        let mut disk = Self { place, recall_from, records: Some(records), overwritten, ..Self::default() };
        if !erasures.writes.is_empty() {
            disk.write(erasures);
        }
        Ok((disk, notes))
    }

    pub fn records(&self) -> Option<&Records> {
        self.records.as_ref()
    }

    /// What a node starts from, once all of it is durable.
    pub fn for_node(&mut self, me: NodeId, keep: bool) -> Result<Option<(Ledger, Records)>, DamagedRecord> {
        let Some(records) = self.records.as_ref().filter(|_| self.durable >= self.records_written) else {
            return Ok(None);
        };
        let start = (self.preload.take(me, records)?, self.outside_ledger());
        self.records.take_if(|_| !keep);
        Ok(Some(start))
    }

    /// Loads the ledger at once, and returns the other records that a node would read.
    pub fn load_ledger(&mut self, me: NodeId) -> Result<Records, DamagedRecord> {
        self.records.iter().try_for_each(|records| self.preload.finish(me, records))?;
        Ok(self.outside_ledger())
    }

    /// For a process that runs no node. `None` until its records have been read, or if one is damaged.
    pub fn ledger(&mut self, me: NodeId) -> Option<&Ledger> {
        self.preload.finish(me, self.records.as_ref()?).ok()?;
        self.preload.ledger()
    }

    fn outside_ledger(&self) -> Records {
        let (loaded, position) = (Preload::names(), Record::Position.key());
        let Some(all) = &self.records else { return Records::new() };
        let starts = [Unbounded].into_iter().chain(loaded.iter().map(|it| Included(&it.end)));
        let ends = loaded.iter().map(|it| Excluded(&it.start)).chain([Unbounded]);
        let others = starts.zip(ends).flat_map(|names| all.range::<RecordKey, _>(names));
        others
            .filter(|(name, _)| **name != position)
            .map(|(name, value)| (name.clone(), value.clone()))
            .collect()
    }

    /// Call on every poll.
    pub fn prepare(&mut self, port: &mut Port, may_load: bool) {
        let records = self.records.as_ref().filter(|_| may_load);
        port.wake = port.wake.min(self.preload.step(port.time(), port.config.id, records));
    }

    /// Whether `batch` changes a stock of which this disk pledges keys to an heir.
    pub fn is_pledged(&self, batch: &Batch) -> bool {
        let Some(records) = self.records() else { return false };
        let has_pledge = |stock| records.contains_key(&Record::Pledge(stock).key());
        let any = StockId { source: NodeId(0), destination: NodeId(0), grade: Default::default() };
        let kind = Record::Pledge(any).key()[0];
        records.range(vec![kind]..vec![kind + 1]).next().is_some()
            && batch.writes.iter().any(|(key, value)| match (journal::decode(key), value) {
                (Some(Record::Key(stock, _) | Record::Page(stock, _) | Record::Pledge(stock)), _) => {
                    has_pledge(stock)
                }
                (Some(Record::Log(_)), Some(log)) => stocks_in_log(log.expose()).any(has_pledge),
                _ => false,
            })
    }

    /// Makes `batch` take the disk to this place, or with none say that it is past its last.
    /// The batch lacks no fact that a recorder was sent before `recall_from`. With none, the last such position stays.
    pub fn mark(&self, batch: &mut Batch, place: Option<Place>, recall_from: Option<Position>) {
        let place = place.unwrap_or(Place { has_more: true, ..self.place });
        let recall_from = recall_from.map(|it| it.min(place.position)).or(self.recall_from);
        if (place, recall_from) != (self.place, self.recall_from) {
            batch.writes.push((Record::Position.key(), Some(encode_secret(&(place, recall_from)))));
        }
    }

    /// Returns a number for [`is_durable`](Self::is_durable).
    pub fn write_note(&mut self, node: NodeId, note: &Note) -> u64 {
        self.write_own(Record::Note(node).key(), Some(encode_secret(note)))
    }

    /// Likewise, for any record that is no part of the node.
    pub fn write_own(&mut self, key: RecordKey, value: Option<Secret>) -> u64 {
        self.queued.writes.push((key, value));
        self.written += 1;
        self.written
    }

    /// Likewise.
    pub fn write(&mut self, mut batch: Batch) -> u64 {
        if let Some((key, Some(value))) = batch.writes.last()
            && *key == Record::Position.key()
        {
            (self.place, self.recall_from) = journal::decode(value.expose()).unwrap_or_default();
        }
        if !batch.writes.is_empty() {
            self.records_written = self.written + 1;
        }
        if let Some(records) = &mut self.records {
            batch.writes.iter().for_each(|(name, _)| self.preload.on_write(name));
            apply(records, batch.writes.iter().cloned());
        }
        self.queued.writes.extend(self.overwritten.follow(&batch.writes));
        self.queued.writes.append(&mut batch.writes);
        match self.queued.audit.is_empty() {
            true => self.queued.audit = batch.audit,
            false => self.queued.audit.append(&mut batch.audit),
        }
        self.written += 1;
        self.written
    }

    /// Makes the disk hold just `copy`, together with `batch`. A crash leaves it with all of that, or as it was.
    pub fn replace(&mut self, port: &Port, copy: Incoming, mut batch: Batch) -> u64 {
        let (none, key) = (Records::new(), Record::Position.key());
        let held = self.records.as_ref().unwrap_or(&none);
        let mut changes = copy.finish(held);
        self.overwritten.keep(port.config.id, held, &changes);
        let position = changes.remove(&key).unwrap_or_else(|| held.get(&key).map(|it| Secret::clone(it)));
        self.review_overwritten(port);
        (self.place, self.recall_from) = Default::default();
        self.preload.start_afresh();
        // Release 0.5.0 takes the mark of a part for damage, and a crash would leave one.
        if self.copy.is_none()
            && port.config.topology.allows(AFTER_0_5)
            && let Some(mut parts) = self.records.as_mut().and_then(|it| Parts::split_off(&mut changes, it))
        {
            parts.names().for_each(|name| self.preload.on_write(name));
            parts.before = std::mem::take(&mut self.queued);
            self.copy = Some(parts);
        }
        batch.writes.extend(changes.into_iter().chain([(key, position)]));
        self.write(batch)
    }

    pub fn review_overwritten(&mut self, port: &Port) {
        for (key, value) in self.overwritten.review(&port.config, port.time()) {
            self.write_own(key, value);
        }
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    /// How many writes the commit in flight holds, if its end will leave none unsynced and nothing else to begin.
    pub fn writes_of_only_commit(&self) -> Option<u64> {
        let (_, last_write) = self.committing.oldest()?;
        let is_all = *last_write == self.written && self.copy.is_none();
        is_all.then_some(self.written - self.durable)
    }

    pub fn has_hung(&self, now: Micros) -> bool {
        self.busy_since().is_some_and(|since| now >= since + DISK_HANG)
    }

    pub fn is_durable(&self, write: u64) -> bool {
        write <= self.durable
    }

    pub fn busy_since(&self) -> Option<Micros> {
        self.committing.busy_since()
    }

    /// Whether a write would begin its commit now.
    pub fn has_room(&self, port: &mut Port) -> bool {
        self.committing.has_room(port)
    }

    /// How long the last commit took, or this one has.
    pub fn sync_time(&self, now: Micros) -> Micros {
        self.busy_since().map_or(0, |since| now - since).max(self.committing.last_took)
    }

    pub fn has_taken(&self, port: &Port, time: Micros) -> bool {
        self.busy_since().is_some_and(|since| port.time() >= since + port.patience(time))
    }

    /// Whether a commit has ended since then. If not, it sees to it that one is under way.
    pub fn has_worked_since(&mut self, since: Micros) -> bool {
        let has_worked = self.synced_at >= Some(since);
        if !has_worked {
            self.try_out();
        }
        has_worked
    }

    /// An idle disk may have hung or filled unnoticed.
    pub fn try_out(&mut self) {
        if self.durable == self.written {
            self.write(Batch::default());
        }
    }

    pub fn on_synced(&mut self, now: Micros) {
        (self.synced_at, self.has_stalled) = (Some(now), false);
        self.durable = self.committing.end_oldest_if(now, |_| true).unwrap_or(self.durable);
    }

    pub fn on_loaded(&mut self, stored: Vec<(RecordKey, Secret)>) {
        let mut records = records_of(stored);
        apply(&mut records, self.queued.writes.iter().filter(|(key, _)| !is_own(key)).cloned());
        (self.records, self.loading) = (Some(records), false);
    }

    /// If it `expects_batch`, notes wait a moment to share that one's sync.
    pub fn poll(&mut self, port: &mut Port, wants_records: bool, expects_batch: bool) {
        if self.loading {
            return;
        }
        if wants_records && self.records.is_none() {
            self.loading = self.committing.is_empty();
            port.out.extend(self.loading.then_some(Action::Load));
        } else if let Some(copy) = &mut self.copy {
            if self.committing.is_empty() {
                self.committing.begin(port.time(), self.committed);
                port.out.push(Action::Node(Output::Commit(copy.take_next())));
                self.copy.take_if(|copy| copy.is_empty());
            }
        } else if self.committed < self.written && self.has_room(port) {
            let has_only_notes = self.is_durable(self.records_written);
            if expects_batch
                && has_only_notes
                && self.synced_at.is_some_and(|at| !port.reached(at + NOTES_WAIT))
            {
                return;
            }
            self.committed = self.written;
            self.committing.begin(port.time(), self.written);
            port.out.push(Action::Node(Output::Commit(std::mem::take(&mut self.queued))));
        }
    }

    /// What no commit has held yet. A copy that is still being stored is given up, with the node's writes that follow it.
    pub fn into_batch(mut self) -> Batch {
        let Some(mut before) = self.copy.map(Parts::give_up) else { return self.queued };
        let stands =
            |name: &[u8]| is_own(name) && !matches!(journal::decode(name), Some(Record::Overwritten(..)));
        before.writes.extend(self.queued.writes.into_iter().filter(|(name, _)| stands(name)));
        before.audit.append(&mut self.queued.audit);
        before
    }
}

fn records_of(stored: Vec<(RecordKey, Secret)>) -> Records {
    let records = stored.into_iter().filter(|(key, _)| !is_own(key));
    records.map(|(key, value)| (key, Arc::new(value))).collect()
}

fn is_own(key: &[u8]) -> bool {
    matches!(
        journal::decode(key),
        Some(Record::Note(_) | Record::Recorded(_) | Record::Recovery(_) | Record::Overwritten(..))
    )
}

fn noted_node(key: &[u8]) -> Option<NodeId> {
    let Record::Note(node) = journal::decode(key)? else { return None };
    Some(node)
}

pub(in crate::machine) fn apply(
    records: &mut Records,
    writes: impl IntoIterator<Item = (RecordKey, Option<Secret>)>,
) {
    for (key, value) in writes {
        match value {
            Some(value) => records.insert(key, Arc::new(value)),
            None => records.remove(&key),
        };
    }
}
