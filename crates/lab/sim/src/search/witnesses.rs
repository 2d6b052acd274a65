//! The seeds from [`WITNESS_SEEDS`] on, which aim at witnesses and restores.
//!
//! Their ordinary faults lose any disk at any time, and restores bring back the settings of their day. Half of them
//! tell a story instead.

use keybraid_core::{Limits, MILLISECOND, Micros, NodeId, SECOND};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{Trial, pick};
use super::feeds;
use super::mishaps::Planned;
use crate::world::{Crash, DiskFate, Fault, Partition};

pub const WITNESS_SEEDS: u64 = 2 << 40;

struct Story {
    trial: Trial,
    rng: ChaCha8Rng,
}

pub(super) fn redraw(trial: Trial) -> Trial {
    let mut story = Story::new(trial);
    match story.rng.random_range(0..6) {
        0 | 1 => story.change_and_restore(),
        2 => story.sleeper(),
        _ => story.add_to_the_faults(),
    }
    story.finish()
}

pub(super) fn add_to(trial: Trial) -> Trial {
    let mut story = Story::new(trial);
    story.add_to_the_faults();
    story.finish()
}

impl Story {
    fn new(trial: Trial) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(trial.scenario.seed);
        rng.set_stream(10);
        Self { trial, rng }
    }

    fn finish(self) -> Trial {
        let mut trial = self.trial;
        trial.faults.sort_by_key(|planned| planned.at);
        trial.healed_at = trial.faults.iter().map(Planned::over_by).max().unwrap_or(0).max(trial.healed_at);
        trial
    }

    /// Witnesses change while their node is down, and an old disk comes with the first list.
    fn add_to_the_faults(&mut self) {
        let kills = self.trial.faults.iter().filter_map(|it| match *it.fault.kind() {
            Fault::Kill(node, crash) if !self.trial.has_drill || it.at > feeds::DRILL.end => {
                Some((it.at, node, crash.disk))
            }
            _ => None,
        });
        for (at, node, disk) in Vec::from_iter(kills) {
            if matches!(disk, DiskFate::CopyFrom(_)) && self.rng.random() {
                self.give(at + 1, node, self.trial.scenario.network.candidates().witnesses(node));
            } else if self.rng.random_ratio(1, 5) {
                let list = self.new_list(node, &[]);
                self.give(at + 1, node, list);
            }
        }
        // A start that has lost every record, and whose clock has gone back, has the same inputs as an earlier one.
        let faults = &self.trial.faults;
        let losers = self.trial.scenario.network.node_ids();
        let losers =
            Vec::from_iter(losers.filter(|node| faults.iter().any(|it| it.fault.loses_disk_of(*node))));
        let is_forgetful = |node: &NodeId| {
            let changes =
                |it: &Planned| matches!(it.fault.kind(), Fault::Witnesses { node: of, .. } if of == node);
            losers.contains(node) && (losers.len() > 1 || faults.iter().any(changes))
        };
        let forgetful = Vec::from_iter(losers.iter().copied().filter(is_forgetful));
        let leaves_no_order = |it: &Planned| matches!(it.fault.kind(), Fault::ClockJump { node, .. } if forgetful.contains(node));
        self.trial.faults.retain(|it| !leaves_no_order(it));
    }

    /// A link's leader gets new witnesses, and spends its reserve. Both ends then go back to their backups.
    fn change_and_restore(&mut self) {
        let (ends @ [leader, follower], dry_at) = self.begin_afresh();
        let old = self.trial.scenario.network.candidates().witnesses(leader);
        let new = self.new_list(leader, &[follower]);
        let changed_at = dry_at + SECOND + self.rng.random_range(0..SECOND);
        if self.rng.random() {
            for node in ends {
                self.plan(changed_at - SECOND / 10, SECOND / 5, Fault::Kill(node, Crash::default()));
            }
        }
        self.give(changed_at, leader, new.clone());
        self.plan(changed_at + SECOND / 2, 1, Fault::Thaw { discard: false });
        let within = pick(&mut self.rng, &[1, 10 * MILLISECOND, SECOND]);
        let disk = DiskFate::CopyFrom(changed_at - 1 + self.rng.random_range(0..within));
        let at = changed_at + self.rng.random_range(3 * SECOND..5 * SECOND);
        ends.into_iter().for_each(|node| self.restore(at, node, disk));
        let list = if self.rng.random_ratio(3, 4) { old } else { new };
        self.give(at + 1, leader, list);
        self.plan(dry_at, at + 4 * SECOND - dry_at, Fault::DevicesDown);
    }

    /// One end of a link sleeps while a copy of it spends the reserve, and wakes when all others have been restored.
    fn sleeper(&mut self) {
        self.trial.scenario.network.nodes.iter_mut().for_each(|node| node.standby = false);
        let (ends, dry_at) = self.begin_afresh();
        let sleeper = pick(&mut self.rng, &ends);
        let others = Vec::from_iter(self.trial.scenario.network.node_ids().filter(|node| *node != sleeper));
        let (asleep_at, lasts) = (dry_at + SECOND, self.rng.random_range(3 * SECOND..5 * SECOND));
        self.plan(asleep_at, lasts + 2, Fault::Pause(sleeper));
        self.plan(asleep_at + 1, lasts, Fault::SecondCopy { node: sleeper, copy_is_left: false });
        // The word that it was replaced is lost.
        let deaf = Partition { one_way: true, ..Partition::of(others.clone()) };
        self.plan(asleep_at, 300 * MILLISECOND, Fault::Partition(deaf));
        others
            .into_iter()
            .for_each(|node| self.restore(asleep_at + lasts, node, DiskFate::CopyFrom(asleep_at)));
        self.plan(dry_at, lasts + 5 * SECOND, Fault::DevicesDown);
    }

    /// Adds a pair that draws heavily on one link. Returns its leader and follower, and when their reserve has grown.
    fn begin_afresh(&mut self) -> ([NodeId; 2], Micros) {
        let Self { trial, rng } = self;
        let dry_at = pick(rng, &[6, 10]) * SECOND;
        let link = pick(rng, trial.scenario.network.topology().links()).ends;
        let mut pair = feeds::light_pair(trial.pairs.len(), &[link.leader, link.follower], rng);
        (pair.request.key_bytes, pair.starts_at) = (512, dry_at);
        pair.other_request = pair.request.clone();
        trial.pairs.iter_mut().for_each(|pair| pair.starts_at = pair.starts_at.min(dry_at));
        trial.pairs.push(pair);
        (trial.faults, trial.moves, trial.changes, trial.healed_at) = Default::default();
        (trial.has_drill, trial.slowness, trial.limits) = (false, 1, Limits::default());
        ([link.leader, link.follower], dry_at)
    }

    /// Mostly of nodes that are no witnesses of `node` yet, or are `preferred`.
    fn new_list(&mut self, node: NodeId, preferred: &[NodeId]) -> Vec<NodeId> {
        let network = &self.trial.scenario.network;
        let old = network.candidates().witnesses(node);
        let mut new = Vec::from_iter(network.node_ids().filter(|other| *other != node));
        new.shuffle(&mut self.rng);
        new.sort_by_key(|other| old.contains(other) && !preferred.contains(other));
        new.truncate(pick(&mut self.rng, &[1, 1, 2, 3]));
        new
    }

    fn give(&mut self, at: Micros, node: NodeId, list: Vec<NodeId>) {
        self.plan(at, 1, Fault::Witnesses { node, lists: [list.clone(), list] });
    }

    fn restore(&mut self, at: Micros, node: NodeId, disk: DiskFate) {
        self.plan(at, 100 * MILLISECOND, Fault::Kill(node, Crash { disk, ..Crash::default() }));
    }

    fn plan(&mut self, at: Micros, lasts: Micros, fault: Fault) {
        self.trial.faults.push(Planned { at, lasts, fault });
    }
}
