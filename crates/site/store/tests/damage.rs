//! What the store makes of files that are not as it left them.

use std::fs;
use std::path::Path;

use keybraid_core::{AuditEntry, AuditEvent, Batch, KeyId, Secret};
use keybraid_store::audit::GapCause;
use keybraid_store::{AuditQuery, ExportQuery, Retention, Store, StoreError};
use tempfile::tempdir;
use uuid::Uuid;

fn open(dir: &Path) -> Result<Store, StoreError> {
    Store::open(dir, &[7; 32], Retention::default()).map(|(store, _)| store)
}

fn now_ms() -> u64 {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Stores a block of ten entries for each of `blocks`, and returns them all.
fn fill(store: &Store, blocks: u64, start_ms: u64) -> Vec<AuditEntry> {
    let entry = |index| AuditEntry {
        unix_ms: start_ms + index,
        event: AuditEvent::Issued,
        id: KeyId(Uuid::from_u64_pair(index, index.wrapping_mul(0x9e37_79b9_7f4a_7c15))),
        master: "alice".into(),
        slave: "bob".into(),
        key_bits: 256,
        paths: Default::default(),
        path_bits: Default::default(),
        hybrid: false,
        certificate: None,
    };
    let entries = Vec::from_iter((0..blocks * 10).map(entry));
    for block in entries.chunks(10) {
        store.records().unwrap();
        store.commit(&Batch { writes: vec![], audit: block.to_vec() }).unwrap();
    }
    entries
}

fn copy(from: &Path, to: &Path) {
    for name in ["store.db", "journal-a", "journal-b"] {
        fs::copy(from.join(name), to.join(name)).unwrap();
    }
}

#[test]
fn a_journal_that_was_emptied_cut_or_swapped_is_refused() {
    let dir = tempdir().unwrap();
    let write = Batch { writes: vec![(b"key".to_vec(), Some(Secret::copy_of(b"value")))], audit: vec![] };
    open(dir.path()).unwrap().commit(&write).unwrap();
    type Change = fn(&mut Vec<u8>, Vec<u8>);
    let changes: [Change; 5] = [
        |bytes, _| bytes.clear(),
        |bytes, _| bytes.truncate(256),
        |bytes, _| bytes.truncate(4096),
        |bytes, _| bytes.fill(0),
        |bytes, other| *bytes = other,
    ];
    for (name, other) in [("journal-a", "journal-b"), ("journal-b", "journal-a")] {
        for (index, change) in changes.iter().enumerate() {
            let damaged = tempdir().unwrap();
            copy(dir.path(), damaged.path());
            let read = |name| fs::read(dir.path().join(name)).unwrap();
            let mut bytes = read(name);
            change(&mut bytes, read(other));
            fs::write(damaged.path().join(name), bytes).unwrap();
            assert!(
                matches!(open(damaged.path()), Err(StoreError::Damaged { .. })),
                "{name}, change {index}"
            );
        }
    }
}

#[test]
fn a_database_that_is_older_than_its_journals_is_refused() {
    let dir = tempdir().unwrap();
    drop(open(dir.path()).unwrap());
    let old = fs::read(dir.path().join("store.db")).unwrap();
    fill(&open(dir.path()).unwrap(), 2, now_ms());
    fs::write(dir.path().join("store.db"), old).unwrap();
    assert!(matches!(open(dir.path()), Err(StoreError::Damaged { .. })));
}

#[test]
fn damage_to_the_trail_is_reported_and_never_copied() {
    let (dir, start_ms) = (tempdir().unwrap(), now_ms() + 60_000);
    let entries = fill(&open(dir.path()).unwrap(), 3, start_ms);
    let changes = [
        "UPDATE audit SET max_ms = 5",
        "UPDATE audit SET min_ms = 1 << 60",
        "UPDATE audit SET first = first + 1",
        "UPDATE audit SET first = first + 4096",
        "UPDATE audit SET hash = 'text'",
        "UPDATE audit SET body = x'00'",
        "UPDATE audit SET body = (SELECT body FROM audit AS other WHERE first = iif(audit.first = 1, 11, 1))",
        "DELETE FROM audit",
    ];
    for (change, block) in changes.iter().flat_map(|change| [0, 1, 2].map(|block| (change, block))) {
        let (damaged, first) = (tempdir().unwrap(), block * 10 + 1);
        copy(dir.path(), damaged.path());
        let sql = format!("{change} WHERE first = {first}");
        let database = rusqlite::Connection::open(damaged.path().join("store.db")).unwrap();
        assert_eq!(database.execute(&sql, []), Ok(1));
        drop(database);

        let (store, mut sound) = (open(damaged.path()).unwrap(), entries.clone());
        sound.drain(block * 10..block * 10 + 10);
        let (since_ms, until_ms) = (Some(start_ms), Some(start_ms + 100));
        let page = store.audit().query(&AuditQuery { since_ms, until_ms, ..AuditQuery::default() }).unwrap();
        assert_eq!(Vec::from_iter(page.gaps.iter().map(|gap| gap.cause)), [GapCause::Damage], "{sql}");
        assert_eq!(Vec::from_iter(page.entries.into_iter().map(|(_, entry)| entry)), sound, "{sql}");
        assert_eq!(store.audit().keys(0..u64::MAX, 0).unwrap().0, sound, "{sql}");
        let export = store.audit().export(&ExportQuery { since_ms, ..ExportQuery::default() }).unwrap();
        assert_eq!(
            Vec::from_iter(export.damaged.iter().map(|it| (it.start, it.end - it.start))),
            [(first as u64, 10)],
            "{sql}"
        );
        assert!(export.blocks.iter().all(|block| block.first != first as u64), "{sql}");
    }
}

/// L727.
#[test]
fn a_bad_page_anywhere_in_the_trail_hides_only_its_own_entries_and_stops_no_fold() {
    const PAGE: usize = 4096;
    let (dir, start_ms) = (tempdir().unwrap(), now_ms() - 60_000);
    let (store, record) = (open(dir.path()).unwrap(), (b"key".to_vec(), Some(Secret::copy_of(b"value"))));
    store.commit(&Batch { writes: vec![record], audit: vec![] }).unwrap();
    let mut entries = fill(&store, 350, start_ms);
    // A block that spills into further pages.
    let long = entries[..900].iter().map(|it| AuditEntry { event: AuditEvent::Delivered, ..it.clone() });
    let long = Batch { writes: vec![], audit: long.collect() };
    store.records().and_then(|_| store.commit(&long)).unwrap();
    entries.extend(long.audit);
    drop(store);
    let database = rusqlite::Connection::open(dir.path().join("store.db")).unwrap();
    let mut pages = database.prepare("SELECT pageno, pagetype FROM dbstat WHERE name LIKE 'audit%'").unwrap();
    let pages = pages.query_map([], |row| <(u32, String)>::try_from(row)).unwrap();
    for (number, kind) in pages.map(Result::unwrap) {
        let damaged = tempdir().unwrap();
        copy(dir.path(), damaged.path());
        let mut bytes = fs::read(damaged.path().join("store.db")).unwrap();
        bytes[(number as usize - 1) * PAGE..][..PAGE].fill(0);
        fs::write(damaged.path().join("store.db"), bytes).unwrap();

        let store = open(damaged.path()).unwrap();
        let later = fill(&store, 1, now_ms());
        let page = store.audit().query(&AuditQuery::default()).unwrap();
        let lost = page.damaged.iter().map(|it| it.end - it.start).sum::<u64>() as usize;
        assert!(page.entries.len() + lost >= entries.len() + 10, "page {number}: a loss is not reported");
        assert!(kind == "internal" || (1..2400).contains(&lost), "page {number} hides {lost}");
        assert_eq!(page.entries.last().map(|it| &it.1), later.last(), "page {number}");
        drop(store);

        let keep_nothing = Retention { megabytes: 0, ..Retention::default() };
        let (store, _) = Store::open(damaged.path(), &[7; 32], keep_nothing).unwrap();
        (0..25).for_each(|_| assert_eq!(store.records().unwrap().len(), 1, "page {number}"));
        assert_eq!(store.audit().keys(0..u64::MAX, 0).unwrap().0.len(), 0, "retention passes page {number}");
    }
}
