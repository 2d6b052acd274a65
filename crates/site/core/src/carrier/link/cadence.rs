//! Watches when a link's device releases key. Some trickle it, and some work in rare bursts.

use crate::wire::Burst;
use crate::{Micros, SECOND};

/// No device is overdue sooner than this.
const LEAST_SILENCE: Micros = 5 * SECOND;
/// No burst is given up on sooner than this after it was due.
const LATENESS: Micros = SECOND / 2;
/// The gap assumed of a device before it has been watched.
const FIRST_GAP: Micros = 15 * SECOND;
/// Its first burst is made to last at least this long. Too long a guess costs less than too short a one.
const FIRST_PERIOD: Micros = 20 * SECOND;
/// A burst may take many draws. They are over within this fraction of the time that it took to make.
const DRAWING_FRACTION: u64 = 4;

#[derive(Default)]
pub(super) struct Cadence {
    silent_since: Micros,
    /// While this node could not draw, it may have missed bursts. The wait for the next counts as at least this.
    least_wait: Micros,
    first_empty_draw: Option<Micros>,
    last: Option<Release>,
    /// The longest recent wait for a burst that was worth it. `None` until the second burst, since this
    /// node saw only part of the wait for the first.
    period: Option<Micros>,
    /// The other end's, which stands in until then.
    pub recalled_period: Option<Micros>,
    /// The map's, which outranks both.
    pub stated_period: Option<Micros>,
    /// The longest recent wait, whatever it brought.
    usual_gap: Micros,
    /// The link is full, and leaves a sound device's key where it is.
    rests_until: Micros,
}

/// One burst, in as many blocks as it took.
#[derive(Clone, Copy)]
struct Release {
    at: Micros,
    /// The silence before it.
    wait: Micros,
    /// The time that its key took to make, at the link's rate.
    made_in: Micros,
    /// The wait was far longer than the one before.
    was_late: bool,
}

impl Release {
    /// A long wait for little key was an outage, or a full pool's own choice. A link that keeps time
    /// may just be slower than its nominal rate.
    fn gap(self) -> Micros {
        self.wait.min(if self.was_late { self.made_in } else { 2 * self.made_in })
    }
}

impl Cadence {
    pub fn new(now: Micros) -> Self {
        Self {
            silent_since: now,
            least_wait: DRAWING_FRACTION * SECOND,
            usual_gap: FIRST_GAP,
            ..Self::default()
        }
    }

    /// Nothing could be drawn until now, so the silence was not the device's.
    pub fn excuse_silence(&mut self, now: Micros) {
        (self.silent_since, self.least_wait) = (now, self.period.unwrap_or(self.least_wait));
    }

    /// The link could have had key just now, and wanted none. It looks again within a `pause`.
    pub fn rest(&mut self, now: Micros, pause: Micros) {
        self.excuse_silence(now);
        self.rests_until = now + pause + LATENESS;
    }

    /// A new link cannot come up before its first burst, so the wait for that is measured here.
    pub fn on_empty_draw(&mut self, now: Micros) {
        if self.last.is_none() {
            self.least_wait = self.least_wait.max(now - *self.first_empty_draw.get_or_insert(now));
        }
    }

    pub fn on_block(&mut self, now: Micros, bytes: u32, bytes_per_s: u32) {
        let is_going_on = |last: &Release| DRAWING_FRACTION * (now - last.at) < last.made_in.min(last.wait);
        let mut release = self.last.filter(is_going_on).unwrap_or_else(|| self.begin_release(now));
        release.made_in += u64::from(bytes) * SECOND / u64::from(bytes_per_s.max(1));
        self.period = self.period.map(|period| period.max(release.gap()));
        self.usual_gap = self.usual_gap.max(release.gap());
        (self.last, self.silent_since, self.least_wait) = (Some(release), now, 0);
    }

    fn begin_release(&mut self, now: Micros) -> Release {
        let silence = now - self.silent_since;
        // After a restart only the size of the first burst shows how long it took, unless that is a backlog.
        let is_unknown = self.last.is_none() && silence >= LEAST_SILENCE;
        let wait = if is_unknown { Micros::MAX } else { silence.max(self.least_wait) };
        let was_late = is_unknown || self.period.and(self.last).is_some_and(|last| wait / 3 * 2 > last.wait);
        let faded = |gap: Micros| gap * 9 / 10;
        // An outage is not the device's habit, so it must not raise the bar for the next alarm.
        self.usual_gap = wait.min(self.longest_likely_gap()).max(faded(self.usual_gap));
        self.period = self.last.map(|_| self.period.map_or(0, faded));
        Release { at: now, wait, made_in: 0, was_late }
    }

    pub fn is_overdue(&self, now: Micros) -> bool {
        now > self.silent_since + self.longest_likely_gap().max(LEAST_SILENCE)
    }

    /// What a device of this rate releases at a time. Until its own period is known, it is taken to be
    /// as slow as the `slowest` in the network.
    pub fn burst(&self, now: Micros, bytes_per_s: u32, slowest: impl FnOnce() -> Micros) -> Burst {
        let made_in = |time: Micros| {
            u32::try_from(time.saturating_mul(bytes_per_s.into()) / SECOND).unwrap_or(u32::MAX)
        };
        let (since, period) = match (self.last, self.period()) {
            (Some(last), known) => {
                (last.at, known.unwrap_or_else(|| slowest().max(last.gap()).max(FIRST_PERIOD)))
            }
            (None, known) => (self.silent_since, known.unwrap_or_else(slowest)),
        };
        // Before its first burst, it is on average half way to it.
        let until_next = (since + period).saturating_sub(now) / if self.last.is_some() { 1 } else { 2 };
        // A burst that is only late is still expected.
        let is_expected = now < self.rests_until.max(since + 2 * period + LATENESS);
        Burst { bytes: made_in(period), bridge: made_in(until_next).max(is_expected.into()) }
    }

    pub fn period(&self) -> Option<Micros> {
        self.stated_period.or(self.period).or(self.recalled_period)
    }

    fn longest_likely_gap(&self) -> Micros {
        self.stated_period.unwrap_or(self.usual_gap) * 5 / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: u32 = 1000;

    fn after_blocks(blocks: &[(u64, u32)]) -> Cadence {
        let mut cadence = Cadence::new(0);
        for &(at_s, bytes) in blocks {
            cadence.on_block(at_s * SECOND, bytes, RATE);
        }
        cadence
    }

    fn burst(cadence: &Cadence, at_s: u64) -> Burst {
        cadence.burst(at_s * SECOND, RATE, || 0)
    }

    #[test]
    fn the_bridge_lasts_until_the_next_burst_whatever_the_size_of_the_last() {
        let cadence = after_blocks(&[(3, 3000), (33, 24_000)]);
        assert_eq!(burst(&cadence, 43), Burst { bytes: 30_000, bridge: 20_000 });
        assert_eq!([64, 94].map(|at_s| burst(&cadence, at_s).bridge), [1, 0]);
    }

    #[test]
    fn a_burst_that_takes_several_draws_is_one_burst_and_its_gap_is_believed_at_once() {
        let cadence = after_blocks(&[(1, 1000), (301, 100_000), (301, 100_000), (302, 100_000)]);
        assert_eq!(burst(&cadence, 401), Burst { bytes: 300_000, bridge: 200_000 });
        assert!(!cadence.is_overdue(700 * SECOND));
    }

    #[test]
    fn one_early_burst_does_not_make_a_link_look_smooth() {
        let cadence = after_blocks(&[(1, 1000), (101, 100_000), (131, 30_000)]);
        assert_eq!(burst(&cadence, 131).bridge, 90_000);
    }

    #[test]
    fn an_outage_does_not_lengthen_the_period() {
        let cadence = after_blocks(&[(1, 1000), (61, 60_000), (121, 60_000), (241, 60_000)]);
        assert_eq!(burst(&cadence, 241).bridge, 60_000);
    }

    #[test]
    fn after_a_restart_a_burst_is_told_from_a_backlog_by_the_silence_before_it() {
        assert_eq!(burst(&after_blocks(&[(30, 300_000)]), 30).bridge, 300_000);
        assert!(burst(&after_blocks(&[(0, 300_000), (2, 2000)]), 2).bridge <= 2000);
    }

    #[test]
    fn a_first_burst_must_last_as_long_as_the_slowest_links_do() {
        assert_eq!(after_blocks(&[(40, 40_000)]).burst(50 * SECOND, RATE, || 300 * SECOND).bridge, 290_000);
        let smooth = after_blocks(&[(1, 1000), (2, 1000)]);
        assert_eq!(smooth.burst(2 * SECOND, RATE, || 300 * SECOND).bridge, RATE);
    }

    #[test]
    fn the_burst_that_brings_a_link_up_is_one_burst_too() {
        let mut cadence = Cadence::new(0);
        [0, 200].into_iter().for_each(|at_s| cadence.on_empty_draw(at_s * SECOND));
        cadence.excuse_silence(200 * SECOND);
        [200, 201, 202].into_iter().for_each(|at_s| cadence.on_block(at_s * SECOND, 70_000, RATE));
        assert!(burst(&cadence, 210).bridge >= 190_000);
    }

    #[test]
    fn a_backlog_is_no_burst_at_a_node_that_started_while_it_was_cut_off() {
        let mut cadence = Cadence::new(0);
        cadence.excuse_silence(1000 * SECOND);
        cadence.on_block(1000 * SECOND, 300_000, RATE);
        cadence.on_block(1002 * SECOND, 2000, RATE);
        assert!(burst(&cadence, 1002).bridge <= 2000);
    }

    #[test]
    fn a_time_in_which_nothing_could_be_drawn_changes_no_period() {
        let mut bursty = after_blocks(&[(1, 1000), (61, 60_000)]);
        bursty.excuse_silence(111 * SECOND);
        assert_eq!(burst(&bursty, 111).bridge, 10_000);
        bursty.on_block(121 * SECOND, 60_000, RATE);
        assert_eq!(burst(&bursty, 121).bytes, 60_000);

        let mut smooth = after_blocks(&[(1, 1000), (2, 1000)]);
        smooth.excuse_silence(62 * SECOND);
        smooth.on_block(62 * SECOND, 60_000, RATE);
        assert_eq!(burst(&smooth, 62).bytes, RATE);
    }

    #[test]
    fn a_trickle_that_resumes_is_not_taken_for_a_burst() {
        assert!(burst(&after_blocks(&[(1, 1000), (2, 1000), (100, 100)]), 100).bytes < RATE);
    }
}
