//! The seeds from [`LOSS_SEEDS`] on, which lose a site under the ordinary applications and judge. It always returns.
//!
//! Most strike it between two steps of a call with a token. Batches are large, slaves slow and masters persistent, and an
//! operator moves applications and changes lifetimes meanwhile. At most one site or machine loses its disks.

use keybraid_core::{AppName, Limits, MILLISECOND, Micros, NodeId, SECOND};
use keybraid_model::Scenario;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::changes::Change;
use super::draw::{Habits, Losses, Trial, draw_network, pick};
use super::feeds;
use super::mishaps::{Mishaps, Planned};
use super::moves::Move;
use crate::world::{Crash, Cut, DiskFate, Fault, Noise, Partition, Which};

pub const LOSS_SEEDS: u64 = 11 << 40;

/// Links have made enough for a few large batches by then.
const FIRST_LOSS: Micros = 10 * SECOND;
const LIFETIMES_S: [u64; 4] = [3, 6, 12, 40];

#[derive(Clone, Debug)]
pub(super) struct Guarded {
    pub site: NodeId,
    /// Its applications' recovery nodes.
    pub refuges: Vec<(AppName, NodeId)>,
    /// When the first pair makes the call that the loss is aimed at.
    pub call_at: Micros,
}

pub(super) fn has(seed: u64) -> bool {
    seed >> 40 == LOSS_SEEDS >> 40
}

struct Story {
    trial: Trial,
    guarded: Guarded,
    ring: Vec<NodeId>,
    rng: ChaCha8Rng,
}

pub(super) fn draw(seed: u64) -> Trial {
    let mut story = Story::new(seed);
    let (lost_at, back_at) = story.lose_site();
    story.add_mishaps(lost_at, back_at);
    story.operate(lost_at, back_at);

    let Story { mut trial, guarded, .. } = story;
    trial.faults.sort_by_key(|planned| planned.at);
    let operations = trial.moves.iter().map(|it| it.at).chain(trial.changes.iter().map(|(at, _)| *at));
    trial.healed_at = trial.faults.iter().map(Planned::over_by).chain(operations).fold(0, Micros::max);
    Trial { guarded: Some(guarded), ..trial }
}

impl Story {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut network, ring) = draw_network(&mut rng);
        let share = pick(&mut rng, &[0.0, 0.5, 1.0]);
        network.nodes.iter_mut().for_each(|node| node.standby = rng.random_bool(share));
        let site = ring[0];
        let others = Vec::from_iter(network.node_ids().filter(|node| *node != site));
        let [heir, other_heir, peer] = [(); 3].map(|()| pick(&mut rng, &others));
        let (mut pairs, mut refuges) = (Vec::new(), Vec::new());
        let first = [site, pick(&mut rng, &[site, peer, heir])];
        for ends in [first, [site, peer], [peer, site], [site, site]] {
            let pair = draw_pair(pairs.len(), ends, &ring, &mut rng);
            for (name, home) in [&pair.request.master, &pair.request.slave].into_iter().zip(ends) {
                let node = pick(&mut rng, &[heir, heir, heir, other_heir]);
                refuges.extend((home == site).then(|| (name.clone(), node)));
            }
            pairs.push(pair);
        }
        let usual = Limits::default();
        let trial = Trial {
            scenario: Scenario { seed, ..Scenario::new(network, 0.0) },
            limits: Limits { key_lifetime_s: pick(&mut rng, &[usual.key_lifetime_s, 40, 12]), ..usual },
            pairs,
            has_drill: false,
            slowness: 1,
            faults: Vec::new(),
            moves: Vec::new(),
            changes: Vec::new(),
            ..Trial::draw_losing(rng.random(), Losses::Few)
        };
        let call_at = FIRST_LOSS + rng.random_range(0..2 * SECOND);
        Self { trial, guarded: Guarded { site, refuges, call_at }, ring, rng }
    }

    /// Returns when it is lost, and when all of it is back.
    fn lose_site(&mut self) -> (Micros, Micros) {
        let (Guarded { site, call_at, .. }, rng) = (&self.guarded, &mut self.rng);
        let (site, call_at, has_standby) = (*site, *call_at, self.trial.scenario.network.node(*site).standby);
        // The second range is about when the witnesses lose patience.
        let [least, most] = pick(rng, &[[1000, 3000], [3400, 4100], [4100, 12_000], [4100, 12_000]]);
        let lasts = rng.random_range(least..most) * MILLISECOND;
        let (before, within) = match rng.random_range(0..4) {
            0 if has_standby => (Some((lasts, Fault::Cut(site, Cut::Everyone).at(Which::Standby))), 30),
            1 => {
                let sync_time = rng.random_range(200..300) * MILLISECOND;
                (Some((sync_time, Fault::SlowDisk { node: site, sync_time })), 3000)
            }
            2 => (Some((30 * MILLISECOND, Fault::Noise(Noise { loss: 0.3, ..Noise::default() }))), 30),
            _ => (None, pick(rng, &[3, 30, 1000])),
        };
        let at = call_at + rng.random_range(0..within * MILLISECOND);
        let disk = [DiskFate::Empty, DiskFate::CopyFrom(rng.random_range(SECOND..call_at))];
        let disk = pick(rng, &[DiskFate::Kept, DiskFate::Kept, DiskFate::Kept, disk[0], disk[1]]);
        let kill = Fault::Kill(site, Crash { silent: rng.random(), unsynced_survives: rng.random(), disk });
        let cut = Partition { nodes: vec![site], one_way: rng.random_ratio(1, 4), stalls: rng.random() };
        let fault = match rng.random_range(0..6) {
            0 => Fault::Pause(site),
            1 => Fault::Partition(cut),
            2 if has_standby && matches!(before, Some((_, Fault::At(..)))) => kill.at(Which::Active),
            _ => kill,
        };
        let back_at = at + lasts + pick(rng, &[0, 0, 3 * SECOND]);
        self.trial.faults.extend(before.map(|(lasts, fault)| Planned { at: call_at, lasts, fault }));
        self.trial.faults.push(Planned { at, lasts: back_at - at, fault });
        (at, back_at)
    }

    fn add_mishaps(&mut self, lost_at: Micros, back_at: Micros) {
        let Self { trial, rng, guarded, .. } = self;
        let (network, window) = (&trial.scenario.network, lost_at - SECOND..back_at + SECOND);
        let mut has_bad_machine = trial.faults.iter().any(|it| it.fault.loses_disk_of(guarded.site));
        let share = pick(rng, &[0.0, 0.0, 0.3, 1.0]);
        for mut planned in Mishaps::draw(network, &trial.pairs, window, 1, Losses::Few, rng) {
            let node = planned.fault.node();
            let is_bad = node.is_some_and(|node| planned.fault.loses_disk_of(node));
            // The nodes' parts of one change of the map go together.
            let is_setting = matches!(planned.fault, Fault::Retire { .. });
            if node.is_some_and(|node| network.node(node).standby) && (is_bad || rng.random()) {
                planned.fault = planned.fault.at(pick(rng, &[Which::Active, Which::Standby]));
            }
            if !is_setting && rng.random_bool(share) && !(is_bad && has_bad_machine) {
                has_bad_machine |= is_bad;
                trial.faults.push(planned);
            }
        }
    }

    fn operate(&mut self, lost_at: Micros, back_at: Micros) {
        let Self { trial, rng, guarded: Guarded { site, refuges, .. }, ring } = self;
        if rng.random() {
            let at = back_at + rng.random_range(0..3 * SECOND);
            let home = |(name, _): &(AppName, _)| Move {
                at,
                application: name.clone(),
                first_home: *site,
                to: *site,
            };
            trial.moves.extend(refuges.iter().map(home));
        }
        for _ in 0..pick(rng, &[0, 0, 1, 3]) {
            let Habits { node, request, .. } = &trial.pairs[rng.random_range(0..trial.pairs.len())];
            let (name, first_home) =
                pick(rng, &[(&request.master, *node), (&request.slave, request.slave_node)]);
            let (at, to) = (rng.random_range(lost_at - 2 * SECOND..back_at + SECOND), pick(rng, &ring[1..]));
            trial.moves.push(Move { at, application: name.clone(), first_home, to });
        }
        for _ in 0..pick(rng, &[0, 1, 2]) {
            let at = rng.random_range(lost_at - 2 * SECOND..back_at);
            trial.changes.push((at, Change::SetLifetime(pick(rng, &LIFETIMES_S))));
        }
    }
}

fn draw_pair(index: usize, ends: [NodeId; 2], ring: &[NodeId], rng: &mut ChaCha8Rng) -> Habits {
    let mut pair = feeds::light_pair(index, ring, rng);
    [pair.node, pair.request.slave_node] = ends;
    pair.request.count = if index == 0 { pick(rng, &[1, 3, 128]) } else { pick(rng, &[1, 1, 3]) };
    (pair.request.key_bytes, pair.gap) = match pair.request.count {
        128 => (8, 4 * SECOND),
        _ => (pick(rng, &[16, 32]), 400 * MILLISECOND),
    };
    Habits {
        other_request: pair.request.clone(),
        dawdle: pick(rng, &[0, 1, 5, 20, 20]) * SECOND,
        flakiness: pick(rng, &[0.0, 0.3]),
        sends_idempotency_key: index == 0 || rng.random(),
        ..pair
    }
}
