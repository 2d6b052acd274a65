//! Tells a flood of handshakes from one burst.
//!
//! Both leave a long queue. But a burst's callers all get their turn, and in a flood newcomers take the turns for ever.

use std::time::Duration;

use tokio::time::Instant;

/// Arrivals are compared with turns over this long.
const PERIOD: Duration = Duration::from_millis(500);
/// A burst may go on arriving for this long.
pub const BURST: Duration = Duration::from_secs(2);
/// In a flood, a caller that has waited this long is turned away.
pub const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A flood is over once nobody has been turned away for this long.
pub const EBB: Duration = Duration::from_secs(5);

pub struct Flood {
    counted_from: Instant,
    arrivals: u64,
    turns: u64,
    lasts_until: Instant,
}

impl Flood {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { counted_from: now, arrivals: 0, turns: 0, lasts_until: now }
    }

    pub fn on_turn(&mut self) {
        self.turns += 1;
    }

    /// A newcomer joins a queue whose oldest caller has waited this long.
    pub fn on_arrival(&mut self, oldest: Duration) {
        let now = Instant::now();
        self.arrivals += 1;
        if now >= self.counted_from + PERIOD {
            // Otherwise the process has been stopped, which says nothing of its callers.
            let has_run = self.turns > 0 && now < self.counted_from + 2 * PERIOD;
            if oldest >= BURST && has_run && 4 * self.arrivals >= 3 * self.turns {
                self.lasts_until = now + EBB;
            }
            (self.counted_from, self.arrivals, self.turns) = (now, 0, 0);
        }
    }

    pub fn turns_away(&mut self, waited: Duration) -> bool {
        let now = Instant::now();
        let is_hopeless = now < self.lasts_until && waited >= LONGEST_WAIT;
        if is_hopeless {
            self.lasts_until = now + EBB;
        }
        is_hopeless
    }
}
