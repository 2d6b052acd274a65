//! The SQLite database, which holds what has outlived the journal.

mod reseal;
mod rewrite;

use std::fs::{File, OpenOptions};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use rusqlite::{Connection, OpenFlags};
use serde::{Deserialize, Serialize};

use crate::audit::rows::{self, Rows};
use crate::audit::{Encoded, Retention, table};
use crate::error::{Failure, is_bad_page};
use crate::journal::Commit;
use crate::migrate::{OLDEST_FORMAT, SEALED_FORMAT, Step, latest_format};
use crate::packs::{self, Packs};
use crate::seal::{Context, Keys, Sealer};
use crate::{Records, StoreError};

const APPLICATION_ID: i32 = i32::from_be_bytes(*b"KBst");
pub const PAGE_BYTES: usize = 4096;
/// How much is changed at once on a full disk. Even deleting needs as much room again.
const STEP_BYTES: u64 = 256 << 10;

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

impl Summary {
    fn write(&self, connection: &Connection, sealer: &Sealer) -> rusqlite::Result<()> {
        let sealed = sealer.seal(Context::Summary, self);
        connection.prepare_cached("UPDATE summary SET sealed = ?")?.execute([sealed]).map(drop)
    }
}

/// The [fingerprints](Keys::fingerprints) of the keys that the file is under, if they can be read. It takes no lock and
/// writes nothing, so a node may have the file open.
pub fn needed_keys(path: &Path) -> Option<Vec<u8>> {
    let escaped =
        String::from_iter(path.as_os_str().as_encoded_bytes().iter().map(|it| format!("%{it:02x}")));
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(format!("file:{escaped}?immutable=1"), flags).ok()?;
    connection.query_row("SELECT identity FROM summary", [], |row| row.get(0)).ok()
}

/// What a [`Database`] keeps in memory.
fn read_state(connection: &Connection, sealer: &Sealer, path: &Path) -> Result<(Summary, Packs), StoreError> {
    let row = connection.query_row("SELECT identity, sealed FROM summary", [], |row| row.try_into());
    let (identity, sealed): (Vec<u8>, Vec<u8>) = row.map_err(StoreError::sqlite(path))?;
    // An earlier format lacks up to three of the trail's last numbers, which its migration sets.
    let lacking: &[u8] = &[0; 3];
    let summary = sealer.open(Context::Summary, &sealed);
    let summary = summary.and_then(|text| postcard::from_bytes(&[&text, lacking].concat()).ok());
    let summary: Summary = summary.ok_or_else(|| match identity == sealer.keys().fingerprints() {
        true => StoreError::damaged(path, "its summary fails authentication"),
        false => StoreError::WrongIdentity(path.into()),
    })?;
    let packs = Packs::load(connection, sealer.clone()).map_err(|failure| failure.at(path))?;
    if packs.digest != summary.packs_digest {
        return Err(StoreError::damaged(path, "records are missing or out of date"));
    }
    Ok((summary, packs))
}

/// What one transaction adds.
#[derive(Default)]
struct Work<'a> {
    changes: packs::Changes<'a>,
    entries: Vec<Encoded<'a>>,
    /// The last commit that it completes.
    folded: Option<u64>,
    /// How much more of the trail it may drop than it adds.
    drop_bytes: u64,
}

impl<'a> Work<'a> {
    fn entries_of(commits: &[Commit<'a, Encoded<'a>>]) -> Self {
        let entries = commits.iter().flat_map(|commit| &commit.audit).copied().collect();
        Self { entries, folded: commits.last().map(|last| last.number), ..Self::default() }
    }
}

pub struct Database {
    pub last_loss: crate::audit::loss::LastLoss,
    pub(crate) connection: Connection,
    pub(crate) path: PathBuf,
    format: i32,
    sealer: Sealer,
    retention: Retention,
    summary: Summary,
    packs: Packs,
    /// Time until this has been added to the trail's running time.
    counted_until: Instant,
}

impl Database {
    /// Nothing may use the file before this returns.
    pub fn create(draft: &Path, sealer: &Sealer, format: i32) -> Result<(), StoreError> {
        let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(draft);
        let file = file.map_err(StoreError::io("create", draft))?;
        let summary =
            sealer.seal(Context::Summary, &Summary { folded: 0, packs_digest: 0, trail: table::Head::new() });
        let build = |connection: Connection| {
            connection.execute_batch(&format!(
                "PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
                 PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {format}; {SCHEMA} {} {} {}",
                packs::SCHEMA,
                table::SCHEMA,
                rows::SCHEMA
            ))?;
            connection.execute("INSERT INTO summary VALUES (?, ?)", (sealer.keys().fingerprints(), summary))
        };
        Connection::open(draft).and_then(build).map_err(StoreError::sqlite(draft))?;
        file.sync_all().map_err(StoreError::io("sync", draft))
    }

    /// Gives `sealer` whichever of the `candidates` the file is under.
    pub fn open(
        path: &Path,
        sealer: Sealer,
        candidates: &[Keys],
        retention: Retention,
        latest: i32,
    ) -> Result<Self, StoreError> {
        // A transaction ends when this file is emptied. If the last process was killed before syncing
        // that, a power cut could undo a fold whose journal we are about to wipe.
        let rollback = path.with_extension("db-journal");
        if rollback.exists() {
            File::open(&rollback)
                .and_then(|file| file.sync_all())
                .map_err(StoreError::io("sync", &rollback))?;
        }
        rewrite::erase_leftover(path)?;
        let failed = StoreError::sqlite(path);
        let connection = Connection::open(path).map_err(&failed)?;
        let number = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
        if number("application_id").map_err(&failed)? != APPLICATION_ID {
            return Err(StoreError::Foreign(path.into()));
        }
        let format = number("user_version").map_err(&failed)?;
        if !(OLDEST_FORMAT..=latest).contains(&format) {
            return Err(StoreError::Format { path: path.into(), found: format, supported: latest });
        }
        connection.execute_batch(SETTINGS).map_err(&failed)?;

        let needed: Vec<u8> =
            connection.query_row("SELECT identity FROM summary", [], |row| row.get(0)).map_err(&failed)?;
        match candidates.iter().find(|keys| keys.fingerprints() == needed) {
            Some(keys) => sealer.set(keys.clone()),
            None if needed.len() == 2 * sealer.keys().fingerprints().len() => {
                return Err(StoreError::Changing(path.into()));
            }
            None => {}
        }
        let (summary, packs) = read_state(&connection, &sealer, path)?;
        Ok(Self {
            last_loss: Default::default(),
            connection,
            path: path.into(),
            format,
            sealer,
            retention,
            summary,
            packs,
            counted_until: Instant::now(),
        })
    }

    pub fn format(&self) -> i32 {
        self.format
    }

    pub fn folded(&self) -> u64 {
        self.summary.folded
    }

    pub fn trail(&self) -> Rows<'_> {
        Rows { connection: &self.connection, sealer: &self.sealer, head: &self.summary.trail }
    }

    pub fn records(&self) -> Result<Records, StoreError> {
        self.packs.records(&self.connection).map_err(|failure| failure.at(&self.path))
    }

    /// Whether the trail's last entry says that the node stopped in good order.
    pub fn was_stopped(&self) -> Result<bool, StoreError> {
        self.trail().ends_with_a_stop().map_err(StoreError::sqlite(&self.path))
    }

    /// Takes the steps that this database has not. The journals must be empty.
    pub fn migrate(&mut self, steps: &[Step]) -> Result<(), StoreError> {
        let (from, to) = (self.format, latest_format(steps));
        let mut take_steps = || {
            let transaction = self.connection.transaction()?;
            for step in &steps[(from - OLDEST_FORMAT) as usize..] {
                step(&transaction, &mut self.packs, &mut self.summary.trail)?;
            }
            self.summary.packs_digest = self.packs.digest;
            self.summary.write(&transaction, &self.sealer)?;
            transaction.pragma_update(None, "user_version", to)?;
            Ok::<_, Failure>(transaction.commit()?)
        };
        if from < to {
            tracing::info!("migrating {} from format {from} to {to}", self.path.display());
            take_steps().map_err(|failure| failure.at(&self.path))?;
            self.format = to;
        }
        Ok(())
    }

    /// Applies the commits that follow [`folded`](Self::folded) in one synced transaction, and
    /// drops audit entries that are past their retention. With nothing to do, it writes nothing.
    ///
    /// The commits must be durable, since on a nearly full disk it takes several transactions.
    pub fn apply(&mut self, commits: Vec<Commit<Encoded>>) -> Result<(), StoreError> {
        let changes = commits.iter().flat_map(|commit| commit.writes.iter().copied()).collect();
        let work = Work { changes, ..Work::entries_of(&commits) };
        match self.transact(&work) {
            Err(StoreError::DiskFull(_)) => self.apply_in_steps(work.changes, &commits),
            outcome => outcome.map(drop),
        }
    }

    /// All writes go first, and no commit counts as folded until they have. After a crash they are made again.
    fn apply_in_steps(
        &mut self,
        changes: packs::Changes,
        commits: &[Commit<Encoded>],
    ) -> Result<(), StoreError> {
        self.reload()?;
        self.drop_backlog()?;
        let steps = self.packs.split(&self.connection, changes, STEP_BYTES as usize);
        for changes in steps.map_err(StoreError::sqlite(&self.path))? {
            self.transact(&Work { changes, ..Work::default() })?;
        }
        let mut bytes = 0;
        let ends_step = |commit: &Commit<Encoded>| {
            bytes = if bytes >= STEP_BYTES { 0 } else { bytes };
            bytes += commit.audit.iter().map(|entry| entry.bytes.len() as u64).sum::<u64>();
            bytes >= STEP_BYTES
        };
        commits
            .split_inclusive(ends_step)
            .try_for_each(|step| self.transact(&Work::entries_of(step)).map(drop))
    }

    /// After a transaction that failed.
    fn reload(&mut self) -> Result<(), StoreError> {
        (self.summary, self.packs) = read_state(&self.connection, &self.sealer, &self.path)?;
        Ok(())
    }

    /// Stores that about the next `count` entries are copies.
    pub fn expect_copies(&mut self, count: u64) -> Result<(), StoreError> {
        self.summary.trail.copied_until = self.summary.trail.end + count;
        self.summary.write(&self.connection, &self.sealer).map_err(StoreError::sqlite(&self.path))
    }

    /// Drops all that is past its retention, in transactions that a nearly full disk has room for.
    pub fn drop_backlog(&mut self) -> Result<(), StoreError> {
        while self.transact(&Work { drop_bytes: STEP_BYTES, ..Work::default() })? {}
        Ok(())
    }

    /// A transaction that would lengthen the file by more than `bytes` fails as on a full disk.
    pub fn limit_growth(&self, bytes: u64) -> Result<(), StoreError> {
        let pages = self.connection.pragma_query_value(None, "page_count", |row| row.get::<_, u32>(0));
        let most = pages
            .map(|pages| pages.saturating_add((bytes / PAGE_BYTES as u64).try_into().unwrap_or(u32::MAX)));
        most.and_then(|most| self.connection.pragma_update(None, "max_page_count", most))
            .map_err(StoreError::sqlite(&self.path))
    }

    /// Returns whether it dropped any of the trail.
    fn transact(&mut self, work: &Work) -> Result<bool, StoreError> {
        self.past_bad_pages(|this| this.try_to_transact(work))
    }

    fn past_bad_pages<T>(
        &mut self,
        transact: impl Fn(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, StoreError> {
        let outcome = match transact(self) {
            Err(Failure::Sqlite(error)) if is_bad_page(&error) && self.format >= SEALED_FORMAT => {
                self.reload()?;
                self.rewrite()?;
                transact(self)
            }
            outcome => outcome,
        };
        outcome.map_err(|failure| failure.at(&self.path))
    }

    fn try_to_transact(&mut self, work: &Work) -> Result<bool, Failure> {
        let &Work { ref changes, ref entries, folded, drop_bytes } = work;
        let (transaction, summary, sealer) =
            (self.connection.transaction()?, &mut self.summary, &self.sealer);
        let elapsed = self.counted_until.elapsed();
        self.counted_until += elapsed;
        summary.trail.running_ms += elapsed.as_millis() as u64;
        let bytes_before = summary.trail.bytes;
        summary.folded = folded.unwrap_or(summary.folded);
        self.packs.apply(&transaction, changes)?;
        summary.packs_digest = self.packs.digest;
        let added = summary.trail.append(&transaction, entries, 0)?;
        let mut has_dropped = false;
        // Otherwise the migration, which comes next, seals every row.
        if self.format >= SEALED_FORMAT {
            added.iter().try_for_each(|row| row.seal(&transaction, sealer, summary.trail.id))?;
            let pace = summary.trail.bytes - bytes_before + drop_bytes;
            let (now_ms, needs_room) = (crate::unix_ms(), drop_bytes > 0);
            has_dropped =
                summary.trail.trim(&transaction, sealer, self.retention, now_ms, pace, needs_room)?;
        }
        if folded.is_some() || !changes.is_empty() || has_dropped {
            summary.write(&transaction, sealer)?;
        }
        transaction.commit()?;
        Ok(has_dropped)
    }
}
