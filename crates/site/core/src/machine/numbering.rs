//! Numbers incarnations, so that the disk that was last acted on is the one with the greatest position.
//!
//! A number is above every one that the machine's disk, its partner, its voters and its witnesses know of. The last
//! two may answer only once the node runs, so the number on the disk can rise later. A clock has a say only through
//! a lease of serial numbers, which every later run hears of.

use super::parts::Parts;
use crate::wire::Incarnation;

/// A machine that is alone leaves room for any incarnations that its partner began unseen, and never acted in.
const LONE_STEP: u64 = 1 << 10;
/// Far more than an old disk can be behind by, and too little for a false report to use the numbers up.
const MOST_BEHIND: u64 = 1 << 46;

/// The number under which one incarnation writes.
pub(super) struct Numbering {
    pub current: Incarnation,
    limit: u64,
}

impl Numbering {
    /// Begins the process's next incarnation.
    pub fn new(parts: &mut Parts) -> Self {
        let own = parts.latest.number.max(parts.disk.position.incarnation.number);
        let mut numbering = Self { current: parts.latest, limit: own.saturating_add(MOST_BEHIND) };
        let known = own.max(parts.canvass.furthest().incarnation.number.min(numbering.limit));
        numbering.step_over(parts, known);
        numbering
    }

    /// The highest number of another history, unless this one is above it already. `noted` is the witnesses'.
    pub fn rival(&self, parts: &Parts, noted: u64) -> Option<u64> {
        let furthest = Some(parts.canvass.furthest()).filter(|furthest| *furthest > parts.disk.position);
        let highest = furthest.map_or(0, |furthest| furthest.incarnation.number).max(noted).min(self.limit);
        (highest >= self.current.number).then_some(highest)
    }

    /// The machine must have been the active one after it learnt of `rival`, which may otherwise be its successor.
    pub fn outbid(&mut self, parts: &mut Parts, rival: Option<u64>) {
        if let Some(rival) = rival.filter(|rival| *rival >= self.current.number) {
            self.step_over(parts, rival);
        }
    }

    fn step_over(&mut self, parts: &mut Parts, known: u64) {
        self.current.number = known.saturating_add(if parts.canvass.is_alone() { LONE_STEP } else { 1 });
        parts.learn_of(self.current.number);
    }
}
