//! The generator's account of itself: whether it kept up, and what went wrong with its calls.

use std::collections::BTreeMap;
use std::fmt;

use hdrhistogram::Histogram;
use keybraid_check::{LATE_MS, Outcome, Rekey};
use serde::Serialize;

use super::CallReport;

/// A tenth of the time that a rekey is allowed.
const BEHIND_MS: f64 = LATE_MS / 10.0;

#[derive(Clone, Debug, Default, Serialize)]
pub struct GeneratorReport {
    pub threads: usize,
    /// How long after it could have begun a rekey the generator began it. This is part of each wait.
    pub lag_p50_ms: f64,
    pub lag_p999_ms: f64,
    pub lag_max_ms: f64,
    /// Rekeys that began over 20 ms after they could have.
    pub behind: u64,
    /// Of those, the ones that were late or failed.
    pub behind_and_slow: u64,
    pub calls: CallReport,
    /// Why rekeys were refused or failed, whether or not they were excused.
    pub causes: BTreeMap<String, Cause>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cause {
    pub rekeys: u64,
    pub first_s: f64,
    pub last_s: f64,
}

pub(crate) struct Tally {
    lags_us: Histogram<u64>,
    report: GeneratorReport,
}

impl Tally {
    pub fn new() -> Self {
        Self {
            lags_us: Histogram::new(2).expect("2 digits is a valid precision"),
            report: GeneratorReport::default(),
        }
    }

    pub fn add(&mut self, rekey: &Rekey, lag_ms: f64, cause: Option<String>) {
        self.lags_us += (lag_ms * 1e3) as u64;
        if lag_ms > BEHIND_MS {
            self.report.behind += 1;
            self.report.behind_and_slow +=
                u64::from(matches!(rekey.outcome, Outcome::Late | Outcome::Failed));
        }
        if let Some(cause) = cause {
            let first = Cause { rekeys: 0, first_s: rekey.due_s, last_s: rekey.due_s };
            let cause = self.report.causes.entry(cause).or_insert(first);
            (cause.rekeys, cause.last_s) = (cause.rekeys + 1, rekey.due_s);
        }
    }

    pub fn finish(self, threads: usize) -> GeneratorReport {
        let [lag_p50_ms, lag_p999_ms, lag_max_ms] =
            [0.5, 0.999, 1.0].map(|quantile| self.lags_us.value_at_quantile(quantile) as f64 / 1e3);
        GeneratorReport { threads, lag_p50_ms, lag_p999_ms, lag_max_ms, ..self.report }
    }
}

impl GeneratorReport {
    pub(crate) fn warning(&self) -> Option<String> {
        let Self { behind, behind_and_slow, lag_max_ms, .. } = self;
        (*behind > 0).then(|| {
            format!(
                "The load generator itself fell behind, for want of a core: it began {behind} rekeys over \
                 {BEHIND_MS} ms late (at worst {lag_max_ms:.0} ms), and {behind_and_slow} of those were late or failed."
            )
        })
    }
}

impl fmt::Display for GeneratorReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lag_p50_ms, lag_p999_ms, lag_max_ms, .. } = self;
        writeln!(
            f,
            "Generator     its part of a wait: p50 {lag_p50_ms:.1} ms, p99.9 {lag_p999_ms:.1} ms, max {lag_max_ms:.1} ms"
        )?;
        if let CallReport { made, slow: slow @ 1.., longest_ms } = self.calls {
            writeln!(
                f,
                "              {slow} of {made} calls took over {LATE_MS} ms, the longest {longest_ms:.0}"
            )?;
        }
        self.causes.iter().try_for_each(|(text, Cause { rekeys, first_s, last_s })| {
            writeln!(f, "              {rekeys} times {text} (from {first_s:.1} s to {last_s:.1} s)")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rekey(outcome: Outcome) -> Rekey {
        Rekey { outcome, wait_ms: 300.0, ..Rekey::begun(0, 1.0) }
    }

    #[test]
    fn only_its_own_lag_makes_the_generator_take_the_blame() {
        let mut slow_cluster = Tally::new();
        slow_cluster.add(&rekey(Outcome::Late), 1.0, None);
        assert_eq!(slow_cluster.finish(1).warning(), None);

        let mut slow_generator = Tally::new();
        slow_generator.add(&rekey(Outcome::Late), 250.0, None);
        slow_generator.add(&rekey(Outcome::Served), 50.0, None);
        let report = slow_generator.finish(1);
        assert_eq!((report.behind, report.behind_and_slow), (2, 1));
        assert!(report.warning().is_some());
    }
}
