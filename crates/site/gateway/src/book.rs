//! `crossings.db`: what this machine knows of each key that came from a peer. Nothing in it is secret.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use keybraid_types::Secret;
use rusqlite::{Connection, OptionalExtension, params};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use uuid::Uuid;

use crate::messages::{MAX_IDS, encode_key};
use crate::{Failure, Pair};

const MAX_WAITING_JOBS: usize = 4096;
/// As many of the longest keys as fit in a reply.
pub const ROWS_IN_A_PAGE: usize = 256;
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// Rows go by `clock`, which counts the seconds that the book has been open with rows in it, so no jump of the
/// machine's clock can end one early.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS keys (
        master TEXT, slave TEXT, id BLOB, fate INTEGER NOT NULL, until INTEGER NOT NULL,
        pad BLOB, hidden BLOB, expires INTEGER, has_twin INTEGER, print BLOB, run INTEGER, was_copied INTEGER,
        UNIQUE (master, slave, id)
    );
    CREATE INDEX IF NOT EXISTS keys_by_end ON keys (until);
    CREATE INDEX IF NOT EXISTS keys_by_pair ON keys (master, slave);
    CREATE TABLE IF NOT EXISTS clock AS SELECT 0 AS now, 0 AS run;
    UPDATE clock SET run = run + 1;";
/// A book vouches that it never gave a key out only if it has seen that key's whole life.
const VOID: &str =
    "fate = iif(run = (SELECT run FROM clock) AND NOT was_copied AND NOT has_twin, 2, 4), hidden = NULL";

/// A peer's key, under a pad.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: Uuid,
    /// The ID of our own key of the pair that hides it.
    pub pad: Uuid,
    #[serde(serialize_with = "encode_key", deserialize_with = "keybraid_etsi::decode_key")]
    pub hidden: Secret,
    pub expires_unix_s: i64,
    /// Another book may have the key under another pad, so the slave could get it twice.
    pub has_twin: bool,
    /// Tells the run that took the key whether a repeat has the same bytes. It never leaves the machine.
    #[serde(skip)]
    pub print: [u8; 16],
}

/// Only `Held`, `Stale` and `Copied` ever change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Held,
    /// The slave may have had it.
    Claimed,
    Voided,
    /// Voided before this book had it.
    Barred,
    /// Voided, but it may have been claimed first.
    Dropped,
    /// Held since an earlier run. The disk may be an old copy, which lacks a claim or a void.
    Stale,
    /// Known only from another book, so it is no second opinion.
    Copied,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub id: Uuid,
    pub fate: Fate,
    /// Unless it has been voided.
    pub entry: Option<Entry>,
    /// In its book. Later rows have higher ones.
    pub place: i64,
    /// How much longer it is remembered.
    pub keep_s: u32,
}

/// Each is answered, once it is durable, with the rows that then exist for its IDs. A void's have no entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Look(Vec<Uuid>),
    /// The first entry for an ID stands.
    Put {
        entries: Vec<Entry>,
        keep_s: u32,
    },
    /// A stale row is claimed only once it `is_checked` against other books.
    Claim {
        ids: Vec<Uuid>,
        is_checked: bool,
    },
    Void {
        ids: Vec<Uuid>,
        keep_s: u32,
    },
    /// Its IDs are the latest [`MAX_IDS`] of those that it voids.
    VoidAll,
    /// The pair's last [`ROWS_IN_A_PAGE`] before this place, the latest first.
    Page {
        before: i64,
    },
    /// Takes in another book's page, and is answered with no rows.
    #[serde(skip)]
    Merge(Vec<Row>),
}

struct Job(Pair, Change, oneshot::Sender<Vec<Row>>);

/// It has no file or thread until it is needed.
pub struct Book {
    path: PathBuf,
    jobs: OnceLock<SyncSender<Job>>,
}

impl Book {
    pub fn new(data: &Path) -> Self {
        Self { path: data.join("crossings.db"), jobs: OnceLock::new() }
    }

    /// Goes on forgetting the rows of earlier runs.
    pub fn resume(&self) {
        if self.path.exists() {
            self.jobs();
        }
    }

    pub async fn apply(&self, pair: &Pair, change: Change) -> Result<Vec<Row>, Failure> {
        let (answer, rows) = oneshot::channel();
        self.jobs().try_send(Job(pair.clone(), change, answer)).or(Err(Failure::OVERLOADED))?;
        rows.await.or(Err(Failure::OVERLOADED))
    }

    fn jobs(&self) -> &SyncSender<Job> {
        self.jobs.get_or_init(|| {
            let ((sender, jobs), path) = (sync_channel(MAX_WAITING_JOBS), self.path.clone());
            std::thread::spawn(move || {
                while let Err(cause) = keep(&path, &jobs) {
                    tracing::error!("{}: {cause}", path.display());
                    std::thread::sleep(SWEEP_EVERY);
                    jobs.try_iter().for_each(drop);
                }
            });
            sender
        })
    }
}

/// One commit serves all the jobs that are waiting.
fn keep(path: &Path, jobs: &Receiver<Job>) -> rusqlite::Result<()> {
    let (mut database, mut swept) = (Connection::open(path)?, Instant::now());
    database.execute_batch(SCHEMA)?;
    loop {
        let first = match jobs.recv_timeout(SWEEP_EVERY) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            first => first.ok(),
        };
        let (transaction, mut answers) = (database.transaction()?, Vec::new());
        for Job(pair, change, answer) in first.into_iter().chain(jobs.try_iter().take(256)) {
            answers.push((answer, apply(&transaction, &pair, change)?));
        }
        if swept.elapsed() >= SWEEP_EVERY {
            swept += SWEEP_EVERY;
            sweep(&transaction)?;
        }
        transaction.commit()?;
        answers.into_iter().for_each(|(answer, rows)| drop(answer.send(rows)));
    }
}

fn sweep(database: &Connection) -> rusqlite::Result<()> {
    database.execute_batch(
        "UPDATE clock SET now = now + 1 WHERE EXISTS (SELECT 1 FROM keys);
         DELETE FROM keys WHERE until < (SELECT now FROM clock);",
    )
}

fn apply(database: &Connection, pair: &Pair, change: Change) -> rusqlite::Result<Vec<Row>> {
    let Pair { master, slave } = pair;
    let is_void = matches!(change, Change::Void { .. } | Change::VoidAll);
    let ids: Vec<Uuid> = match change {
        Change::Look(ids) => ids,
        Change::Put { entries, keep_s } => {
            let mut put = database.prepare_cached(
                "INSERT INTO keys VALUES (?, ?, ?, 0, (SELECT now FROM clock) + ?, ?, ?, ?, ?, ?, (SELECT run FROM clock), 0)
                 ON CONFLICT DO UPDATE SET has_twin = 1 WHERE excluded.has_twin OR excluded.pad != pad",
            )?;
            for Entry { id, pad, hidden, expires_unix_s, has_twin, print } in &entries {
                let (id, pad, hidden) = (id.as_bytes(), pad.as_bytes(), hidden.expose());
                put.execute(params![
                    master,
                    slave,
                    id,
                    keep_s,
                    pad,
                    hidden,
                    expires_unix_s,
                    has_twin,
                    print
                ])?;
            }
            entries.iter().map(|entry| entry.id).collect()
        }
        Change::Claim { ids, is_checked } => {
            let mut claim = database.prepare_cached(
                "UPDATE keys SET fate = 1 WHERE (master, slave, id, fate) = (?, ?, ?, 0)
                 AND (? OR run = (SELECT run FROM clock))",
            )?;
            ids.iter()
                .try_for_each(|id| claim.execute((master, slave, id.as_bytes(), is_checked)).map(drop))?;
            ids
        }
        Change::Void { ids, keep_s } => {
            let mut void = database.prepare_cached(
                &format!("INSERT INTO keys (master, slave, id, fate, until) VALUES (?, ?, ?, 3, (SELECT now FROM clock) + ?)
                 ON CONFLICT DO UPDATE SET {VOID} WHERE fate = 0"),
            )?;
            ids.iter().try_for_each(|id| void.execute((master, slave, id.as_bytes(), keep_s)).map(drop))?;
            ids
        }
        Change::VoidAll => {
            const HELD: &str = "WHERE (master, slave, fate) = (?, ?, 0)";
            let mut latest = database
                .prepare(&format!("SELECT id FROM keys {HELD} ORDER BY rowid DESC LIMIT {MAX_IDS}"))?;
            let ids = latest
                .query_map((master, slave), |row| row.get(0).map(Uuid::from_bytes))?
                .collect::<Result<_, _>>()?;
            database.execute(&format!("UPDATE keys SET {VOID} {HELD}"), (master, slave))?;
            ids
        }
        Change::Page { before } => database
            .prepare_cached(&format!(
                "SELECT id FROM keys INDEXED BY keys_by_pair WHERE master = ? AND slave = ? AND rowid < ?
                 ORDER BY rowid DESC LIMIT {ROWS_IN_A_PAGE}"
            ))?
            .query_map((master, slave, before), |row| row.get(0).map(Uuid::from_bytes))?
            .collect::<Result<_, _>>()?,
        Change::Merge(rows) => {
            rows.iter().try_for_each(|row| merge(database, pair, row))?;
            Vec::new()
        }
    };
    ids.into_iter().filter_map(|id| read(database, pair, id, !is_void).transpose()).collect()
}

fn merge(database: &Connection, pair: &Pair, row: &Row) -> rusqlite::Result<()> {
    let mut merge = database.prepare_cached(
        "INSERT INTO keys VALUES (?, ?, ?, ?, (SELECT now FROM clock) + ?, ?, ?, ?, ?, zeroblob(16), NULL, 1)
         ON CONFLICT DO UPDATE SET
             was_copied = 1,
             has_twin = (has_twin OR excluded.has_twin OR excluded.pad != pad) IS TRUE,
             hidden = iif(fate = 0 AND excluded.fate > 1, NULL, hidden),
             fate = iif(fate != 0, fate, iif(excluded.fate > 1, 4, excluded.fate))
         WHERE fate = 0 OR excluded.has_twin OR excluded.pad != pad",
    )?;
    let fate: u8 = match row.fate {
        Fate::Held | Fate::Stale | Fate::Copied => 0,
        Fate::Claimed => 1,
        Fate::Barred => 3,
        Fate::Voided | Fate::Dropped => 4,
    };
    let entry = row.entry.as_ref();
    let (pad, hidden) = entry.map(|entry| (entry.pad.as_bytes(), entry.hidden.expose())).unzip();
    let (expires, has_twin) = entry.map(|entry| (entry.expires_unix_s, entry.has_twin)).unzip();
    let Pair { master, slave } = pair;
    merge
        .execute((master, slave, row.id.as_bytes(), fate, row.keep_s, pad, hidden, expires, has_twin))
        .map(drop)
}

fn read(database: &Connection, pair: &Pair, id: Uuid, with_entry: bool) -> rusqlite::Result<Option<Row>> {
    let mut select = database.prepare_cached(
        "SELECT fate, pad, hidden, expires, has_twin, print, run IS (SELECT run FROM clock),
             rowid, until - (SELECT now FROM clock), run IS NULL
         FROM keys WHERE (master, slave, id) = (?, ?, ?)",
    )?;
    let row = select.query_row((&pair.master, &pair.slave, id.as_bytes()), |row| {
        let fate = match (row.get::<_, u8>(0)?, row.get(6)?) {
            (0, true) => Fate::Held,
            (0, false) if row.get(9)? => Fate::Copied,
            (0, false) => Fate::Stale,
            (1, _) => Fate::Claimed,
            (2, _) => Fate::Voided,
            (3, _) => Fate::Barred,
            _ => Fate::Dropped,
        };
        let entry = match row.get::<_, Option<Vec<u8>>>(2)?.filter(|_| with_entry) {
            None => None,
            Some(hidden) => Some(Entry {
                id,
                pad: Uuid::from_bytes(row.get(1)?),
                hidden: hidden.into(),
                expires_unix_s: row.get(3)?,
                has_twin: row.get(4)?,
                print: row.get(5)?,
            }),
        };
        Ok(Row { id, fate, entry, place: row.get(7)?, keep_s: row.get(8)? })
    });
    row.optional()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_remembered_for_its_time_and_only_for_its_pair() {
        let database = Connection::open_in_memory().unwrap();
        database.execute_batch(SCHEMA).unwrap();
        let [pair, other] = ["alice", "bob"].map(|slave| Pair { master: "zoe".into(), slave: slave.into() });
        let ids = vec![Uuid::from_u128(1)];
        let is_known = |pair: &Pair| !apply(&database, pair, Change::Look(ids.clone())).unwrap().is_empty();
        apply(&database, &pair, Change::Void { ids: ids.clone(), keep_s: 3 }).unwrap();
        for _ in 0..=3 {
            assert!(is_known(&pair) && !is_known(&other));
            sweep(&database).unwrap();
        }
        assert!(!is_known(&pair));
    }
}
