//! The SQLite database, which holds what has outlived the journal.

use std::collections::HashMap;
use std::fs::{self, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use keybraid_core::Secret;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::audit::{Entry, Retention, table};
use crate::journal::Commit;
use crate::seal::{Context, Sealer};
use crate::{Records, StoreError};

const APPLICATION_ID: i32 = i32::from_be_bytes(*b"KBst");
/// Raise this whenever the files, the audit entries or the core's records change their form.
const FORMAT: i32 = 1;
pub const PAGE_BYTES: usize = 1024;

/// A rollback journal, cut to nothing after each transaction, leaves no old pages behind.
const SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -512;";

const SCHEMA: &str = "
    CREATE TABLE summary (identity BLOB NOT NULL, sealed BLOB NOT NULL);
    CREATE TABLE records (key BLOB NOT NULL UNIQUE, filler BLOB NOT NULL, sealed BLOB NOT NULL);";

/// When SQLite rebalances a tree it leaves stale copies of rows, which `secure_delete` never finds.
/// A page of filler pushes the value onto overflow pages, which never move and are zeroed when freed.
const PUT: &str = "INSERT OR REPLACE INTO records VALUES (?, zeroblob(?), ?)";

#[derive(Serialize, Deserialize)]
struct Summary {
    /// The number of the last commit that the database includes.
    folded: u64,
    trail: table::Head,
}

pub struct Database {
    pub(crate) connection: Connection,
    pub(crate) path: PathBuf,
    sealer: Sealer,
    retention: Retention,
    summary: Summary,
}

impl Database {
    /// Builds the file under another name, so that a crash cannot leave half of one.
    pub fn create(path: &Path, sealer: &Sealer) -> Result<(), StoreError> {
        let draft = path.with_extension("new");
        let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft);
        let file = file.map_err(StoreError::io("create", &draft))?;
        let summary = sealer.seal_value(Context::Summary, &Summary { folded: 0, trail: table::Head::new() });
        let build = |connection: Connection| {
            connection.execute_batch(&format!(
                "PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
                 PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {FORMAT}; {SCHEMA} {}",
                table::SCHEMA
            ))?;
            connection.execute("INSERT INTO summary VALUES (?, ?)", (sealer.fingerprint().as_ref(), summary))
        };
        Connection::open(&draft).and_then(build).map_err(StoreError::sqlite(&draft))?;
        file.sync_all().map_err(StoreError::io("sync", &draft))?;
        fs::rename(&draft, path).map_err(StoreError::io("create", path))
    }

    pub fn open(path: &Path, sealer: Sealer, retention: Retention) -> Result<Self, StoreError> {
        let failed = StoreError::sqlite(path);
        let connection = Connection::open(path).map_err(&failed)?;
        let number = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
        if number("application_id").map_err(&failed)? != APPLICATION_ID {
            return Err(StoreError::Foreign(path.into()));
        }
        let found = number("user_version").map_err(&failed)?;
        if found != FORMAT {
            return Err(StoreError::Format { path: path.into(), found, supported: FORMAT });
        }
        connection.execute_batch(SETTINGS).map_err(&failed)?;

        // A row that damage has unlinked from its table is still in the index, and the other way round.
        let verdict =
            connection.query_row("PRAGMA integrity_check(records)", [], |row| row.get::<_, String>(0));
        match verdict.map_err(&failed)?.as_str() {
            "ok" => {}
            problem => return Err(StoreError::damaged(path, problem.replace('\n', " "))),
        }
        let row = connection.query_row("SELECT identity, sealed FROM summary", [], |row| row.try_into());
        let (identity, sealed): (Vec<u8>, Vec<u8>) = row.map_err(&failed)?;
        let summary =
            sealer.open(Context::Summary, &sealed).and_then(|text| postcard::from_bytes(&text).ok());
        match summary {
            Some(summary) => Ok(Self { connection, path: path.into(), sealer, retention, summary }),
            None if identity != sealer.fingerprint().as_ref() => Err(StoreError::WrongIdentity(path.into())),
            None => Err(StoreError::damaged(path, "its summary fails authentication")),
        }
    }

    pub fn folded(&self) -> u64 {
        self.summary.folded
    }

    pub fn trail(&self) -> &table::Head {
        &self.summary.trail
    }

    pub fn records(&self) -> Result<Records, StoreError> {
        let failed = StoreError::sqlite(&self.path);
        let mut select =
            self.connection.prepare("SELECT key, sealed FROM records ORDER BY key").map_err(&failed)?;
        let rows = select.query_map([], |row| <(Vec<u8>, Vec<u8>)>::try_from(row)).map_err(&failed)?;
        rows.map(|row| {
            let (key, sealed) = row.map_err(&failed)?;
            let mut text = self.sealer.open(Context::Record(&key), &sealed).ok_or_else(|| {
                StoreError::damaged(&self.path, format!("record {} fails authentication", hex::encode(&key)))
            })?;
            Ok((key, Secret::from(std::mem::take(&mut *text))))
        })
        .collect()
    }

    /// Applies the commits that follow [`folded`](Self::folded) in one synced transaction, and
    /// drops audit entries that are past their retention. With nothing to do, it writes nothing.
    pub fn apply(&mut self, commits: Vec<Commit<Entry>>) -> Result<(), StoreError> {
        self.transact(commits).map_err(StoreError::sqlite(&self.path))
    }

    fn transact(&mut self, commits: Vec<Commit<Entry>>) -> rusqlite::Result<()> {
        let transaction = self.connection.transaction()?;
        let mut added = 0;
        if let Some(last) = commits.last() {
            self.summary.folded = last.number;
            let latest: HashMap<_, _> =
                commits.iter().flat_map(|commit| commit.writes.iter().copied()).collect();
            let mut put = transaction.prepare_cached(PUT)?;
            let mut delete = transaction.prepare_cached("DELETE FROM records WHERE key = ?")?;
            for (key, value) in latest {
                let key: &[u8] = key;
                match value {
                    Some(value) => {
                        let fill = |text: &mut [u8]| text.copy_from_slice(value);
                        let sealed = self.sealer.seal(Context::Record(key), value.len(), fill);
                        put.execute((key, PAGE_BYTES as i64, sealed))?
                    }
                    None => delete.execute([key])?,
                };
            }
            let entries: Vec<_> = commits.into_iter().flat_map(|commit| commit.audit).collect();
            added = self.summary.trail.append(&transaction, &entries)?;
            let summary = self.sealer.seal_value(Context::Summary, &self.summary);
            transaction.prepare_cached("UPDATE summary SET sealed = ?")?.execute([summary])?;
        }
        self.summary.trail.trim(&transaction, self.retention, crate::unix_ms(), added)?;
        transaction.commit()
    }
}
