//! The load generator alone, against a cluster that something else runs.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use keybraid_check::{Options, RekeyCounts};
use keybraid_cluster::LoadKit;
use keybraid_model::{Pair, Scenario};

use crate::clock::{Clock, unix_now_s};
use crate::journal::Journal;
use crate::load::{COLLECTION_PATIENCE_S, Generator};
use crate::recorder::{RECORD_PERIOD_S, Recorder};
use crate::{Conduct, DrillReport};

/// Between the last connection and time 0, when no start is given.
const SETTLE_S: f64 = 1.0;

/// Which of a scenario's pairs one generator plays.
#[derive(Clone, Debug)]
pub struct Shard {
    /// Only pairs whose master is at one of these nodes. Empty means all.
    pub masters_at: Vec<String>,
    /// Of those, every `count`th pair, starting with number `index`.
    pub index: usize,
    pub count: usize,
}

impl Shard {
    fn pairs(&self, scenario: &Scenario) -> Result<Vec<Pair>> {
        let find = |name: &String| {
            scenario.network.node_id(name).with_context(|| format!("there is no node named {name:?}"))
        };
        let nodes = self.masters_at.iter().map(find).collect::<Result<std::collections::HashSet<_>>>()?;
        let pairs =
            scenario.pairs().into_iter().filter(|pair| nodes.is_empty() || nodes.contains(&pair.from));
        Ok(pairs.skip(self.index).step_by(self.count).collect())
    }
}

/// Plays a shard of the pairs, with time 0 at `start_unix_s` or else once they have connected. It
/// injects no fault: the scenario's say only what is excused.
pub async fn play(
    scenario: &Scenario,
    kit: LoadKit,
    shard: &Shard,
    conduct: Conduct,
    start_unix_s: Option<f64>,
    history: Option<&Path>,
    mut progress: impl FnMut(f64, &RekeyCounts),
) -> Result<DrillReport> {
    let ahead_s = start_unix_s.map_or(0.0, |start_s| start_s - unix_now_s());
    ensure!(ahead_s >= 0.0, "the start was {:.1} s ago", -ahead_s);
    // One shard cannot tell what is shed, which depends on all the traffic.
    let mut recorder = Recorder::new(scenario, Options { wire: false, solve: false }, history)?;
    let journal = Journal::default();
    let mut generator =
        Generator::new(&scenario.network, &shard.pairs(scenario)?, &kit, conduct, journal.clone())?;
    drop(kit);
    generator.connect().await?.into_iter().for_each(|trouble| recorder.checker.note(trouble));

    let clock = Clock::starting_at_unix(start_unix_s.unwrap_or(unix_now_s() + SETTLE_S));
    if let late_s @ 0.0.. = clock.now_s() {
        recorder.checker.note(format!("The applications finished connecting {late_s:.1} s after the start."));
    }
    generator.start(clock, scenario.duration_s);
    loop {
        let is_over = generator.is_idle() || clock.now_s() > scenario.duration_s + COLLECTION_PATIENCE_S;
        recorder.record(clock, journal.take());
        progress(clock.now_s(), recorder.checker.counts());
        if is_over {
            return recorder.finish(clock.now_s(), generator.threads(), generator.calls(), None);
        }
        clock.reach(clock.now_s() + RECORD_PERIOD_S).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_hold_each_pair_once() {
        let scenario = Scenario::load("steady").unwrap();
        let shard = |shard| {
            Shard { masters_at: vec!["s01".into(), "s15".into()], index: shard, count: 7 }
                .pairs(&scenario)
                .unwrap()
        };
        let mut shared: Vec<_> = (0..7).flat_map(shard).collect();
        shared.sort_by_key(|pair| pair.index);
        let is_chosen =
            |pair: &Pair| ["s01", "s15"].contains(&scenario.network.node(pair.from).name.as_str());
        assert_eq!(shared, scenario.pairs().into_iter().filter(is_chosen).collect::<Vec<_>>());
    }
}
