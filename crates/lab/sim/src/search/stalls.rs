//! The seeds from [`STALL_SEEDS`] on, in which a machine fails while a standby is stalled, or just after that.

use std::sync::LazyLock;

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND, Tuning};
use rand::Rng;

use super::draw::{MIXED_SEEDS, Trial, pick};
use super::feeds::{self, DRILL};
use super::roles::{SETTLES_WITHIN, Story};
use super::standbys;
use crate::world::{Crash, Cut, Fault, Which};

pub const STALL_SEEDS: u64 = 13 << 40;

/// A standby that has been given up is a member again this long after its stall.
const REJOINS_WITHIN: Micros = 100 * MILLISECOND;

/// A call that needs a new key costs a site its heir. With these, even a young network has keys ready throughout a stall.
static STOCKED: LazyLock<Tuning> = LazyLock::new(|| {
    let mut tuning = Tuning::USUAL;
    for (name, value) in [("headroom_s", 0.0), ("low_stock_s", 6.0)] {
        tuning.set(name, value).expect("it is in range");
    }
    tuning
});

pub(super) fn has(seed: u64) -> bool {
    seed >> 40 == STALL_SEEDS >> 40
}

pub(super) fn draw(seed: u64) -> Trial {
    let kind = seed % 3;
    let mut trial = Trial::draw(seed - STALL_SEEDS + if kind == 0 { MIXED_SEEDS } else { 0 });
    trial.scenario.seed = seed;
    let mut story = Story::new(trial);
    match kind {
        0 => story.stall_before_the_faults(),
        1 => story.stall_under_load(),
        _ => story.stall_that_must_be_survived(),
    }
    story.finish()
}

impl Story {
    /// Whatever strikes a site or any other node may find a standby stalled.
    fn stall_before_the_faults(&mut self) {
        let paired = standbys::of(&self.trial.scenario.network);
        let from = if self.trial.has_drill { DRILL.end + SECOND } else { SECOND };
        let struck = self.trial.faults.iter().filter(|it| it.at > from).map(|it| (it.fault.node(), it.at));
        for (node, at) in Vec::from_iter(struck) {
            let site = node.filter(|it| paired.contains(it)).unwrap_or(pick(&mut self.rng, &paired));
            let lasts = self.stall_time();
            let (began, stall) = (at - self.rng.random_range(0..lasts), self.stall(site));
            self.plan(began, lasts, stall);
        }
    }

    /// Both ends of a pair lose their active machines in stalls, over and over. Every key must be kept.
    fn stall_under_load(&mut self) {
        self.begin_afresh();
        let sites = [self.site, self.trial.pairs[0].request.slave_node];
        self.trial.scenario.network.nodes[sites[1].index()].standby = true;
        let ends = if self.rng.random() { [sites[0]; 2] } else { sites };
        for (index, ends) in [ends, sites].into_iter().enumerate() {
            let mut pair = feeds::light_pair(self.trial.pairs.len(), &ends, &mut self.rng);
            (pair.gap, pair.dawdle) = (20 * MILLISECOND, pick(&mut self.rng, &[0, SECOND, 7 * SECOND]));
            (pair.sends_idempotency_key, pair.flakiness) = (self.rng.random(), 0.1 * index as f64);
            self.trial.pairs.push(pair);
        }
        self.trial.must_keep_keys = true;
        for round in 0..3 {
            let (at, lasts) = (6 * SECOND + round * 4 * SECOND, self.stall_time());
            let fails_at = at + self.rng.random_range(0..lasts + 20 * MILLISECOND);
            for site in &sites[..if sites[0] == sites[1] { 1 } else { self.rng.random_range(1..=2) }] {
                let (stall, failure) = (self.stall(*site), self.failure(*site));
                self.plan(at, lasts, stall);
                self.plan(fails_at, 2 * SECOND, failure.at(Which::Active));
            }
        }
    }

    /// A covered site must serve for as long as either machine is away.
    fn stall_that_must_be_survived(&mut self) {
        self.begin_afresh();
        let Self { trial, site, rng } = self;
        trial.pairs.iter_mut().for_each(|pair| pair.starts_at = DRILL.end);
        let neighbour = pick(rng, trial.scenario.network.topology().neighbours(*site)).0;
        for _ in 0..2 {
            let mut pair = feeds::light_pair(trial.pairs.len(), &[*site, neighbour], rng);
            pair.sends_idempotency_key = rng.random();
            trial.pairs.push(pair);
        }
        let (site, lasts) = (self.site, self.stall_time());
        let at = DRILL.start + 2 * SECOND + self.rng.random_range(0..SECOND);
        let after = pick(&mut self.rng, &[1, 5 * MILLISECOND, 3 * REJOINS_WITHIN]);
        let fails_at = match self.rng.random() {
            true => at + self.rng.random_range(0..lasts),
            false => at + lasts + self.rng.random_range(0..after),
        };
        if fails_at < at + lasts + REJOINS_WITHIN {
            self.trial.limits.tuning = &STOCKED;
        }
        let (stall, failure) = (self.stall(site), self.failure(site));
        let which = pick(&mut self.rng, &[Which::Active, Which::Active, Which::Active, Which::Standby]);
        self.plan(at, lasts, stall);
        self.plan(fails_at, DRILL.end - SECOND - fails_at, failure.at(which));
        let serves_from = fails_at.max(at + lasts) + SETTLES_WITHIN;
        (self.trial.has_drill, self.trial.must_serve) = (true, serves_from..DRILL.end - SECOND);
    }

    fn stall_time(&mut self) -> Micros {
        let most = pick(&mut self.rng, &[100, 300, 1000]) * MILLISECOND;
        self.rng.random_range(40 * MILLISECOND..most)
    }

    fn stall(&mut self, site: NodeId) -> Fault {
        match self.rng.random_range(0..4) {
            0 | 1 => Fault::Pause(site).at(Which::Standby),
            2 => Fault::Cut(site, Cut::Everyone).at(Which::Standby),
            _ => Fault::Cut(site, Cut::Partner),
        }
    }

    fn failure(&mut self, site: NodeId) -> Fault {
        let crash =
            Crash { silent: self.rng.random(), unsynced_survives: self.rng.random(), ..Crash::default() };
        match self.rng.random_range(0..6) {
            0 | 1 => Fault::Kill(site, crash),
            2 => Fault::Pause(site),
            3 => Fault::Cut(site, Cut::Everyone),
            _ => self.unfitness(site),
        }
    }
}
