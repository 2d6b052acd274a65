//! Tells from the arrival of requests whether a queue will go on growing, long before the queue itself can.
//!
//! A stall only delays requests, so they number no more than usual over a few tenths of a second. A burst stops arriving.
//! And callers that ask again as soon as they are answered cannot outrun the server, so they are not counted.

use std::time::Duration;

use tokio::time::Instant;

/// A connection's request counts if its last was this long before.
pub(crate) const RESTED: Duration = Duration::from_millis(150);
const PERIOD: Duration = Duration::from_millis(10);
/// A period's finding holds for this long, since a busy machine may not look again sooner.
const LASTS: Duration = Duration::from_millis(40);
/// Fewer requests than this make no long queue quickly, and their number says little.
const LEAST_PER_S: f32 = 1000.0;
/// No burst takes this long to arrive.
const STEADY_AFTER: Duration = Duration::from_millis(200);
/// The recent and the usual rate are means over about these times. The usual one is known once requests have come for longer.
const RECENT_S: f32 = 0.15;
const USUAL_S: f32 = 1.0;
const KNOWN_AFTER: Duration = Duration::from_millis(1600);
/// A surge is this far above the usual, and has been for this many periods.
const SURGE_TIMES: f32 = 1.3;
const SURGE_PERIODS: u32 = 3;
/// A rise has ended once it has paused this long.
const ENDS_AFTER: Duration = Duration::from_millis(100);
/// A burst on top of a steady load begins as a surge does. So for this long after one, a rise is taken for the next.
const BURSTS_RECUR_FOR: Duration = Duration::from_secs(600);
/// For this long after a surge, short rises come from the callers that it has driven away.
const AFTERMATH: Duration = Duration::from_secs(10);

/// How requests are arriving. Each implies those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
#[repr(u8)]
pub enum Demand {
    #[default]
    Slight,
    Heavy,
    /// For longer than a burst lasts.
    Steady,
    /// It has been steady, and has just risen well above that.
    Surging,
}

impl Demand {
    pub(crate) const ALL: [Self; 4] = [Self::Slight, Self::Heavy, Self::Steady, Self::Surging];
}

#[derive(Default)]
pub(crate) struct Arrivals {
    period_began: Option<Instant>,
    count: u32,
    /// Requests a second.
    recent: f32,
    usual: f32,
    /// These grow with each period that counts, and shrink with each other.
    heavy_for: Duration,
    high_periods: u32,
    rises: Rises,
    demand: Demand,
}

#[derive(Default)]
struct Rises {
    /// When the present one was first and last seen.
    present: Option<(Instant, Instant)>,
    bursts_until: Option<Instant>,
    aftermath_until: Option<Instant>,
}

impl Rises {
    fn is_surge(&mut self, now: Instant, has_risen: bool) -> bool {
        let is_before = |until: Option<Instant>| until.is_some_and(|until| now < until);
        match self.present.take_if(|(_, last)| now >= *last + ENDS_AFTER) {
            Some((first, last)) if last >= first + STEADY_AFTER => {
                self.aftermath_until = Some(now + AFTERMATH)
            }
            Some(_) if !is_before(self.aftermath_until) => self.bursts_until = Some(now + BURSTS_RECUR_FOR),
            _ => {}
        }
        if !has_risen {
            return false;
        }
        let first = self.present.map_or(now, |(first, _)| first);
        self.present = Some((first, now));
        !is_before(self.bursts_until) || now >= first + STEADY_AFTER
    }
}

impl Arrivals {
    pub fn add(&mut self, now: Instant) {
        let period = now - *self.period_began.get_or_insert(now);
        if period >= PERIOD {
            self.period_began = Some(now);
            self.end_period(now, period);
        }
        self.count += 1;
    }

    fn end_period(&mut self, now: Instant, period: Duration) {
        let rate = std::mem::take(&mut self.count) as f32 / period.as_secs_f32();
        let follow = |mean: f32, over_s: f32| rate + (mean - rate) * (-period.as_secs_f32() / over_s).exp();
        (self.recent, self.usual) = (follow(self.recent, RECENT_S), follow(self.usual, USUAL_S));
        let (is_heavy, high) = (rate >= LEAST_PER_S, SURGE_TIMES * self.usual);
        self.heavy_for = match is_heavy {
            true => (self.heavy_for + period).min(KNOWN_AFTER + STEADY_AFTER),
            false => self.heavy_for.saturating_sub(period),
        };
        self.high_periods = match rate > high {
            true => (self.high_periods + 1).min(SURGE_PERIODS),
            false => self.high_periods.saturating_sub(period.div_duration_f32(PERIOD) as u32),
        };
        let has_risen = self.high_periods == SURGE_PERIODS && self.recent > high;
        let is_surge = self.rises.is_surge(now, has_risen && self.heavy_for >= KNOWN_AFTER);
        self.demand = match self.heavy_for {
            _ if !is_heavy => Demand::Slight,
            _ if is_surge => Demand::Surging,
            time if time >= STEADY_AFTER => Demand::Steady,
            _ => Demand::Heavy,
        };
    }

    pub fn demand(&self, now: Instant) -> Demand {
        if self.period_began.is_some_and(|at| now < at + LASTS) { self.demand } else { Demand::Slight }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each span lasts so many milliseconds, with so many requests in each. Returns the demand at every millisecond after
    /// the first span.
    fn demands(spans: &[(usize, u32)]) -> Vec<Demand> {
        let (mut arrivals, began) = (Arrivals::default(), Instant::now());
        let after = |(ms, count): (u64, u32)| {
            let now = began + Duration::from_millis(ms);
            (0..count).for_each(|_| arrivals.add(now));
            arrivals.demand(now)
        };
        Vec::from_iter((0..).zip(spans.iter().flat_map(|&(ms, count)| vec![count; ms])).map(after))
            .split_off(spans[0].0)
    }

    #[test]
    fn a_step_up_shows_within_40_ms_and_ends_with_its_requests() {
        let demands = demands(&[(2000, 5), (200, 20), (500, 5)]);
        assert!(demands[40..200].iter().all(|it| *it == Demand::Surging));
        assert!(demands[220..].iter().all(|it| *it == Demand::Steady));
    }

    #[test]
    fn a_burst_a_stalls_backlog_and_a_start_are_no_surge() {
        for spans in [
            [(5005, 5), (10, 200), (500, 5)],
            [(5000, 5), (120, 0), (40, 20)],
            [(5000, 0), (1000, 9), (3000, 9)],
        ] {
            assert!(!demands(&spans).contains(&Demand::Surging), "{spans:?}");
        }
    }

    /// P3860.
    #[test]
    fn bursts_that_recur_on_top_of_a_steady_load_are_no_surge() {
        let demands = demands(&[vec![(3000, 2)], [(60, 22), (940, 2)].repeat(20), vec![(300, 22)]].concat());
        assert!(!demands[1000..20_200].contains(&Demand::Surging));
        assert_eq!(demands.last(), Some(&Demand::Surging));
    }

    #[test]
    fn nor_would_the_first_be() {
        let demands = demands(&[(3000, 2), (60, 22), (940, 2)]);
        keybraid_bugs::open_bug("P3606", "for a surge", || {
            assert!(!demands.contains(&Demand::Surging), "a burst was taken for a surge")
        });
    }

    #[test]
    fn pairs_that_ask_on_the_same_tick_are_never_steady() {
        let demands = demands(&[[(850, 0), (150, 10)]; 20].concat());
        assert!(demands.contains(&Demand::Heavy) && demands.iter().all(|it| *it < Demand::Steady));
    }
}
