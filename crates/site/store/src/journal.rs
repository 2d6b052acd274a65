//! A file of two headers, and then sealed commits, back to back, followed by zeros.
//!
//! Commits overwrite zeros that are already on disk, so a sync has no file metadata to write. Each also
//! rewrites one header, so that a file which has lost commits does not pass for one that was wiped.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::StoreError;
use crate::audit::Encoded;
use crate::seal::{Context, Sealer};

/// The file grows in steps of this size, to fit its busiest second.
const STEP_BYTES: u64 = 128 << 10;
/// Kernels cache a file in pieces as large as the writes that made it, and sync whole pieces.
static ZEROS: [u8; 16 << 10] = [0; _];
const HEADER_BYTES: u64 = 128;
/// The headers are written in turn, so a torn write spares one.
pub const FIRST_COMMIT_AT: u64 = 2 * HEADER_BYTES;

/// It is synced together with a commit, so it states only what was durable before that.
#[derive(Serialize, Deserialize)]
struct Header<'a> {
    name: &'a str,
    size: u64,
    /// The number of a commit, in either journal.
    synced: u64,
}

/// What one commit's sealed text holds.
#[derive(Serialize)]
pub struct Commit<'a, Audit> {
    /// Counts from 1, with no gaps.
    pub number: u64,
    pub writes: Vec<(&'a Bytes, Option<&'a Bytes>)>,
    pub audit: Vec<Audit>,
}

impl<'a> Commit<'a, Encoded<'a>> {
    pub fn parse(text: &'a [u8]) -> postcard::Result<Self> {
        let ((number, writes, entries), mut rest) = postcard::take_from_bytes::<(_, _, usize)>(text)?;
        let audit = (0..entries).map(|_| Encoded::take(&mut rest)).collect::<Result<_, _>>()?;
        Ok(Self { number, writes, audit })
    }
}

pub struct Journal {
    pub(crate) file: File,
    name: &'static str,
    path: PathBuf,
    /// Everything after this is zero.
    used: u64,
    size: u64,
    /// Where the next header goes.
    header_at: u64,
}

impl Journal {
    /// The whole of an existing file counts as used until it has been wiped.
    pub fn open(dir: &Path, name: &'static str, create: bool) -> Result<Self, StoreError> {
        let path = dir.join(name);
        let file = OpenOptions::new().read(true).write(true).create(create).mode(0o600).open(&path);
        let file = file.map_err(StoreError::io("open", &path))?;
        let size = file.metadata().map_err(StoreError::io("read", &path))?.len();
        Ok(Self { file, name, path, used: size, size, header_at: 0 })
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    /// Gives headers to a file that holds no commit which is still needed.
    pub fn start(&mut self, sealer: &Sealer) -> Result<(), StoreError> {
        (self.used, self.size) = (FIRST_COMMIT_AT, self.size.max(STEP_BYTES));
        self.zero(0, self.size)?;
        self.write_header(sealer, 0)?;
        self.sync()
    }

    /// Checks the file against its headers, and returns the last commit that they know to be synced.
    pub fn check(&mut self, sealer: &Sealer) -> Result<u64, StoreError> {
        let bytes = self.read_between(0, FIRST_COMMIT_AT.min(self.size))?;
        let headers =
            bytes.chunks(HEADER_BYTES as usize).zip([0, HEADER_BYTES]).filter_map(|(sealed, at)| {
                let text = sealer.open(Context::JournalHeader, sealed)?;
                let Header { name, size, synced } = postcard::from_bytes(&text).ok()?;
                (name == self.name).then_some((synced, size, at))
            });
        let latest = headers.max().ok_or_else(|| StoreError::damaged(&self.path, "it has lost its header"));
        let (synced, size, at) = latest?;
        if self.size < size {
            return Err(StoreError::damaged(&self.path, format!("it has {} of its {size} bytes", self.size)));
        }
        self.header_at = HEADER_BYTES - at;
        Ok(synced)
    }

    /// `synced` is the number of the commit before this one.
    pub fn append(&mut self, sealer: &Sealer, sealed: &[u8], synced: u64) -> Result<(), StoreError> {
        self.write_header(sealer, synced)?;
        self.file.write_all_at(sealed, self.used).map_err(StoreError::io("write", &self.path))?;
        self.used += sealed.len() as u64;
        if self.used > self.size {
            self.size = self.used.next_multiple_of(STEP_BYTES);
            self.zero(self.used, self.size)?;
        }
        self.sync()
    }

    /// The commits.
    pub fn read(&self) -> Result<Vec<u8>, StoreError> {
        self.read_between(FIRST_COMMIT_AT, self.used)
    }

    /// For a file from before journals had headers.
    pub fn read_whole(&self) -> Result<Vec<u8>, StoreError> {
        self.read_between(0, self.used)
    }

    pub fn wipe(&mut self) -> Result<(), StoreError> {
        if self.used > FIRST_COMMIT_AT {
            self.zero(FIRST_COMMIT_AT, self.used)?;
            self.sync()?;
            self.used = FIRST_COMMIT_AT;
        }
        Ok(())
    }

    fn read_between(&self, from: u64, to: u64) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; (to - from) as usize];
        self.file.read_exact_at(&mut bytes, from).map_err(StoreError::io("read", &self.path))?;
        Ok(bytes)
    }

    fn write_header(&mut self, sealer: &Sealer, synced: u64) -> Result<(), StoreError> {
        let sealed =
            sealer.seal(Context::JournalHeader, &Header { name: self.name, size: self.size, synced });
        self.file.write_all_at(&sealed, self.header_at).map_err(StoreError::io("write", &self.path))?;
        self.header_at = HEADER_BYTES - self.header_at;
        Ok(())
    }

    fn zero(&self, from: u64, to: u64) -> Result<(), StoreError> {
        (from..to).step_by(ZEROS.len()).try_for_each(|at| {
            let zeros = &ZEROS[..ZEROS.len().min((to - at) as usize)];
            self.file.write_all_at(zeros, at).map_err(StoreError::io("write", &self.path))
        })
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.file.sync_data().map_err(StoreError::io("sync", &self.path))
    }
}
