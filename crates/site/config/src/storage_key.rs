//! The storage key's file, and the one beside it that holds the next key while that takes its place.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use keybraid_store::Store;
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
pub struct StorageKeyFile(pub PathBuf);

impl StorageKeyFile {
    pub fn read(&self) -> Result<StorageKey> {
        read(&self.0)
    }

    pub fn next_path(&self) -> PathBuf {
        next_key_path(&self.0)
    }

    /// Where a node says why it cannot go on to the next key.
    pub fn problem_path(&self) -> PathBuf {
        self.0.with_added_extension("problem")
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
    pub fn sync_next(&self) -> Result<()> {
        for path in [self.next_path(), self.0.with_file_name(".")] {
            match File::open(&path).and_then(|file| file.sync_all()) {
                // So say file systems that cannot be written.
                Err(cause)
                    if matches!(cause.kind(), ErrorKind::ReadOnlyFilesystem | ErrorKind::InvalidInput) => {}
                synced => synced.with_context(|| format!("cannot sync {}", path.display()))?,
            }
        }
        Ok(())
    }

    /// Once nothing is under the old key.
    pub fn promote_next(&self) -> Result<()> {
        let rename = || {
            std::fs::rename(self.next_path(), &self.0)?;
            File::open(self.0.with_file_name("."))?.sync_all()
        };
        rename().with_context(|| {
            format!(
                "all that is left is to put {} in place of {}",
                self.next_path().display(),
                self.0.display()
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
