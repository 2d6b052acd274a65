//! A copy of the partner's disk, as it arrives. Each part is compared with this disk at once, and only what differs is kept.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::sync::Arc;

use crate::encoding::encode_secret;
use crate::journal::{self, Record, Records};
use crate::{Batch, DamagedRecord, LARGE_COMMIT_BYTES, RecordKey, Secret};

/// The writes that would make this disk the same as the partner's.
pub(in crate::machine) type Changes = BTreeMap<RecordKey, Option<Secret>>;

#[derive(Default)]
pub(in crate::machine) struct Incoming {
    /// The last name that has been compared.
    compared_to: Option<RecordKey>,
    changes: Changes,
    /// The partner's records beyond that.
    beyond: BTreeMap<RecordKey, Secret>,
}

impl Incoming {
    /// It is from a part, or from a commit that the partner has made meanwhile.
    pub fn on_write(&mut self, own: &Records, name: RecordKey, value: Option<Secret>) {
        match value {
            _ if self.compared_to.as_ref() >= Some(&name) => {
                self.compare(own.get(&name).map(|it| &**it), name, value)
            }
            Some(value) => _ = self.beyond.insert(name, value),
            None => _ = self.beyond.remove(&name),
        }
    }

    /// The partner has sent every record up to this name.
    pub fn on_part(&mut self, own: &Records, last: RecordKey) {
        if self.compared_to.as_ref() < Some(&last) {
            self.compare_up_to(own, Included(&last));
            self.compared_to = Some(last);
        }
    }

    pub fn finish(mut self, own: &Records) -> Changes {
        self.compare_up_to(own, Unbounded);
        self.changes
    }

    fn compare_up_to(&mut self, own: &Records, last: Bound<&RecordKey>) {
        let theirs = Vec::from_iter(self.beyond.extract_if((Unbounded, last.cloned()), |_, _| true));
        let first = self.compared_to.clone().map_or(Unbounded, Excluded);
        let mut own = own.range((first, last.cloned())).peekable();
        for (name, value) in theirs {
            while let Some((gone, _)) = own.next_if(|(it, _)| **it < name) {
                self.changes.insert(gone.clone(), None);
            }
            let held = own.next_if(|(it, _)| **it == name).map(|(_, held)| &**held);
            self.compare(held, name, Some(value));
        }
        self.changes.extend(own.map(|(gone, _)| (gone.clone(), None)));
    }

    fn compare(&mut self, held: Option<&Secret>, name: RecordKey, value: Option<Secret>) {
        match held == value.as_ref() {
            true => _ = self.changes.remove(&name),
            false => _ = self.changes.insert(name, value),
        }
    }
}

/// The new records of a large copy, on their way to the disk.
///
/// As one commit they would be in the journal and the database at once, and several times in memory. So they are stored in
/// parts, each with a [mark](Record::UnfinishedCopy). The commit with the rest of the copy removes the marks.
pub(in crate::machine) struct Parts {
    /// What was written before the copy.
    pub before: Batch,
    parts: VecDeque<Vec<(RecordKey, Arc<Secret>)>>,
    taken: u32,
    /// The records of the parts that have been taken, and their marks.
    stored: Vec<RecordKey>,
}

impl Parts {
    /// Moves them from `changes` into `records`, unless they are few. Also has `changes` remove the marks.
    pub fn split_off(changes: &mut Changes, records: &mut Records) -> Option<Self> {
        // A watermark ends the keys that have been overwritten.
        let is_new = |name: &RecordKey| {
            !records.contains_key(name) && !matches!(journal::decode(name), Some(Record::Watermark(_)))
        };
        let sizes =
            changes.iter().filter(|(name, _)| is_new(name)).flat_map(|(_, value)| value).map(Secret::len);
        if sizes.sum::<usize>() <= LARGE_COMMIT_BYTES {
            return None;
        }
        let (mut parts, mut bytes) = (VecDeque::<Vec<_>>::new(), LARGE_COMMIT_BYTES);
        for (name, value) in changes.extract_if(.., |name, _| is_new(name)) {
            let Some(value) = value else { continue };
            if bytes >= LARGE_COMMIT_BYTES {
                parts.push_back(Vec::new());
                bytes = 0;
            }
            bytes += name.len() + value.len();
            parts.back_mut()?.push((name, Arc::new(value)));
        }
        records.extend(parts.iter().flatten().cloned());
        changes.extend((0..parts.len() as u32).map(|part| (Record::UnfinishedCopy(part).key(), None)));
        Some(Self { before: Batch::default(), parts, taken: 0, stored: Vec::new() })
    }

    pub fn names(&self) -> impl Iterator<Item = &RecordKey> {
        self.parts.iter().flatten().map(|(name, _)| name)
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn take_next(&mut self) -> Batch {
        let (mut batch, part) =
            (std::mem::take(&mut self.before), self.parts.pop_front().unwrap_or_default());
        let names = encode_secret(&Vec::from_iter(part.iter().map(|(name, _)| name)));
        let mark = Record::UnfinishedCopy(self.taken).key();
        self.stored.extend(part.iter().map(|(name, _)| name.clone()).chain([mark.clone()]));
        batch.writes.push((mark, Some(names)));
        batch.writes.extend(part.into_iter().map(|(name, value)| (name, Some(Secret::clone(&value)))));
        self.taken += 1;
        batch
    }

    /// What was written before the copy, and the erasure of its parts so far. So an orderly stop leaves no mark.
    pub fn give_up(mut self) -> Batch {
        self.before.writes.extend(self.stored.into_iter().map(|name| (name, None)));
        self.before
    }

    /// Takes those that an earlier process stored out of `records`. Returns the batch that erases them.
    pub fn undo(records: &mut Records) -> Result<Batch, DamagedRecord> {
        let mut batch = Batch::default();
        for mark in (0..).map(|part| Record::UnfinishedCopy(part).key()) {
            let Some(names) = records.remove(&mark) else { break };
            let names: Vec<RecordKey> =
                journal::decode(names.expose()).ok_or_else(|| DamagedRecord(mark.clone()))?;
            names.iter().for_each(|name| _ = records.remove(name));
            batch.writes.extend(names.into_iter().chain([mark]).map(|name| (name, None)));
        }
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::disk::apply;
    use super::*;

    fn records(pairs: BTreeMap<u8, u8>) -> Records {
        pairs.into_iter().map(|(name, value)| (vec![name], Secret::copy_of(&[value]).into())).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// Release 0.4.0 marks the end of no part.
        #[test]
        fn the_changes_are_just_what_differs_whatever_is_committed_meanwhile(
            own in prop::collection::btree_map(0..24u8, 0..2u8, 0..24),
            theirs in prop::collection::btree_map(0..24u8, 0..2u8, 0..24),
            commits in prop::collection::vec((0..24u8, prop::option::of(0..2u8), any::<bool>()), 24),
        ) {
            let (mut own, mut theirs, mut incoming) = (records(own), records(theirs), Incoming::default());
            for (part, (name, value, marks_end)) in (0..).zip(commits) {
                if let Some(value) = theirs.get(&vec![part]) {
                    incoming.on_write(&own, vec![part], Some(Secret::clone(value)));
                }
                if marks_end {
                    incoming.on_part(&own, vec![part]);
                }
                let value = value.map(|it| Secret::copy_of(&[it]));
                incoming.on_write(&own, vec![name], value.clone());
                apply(&mut theirs, [(vec![name], value)]);
            }
            let changes = incoming.finish(&own);
            prop_assert!(changes.iter().all(|(name, value)| own.get(name).map(|it| &**it) != value.as_ref()));
            apply(&mut own, changes);
            prop_assert_eq!(own, theirs);
        }
    }

    /// S3090
    #[test]
    fn a_copy_that_is_given_up_leaves_no_part_and_no_mark() {
        let record = |number| (Record::Log(number).key(), Some(Secret::concat(&[&[7; 1 << 20]])));
        let mut changes = Changes::from_iter((0..20).map(record));
        let mut parts = Parts::split_off(&mut changes, &mut Records::new()).unwrap();
        let mut disk = Changes::from_iter(parts.take_next().writes);
        assert!(disk.contains_key(&Record::UnfinishedCopy(0).key()) && !parts.is_empty());
        disk.extend(parts.give_up().writes);
        assert!(disk.values().all(Option::is_none));
    }
}
