//! Which keys a node has lately delivered, as its recorder has seen by their audit entries.
//!
//! Witnesses can miss a rollback of a few seconds. So a successor asks what its disk may have forgotten.

use std::collections::VecDeque;
use std::ops::Range;

use crate::wire::Position;
use crate::{AuditEntry, AuditEvent};

/// The oldest of them stands for all before it.
const MOST_KEPT: usize = 4096;

/// Stands for the word of a recorder that cannot tell.
pub(super) const ANY_SERIAL: Range<u64> = 0..u64::MAX;

/// The range of their serials at each position, oldest first.
#[derive(Default)]
pub(super) struct Deliveries(VecDeque<(Position, Range<u64>)>);

impl Deliveries {
    /// A later run knows only the position of the last, and so takes any key to have been delivered there.
    pub fn load(last: Option<Position>) -> Self {
        Self(last.map(|position| (position, ANY_SERIAL)).into_iter().collect())
    }

    pub fn last(&self) -> Option<Position> {
        self.0.back().map(|(position, _)| *position)
    }

    pub fn note(&mut self, position: Position, trail: &[AuditEntry]) {
        let delivered = trail.iter().filter(|entry| entry.event == AuditEvent::DeliveredCopy);
        let serials = delivered.map(|entry| entry.id.serial()..entry.id.serial() + 1).reduce(hull);
        self.0.extend(serials.map(|serials| (position, serials)));
        if self.0.len() > MOST_KEPT
            && let Some((_, oldest)) = self.0.pop_front()
        {
            self.0[0].1 = hull(oldest, self.0[0].1.clone());
        }
    }

    /// Covers each key whose delivery a disk at this position may lack.
    pub fn since(&self, position: Position) -> Range<u64> {
        let later = self.0.iter().filter(|(at, _)| *at >= position);
        later.map(|(_, serials)| serials.clone()).reduce(hull).unwrap_or_default()
    }
}

fn hull(first: Range<u64>, second: Range<u64>) -> Range<u64> {
    first.start.min(second.start)..first.end.max(second.end)
}
