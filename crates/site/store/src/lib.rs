//! A node's data folder: its records and its audit trail.
//!
//! A commit is one write and one sync to a journal file. Within two seconds, another thread folds the
//! journal into SQLite and zeroes it. Most records are deleted by then and never reach SQLite.

pub mod audit;
pub mod carve;
pub mod convert;
mod database;
mod error;
mod folder;
mod journal;
mod key_change;
mod migrate;
mod packs;
mod reserve;
mod seal;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use keybraid_core::{Batch, Config, RecordKey, Secret};

use audit::Stored;
pub use audit::{AuditPage, AuditQuery, AuditReader, ExportPage, ExportQuery, Retention};
pub use error::StoreError;
use folder::Folder;
pub use key_change::KeyChanger;
pub use migrate::FORMAT;
pub use reserve::free_bytes;

/// Every record in a store.
pub type Records = Vec<(RecordKey, Secret)>;

/// An open data folder. Dropping it erases whatever is still due to be erased.
pub struct Store {
    folder: Arc<Folder>,
    folding: Option<JoinHandle<Result<(), StoreError>>>,
}

impl Store {
    /// Opens or creates the folder, recovers from any crash and returns all records.
    ///
    /// `identity` is 32 or more secret bytes that are kept outside the folder.
    pub fn open(dir: &Path, identity: &[u8], retention: Retention) -> Result<(Self, Records), StoreError> {
        Self::open_for(None, dir, identity, retention)
    }

    /// The same. Given the configuration of the folder's node, it converts an earlier release's folder too.
    pub fn open_for(
        node: Option<&Config>,
        dir: &Path,
        identity: &[u8],
        retention: Retention,
    ) -> Result<(Self, Records), StoreError> {
        Self::open_within(FORMAT..=FORMAT, node, dir, (identity, None), retention)
    }

    /// The same, but it leaves a folder in any of these formats as it is, and gives any other the first. `next` is an
    /// identity that a [change](KeyChanger) may have put some or all of it under.
    pub fn open_within(
        formats: RangeInclusive<i32>,
        node: Option<&Config>,
        dir: &Path,
        (identity, next): (&[u8], Option<&[u8]>),
        retention: Retention,
    ) -> Result<(Self, Records), StoreError> {
        let convert: migrate::Step =
            &|connection, packs, _| migrate::convert_records(connection, packs, dir, node);
        let mut steps = [migrate::STEPS, &[convert]].concat();
        let format = Self::format_of(dir).unwrap_or(0).clamp(*formats.start(), *formats.end());
        steps.resize((format - migrate::OLDEST_FORMAT) as usize, &|_, _, _| Ok(()));
        let (folder, records) =
            Folder::open(dir, &seal::Keys::candidates(identity, next)?, retention, &steps)?;
        let folder = Arc::new(folder);
        let shared = folder.clone();
        let fold = move || shared.keep_folding().inspect_err(|error| tracing::error!("{error}"));
        let thread = thread::Builder::new().name("store-fold".into()).spawn(fold);
        let thread = thread.map_err(StoreError::io("start a thread for", dir))?;
        Ok((Self { folder, folding: Some(thread) }, records))
    }

    /// `None` if it has none that can be read. SQLite is not asked, since it may write as it opens.
    pub fn format_of(dir: &Path) -> Option<i32> {
        const USER_VERSION_AT: u64 = 60;
        let mut format = [0; 4];
        std::fs::File::open(dir.join(folder::DATABASE))
            .ok()?
            .read_exact_at(&mut format, USER_VERSION_AT)
            .ok()?;
        Some(i32::from_be_bytes(format)).filter(|format| *format >= migrate::OLDEST_FORMAT)
    }

    /// Fails if the folder is under neither `identity` nor a change to `next`. Another process may have it open.
    pub fn check_keys(dir: &Path, (identity, next): (&[u8], Option<&[u8]>)) -> Result<(), StoreError> {
        let (path, candidates) = (dir.join(folder::DATABASE), seal::Keys::candidates(identity, next)?);
        match database::needed_keys(&path) {
            Some(needed) if candidates.iter().all(|keys| keys.fingerprints() != needed) => {
                let is_changing = needed.len() == 2 * candidates[0].fingerprints().len();
                Err(if is_changing { StoreError::Changing(path) } else { StoreError::WrongIdentity(path) })
            }
            _ => Ok(()),
        }
    }

    /// Fails if [`open`](Self::open) would refuse this for any folder.
    pub fn check_identity(identity: &[u8]) -> Result<(), StoreError> {
        seal::Sealer::new(identity).map(drop)
    }

    /// Makes the whole batch durable, or none of it. After an error, stop the node: every later
    /// commit fails too. A failure to erase in the background is also reported here.
    pub fn commit(&self, batch: &Batch) -> Result<(), StoreError> {
        self.commit_overlapping(batch, || ())
    }

    /// The same, but once it has called `on_written`, another thread may begin the next commit. Their syncs overlap, yet
    /// none succeeds, or outlasts a crash, without all before it.
    pub fn commit_overlapping(&self, batch: &Batch, on_written: impl FnOnce()) -> Result<(), StoreError> {
        self.folder.commit_overlapping(
            &batch.writes,
            batch.audit.iter().map(Stored::from).collect(),
            on_written,
        )
    }

    /// Every record, as of the last commit.
    pub fn records(&self) -> Result<Records, StoreError> {
        self.folder.fold()?.database.records()
    }

    /// Marks in the audit trail that this disk turned out to be an old copy, so entries are missing.
    pub fn note_rollback(&self) -> Result<(), StoreError> {
        self.folder.note_rollback()
    }

    /// After a run's last commit. The next start then counts as no gap in the trail, and until then every write fails.
    pub fn note_stop(&self) -> Result<(), StoreError> {
        self.folder.note_stop()
    }

    /// A reader holds the folder's lock until it is dropped.
    pub fn audit(&self) -> AuditReader {
        AuditReader(self.folder.clone())
    }

    /// As dropping it does, it waits for the last fold. That can fail like a commit.
    pub fn close(&mut self) -> Result<(), StoreError> {
        self.folder.close();
        self.folding.take().and_then(|thread| thread.join().ok()).unwrap_or(Ok(()))
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        let _ = self.close();
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
