//! Keeps some of the disk for a start that finds it full, since even deleting needs room.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::StoreError;

pub const RESERVE: &str = "reserve";
const RESERVE_BYTES: u64 = 2 << 20;
/// What the database leaves free once the reserve is given back. A start may go further than a running node,
/// to fold the commits that stopped it, and still leaves enough to drop entries.
pub const FREE_WHILE_RUNNING: u64 = RESERVE_BYTES / 2;
pub const FREE_AT_START: u64 = RESERVE_BYTES / 4;

/// A file that holds the space. While it does not, the database's growth is limited.
pub struct Reserve {
    dir: PathBuf,
    is_held: bool,
    /// The most that the folder can hold, if the start met a limit that the file system does not report.
    quota_bytes: Option<u64>,
}

impl Reserve {
    /// Gives the space back if the disk is nearly full. A quota shows only to a write, so it tries one.
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        let (path, mut reserve) =
            (dir.join(RESERVE), Self { dir: dir.into(), is_held: false, quota_bytes: None });
        let size = fs::metadata(&path).map_or(0, |file| file.blocks() * 512);
        if free_bytes(dir)?.saturating_add(size) >= 2 * RESERVE_BYTES {
            let fill = |mut file: File| {
                file.write_all(&noise(2 * RESERVE_BYTES))?;
                file.set_len(RESERVE_BYTES)
            };
            match File::create(&path).and_then(fill) {
                Ok(()) => return Ok(Self { is_held: true, ..reserve }),
                Err(full) if matches!(full.kind(), ErrorKind::QuotaExceeded | ErrorKind::StorageFull) => {
                    reserve.quota_bytes = Some(used_bytes(dir)?)
                }
                Err(error) => return Err(StoreError::io("write", &path)(error)),
            }
        }
        if path.exists() {
            fs::remove_file(&path).map_err(StoreError::io("remove", &path))?;
        }
        Ok(reserve)
    }

    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Takes the space if the disk can spare it, and returns how many bytes the database may grow by.
    pub fn room(&mut self, keep_free: u64) -> Result<u64, StoreError> {
        if !self.is_held {
            let (path, mut free) = (self.dir.join(RESERVE), free_bytes(&self.dir)?);
            if let Some(quota) = self.quota_bytes {
                free = free.min(quota.saturating_sub(used_bytes(&self.dir)?));
            }
            if free < 2 * RESERVE_BYTES {
                return Ok(free.saturating_sub(keep_free));
            }
            let fill = |mut file: File| file.write_all(&noise(RESERVE_BYTES));
            File::create(&path).and_then(fill).map_err(StoreError::io("write", &path))?;
            self.is_held = true;
        }
        Ok(u64::MAX)
    }
}

/// A file system that compresses, deduplicates or leaves holes must still store all of it.
fn noise(bytes: u64) -> Vec<u8> {
    let mut noise = vec![0; bytes as usize];
    rand::fill(&mut noise[..]);
    noise
}

fn used_bytes(dir: &Path) -> Result<u64, StoreError> {
    let files = fs::read_dir(dir).map_err(StoreError::io("measure", dir))?;
    Ok(files.flatten().filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum())
}

/// A file system that reports no size, such as a tmpfs with no limit, is full only when a write says so.
pub fn free_bytes(dir: &Path) -> Result<u64, StoreError> {
    let disk = rustix::fs::statvfs(dir).map_err(|error| StoreError::io("measure", dir)(error.into()))?;
    Ok(if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail.saturating_mul(disk.f_frsize) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_reserve_cannot_be_compressed_even_if_it_was_all_zeros() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(RESERVE);
        File::create(&path).unwrap().set_len(RESERVE_BYTES).unwrap();
        assert!(Reserve::open(dir.path()).unwrap().is_held());
        let packed = zstd::bulk::compress(&fs::read(path).unwrap(), 1).unwrap();
        assert!(packed.len() as u64 >= RESERVE_BYTES, "it packs into {} bytes", packed.len());
    }
}
