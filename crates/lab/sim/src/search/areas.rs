//! The seeds from [`AREA_SEEDS`] on, whose maps are divided into areas, small as they are.

use keybraid_model::Scenario;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draw::{MIXED_SEEDS, Trial, pick};
use super::{LINE_SEEDS, ROLE_SEEDS};

pub const AREA_SEEDS: u64 = 9 << 40;

pub(super) fn has(seed: u64) -> bool {
    seed >> 40 == AREA_SEEDS >> 40
}

pub(super) fn draw(seed: u64) -> Trial {
    let kind = [0, ROLE_SEEDS, 0, MIXED_SEEDS, 0, LINE_SEEDS, 0][seed as usize % 7];
    let mut trial = Trial::draw(kind + seed - AREA_SEEDS);
    trial.scenario.seed = seed;
    trial
}

/// By node, its area. Some links join their ends' areas, so one failure often splits an area.
pub(super) fn of(scenario: &Scenario) -> Option<Vec<u16>> {
    let mut rng = has(scenario.seed).then(|| ChaCha8Rng::seed_from_u64(!scenario.seed))?;
    let mut areas = Vec::from_iter(scenario.network.node_ids().map(|node| node.0));
    let chance = pick(&mut rng, &[0.4, 0.6, 0.8]);
    for link in scenario.network.links.iter().filter(|_| rng.random_bool(chance)) {
        let ends @ [kept, merged] = link.ends.map(|end| areas[end.index()]);
        if areas.iter().any(|area| !ends.contains(area)) {
            areas.iter_mut().filter(|area| **area == merged).for_each(|area| *area = kept);
        }
    }
    Some(areas)
}
