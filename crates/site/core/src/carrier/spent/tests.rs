use std::ops::Range;

use super::*;
use crate::{RecordKey, Secret};

const PEER: NodeId = NodeId(1);
const KEY_BYTES: usize = 32;

/// One end of a link, with its disk.
struct End {
    spent: SpentKeys,
    disk: BTreeMap<RecordKey, Secret>,
    origin: Origin,
    store_bytes: u64,
}

impl End {
    fn new(store_keys: usize) -> Self {
        let origin = Origin { peer: PEER, device: 0, link_generation: 0, series: 0 };
        let store_bytes = (store_keys * KEY_BYTES) as u64;
        Self { spent: SpentKeys::default(), disk: BTreeMap::new(), origin, store_bytes }
    }

    fn takes_named(&mut self, ids: impl IntoIterator<Item = String>) -> bool {
        let ids: Vec<_> = ids.into_iter().map(Into::into).collect();
        let mut journal = Journal::default();
        let taken =
            self.spent.record(&mut journal, self.origin, &ids, ids.len() * KEY_BYTES, self.store_bytes);
        self.commit(journal);
        taken
    }

    fn commit(&mut self, journal: Journal) {
        for (key, value) in journal.into_batch().writes {
            _ = match value {
                Some(value) => self.disk.insert(key, value),
                None => self.disk.remove(&key),
            };
        }
    }

    fn repeats(&mut self, ids: Range<usize>) -> usize {
        let (ids, mut journal) = (Vec::from_iter(ids.map(|id| name(id).into())), Journal::default());
        let repeats = self.spent.repeats(&mut journal, self.origin, &ids);
        self.commit(journal);
        repeats.len()
    }

    fn takes(&mut self, ids: impl IntoIterator<Item = usize>) -> bool {
        self.takes_named(ids.into_iter().map(name))
    }

    fn takes_in_blocks(&mut self, ids: Range<usize>, block: usize) {
        assert!(ids.clone().step_by(block).all(|first| self.takes(first..(first + block).min(ids.end))));
    }

    fn remembers(&mut self, mut ids: Range<usize>) -> bool {
        ids.all(|id| self.spent.if_fresh(self.origin, &name(id)).is_none())
    }

    fn restart(&mut self) {
        self.spent = SpentKeys::default();
        for (key, value) in self.disk.iter().rev() {
            self.spent.load(postcard::from_bytes(key).unwrap(), value.expose()).unwrap();
        }
    }

    fn bytes_on_disk(&self) -> usize {
        self.disk.values().map(|value| value.len()).sum()
    }
}

fn name(id: usize) -> String {
    Uuid::from_u128(0xabc << 64 | id as u128).to_string()
}

#[test]
fn no_key_of_a_large_block_is_taken_again_however_it_is_spelt() {
    let mut end = End::new(100);
    assert!(end.takes(0..100));
    assert!(!end.takes((92..100).chain(200..208)));
    assert!(!end.takes([300, 300]), "twice in one block");
    assert!(!end.takes_named([name(99).to_uppercase()]) && !end.takes_named([name(99).replace('-', "")]));
    assert!(end.takes(200..208), "a block that is refused spends nothing");
    assert!(end.takes_named(["Key 1".into(), "key 1".into()]) && !end.takes_named(["Key 1".into()]));
}

#[test]
fn a_key_is_known_under_any_other_name_for_its_device() {
    let mut end = End::new(100);
    let first = end.origin;
    assert!(end.takes(0..100));
    for (origin, fresh) in [
        (Origin { device: 1, ..first }, 100),
        (Origin { peer: NodeId(2), ..first }, 200),
        (Origin { link_generation: 7, ..first }, 300),
    ] {
        end.origin = origin;
        assert!(end.takes(fresh..fresh + 100));
        end.restart();
        assert!(end.remembers(0..fresh + 100));
    }
}

#[test]
fn a_series_sets_a_device_apart_from_others_and_never_from_its_own_past() {
    let mut end = End::new(100);
    let first = end.origin;
    end.origin.series = 3;
    assert!(end.takes(0..100));
    end.origin = Origin { device: 1, series: 5, ..first };
    assert!(end.takes(0..200));
    end.restart();
    end.origin = Origin { series: 4, ..first };
    assert!(end.remembers(0..100) && end.takes(100..150));
    for series in [5, 0] {
        end.origin = Origin { peer: NodeId(2), series, ..first };
        assert!(end.remembers(0..200));
    }
}

#[test]
fn a_device_keeps_the_past_that_it_had_before_its_series_wherever_it_goes() {
    let mut end = End::new(100);
    let unnamed = Origin { device: 1, ..end.origin };
    end.origin = unnamed;
    assert!(end.takes(0..100));
    let named = Origin { series: 5, ..unnamed };
    for origin in [Origin { device: 0, link_generation: 1, ..named }, Origin { peer: NodeId(2), ..named }] {
        end.origin = origin;
        assert!(end.remembers(0..100));
        end.restart();
    }
}

#[test]
fn a_store_whose_size_was_once_unknown_keeps_the_budget() {
    for is_restarted in [false, true] {
        let mut end = End::new(0);
        assert!(end.takes(0..100));
        if is_restarted {
            end.restart();
        }
        end.store_bytes = 100 * KEY_BYTES as u64;
        end.takes_in_blocks(100..4 * GENERATION_IDS, 512);
        assert!(end.remembers(0..100));
    }
}

#[test]
fn a_device_does_not_push_out_the_window_of_the_one_that_had_its_number() {
    let mut end = End::new(100);
    assert!(end.takes(0..100));
    end.origin.link_generation = 7;
    end.takes_in_blocks(100..4 * GENERATION_IDS, 512);
    end.restart();
    assert!(end.remembers(0..100) && !end.remembers(100..101));
}

#[test]
fn the_window_slides_over_restarts_and_always_covers_the_store() {
    let cases = [(100, 1, 1), (100, 7, 1), (50_000, 1000, 1), (100, 7, 0), (50_000, 1000, 0)];
    for (store_keys, block, later_bytes) in cases {
        let budget = MAX_FULL_GENERATIONS * GENERATION_IDS;
        let window = if later_bytes == 0 { budget } else { store_keys.max(GENERATION_IDS) };
        let mut end = End::new(store_keys);
        for round in 1..=8 {
            let taken = round * 10_007;
            end.takes_in_blocks(taken - 10_007..taken, block);
            end.restart();
            // It may claim a smaller store from now on, or have no status to read.
            end.store_bytes = later_bytes;
            assert!(end.remembers(taken.saturating_sub(window)..taken));
            assert!(end.bytes_on_disk() < 11 * (window.min(taken) + GENERATION_IDS + block));
        }
        assert_eq!(end.remembers(0..1), later_bytes == 0);
    }
}

#[test]
fn a_store_that_is_boundless_or_of_unknown_size_gets_the_budget() {
    for (store_keys, later_bytes) in [(1 << 40, 1 << 45), (0, 0), (100, 0)] {
        let (mut end, budget) = (End::new(store_keys), MAX_FULL_GENERATIONS * GENERATION_IDS);
        assert!(end.takes(0..GENERATION_IDS));
        end.store_bytes = later_bytes;
        end.takes_in_blocks(GENERATION_IDS..budget + GENERATION_IDS, GENERATION_IDS);
        assert!(end.remembers(GENERATION_IDS..2 * GENERATION_IDS) && !end.remembers(0..1));
    }
}

#[test]
fn what_the_first_release_recorded_counts_for_a_whole_window() {
    let mut end = End::new(100);
    // `Intake { peer: 1, slot: 5 }`, holding block 69 with the one ID `name(7)`.
    let value = [69, 1, 0x87, 0x80, 0x80, 0x80, 0xc0, 0xd7, 0x02];
    end.disk.insert(vec![4, 1, 5], Secret::copy_of(&value));
    end.restart();
    end.takes_in_blocks(100..100 + GENERATION_IDS, 512);
    end.restart();
    assert!(!end.takes([7]));
    end.takes_in_blocks(50_000..50_000 + GENERATION_IDS, 512);
    assert!(!end.disk.contains_key(&vec![4, 1, 5]));
}

#[test]
fn the_keys_that_follow_a_repeat_of_a_block_that_the_first_release_cut_short_are_left_out() {
    for is_restarted in [false, true] {
        let mut end = End::new(100);
        for (slot, ids) in [(0, 0..64), (1, 5000..5063)] {
            let block = (0u64, Vec::from_iter(ids.map(|id: u64| 0xabc << 32 ^ id)));
            end.disk.insert(vec![4, 1, slot], Secret::copy_of(&postcard::to_allocvec(&block).unwrap()));
        }
        end.restart();
        let mut repeats = |ids: Range<usize>| {
            if is_restarted {
                end.restart();
            }
            end.repeats(ids)
        };
        assert_eq!(repeats(5000..5100), 63, "a short block was kept whole");
        assert_eq!([0..10, 10..100, 100..2048].map(&mut repeats), [10, 90, 1948]);
        assert_eq!([2048..4000, 4000..4100].map(repeats), [1088, 0]);
        assert_eq!(end.disk.len(), 2, "nothing is left of the count");
    }
}
