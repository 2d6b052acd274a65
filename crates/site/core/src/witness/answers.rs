//! What a node's witnesses have told it since it started.

use std::collections::BTreeMap;

use crate::planted::{self, Bug};
use crate::wire::{KeptNote, RunId};
use crate::{Micros, NodeId, SECOND};

/// By witness, a run of it.
pub(super) type Runs = BTreeMap<NodeId, RunId>;

#[derive(Default)]
pub(super) struct Answers {
    /// Each witness's first answer, which alone is sure to be about earlier runs.
    pub first: BTreeMap<NodeId, KeptNote>,
    /// What each has durably noted during this run.
    pub latest: BTreeMap<NodeId, KeptNote>,
    /// The term of the roster that each holds.
    pub terms: BTreeMap<NodeId, u64>,
    pub awaited: BTreeMap<NodeId, Debt>,
    /// The runs that would know of any rival's grant in this lineage. No other is given a note as first-hand.
    pub trusted: Runs,
}

/// An answer that a witness owes.
pub(super) struct Debt {
    /// When it was first and last sent something.
    first: Micros,
    last: Micros,
    /// When a quorum was first seen to have answered without it. Until then, the node itself may have been cut off.
    missed_at: Option<Micros>,
}

/// A witness that is merely the slowest has answered by then.
const MISSED_AFTER: Micros = SECOND / 2;
/// A witness that has owed an answer for this long is no longer waited for.
const PATIENCE: Micros = 5 * SECOND;
/// Whatever is sent to a paused witness piles up, so after this long it is sent less.
const LONG_SILENCE: Micros = 10 * SECOND;
const LONG_SILENT_RESEND: Micros = 4 * SECOND;

impl Answers {
    /// Whether to send the witness something now. One that `is_needed` for a quorum is never spared.
    pub fn take_turn(&mut self, now: Micros, witness: NodeId, is_needed: bool) -> bool {
        let Debt { first, last, .. } =
            self.awaited.entry(witness).or_insert(Debt { first: now, last: now, missed_at: None });
        let is_due = is_needed || now < *first + LONG_SILENCE || now >= *last + LONG_SILENT_RESEND;
        if is_due {
            *last = now;
        }
        is_due
    }

    pub fn has_answered(&self, witness: NodeId) -> bool {
        self.first.contains_key(&witness)
    }

    pub fn is_silent(&self, now: Micros, witness: NodeId) -> bool {
        self.awaited.get(&witness).is_some_and(|debt| now >= debt.first + PATIENCE)
    }

    /// Call while a quorum owes no answer.
    pub fn miss_the_rest(&mut self, now: Micros) {
        for debt in self.awaited.values_mut().filter(|debt| now >= debt.first + MISSED_AFTER) {
            debt.missed_at.get_or_insert(now);
        }
    }

    /// It has stayed silent since the node was last shown to reach the others.
    pub fn is_lost(&self, now: Micros, witness: NodeId) -> bool {
        self.awaited.get(&witness).and_then(|debt| debt.missed_at).is_some_and(|at| now >= at + PATIENCE)
    }

    /// It has answered, and has not fallen silent since.
    pub fn is_present(&self, now: Micros, witness: NodeId) -> bool {
        self.has_answered(witness) && !self.is_silent(now, witness)
    }

    pub fn has_noted(&self, witness: NodeId, holds: impl Fn(&KeptNote) -> bool) -> bool {
        self.latest.get(&witness).is_some_and(holds)
    }

    pub fn run_of(&self, witness: NodeId) -> Option<RunId> {
        self.latest.get(&witness).or(self.first.get(&witness)).map(|kept| kept.witness_run)
    }

    /// The run of each that has answered.
    pub fn runs(&self) -> Runs {
        self.first.keys().filter_map(|witness| Some((*witness, self.run_of(*witness)?))).collect()
    }

    pub fn is_trusted(&self, witness: NodeId) -> bool {
        self.run_of(witness).is_some_and(|run| self.trusted.get(&witness) == Some(&run))
    }

    /// Whether any witness holds a stamp from an earlier run.
    pub fn any_stamp(&self) -> bool {
        self.first.values().any(|answer| answer.note.stamp.count > 0)
    }

    /// Those of the `named` runs that held this lineage first-hand when they first answered. A majority of them would
    /// have reported any later stamp. A witness that has only its disk to go by may have been rolled back too.
    pub fn vouchers(&self, lineage: u64, named: &Runs) -> Runs {
        let vouches = |(witness, kept): &(&NodeId, &KeptNote)| {
            let is_named =
                named.get(witness) == Some(&kept.witness_run) || planted::has(Bug::VouchForAnyHistory);
            is_named && kept.first_hand && kept.note.lineage == lineage
        };
        self.first.iter().filter(vouches).map(|(witness, kept)| (*witness, kept.witness_run)).collect()
    }
}
