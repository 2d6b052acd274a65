//! The seeds from [`LINE_SEEDS`] on, in which lines are far, slow or lossy, and long turns take time.
//!
//! Most have a standing line that the network must recover over. All have worse ones for a while.

use keybraid_core::{MILLISECOND, Micros, NodeId};
use keybraid_model::{Conditions, Place, Target};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{Losses, Trial, pick};
use super::mishaps::Planned;
use super::{roles, standbys};
use crate::world::Fault;

pub const LINE_SEEDS: u64 = 8 << 40;

pub(super) fn draw(seed: u64) -> Trial {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut trials = std::iter::repeat_with(|| Trial::draw_losing(rng.random(), Losses::Few));
    let mut trial = trials.find(|it| it.slowness == 1 && !it.has_drill).expect("there is no end to them");
    trial.scenario.seed = seed;
    if !standbys::of(&trial.scenario.network).is_empty() && rng.random() {
        trial = roles::add_to(trial);
    }
    if rng.random_ratio(3, 4) {
        let place = between_sites(&trial, &mut rng);
        trial.scenario.lines.push(standing(&mut rng).at(place));
    }
    let moments: Vec<Micros> = trial.faults.iter().flat_map(|it| [it.at, it.over_by()]).collect();
    for _ in 0..rng.random_range(1..=3) {
        let lasts = pick(&mut rng, &[300, 1500, 5000]) * MILLISECOND;
        // It is in force as another fault begins or ends.
        let at = pick(&mut rng, &moments).saturating_sub(rng.random_range(0..lasts));
        let machine = pick(&mut rng, &[Target::Active, Target::Standby, Target::Both]);
        let place = match rng.random() {
            true => Place::Interface(busy_node(&trial, &mut rng), machine),
            false => between_sites(&trial, &mut rng),
        };
        trial.faults.push(Planned { at, lasts, fault: Fault::Line(troubled(&mut rng).at(place)) });
        trial.healed_at = trial.healed_at.max(at + lasts);
    }
    trial.faults.sort_by_key(|planned| planned.at);
    trial
}

fn standing(rng: &mut ChaCha8Rng) -> Conditions {
    Conditions {
        round_trip_ms: pick(rng, &[2.0, 20.0, 60.0, 150.0]),
        jitter_ms: pick(rng, &[0.0, 2.0, 10.0]),
        mbit_s: pick(rng, &[None, Some(100.0), Some(10.0)]),
        loss: pick(rng, &[0.0, 0.0, 0.001, 0.01]),
    }
}

fn troubled(rng: &mut ChaCha8Rng) -> Conditions {
    Conditions {
        round_trip_ms: pick(rng, &[0.0, 0.0, 20.0, 80.0, 400.0]),
        jitter_ms: pick(rng, &[0.0, 0.0, 100.0]),
        mbit_s: pick(rng, &[None, None, Some(2.0), Some(0.2)]),
        loss: pick(rng, &[0.0, 0.02, 0.1, 0.4]),
    }
}

fn between_sites(trial: &Trial, rng: &mut ChaCha8Rng) -> Place {
    let node = busy_node(trial, rng);
    match rng.random_range(0..3) {
        0 => Place::Everywhere,
        1 => Place::Sites(vec![node]),
        _ => {
            let (near, far) = trial.scenario.network.node_ids().partition(|it| *it == node || rng.random());
            Place::Between(near, far)
        }
    }
}

/// One end of a pair.
fn busy_node(trial: &Trial, rng: &mut ChaCha8Rng) -> NodeId {
    let pair = &trial.pairs[rng.random_range(0..trial.pairs.len())];
    pick(rng, &[pair.node, pair.request.slave_node])
}
