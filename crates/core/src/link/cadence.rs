//! Watches when a link's device releases key. Some trickle it, and some work in rare bursts.

use crate::{Micros, SECOND};

/// No device is overdue sooner than this.
const LEAST_SILENCE: Micros = 5 * SECOND;
/// The gap assumed of a device before it has been watched.
const FIRST_GAP: Micros = 15 * SECOND;

pub(super) struct Cadence {
    last_block_at: Micros,
    last_block_bytes: u32,
    /// Rises at once to the longest gap between blocks, and falls slowly.
    usual_gap: Micros,
}

impl Cadence {
    pub fn new(now: Micros) -> Self {
        Self { last_block_at: now, last_block_bytes: 0, usual_gap: FIRST_GAP }
    }

    /// Nothing could be drawn until now, so the silence was not the device's.
    pub fn excuse_silence(&mut self, now: Micros) {
        self.last_block_at = now;
    }

    pub fn on_block(&mut self, now: Micros, bytes: u32) {
        // An outage is not the device's habit, so it must not raise the bar for the next alarm.
        let gap = (now - self.last_block_at).min(self.longest_likely_gap());
        self.usual_gap = gap.max(self.usual_gap * 9 / 10);
        self.last_block_at = now;
        self.last_block_bytes = bytes;
    }

    pub fn is_overdue(&self, now: Micros) -> bool {
        now > self.last_block_at + self.longest_likely_gap().max(LEAST_SILENCE)
    }

    /// What is left of the last block if it is used evenly at this rate. A device that works in
    /// bursts will release no more until then.
    pub fn bridge(&self, now: Micros, bytes_per_s: u32) -> u32 {
        let used = (now - self.last_block_at).saturating_mul(bytes_per_s.into()) / SECOND;
        u64::from(self.last_block_bytes).saturating_sub(used) as u32
    }

    fn longest_likely_gap(&self) -> Micros {
        self.usual_gap * 5 / 2
    }
}
