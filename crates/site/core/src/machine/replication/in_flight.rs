//! The commits that have begun and not ended, and when another may begin beside them.
//!
//! A write that has just missed a commit would wait for two syncs. On a slow disk it gets a commit of its own instead.

use std::collections::VecDeque;

use crate::env::REQUEST_DEADLINE;
use crate::machine::port::Port;
use crate::{COMMITS_IN_FLIGHT, MILLISECOND, Micros, SECOND};

/// A rekey waits for two commits, so a disk that takes longer over each costs calls.
pub(in crate::machine) const TOO_SLOW: Micros = REQUEST_DEADLINE / 2;
/// Behind a quicker commit, a write waits less than another thread and sync would cost.
const OVERLAP_FROM: Micros = 2 * MILLISECOND;
/// So many may begin at any time. The others are spread over a sync, so that a write never waits long for room.
const UNSPACED: usize = 3;
/// A busy host holds up the end of any commit by this much.
const JITTER: Micros = MILLISECOND;
/// Some disks' syncs queue behind each other, and then overlap only adds to the wait. It pauses once so many more
/// commits have been slowed by it than not.
const MOST_SLOWED: u32 = 8;
const PAUSE: Micros = 2 * SECOND;

/// They end in the order in which they began.
pub(in crate::machine) struct InFlight<T> {
    /// Each with when it began.
    commits: VecDeque<(Micros, T)>,
    /// How long the last that ended took.
    pub last_took: Micros,
    last_ended: Micros,
    /// How long the last took that began with none in flight.
    took_alone: Micros,
    slowed: u32,
    paused_until: Micros,
}

impl<T> Default for InFlight<T> {
    fn default() -> Self {
        Self {
            commits: VecDeque::new(),
            last_took: 0,
            last_ended: 0,
            took_alone: 0,
            slowed: 0,
            paused_until: 0,
        }
    }
}

impl<T> InFlight<T> {
    pub fn is_empty(&self) -> bool {
        self.commits.is_empty()
    }

    pub fn oldest(&self) -> Option<(Micros, &T)> {
        self.commits.front().map(|(began, commit)| (*began, commit))
    }

    pub fn busy_since(&self) -> Option<Micros> {
        self.oldest().map(|(began, _)| began)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.commits.iter().map(|(_, commit)| commit)
    }

    pub fn iter_mut(&mut self) -> impl DoubleEndedIterator<Item = &mut T> {
        self.commits.iter_mut().map(|(_, commit)| commit)
    }

    /// A quick disk needs no overlap, and one that is too slow would only get more to do. So would a machine that is
    /// short of CPU, to which any disk seems slow.
    pub fn has_room(&self, port: &mut Port) -> bool {
        let (late, spaced) = (port.lateness.round_trip(), (COMMITS_IN_FLIGHT - UNSPACED + 1) as Micros);
        let stagger = late + if self.commits.len() < UNSPACED { 0 } else { self.last_took / spaced };
        self.commits.back().is_none_or(|(began, _)| {
            (OVERLAP_FROM + late..TOO_SLOW).contains(&self.last_took)
                && port.time() >= self.paused_until
                && self.commits.len() < COMMITS_IN_FLIGHT
                && port.reached(began + stagger)
        })
    }

    pub fn begin(&mut self, now: Micros, commit: T) {
        self.commits.push_back((now, commit));
    }

    pub fn end_oldest_if(&mut self, now: Micros, is_done: impl FnOnce(&T) -> bool) -> Option<T> {
        let (began, commit) = self.commits.pop_front_if(|(_, commit)| is_done(commit))?;
        self.last_took = now - began;
        if began >= std::mem::replace(&mut self.last_ended, now) {
            self.took_alone = self.last_took;
        } else if self.last_took <= self.took_alone * 9 / 8 + JITTER {
            self.slowed = self.slowed.saturating_sub(1);
        } else if self.slowed < MOST_SLOWED {
            self.slowed += 1;
        } else {
            self.paused_until = now + PAUSE;
        }
        Some(commit)
    }
}
