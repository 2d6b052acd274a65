//! Independent random streams from one seed, so that no draw depends on the order of the others.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub(crate) enum Purpose {
    LinkPhase,
    LinkRate,
    RequestPhase,
    Lines,
    Jitter,
}

pub(crate) fn stream(seed: u64, purpose: Purpose, item: u64, step: u64) -> ChaCha8Rng {
    let mut key = [0; 32];
    key.copy_from_slice([seed, purpose as u64, item, step].map(u64::to_le_bytes).as_flattened());
    ChaCha8Rng::from_seed(key)
}
