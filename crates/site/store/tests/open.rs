//! The store as a node uses it.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use keybraid_core::{Batch, Secret};
use keybraid_store::carve::Carving;
use keybraid_store::{Retention, Store, StoreError};
use tempfile::tempdir;

const IDENTITY: &[u8] = &[7; 32];
const PAD: &[u8] = b"thirty-two bytes of one-time pad";

fn open(dir: &Path) -> Result<Store, StoreError> {
    Store::open(dir, IDENTITY, Retention::default()).map(|(store, _)| store)
}

fn write(store: &Store, value: Option<&[u8]>) {
    store
        .commit(&Batch { writes: vec![(b"pad".to_vec(), value.map(Secret::copy_of))], audit: vec![] })
        .unwrap();
}

#[test]
fn records_come_back_and_need_the_identity() {
    let parent = tempdir().unwrap();
    let dir = parent.path().join("nœud 1/data");
    write(&open(&dir).unwrap(), Some(PAD));
    assert!(Carving::of(&dir, IDENTITY).unwrap().yields(PAD));
    assert!(!Carving::of(&dir, &[8; 32]).unwrap().yields(PAD));
    let open_as = |identity| Store::open(&dir, identity, Retention::default()).map(|(_, records)| records);
    assert!(matches!(open_as(&[8; 32]), Err(StoreError::WrongIdentity(_))));
    assert_eq!(open_as(b"short"), Err(StoreError::ShortIdentity(5)));
    assert_eq!(open_as(IDENTITY).unwrap(), [(b"pad".to_vec(), Secret::copy_of(PAD))]);
}

#[test]
fn an_idle_store_erases_by_itself() {
    let dir = tempdir().unwrap();
    write(&open(dir.path()).unwrap(), Some(PAD));
    let store = open(dir.path()).unwrap();
    write(&store, None);
    let deadline = Instant::now() + Duration::from_secs(30);
    while Carving::of(dir.path(), IDENTITY).unwrap().yields(PAD) {
        assert!(Instant::now() < deadline, "the pad is still in the files");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_folder_opens_only_once() {
    let dir = tempdir().unwrap();
    let first = open(dir.path()).unwrap();
    assert!(matches!(open(dir.path()), Err(StoreError::Locked(_))));
    drop(first);
    assert!(open(dir.path()).is_ok());
}

#[test]
fn newer_foreign_and_missing_data_is_refused_untouched() {
    let dir = tempdir().unwrap();
    let database = dir.path().join("store.db");
    drop(open(dir.path()).unwrap());
    let refusal = || {
        let before = fs::read(&database).ok();
        let error = open(dir.path()).err().expect("it opened").to_string();
        assert_eq!(fs::read(&database).ok(), before);
        error
    };
    let run = |sql| rusqlite::Connection::open(&database).unwrap().execute_batch(sql).unwrap();
    run("PRAGMA user_version = 99");
    assert!(refusal().contains("has format 99"));
    run("PRAGMA application_id = 5");
    assert!(refusal().contains("is not a Keybraid store"));
    for contents in ["", "a shopping list, long enough to be taken for a header"] {
        fs::write(&database, contents).unwrap();
        assert!(refusal().contains("is not a Keybraid store"));
    }
    fs::remove_file(&database).unwrap();
    assert!(refusal().contains("store.db is missing"));
}
