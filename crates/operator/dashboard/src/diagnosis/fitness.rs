//! Whether each site of a running network can keep the 200 ms, whether or not it has calls just now.

use std::collections::BTreeMap;

use keybraid_history::timings::{Budget, Check, FREE_ITS_CORES, Verdict};

use super::{Cause, Duty, Finding, Part, Site};
use crate::{NodeState, Overview};

impl Site<'_> {
    fn budget(&self) -> Budget {
        let parts = self.parts();
        let usual_ms = |part: &Part| {
            if part.cause == Cause::Cpu { part.wakes().lateness_ms() } else { part.times.usual_ms() }
        };
        let most = |is_it: &dyn Fn(Cause, Duty) -> bool| {
            parts.iter().filter(|it| is_it(it.cause, it.duty)).map(usual_ms).fold(0.0, f64::max)
        };
        let backing =
            |duty| most(&|a, b| (a, b) == (Cause::Line, duty)) + most(&|a, b| (a, b) == (Cause::Disk, duty));
        Budget {
            sync: most(&|cause, duty| (cause, duty) == (Cause::Disk, Duty::Active)),
            backing: backing(Duty::Standby).max(backing(Duty::Recorder)),
            lateness: most(&|cause, _| cause == Cause::Cpu),
        }
    }

    /// One for each machine whose stalls could make its rekeys late.
    pub fn stalls(&self) -> Vec<Check> {
        let budget = self.budget();
        let check = |part: Part| {
            let found = format!("{} has had {}", part.machine, part.wakes().stalls_in_words());
            Check::ok("stalls", found).or(part.wakes().stalls_verdict(budget), true, FREE_ITS_CORES)
        };
        let processors = self.parts().into_iter().filter(|it| it.cause == Cause::Cpu);
        processors.map(check).filter(|it| it.verdict != Verdict::Ok).collect()
    }

    pub fn fitness(&self) -> Check {
        let (parts, causes) = (self.parts(), self.causes(&BTreeMap::new()));
        let slowest = parts.iter().max_by(|a, b| a.times.usual_ms().total_cmp(&b.times.usual_ms()));
        let named = if causes.is_empty() {
            Vec::from_iter(slowest.map(|it| it.finding(self.name)))
        } else {
            causes.clone()
        };
        let step = in_words(&named);
        self.budget().check(self.name, &step).or(Verdict::Note, !causes.is_empty(), step)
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
                "tokens-in-doubt",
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
