//! A file of sealed commits, back to back, followed by zeros.
//!
//! Commits overwrite zeros that are already on disk, so a sync has no file metadata to write.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde_bytes::Bytes;

use crate::StoreError;
use crate::audit::Encoded;

/// The file grows in steps of this size, to fit its busiest second.
const STEP_BYTES: u64 = 128 << 10;
/// Kernels cache a file in pieces as large as the writes that made it, and sync whole pieces.
static ZEROS: [u8; 16 << 10] = [0; _];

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
    path: PathBuf,
    /// Everything after this is zero.
    used: u64,
    size: u64,
}

impl Journal {
    /// The whole of an existing file counts as used until it has been wiped.
    pub fn open(path: &Path, create: bool) -> Result<Self, StoreError> {
        let file = OpenOptions::new().read(true).write(true).create(create).mode(0o600).open(path);
        let file = file.map_err(StoreError::io("open", path))?;
        let size = file.metadata().map_err(StoreError::io("read", path))?.len();
        Ok(Self { file, path: path.into(), used: size, size })
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    pub fn append(&mut self, sealed: &[u8]) -> Result<(), StoreError> {
        self.file.write_all_at(sealed, self.used).map_err(StoreError::io("write", &self.path))?;
        self.used += sealed.len() as u64;
        if self.used > self.size {
            self.size = self.used.next_multiple_of(STEP_BYTES);
            self.zero(self.used, self.size)?;
        }
        self.sync()
    }

    pub fn read(&self) -> Result<Vec<u8>, StoreError> {
        let mut bytes = vec![0; self.used as usize];
        self.file.read_exact_at(&mut bytes, 0).map_err(StoreError::io("read", &self.path))?;
        Ok(bytes)
    }

    pub fn wipe(&mut self) -> Result<(), StoreError> {
        if self.used > 0 {
            self.zero(0, self.used)?;
            self.sync()?;
            self.used = 0;
        }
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
