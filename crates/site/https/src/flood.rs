//! Tells a flood of handshakes from one burst.
//!
//! Both leave a long queue. But a burst's callers all get their turn, and in a flood newcomers keep the queue as long as it
//! is. So many that they can be no small burst are known for a flood before any has met a second of silence.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::turns::MANY;

/// Arrivals are compared with turns over this long.
pub const PERIOD: Duration = Duration::from_millis(250);
/// A large burst has stopped arriving before one of its callers has waited this long.
pub const LONGEST_WAIT: Duration = Duration::from_millis(650);
/// Nor does any go on arriving for this long while callers are overdue.
const LONGEST_BURST: Duration = Duration::from_secs(2);
/// A flood is over once nobody has been overdue for this long.
pub const EBB: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Flood {
    arrivals: Recent,
    /// How many have come since one found the door free, or a period had none.
    in_a_row: usize,
    turns: Recent,
    /// When the first and the last of an unbroken series of callers were overdue.
    overdue: Option<(Instant, Instant)>,
    lasts_until: Option<Instant>,
}

impl Flood {
    pub fn on_arrival(&mut self, must_wait: bool) {
        self.in_a_row = if !must_wait || self.arrivals.count() == 0 { 1 } else { self.in_a_row + 1 };
        self.arrivals.add();
    }

    pub fn on_turn(&mut self) {
        self.turns.add();
    }

    /// A caller is overdue, and has `waited` so long. Returns whether there is a flood.
    pub fn on_overdue(&mut self, waited: Duration) -> bool {
        let now = Instant::now();
        // A gap also shows that the process has been stopped, which says nothing of its callers.
        let since = self.overdue.filter(|(_, last)| now < *last + PERIOD).map_or(now, |(first, _)| first);
        self.overdue = Some((since, now));
        let has_lasted = self.in_a_row > MANY && waited >= LONGEST_WAIT && now >= since + PERIOD
            || now >= since + LONGEST_BURST;
        let (arrivals, turns) = (self.arrivals.count(), self.turns.count());
        let is_flood = self.lasts_until.is_some_and(|until| now < until)
            || has_lasted && turns > 0 && 4 * arrivals >= 3 * turns;
        self.lasts_until = is_flood.then_some(now + EBB);
        is_flood
    }
}

/// The events of the last [`PERIOD`].
#[derive(Default)]
struct Recent(VecDeque<Instant>);

impl Recent {
    fn add(&mut self) {
        self.count();
        self.0.push_back(Instant::now());
    }

    fn count(&mut self) -> usize {
        let now = Instant::now();
        while self.0.pop_front_if(|at| now >= *at + PERIOD).is_some() {}
        self.0.len()
    }
}
