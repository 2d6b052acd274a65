//! Whether a machine can keep the 200 ms. `doctor` asks the same of one machine's tests and of a running network.

use serde::Serialize;

use super::{BOUNDS_MS, Histogram, SLOW_MS};

pub const PROMISE_MS: f64 = 200.0;
/// A call that has just missed a commit waits for it to end, or on a slow disk this long at most, since commits then overlap.
const LONGEST_STAGGER_MS: f64 = 25.0;
/// There are two calls, and a machine wakes for each, for its commit and for its backer's answer.
const WAKES_PER_REKEY: f64 = 6.0;
/// A machine that is held up for more of its time cannot finish a rekey between two stalls.
const MOST_HELD_UP: f64 = 0.6;
/// Any shorter delay is left to the slack in [`Budget::rekey_ms`]. It is one of a histogram's bounds.
const STALL_MS: f64 = 50.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Ok,
    /// Worth mending, but no rekey need miss for it.
    Note,
    /// Rekeys may be late or refused, or that could not be ruled out.
    Risk,
}

#[derive(Clone, Debug, Serialize)]
pub struct Check {
    pub verdict: Verdict,
    /// What was looked at.
    pub name: String,
    pub found: String,
    /// Empty if nothing need be done.
    pub step: String,
}

impl Check {
    pub fn ok(name: impl Into<String>, found: impl Into<String>) -> Self {
        Self { verdict: Verdict::Ok, name: name.into(), found: found.into(), step: String::new() }
    }

    /// Gives it this verdict if it `is_so`, unless it has a worse one.
    pub fn or(self, verdict: Verdict, is_so: bool, step: impl Into<String>) -> Self {
        if is_so && verdict > self.verdict { Self { verdict, step: step.into(), ..self } } else { self }
    }
}

/// What a site's calls have to reckon with, in milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    pub sync: f64,
    /// The round trip to its standby or recorder, and the sync there.
    pub backing: f64,
    /// Of every wake.
    pub lateness: f64,
}

impl Budget {
    /// A rekey between two such sites, at its unluckiest.
    pub fn rekey_ms(self) -> f64 {
        let commit = self.sync.max(self.backing);
        2.0 * (commit + commit.min(LONGEST_STAGGER_MS)) + WAKES_PER_REKEY * self.lateness
    }

    pub fn check(self, name: impl Into<String>, step: impl Into<String>) -> Check {
        let found = format!("a rekey may take {} of its {PROMISE_MS} ms", ms(self.rekey_ms()));
        Check::ok(name, found).or(Verdict::Risk, self.rekey_ms() > PROMISE_MS, step)
    }
}

/// How late a machine has woken, over a period.
///
/// A machine that queues for a core is late again at each wake. One that stalls runs freely in between, so a rekey meets
/// one stall at most, however often they come.
#[derive(Clone, Copy)]
pub struct Wakes<'a> {
    pub times: &'a Histogram,
    pub period_ms: f64,
}

impl Wakes<'_> {
    /// For [`Budget::lateness`].
    pub fn lateness_ms(self) -> f64 {
        if self.is_crowded() { self.times.slow_mean_ms() } else { self.times.prompt_mean_ms() }
    }

    fn is_crowded(self) -> bool {
        let Self { times, period_ms } = self;
        times.is_lasting()
            && (WAKES_PER_REKEY * times.slow_count() as f64 >= times.count() as f64
                || times.slow_ms > MOST_HELD_UP * period_ms)
    }

    /// The length that this many of its stalls have reached, as nearly as the buckets tell.
    fn stall_ms(self, count: u64) -> Option<f64> {
        let reached = |bound: &f64| *bound >= STALL_MS && self.times.count_over(*bound) >= count;
        let bucket = BOUNDS_MS.iter().rposition(reached)?;
        let has_longest = BOUNDS_MS.get(bucket + 1).is_none_or(|end| self.times.longest_ms <= *end);
        Some(if has_longest { self.times.longest_ms } else { BOUNDS_MS[bucket] })
    }

    /// Stalls that would make a rekey late are a risk. Any host may have one, so the first is only a note.
    pub fn stalls_verdict(self, budget: Budget) -> Verdict {
        // A crowded machine's budget has its delays already, and one that is overdrawn has a check of its own.
        let rest = Some(budget.rekey_ms()).filter(|ms| *ms <= PROMISE_MS && budget.lateness <= SLOW_MS);
        let is_late = |count| self.stall_ms(count).is_some_and(|ms| ms + rest.unwrap_or(0.0) >= PROMISE_MS);
        match (is_late(2), is_late(1)) {
            (true, _) => Verdict::Risk,
            (false, true) => Verdict::Note,
            (false, false) => Verdict::Ok,
        }
    }

    /// Such as `2 of over 50 ms in 12 s, the longest of 251 ms`.
    pub fn stalls_in_words(self) -> String {
        let (count, period_s) = (self.times.count_over(STALL_MS), self.period_ms / 1000.0);
        match count {
            0 => format!("none of over {STALL_MS} ms in {period_s:.0} s"),
            _ => format!(
                "{count} of over {STALL_MS} ms in {period_s:.0} s, the longest of {}",
                ms(self.times.longest_ms)
            ),
        }
    }
}

/// What mends a machine that runs late or stalls.
pub const FREE_ITS_CORES: &str =
    "Give it cores of its own: look for a CPU limit, a busy neighbour, swap or a host that pauses it.";

/// With its unit.
pub fn ms(ms: f64) -> String {
    if ms < 10.0 { format!("{ms:.1} ms") } else { format!("{ms:.0} ms") }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{Note, Ok, Risk};
    use super::*;

    /// The verdicts on rekeys and on stalls, after 12 s of turns of 2 ms. `late` is given each turn's start and end.
    fn verdicts(sync: f64, late: impl Fn(u64, u64) -> u64) -> [Verdict; 2] {
        let (mut times, mut second, mut now) = (Histogram::default(), Histogram::default(), 1);
        while now < 12_000 {
            let (began, late) = (now, late(now, now + 2));
            second.record(late as f64 + 0.1);
            now += 2 + late;
            if now / 1000 > began / 1000 {
                second.end_second();
                times += &std::mem::take(&mut second);
            }
        }
        let wakes = Wakes { times: &times, period_ms: now as f64 };
        let budget = Budget { sync, backing: sync, lateness: wakes.lateness_ms() };
        [budget.check("", "").verdict, wakes.stalls_verdict(budget)]
    }

    fn stopped(sync: f64, for_ms: u64, each_ms: u64) -> [Verdict; 2] {
        verdicts(sync, |from, until| if until / each_ms > from / each_ms { for_ms } else { 0 })
    }

    /// W2274
    #[test]
    fn a_rekey_meets_one_stall_however_often_they_come() {
        for (for_ms, each_ms) in [(30, 100), (50, 100), (150, 400), (150, 1000), (190, 5000)] {
            assert_eq!(stopped(1.0, for_ms, each_ms), [Ok, Ok], "{for_ms} in {each_ms}");
        }
        for (for_ms, each_ms) in [(210, 1000), (250, 5000), (300, 2000), (700, 4000)] {
            assert_eq!(stopped(1.0, for_ms, each_ms), [Ok, Risk], "{for_ms} in {each_ms}");
        }
    }

    #[test]
    fn a_stall_adds_to_the_commits() {
        assert_eq!(
            [10.0, 20.0, 100.0].map(|sync| stopped(sync, 150, 1000)),
            [[Ok, Ok], [Ok, Risk], [Risk, Ok]]
        );
    }

    #[test]
    fn one_long_stall_is_a_note_and_lends_no_length_to_shorter_ones() {
        assert_eq!(stopped(1.0, 900, 7000), [Ok, Note]);
        let late = |from: u64, until: u64| match until / 1000 {
            second if second == from / 1000 => 0,
            3 => 900,
            _ => 150,
        };
        assert_eq!(verdicts(1.0, late), [Ok, Note]);
    }

    #[test]
    fn a_machine_that_queues_for_a_core_or_seldom_runs_is_late_at_each_wake() {
        assert_eq!([10, 30, 40].map(|ms| verdicts(1.0, |_, _| ms)), [[Ok, Ok], [Ok, Ok], [Risk, Ok]]);
        assert_eq!(stopped(1.0, 80, 100), [Risk, Ok]);
    }
}
