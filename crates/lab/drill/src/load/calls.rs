//! How long calls took from when they were sent. A rekey's wait also holds the time that it spent behind its pair's last.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use keybraid_check::LATE_MS;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct CallReport {
    pub made: u64,
    /// Those that had no answer within 200 ms.
    pub slow: u64,
    pub longest_ms: f64,
}

#[derive(Default)]
pub(super) struct CallTimes {
    made: AtomicU64,
    slow: AtomicU64,
    longest_us: AtomicU64,
}

/// Counts the call when dropped, so that one that is given up counts too.
pub(super) struct Timed<'a>(&'a CallTimes, Instant);

impl CallTimes {
    pub fn begin(&self) -> Timed<'_> {
        Timed(self, Instant::now())
    }

    /// Of the calls since the last report.
    pub fn report(&self) -> CallReport {
        let [made, slow, longest_us] = [&self.made, &self.slow, &self.longest_us].map(|n| n.swap(0, Relaxed));
        CallReport { made, slow, longest_ms: longest_us as f64 / 1e3 }
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        let (times, took_us) = (self.0, self.1.elapsed().as_micros() as u64);
        times.made.fetch_add(1, Relaxed);
        if took_us as f64 > LATE_MS * 1e3 {
            times.slow.fetch_add(1, Relaxed);
        }
        if took_us > times.longest_us.load(Relaxed) {
            times.longest_us.fetch_max(took_us, Relaxed);
        }
    }
}
