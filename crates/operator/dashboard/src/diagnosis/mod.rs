//! Why a site is slow. `explain`, `status`, the dashboard and `doctor --dir` all ask here, and work out nothing themselves.
//!
//! A call's stages say what it waited for, but not whose fault that was: a commit rests on two disks and the line between
//! them. So each of those is judged by its own timings, at the machine that has them.

mod fitness;
mod parts;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use keybraid_history::Name;
use keybraid_history::timings::{Histogram, SLOW_MS, Stage, Timings, add_each};
use serde::Serialize;

pub(crate) use parts::{Duty, Part};

/// A stage or a part explains nothing if it has less than this share of the time lost, or of the worst one's seconds.
const MINOR_SHARE: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    Disk,
    /// The ordinary network, between two machines.
    Line,
    Cpu,
    /// Key links.
    Link,
    /// The pair's other site is far, or slow to answer.
    OtherSite,
    Takeover,
    /// A slave asks again before it has read its last reply.
    Caller,
    Quota,
    RateLimit,
    Down,
    Forbidden,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Finding {
    pub cause: Cause,
    /// Whose calls it holds up.
    pub site: String,
    /// A machine, a site or an application, the two ends of a line, or links as `a - b`.
    pub at: Vec<String>,
    /// A sentence with the figures.
    pub what: String,
    pub step: String,
}

impl Cause {
    /// It holds up every pair of its site alike.
    pub(crate) fn is_of_a_part(self) -> bool {
        matches!(self, Self::Disk | Self::Line | Self::Cpu)
    }
}

impl Finding {
    /// For a headline.
    pub(crate) fn summary(&self) -> String {
        let at = self.at.join(" to ");
        match self.cause {
            Cause::Disk => format!("the disk at {at}"),
            Cause::Line => format!("the line from {at}"),
            Cause::Cpu => format!("{at} is short of CPU"),
            Cause::Link => "calls wait for link key".into(),
            Cause::OtherSite => "calls wait for another site".into(),
            _ => self.what.clone(),
        }
    }
}

/// The timings of each machine that has answered, by its name.
pub(crate) type Measured<'a> = BTreeMap<&'a str, &'a Timings>;

pub(crate) struct Site<'a> {
    pub name: &'a str,
    /// Those of its own that have answered.
    pub machines: Vec<(&'a str, &'a Timings)>,
    all: &'a Measured<'a>,
}

impl<'a> Site<'a> {
    pub fn new(name: &'a str, machines: impl IntoIterator<Item = String>, all: &'a Measured<'a>) -> Self {
        let answered = machines.into_iter().filter_map(|machine| all.get_key_value(&*machine));
        Self { name, machines: answered.map(|(machine, timings)| (*machine, *timings)).collect(), all }
    }

    /// The standbys and recorders that its replies have waited for.
    pub fn backers(&self) -> impl Iterator<Item = &'a Name> {
        self.machines.iter().flat_map(|(_, timings)| timings.backed_by.keys())
    }

    /// The served calls of masters, or of slaves.
    pub fn served(&self, is_slave: bool) -> Histogram {
        let mut sum = Histogram::default();
        self.machines.iter().for_each(|(_, timings)| sum += &timings.calls(is_slave).served);
        sum
    }

    /// The milliseconds of its slow calls, by stage.
    pub fn lost(&self, is_slave: bool) -> BTreeMap<Stage, f64> {
        let mut sum = BTreeMap::new();
        self.machines
            .iter()
            .for_each(|(_, timings)| add_each(&mut sum, &timings.calls(is_slave).slow_stages));
        sum
    }

    pub fn has_slow_calls(&self, is_slave: bool) -> bool {
        self.machines
            .iter()
            .map(|(_, it)| it.calls(is_slave))
            .any(|it| it.served.is_lasting() || it.denied.is_lasting())
    }

    /// Whether its slow calls, served or not, have mostly waited for another site's answer.
    pub fn waits_for_others(&self, is_slave: bool) -> bool {
        self.main_stages(&self.lost(is_slave)).iter().any(|it| matches!(it, Stage::Answer | Stage::Peer))
    }

    /// Why it is slow now. Empty if it is not.
    pub fn diagnose(&self) -> Vec<Finding> {
        let mut lost = BTreeMap::new();
        for is_slave in [false, true].into_iter().filter(|it| self.has_slow_calls(*it)) {
            add_each(&mut lost, &self.lost(is_slave));
        }
        // A machine cannot time a call that waits in a socket while it does not run.
        let has_calls = [false, true].into_iter().any(|is_slave| !self.served(is_slave).is_empty());
        match lost.is_empty() && !(has_calls && self.machines.iter().any(|(_, it)| it.wakes.is_lasting())) {
            true => Vec::new(),
            false => self.causes(&lost),
        }
    }

    /// Each part that is slow, whether or not any call has met it, and then whatever else explains `lost`.
    pub fn causes(&self, lost: &BTreeMap<Stage, f64>) -> Vec<Finding> {
        let mut slow = self.parts();
        slow.retain(|part| self.is_at_fault(part));
        slow.sort_by_key(|part| std::cmp::Reverse(part.times.slow_seconds));
        let worst = slow.first().map_or(0, |part| part.times.slow_seconds);
        slow.retain(|part| part.times.slow_seconds as f64 >= MINOR_SHARE * worst as f64);
        let mut found = Vec::from_iter(slow.iter().map(|part| part.finding(self.name)));
        let is_starved = slow.iter().any(|part| part.cause == Cause::Cpu && part.duty != Duty::Recorder);
        for stage in self.main_stages(lost).into_iter().filter(|_| !is_starved) {
            let finding = match stage {
                Stage::Commit | Stage::Disk | Stage::Partner if !slow.is_empty() => None,
                stage => self.blame(stage, MINOR_SHARE * SLOW_MS, |part| part.times.mean_ms()),
            };
            found.extend(finding.filter(|new| found.iter().all(|old| old.cause != new.cause)));
        }
        found
    }

    /// What held up a few calls, when nothing has been slow for long.
    pub fn passing_cause(&self, lost: &BTreeMap<Stage, f64>) -> Option<Finding> {
        let stage = *self.main_stages(lost).first()?;
        self.blame(stage, SLOW_MS, |part| part.times.longest_ms)
    }

    /// The longest first. What a call waited for at the partner counts in place of the partner.
    fn main_stages(&self, lost: &BTreeMap<Stage, f64>) -> Vec<Stage> {
        let (mut lost, total) = (lost.clone(), lost.values().sum::<f64>());
        let passed_on = || self.machines.iter().flat_map(|(_, timings)| &timings.passed_on);
        let all_passed_on: f64 = passed_on().map(|(_, times)| times.slow_ms).sum();
        if let Some(with_partner) = lost.get_mut(&Stage::Partner).filter(|_| all_passed_on > 0.0) {
            let explained = with_partner.min(all_passed_on);
            *with_partner -= explained;
            for (stage, times) in passed_on() {
                *lost.entry(*stage).or_default() += explained * times.slow_ms / all_passed_on;
            }
        }
        let mut stages = Vec::from_iter(lost);
        stages.sort_by(|a, b| b.1.total_cmp(&a.1));
        let is_main = |(rank, (_, ms)): &(usize, (Stage, f64))| *rank == 0 || *ms >= MINOR_SHARE * total;
        stages.into_iter().enumerate().filter(is_main).map(|(_, (stage, _))| stage).collect()
    }

    /// Of the parts that the stage rests on, the one with the highest `score`. One with under `least_ms` explains nothing.
    fn blame(&self, stage: Stage, least_ms: f64, score: impl Fn(&Part) -> f64) -> Option<Finding> {
        let worst = |rests_on: &dyn Fn(&Part) -> bool| {
            let could_be = |part: &Part| rests_on(part) && score(part) >= least_ms;
            self.parts().into_iter().filter(could_be).max_by(|a, b| score(a).total_cmp(&score(b)))
        };
        let site = self.name;
        let (cause, what, step) = match stage {
            Stage::Commit | Stage::Partner => return Some(worst(&|_| true)?.finding(site)),
            Stage::Disk => {
                return Some(
                    worst(&|it| it.cause == Cause::Disk && it.duty != Duty::Recorder)?.finding(site),
                );
            }
            Stage::Queue | Stage::Engine | Stage::Processor | Stage::Reply => {
                let queued = |timings: &Timings| -> f64 {
                    [false, true].iter().filter_map(|it| timings.calls(*it).slow_stages.get(&stage)).sum()
                };
                let (machine, timings) =
                    self.machines.iter().max_by(|a, b| queued(a.1).total_cmp(&queued(b.1)))?;
                return Some(parts::queueing(site, machine, timings));
            }
            Stage::Recovery => (
                Cause::Takeover,
                format!("Calls at {site} waited for keys, or word of them, that another machine may have."),
                "They do after a move, a recovery or a restart. If it goes on, finish any move, and start any machine that is down.",
            ),
            Stage::Takeover | Stage::Witnesses => (
                Cause::Takeover,
                format!("Calls waited while {site} started, changed machines or lacked its witnesses."),
                "If that goes on, start its other machine and its witnesses. Its log says why it changed roles.",
            ),
            Stage::Key => (
                Cause::Link,
                format!("Calls at {site} waited for key to be relayed."),
                "A pair's first calls do. If it goes on, the links are short of key, and `keybraid plan --dir` names the best upgrade.",
            ),
            Stage::Distance => (
                Cause::OtherSite,
                format!("Calls at {site} waited for key or an answer from a far site."),
                "A call for `status` a second ahead has key fetched for the first rekey.",
            ),
            Stage::Answer | Stage::Peer => (
                Cause::OtherSite,
                format!("Calls at {site} waited for another site to answer."),
                "Look at the pair's other site, and at the line to it.",
            ),
            Stage::Evidence => (
                Cause::Caller,
                format!("A slave at {site} asked again for keys whose first reply it may have read."),
                "Give that application a longer timeout, or have it send an Idempotency-Key.",
            ),
        };
        Some(Finding { cause, site: site.into(), at: vec![site.into()], what, step: step.into() })
    }
}
