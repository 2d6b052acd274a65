//! The audit trail: queries, retention, and what an export shows.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use keybraid_core::{AuditEntry, AuditEvent, Batch, KeyId, NodeId};
use keybraid_store::audit::{Block, Entry, Finding, Verifier};
use keybraid_store::{AuditQuery, ExportQuery, Retention, Store};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::tempdir;
use uuid::Uuid;

fn open(dir: &Path, retention: Retention) -> Store {
    Store::open(dir, &[7; 32], retention).unwrap().0
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn entry(index: u64, start_ms: u64) -> AuditEntry {
    AuditEntry {
        unix_ms: start_ms + index,
        event: AuditEvent::Issued,
        // Like a real ID: a serial number, and a tag that cannot be compressed.
        id: KeyId(Uuid::from_u64_pair(index, ChaCha8Rng::seed_from_u64(index).next_u64())),
        master: format!("master-{}", index % 20).into(),
        slave: format!("slave-{}", index % 3).into(),
        key_bits: 256,
        paths: vec![[NodeId(1), NodeId(2)].into(), [NodeId(1), NodeId(3), NodeId(2)].into()],
    }
}

fn record(store: &Store, indices: std::ops::Range<u64>, start_ms: u64) {
    store
        .commit(&Batch { writes: vec![], audit: indices.map(|index| entry(index, start_ms)).collect() })
        .unwrap();
}

fn search(store: &Store, mut query: AuditQuery) -> Vec<AuditEntry> {
    let mut found = Vec::new();
    loop {
        let page = store.audit().query(&query).unwrap();
        found.extend(page.entries.into_iter().map(|(_, entry)| entry));
        let Some(next) = page.next else { return found };
        query.from = next;
    }
}

fn export(store: &Store) -> Vec<Block> {
    let (mut blocks, mut next) = (Vec::new(), Some(0));
    while let Some(from) = next {
        let page = store.audit().export(&ExportQuery { from }).unwrap();
        blocks.extend(page.blocks);
        next = page.next;
    }
    blocks
}

fn findings(exports: &[&[Block]]) -> Vec<Finding> {
    let mut verifier = Verifier::default();
    exports.concat().iter().flat_map(|block| verifier.check(block)).filter(Finding::is_break).collect()
}

#[test]
fn queries_by_id_pair_and_time_agree_with_a_plain_filter() {
    let (dir, start, count) = (tempdir().unwrap(), now_ms(), 230_000);
    let store = open(dir.path(), Retention::default());
    record(&store, 0..count, start);
    let those =
        |wanted: fn(&u64) -> bool| (0..count).filter(wanted).map(|i| entry(i, start)).collect::<Vec<_>>();
    let any = AuditQuery::default;
    assert!(search(&store, any()) == those(|_| true));
    let by_id = AuditQuery { id: Some(entry(222_222, 0).id), ..any() };
    assert_eq!(search(&store, by_id), those(|index| *index == 222_222));
    let by_pair = AuditQuery { master: Some("master-1".into()), slave: Some("slave-1".into()), ..any() };
    assert!(search(&store, by_pair) == those(|index| index % 60 == 1));
    let by_time = AuditQuery { since_ms: Some(start + 990), until_ms: Some(start + 1010), ..any() };
    assert_eq!(search(&store, by_time), those(|index| (990..1010).contains(index)));
    assert_eq!(search(&store, AuditQuery { from: count, ..any() }), [entry(count - 1, start)]);
    assert_eq!(search(&store, AuditQuery { from: u64::MAX, since_ms: Some(u64::MAX), ..any() }), []);
    assert_eq!(search(&store, AuditQuery { master: Some("' OR 1 --".into()), ..any() }), []);
}

#[test]
fn the_size_limit_drops_the_oldest_and_leaves_no_gap() {
    let dir = tempdir().unwrap();
    let store = open(dir.path(), Retention { megabytes: 1, ..Retention::default() });
    for round in 0..160 {
        record(&store, round * 2500..(round + 1) * 2500, now_ms());
        store.audit().export(&ExportQuery { from: u64::MAX }).unwrap();
    }
    let blocks = export(&store);
    // About 13 bytes an entry. Uncompressed, each would take over 50.
    assert!((320_000..330_000).contains(&blocks[0].first), "kept from {}", blocks[0].first);
    assert_eq!(blocks.last().unwrap().end(), 400_001);
    assert_eq!(findings(&[&blocks]), []);
    assert!(fs::metadata(dir.path().join("store.db")).unwrap().len() < 1_300_000);
}

#[test]
fn the_age_limit_drops_old_entries() {
    let dir = tempdir().unwrap();
    let store = open(dir.path(), Retention { days: 0, ..Retention::default() });
    record(&store, 0..999, now_ms() - 60_000);
    let tomorrow = now_ms() + 86_400_000;
    record(&store, 999..1000, tomorrow);
    std::thread::sleep(std::time::Duration::from_millis(2));
    let kept = search(&store, AuditQuery { since_ms: Some(tomorrow), ..AuditQuery::default() });
    assert_eq!(kept, [entry(999, tomorrow)]);
    assert!(export(&store)[0].first > 0);
}

#[test]
fn an_export_shows_removed_and_altered_entries() {
    let dir = tempdir().unwrap();
    record(&open(dir.path(), Retention::default()), 0..2999, now_ms());
    let blocks = export(&open(dir.path(), Retention::default()));
    assert!(matches!(blocks[0].entries[0], Entry::Created { .. }));
    assert!(matches!(blocks.last().unwrap().entries[..], [Entry::Restarted { .. }]));
    assert_eq!(findings(&[&blocks[..2], &blocks[1..]]), []);

    let (first, end) = (blocks[1].first, blocks[1].end());
    assert_eq!(findings(&[&blocks[..1], &blocks[2..]]), [Finding::Missing { first, end }]);
    assert_eq!(findings(&[&blocks[2..], &blocks[..1]]), [Finding::Missing { first, end }]);
    let mut altered = blocks.clone();
    altered[1].entries[5] = Entry::Key(entry(0, 0));
    assert_eq!(findings(&[&altered]), [Finding::Altered { first }]);
    altered[1].entries.pop();
    assert_eq!(findings(&[&altered]), [Finding::Altered { first }, Finding::Missing { first: end - 1, end }]);
}

#[test]
fn exports_show_an_old_or_empty_disk() {
    let (dir, old, empty) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
    record(&open(dir.path(), Retention::default()), 0..10, now_ms());
    for file in fs::read_dir(dir.path()).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), old.path().join(file.file_name())).unwrap();
    }
    let store = open(dir.path(), Retention::default());
    record(&store, 10..20, now_ms());
    let before = export(&store);

    let store = open(old.path(), Retention::default());
    record(&store, 20..25, now_ms());
    assert!(matches!(findings(&[&before, &export(&store)])[..], [Finding::Forked { .. }]));
    store.note_rollback().unwrap();
    assert_eq!(findings(&[&export(&store)]), [Finding::RolledBack { number: 17 }]);

    let after = export(&open(empty.path(), Retention::default()));
    assert_eq!(findings(&[&before, &after]), [Finding::NewTrail { trail: after[0].trail }]);
}
