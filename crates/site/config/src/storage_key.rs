//! The storage key's file, and the one beside it that holds the next key while that takes its place.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use keybraid_store::{KeyChanger, Store};
use keybraid_tls::{Wrapper, next_key_path, unwrapped};
use zeroize::Zeroizing;

pub struct StorageKey {
    pub secret: Zeroizing<Vec<u8>>,
    /// If a token's key wraps it. The masks are then wrapped too.
    pub wrapper: Option<Arc<Wrapper>>,
}

impl StorageKey {
    pub fn random_text() -> Zeroizing<String> {
        hex::encode(Zeroizing::new(rand::random::<[u8; 32]>()).as_slice()).into()
    }
}

#[derive(Clone)]
pub struct StorageKeyFile {
    pub path: PathBuf,
    /// Clones share it.
    last_read: Arc<Mutex<Option<LastRead>>>,
}

#[derive(Clone)]
struct LastRead {
    version: Option<Version>,
    wrapper: Option<Arc<Wrapper>>,
}

/// The inode, the length and the time of the last change.
type Version = (u64, u64, i64, i64);

impl StorageKeyFile {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, last_read: Arc::default() }
    }

    pub fn read(&self) -> Result<StorageKey> {
        let (version, key) = (self.version(), read(&self.path)?);
        *self.last_read.lock().expect("no holder panics") =
            Some(LastRead { version, wrapper: key.wrapper.clone() });
        Ok(key)
    }

    /// What wraps the [latest](Self::latest) key, if anything does. The file is read again only once it has changed,
    /// since it may be a pipe, or be taken away after the start.
    pub fn wrapper(&self) -> Result<Option<Arc<Wrapper>>> {
        if let Ok(Some(next)) = self.read_next() {
            return Ok(next.wrapper);
        }
        let last = self.last_read.lock().expect("no holder panics").clone();
        match last.filter(|last| self.version().is_none_or(|now| last.version == Some(now))) {
            Some(last) => Ok(last.wrapper),
            None => Ok(self.read()?.wrapper),
        }
    }

    /// `None` unless it is a regular file.
    fn version(&self) -> Option<Version> {
        let file = self.path.metadata().ok().filter(|file| file.is_file())?;
        Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
    }

    pub fn next_path(&self) -> PathBuf {
        next_key_path(&self.path)
    }

    /// Where a node says why it cannot go on to the next key.
    pub fn problem_path(&self) -> PathBuf {
        self.path.with_added_extension("problem")
    }

    /// The data may be under either key, or both, for as long as there is a next one.
    pub fn read_next(&self) -> Result<Option<StorageKey>> {
        match read(&self.next_path()) {
            Err(cause) if cause.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::NotFound) => {
                Ok(None)
            }
            next => next.map(Some),
        }
    }

    /// The key to write under. Nothing has been written under a next one that cannot be read.
    pub fn latest(&self) -> Result<StorageKey> {
        self.read_next().ok().flatten().map_or_else(|| self.read(), Ok)
    }

    /// It may have been written by hand.
    pub fn sync_next(&self, store: &KeyChanger) -> Result<()> {
        for path in [self.next_path(), self.path.with_file_name(".")] {
            let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
            match file.sync_all() {
                // So say file systems that cannot be written.
                Err(cause)
                    if matches!(cause.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput) => {}
                synced => store.on_synced(&path, synced)?,
            }
        }
        Ok(())
    }

    /// Once nothing is under the old key.
    pub fn promote_next(&self) -> Result<()> {
        let rename = || {
            std::fs::rename(self.next_path(), &self.path)?;
            File::open(self.path.with_file_name("."))?.sync_all()
        };
        rename().with_context(|| {
            format!(
                "all that is left is to put {} in place of {}",
                self.next_path().display(),
                self.path.display()
            )
        })
    }
}

fn read(path: &Path) -> Result<StorageKey> {
    let read = || {
        let file = Zeroizing::new(std::fs::read(path)?);
        let secret = Zeroizing::new(unwrapped(&file)?.trim_ascii().to_vec());
        Store::check_identity(&secret)?;
        anyhow::Ok(StorageKey { secret, wrapper: Wrapper::of(&file)? })
    };
    read().with_context(|| path.display().to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_wraps_the_key_is_remembered_until_its_file_changes() {
        let dir = tempfile::tempdir().unwrap();
        let file = StorageKeyFile::new(dir.path().join("storage.key"));
        assert!(file.wrapper().is_err());
        std::fs::write(&file.path, "7".repeat(64)).unwrap();
        file.clone().read().unwrap();
        std::fs::remove_file(&file.path).unwrap();
        assert!(file.wrapper().unwrap().is_none());
        std::fs::write(&file.path, "pkcs11:object=wrap").unwrap();
        assert!(format!("{:#}", file.wrapper().err().unwrap()).contains("a URI alone"));
    }
}
