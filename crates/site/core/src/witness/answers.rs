//! What a node's witnesses have told it since it started.

use std::collections::BTreeMap;

use crate::quorum::{half, majority};
use crate::wire::{KeptNote, Note};
use crate::{Micros, NodeId, SECOND};

#[derive(Default)]
pub(super) struct Answers {
    /// Each witness's first answer, which alone is sure to be about earlier runs.
    pub first: BTreeMap<NodeId, KeptNote>,
    /// What each has durably noted during this run.
    pub latest: BTreeMap<NodeId, KeptNote>,
    /// For each that owes an answer, when it was first and last sent something.
    pub awaited: BTreeMap<NodeId, (Micros, Micros)>,
}

/// Whatever is sent to a paused witness piles up, so after this long it is sent less.
const LONG_SILENCE: Micros = 10 * SECOND;
const LONG_SILENT_RESEND: Micros = 4 * SECOND;

impl Answers {
    /// Whether to send the witness something now. One that `is_needed` for a quorum is never spared.
    pub fn take_turn(&mut self, now: Micros, witness: NodeId, is_needed: bool) -> bool {
        let (first, last) = self.awaited.entry(witness).or_insert((now, now));
        let is_due = is_needed || now < *first + LONG_SILENCE || now >= *last + LONG_SILENT_RESEND;
        if is_due {
            *last = now;
        }
        is_due
    }

    pub fn all_answered(&self, witnesses: &[NodeId]) -> bool {
        witnesses.iter().all(|witness| self.first.contains_key(witness))
    }

    pub fn half_answered(&self, witnesses: &[NodeId]) -> bool {
        self.first.len() >= half(witnesses.len())
    }

    /// Whether any witness holds a stamp from an earlier run.
    pub fn any_stamp(&self) -> bool {
        self.first.values().any(|answer| answer.note.stamp.count > 0)
    }

    /// Whether a later stamp of this lineage, if there were one, would have been reported. A witness
    /// that has only its disk to go by may have been rolled back too, so it does not count.
    pub fn vouch_for(&self, witnesses: &[NodeId], lineage: u64) -> bool {
        let answers = witnesses.iter().filter_map(|witness| self.first.get(witness));
        answers.filter(|answer| answer.first_hand && answer.note.lineage == lineage).count()
            >= majority(witnesses.len())
    }

    /// Whether half have recorded a note for which `holds` is true.
    pub fn has_noted(&self, witnesses: &[NodeId], holds: impl Fn(&Note) -> bool) -> bool {
        let answers = witnesses.iter().filter_map(|witness| self.latest.get(witness));
        answers.filter(|answer| holds(&answer.note)).count() >= half(witnesses.len())
    }
}
