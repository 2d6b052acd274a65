//! A change of storage key, with commits between its steps and a crash after each.

use std::path::PathBuf;
use std::sync::Arc;

use super::*;
use crate::ExportQuery;

const NEXT: &[u8] = &[8; 32];

fn open_with(dir: &Path, identity: &[u8], next: Option<&[u8]>) -> Result<(Folder, Records), StoreError> {
    Folder::open(dir, &Keys::candidates(identity, next)?, Retention::default(), STEPS)
}

fn note(folder: &Folder) {
    folder.record([Event::new("thawed", "ann")]).unwrap();
}

/// Several steps' worth of packs and of the trail, with more of both in a journal. It has 21 notes.
fn filled(dir: &Path, workload: &mut Workload) -> Folder {
    let (folder, _) = open(dir).unwrap();
    for number in 0..40 {
        let mut value = Secret::zeroed(15_000);
        workload.rng.fill_bytes(value.expose_mut());
        put(&folder, &[number], value.expose()).unwrap();
        workload.live.insert(vec![number], value);
    }
    for _ in 0..20 {
        workload.commit(&folder, 40);
        note(&folder);
        drop(folder.fold().unwrap());
    }
    workload.commit(&folder, 40);
    note(&folder);
    folder
}

/// How many notes the trail has, which must be sound from its first entry on.
fn notes_in(folder: Folder) -> usize {
    let reader = AuditReader(Arc::new(folder));
    let (export, query) = (reader.export(&ExportQuery::default()).unwrap(), AuditQuery::default());
    assert!(export.damaged.is_empty() && export.blocks[0].first == 0);
    reader.query(&AuditQuery { events: Some(vec!["thawed".into()]), ..query }).unwrap().events.len()
}

fn copy(files: &[(PathBuf, Vec<u8>)]) -> tempfile::TempDir {
    let dir = tempdir().unwrap();
    files
        .iter()
        .for_each(|(path, bytes)| fs::write(dir.path().join(path.file_name().unwrap()), bytes).unwrap());
    dir
}

fn assert_old_key_opens_nothing(dir: &Path, workload: &Workload) {
    let (old, carving) = (Sealer::new(IDENTITY).unwrap(), Carving::of(dir, IDENTITY).unwrap());
    assert!(workload.live.values().chain(&workload.dead).all(|value| !carving.yields(&value.expose()[..16])));
    for (path, bytes) in snapshot(dir) {
        use seal::Context::*;
        let opens =
            |text| [Commit, Summary, Pack, JournalHeader].iter().any(|it| old.open(*it, text).is_some());
        assert!(!seal::candidates(&bytes).any(opens), "{path:?}");
    }
    assert!(matches!(open(dir), Err(StoreError::WrongIdentity(_))));
}

#[test]
fn a_crash_after_any_step_loses_nothing_and_the_next_run_finishes_the_change() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(11));
    let folder = filled(dir.path(), &mut workload);
    let mut crashes = vec![(snapshot(dir.path()), workload.records())];
    let between = || {
        workload.commit(&folder, 10);
        note(&folder);
        crashes.push((snapshot(dir.path()), workload.records()));
        if workload.rng.random_ratio(1, 3) {
            drop(folder.fold().unwrap());
        }
    };
    folder.change_key(NEXT, between).unwrap();
    drop(folder);
    assert!(crashes.len() >= 14, "packs and rows each take several steps, not {} in all", crashes.len());
    assert_old_key_opens_nothing(dir.path(), &workload);

    for (step, (files, records)) in crashes.iter().enumerate() {
        let crashed = copy(files);
        let dir = crashed.path();
        // One key alone would take the other's commits for torn ones.
        for alone in [IDENTITY, NEXT].into_iter().filter(|_| (1..crashes.len() - 1).contains(&step)) {
            assert!(matches!(open_with(dir, alone, None), Err(StoreError::Changing(_))), "step {step}");
        }
        let (folder, found) = open_with(dir, IDENTITY, Some(NEXT)).unwrap();
        assert!(found == *records, "step {step}");
        folder.change_key(NEXT, || ()).unwrap();
        drop(folder);
        assert_old_key_opens_nothing(dir, &workload);
        let (folder, found) = open_with(dir, NEXT, None).unwrap();
        assert!(found == *records && notes_in(folder) == 21 + step, "step {step}");
    }
}

#[test]
fn a_header_that_is_torn_as_it_is_sealed_again_loses_nothing() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(12));
    let (folder, mut steps) = (filled(dir.path(), &mut workload), Vec::new());
    folder.change_key(NEXT, || steps.push(snapshot(dir.path()))).unwrap();
    let mut torn = 0;
    for [before, after] in steps.array_windows() {
        for (path, new) in after.iter().filter(|(path, _)| JOURNALS.iter().any(|name| path.ends_with(name))) {
            let old = &before.iter().find(|(other, _)| other == path).unwrap().1;
            for header in [0..128, 128..256].into_iter().filter(|at| old[at.clone()] != new[at.clone()]) {
                let crashed = copy(after);
                edit(&crashed.path().join(path.file_name().unwrap()), |bytes| {
                    bytes[header.start + 20..header.end].fill(0)
                });
                assert!(open_with(crashed.path(), IDENTITY, Some(NEXT)).unwrap().1 == workload.records());
                torn += 1;
            }
        }
    }
    assert!(torn >= 4);
}

#[test]
fn a_row_that_was_altered_gets_no_new_seal() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(13));
    let folder = filled(dir.path(), &mut workload);
    folder
        .back
        .lock()
        .database
        .connection
        .execute("UPDATE audit SET max_ms = 1 WHERE first = 5", [])
        .unwrap();
    folder.change_key(NEXT, || ()).unwrap();
    assert_eq!(AuditReader(Arc::new(folder)).export(&ExportQuery::default()).unwrap().damaged.len(), 1);
}

#[test]
fn an_unfinished_change_cannot_turn_to_a_third_key() {
    let (dir, mut crashed) = (tempdir().unwrap(), None);
    let folder = open(dir.path()).unwrap().0;
    folder.change_key(NEXT, || _ = crashed.get_or_insert_with(|| copy(&snapshot(dir.path())))).unwrap();
    let (crashed, third) = (crashed.unwrap(), &[9; 32]);
    assert!(matches!(open_with(crashed.path(), IDENTITY, Some(third)), Err(StoreError::Changing(_))));
    let (folder, _) = open_with(crashed.path(), IDENTITY, Some(NEXT)).unwrap();
    assert!(matches!(folder.change_key(third, || ()), Err(StoreError::Changing(_))));
}
