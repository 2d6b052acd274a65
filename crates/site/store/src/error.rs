//! Why a store cannot be opened or written.

use std::io;
use std::path::{Path, PathBuf};

use rusqlite::ErrorCode;

const READ_OR_WRITE: &str = "read or write";

/// Every one of these is fatal to the node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the storage secret has {0} bytes, and needs at least 32")]
    ShortIdentity(usize),
    #[error("{0} is in use by another process")]
    Locked(PathBuf),
    #[error("{0} is not a Keybraid store")]
    Foreign(PathBuf),
    #[error("{0} is from an earlier release: start its node, which converts it")]
    Unconverted(PathBuf),
    #[error(
        "{path} has format {found}, and this Keybraid reads formats 2 to {supported}: run the release that wrote it"
    )]
    Format { path: PathBuf, found: i32, supported: i32 },
    #[error("{0} belongs to another node, or this node's storage secret has changed")]
    WrongIdentity(PathBuf),
    #[error("{0} is in the middle of a change of storage key, and needs both the old one and the next")]
    Changing(PathBuf),
    #[error("{path} is damaged ({cause}): move the data folder away, and the node will start empty")]
    Damaged { path: PathBuf, cause: String },
    #[error("cannot write {0}: the disk is full")]
    DiskFull(PathBuf),
    #[error("{0} takes no more entries, since its node has stopped")]
    Stopped(PathBuf),
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: String },
}

impl StoreError {
    /// Whether the kernel may have dropped what was being written, so that no process should try again.
    pub fn is_failed_write(&self) -> bool {
        matches!(self, Self::Io { action: "write" | "sync" | "shorten" | "erase" | READ_OR_WRITE, .. })
    }

    pub(crate) fn damaged(path: &Path, cause: impl ToString) -> Self {
        Self::Damaged { path: path.into(), cause: cause.to_string() }
    }

    pub(crate) fn io(action: &'static str, path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull(path.into()),
            _ => Self::Io { action, path: path.into(), cause: error.to_string() },
        }
    }

    pub(crate) fn sqlite(path: &Path) -> impl Fn(rusqlite::Error) -> Self {
        move |error| match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::DiskFull(path.into()),
            Some(ErrorCode::NotADatabase) => Self::Foreign(path.into()),
            // Without a code, a row was missing or had the wrong shape.
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::Unknown) | None => Self::damaged(path, error),
            Some(ErrorCode::SystemIoFailure) => {
                Self::Io { action: READ_OR_WRITE, path: path.into(), cause: error.to_string() }
            }
            Some(_) => Self::Io { action: "use", path: path.into(), cause: error.to_string() },
        }
    }
}

/// Whether a page of the file is not one that SQLite wrote.
pub fn is_bad_page(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

/// A [`StoreError`] that does not yet name its file.
pub enum Failure {
    Sqlite(rusqlite::Error),
    Damage(String),
    /// It names another.
    Other(StoreError),
}

impl From<rusqlite::Error> for Failure {
    fn from(error: rusqlite::Error) -> Self {
        Self::Sqlite(error)
    }
}

impl Failure {
    pub fn at(self, path: &Path) -> StoreError {
        match self {
            Self::Sqlite(error) => StoreError::sqlite(path)(error),
            Self::Damage(cause) => StoreError::damaged(path, cause),
            Self::Other(error) => error,
        }
    }
}
