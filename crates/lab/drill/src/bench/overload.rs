//! The cases that ask for more than the nodes' cores can give, and what each must still achieve.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use keybraid_check::{Outcome, Rekey, read_history};
use keybraid_core::Priority;
use keybraid_model::{Disk, Fault, FaultKind, Scenario, Target, Traffic};
use serde::Serialize;
use serde_json::Value;

const PAIRS: u32 = 6000;
/// These ask throughout. The others make the peak.
const STEADY_PAIRS: u32 = PAIRS / 4;
const CRITICAL_PAIRS: u32 = 200;
/// The time before a peak, and after it.
const CALM_S: f64 = 5.0;
const NORMAL_WITHIN_S: f64 = 2.0;
const RECONNECTED_WITHIN_S: f64 = 5.0;
/// Each application holds several connections in a storm, and open files are limited.
const STORM_PAIRS: u32 = PAIRS / 2;
const STORM_PAUSE_S: f64 = 2.0;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pressure {
    /// 80% of capacity throughout.
    NearCapacity,
    /// Half of capacity, then twice, then half. `kills` ends the masters' active machine in the middle.
    Peak { kills: bool },
    /// Each pair rekeys once a second. Both applications of half of them reconnect at one instant.
    Reconnect,
    /// A third of capacity, from hasty clients. Both sites pause, so every call comes to need a handshake.
    Storm,
}

#[derive(Default, Serialize)]
pub(super) struct Verdict {
    capacity: f64,
    /// During the pressure, over capacity.
    served_share: f64,
    /// From the end of the pressure until the last miss fell due.
    normal_after_s: f64,
    critical_missed: u64,
    unmet: Vec<String>,
}

impl Pressure {
    fn span(self, duration_s: f64) -> Range<f64> {
        let calm_s = CALM_S.min(duration_s / 4.0);
        match self {
            Self::NearCapacity => 0.0..duration_s,
            Self::Peak { .. } => calm_s..duration_s - calm_s,
            Self::Reconnect => calm_s..calm_s,
            Self::Storm => calm_s..calm_s + STORM_PAUSE_S,
        }
    }

    /// Replaces the traffic of a scenario that has one entry.
    pub fn apply(self, scenario: &mut Scenario, capacity: f64) {
        let Range { start, end } = self.span(scenario.duration_s);
        let rekey_hz = match self {
            Self::NearCapacity => 0.8 * capacity / f64::from(PAIRS),
            Self::Peak { .. } => 2.0 * capacity / f64::from(PAIRS),
            Self::Reconnect => 1.0,
            Self::Storm => capacity / 3.0 / f64::from(STORM_PAIRS),
        };
        let usual = Traffic { rekey_hz, ..scenario.traffic[0] };
        let mut rest = Traffic { pairs: PAIRS - STEADY_PAIRS, ..usual };
        if let Self::Peak { kills } = self {
            (rest.start_s, rest.stop_s) = (start, Some(end));
            let kind = FaultKind::NodeKill { node: usual.from, disk: Disk::Kept, machine: Target::Active };
            scenario.faults.extend(kills.then(|| Fault { at_s: start.midpoint(end), for_s: None, kind }));
        }
        if self == Self::Storm {
            rest.pairs = STORM_PAIRS - STEADY_PAIRS;
            let pause = |node| FaultKind::NodePause { node, machine: Target::Both };
            let pause = |node| Fault { at_s: start, for_s: Some(end - start), kind: pause(node) };
            scenario.faults.extend([usual.from, usual.to].map(pause));
        }
        scenario.traffic = vec![
            Traffic { pairs: CRITICAL_PAIRS, priority: Priority::Critical, ..usual },
            Traffic { pairs: STEADY_PAIRS - CRITICAL_PAIRS, ..usual },
            rest,
        ];
    }

    pub fn drill_options(self, duration_s: f64) -> Option<String> {
        match self {
            Self::Reconnect => Some(format!("--reconnect-at={}", self.span(duration_s).start)),
            Self::Storm => Some("--hasty=0.25".into()),
            _ => None,
        }
    }

    pub fn judge(self, capacity: f64, report: &Value, history: &Path) -> Result<Verdict> {
        let mut rekeys = Vec::new();
        read_history(File::open(history)?, |rekey, _| {
            rekeys.push(rekey);
            Ok(())
        })?;
        let number = |pointer| report.pointer(pointer).and_then(Value::as_f64).context(pointer);
        let mut verdict = self.judge_rekeys(capacity, number("/duration_s")?, &rekeys);
        // A kill or a rush of handshakes holds up some calls, and those cases ask only that it is soon over.
        if matches!(self, Self::NearCapacity | Self::Peak { kills: false }) {
            let slow = number("/generator/calls/slow")? / number("/generator/calls/made")?;
            verdict.require(slow <= 0.001, format!("{:.2}% of calls took over 200 ms", 100.0 * slow));
            let causes = report["generator"]["causes"].as_object().context("the report has no causes")?;
            for (cause, count) in causes {
                let is_right = cause == "enc_keys: 503 overloaded";
                verdict.require(is_right, format!("{} times {cause}", count["rekeys"]));
            }
        }
        Ok(verdict)
    }

    fn judge_rekeys(self, capacity: f64, duration_s: f64, rekeys: &[Rekey]) -> Verdict {
        let span = self.span(duration_s);
        let (served, missed): (Vec<&Rekey>, Vec<_>) =
            rekeys.iter().partition(|rekey| rekey.outcome == Outcome::Served);
        let served = served.iter().filter(|rekey| span.contains(&rekey.due_s)).count() as f64;
        let count = |is_counted: &dyn Fn(&Rekey) -> bool| missed.iter().filter(|it| is_counted(it)).count();
        let mut verdict = Verdict {
            capacity,
            served_share: if span.is_empty() { 0.0 } else { served / (span.end - span.start) / capacity },
            normal_after_s: missed.iter().map(|rekey| rekey.due_s - span.end).fold(0.0, f64::max),
            critical_missed: count(&|rekey| rekey.pair < CRITICAL_PAIRS) as u64,
            unmet: Vec::new(),
        };
        let Verdict { served_share, normal_after_s, .. } = verdict;
        let early = count(&|rekey| rekey.due_s < span.start - 0.2);
        verdict.require(early == 0, format!("{early} rekeys were missed beforehand"));
        match self {
            Self::NearCapacity => {
                verdict.require(missed.is_empty(), format!("{} rekeys were missed", missed.len()))
            }
            Self::Peak { kills: true } => {
                verdict.require(normal_after_s <= NORMAL_WITHIN_S, "service was slow to return".into())
            }
            Self::Peak { kills: false } => {
                verdict.require(served_share >= 0.5, "under half of capacity was served in time".into());
                verdict.require(normal_after_s <= NORMAL_WITHIN_S, "service was slow to return".into());
                let refused = count(&|it| it.pair < CRITICAL_PAIRS && it.outcome == Outcome::Refused);
                verdict.require(refused == 0, format!("{refused} critical rekeys were refused"));
            }
            Self::Reconnect => {
                let bystanders = count(&|rekey| !crate::load::reconnects(rekey.pair));
                verdict
                    .require(bystanders == 0, format!("{bystanders} rekeys of connected pairs were missed"));
                verdict
                    .require(normal_after_s <= RECONNECTED_WITHIN_S, "pairs were slow to reconnect".into());
            }
            Self::Storm => verdict.require(normal_after_s <= RECONNECTED_WITHIN_S, "the storm lasted".into()),
        }
        verdict
    }
}

impl Verdict {
    fn require(&mut self, holds: bool, otherwise: String) {
        self.unmet.extend((!holds).then_some(otherwise));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 100 rekeys a second for 20 s, by a normal pair that stays connected.
    fn unmet(pressure: Pressure, capacity: f64, refused: Range<f64>) -> Vec<String> {
        let rekey = |due_s| Rekey {
            outcome: if refused.contains(&due_s) { Outcome::Refused } else { Outcome::Served },
            ..Rekey::begun(CRITICAL_PAIRS, due_s)
        };
        let rekeys: Vec<_> = (0..2000).map(|n| rekey(f64::from(n) / 100.0)).collect();
        pressure.judge_rekeys(capacity, 20.0, &rekeys).unmet
    }

    #[test]
    fn each_case_fails_for_its_own_reasons() {
        let peak = Pressure::Peak { kills: false };
        assert!(unmet(peak, 100.0, 12.0..16.0).is_empty());
        assert_eq!(unmet(peak, 200.0, 12.0..16.0), ["under half of capacity was served in time"]);
        assert_eq!(unmet(peak, 100.0, 12.0..18.0), ["service was slow to return"]);
        assert_eq!(unmet(Pressure::NearCapacity, 100.0, 12.0..12.005), ["1 rekeys were missed"]);
        assert_eq!(
            unmet(Pressure::Reconnect, 100.0, 6.0..6.005),
            ["1 rekeys of connected pairs were missed"]
        );
        assert!(unmet(Pressure::Storm, 100.0, 5.0..11.0).is_empty());
        assert_eq!(unmet(Pressure::Storm, 100.0, 5.0..13.0), ["the storm lasted"]);
    }
}
