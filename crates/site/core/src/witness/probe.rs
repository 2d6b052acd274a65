//! Finds out whether the witnesses could give another run a lease, which takes a write at a quorum of them.
//!
//! They vote and answer from memory, so only a note that they store shows it. They are sent the last one again.

use std::collections::BTreeSet;

use super::Witnesses;
use crate::{Micros, NodeId, SECOND};

/// Answers count for this long after the question.
const LASTS: Micros = SECOND;

#[derive(Default)]
pub(super) struct Probe {
    until: Micros,
    stored: BTreeSet<NodeId>,
}

impl Probe {
    pub fn on_recorded(&mut self, witness: NodeId) {
        self.stored.insert(witness);
    }

    pub fn awaits(&self, now: Micros, witness: NodeId) -> bool {
        now < self.until && !self.stored.contains(&witness)
    }
}

impl Witnesses {
    /// Asks, unless it has just done so. Returns whether there is now something to send.
    pub fn probe(&mut self, now: Micros) -> bool {
        let is_due = now >= self.probe.until;
        if is_due {
            (self.probe, self.next_send) = (Probe { until: now + LASTS, stored: BTreeSet::new() }, 0);
        }
        is_due
    }

    /// Whether a quorum has stored a note since the last [`probe`](Self::probe).
    pub fn could_lease(&self) -> bool {
        self.is_quorum(|witness| self.probe.stored.contains(&witness))
    }
}
