//! Remembers the ID of every key taken from a link's devices, since a device may serve one again.
//!
//! Each device has a window of its own. An ID leaves it only once the keys taken since then number
//! [`GENERATION_IDS`] and would also fill the device's store, or once the window is at its budget.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::block::Block;
use crate::journal::{self, Journal, Record};
use crate::planted::{self, Bug};
use crate::{DeviceKey, NodeId, canonical_id};

/// IDs are forgotten this many at a time. Each takes 8 bytes, in memory and on disk.
const GENERATION_IDS: usize = 1 << 14;
/// The budget: about a million IDs, or 8 MiB, whatever a device claims to hold.
const MAX_FULL_GENERATIONS: usize = 64;
/// Small blocks share a record, which is written again until it holds this many IDs.
const PAGE_IDS: usize = 32;

#[derive(Default, Serialize, Deserialize)]
struct Page {
    fingerprints: Vec<u64>,
    key_bytes: u64,
    store_bytes: u64,
}

#[derive(Default)]
struct Generation {
    fingerprints: Vec<u64>,
    /// They are sorted when one is next looked for. To do so for each page would make a start slow.
    is_sorted: bool,
    key_bytes: u64,
    pages: u32,
}

#[derive(Default)]
struct Window {
    generations: BTreeMap<u64, Generation>,
    /// The newest generation's last page, unless that is full or from an earlier run.
    open_page: Page,
    /// The most that the device has ever said that it holds.
    store_bytes: u64,
}

/// Release 0.1.0 kept 64 of these. They count until device 0 first forgets anything.
#[derive(Deserialize)]
struct OldBlock {
    _number: u64,
    folded_uuids: BTreeSet<u64>,
}

pub(crate) struct SpentKeys {
    peer: NodeId,
    /// By the device's number.
    windows: BTreeMap<u8, Window>,
    old_slots: Vec<u8>,
    old_folded_uuids: BTreeSet<u64>,
}

impl SpentKeys {
    pub fn new(peer: NodeId) -> Self {
        Self { peer, windows: BTreeMap::new(), old_slots: Vec::new(), old_folded_uuids: BTreeSet::new() }
    }

    pub fn load(&mut self, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Intake { slot, .. } => {
                self.old_folded_uuids.extend(journal::decode::<OldBlock>(value)?.folded_uuids);
                self.old_slots.push(slot);
            }
            Record::Taken { device, generation, page, .. } => {
                let Page { fingerprints, key_bytes, store_bytes } = journal::decode(value)?;
                let window = self.windows.entry(device).or_default();
                window.store_bytes = window.store_bytes.max(store_bytes);
                // No run writes such numbers, and they would leave no room to count on or to erase.
                let is_sound = generation < u64::MAX / 2 && (page as usize) < GENERATION_IDS;
                let generation = window.generations.entry(is_sound.then_some(generation)?).or_default();
                generation.add(&fingerprints, key_bytes);
                generation.pages = generation.pages.max(page + 1);
            }
            _ => return None,
        }
        Some(())
    }

    /// Drops each key that has been taken before, or that comes twice.
    pub(super) fn drop_repeats(&mut self, device: u8, keys: &mut Vec<DeviceKey>) {
        let mut seen = BTreeSet::new();
        keys.retain(|key| self.if_fresh(device, &key.id).is_some_and(|id| seen.insert(id)));
    }

    /// Writes the block's keys down as spent, unless one of them already is.
    #[must_use]
    pub(super) fn record(&mut self, journal: &mut Journal, block: &Block) -> bool {
        let (peer, device, ids) = (self.peer, block.offer.device, &block.offer.device_ids);
        let fresh = BTreeSet::from_iter(ids.iter().filter_map(|id| self.if_fresh(device, id)));
        if fresh.len() < ids.len() {
            return false;
        }
        let remembered = if planted::has(Bug::ForgetDeviceKeys) { 4 } else { usize::MAX };
        let fresh: Vec<_> = fresh.into_iter().take(remembered).collect();
        let window = self.windows.entry(device).or_default();
        window.store_bytes = window.store_bytes.max(block.offer.store_bytes);
        let (generation, page) = window.add(&fresh, block.bytes.len() as u64);
        journal.put(Record::Taken { peer, device, generation, page }, &window.open_page);
        if window.open_page.fingerprints.len() >= PAGE_IDS {
            window.open_page = Page::default();
        }
        if let Some((generation, Generation { pages, .. })) = window.forget_oldest() {
            (0..pages).for_each(|page| journal.delete(Record::Taken { peer, device, generation, page }));
            if device == 0 {
                self.old_slots.drain(..).for_each(|slot| journal.delete(Record::Intake { peer, slot }));
                self.old_folded_uuids.clear();
            }
        }
        true
    }

    /// The ID's fingerprint, unless it has been taken. Two that collide cost a key, never safety.
    fn if_fresh(&mut self, device: u8, id: &str) -> Option<u64> {
        let digest = Sha256::digest(canonical_id(id));
        let fingerprint = u64::from_le_bytes(std::array::from_fn(|index| digest[index]));
        let window = self.windows.get_mut(&device);
        let is_taken = window.is_some_and(|all| all.generations.values_mut().any(|one| one.has(fingerprint)));
        let was_taken =
            |(high, low): (u64, u64)| self.old_folded_uuids.contains(&(high.rotate_left(32) ^ low));
        let is_old = device == 0 && Uuid::try_parse(id).is_ok_and(|uuid| was_taken(uuid.as_u64_pair()));
        (!is_taken && !is_old).then_some(fingerprint)
    }
}

impl Window {
    /// Returns the generation and the number of the open page, which has them now.
    fn add(&mut self, fingerprints: &[u64], key_bytes: u64) -> (u64, u32) {
        let number = match self.generations.last_key_value() {
            Some((&last, newest)) if !newest.is_full() => last,
            full => {
                self.open_page = Page::default();
                full.map_or(0, |(last, _)| last + 1)
            }
        };
        let generation = self.generations.entry(number).or_default();
        generation.add(fingerprints, key_bytes);
        generation.pages += u32::from(self.open_page.fingerprints.is_empty());
        self.open_page.fingerprints.extend(fingerprints);
        self.open_page.key_bytes += key_bytes;
        self.open_page.store_bytes = self.store_bytes;
        (number, generation.pages - 1)
    }

    /// Removes the oldest generation, if the later ones make a whole window without it.
    fn forget_oldest(&mut self) -> Option<(u64, Generation)> {
        let later = || self.generations.values().skip(1);
        let full = later().filter(|one| one.is_full()).count();
        let covers_store = later().map(|one| one.key_bytes).fold(0, u64::saturating_add) >= self.store_bytes;
        let is_due = full >= if covers_store { 1 } else { MAX_FULL_GENERATIONS };
        is_due.then(|| self.generations.pop_first())?
    }
}

impl Generation {
    fn is_full(&self) -> bool {
        self.fingerprints.len() >= GENERATION_IDS
    }

    fn has(&mut self, fingerprint: u64) -> bool {
        if !std::mem::replace(&mut self.is_sorted, true) {
            // This sort finds the part that is in order already, and merges the rest into it.
            self.fingerprints.sort();
        }
        self.fingerprints.binary_search(&fingerprint).is_ok()
    }

    fn add(&mut self, fingerprints: &[u64], key_bytes: u64) {
        self.key_bytes = self.key_bytes.saturating_add(key_bytes);
        if let [one] = fingerprints {
            self.fingerprints.insert(self.fingerprints.partition_point(|other| other < one), *one);
        } else {
            self.fingerprints.extend(fingerprints);
            self.is_sorted = false;
        }
        if self.is_full() {
            self.fingerprints.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests;
