//! Remembers which of a device's keys have been taken, since it may serve one again after a crash.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::NodeId;
use crate::env::Env;
use crate::journal::{Pending, Record};

/// This many recent blocks are remembered, each by up to this many of its keys.
const REMEMBERED_BLOCKS: u8 = 64;
const REMEMBERED_KEYS: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct SpentBlock {
    /// Counts the link's blocks, so that the oldest slot is the next to be overwritten.
    number: u64,
    fingerprints: BTreeSet<u64>,
}

pub(super) struct SpentKeys {
    peer: NodeId,
    slots: BTreeMap<u8, SpentBlock>,
}

impl SpentKeys {
    pub fn new(peer: NodeId) -> Self {
        Self { peer, slots: BTreeMap::new() }
    }

    pub fn load(&mut self, slot: u8, block: SpentBlock) {
        self.slots.insert(slot, block);
    }

    pub fn erase(&self, env: &mut Env) {
        for &slot in self.slots.keys() {
            env.journal.delete(Record::Intake { peer: self.peer, slot });
        }
    }

    /// Records these keys as spent, unless one of them already is.
    pub fn record(&mut self, env: &mut Env, ids: &[Uuid]) -> Option<Pending> {
        if self.has_repeat(ids) {
            return None;
        }
        let number = self.slots.values().map(|block| block.number.wrapping_add(1)).max().unwrap_or(0);
        let slot = (number % u64::from(REMEMBERED_BLOCKS)) as u8;
        let fingerprints = ids.iter().take(REMEMBERED_KEYS).map(fingerprint).collect();
        let block = SpentBlock { number, fingerprints };
        env.journal.put(Record::Intake { peer: self.peer, slot }, &block);
        self.slots.insert(slot, block);
        Some(env.journal.once_durable(()))
    }

    fn has_repeat(&self, ids: &[Uuid]) -> bool {
        let distinct: BTreeSet<u64> = ids.iter().map(fingerprint).collect();
        distinct.len() < ids.len()
            || self.slots.values().any(|block| !block.fingerprints.is_disjoint(&distinct))
    }
}

fn fingerprint(id: &Uuid) -> u64 {
    let (high, low) = id.as_u64_pair();
    high.rotate_left(32) ^ low
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::{Config, Now};

    #[test]
    fn a_key_that_the_device_serves_again_is_not_taken_again() {
        let (id, peer) = (NodeId(0), NodeId(1));
        let config =
            Config { id, topology: Default::default(), witnesses: vec![], limits: Default::default() };
        let rng = Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0));
        let mut env = Env::new(config, rng, Now { micros: 0, unix_ms: 0 });
        let mut spent = SpentKeys::new(peer);
        let mut takes = |ids: &[u128]| {
            let ids: Vec<_> = ids.iter().copied().map(Uuid::from_u128).collect();
            spent.record(&mut env, &ids).is_some()
        };
        assert!(takes(&[1, 2]));
        assert!(!takes(&[3, 3]), "twice in one block");
        assert!((1..REMEMBERED_BLOCKS).all(|block| takes(&[100 + u128::from(block)])));
        assert!(!takes(&[4, 2]), "in the oldest block that is remembered");
    }
}
