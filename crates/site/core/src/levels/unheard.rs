//! What a node presumes of a link of which it gets no reports.
//!
//! It takes the link to be up and well stocked, and its bookings find out otherwise.

use super::SEEN_DOWN_FOR;
use crate::wire::Terms;
use crate::{LinkSpec, Micros, SECOND};

/// The seconds of its rate that it is taken to hold. That is above the floors of all classes but bulk.
const PRESUMED_S: u32 = 60;
/// No report will say that it is back, so it is worth trying again after this long at most.
const LONGEST_BELIEVED: Micros = SECOND;
/// For this long after a setback, any other way is tried first.
const SUSPECT_FOR: Micros = 10 * SECOND;

pub(super) fn level(link: &LinkSpec) -> u32 {
    link.bytes_per_s.max(640).saturating_mul(PRESUMED_S)
}

pub(super) fn terms() -> Terms {
    Terms { usual_ms: 1000 * PRESUMED_S, ..Terms::default() }
}

/// A run of bookings that have found the link down or short of key.
#[derive(Clone, Copy)]
pub(super) struct Setback {
    since: Micros,
    last: Micros,
}

impl Setback {
    pub fn after(earlier: Option<Self>, now: Micros) -> Self {
        Self { since: earlier.filter(|it| it.is_recent(now)).map_or(now, |it| it.since), last: now }
    }

    pub fn is_recent(self, now: Micros) -> bool {
        now < self.last + SUSPECT_FOR
    }

    pub fn has_lasted(self) -> Micros {
        self.last - self.since
    }

    /// What the last booking found is taken to hold for as long again as it has so far.
    pub fn believed_until(self) -> Micros {
        self.last + self.has_lasted().clamp(SEEN_DOWN_FOR, LONGEST_BELIEVED)
    }
}
