//! Replaces several configuration files so that a crash leaves all of them old or all of them new.
//! A certificate beside the wrong key would keep the node from starting.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::text::sha256_hex;

#[derive(Serialize, Deserialize)]
pub struct Replacement {
    pub(super) path: PathBuf,
    /// The digest of what it replaces. Another node may since have put something newer in a shared file.
    before: Option<String>,
    text: Zeroizing<String>,
}

impl Replacement {
    /// `None` if the file already holds this text.
    pub fn new(path: PathBuf, text: &str) -> Option<Self> {
        let before = digest_of(&path);
        (before != Some(sha256_hex(text))).then(|| Self { path, before, text: text.to_owned().into() })
    }
}

pub fn replace_files(settings_path: &Path, files: &[Replacement]) -> Result<()> {
    if files.len() <= 1 {
        return apply(files);
    }
    let intent = intent_path(settings_path);
    write_durably(&intent, &Zeroizing::new(serde_json::to_string(files)?))?;
    apply(files)?;
    remove_durably(&intent)
}

/// Completes a replacement that was interrupted, if there is one.
pub fn finish_replacing(settings_path: &Path) -> Result<()> {
    let intent = intent_path(settings_path);
    let text = match fs::read_to_string(&intent) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        text => Zeroizing::new(text.with_context(|| intent.display().to_string())?),
    };
    let mut files: Vec<Replacement> =
        serde_json::from_str(&text).with_context(|| intent.display().to_string())?;
    files.retain(|file| digest_of(&file.path) == file.before);
    apply(&files)?;
    remove_durably(&intent)
}

fn intent_path(settings_path: &Path) -> PathBuf {
    settings_path.with_added_extension("pending")
}

fn digest_of(path: &Path) -> Option<String> {
    fs::read_to_string(path).ok().map(|text| sha256_hex(&Zeroizing::new(text)))
}

fn apply(files: &[Replacement]) -> Result<()> {
    files.iter().try_for_each(|file| write_durably(&file.path, &file.text))
}

fn write_durably(path: &Path, text: &str) -> Result<()> {
    let folder = path.parent().context("a file has a folder")?;
    let write = || {
        fs::create_dir_all(folder)?;
        // Only its owner can read a temporary file, which suits a new private key.
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        if let Ok(old) = fs::metadata(path) {
            file.as_file().set_permissions(old.permissions())?;
        }
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(super) fn remove_durably(path: &Path) -> Result<()> {
    fs::remove_file(path)?;
    Ok(File::open(path.parent().context("a file has a folder")?)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interrupted_replacement_is_finished_without_undoing_a_later_one() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        let files = ["cert", "key", "shared"].map(|name| {
            fs::write(path(name), "old").unwrap();
            Replacement::new(path(name), "new").unwrap()
        });
        let settings = path("node.toml");
        write_durably(&intent_path(&settings), &serde_json::to_string(&files).unwrap()).unwrap();
        apply(&files[..1]).unwrap();
        fs::write(path("shared"), "newer").unwrap();

        finish_replacing(&settings).unwrap();
        let contents = ["cert", "key", "shared"].map(|name| fs::read_to_string(path(name)).unwrap());
        assert_eq!(contents, ["new", "new", "newer"]);
        assert!(!intent_path(&settings).exists());
    }
}
