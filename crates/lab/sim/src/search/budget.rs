//! The fault budget: any ordinary faults, with one bad machine at a time. A seed that keeps to it has fewer excuses.
//!
//! The seeds from [`BUDGET_SEEDS`] on all keep to it, and aim their bad machines at the first pair.

use std::ops::Range;

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{Losses, Trial, pick};
use super::mishaps::Planned;
use super::{record, standbys};
use crate::seconds;
use crate::world::{Crash, Cut, DiskFate, Fault, Partition, Which};

pub const BUDGET_SEEDS: u64 = 5 << 40;

/// A node with fewer is promised nothing beside a bad machine.
const FEWEST_WITNESSES: usize = 3;

impl Trial {
    /// A machine counts as bad from when it loses its disk or is copied, until the next calm. A site whose applications
    /// have recovery nodes counts as one machine.
    pub(super) fn is_within_budget(&self) -> bool {
        let network = &self.scenario.network;
        let outages = record::planned(&self.faults, &standbys::of(network));
        let bad = Vec::from_iter(self.faults.iter().filter_map(|planned| {
            let node = spoilt_by(&planned.fault)?;
            let machine = match planned.fault {
                _ if !network.node(node).standby => Some(Which::Side(Default::default())),
                Fault::At(which, _) => Some(which),
                _ if self.guarded.as_ref().is_some_and(|it| it.site == node) => Some(Which::Active),
                _ => None,
            };
            Some((node, machine, outages.calm_after(seconds(planned.at))))
        }));
        let is_one_at_a_time = bad.array_windows().all(|[earlier, later]| {
            earlier.2 < later.2 || earlier == later && matches!(later.1, Some(Which::Side(_)))
        });
        is_one_at_a_time
            && bad.iter().all(|(node, machine, _)| machine.is_some() && self.has_witnesses(*node))
    }

    fn has_witnesses(&self, of: NodeId) -> bool {
        let is_enough = |list: &Vec<NodeId>| list.len() >= FEWEST_WITNESSES;
        let leaves_enough = |planned: &Planned| match planned.fault.kind() {
            Fault::Witnesses { node, lists } if *node == of => lists.iter().all(is_enough),
            _ => true,
        };
        is_enough(&self.scenario.network.candidates().witnesses(of)) && self.faults.iter().all(leaves_enough)
    }
}

/// The node to which this gives a bad machine.
fn spoilt_by(fault: &Fault) -> Option<NodeId> {
    fault.node().filter(|node| fault.loses_disk_of(*node) || fault.copies_a_disk())
}

struct Story {
    trial: Trial,
    rng: ChaCha8Rng,
}

/// Keeps some of an ordinary seed's ordinary faults, and has one machine go bad among them.
pub(super) fn draw(seed: u64) -> Trial {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let tell = |_| {
        let mut trial = Trial::draw_losing(rng.random(), Losses::Few);
        (trial.slowness == 1 && !trial.has_drill).then_some(())?;
        let share = pick(&mut rng, &[0.0, 0.3, 1.0]);
        let from = trial.faults.first()?.at.max(3 * SECOND);
        let is_ordinary = |fault: &Fault| spoilt_by(fault).is_none() && !matches!(fault, Fault::Thaw { .. });
        // The machines' parts of one change of settings go together.
        let is_setting =
            |fault: &Fault| matches!(fault.kind(), Fault::Witnesses { .. } | Fault::Retire { .. });
        trial.faults.retain(|it| is_ordinary(&it.fault) && (is_setting(&it.fault) || rng.random_bool(share)));
        (trial.scenario.seed, trial.calls_copies) = (seed, true);
        let story = Story { trial, rng: ChaCha8Rng::from_rng(&mut rng) };
        Some(story.tell(from..from + 2 * SECOND)).filter(Trial::is_within_budget)
    };
    (0..).find_map(tell).expect("there is no end to them")
}

impl Story {
    fn tell(mut self, window: Range<Micros>) -> Trial {
        let Self { trial, rng } = &mut self;
        let pair = &mut trial.pairs[0];
        pair.starts_at = pair.starts_at.min(window.start / 2);
        pair.sends_idempotency_key = rng.random();
        let (node, at) =
            (pick(rng, &[pair.node, pair.node, pair.request.slave_node]), rng.random_range(window));
        let which = pick(rng, &[Which::Active, Which::Active, Which::Standby]);
        match rng.random() {
            true => self.rival(node, which, at),
            false => self.lost_disk(node, which, at),
        }
        let mut trial = self.trial;
        trial.faults.sort_by_key(|planned| planned.at);
        trial.healed_at = trial.faults.iter().map(Planned::over_by).fold(trial.healed_at, Micros::max);
        trial
    }

    /// A copy takes the place of a machine that is cut off, and perhaps asleep at first. Applications call both.
    fn rival(&mut self, node: NodeId, which: Which, at: Micros) {
        let (lasts, copy_is_left) = (self.rng.random_range(SECOND..5 * SECOND), self.rng.random());
        self.plan(at, lasts, Fault::SecondCopy { node, copy_is_left }.at(which));
        let cut_for = self.rng.random_range(lasts / 2..lasts + SECOND);
        self.plan(at, cut_for, Fault::Cut(node, Cut::OriginalFromEveryone).at(which));
        if self.rng.random_ratio(1, 3) {
            self.plan(at + 1, lasts / 2, Fault::Pause(node).at(which));
        }
    }

    /// The machine's last moments may not have reached the others, and it may come back to find few of them.
    fn lost_disk(&mut self, node: NodeId, which: Which, at: Micros) {
        let age = pick(&mut self.rng, &[50 * MILLISECOND, SECOND, at]);
        let copy = DiskFate::CopyFrom(at - self.rng.random_range(1..=age));
        let disk = pick(&mut self.rng, &[copy, copy, DiskFate::Empty]);
        let (lasts, silent) = (pick(&mut self.rng, &[5, 100, 1000]) * MILLISECOND, self.rng.random());
        self.plan(at, lasts, Fault::Kill(node, Crash { disk, silent, ..Crash::default() }).at(which));
        for from in [at - SECOND, at] {
            let mut others = self.trial.scenario.network.candidates().witnesses(node);
            let other = pick(&mut self.rng, &others);
            others.retain(|_| self.rng.random());
            let fault = match self.rng.random_range(0..4) {
                0 => Fault::Partition(Partition::of(others)),
                1 => Fault::SlowDisk { node: other, sync_time: 400 * MILLISECOND },
                2 => Fault::Kill(other, Crash::default()),
                _ => continue,
            };
            self.plan(from, lasts + SECOND, fault);
        }
    }

    fn plan(&mut self, at: Micros, lasts: Micros, fault: Fault) {
        // A fault of one machine is taken to have spared another.
        let is_lone = fault.node().is_some_and(|node| !self.trial.scenario.network.node(node).standby);
        let fault = if is_lone { fault.kind().clone() } else { fault };
        self.trial.faults.push(Planned { at, lasts, fault });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONE: NodeId = NodeId(0);
    const PAIRED: NodeId = NodeId(1);

    fn emptied(node: NodeId) -> Fault {
        Fault::Kill(node, Crash { disk: DiskFate::Empty, ..Crash::default() })
    }

    /// Each fault begins at its second, and lasts for one.
    fn is_within_budget(faults: impl IntoIterator<Item = (u64, Fault)>) -> bool {
        let mut trial = Trial::draw(0);
        let nodes = trial.scenario.network.nodes.iter_mut().enumerate();
        nodes.for_each(|(index, node)| node.standby = index == PAIRED.index());
        let planned = faults.into_iter().map(|(at, fault)| Planned { at: at * SECOND, lasts: SECOND, fault });
        trial.faults = planned.collect();
        trial.is_within_budget()
    }

    #[test]
    fn one_machine_may_go_bad_again_and_again_and_another_after_a_calm() {
        assert!(is_within_budget([(1, emptied(LONE)), (3, emptied(LONE)), (3, Fault::Pause(PAIRED))]));
        assert!(is_within_budget([(1, emptied(LONE)), (12, emptied(PAIRED).at(Which::Active))]));
    }

    #[test]
    fn two_bad_machines_with_no_calm_between_are_too_many() {
        let copy = Fault::SecondCopy { node: PAIRED, copy_is_left: false }.at(Which::Active);
        assert!(!is_within_budget([(1, emptied(PAIRED))]));
        assert!(!is_within_budget([(1, copy.clone()), (3, copy.clone())]));
        assert!(!is_within_budget([(1, emptied(LONE)), (8, Fault::Pause(LONE)), (12, copy)]));
    }
}
