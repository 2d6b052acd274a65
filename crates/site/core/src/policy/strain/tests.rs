use super::*;
use crate::wire::{Burst, Ticket};
use crate::{LinkEnds, LinkSpec, NodeId};

const RATE: u32 = 2000;

/// A link whose stocks book all that it makes.
#[derive(Default)]
struct Link {
    strain: Strain,
    now: Micros,
}

impl Link {
    /// It has been well stocked, so it is not recovering.
    fn new() -> Self {
        let mut link = Self::default();
        link.run(1, 10 * RATE, 0);
        link
    }

    /// Returns its widening after so many seconds.
    fn run(&mut self, seconds: Micros, level: u32, refused_percent: u8) -> f32 {
        let [from, to] = [NodeId(0), NodeId(1)];
        let spec = LinkSpec { ends: LinkEnds::new(from, to), bytes_per_s: RATE, burst_s: 0, generation: 0 };
        let booking = Booking {
            ticket: Ticket { block: 0, lane: 0 },
            path: [from, to].into(),
            bytes: RATE / 10,
            claim: Claim::Share { priority: Priority::Normal, bytes_per_s: 200, is_doubtful: false },
            levels: Vec::new(),
            refused_percent,
            generations: Vec::new(),
            introduces: None,
        };
        for _ in 0..seconds * SECOND / REVIEW_EVERY {
            self.now += REVIEW_EVERY;
            self.strain.on_booking(self.now, &booking);
            let quote = Quote {
                spec: &spec,
                level,
                hidden: 0,
                burst: Burst { bytes: booking.bytes, bridge: booking.bytes },
                terms: self.strain.terms,
                age: 0,
                typical_bytes_per_s: RATE,
                uptime: self.now,
            };
            self.strain.review(&Limits::default(), quote, self.now);
        }
        self.strain.widening.exp()
    }
}

/// P4080.
#[test]
fn a_dry_link_rations_only_once_its_stocks_are_refused() {
    let mut link = Link::new();
    assert_eq!(link.run(10, 0, 0), 1.0);
    assert!(link.run(5, 0, 40) > 2.0);
}

/// P4081.
#[test]
fn a_ration_outlasts_a_short_lull_in_refusals_but_not_a_long_one() {
    let mut link = Link::new();
    let tight = link.run(30, 0, 40);
    let [after_short, after_long] = [2, 20].map(|seconds| link.run(seconds, 0, 0));
    assert!(after_short > tight / 2.0 && after_long < tight / 4.0, "{tight}, {after_short}, {after_long}");
}
