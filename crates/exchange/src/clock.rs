//! The time since the machine started. Nobody can set it, it counts a suspension, and every process shares it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

use crate::protocol::Millis;

pub fn now() -> Millis {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as Millis * 1000 + time.tv_nsec as Millis / 1_000_000
}

pub fn until(time: Millis) -> Duration {
    Duration::from_millis(time.saturating_sub(now()))
}

/// The calendar's time at a moment that has passed.
pub fn unix(time: Millis) -> Duration {
    let today = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    today.saturating_sub(Duration::from_millis(now().saturating_sub(time)))
}
