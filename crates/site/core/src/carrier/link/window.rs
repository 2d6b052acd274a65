//! How much of a device's key a link stakes on its far end, once that has failed to fetch a block.
//!
//! A key that has been drawn cannot be put back, so each block that fails is lost. The link therefore pauses, and tries again
//! with the least that makes a block. Each one that is confirmed lets the next be larger, as far as the far end can fetch
//! it in time.

use super::block::HEADER_BYTES;
use crate::{MILLISECOND, Micros, SECOND};

const GROWTH: u32 = 8;
/// A window that has grown to this is lifted.
const WIDEST: u32 = 1 << 16;
/// A block should take the far end no longer than this, which is half of what its device is allowed.
const BLOCK_TIME: Micros = 30 * SECOND;
/// A pause lasts one part in so many of the outage so far.
const PAUSE_PART: u64 = 4;
const SHORTEST_PAUSE: Micros = 50 * MILLISECOND;
/// It grows to this, or until the tries cost one part in so many of the link's rate.
const LONGEST_PAUSE: Micros = SECOND;
const RATE_PART: u64 = 10;

#[derive(Default)]
pub(super) struct Window {
    bytes: Option<u32>,
    failing_since: Option<Micros>,
    paused_until: Micros,
}

impl Window {
    /// The most that a block may hold, but for the rest of its last key.
    pub fn bytes(&self) -> Option<u32> {
        self.bytes
    }

    pub fn is_paused(&self, now: Micros) -> bool {
        now < self.paused_until
    }

    pub fn on_failed(&mut self, now: Micros, lost_bytes: u64, bytes_per_s: u32) {
        let outage = now - *self.failing_since.get_or_insert(now);
        let longest = LONGEST_PAUSE.max(RATE_PART * lost_bytes * SECOND / u64::from(bytes_per_s.max(1)));
        self.paused_until = now + (outage / PAUSE_PART).clamp(SHORTEST_PAUSE, longest);
        self.bytes = Some(HEADER_BYTES);
    }

    /// The far end took this long to confirm so many bytes.
    pub fn on_confirmed(&mut self, bytes: u32, took: Micros) {
        let in_time = u32::try_from(u64::from(bytes) * BLOCK_TIME / took.max(1)).unwrap_or(u32::MAX);
        // A small block's time may be all latency, so only one that was late narrows the window.
        let most = match took > BLOCK_TIME {
            true => Some(in_time.max(HEADER_BYTES)),
            false => self.bytes.map(|before| in_time.max(before)),
        };
        self.on_answered();
        if let Some(most) = most.filter(|most| *most < self.bytes.unwrap_or(WIDEST)) {
            self.bytes = Some(most);
        }
    }

    /// The far end has answered for a block, if only that it lacks it.
    pub fn on_answered(&mut self) {
        *self = Self { bytes: self.bytes.map(|it| it * GROWTH).filter(|it| *it < WIDEST), ..Self::default() };
    }
}
