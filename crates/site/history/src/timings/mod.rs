//! How long things have taken at one machine. [`Timings`] add up, so one form serves for a second, a day or a whole run.

mod fitness;
mod histogram;
mod recent;
mod stages;

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{Millis, Name, Span};
pub use fitness::{Budget, Check, FREE_ITS_CORES, PROMISE_MS, Verdict, Wakes, ms};
pub use histogram::{BOUNDS_MS, Counts, Histogram, LASTING_S, SLOW_MS, add_counts, quantile_ms};
pub use recent::Recent;
pub use stages::{Stage, Stages};

/// `POST` a [`Question`]: the machine's [`Timings`]. An auditor may call it.
pub const TIMINGS_PATH: &str = "/admin/v1/timings";
/// The name under which round trips to all but a machine's partner and witnesses are added up.
pub const OTHER_MACHINES: &str = "*";
/// A period keeps the slow calls of so many pairs: those that have lost most time.
pub const MAX_SLOW_PAIRS: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    pub period: Span,
    /// The master and the slave whose slow calls are wanted.
    pub pair: Option<[Name; 2]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Timings {
    /// By the machine's clock. `None` if it has measured nothing.
    pub span: Option<Span>,
    /// The calls that applications made at this machine.
    pub enc_keys: Calls,
    pub dec_keys: Calls,
    /// What the calls waited for that its partner passed on.
    pub passed_on: BTreeMap<Stage, Histogram>,
    /// Each commit, from its first write until it is durable.
    pub syncs: Histogram,
    /// How long after its timer the engine ran.
    pub wakes: Histogram,
    /// By the other machine's name.
    pub round_trips: BTreeMap<Name, Histogram>,
    /// What the whole process has used.
    pub cpu_ms: f64,
    /// How long it ran its node.
    pub active_ms: Millis,
    /// How long each machine was its standby or recorder meanwhile.
    pub backed_by: BTreeMap<Name, Millis>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slow_pairs: Vec<SlowPair>,
    /// More pairs had slow calls than there was room for.
    pub has_unlisted_pairs: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Calls {
    pub served: Histogram,
    /// Those that reached the engine, and got no keys.
    pub denied: Histogram,
    /// Of both. A call counts in each stage in which it spent any time.
    pub stages: BTreeMap<Stage, Histogram>,
    /// The milliseconds of the slow calls together.
    pub slow_stages: BTreeMap<Stage, f64>,
}

/// One side of a pair's slow calls.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowPair {
    /// The master and the slave.
    pub names: [Name; 2],
    pub is_slave: bool,
    pub calls: u64,
    /// In how many seconds those ended.
    pub seconds: u64,
    pub longest_ms: f64,
    /// Their milliseconds together.
    pub stages: BTreeMap<Stage, f64>,
}

impl SlowPair {
    pub fn sum_ms(&self) -> f64 {
        self.stages.values().sum()
    }
}

impl Timings {
    pub fn calls(&self, is_slave: bool) -> &Calls {
        if is_slave { &self.dec_keys } else { &self.enc_keys }
    }

    pub fn record_call(&mut self, names: &[Name; 2], is_slave: bool, is_served: bool, stages: &Stages) {
        let (calls, total_ms) =
            (if is_slave { &mut self.dec_keys } else { &mut self.enc_keys }, stages.total_ms());
        if is_served { &mut calls.served } else { &mut calls.denied }.record(total_ms);
        stages.iter().for_each(|(stage, ms)| calls.stages.entry(stage).or_default().record(ms));
        if total_ms <= SLOW_MS {
            return;
        }
        stages.iter().for_each(|(stage, ms)| *calls.slow_stages.entry(stage).or_default() += ms);
        let known = self.slow_pairs.iter().position(|it| it.is_slave == is_slave && it.names == *names);
        let pair = match known {
            Some(known) => &mut self.slow_pairs[known],
            None if self.slow_pairs.len() >= MAX_SLOW_PAIRS => return self.has_unlisted_pairs = true,
            None => {
                let (names, stages) = (names.clone(), BTreeMap::new());
                self.slow_pairs.push_mut(SlowPair {
                    names,
                    is_slave,
                    calls: 0,
                    seconds: 1,
                    longest_ms: 0.0,
                    stages,
                })
            }
        };
        (pair.calls, pair.longest_ms) = (pair.calls + 1, pair.longest_ms.max(total_ms));
        stages.iter().for_each(|(stage, ms)| *pair.stages.entry(stage).or_default() += ms);
    }

    /// All that it holds is of this one second, or of one stall.
    pub fn end_second(&mut self, span: Span) {
        self.span = Some(span);
        let calls = [&mut self.enc_keys, &mut self.dec_keys]
            .into_iter()
            .flat_map(|it| [&mut it.served, &mut it.denied].into_iter().chain(it.stages.values_mut()));
        calls
            .chain([&mut self.syncs])
            .chain(self.passed_on.values_mut())
            .chain(self.round_trips.values_mut())
            .for_each(Histogram::end_second);
        self.wakes.end_second_of_wakes();
    }

    /// Adds all of `other` but its slow pairs.
    pub fn add_figures(&mut self, other: &Self) {
        if let Some(span) = other.span {
            self.span.get_or_insert(span).cover(span);
        }
        self.enc_keys += &other.enc_keys;
        self.dec_keys += &other.dec_keys;
        add_each(&mut self.passed_on, &other.passed_on);
        self.syncs += &other.syncs;
        self.wakes += &other.wakes;
        add_each(&mut self.round_trips, &other.round_trips);
        self.has_unlisted_pairs |= other.has_unlisted_pairs;
        self.cpu_ms += other.cpu_ms;
        self.active_ms += other.active_ms;
        add_each(&mut self.backed_by, &other.backed_by);
    }

    pub fn add_slow_pairs<'a>(&mut self, more: impl IntoIterator<Item = &'a SlowPair>) {
        let pairs = &mut self.slow_pairs;
        pairs.extend(more.into_iter().cloned());
        pairs.sort_by(|a, b| (&a.names, a.is_slave).cmp(&(&b.names, b.is_slave)));
        pairs.dedup_by(|next, last| {
            let is_same = (&next.names, next.is_slave) == (&last.names, last.is_slave);
            if is_same {
                (last.calls, last.longest_ms) =
                    (last.calls + next.calls, last.longest_ms.max(next.longest_ms));
                last.seconds += next.seconds;
                add_each(&mut last.stages, &next.stages);
            }
            is_same
        });
        pairs.sort_by(|a, b| b.sum_ms().total_cmp(&a.sum_ms()));
        self.has_unlisted_pairs |= pairs.len() > MAX_SLOW_PAIRS;
        pairs.truncate(MAX_SLOW_PAIRS);
        pairs.shrink_to_fit();
    }
}

impl AddAssign<&Self> for Calls {
    fn add_assign(&mut self, other: &Self) {
        self.served += &other.served;
        self.denied += &other.denied;
        add_each(&mut self.stages, &other.stages);
        add_each(&mut self.slow_stages, &other.slow_stages);
    }
}

pub fn add_each<K: Clone + Ord, V: Default + for<'a> AddAssign<&'a V>>(
    sums: &mut BTreeMap<K, V>,
    more: &BTreeMap<K, V>,
) {
    more.iter().for_each(|(key, value)| *sums.entry(key.clone()).or_default() += value);
}
