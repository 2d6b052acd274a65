//! This machine's disk: one commit at a time, and a copy in memory for whoever starts from it next.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::api::Action;
use super::port::Port;
use super::roll::Roll;
use crate::encoding::encode_secret;
use crate::env::REQUEST_DEADLINE;
use crate::journal::{self, Record};
use crate::wire::{Incarnation, Note, Position};
use crate::witness::mark_as_behind;
use crate::{Batch, DamagedRecord, MILLISECOND, Micros, NodeId, Output, RecordKey, Secret};

/// A commit that takes this much longer at one machine than at the other has stalled.
pub(super) const DISK_LAG: Micros = 100 * MILLISECOND;
/// A reply may wait for two commits, so a disk that takes longer over each costs calls.
pub(super) const TOO_SLOW: Micros = REQUEST_DEADLINE / 2;
/// One that takes this long has hung, whatever the other machine's does.
pub(super) const DISK_HANG: Micros = 1000 * MILLISECOND;

/// Shared with the node that starts from them, so that a takeover need not copy the reserves.
pub(super) type Records = BTreeMap<RecordKey, Arc<Secret>>;

/// With the voters in force, and whether the node had two machines. Store format 4 does not say that.
type Stored = (Position, Option<Vec<NodeId>>, Option<bool>);

#[derive(Default)]
pub(super) struct Disk {
    /// Every record, with the writes that are not yet durable. A node that is serving without a
    /// standby has no use for it.
    records: Option<Records>,
    pub position: Position,
    /// The voters that the position names, and the first write that did.
    voters: Option<(Option<Vec<NodeId>>, u64)>,
    /// Whether the node had two machines at that position.
    was_paired: Option<bool>,
    /// A node could not start from it, so this process takes no further role.
    pub is_unreadable: bool,
    queued: Batch,
    /// Counts writes, of which several may share a commit.
    written: u64,
    durable: u64,
    /// The last write of the outstanding commit, and when that began.
    committing: Option<(u64, Micros)>,
    /// When the last commit ended.
    synced_at: Option<Micros>,
    loading: bool,
}

impl Disk {
    /// Also returns the voters in force, which are the `witnesses` unless the disk names others.
    pub fn new(
        stored: Vec<(RecordKey, Secret)>,
        witnesses: &[NodeId],
    ) -> Result<(Self, Roll), DamagedRecord> {
        let (records, key) = (records_of(stored), Record::Position.key());
        let (position, voters, was_paired): Stored = match records.get(&key) {
            Some(value) => journal::decode(value.expose()).ok_or(DamagedRecord(key))?,
            None => (
                Position { commits: u64::from(!records.is_empty()), ..Position::default() },
                Some(witnesses.into()),
                Some(false),
            ),
        };
        let roll = Roll::of(voters.as_deref().unwrap_or(witnesses));
        let voters = records.contains_key(&Record::Position.key()).then_some((voters, 0));
        Ok((Self { records: Some(records), position, voters, was_paired, ..Self::default() }, roll))
    }

    pub fn records(&self) -> Option<&Records> {
        self.records.as_ref()
    }

    pub fn serial_ceiling(&self) -> Option<u64> {
        let note: Note = journal::decode(self.records()?.get(&Record::OwnNote.key())?.expose())?;
        Some(note.serial_ceiling)
    }

    /// The records for a node to start from, once all of them are durable.
    pub fn for_node(&mut self, keep: bool) -> Option<impl Iterator<Item = (RecordKey, Arc<Secret>)>> {
        if self.durable < self.written || self.records.is_none() {
            return None;
        }
        let (taken, position) = (self.records.take_if(|_| !keep), Record::Position.key());
        let kept = self.records.iter().flatten().map(|(key, value)| (key.clone(), value.clone()));
        Some(kept.chain(taken.into_iter().flatten()).filter(move |(key, _)| *key != position))
    }

    /// Whether its node has, or ever had, two machines.
    pub fn is_shared(&self, port: &Port) -> bool {
        port.has_partner() || self.position.incarnation != Incarnation::default()
    }

    /// Whether a partner could have gone on from this disk. Store format 4 has a position only if there ever was one.
    pub fn was_paired(&self) -> bool {
        self.was_paired != Some(false)
    }

    /// Call before becoming active with nothing to show that no partner has gone on from this disk. The mark is
    /// stored ahead of any copy, so it outlasts restarts and changes of role until the witnesses have been heard.
    pub fn doubt(&mut self) {
        let key = Record::OwnNote.key();
        if self.was_paired()
            && let Some(note) = self.records().and_then(|records| mark_as_behind(records.get(&key)?.expose()))
        {
            self.write(Batch { writes: vec![(key, Some(note))], ..Batch::default() });
        }
    }

    /// The first of the writes that have named these voters since, unless the last named others.
    pub fn names(&self, roll: &Roll) -> Option<u64> {
        let (voters, write) = self.voters.as_ref()?;
        (voters.as_ref() == Some(&roll.voters)).then_some(*write)
    }

    /// Makes `batch` move the position on, and name the voters. A disk that was never shared needs neither.
    pub fn mark(&self, port: &Port, batch: &mut Batch, incarnation: Incarnation, roll: &Roll) {
        if self.is_shared(port) {
            let position = Position { incarnation, commits: self.position.commits.saturating_add(1) };
            let stored: Stored = (position, Some(roll.voters.clone()), Some(port.has_partner()));
            batch.writes.push((Record::Position.key(), Some(encode_secret(&stored))));
        }
    }

    /// Returns a number for [`is_durable`](Self::is_durable).
    pub fn write(&mut self, mut batch: Batch) -> u64 {
        if let Some((key, Some(value))) = batch.writes.last()
            && *key == Record::Position.key()
        {
            let (position, voters, was_paired): Stored = journal::decode(value.expose()).unwrap_or_default();
            self.voters.take_if(|(named, _)| *named != voters);
            self.voters.get_or_insert((voters, self.written + 1));
            (self.position, self.was_paired) = (position, was_paired);
        } else if !batch.writes.is_empty() {
            self.position.commits = self.position.commits.max(1);
        }
        if let Some(records) = &mut self.records {
            apply(records, batch.writes.iter().cloned());
        }
        self.queued.writes.append(&mut batch.writes);
        self.queued.audit.append(&mut batch.audit);
        self.written += 1;
        self.written
    }

    /// Makes the disk hold just `copy`, in one commit with `batch`.
    pub fn replace(&mut self, mut copy: Records, mut batch: Batch) -> u64 {
        let (held, key) = (self.records.iter().flatten(), Record::Position.key());
        let position = copy.remove(&key);
        for (key, value) in held {
            match copy.get(key) {
                Some(new) if new == value => drop(copy.remove(key)),
                Some(_) => {}
                None => batch.writes.push((key.clone(), None)),
            }
        }
        batch.writes.extend(copy.into_iter().map(|(key, value)| (key, Some(Arc::unwrap_or_clone(value)))));
        batch.writes.extend(position.map(|position| (key, Some(Arc::unwrap_or_clone(position)))));
        (self.position, self.voters) = (Position::default(), None);
        self.write(batch)
    }

    pub fn written(&self) -> u64 {
        self.written
    }

    pub fn durable(&self) -> u64 {
        self.durable
    }

    pub fn has_hung(&self, now: Micros) -> bool {
        self.busy_since().is_some_and(|since| now >= since + DISK_HANG)
    }

    pub fn is_durable(&self, write: u64) -> bool {
        write <= self.durable
    }

    pub fn busy_since(&self) -> Option<Micros> {
        self.committing.map(|(_, since)| since)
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
        self.synced_at = Some(now);
        self.durable = self.committing.take().map_or(self.durable, |(write, _)| write);
    }

    pub fn on_loaded(&mut self, stored: Vec<(RecordKey, Secret)>) {
        let mut records = records_of(stored);
        apply(&mut records, self.queued.writes.iter().cloned());
        (self.records, self.loading) = (Some(records), false);
    }

    pub fn poll(&mut self, port: &mut Port, wants_records: bool) {
        if self.committing.is_some() || self.loading {
            return;
        }
        if wants_records && self.records.is_none() {
            self.loading = true;
            port.out.push(Action::Load);
        } else if self.durable < self.written {
            self.committing = Some((self.written, port.time()));
            port.out.push(Action::Node(Output::Commit(std::mem::take(&mut self.queued))));
        }
    }

    /// What no commit has held yet.
    pub fn into_batch(self) -> Batch {
        self.queued
    }
}

fn records_of(stored: Vec<(RecordKey, Secret)>) -> Records {
    stored.into_iter().map(|(key, value)| (key, Arc::new(value))).collect()
}

pub(super) fn apply(records: &mut Records, writes: impl IntoIterator<Item = (RecordKey, Option<Secret>)>) {
    for (key, value) in writes {
        match value {
            Some(value) => records.insert(key, Arc::new(value)),
            None => records.remove(&key),
        };
    }
}
