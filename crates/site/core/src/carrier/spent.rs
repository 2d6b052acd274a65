//! Remembers the ID of every key that this node has taken from a device, since a device may serve one again.
//!
//! A device can come back under another number or on another link, so each ID is looked for in every window.
//! An ID leaves its window only once the keys taken from that device since then number [`GENERATION_IDS`] and
//! would also fill its store, or once the window is at its budget. The window of a device that has left stays.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::journal::{self, Journal, Record};
use crate::planted::{self, Bug};
use crate::{DeviceKeyId, NodeId, canonical_id};

/// IDs are forgotten this many at a time. Each takes 8 bytes, in memory and on disk.
const GENERATION_IDS: usize = 1 << 14;
/// The budget: about a million IDs, or 8 MiB, whatever a device claims to hold.
const MAX_FULL_GENERATIONS: usize = 64;
/// Small blocks share a record, which is written again until it holds this many IDs.
const PAGE_IDS: usize = 32;
/// Release 0.1.0 kept only the first IDs of a block. No block of its had this many more.
const OLD_KEPT_IDS: usize = 64;
const OLD_UNKEPT_IDS: u32 = 3 << 10;

#[derive(Default, Serialize, Deserialize)]
struct Page {
    fingerprints: Vec<u64>,
    key_bytes: u64,
    store_bytes: u64,
    link_generation: u32,
    series: u64,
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

/// Release 0.1.0 kept 64 of these for each link. They count until its device 0 first forgets anything.
#[derive(Deserialize)]
struct OldBlock {
    _number: u64,
    folded_uuids: BTreeSet<u64>,
}

impl OldBlock {
    fn has(&self, id: &str) -> bool {
        let folded = |(high, low): (u64, u64)| high.rotate_left(32) ^ low;
        Uuid::try_parse(id).is_ok_and(|uuid| self.folded_uuids.contains(&folded(uuid.as_u64_pair())))
    }
}

/// A device, by the names that it had when it served some keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub peer: NodeId,
    pub device: u8,
    pub link_generation: u32,
    pub series: u64,
}

impl Origin {
    /// Only an operator's word, given as a series, can tell that two are not one device. What was taken under none
    /// may be any device's past.
    fn may_be(self, earlier: Self) -> bool {
        self.series == 0
            || [0, self.series].contains(&earlier.series)
            || self == Self { series: self.series, ..earlier }
    }
}

#[derive(Default)]
pub(crate) struct SpentKeys {
    windows: BTreeMap<Origin, Window>,
    /// By the link's peer and their slot.
    old_blocks: BTreeMap<(NodeId, u8), OldBlock>,
    /// How many of a device's next keys may be the rest of an old block that it has begun to repeat.
    suspect: BTreeMap<Origin, u32>,
}

impl SpentKeys {
    pub fn load(&mut self, record: Record, value: &[u8]) -> Option<()> {
        match record {
            Record::Intake { peer, slot } => {
                _ = self.old_blocks.insert((peer, slot), journal::decode(value)?)
            }
            Record::Taken { peer, device, generation, page } => {
                let Page { fingerprints, key_bytes, store_bytes, link_generation, series } =
                    journal::decode(value)?;
                let window =
                    self.windows.entry(Origin { peer, device, link_generation, series }).or_default();
                window.cover(store_bytes);
                // No run writes such numbers, and they would leave no room to count on or to erase.
                let is_sound = generation < u64::MAX / 2 && (page as usize) < GENERATION_IDS;
                let generation = window.generations.entry(is_sound.then_some(generation)?).or_default();
                generation.add(&fingerprints, key_bytes);
                generation.pages = generation.pages.max(page + 1);
            }
            Record::Suspects => self.suspect = journal::decode(value)?,
            _ => return None,
        }
        Some(())
    }

    /// The places of the IDs that have been taken before, or may have been, or that come a second time.
    pub fn repeats<'a>(
        &mut self,
        journal: &mut Journal,
        origin: Origin,
        ids: impl IntoIterator<Item = &'a DeviceKeyId>,
    ) -> Vec<u32> {
        let (mut seen, before) = (BTreeSet::new(), self.suspect.get(&origin).copied());
        let mut is_fresh =
            |id| !self.is_suspect(origin, id) && self.if_fresh(origin, id).is_some_and(|id| seen.insert(id));
        let places =
            ids.into_iter().zip(0..).filter(|(id, _)| !is_fresh(id)).map(|(_, place)| place).collect();
        self.suspect.retain(|_, left| *left > 0);
        if self.suspect.get(&origin).copied() != before {
            match self.suspect.is_empty() {
                true => journal.delete(Record::Suspects),
                false => journal.put(Record::Suspects, &self.suspect),
            }
            journal.hurry();
        }
        places
    }

    /// Takes each of a device's keys in turn.
    fn is_suspect(&mut self, origin: Origin, id: &str) -> bool {
        if self.old_blocks.values().any(|block| block.folded_uuids.len() == OLD_KEPT_IDS && block.has(id)) {
            self.suspect.insert(origin, 1 + OLD_UNKEPT_IDS);
        }
        self.suspect.get_mut(&origin).filter(|left| **left > 0).map(|left| *left -= 1).is_some()
    }

    /// Writes these keys down as spent, unless one of them already is. `store_bytes` is 0 if it is not known.
    #[must_use]
    pub fn record(
        &mut self,
        journal: &mut Journal,
        origin: Origin,
        ids: &[DeviceKeyId],
        key_bytes: usize,
        store_bytes: u64,
    ) -> bool {
        let fresh = BTreeSet::from_iter(ids.iter().filter_map(|id| self.if_fresh(origin, id)));
        if fresh.len() < ids.len() {
            return false;
        }
        let remembered = if planted::has(Bug::ForgetDeviceKeys) { 4 } else { usize::MAX };
        let fresh: Vec<_> = fresh.into_iter().take(remembered).collect();
        let Origin { peer, device, link_generation, series } = origin;
        // Windows that share a peer and a number share the names of their records.
        let namesakes = self.windows.iter().filter(|(other, _)| (other.peer, other.device) == (peer, device));
        let unused =
            namesakes.filter_map(|(_, window)| Some(window.generations.last_key_value()?.0 + 1)).max();
        let window = self.windows.entry(origin).or_default();
        window.cover(store_bytes);
        let (generation, page) = window.add(&fresh, key_bytes as u64, unused.unwrap_or(0));
        (window.open_page.link_generation, window.open_page.series) = (link_generation, series);
        journal.put(Record::Taken { peer, device, generation, page }, &window.open_page);
        if window.open_page.fingerprints.len() >= PAGE_IDS {
            window.open_page = Page::default();
        }
        if let Some((generation, Generation { pages, .. })) = window.forget_oldest() {
            (0..pages).for_each(|page| journal.delete(Record::Taken { peer, device, generation, page }));
            if (device, link_generation) == (0, 0) {
                for ((_, slot), _) in self.old_blocks.extract_if((peer, 0)..=(peer, u8::MAX), |_, _| true) {
                    journal.delete(Record::Intake { peer, slot });
                }
            }
        }
        true
    }

    /// The ID's fingerprint, unless it has been taken. Two that collide cost a key, never safety.
    fn if_fresh(&mut self, origin: Origin, id: &str) -> Option<u64> {
        let digest = Sha256::digest(canonical_id(id));
        let fingerprint = u64::from_le_bytes(std::array::from_fn(|index| digest[index]));
        let windows = self.windows.iter_mut().filter(|(earlier, _)| origin.may_be(**earlier));
        let is_taken =
            windows.flat_map(|(_, all)| all.generations.values_mut()).any(|one| one.has(fingerprint));
        (!is_taken && !self.old_blocks.values().any(|block| block.has(id))).then_some(fingerprint)
    }
}

impl Window {
    /// A store of unknown size counts as the largest, and for good, since a status that understates it agrees with
    /// itself again once the store is empty.
    fn cover(&mut self, store_bytes: u64) {
        self.store_bytes = if store_bytes == 0 { u64::MAX } else { self.store_bytes.max(store_bytes) };
    }

    /// Returns the generation and the number of the open page, which has them now. A new generation gets the
    /// number `unused`.
    fn add(&mut self, fingerprints: &[u64], key_bytes: u64, unused: u64) -> (u64, u32) {
        let number = match self.generations.last_key_value() {
            Some((&last, newest)) if !newest.is_full() => last,
            _ => {
                self.open_page = Page::default();
                unused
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
