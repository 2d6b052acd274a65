//! Notices when one of a node's two disks is slow commit after commit, although no single commit stalls.
//!
//! A reply waits for the rest of one commit and all of the next, so such a disk would cost calls their deadline.

use super::port::Port;
use crate::{MILLISECOND, Micros};

/// A commit is slow at one disk if it takes this long there, and that much longer than at the other.
const SLOW: Micros = 70 * MILLISECOND;
const SLOWER_BY: Micros = 35 * MILLISECOND;
const IN_A_ROW: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Laggard {
    Own,
    Partners,
}

#[derive(Default)]
pub(super) struct Pace {
    /// The disk that the present commit has been waiting for alone, since when, and whether that has been too long.
    waiting: Option<(Laggard, Micros, bool)>,
    streak: Option<(Laggard, u32)>,
}

impl Pace {
    /// Call at each poll while a commit needs both disks, with whether each has it. Returns one that is too slow.
    pub fn watch(&mut self, port: &mut Port, began: Micros, [own, partners]: [bool; 2]) -> Option<Laggard> {
        if own == partners {
            if own && !matches!(self.waiting.take(), Some((.., true))) {
                self.streak = None;
            }
            return None;
        }
        let laggard = if own { Laggard::Partners } else { Laggard::Own };
        let (_, since, is_counted) = self.waiting.get_or_insert((laggard, port.time(), false));
        let due = (began + port.patience(SLOW)).max(*since + port.patience(SLOWER_BY));
        if !port.has_waited_until(due) {
            return None;
        }
        let earlier = self.streak.filter(|(disk, _)| *disk == laggard).map_or(0, |(_, commits)| commits);
        let commits = earlier + u32::from(!std::mem::replace(is_counted, true));
        self.streak = Some((laggard, commits));
        (commits >= IN_A_ROW).then_some(laggard)
    }

    pub fn on_commit(&mut self) {
        self.waiting = None;
    }
}
