//! The neighbours that are down, and so **idle**: they get no deposits.
//!
//! After a blackout a node's disk and its recorder's may both be old, so a silent keeper may have the only record of a
//! token. An idle one has none that the disk lacks, and is not waited for. That holds since a keeper gets its next deposit
//! only once the witnesses would notice a disk that still calls it idle.

use std::collections::btree_map::{BTreeMap, Entry};

use crate::journal::{self, Journal, Pending, Record};
use crate::{Micros, NodeId, SECOND};

/// A keeper that has been wanted is not idle again any sooner, so that a doubtful one costs few views.
const USED_FOR: Micros = 2 * SECOND;

enum State {
    Idle,
    /// Since when, and the commit that says so.
    Wanted(Micros, Pending),
}

#[derive(Default)]
pub(crate) struct IdleKeepers(BTreeMap<NodeId, State>);

impl IdleKeepers {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, value: &[u8]) -> Option<()> {
        let idle: Vec<NodeId> = journal::decode(value)?;
        self.0 = idle.into_iter().map(|node| (node, State::Idle)).collect();
        Some(())
    }

    pub fn has(&self, node: NodeId) -> bool {
        matches!(self.0.get(&node), Some(State::Idle))
    }

    /// Whether a deposit may go to this keeper. If not, it soon may.
    pub fn admit(&mut self, journal: &mut Journal, now: Micros, node: NodeId) -> bool {
        if self.has(node) {
            self.0.remove(&node);
            self.store(journal);
            self.0.insert(node, State::Wanted(now, journal.once_witnessed(())));
        }
        !matches!(self.0.get(&node), Some(State::Wanted(_, commit)) if !journal.is_done(commit))
    }

    /// The disk may be old, so any of them may have been used since.
    pub fn admit_all(&mut self, journal: &mut Journal, now: Micros) {
        Vec::from_iter(self.0.keys().copied())
            .into_iter()
            .for_each(|node| _ = self.admit(journal, now, node));
    }

    /// Lets each keeper that was wanted be idle again, once it has been used for long enough.
    pub fn age(&mut self, journal: &Journal, now: Micros) {
        self.0.retain(|_, state| match state {
            State::Idle => true,
            State::Wanted(since, commit) => now < *since + USED_FOR || !journal.is_done(commit),
        });
    }

    /// Makes this keeper idle, unless it has lately been wanted.
    pub fn rest(&mut self, journal: &mut Journal, node: NodeId) {
        if let Entry::Vacant(entry) = self.0.entry(node) {
            entry.insert(State::Idle);
            self.store(journal);
        }
    }

    fn store(&self, journal: &mut Journal) {
        journal.put(Record::IdleKeepers, &Vec::from_iter(self.0.keys().filter(|node| self.has(**node))));
    }
}
