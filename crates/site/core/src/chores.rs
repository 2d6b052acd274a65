//! Paces a node's **chores**: the work that no caller awaits, such as ending a backlog or listing it for a peer.
//!
//! They go in steps, and a step sends each peer at most one small **part**. The next step waits until those parts have been
//! acknowledged, and then as long again. So a call waits behind one step at most, and chores take at most half of a line.
//! A far line would be idle for most of that time. So steps also go at a low rate for as long as no part is overdue.

use std::collections::{BTreeMap, VecDeque};

use crate::wire::StockId;
use crate::{MILLISECOND, Micros, SECOND};

/// A list is sent in parts of about this size, which takes 3 ms at 10 Mbit/s.
pub(crate) const PART_BYTES: usize = 4 << 10;
/// Less than this is not worth an acknowledgement.
pub(crate) const LEAST_PART_BYTES: usize = 1 << 10;
/// The least time from one step to the next.
pub(crate) const STEP_SPACING: Micros = 2 * MILLISECOND;
/// The low rate, 2 Mbit/s.
const TIME_PER_BYTE: Micros = 4;
/// A peer whose part is overdue by this much is **silent**. It holds up no chore, and is sent no further list.
const PATIENCE: Micros = 2 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Peer {
    Recorder,
    Stock(StockId),
}

struct Part {
    /// It is acknowledged once its session has counted this far.
    end: u64,
    bytes: usize,
    sent_at: Micros,
    due_at: Micros,
}

#[derive(Default)]
pub(crate) struct Chores {
    next_step: Micros,
    /// When all parts so far would have left at the low rate, unless they were acknowledged sooner.
    clear_at: Micros,
    /// Oldest first. No queue is empty.
    unacknowledged: BTreeMap<Peer, VecDeque<Part>>,
}

impl Chores {
    /// Begins a step if one may go now. Otherwise ask again after [`STEP_SPACING`].
    pub fn begin_step(&mut self, now: Micros) -> bool {
        let may_go =
            now >= self.next_step.max(self.clear_at) && self.awaited(now).all(|part| now < part.due_at);
        if may_go {
            self.next_step = now + STEP_SPACING;
        }
        may_go
    }

    /// Returns whether the peer must be asked to acknowledge it at once.
    pub fn on_sent(&mut self, now: Micros, peer: Peer, end: u64, bytes: usize, round_trip: Micros) -> bool {
        self.clear_at = self.clear_at.max(now) + bytes as Micros * TIME_PER_BYTE;
        if bytes >= LEAST_PART_BYTES {
            let part = Part { end, bytes, sent_at: now, due_at: self.clear_at + round_trip };
            self.unacknowledged.entry(peer).or_default().push_back(part);
        }
        bytes >= LEAST_PART_BYTES
    }

    /// The peer's session has counted this far.
    pub fn on_acknowledged(&mut self, now: Micros, peer: Peer, end: u64) {
        let Some(parts) = self.unacknowledged.get_mut(&peer) else { return };
        let last = std::iter::from_fn(|| parts.pop_front_if(|part| part.end <= end)).last();
        if parts.is_empty() {
            self.forget(peer);
        }
        if let Some(last) = last.filter(|_| self.awaited(now).next().is_none()) {
            self.clear_at = self.clear_at.min(now + (now - last.sent_at));
        }
    }

    /// The peer's session has ended.
    pub fn forget(&mut self, peer: Peer) {
        self.unacknowledged.remove(&peer);
    }

    /// How many bytes of parts wait for this peer, if it is silent.
    pub fn piled_up(&self, now: Micros, peer: Peer) -> Option<usize> {
        let parts = self.unacknowledged.get(&peer).filter(|parts| now >= parts[0].due_at + PATIENCE)?;
        Some(parts.iter().map(|part| part.bytes).sum())
    }

    /// The oldest part of each peer that is not silent.
    fn awaited(&self, now: Micros) -> impl Iterator<Item = &Part> {
        self.unacknowledged.values().map(|parts| &parts[0]).filter(move |part| now < part.due_at + PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Over ten seconds, the share of the line that parts take, and the longest that anything would queue behind them.
    fn run(mbit_s: u64, round_trip: Micros) -> (f64, Micros) {
        let (mut chores, mut acknowledgements) = (Chores::default(), VecDeque::new());
        let (takes, mut free_at, mut longest, mut sent) = (8 * PART_BYTES as u64 / mbit_s, 0, 0, 0);
        for now in (0..10 * SECOND).step_by(100) {
            while let Some((_, end)) = acknowledgements.pop_front_if(|(at, _)| *at <= now) {
                chores.on_acknowledged(now, Peer::Recorder, end);
            }
            if chores.begin_step(now) {
                (free_at, sent) = (now.max(free_at) + takes, sent + 1);
                assert!(chores.on_sent(now, Peer::Recorder, sent, PART_BYTES, round_trip));
                acknowledgements.push_back((free_at + round_trip, sent));
                longest = longest.max(free_at - now);
            }
        }
        ((sent * takes) as f64 / (10 * SECOND) as f64, longest)
    }

    #[test]
    fn parts_take_between_a_fifth_and_a_half_of_a_line_however_far_and_never_queue() {
        for round_trip in [0, 1, 10, 150].map(|ms| ms * MILLISECOND) {
            let (share, longest) = run(10, round_trip);
            assert!((0.19..=0.5).contains(&share) && longest < 4 * MILLISECOND, "{share}, {longest} µs");
        }
    }

    #[test]
    fn no_queue_grows_on_a_line_below_the_low_rate() {
        assert!(run(1, 20 * MILLISECOND).1 < 100 * MILLISECOND);
    }

    #[test]
    fn a_silent_peer_holds_up_the_others_only_once() {
        let mut chores = Chores::default();
        chores.on_sent(0, Peer::Recorder, 1, PART_BYTES, 0);
        assert!(!chores.begin_step(SECOND) && chores.begin_step(3 * SECOND));
        chores.on_sent(3 * SECOND, Peer::Recorder, 2, PART_BYTES, 0);
        assert!(chores.begin_step(4 * SECOND));
        assert_eq!(chores.piled_up(4 * SECOND, Peer::Recorder), Some(2 * PART_BYTES));
    }
}
