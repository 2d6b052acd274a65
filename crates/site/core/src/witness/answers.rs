//! What a node's witnesses have told it since it started, and how many of them make a quorum.

use std::collections::BTreeMap;

use crate::NodeId;
use crate::wire::Note;

/// A witness's first answer, which alone is sure to be about earlier runs.
pub(super) struct Answer {
    pub note: Option<Note>,
    /// It has run since it took the note, so the note is not from a disk that may itself be old.
    pub first_hand: bool,
}

#[derive(Default)]
pub(super) struct Answers {
    pub first: BTreeMap<NodeId, Answer>,
    /// What each witness has durably noted during this run.
    pub recorded: BTreeMap<NodeId, Note>,
}

/// Half, rounded up.
fn write_quorum(witnesses: &[NodeId]) -> usize {
    witnesses.len().div_ceil(2)
}

/// So many that they must overlap every write quorum.
fn read_quorum(witnesses: &[NodeId]) -> usize {
    (witnesses.len() + 1 - write_quorum(witnesses)).min(witnesses.len())
}

impl Answers {
    pub fn all_answered(&self, witnesses: &[NodeId]) -> bool {
        witnesses.iter().all(|witness| self.first.contains_key(witness))
    }

    pub fn half_answered(&self, witnesses: &[NodeId]) -> bool {
        self.first.len() >= write_quorum(witnesses)
    }

    /// How many witnesses hold a stamp from an earlier run.
    pub fn holding_stamps(&self) -> usize {
        self.first.values().filter_map(|answer| answer.note).filter(|note| note.stamp.count > 0).count()
    }

    /// Whether a later stamp, if there were one, would have been reported. A witness that has
    /// restarted may have an old disk too, so it counts only if every witness has answered.
    pub fn is_conclusive(&self, witnesses: &[NodeId]) -> bool {
        let first_hand = self.first.values().filter(|answer| answer.first_hand).count();
        first_hand >= read_quorum(witnesses)
            || (self.all_answered(witnesses) && self.holding_stamps() >= read_quorum(witnesses))
    }

    /// Whether a write quorum has recorded a note for which `holds` is true.
    pub fn has_noted(&self, witnesses: &[NodeId], holds: impl Fn(&Note) -> bool) -> bool {
        let notes = witnesses.iter().filter_map(|witness| self.recorded.get(witness));
        notes.filter(|note| holds(note)).count() >= write_quorum(witnesses)
    }
}
