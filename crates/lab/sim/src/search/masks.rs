//! The seeds from [`MASK_SEEDS`] on, in which nodes renew their masks every second or two.

use std::sync::LazyLock;

use keybraid_core::{NodeId, Tuning};

use super::draw::Trial;
use crate::world::World;

/// Add it to a seed of any other kind.
pub const MASK_SEEDS: u64 = 32 << 40;

pub(super) fn draw(seed: u64) -> Trial {
    static HURRIED: LazyLock<Tuning> = LazyLock::new(|| {
        let mut tuning = Tuning::USUAL;
        tuning.set("mask_s", 1.0).expect("that is in its range");
        tuning
    });
    let mut trial = Trial::draw(seed % MASK_SEEDS);
    trial.limits.tuning = &HURRIED;
    trial
}

pub(super) fn is_any_erased(world: &World, mut nodes: impl Iterator<Item = NodeId>) -> bool {
    nodes.any(|node| world.latest_config(node).own_mask.as_ref().is_some_and(|masks| masks.first() > 0))
}
