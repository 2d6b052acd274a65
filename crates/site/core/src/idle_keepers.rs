//! The neighbours that are down, and so **idle**: they get no deposits.
//!
//! After a blackout a node's disk and its recorder's may both be old, so a silent keeper may have the only record of a
//! token. An idle one has none that the disk lacks, and is not waited for. That holds since a keeper gets its next deposit
//! only once the witnesses would notice a disk that still calls it idle.

use std::collections::BTreeMap;

use crate::env::Env;
use crate::journal::{self, Journal, Pending, Record};
use crate::view::register::Memos;
use crate::wire::AFTER_0_4;
use crate::{Alarm, AlarmKind, AlarmSubject, Micros, NodeId, SECOND};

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

    fn store(&self, journal: &mut Journal) {
        journal.put(Record::IdleKeepers, &Vec::from_iter(self.0.keys().filter(|node| self.has(**node))));
    }
}

impl Env {
    /// `has_answered` says whether a neighbour has given this run its deposits.
    pub fn review_idle_keepers(&mut self, has_answered: impl Fn(NodeId) -> bool) {
        let Self { idle_keepers: idle, journal, config, alarms, tenure, now, .. } = self;
        idle.0.retain(|_, state| match state {
            State::Idle => true,
            State::Wanted(since, commit) => *now < *since + USED_FOR || !journal.is_done(commit),
        });
        for &(node, _) in config.topology.neighbours(config.id) {
            let is_down =
                alarms.contains(&Alarm { kind: AlarmKind::PeerDown, about: AlarmSubject::Node(node) });
            let has_all = has_answered(node) || tenure.memos() == Memos::Ended;
            if !is_down && has_answered(node) {
                idle.admit(journal, *now, node);
            } else if is_down && has_all && !idle.0.contains_key(&node) && config.topology.allows(AFTER_0_4) {
                idle.0.insert(node, State::Idle);
                idle.store(journal);
            }
        }
    }
}
