//! Kills a process that commits and folds without pause, so the kills land at every stage of both.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use keybraid_core::{Batch, Secret};
use keybraid_store::{ExportQuery, Records, Retention, Store};

const DIR_VARIABLE: &str = "KEYBRAID_STORE_VICTIM";
const TEST: &str = "a_killed_writer_leaves_whole_commits_and_all_that_it_reported";
const SLOTS: u64 = 40;

fn open(dir: &Path) -> (Store, Records) {
    Store::open(dir, &[7; 32], Retention::default()).unwrap()
}

/// Commit `number` writes itself to the counter and to one slot.
fn writes(number: u64) -> Records {
    let value = Secret::from(number.to_be_bytes().repeat(200));
    vec![(vec![0], value.clone()), (vec![1, (number % SLOTS) as u8], value)]
}

fn counter(records: &Records) -> u64 {
    records.first().map_or(0, |(_, value)| u64::from_be_bytes(*value.expose().first_chunk().unwrap()))
}

fn write_until_killed(dir: &Path) {
    let (store, records) = open(dir);
    let reader = store.audit();
    // Each read of the trail folds first.
    std::thread::spawn(move || {
        while reader.export(&ExportQuery { from: u64::MAX, ..ExportQuery::default() }).is_ok() {}
    });
    for number in counter(&records) + 1.. {
        let writes = writes(number).into_iter().map(|(key, value)| (key, Some(value))).collect();
        store.commit(&Batch { writes, audit: vec![] }).unwrap();
        println!("{number}");
    }
}

#[test]
fn a_killed_writer_leaves_whole_commits_and_all_that_it_reported() {
    if let Some(dir) = std::env::var_os(DIR_VARIABLE) {
        return write_until_killed(Path::new(&dir));
    }
    let dir = tempfile::tempdir().unwrap();
    for round in 0..60 {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([TEST, "--nocapture"]).env(DIR_VARIABLE, dir.path()).stdout(Stdio::piped());
        let mut victim = command.spawn().unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines();
        let mut reported = lines.filter_map(|line| line.unwrap().parse::<u64>().ok());
        let first = reported.next();
        std::thread::sleep(Duration::from_micros(round * 130));
        victim.kill().unwrap();
        victim.wait().unwrap();
        let last = reported.last().or(first).expect("the writer failed to start");

        let records = open(dir.path()).1;
        let stored = counter(&records);
        assert!((last..=last + 1).contains(&stored), "{last} was reported, and {stored} is stored");
        let expected: std::collections::BTreeMap<_, _> =
            (stored.saturating_sub(SLOTS) + 1..=stored).flat_map(writes).collect();
        assert!(records == Vec::from_iter(expected), "round {round}");
    }
}
