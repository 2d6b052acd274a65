//! The time for which a node has run, added up across its runs and those of its other machine.
//!
//! It is stored with the keys that it dates, so an old disk takes both back together. It never runs ahead of real time,
//! and no two nodes compare theirs.
//!
//! Release 0.5.0 would not keep it up. So it is stored only after `finalise`, and until then each run begins a new count.

use crate::journal::{self, Journal, Record};
use crate::planted::{self, Bug};
use crate::{MILLISECOND, Micros, SECOND};

/// It goes with any commit that comes this long after it was last stored.
const STORED_EVERY: Micros = 250 * MILLISECOND;
/// An idle node makes a commit for it so many times in a key's lifetime, but no more than once a second.
const COMMITS_PER_LIFETIME: u64 = 64;

#[derive(Clone, Copy, Default)]
pub(crate) struct RunningTime {
    /// Any earlier reading is from another count.
    pub began: Micros,
    /// Above no reading of this run's, and below none of an earlier one's.
    pub resumed: Micros,
    /// On the process's clock.
    started_at: Micros,
    stored_at: Micros,
    /// The disk had it.
    pub is_continued: bool,
    is_stored: bool,
}

impl RunningTime {
    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, value: &[u8]) -> Option<()> {
        ((self.began, self.resumed), self.is_continued) = (journal::decode(value)?, true);
        Some(())
    }

    /// Call as the run starts, with the latest reading that any key on the disk has.
    pub fn resume(&mut self, now: Micros, latest: Micros) {
        if !self.is_continued || planted::has(Bug::ForgetAges) {
            self.began = latest + 1;
        }
        self.resumed = self.resumed.max(latest).max(self.began);
        (self.started_at, self.stored_at) = (now, now);
    }

    /// Its reading at this time on the process's clock.
    pub fn at(&self, now: Micros) -> Micros {
        self.resumed + 1 + (now - self.started_at)
    }

    /// When the process's clock has it at this reading. One from before this run is due at its start.
    pub fn reaches(&self, reading: Micros) -> Micros {
        self.started_at.saturating_add(reading.saturating_sub(self.resumed + 1))
    }

    /// Whether it should be stored now. A crash loses what is not, so a short run stores it sooner.
    pub fn is_due(&self, now: Micros, lifetime_s: u64, has_commit: bool) -> bool {
        let longest = (lifetime_s.saturating_mul(SECOND) / COMMITS_PER_LIFETIME).max(SECOND);
        let idle = ((self.stored_at - self.started_at) / 2).clamp(STORED_EVERY, longest);
        // Without it, no stamp on the disk counts.
        !(self.is_continued || self.is_stored)
            || now >= self.stored_at + if has_commit { STORED_EVERY } else { idle }
    }

    pub fn store(&mut self, journal: &mut Journal, now: Micros) {
        journal.put(Record::RunningTime, &(self.began, self.at(now)));
        (self.stored_at, self.is_stored) = (now, true);
    }
}
