//! Watches when a link's device releases key. Some trickle it, and some work in rare bursts.

use crate::wire::Burst;
use crate::{Micros, SECOND};

/// No device is overdue sooner than this.
const LEAST_SILENCE: Micros = 5 * SECOND;
/// No block is given up on sooner than this after it was due.
const LATENESS: Micros = SECOND / 2;
/// The gap assumed of a device before it has been watched.
const FIRST_GAP: Micros = 15 * SECOND;
/// Its first block is made to last this long. Too long a guess costs less than too short a one.
const FIRST_BRIDGE: Micros = 20 * SECOND;

pub(super) struct Cadence {
    last_block_at: Micros,
    has_had_block: bool,
    /// How long after the last block the next is expected.
    period: Micros,
    /// Rises at once to the longest gap between blocks, and falls slowly.
    usual_gap: Micros,
}

impl Cadence {
    pub fn new(now: Micros) -> Self {
        Self { last_block_at: now, has_had_block: false, period: 0, usual_gap: FIRST_GAP }
    }

    /// Nothing could be drawn until now, so the silence was not the device's.
    pub fn excuse_silence(&mut self, now: Micros) {
        self.last_block_at = now;
    }

    pub fn on_block(&mut self, now: Micros, bytes: u32, bytes_per_s: u32) {
        // An outage is not the device's habit, so it must not raise the bar for the next alarm.
        let gap = (now - self.last_block_at).min(self.longest_likely_gap());
        self.usual_gap = gap.max(self.usual_gap * 9 / 10);
        self.period = match self.has_had_block {
            // A long wait for a small block was an outage, or a full pool's own choice.
            true => gap.min(2 * u64::from(bytes) * SECOND / u64::from(bytes_per_s.max(1))),
            // This node saw only part of the wait for the first block.
            false => gap.max(FIRST_BRIDGE),
        };
        self.has_had_block = true;
        self.last_block_at = now;
    }

    pub fn is_overdue(&self, now: Micros) -> bool {
        now > self.last_block_at + self.longest_likely_gap().max(LEAST_SILENCE)
    }

    /// What a device of this rate releases at a time.
    pub fn burst(&self, now: Micros, bytes_per_s: u32) -> Burst {
        let made_in = |time: Micros| {
            u32::try_from(time.saturating_mul(bytes_per_s.into()) / SECOND).unwrap_or(u32::MAX)
        };
        let until_next = (self.last_block_at + self.period).saturating_sub(now);
        // A block that is only a little late is still expected.
        let is_expected = now < self.last_block_at + self.period * 3 / 2 + LATENESS;
        Burst { bytes: made_in(self.period), bridge: made_in(until_next).max(is_expected.into()) }
    }

    fn longest_likely_gap(&self) -> Micros {
        self.usual_gap * 5 / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u32 = 1000;

    fn after_blocks(blocks: &[(u64, u32)]) -> Cadence {
        let mut cadence = Cadence::new(0);
        for &(at_s, bytes) in blocks {
            cadence.on_block(at_s * SECOND, bytes, RATE);
        }
        cadence
    }

    #[test]
    fn the_bridge_lasts_until_the_next_burst_whatever_the_size_of_the_last() {
        let cadence = after_blocks(&[(3, 3000), (33, 24_000)]);
        assert_eq!(cadence.burst(43 * SECOND, RATE), Burst { bytes: 30_000, bridge: 20_000 });
        assert_eq!(cadence.burst(64 * SECOND, RATE).bridge, 1);
        assert_eq!(cadence.burst(79 * SECOND, RATE).bridge, 0);
    }

    #[test]
    fn a_trickle_that_resumes_is_not_taken_for_a_burst() {
        let cadence = after_blocks(&[(1, 1000), (2, 1000), (100, 100)]);
        assert!(cadence.burst(100 * SECOND, RATE).bytes < RATE);
    }
}
