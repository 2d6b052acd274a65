//! The seeds from [`SETTINGS_SEEDS`] on, in which a lost disk brings back the settings of its day.
//!
//! The operator changes something shortly before each such loss, so that those differ from today's.

use keybraid_core::{MILLISECOND, Micros, NodeId, SECOND, Side};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::changes::Change;
use super::draw::{Losses, Trial, pick};
use super::mishaps::Planned;
use super::{roles, standbys, witnesses};
use crate::world::{Crash, DiskFate, Fault, Which};

pub const SETTINGS_SEEDS: u64 = 4 << 40;

/// Some are shorter than a slave may dawdle, and some longer.
const LIFETIMES_S: [u64; 5] = [2, 3, 6, 12, 30];

struct Story {
    trial: Trial,
    rng: ChaCha8Rng,
}

pub(super) fn draw(seed: u64) -> Trial {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let losses = pick(&mut rng, &[Losses::Few, Losses::Any]);
    let mut trials = std::iter::repeat_with(|| Trial::draw_losing(rng.random(), losses));
    let mut trial = trials.find(|it| it.slowness == 1 && !it.has_drill).expect("there is no end to them");
    (trial.scenario.seed, trial.limits.key_lifetime_s) = (seed, pick(&mut rng, &LIFETIMES_S));

    let mut story = Story { trial, rng };
    story.lose_a_disk();
    story.trial = roles::add_to(witnesses::add_to(story.trial));
    story.change_before_each_loss();
    story.finish()
}

impl Story {
    /// At the first pair's source or destination, while its slave leaves keys waiting. The clock may be wrong meanwhile.
    fn lose_a_disk(&mut self) {
        let Self { trial, rng } = self;
        let pair = &mut trial.pairs[0];
        pair.dawdle = pick(rng, &[2, 7, 15]) * SECOND;
        let node = pick(rng, &[pair.node, pair.node, pair.request.slave_node]);
        let at = pair.starts_at + rng.random_range(SECOND..8 * SECOND);
        let disk = DiskFate::CopyFrom(at - rng.random_range(1..at.min(8 * SECOND)));
        let disk = pick(rng, &[disk, disk, DiskFate::Empty]);
        let lasts = pick(rng, &[20, 300, 2000]) * MILLISECOND;
        let kill = Fault::Kill(node, Crash { disk, silent: rng.random(), ..Crash::default() });
        let spares_standby = trial.scenario.network.node(node).standby && rng.random();
        let fault = if spares_standby { kill.at(Which::Side(Side::First)) } else { kill };
        trial.faults.push(Planned { at, lasts, fault });
        if rng.random_ratio(1, 3) {
            let by_ms = pick(rng, &[1_500, 600_000, 200_000_000]) * pick(rng, &[-1, 1]);
            let (at, lasts) = pick(rng, &[(at - SECOND / 2, SECOND / 2), (at, lasts + SECOND)]);
            trial.faults.push(Planned { at, lasts, fault: Fault::ClockJump { node, by_ms } });
        }
    }

    fn change_before_each_loss(&mut self) {
        let losses = self.trial.faults.iter().filter_map(|it| match *it.fault.kind() {
            Fault::Kill(node, crash) | Fault::KillAtWrite { node, crash, .. } => match crash.disk {
                DiskFate::Kept => None,
                DiskFate::CopyFrom(day) => Some((node, day, it.at, it.over_by())),
                DiskFate::Empty => Some((node, it.at.saturating_sub(5 * SECOND), it.at, it.over_by())),
            },
            _ => None,
        });
        // The witnesses whose maps are current are what stops a machine that knows of no standby, so only one site has such a map.
        let site = self.trial.pairs[0].node;
        let loses_standby = standbys::of(&self.trial.scenario.network).contains(&site) && self.rng.random();
        let mut last_loss = None;
        for (node, day, at, back_at) in Vec::from_iter(losses) {
            if last_loss.replace(at) != Some(at) {
                (0..self.rng.random_range(1..=3)).for_each(|_| self.change(node, day, at + SECOND));
            }
            let caught_up_at = back_at + pick(&mut self.rng, &[1, 30, 300, 2000, 8000]) * MILLISECOND;
            let fault = |has_old_map| Fault::OldSettings { node, has_old_map };
            let old_map = (loses_standby && node == site).then(|| fault(true).at(Which::Side(Side::First)));
            for fault in [fault(false)].into_iter().chain(old_map) {
                self.trial.faults.push(Planned { at: at - 1, lasts: caught_up_at - at + 1, fault });
            }
        }
    }

    fn change(&mut self, node: NodeId, from: Micros, to: Micros) {
        let Self { trial, rng } = self;
        // An arbiter has no link of its own.
        let link =
            trial.scenario.network.topology().neighbours(node).choose(rng).map_or(0, |(_, link)| *link);
        let request = &trial.pairs[rng.random_range(0..trial.pairs.len())].request;
        // A master that leaves a fast clock finds its own gone back, which matters only if many disks are lost.
        let loses_disk = |node: &NodeId| trial.faults.iter().any(|it| it.fault.loses_disk_of(*node));
        let may_lose_order =
            !trial.moves.is_empty() && trial.scenario.network.node_ids().filter(loses_disk).count() > 1;
        let change = match rng.random_range(0..8) {
            0..=3 => Change::SetLifetime(pick(rng, &LIFETIMES_S)),
            4 => Change::ReplaceDevices { link, by: to },
            5 => Change::RenumberDevices { link },
            6 => Change::Revoke(pick(rng, &[&request.master, &request.slave]).clone()),
            _ if may_lose_order => return,
            _ => Change::AdvanceClock { node, by_ms: pick(rng, &[1_500, 600_000, 200_000_000]) },
        };
        trial.changes.push((rng.random_range(from..to), change));
    }

    fn finish(self) -> Trial {
        let mut trial = self.trial;
        trial.faults.sort_by_key(|planned| planned.at);
        let ends = trial.faults.iter().map(Planned::over_by).chain(trial.changes.iter().map(|(at, _)| *at));
        trial.healed_at = ends.fold(trial.healed_at, Micros::max);
        for (_, change) in &mut trial.changes {
            if let Change::ReplaceDevices { by, .. } = change {
                *by = trial.healed_at;
            }
        }
        trial
    }
}
