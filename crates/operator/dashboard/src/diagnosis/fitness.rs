//! Whether each site of a running network can keep the 200 ms, whether or not it has calls just now.

use std::collections::BTreeMap;

use keybraid_history::timings::{Budget, Check, Verdict};

use super::{Cause, Duty, Finding, Site};
use crate::{NodeState, Overview};

impl Site<'_> {
    pub fn fitness(&self) -> Check {
        let (parts, causes) = (self.parts(), self.causes(&BTreeMap::new()));
        let most = |is_it: &dyn Fn(Cause, Duty) -> bool| {
            parts
                .iter()
                .filter(|it| is_it(it.cause, it.duty))
                .map(|it| it.times.usual_ms())
                .fold(0.0, f64::max)
        };
        let backing =
            |duty| most(&|a, b| (a, b) == (Cause::Line, duty)) + most(&|a, b| (a, b) == (Cause::Disk, duty));
        let budget = Budget {
            sync: most(&|cause, duty| (cause, duty) == (Cause::Disk, Duty::Active)),
            backing: backing(Duty::Standby).max(backing(Duty::Recorder)),
            lateness: most(&|cause, _| cause == Cause::Cpu),
        };
        let slowest = parts.iter().max_by(|a, b| a.times.usual_ms().total_cmp(&b.times.usual_ms()));
        let named = if causes.is_empty() {
            Vec::from_iter(slowest.map(|it| it.finding(self.name)))
        } else {
            causes.clone()
        };
        let step = in_words(&named);
        budget.check(self.name, &step).or(Verdict::Note, !causes.is_empty(), step)
    }
}

fn in_words(findings: &[Finding]) -> String {
    Vec::from_iter(findings.iter().map(|it| format!("{} {}", it.what, it.step))).join(" ")
}

impl Overview {
    /// One for each site, and one for each other thing that is wrong.
    pub fn checks(&self) -> Vec<Check> {
        let mut checks = Vec::new();
        for node in
            self.nodes.iter().filter(|it| it.state != NodeState::Retired && it.applications != Some(0))
        {
            let slow = Vec::from_iter(self.slow.iter().filter(|it| it.site == node.name).cloned());
            checks.push(match &node.fitness {
                Some(check) => check.clone().or(Verdict::Note, !slow.is_empty(), in_words(&slow)),
                None => Check::ok(&node.name, "not timed").or(
                    Verdict::Risk,
                    true,
                    "Start or upgrade it, or reach it from here.",
                ),
            });
        }
        for want in &self.going_without.wants {
            checks.push(Check::ok(&want.who, want.why).or(
                Verdict::Risk,
                true,
                "`keybraid explain` says why a pair is refused.",
            ));
        }
        for trouble in &self.troubles {
            let is_risk = [
                "unreachable",
                "out-of-sight",
                "catching-up",
                "no-cover",
                "no-active",
                "no-witnesses",
                "shortage",
            ];
            let verdict = if is_risk.contains(&&*trouble.kind) { Verdict::Risk } else { Verdict::Note };
            checks.push(Check::ok(trouble.about.join(" - "), &trouble.kind).or(
                verdict,
                true,
                trouble.advice.join("`"),
            ));
        }
        checks
    }
}
