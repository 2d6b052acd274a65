//! What a full link still draws from a device. Each such **probe** pushes as much older key out of the reserve, so the
//! link takes only what it needs to see that the device works, and leaves the rest there.

use crate::{Micros, SECOND};

/// Enough for a block.
const LEAST_BYTES: u32 = 32;
const MOST_BYTES: u32 = 1024;
const LEAST_PAUSE: Micros = 2 * SECOND;
/// Probes take at most one part in so many of the link's rate.
const OFTEN_PART: u64 = 5;
const SELDOM_PART: u64 = 100;

/// What a probe would show.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Doubt {
    /// Whether the device still makes key, since its count cannot.
    Making,
    /// Only whether the far end has the key that the count shows to be new.
    FarEnd,
}

/// The last draw that was for key, and what has come of it.
#[derive(Default)]
pub(super) struct Probes {
    asked_at: Micros,
    is_probe: bool,
    /// What it took, if it was a probe.
    bytes: u64,
    /// The device has shown new key since.
    pub has_made: bool,
    /// Its key is not yet pad.
    pub is_unconfirmed: bool,
}

impl Probes {
    pub fn on_asked(&mut self, now: Micros, is_probe: bool) {
        (self.asked_at, self.is_probe, self.bytes) = (now, is_probe, 0);
    }

    pub fn on_drawn(&mut self, drawn: u64, has_made: bool) {
        if drawn > 0 {
            (self.has_made, self.is_unconfirmed) = (false, true);
            self.bytes += if self.is_probe { drawn } else { 0 };
        }
        self.has_made |= has_made;
    }

    /// The size of the probe that is due, if one is.
    pub fn due(&self, now: Micros, doubt: Doubt, bytes_per_s: u32) -> Option<u32> {
        let rate = u64::from(bytes_per_s.max(1));
        let part = if doubt == Doubt::Making || self.is_unconfirmed { OFTEN_PART } else { SELDOM_PART };
        let bytes = match doubt {
            Doubt::Making => {
                (rate * LEAST_PAUSE / SECOND / part).clamp(LEAST_BYTES.into(), MOST_BYTES.into())
            }
            Doubt::FarEnd => LEAST_BYTES.into(),
        };
        let pause = (self.bytes * part * SECOND / rate).max(LEAST_PAUSE);
        (now >= self.asked_at + pause).then_some(bytes as u32)
    }
}
