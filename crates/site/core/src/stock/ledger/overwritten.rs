//! The keys that a copy of the partner's disk has overwritten, and whose serials that disk has [skipped](super::skipped).
//!
//! If every other disk has been restored, no other has them. So the machine keeps them as records of its own, and
//! [offers](crate::machine) them as a stopped copy would. Each goes in the commit that ends the skipping of its serial.

use std::collections::BTreeMap;
use std::ops::Range;

use super::skipped::{Offer, may_be_issued};
use super::stopped_clock::StoppedClock;
use super::{Preload, StoredKey};
use crate::encoding::encode_secret;
use crate::env::UNISSUED_LIFETIME;
use crate::journal::{self, Record, Records};
use crate::wire::{Place, StockId};
use crate::{Config, DamagedRecord, KeyId, Micros, NodeId, RecordKey, SECOND, Secret};

type Write = (RecordKey, Option<Secret>);

struct Kept {
    stored: StoredKey,
    /// No clock is trusted across a restart.
    since: Option<Micros>,
    /// As its former disk had it. It is not stored.
    lifetime_s: Option<u64>,
    is_on_disk: bool,
}

#[derive(Default)]
pub(crate) struct Overwritten(BTreeMap<StockId, BTreeMap<KeyId, Kept>>);

/// The serials that a disk with this watermark may never have had a key for.
fn skipped(watermark: Option<&Secret>) -> Vec<Range<u64>> {
    let marks = watermark.and_then(|it| journal::decode::<(KeyId, Vec<Range<u64>>)>(it.expose()));
    let (last, mut ranges) = marks.unwrap_or_default();
    ranges.push(last.serial() + u64::from(last != KeyId::default())..u64::MAX);
    ranges
}

fn erasure((stock, untagged): Place, kept: &Kept) -> Option<Write> {
    kept.is_on_disk.then(|| (Record::Overwritten(stock, untagged).key(), None))
}

impl Overwritten {
    /// Takes its records out of those.
    pub fn load(stored: &mut Vec<(RecordKey, Secret)>) -> Result<Self, DamagedRecord> {
        let place = |name: &[u8]| match journal::decode(name)? {
            Record::Overwritten(stock, untagged) => Some((stock, untagged)),
            _ => None,
        };
        let mut this = Self::default();
        for (name, value) in stored.extract_if(.., |(name, _)| place(name).is_some()) {
            let read = place(&name).zip(journal::decode(value.expose()));
            let ((stock, untagged), stored) = read.ok_or(DamagedRecord(name))?;
            this.0
                .entry(stock)
                .or_default()
                .insert(untagged, Kept { stored, since: None, lifetime_s: None, is_on_disk: true });
        }
        Ok(this)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// These `changes` are about to be made to the `old` records.
    pub fn keep(&mut self, me: NodeId, old: &Records, changes: &BTreeMap<RecordKey, Option<Secret>>) {
        let new = |name: &RecordKey| changes.get(name).map_or(old.get(name).map(|it| &**it), Option::as_ref);
        let mut marks = BTreeMap::new();
        let mut is_skipped = |stock, serials: Range<u64>| {
            let ranges = marks.entry(stock).or_insert_with(|| skipped(new(&Record::Watermark(stock).key())));
            ranges.iter().any(|it| it.start < serials.end && serials.start < it.end)
        };
        let names = Vec::from_iter(changes.keys().filter(|name| {
            Preload::serials_of(name).is_some_and(|(stock, serials)| is_skipped(stock, serials))
        }));
        let load = |records: Records| Preload::default().take(me, &records).unwrap_or_default();
        let had =
            names.iter().filter_map(|&name| old.get_key_value(name)).chain(old.range(Preload::log_names()));
        let had = load(had.map(|(name, value)| (name.clone(), value.clone())).collect());
        let is_near = |name: &&RecordKey| {
            Preload::serials_of(name).is_some_and(|(stock, serials)| {
                had.find_account(stock).is_some_and(|it| it.in_range(serials).next().is_some())
            })
        };
        let near = names.into_iter().filter(is_near);
        let has = load(near.filter_map(|name| Some((name.clone(), new(name)?.clone().into()))).collect());
        for (stock, entries) in had.accounts.into_entries() {
            let clock = StoppedClock::of(old, stock);
            for (untagged, held) in entries.into_keys() {
                if may_be_issued(me, stock, &held)
                    && has.get(stock, untagged).is_none()
                    && is_skipped(stock, untagged.serial()..untagged.serial() + 1)
                {
                    let stored = StoredKey { stamp: clock.undate(held.stored.stamp), ..held.stored };
                    let kept = Kept { stored, since: None, lifetime_s: clock.longest_s, is_on_disk: false };
                    self.0.entry(stock).or_default().entry(untagged).or_insert(kept);
                }
            }
        }
    }

    /// Returns the erasures that go with these writes of the node's.
    pub fn follow(&mut self, writes: &[Write]) -> Vec<Write> {
        let mut erasures = Vec::new();
        for (name, value) in writes.iter().take(if self.is_empty() { 0 } else { usize::MAX }) {
            if let Some(Record::Watermark(stock)) = journal::decode(name)
                && let Some(keys) = self.0.get_mut(&stock)
            {
                let ranges = skipped(value.as_ref());
                let ended = keys.extract_if(.., |id, _| !ranges.iter().any(|it| it.contains(&id.serial())));
                erasures.extend(ended.filter_map(|(id, kept)| erasure((stock, id), &kept)));
            }
        }
        self.0.retain(|_, keys| !keys.is_empty());
        erasures
    }

    /// Returns the writes that store new keys, and erase those that have expired or been revoked.
    pub fn review(&mut self, config: &Config, now: Micros) -> Vec<Write> {
        let mut writes = Vec::new();
        self.0.retain(|&stock, keys| {
            let longest_s = config.longest_lifetime_s(stock.source);
            keys.retain(|&untagged, kept| {
                let lifetime_s = kept.lifetime_s.unwrap_or(longest_s).max(config.limits.key_lifetime_s);
                let lifetime = lifetime_s.saturating_mul(SECOND).saturating_add(UNISSUED_LIFETIME);
                let has_ended = now - *kept.since.get_or_insert(now) >= lifetime
                    || kept.stored.record().is_dead(&config.revocations);
                if has_ended {
                    writes.extend(erasure((stock, untagged), kept));
                } else if !std::mem::replace(&mut kept.is_on_disk, true) {
                    writes.push((
                        Record::Overwritten(stock, untagged).key(),
                        Some(encode_secret(&kept.stored)),
                    ));
                }
                !has_ended
            });
            !keys.is_empty()
        });
        writes
    }

    pub fn extents(&self) -> impl Iterator<Item = (StockId, Range<u64>)> {
        self.0.iter().filter_map(|(stock, keys)| {
            Some((*stock, keys.keys().next()?.serial()..keys.keys().next_back()?.serial() + 1))
        })
    }

    pub fn leftovers(&self, stock: StockId, ranges: &[Range<u64>]) -> Option<Offer> {
        let keys = self.0.get(&stock)?.iter().map(|(untagged, kept)| (*untagged, &kept.stored));
        Offer::of(keys.filter(|(untagged, _)| ranges.iter().any(|it| it.contains(&untagged.serial()))))
    }
}
