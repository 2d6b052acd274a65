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
/// A rise is this far above the usual, and has been for this many periods.
const RISE_TIMES: f32 = 1.3;
const RISE_PERIODS: u32 = 3;
/// A rise has ended once it has paused this long.
const ENDS_AFTER: Duration = Duration::from_millis(100);

/// How requests are arriving. Each implies those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
#[repr(u8)]
pub enum Demand {
    #[default]
    Slight,
    Heavy,
    /// For longer than a burst lasts.
    Steady,
    /// It has been steady, and has just risen well above that. A burst and an overload both begin so.
    Rising,
    /// The rise has outlasted any burst.
    Surging,
}

impl Demand {
    pub(crate) const ALL: [Self; 5] = [Self::Slight, Self::Heavy, Self::Steady, Self::Rising, Self::Surging];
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
    /// When the present rise was first and last seen.
    rise: Option<(Instant, Instant)>,
    demand: Demand,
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
        let (is_heavy, high) = (rate >= LEAST_PER_S, RISE_TIMES * self.usual);
        self.heavy_for = match is_heavy {
            true => (self.heavy_for + period).min(KNOWN_AFTER + STEADY_AFTER),
            false => self.heavy_for.saturating_sub(period),
        };
        self.high_periods = match rate > high {
            true => (self.high_periods + 1).min(RISE_PERIODS),
            false => self.high_periods.saturating_sub(period.div_duration_f32(PERIOD) as u32),
        };
        let has_risen =
            self.high_periods == RISE_PERIODS && self.recent > high && self.heavy_for >= KNOWN_AFTER;
        let began = self.rise.filter(|(_, last)| now < *last + ENDS_AFTER).map_or(now, |(first, _)| first);
        if has_risen {
            self.rise = Some((began, now));
        }
        self.demand = match self.heavy_for {
            _ if !is_heavy => Demand::Slight,
            _ if has_risen && now >= began + STEADY_AFTER => Demand::Surging,
            _ if has_risen => Demand::Rising,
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
        let demands = demands(&[(2000, 5), (400, 20), (500, 5)]);
        assert!(demands[40..200].iter().all(|it| *it == Demand::Rising));
        assert!(demands[240..400].iter().all(|it| *it == Demand::Surging));
        assert!(demands[420..].iter().all(|it| *it == Demand::Steady));
    }

    #[test]
    fn a_burst_a_stalls_backlog_and_a_start_are_no_rise() {
        for spans in [
            [(5005, 5), (10, 200), (500, 5)],
            [(5000, 5), (120, 0), (40, 20)],
            [(5000, 0), (1000, 9), (3000, 9)],
        ] {
            assert!(demands(&spans).iter().all(|it| *it < Demand::Rising), "{spans:?}");
        }
    }

    /// P3606 and P3860.
    #[test]
    fn bursts_on_top_of_a_steady_load_are_no_surge() {
        let demands = demands(&[vec![(3000, 2)], [(60, 22), (940, 2)].repeat(20), vec![(300, 22)]].concat());
        assert!(!demands[..20_200].contains(&Demand::Surging));
        assert_eq!(demands.last(), Some(&Demand::Surging));
    }

    #[test]
    fn pairs_that_ask_on_the_same_tick_are_never_steady() {
        let demands = demands(&[[(850, 0), (150, 10)]; 20].concat());
        assert!(demands.contains(&Demand::Heavy) && demands.iter().all(|it| *it < Demand::Steady));
    }
}
