//! Measures the store on the disk that holds the current directory:
//! `cargo run --release -p keybraid-store --example measure`.

use std::error::Error;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use keybraid_core::{AuditEntry, AuditEvent, Batch, KeyId, NodeId, Secret};
use keybraid_store::carve::Carving;
use keybraid_store::{AuditQuery, Retention, Store};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use uuid::Uuid;

const IDENTITY: &[u8] = &[7; 32];
const RUN: Duration = Duration::from_secs(10);

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

fn main() -> Outcome {
    let dir = tempfile::tempdir_in(".")?;
    let open = || Store::open(dir.path(), IDENTITY, Retention::default());
    let store = open()?.0;
    let reserve = (0..15_000_000 / 4096).map(|index| (key(0, index), Some(Secret::zeroed(4096))));
    store.commit(&Batch { writes: reserve.collect(), audit: vec![] })?;
    drop(store);
    let start = Instant::now();
    let store = open()?.0;
    println!("open with 15 MB of records: {:.0?}", start.elapsed());

    erasure(&store, dir.path())?;
    for (commits_per_s, rekeys, life) in [(150, 1, 1), (150, 1, 150), (500, 100, 1), (500, 100, 500)] {
        paced(&store, commits_per_s, rekeys, life)?;
    }
    search(&store)
}

fn key(kind: u8, index: u64) -> Vec<u8> {
    [&[kind; 9][..], &index.to_be_bytes()].concat()
}

/// Each rekey writes a record twice, adds an audit entry, and deletes the record `2 * life` commits later.
fn batch(commit: u64, rekeys: u64, life: u64) -> Outcome<Batch> {
    let mut batch = Batch::default();
    for index in commit * rekeys..(commit + 1) * rekeys {
        let record = || Some(Secret::zeroed(150));
        batch.writes.extend([
            (key(1, index + 2 * life * rekeys), record()),
            (key(1, index + life * rekeys), record()),
            (key(1, index), None),
        ]);
        batch.audit.push(AuditEntry {
            unix_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            event: AuditEvent::Issued,
            id: KeyId(Uuid::from_u128(rand::random())),
            master: "master-1234".into(),
            slave: "slave-1234".into(),
            key_bits: 256,
            paths: [[1, 2, 3, 4].map(NodeId).into(), [1, 5, 6, 7, 4].map(NodeId).into()].into(),
            path_bits: [248, 8].into(),
            hybrid: true,
            certificate: keybraid_core::ShortFingerprint::of("5d1c09e7b2a4f863"),
        });
    }
    Ok(batch)
}

fn cpu_micros() -> Outcome<i64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds())
}

/// The CPU time includes folding, making the batches and sleeping between them.
fn paced(store: &Store, commits_per_s: u32, rekeys: u64, life: u64) -> Outcome {
    let (start, cpu_before, mut waits) = (Instant::now(), cpu_micros()?, Vec::new());
    for commit in 0..commits_per_s * RUN.as_secs() as u32 {
        let batch = batch(commit.into(), rekeys, life)?;
        sleep((Duration::from_secs(commit.into()) / commits_per_s).saturating_sub(start.elapsed()));
        let began = Instant::now();
        store.commit(&batch)?;
        waits.push(began.elapsed());
    }
    waits.sort();
    println!(
        "{commits_per_s} commits/s, {:.0} writes/s, records last {} ms: {} µs of CPU a commit, wait p50 {:.0?}, p99.9 {:.1?}",
        (waits.len() as u64 * rekeys * 3) as f64 / start.elapsed().as_secs_f64(),
        2000 * life / u64::from(commits_per_s),
        (cpu_micros()? - cpu_before) / waits.len() as i64,
        waits[waits.len() / 2],
        waits[waits.len() * 999 / 1000],
    );
    Ok(())
}

fn erasure(store: &Store, dir: &Path) -> Outcome {
    let mut slowest = Duration::ZERO;
    for _ in 0..5 {
        let secret: [u8; 32] = rand::random();
        let writes = vec![(key(2, 0), Some(Secret::copy_of(&secret))), (key(2, 0), None)];
        store.commit(&Batch { writes, audit: vec![] })?;
        let start = Instant::now();
        while Carving::of(dir, IDENTITY)?.yields(&secret) {}
        slowest = slowest.max(start.elapsed());
    }
    println!("slowest of 5 erasures, carving included: {slowest:.2?}");
    Ok(())
}

fn search(store: &Store) -> Outcome {
    let (start, mut next) = (Instant::now(), Some(0));
    while let Some(from) = next {
        let id = Some(KeyId(Uuid::max()));
        next = store.audit().query(&AuditQuery { id, from, ..AuditQuery::default() })?.next;
    }
    println!("search of all those audit entries for an ID: {:.0?}", start.elapsed());
    Ok(())
}
