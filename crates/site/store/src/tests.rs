//! Crashes, damage and erasure. A `Folder` without its thread folds only when told to, and
//! dropping it is a crash.

mod key_change;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use keybraid_core::{LARGE_COMMIT_BYTES, RecordKey, Secret};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_bytes::Bytes;
use tempfile::tempdir;

use crate::audit::{Encoded, Event, GapCause, rows, table};
use crate::carve::Carving;
use crate::folder::{DATABASE, Folder, JOURNALS};
use crate::journal::{FIRST_COMMIT_AT, LONGEST_KEPT};
use crate::migrate::{STEPS, Step};
use crate::reserve::RESERVE;
use crate::seal::{self, Keys, Sealer};
use crate::{AuditQuery, AuditReader, Records, Retention, StoreError};

const IDENTITY: &[u8] = &[7; 32];

fn own_keys() -> [Keys; 1] {
    [Keys::new(IDENTITY).unwrap()]
}

fn open(dir: &Path) -> Result<(Folder, Records), StoreError> {
    Folder::open(dir, &own_keys(), Retention::default(), STEPS)
}

fn put(folder: &Folder, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
    folder.commit(&[(key.to_vec(), Some(Secret::copy_of(value)))], vec![])
}

fn keys(dir: &Path) -> Result<Vec<RecordKey>, StoreError> {
    Ok(open(dir)?.1.into_iter().map(|(key, _)| key).collect())
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn snapshot(dir: &Path) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths
        .filter(|path| !path.ends_with(RESERVE))
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

fn restore(files: &[(std::path::PathBuf, Vec<u8>)]) {
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

/// Random writes and deletes, with what should be left and what should be gone.
struct Workload {
    rng: ChaCha8Rng,
    live: BTreeMap<RecordKey, Secret>,
    dead: Vec<Secret>,
}

impl Workload {
    fn new(seed: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), live: BTreeMap::new(), dead: Vec::new() }
    }

    fn commit(&mut self, folder: &Folder, writes: usize) {
        let writes: Vec<_> = (0..writes).map(|_| self.write()).collect();
        folder.commit(&writes, vec![]).unwrap();
    }

    fn write(&mut self) -> (RecordKey, Option<Secret>) {
        let key = format!("record {}", self.rng.random_range(0..600)).into_bytes();
        let longest = if self.rng.random_ratio(1, 20) { 9000 } else { 300 };
        let mut value = Secret::zeroed(self.rng.random_range(32..longest));
        self.rng.fill_bytes(value.expose_mut());
        let value = self.rng.random_ratio(3, 5).then_some(value);
        self.dead.extend(match &value {
            Some(value) => self.live.insert(key.clone(), value.clone()),
            None => self.live.remove(&key),
        });
        (key, value)
    }

    fn records(&self) -> Records {
        self.live.clone().into_iter().collect()
    }

    /// How many dead values have a recoverable start or end.
    fn recoverable(&self, dir: &Path) -> usize {
        let carving = Carving::of(dir, IDENTITY).unwrap();
        assert!(
            self.live.values().all(|value| carving.yields(value.expose())),
            "the carver misses live data"
        );
        let ends = |value: &[u8]| carving.yields(&value[..16]) || carving.yields(&value[value.len() - 16..]);
        self.dead.iter().filter(|value| ends(value.expose())).count()
    }
}

#[test]
fn every_commit_survives_a_crash_whenever_the_last_fold_was() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(1));
    for _ in 0..20 {
        let (folder, records) = open(dir.path()).unwrap();
        assert_eq!(records, workload.records());
        for _ in 0..workload.rng.random_range(0..12) {
            workload.commit(&folder, 20);
            if workload.rng.random_ratio(1, 4) {
                drop(folder.fold().unwrap());
            }
        }
    }
}

#[test]
fn a_fold_erases_what_was_deleted_or_overwritten() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(2));
    let (folder, _) = open(dir.path()).unwrap();
    for _ in 0..30 {
        workload.commit(&folder, 150);
        drop(folder.fold().unwrap());
    }
    assert!(workload.dead.len() > 2000);
    assert_eq!(workload.recoverable(dir.path()), 0);
}

#[test]
fn without_a_fold_the_carver_finds_everything_and_reopening_erases_it() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(3));
    let (folder, _) = open(dir.path()).unwrap();
    workload.commit(&folder, 300);
    drop(folder.fold().unwrap());
    workload.dead.clear();
    workload.commit(&folder, 300);
    assert_eq!(workload.recoverable(dir.path()), workload.dead.len());
    drop(folder);
    let _folder = open(dir.path()).unwrap();
    assert_eq!(workload.recoverable(dir.path()), 0);
}

#[test]
fn without_secure_delete_the_carver_finds_deleted_rows() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(4));
    let (folder, _) = open(dir.path()).unwrap();
    folder.back.lock().database.connection.execute_batch("PRAGMA secure_delete = OFF").unwrap();
    for _ in 0..10 {
        workload.commit(&folder, 300);
        drop(folder.fold().unwrap());
    }
    let deletes: Vec<_> = workload.live.keys().map(|key| (key.clone(), None)).collect();
    folder.commit(&deletes, vec![]).unwrap();
    drop(folder.fold().unwrap());
    workload.dead.extend(std::mem::take(&mut workload.live).into_values());
    assert!(workload.recoverable(dir.path()) > 100);
}

/// Three commits in the first journal after the opening one, and where each starts and the last ends.
fn three_commits(dir: &Path) -> [usize; 4] {
    let (folder, _) = open(dir).unwrap();
    let mut offsets = [folder.front.lock().journal.used() as usize; 4];
    for key in 1..=3 {
        put(&folder, &[key], &[key; 40]).unwrap();
        offsets[usize::from(key)] = folder.front.lock().journal.used() as usize;
    }
    offsets
}

#[test]
fn a_write_torn_at_any_byte_loses_only_its_own_commit() {
    let dir = tempdir().unwrap();
    let [.., start, end] = three_commits(dir.path());
    let (files, journal) = (snapshot(dir.path()), dir.path().join(JOURNALS[0]));
    for cut in start + 1..end {
        restore(&files);
        edit(&journal, |bytes| match cut % 3 {
            0 => bytes[cut..].iter_mut().for_each(|byte| *byte = !*byte),
            1 => bytes[start..cut].fill(0),
            _ => bytes[cut..end].iter_mut().for_each(|byte| *byte ^= 0x55),
        });
        assert_eq!(keys(dir.path()).unwrap(), [[1], [2]], "cut at {cut}");
    }
}

#[test]
fn damage_to_any_byte_of_a_synced_commit_is_fatal() {
    let dir = tempdir().unwrap();
    let [_, start, end, _] = three_commits(dir.path());
    let files = snapshot(dir.path());
    for at in start..end {
        restore(&files);
        edit(&dir.path().join(JOURNALS[0]), |bytes| bytes[at] ^= 1);
        let error = keys(dir.path()).unwrap_err().to_string();
        assert!(error.contains("commit 3 was synced and cannot be read back"), "byte {at}: {error}");
    }
}

/// Writes a commit for each key before any is synced. Returns where each ends, and its outcome.
fn overlap(folder: &Folder, keys: &[u8]) -> Vec<(usize, Result<(), StoreError>)> {
    let all_written = &std::sync::Barrier::new(keys.len());
    std::thread::scope(|scope| {
        let begin = |&key: &u8| {
            let (written, end) = std::sync::mpsc::channel();
            let thread = scope.spawn(move || {
                folder.commit_overlapping(&[(vec![key], Some(Secret::copy_of(&[key; 40])))], vec![], || {
                    written.send(folder.front.lock().journal.used() as usize).unwrap();
                    all_written.wait();
                })
            });
            (end.recv().unwrap(), thread)
        };
        let begun = Vec::from_iter(keys.iter().map(begin));
        begun.into_iter().map(|(end, thread)| (end, thread.join().unwrap())).collect()
    })
}

#[test]
fn a_torn_commit_takes_those_that_overlapped_it_along_for_good() {
    for torn in 0..4 {
        let dir = tempdir().unwrap();
        let ends = overlap(&open(dir.path()).unwrap().0, &[0, 1, 2, 3]);
        edit(&dir.path().join(JOURNALS[0]), |bytes| bytes[ends[usize::from(torn)].0 - 1] ^= 1);
        // Each start makes a commit, which takes the next of the dropped ones' numbers.
        for _ in 0..3 {
            assert_eq!(keys(dir.path()).unwrap().concat(), Vec::from_iter(0..torn));
        }
    }
}

/// Each sector that no sync has covered may be old or new, and so may the file's length.
#[test]
fn a_power_cut_among_overlapping_commits_leaves_all_that_were_synced_and_the_first_few_others() {
    for seed in 0..60 {
        let (mut rng, dir) = (ChaCha8Rng::seed_from_u64(seed), tempdir().unwrap());
        let (folder, journal) = (open(dir.path()).unwrap().0, dir.path().join(JOURNALS[0]));
        let room = fs::metadata(&journal).unwrap().len() - folder.front.lock().journal.used();
        put(&folder, &[0], &vec![0; room as usize - rng.random_range(100..1500)]).unwrap();
        let old = fs::read(&journal).unwrap();
        overlap(&folder, &[1, 2, 3, 4, 5, 6, 7, 8]);
        drop(folder);
        edit(&journal, |bytes| {
            bytes.truncate(if rng.random() { old.len() } else { usize::MAX });
            for (nth, sector) in bytes.chunks_mut(512).enumerate().filter(|_| rng.random_ratio(1, 3)) {
                sector.copy_from_slice(old.chunks(512).nth(nth).unwrap_or(&[0; 512]));
            }
        });
        let kept = keys(dir.path()).unwrap().concat();
        assert_eq!(kept, Vec::from_iter(0..kept.len().max(1) as u8), "seed {seed}");
    }
}

#[test]
fn an_overlapping_commit_shows_what_was_synced_even_if_its_header_was_never_stored() {
    let dir = tempdir().unwrap();
    let (folder, journal) = (open(dir.path()).unwrap().0, dir.path().join(JOURNALS[0]));
    let headers = fs::read(&journal).unwrap()[..FIRST_COMMIT_AT as usize].to_vec();
    let (synced, torn) = (overlap(&folder, &[0])[0].0, overlap(&folder, &[1, 2])[0].0);
    drop(folder);
    edit(&journal, |bytes| {
        bytes[..headers.len()].copy_from_slice(&headers);
        [synced, torn].into_iter().for_each(|end| bytes[end - 1] ^= 1);
    });
    assert!(keys(dir.path()).unwrap_err().to_string().contains("commit 2 was synced"));
}

#[test]
fn overlapping_commits_leave_one_header_alone() {
    let dir = tempdir().unwrap();
    let (folder, _) = open(dir.path()).unwrap();
    let headers = || fs::read(dir.path().join(JOURNALS[0])).unwrap()[..FIRST_COMMIT_AT as usize].to_vec();
    let before = headers();
    overlap(&folder, &[0, 1, 2]);
    let (after, half) = (headers(), before.len() / 2);
    assert_eq!(before.chunks(half).zip(after.chunks(half)).filter(|(old, new)| old == new).count(), 1);
}

#[test]
fn a_failed_sync_fails_every_commit_after_it_although_theirs_succeed() {
    let dir = tempdir().unwrap();
    let (folder, _) = open(dir.path()).unwrap();
    folder.front.lock().journal.files[1] = File::open("/dev/null").unwrap().into();
    for (_, outcome) in overlap(&folder, &[0, 1, 2, 3]).split_off(1) {
        assert!(outcome.unwrap_err().to_string().contains("cannot sync"));
    }
    assert!(put(&folder, b"later", b"value").is_err() && folder.fold().is_err());
}

#[test]
fn more_writers_than_may_overlap_lose_nothing_to_folds() {
    let dir = tempdir().unwrap();
    let (folder, _) = open(dir.path()).unwrap();
    std::thread::scope(|scope| {
        for (writer, folder) in (0..20).zip(std::iter::repeat(&folder)) {
            scope.spawn(move || (0..20).for_each(|nth| put(folder, &[writer, nth], b"value").unwrap()));
        }
        (0..10).for_each(|_| drop(folder.fold().unwrap()));
    });
    drop(folder);
    assert_eq!(keys(dir.path()).unwrap().len(), 400);
}

#[test]
fn a_crash_during_a_wipe_brings_nothing_back() {
    let dir = tempdir().unwrap();
    let (folder, _) = open(dir.path()).unwrap();
    put(&folder, b"spent", b"pad").unwrap();
    let start_of_delete = folder.front.lock().journal.used() as usize;
    folder.commit(&[(b"spent".to_vec(), None)], vec![]).unwrap();
    let mut half_wiped = fs::read(dir.path().join(JOURNALS[0])).unwrap();
    half_wiped[start_of_delete..].fill(0);
    drop(folder.fold().unwrap());
    put(&folder, b"later", b"value").unwrap();
    drop(folder);
    fs::write(dir.path().join(JOURNALS[0]), half_wiped).unwrap();
    assert_eq!(keys(dir.path()).unwrap(), [b"later"]);
}

#[test]
fn damage_to_the_database_never_changes_the_records_silently() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(5));
    let (folder, _) = open(dir.path()).unwrap();
    workload.commit(&folder, 40);
    drop(folder.fold().unwrap());
    drop(folder);
    let (files, mut refused) = (snapshot(dir.path()), 0);
    for _ in 0..300 {
        restore(&files);
        edit(&dir.path().join(DATABASE), |bytes| {
            let at = workload.rng.random_range(0..bytes.len() - 16);
            workload.rng.fill_bytes(&mut bytes[at..at + 16]);
        });
        match open(dir.path()) {
            Ok((_, records)) => assert_eq!(records, workload.records()),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 30, "only {refused} hits");
}

#[test]
fn a_pack_that_is_lost_or_comes_back_is_noticed() {
    for change in ["DELETE FROM packs", "UPDATE packs SET sealed = (SELECT sealed FROM old)"] {
        let dir = tempdir().unwrap();
        let (folder, _) = open(dir.path()).unwrap();
        let run = |sql| folder.fold().unwrap().database.connection.execute_batch(sql).unwrap();
        put(&folder, b"reserve", b"spent").unwrap();
        run("CREATE TABLE old AS SELECT sealed FROM packs");
        put(&folder, b"reserve", b"fresh").unwrap();
        run(change);
        drop(folder);
        assert!(keys(dir.path()).unwrap_err().to_string().contains("records are missing or out of date"));
    }
}

#[test]
fn a_full_disk_or_a_failed_sync_stops_all_writing() {
    // Writes to the first find no space. The second takes writes and cannot be synced.
    for (device, message) in [("/dev/full", "the disk is full"), ("/dev/null", "cannot sync")] {
        let dir = tempdir().unwrap();
        let (folder, _) = open(dir.path()).unwrap();
        put(&folder, b"kept", b"value").unwrap();
        let faulty = File::options().write(true).open(device).unwrap();
        let sound = std::mem::replace(&mut folder.front.lock().journal.files[0], faulty.into());
        let error = put(&folder, b"lost", b"value").unwrap_err();
        assert!(error.to_string().contains(message), "{error}");
        folder.front.lock().journal.files[0] = sound;
        assert_eq!(put(&folder, b"retried", b"value"), Err(error));
        drop(folder);
        assert_eq!(keys(dir.path()).unwrap(), [b"kept"]);
    }
}

#[test]
fn a_failed_fold_fails_the_next_commit_and_loses_nothing() {
    let dir = tempdir().unwrap();
    let (folder, _) = open(dir.path()).unwrap();
    folder.back.lock().database.connection.execute_batch("PRAGMA max_page_count = 10").unwrap();
    put(&folder, b"large", &[1; 50_000]).unwrap();
    assert!(folder.fold().is_err());
    assert!(matches!(put(&folder, b"next", b"value"), Err(StoreError::DiskFull(_))));
    drop(folder);
    assert_eq!(keys(dir.path()).unwrap(), [b"large"]);
}

#[test]
fn damage_to_the_last_commit_of_a_running_node_is_fatal() {
    let dir = tempdir().unwrap();
    let (folder, _) = open(dir.path()).unwrap();
    let start = folder.front.lock().journal.used() as usize;
    put(&folder, b"key", b"value").unwrap();
    edit(&dir.path().join(JOURNALS[0]), |bytes| bytes[start + seal::HEADER_BYTES] ^= 1);
    assert!(matches!(folder.fold(), Err(StoreError::Damaged { .. })));
}

#[test]
fn commits_go_on_through_a_long_fold() {
    let dir = tempdir().unwrap();
    let folder = std::sync::Arc::new(open(dir.path()).unwrap().0);
    let (_folding, (done, finished)) = (folder.back.lock(), std::sync::mpsc::channel());
    let shared = folder.clone();
    std::thread::spawn(move || done.send((0..40).try_for_each(|_| put(&shared, b"pad", &vec![1; 1 << 20]))));
    assert_eq!(finished.recv_timeout(std::time::Duration::from_secs(60)), Ok(Ok(())));
}

#[test]
fn disk_use_levels_off() {
    let (dir, mut workload) = (tempdir().unwrap(), Workload::new(6));
    let (folder, _) = open(dir.path()).unwrap();
    let mut size_after = |folds| {
        for _ in 0..folds {
            workload.commit(&folder, 200);
            drop(folder.fold().unwrap());
        }
        snapshot(dir.path()).iter().map(|(_, bytes)| bytes.len()).sum::<usize>()
    };
    let (early, late) = (size_after(30), size_after(90));
    assert!(late < early * 5 / 4, "{early} grew to {late}");
}

/// Doubles every value, so that a step taken twice or in part would show.
const DOUBLE: Step = &|connection, packs, _| {
    let records = packs.records(connection)?;
    let doubled: Vec<_> = records.iter().map(|(key, value)| (key, value.expose().repeat(2))).collect();
    let changes = doubled.iter().map(|(key, value)| (Bytes::new(key), Some(Bytes::new(value))));
    packs.apply(connection, &changes.collect())
};

#[test]
fn a_migration_cut_short_by_a_crash_happens_exactly_once() {
    /// Copies the folder as a crash would leave it, with half of the transaction in the database.
    const CRASH: Step = &|connection, _, _| {
        connection.cache_flush()?;
        let dir = Path::new(connection.path().unwrap()).parent().unwrap();
        let files = snapshot(dir);
        assert!(files.iter().any(|(path, bytes)| path.ends_with("store.db-journal") && !bytes.is_empty()));
        for (path, bytes) in files {
            fs::write(dir.with_file_name("crashed").join(path.file_name().unwrap()), bytes).unwrap();
        }
        Ok(())
    };
    let (parent, mut workload) = (tempdir().unwrap(), Workload::new(7));
    let [dir, crashed] = ["data", "crashed"].map(|name| parent.path().join(name));
    fs::create_dir(&crashed).unwrap();
    let open_with = |dir: &Path, steps: &[Step]| Folder::open(dir, &own_keys(), Retention::default(), steps);
    let (folder, _) = open_with(&dir, &[]).unwrap();
    workload.commit(&folder, 300);
    drop(folder.fold().unwrap());
    // This one is still in the journal.
    workload.commit(&folder, 300);
    drop(folder);

    let double = |(key, value): (_, Secret)| (key, Secret::from(value.expose().repeat(2)));
    let doubled: Records = workload.records().into_iter().map(double).collect();
    assert_eq!(open_with(&dir, &[DOUBLE, CRASH]).unwrap().1, doubled);
    assert_eq!(open_with(&crashed, &[]).unwrap().1, workload.records(), "the old release cannot go on");
    for dir in [&dir, &crashed, &crashed] {
        assert_eq!(open_with(dir, &[DOUBLE, &|_, _, _| Ok(())]).unwrap().1, doubled);
    }
    assert!(matches!(open_with(&dir, &[]), Err(StoreError::Format { found: 4, supported: 2, .. })));
}

#[test]
fn synced_commits_that_turn_to_zeros_are_missed() {
    let dir = tempdir().unwrap();
    let [_, start, ..] = three_commits(dir.path());
    edit(&dir.path().join(JOURNALS[0]), |bytes| bytes[start..].fill(0));
    assert!(keys(dir.path()).unwrap_err().to_string().contains("commit 3 was synced"));
}

#[test]
fn a_torn_header_loses_nothing() {
    let dir = tempdir().unwrap();
    three_commits(dir.path());
    let files = snapshot(dir.path());
    for at in (0..FIRST_COMMIT_AT as usize).step_by(16) {
        restore(&files);
        edit(&dir.path().join(JOURNALS[0]), |bytes| bytes[at] ^= 1);
        assert_eq!(keys(dir.path()).unwrap(), [[1], [2], [3]], "byte {at}");
    }
}

#[test]
fn a_crash_before_a_new_database_has_its_name_is_harmless() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("store.new"), "half of a database").unwrap();
    fs::write(dir.path().join(JOURNALS[0]), "half of a header").unwrap();
    put(&open(dir.path()).unwrap().0, b"key", b"value").unwrap();
    assert_eq!(keys(dir.path()).unwrap(), [b"key"]);
}

#[test]
fn entries_go_only_when_the_wall_clock_and_the_running_time_agree() {
    const MONTH_MS: u64 = 31 * 86_400_000;
    let (connection, sealer) =
        (rusqlite::Connection::open_in_memory().unwrap(), Sealer::new(IDENTITY).unwrap());
    connection.execute_batch(&format!("{} {}", table::SCHEMA, rows::SCHEMA)).unwrap();
    let mut trail = table::Head::new();
    for row in trail.append(&connection, &[Encoded { bytes: &[1, 5], unix_ms: 5, is_gap: false }], 0).unwrap()
    {
        row.seal(&connection, &sealer, trail.id).unwrap();
    }
    let mut drops = |wall_ms, running_ms| {
        trail.running_ms = running_ms;
        trail.trim(&connection, &sealer, Retention::default(), wall_ms, 0, false).unwrap()
    };
    assert!(!drops(MONTH_MS, 5000), "a jump of the clock dropped it");
    assert!(!drops(5000, MONTH_MS));
    assert!(drops(MONTH_MS, MONTH_MS));
}

#[test]
fn a_migration_seals_only_the_rows_that_are_sound() {
    let dir = tempdir().unwrap();
    let (folder, _) = Folder::open(dir.path(), &own_keys(), Retention::default(), &STEPS[..2]).unwrap();
    for kind in ["first", "second", "third"] {
        drop(folder.fold().unwrap());
        folder.record([Event::new(kind, "ann")]).unwrap();
    }
    let damage = "DROP TABLE audit_seals; UPDATE audit SET max_ms = 5 WHERE first = 2";
    folder.back.lock().database.connection.execute_batch(damage).unwrap();
    drop(folder);
    let reader = AuditReader(open(dir.path()).unwrap().0.into());
    let page = reader.query(&AuditQuery { events: Some(vec![]), ..AuditQuery::default() }).unwrap();
    assert_eq!(Vec::from_iter(page.events.iter().map(|(_, it)| &it.kind)), ["first", "third", "started"]);
    assert_eq!(page.gaps.iter().filter(|gap| gap.cause == GapCause::Damage).count(), 1);
}

#[test]
fn a_crash_is_a_gap_only_if_an_earlier_release_had_it() {
    for (steps, is_gap) in [(&STEPS[..2], true), (STEPS, false)] {
        let dir = tempdir().unwrap();
        drop(Folder::open(dir.path(), &own_keys(), Retention::default(), steps).unwrap());
        let reader = AuditReader(open(dir.path()).unwrap().0.into());
        let mut verifier = crate::audit::Verifier::default();
        let blocks = reader.export(&Default::default()).unwrap().blocks;
        let findings = Vec::from_iter(blocks.iter().flat_map(|block| verifier.check(block)));
        assert!(
            matches!(findings[..], [crate::audit::Finding::Restarted { lists_doubt, .. }] if lists_doubt != is_gap)
        );
    }
}

/// S2822.
#[test]
fn large_commits_do_not_gather_in_the_journals_and_none_leaves_them_long() {
    let dir = tempdir().unwrap();
    let (folder, _) = open(dir.path()).unwrap();
    let longest =
        || JOURNALS.map(|name| fs::metadata(dir.path().join(name)).unwrap().len()).into_iter().max();
    let commit = |number: u8, bytes: usize| {
        let record =
            |index: usize| (vec![number, (index >> 8) as u8, index as u8], Some(Secret::zeroed(64 << 10)));
        folder.commit(&Vec::from_iter((0..bytes >> 16).map(record)), vec![]).unwrap();
    };
    (0..3).for_each(|number| commit(number, LARGE_COMMIT_BYTES));
    assert!(longest() < Some(2 * LARGE_COMMIT_BYTES as u64));
    commit(3, LONGEST_KEPT as usize);
    assert!(longest() <= Some(LONGEST_KEPT));
    put(&folder, b"later", b"value").unwrap();
    drop(folder);
    assert_eq!(keys(dir.path()).unwrap().len(), ((3 * LARGE_COMMIT_BYTES + LONGEST_KEPT as usize) >> 16) + 1);
}
