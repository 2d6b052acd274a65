//! Decides when one of a node's two disks is so far behind the other that the node does better without it.

use std::ops::RangeInclusive;

use crate::machine::replication::disk::DISK_LAG;
use crate::machine::replication::in_flight::TOO_SLOW;
use crate::{Micros, SECOND, Side};

const LASTING: Micros = SECOND / 2;
const MOST_DOUBLINGS: u32 = 7;

#[derive(Default)]
pub(in crate::machine) struct Lag {
    /// The machine whose disk alone has been too slow for each commit, and the first and last of those.
    spell: Option<(Side, Micros, Micros)>,
    /// The last commit was too slow at both.
    were_both_slow: bool,
    /// How often the other disk has then turned out to be no better.
    mistakes: u32,
}

impl Lag {
    /// A commit `took` between these times at the slower machine, where it may have queued, and `other` at its partner.
    pub fn note(&mut self, now: Micros, slower: Side, took: RangeInclusive<Micros>, other: Micros) {
        // One such commit may have queued behind the sync that a claim takes.
        if !std::mem::replace(&mut self.were_both_slow, other >= TOO_SLOW) && other >= TOO_SLOW {
            return;
        }
        if other >= TOO_SLOW && self.has_lasted(slower) {
            self.mistakes = MOST_DOUBLINGS.min(self.mistakes + 1);
        }
        let first = self.spell.filter(|(side, ..)| *side == slower).map_or(now, |(_, first, _)| first);
        if other >= TOO_SLOW || *took.end() < TOO_SLOW {
            self.spell = None;
        } else if *took.start() >= TOO_SLOW {
            self.spell = Some((slower, first, now));
        }
    }

    /// How long this machine's disk may take over a commit that took `other` at its partner. Two syncs that queue at one
    /// disk take once and twice as long, so a smaller difference counts only once it has lasted.
    pub fn time_allowed(&self, side: Side, other: Micros) -> Micros {
        match other < TOO_SLOW && self.has_lasted(side) {
            true => TOO_SLOW,
            false => (other * 5 / 2).max(TOO_SLOW).min(other + DISK_LAG),
        }
    }

    fn has_lasted(&self, slower: Side) -> bool {
        self.spell
            .is_some_and(|(side, first, last)| side == slower && last - first >= LASTING << self.mistakes)
    }
}
