//! The SQLite database, which holds what has outlived the journal.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::audit::{Entry, Retention, table};
use crate::journal::Commit;
use crate::packs::{self, Packs};
use crate::seal::{Context, Sealer};
use crate::{Records, StoreError};

const APPLICATION_ID: i32 = i32::from_be_bytes(*b"KBst");
/// Raise this whenever the files, the audit entries or the core's records change their form.
const FORMAT: i32 = 2;
pub const PAGE_BYTES: usize = 4096;

/// A rollback journal, cut to nothing after each transaction, leaves no old pages behind.
const SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON; PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -512;";

const SCHEMA: &str = "CREATE TABLE summary (identity BLOB NOT NULL, sealed BLOB NOT NULL);";

#[derive(Serialize, Deserialize)]
struct Summary {
    /// The number of the last commit that the database includes.
    folded: u64,
    packs_digest: u128,
    trail: table::Head,
}

/// A [`StoreError`] that does not yet name its file.
pub enum Failure {
    Sqlite(rusqlite::Error),
    Damage(String),
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Sqlite(error)
    }
}

impl Failure {
    fn at(self, path: &Path) -> StoreError {
        match self {
            Self::Sqlite(error) => StoreError::sqlite(path)(error),
            Self::Damage(cause) => StoreError::damaged(path, cause),
        }
    }
}

pub struct Database {
    pub(crate) connection: Connection,
    pub(crate) path: PathBuf,
    sealer: Sealer,
    retention: Retention,
    summary: Summary,
    packs: Packs,
}

impl Database {
    /// Builds the file under another name, so that a crash cannot leave half of one.
    pub fn create(path: &Path, sealer: &Sealer) -> Result<(), StoreError> {
        let draft = path.with_extension("new");
        let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft);
        let file = file.map_err(StoreError::io("create", &draft))?;
        let summary =
            sealer.seal(Context::Summary, &Summary { folded: 0, packs_digest: 0, trail: table::Head::new() });
        let build = |connection: Connection| {
            connection.execute_batch(&format!(
                "PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
                 PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {FORMAT}; {SCHEMA} {} {}",
                packs::SCHEMA,
                table::SCHEMA
            ))?;
            connection.execute("INSERT INTO summary VALUES (?, ?)", (sealer.fingerprint().as_ref(), summary))
        };
        Connection::open(&draft).and_then(build).map_err(StoreError::sqlite(&draft))?;
        file.sync_all().map_err(StoreError::io("sync", &draft))?;
        fs::rename(&draft, path).map_err(StoreError::io("create", path))
    }

    pub fn open(path: &Path, sealer: Sealer, retention: Retention) -> Result<Self, StoreError> {
        // A transaction ends when this file is emptied. If the last process was killed before syncing
        // that, a power cut could undo a fold whose journal we are about to wipe.
        let rollback = path.with_extension("db-journal");
        if rollback.exists() {
            File::open(&rollback)
                .and_then(|file| file.sync_all())
                .map_err(StoreError::io("sync", &rollback))?;
        }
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

        let row = connection.query_row("SELECT identity, sealed FROM summary", [], |row| row.try_into());
        let (identity, sealed): (Vec<u8>, Vec<u8>) = row.map_err(&failed)?;
        let summary =
            sealer.open(Context::Summary, &sealed).and_then(|text| postcard::from_bytes(&text).ok());
        let summary: Summary = summary.ok_or_else(|| match identity == sealer.fingerprint().as_ref() {
            true => StoreError::damaged(path, "its summary fails authentication"),
            false => StoreError::WrongIdentity(path.into()),
        })?;
        let packs = Packs::load(&connection, sealer.clone()).map_err(|failure| failure.at(path))?;
        if packs.digest != summary.packs_digest {
            return Err(StoreError::damaged(path, "records are missing or out of date"));
        }
        Ok(Self { connection, path: path.into(), sealer, retention, summary, packs })
    }

    pub fn folded(&self) -> u64 {
        self.summary.folded
    }

    pub fn trail(&self) -> &table::Head {
        &self.summary.trail
    }

    pub fn records(&self) -> Result<Records, StoreError> {
        self.packs.records(&self.connection).map_err(|failure| failure.at(&self.path))
    }

    /// Applies the commits that follow [`folded`](Self::folded) in one synced transaction, and
    /// drops audit entries that are past their retention. With nothing to do, it writes nothing.
    pub fn apply(&mut self, commits: Vec<Commit<Entry>>) -> Result<(), StoreError> {
        self.transact(commits).map_err(|failure| failure.at(&self.path))
    }

    fn transact(&mut self, commits: Vec<Commit<Entry>>) -> Result<(), Failure> {
        let transaction = self.connection.transaction()?;
        let mut added = 0;
        if let Some(last) = commits.last() {
            self.summary.folded = last.number;
            let mut changes = packs::Changes::new();
            changes.extend(commits.iter().flat_map(|commit| commit.writes.iter().copied()));
            self.packs.apply(&transaction, &changes)?;
            self.summary.packs_digest = self.packs.digest;
            let entries: Vec<_> = commits.into_iter().flat_map(|commit| commit.audit).collect();
            added = self.summary.trail.append(&transaction, &entries)?;
            let summary = self.sealer.seal(Context::Summary, &self.summary);
            transaction.prepare_cached("UPDATE summary SET sealed = ?")?.execute([summary])?;
        }
        self.summary.trail.trim(&transaction, self.retention, crate::unix_ms(), added)?;
        Ok(transaction.commit()?)
    }
}
