//! How much key a link keeps in memory and on disk, and how eagerly it draws more.

use std::ops::Range;

use crate::{Limits, LinkSpec, MILLISECOND, Micros, SECOND};

/// Each direction aims to hold this many seconds of what it has been sending. A crash loses it.
const SECONDS_IN_HAND: f64 = 2.0;
/// Bounds on memory, for fast links.
const MAX_TARGET: u32 = 4 << 20;
const MAX_RESERVE: u64 = 16 << 20;
/// A reserve also has room for so many rare bursts: the one in use, and enough to outlast two that clouds spoil.
const BURSTS_KEPT: u64 = 3;
const MAX_DRAW: u32 = 1 << 20;
/// Each draw costs a request to the device at both ends, and a sync.
const MIN_DRAW_PAUSE: Micros = 100 * MILLISECOND;
const MAX_DRAW_PAUSE: Micros = 2 * SECOND;
/// Blocks of at least this size keep the digest's cost under 0.4%.
const WORTHWHILE_DRAW: u32 = 1024;
/// A reserve that is half full takes a device's backlog at about this many times the link's rate.
const REFILL: u64 = 20;
/// How often a full link reads its devices' counts.
const FULL_PAUSE: Micros = SECOND;
/// While a reserve is out of reach, memory holds this many seconds of key even if the reserve has no room for them later.
const LOCKED_S: u64 = 60;

/// How much the leader should draw, and how long after the last draw.
#[derive(Clone, Copy)]
pub(crate) struct Appetite {
    pub max_bytes: u32,
    pub pause: Micros,
    /// The link is too fast to wait for the next tick.
    pub is_punctual: bool,
    /// How much more it can keep, or 0 if that is not worth a draw.
    pub room: u64,
}

/// The spare pad for a direction that sends so many bytes a second. An idle one holds a second of
/// the link's rate, ready for a reroute.
pub(crate) fn working_target(link: &LinkSpec, sending: f64) -> u32 {
    ((sending * SECONDS_IN_HAND) as u32).clamp(link.bytes_per_s.clamp(512, 128 << 10), MAX_TARGET)
}

pub(crate) fn reserve_limit(link: &LinkSpec, limits: &Limits) -> u64 {
    let seconds = limits.reserve_s.max(10).saturating_add(BURSTS_KEPT * u64::from(link.burst_s));
    u64::from(link.bytes_per_s).saturating_mul(seconds).min(MAX_RESERVE)
}

impl LinkSpec {
    pub(crate) fn stated_period(&self) -> Option<Micros> {
        (self.burst_s > 0).then(|| Micros::from(self.burst_s) * SECOND)
    }

    /// The most bytes that its reserve holds.
    pub fn reserve_limit(&self, limits: &Limits) -> u64 {
        reserve_limit(self, limits)
    }
}

/// The top of a reserve, which holds key that would soon be thrown away. Keys are spread on that.
pub(crate) fn surplus(link: &LinkSpec, limits: &Limits) -> Range<u64> {
    let limit = reserve_limit(link, limits);
    limit - ((limits.tuning.surplus_s * link.bytes_per_s as f32) as u64).min(limit / 6)..limit
}

impl Appetite {
    /// For a link whose every byte is awaited.
    pub fn hurried(self, link: &LinkSpec) -> Self {
        let least = u64::from(WORTHWHILE_DRAW / 8) * SECOND / u64::from(link.bytes_per_s.max(1));
        Self { pause: self.pause.min(least.max(MIN_DRAW_PAUSE)), is_punctual: true, ..self }
    }
}

/// A thin pool is topped up often. The working pool takes `in_hand` bytes beyond the reserve, and what is `saved` makes
/// it no less thin. What is `locked` is no part of the level, but takes room.
pub(crate) fn appetite(
    link: &LinkSpec,
    limits: &Limits,
    level: u32,
    locked: u64,
    saved: u32,
    in_hand: u64,
) -> Appetite {
    let surplus = surplus(link, limits);
    let least = (u64::from(saved) + LOCKED_S * u64::from(link.bytes_per_s)).min(surplus.end);
    let room = (surplus.end.saturating_sub(locked).max(least) + in_hand).saturating_sub(level.into());
    if room < WORTHWHILE_DRAW.into() {
        return Appetite { max_bytes: WORTHWHILE_DRAW / 2, pause: FULL_PAUSE, is_punctual: false, room: 0 };
    }
    // A link that is nearly dry cannot wait for a worthwhile block.
    let batch = match level.saturating_sub(saved) {
        open if open < WORTHWHILE_DRAW / 2 => WORTHWHILE_DRAW / 8,
        open => (open / 4).clamp(WORTHWHILE_DRAW, MAX_DRAW),
    };
    let time_to_make = |bytes: u32| u64::from(bytes) * SECOND / u64::from(link.bytes_per_s.max(1));
    // A link that would overfill a draw pauses for half of one, so that a backlog shrinks.
    let keeps_up = time_to_make(MAX_DRAW / 2).max(2 * MILLISECOND);
    let pause = time_to_make(batch).clamp(MIN_DRAW_PAUSE, MAX_DRAW_PAUSE).min(keeps_up);
    // The surplus fills no faster than the link makes key, and what is below it the faster the emptier it is. The
    // device's store would otherwise hide a rush from prices, and be spent on spreading.
    let below_surplus = (surplus.start - (surplus.end - surplus.start) / 4).saturating_sub(level.into());
    let made = u64::from(link.bytes_per_s) * pause / SECOND;
    let refill = (REFILL * made.max(1) * below_surplus / u64::from(level.max(1))).min(below_surplus);
    Appetite {
        max_bytes: room.min(refill + made).min(MAX_DRAW.into()) as u32,
        pause,
        is_punctual: keeps_up < 2 * MIN_DRAW_PAUSE,
        room,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkEnds, NodeId};

    #[test]
    fn a_devices_backlog_refills_a_low_reserve_at_once_a_high_one_slowly_and_never_its_surplus() {
        let link = LinkSpec {
            ends: LinkEnds::new(NodeId(0), NodeId(1)),
            bytes_per_s: 1000,
            burst_s: 0,
            generation: 0,
        };
        let limits = Limits::default();
        let start = surplus(&link, &limits).start as u32;
        assert_eq!(appetite(&link, &limits, start, 0, 0, 0).max_bytes, 2000);
        assert!((4000..20_000).contains(&appetite(&link, &limits, start - 500_000, 0, 0, 0).max_bytes));
        assert_eq!(appetite(&link, &limits, 30_000, 0, 0, 0).max_bytes, MAX_DRAW);
    }
}
