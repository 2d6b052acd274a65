//! A scenario's time, which is negative during the head start.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    zero: Instant,
}

impl Clock {
    pub fn starting_at(zero: Instant) -> Self {
        Self { zero }
    }

    /// Time 0 is this reading of the wall clock, which several machines can share.
    pub fn starting_at_unix(unix_s: f64) -> Self {
        let now = Self::starting_at(Instant::now());
        Self::starting_at(now.instant(unix_s - unix_now_s()))
    }

    pub fn now_s(self) -> f64 {
        self.time_of(Instant::now())
    }

    pub fn time_of(self, instant: Instant) -> f64 {
        (instant - self.zero).as_secs_f64() - (self.zero - instant).as_secs_f64()
    }

    pub fn instant(self, at_s: f64) -> Instant {
        let distance = Duration::from_secs_f64(at_s.abs());
        if at_s < 0.0 { self.zero - distance } else { self.zero + distance }
    }

    /// Does not yield if that time has come, since a timer could cost a millisecond.
    pub async fn reach(self, at_s: f64) {
        if self.now_s() < at_s {
            tokio::time::sleep_until(self.instant(at_s)).await;
        }
    }
}

pub fn unix_now_s() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_before_and_after_zero_survive_the_round_trip() {
        let clock = Clock::starting_at(Instant::now());
        for at_s in [-2.5, 0.0, 600.25] {
            assert_eq!(clock.time_of(clock.instant(at_s)), at_s);
        }
    }
}
