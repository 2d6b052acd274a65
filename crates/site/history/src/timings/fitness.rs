//! Whether a machine can keep the 200 ms. `doctor` asks the same of one machine's tests and of a running network.

use serde::Serialize;

pub const PROMISE_MS: f64 = 200.0;
/// A call that has just missed a commit waits for it to end, or on a slow disk this long at most, since commits then overlap.
const LONGEST_STAGGER_MS: f64 = 25.0;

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
    pub lateness: f64,
}

impl Budget {
    /// A rekey between two such sites, at its unluckiest.
    pub fn rekey_ms(self) -> f64 {
        let commit = self.sync.max(self.backing);
        // There are two calls, and a machine wakes for each, for its commit and for its backer's answer.
        2.0 * (commit + commit.min(LONGEST_STAGGER_MS) + 3.0 * self.lateness)
    }

    pub fn check(self, name: impl Into<String>, step: impl Into<String>) -> Check {
        let found = format!("a rekey may take {} of its {PROMISE_MS} ms", ms(self.rekey_ms()));
        Check::ok(name, found).or(Verdict::Risk, self.rekey_ms() > PROMISE_MS, step)
    }
}

/// With its unit.
pub fn ms(ms: f64) -> String {
    if ms < 10.0 { format!("{ms:.1} ms") } else { format!("{ms:.0} ms") }
}
