//! The seeds from [`SLOW_DISK_SEEDS`] on, in which every disk is slow enough for its commits to overlap.

use keybraid_core::{MILLISECOND, Micros, SECOND};

use super::draw::{MIXED_SEEDS, Trial, pick};
use super::{BUDGET_SEEDS, LINE_SEEDS, ROLE_SEEDS, SITE_SEEDS, VIEW_SEEDS};

pub const SLOW_DISK_SEEDS: u64 = 10 << 40;
const SYNC_MS: [u64; 4] = [15, 25, 50, 60];

pub(super) fn has(seed: u64) -> bool {
    seed >> 40 == SLOW_DISK_SEEDS >> 40
}

pub(super) fn draw(seed: u64) -> Trial {
    let kind =
        [0, ROLE_SEEDS, MIXED_SEEDS, BUDGET_SEEDS, LINE_SEEDS, VIEW_SEEDS, SITE_SEEDS][seed as usize % 7];
    let mut trial = Trial::draw(kind + seed - SLOW_DISK_SEEDS);
    trial.sync_time = pick(&mut trial.rng, &SYNC_MS) * MILLISECOND;
    trial
}

/// A takeover takes more syncs than a rekey has time for. So a pair that misses one must finish another within this long.
pub(super) fn outage_limit(trial: &Trial) -> Option<Micros> {
    (trial.sync_time >= SYNC_MS[0] * MILLISECOND).then_some(SECOND / 2 + 15 * trial.sync_time)
}
