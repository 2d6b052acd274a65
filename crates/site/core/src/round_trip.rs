//! How long a line takes there and back, when nothing holds a message up.

use crate::{MILLISECOND, Micros, SECOND};

/// All the answers that one stall has held up come within this long.
const WINDOW: Micros = SECOND;
/// No line on the ground is slower, so a peer gains no more patience by answering late.
pub(crate) const LONGEST: Micros = SECOND / 2;
/// Key takes three round trips to fetch, so from here on a call that waited for it would take 10 ms.
const FAR: Micros = 3 * MILLISECOND;
/// A busy machine can seem that far. So a line that was near stays so for a while, unless it is now this much longer.
const STAYS_NEAR: Micros = 60 * SECOND;
const SURELY_FAR: Micros = 30 * MILLISECOND;

/// How long a lane of so many nodes may take to book, if each is far from the next.
pub(crate) fn booking_time(nodes: usize) -> Micros {
    (nodes as Micros * LONGEST / 4).clamp(SECOND, 4 * SECOND)
}

/// The quickest answer in the last two windows that had any.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTrip {
    quickest: [Option<Micros>; 2],
    window_ends: Micros,
    near_until: Micros,
    /// Until then a slow answer is put down to the start of a run. One quick answer settles it.
    presumed_until: Option<Micros>,
}

impl RoundTrip {
    /// Something that was sent at `sent_at` has just been answered.
    pub fn note(&mut self, now: Micros, sent_at: Micros) {
        let Some(took) = now.checked_sub(sent_at) else { return };
        self.review(now);
        self.presumed_until.take_if(|_| took < FAR);
        if now >= self.window_ends {
            (self.quickest, self.window_ends) = ([None, self.quickest[0]], now + WINDOW);
        }
        self.quickest[0] = Some(took.min(self.quickest[0].unwrap_or(LONGEST)));
        if took < FAR {
            self.near_until = now + STAYS_NEAR;
        }
    }

    /// The line was near for an earlier run, and this one is too busy to measure it until then.
    pub fn presume_near(&mut self, until: Micros) {
        let (quickest, presumed_until) = ([Some(0), None], Some(until));
        *self = Self { quickest, window_ends: until, near_until: 0, presumed_until };
    }

    /// Drops a presumption that no answer has borne out in time.
    pub fn review(&mut self, now: Micros) {
        if self.presumed_until.is_some_and(|until| now >= until) {
            *self = Self::default();
        }
    }

    pub fn is_known(self) -> bool {
        self.quickest[0].is_some()
    }

    pub fn is_far(self, now: Micros) -> bool {
        self.get() >= if now < self.near_until { SURELY_FAR } else { FAR }
    }

    /// 0 until it has been measured.
    pub fn get(self) -> Micros {
        self.quickest.into_iter().flatten().min().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_route_counts_and_a_stall_does_not() {
        let mut round_trip = RoundTrip::default();
        let mut after = |at: Micros, took: Micros| {
            round_trip.note(at, at - took);
            round_trip.get()
        };
        assert_eq!(after(SECOND, 8_000), 8_000);
        assert!((0..50).all(|late| after(60 * SECOND + late, 300_000) == 8_000));
        assert_eq!(after(62 * SECOND, 150_000), 150_000);
        assert_eq!(after(62 * SECOND + 1, 9_000), 9_000);
    }
}
