//! Reading and replacing files, with errors that name them. Only the owner can read what we write.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use pem::{EncodeConfig, LineEnding};
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

pub(crate) fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Only the certificates and CRLs in a user's PEM file. It may hold their private key too, which must not travel.
pub(crate) fn read_certificates(path: &Path) -> Result<String> {
    parse(path, only_certificates)
}

pub(crate) fn only_certificates(text: &str) -> Result<String> {
    let mut blocks = pem::parse_many(text)?;
    blocks.retain(|block| ["CERTIFICATE", "X509 CRL"].contains(&block.tag()));
    ensure!(blocks.iter().any(|block| block.tag() == "CERTIFICATE"), "no PEM certificate found");
    Ok(pem::encode_many_config(&blocks, EncodeConfig::new().set_line_ending(LineEnding::LF)))
}

pub(crate) fn has_private_key(text: &str) -> bool {
    text.contains("PRIVATE KEY-----")
}

/// Whether a path stays inside the folder that it starts from.
pub(crate) fn descends(path: &Path) -> bool {
    path.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
}

pub(crate) fn parse<T>(path: &Path, parse: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    parse(&read(path)?).with_context(|| path.display().to_string())
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse(path, |text| Ok(serde_json::from_str(text)?))
}

/// A file's inode, size and time. It tells whether the file has been touched, or is a copy.
pub(crate) type Stamp = (u64, u64, SystemTime);

pub(crate) fn stamp(path: &Path) -> Option<Stamp> {
    let file = path.metadata().ok()?;
    Some((file.ino(), file.len(), file.modified().ok()?))
}

/// Once it returns, a power cut cannot take the folder away.
pub(crate) fn create_folder(path: &Path) -> Result<()> {
    let new = Vec::from_iter(path.ancestors().take_while(|folder| !folder.exists()));
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path).and_then(|()| {
        new.iter().filter_map(|folder| folder.parent()).try_for_each(|above| File::open(above)?.sync_all())
    });
    created.with_context(|| format!("cannot create {}", path.display()))
}

/// A reader sees the old contents or the new, never a part, even after a power cut.
pub(crate) fn replace(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let folder = folder_of(path)?;
    let write = || -> std::io::Result<()> {
        let mut file = NamedTempFile::new_in(folder)?;
        file.write_all(contents.as_ref())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn folder_of(path: &Path) -> Result<&Path> {
    let folder = path.parent().with_context(|| format!("{} is not a file's path", path.display()))?;
    create_folder(folder)?;
    Ok(folder)
}

/// Opens a file whose only use is to be locked.
pub(crate) fn lock_file(path: &Path) -> Result<File> {
    folder_of(path)?;
    File::options()
        .append(true)
        .create(true)
        .open(path)
        .with_context(|| format!("cannot create {}", path.display()))
}
