//! A change to a node's files as it travels, and what a node says of those that it has.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::delta::Delta;
use super::edition::{Edition, SharedFile};
use super::editions::Editions;
use super::parts::{Part, Text};
use super::text::sha256_hex;

/// What is in force. Files are named by their SHA-256, in hex.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Revision {
    /// The number of the edition in force, or 0 if the files were never signed.
    pub edition: u64,
    /// The ID of that edition, and then of any that are set aside.
    pub editions: Vec<String>,
    pub map: String,
    pub directory: String,
    pub ca: String,
    pub records: String,
    /// Of `node.toml`.
    pub settings: String,
    /// The node's own certificate's fingerprint.
    pub certificate: String,
    /// Its key is in a PKCS#11 token.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_in_token: bool,
}

impl Revision {
    pub fn digest(&self, file: SharedFile) -> &str {
        match file {
            SharedFile::Map => &self.map,
            SharedFile::Directory => &self.directory,
            SharedFile::Ca => &self.ca,
            SharedFile::Records => &self.records,
        }
    }
}

/// New contents for some of a node's files. The rest are read again from its disk, so an empty
/// update is a reload. It may hold a private key, and so has no `Debug`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Update {
    /// The first is the one to put in force. It vouches for the next four members.
    pub editions: Vec<Edition>,
    pub map: Option<String>,
    pub directory: Option<String>,
    pub ca: Option<String>,
    pub records: Option<String>,
    /// `node.toml`. The name, listening addresses, data folder and storage key cannot change.
    pub settings: Option<String>,
    pub cert: Option<String>,
    pub key: Option<String>,
    /// Devices' certificates and keys, by the path that `node.toml` gives: relative, without `..`.
    pub device_files: BTreeMap<String, String>,
    /// `mask.key`. A machine that has one keeps it, since keys may be wrapped under that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mask: Option<String>,
    /// `second-mask.key`, likewise. Whoever chooses it learns nothing by that, so it needs no approval of its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub second_mask: Option<String>,
    /// In place of `directory` and `records`, if they have come in pieces.
    #[serde(skip)]
    pub in_parts: BTreeMap<SharedFile, Text>,
}

impl Update {
    /// The most that a node takes, as JSON.
    pub fn max_bytes() -> usize {
        keybraid_https::ServeLimits::default().operator_body_bytes
    }

    /// With none of a node's own files.
    pub fn shared(editions: Vec<Edition>, files: impl IntoIterator<Item = (SharedFile, String)>) -> Self {
        let mut update = Self { editions, ..Self::default() };
        for (file, text) in files {
            *update.file_mut(file) = Some(text);
        }
        update
    }

    /// It reads any parts that are on disk.
    pub fn with_parts(
        mut self,
        files: impl IntoIterator<Item = (SharedFile, Vec<Part>)>,
    ) -> std::io::Result<Self> {
        for (file, parts) in files {
            let text = Text::join(parts)?;
            match file {
                SharedFile::Directory | SharedFile::Records => _ = self.in_parts.insert(file, text),
                SharedFile::Map | SharedFile::Ca => *self.file_mut(file) = Some(text.load()?),
            }
        }
        Ok(self)
    }

    pub(super) fn text(&self, file: SharedFile) -> Option<Text> {
        self.in_parts.get(&file).cloned().or_else(|| self.file(file).clone().map(Into::into))
    }

    pub(super) fn digest(&self, file: SharedFile) -> Option<String> {
        let of_parts = self.in_parts.get(&file).map(|text| text.sha256.clone());
        of_parts.or_else(|| self.file(file).as_deref().map(sha256_hex))
    }

    fn file(&self, file: SharedFile) -> &Option<String> {
        match file {
            SharedFile::Map => &self.map,
            SharedFile::Directory => &self.directory,
            SharedFile::Ca => &self.ca,
            SharedFile::Records => &self.records,
        }
    }

    pub fn file_mut(&mut self, file: SharedFile) -> &mut Option<String> {
        match file {
            SharedFile::Map => &mut self.map,
            SharedFile::Directory => &mut self.directory,
            SharedFile::Ca => &mut self.ca,
            SharedFile::Records => &mut self.records,
        }
    }

    /// Its deltas, if all that it brings is deltas that follow the edition in force. None may be left, if they have come
    /// another way meanwhile.
    pub fn deltas_beyond(&self, held: &Editions) -> Option<Vec<Delta>> {
        let ([offered], false) = (&self.editions[..], self.has_own_files()) else { return None };
        let own = held.in_force.as_ref().filter(|_| offered.deltas_bytes() > 0 && self.fits(offered))?;
        offered.deltas_after(own.id()).or_else(|| own.deltas_after(offered.id()).map(|_| Vec::new()))
    }

    /// Whether each shared file that it holds is the edition's.
    pub(super) fn fits(&self, edition: &Edition) -> bool {
        SharedFile::ALL
            .into_iter()
            .all(|file| self.digest(file).is_none_or(|own| own == edition.digest(file)))
    }

    pub(super) fn has_own_files(&self) -> bool {
        [&self.settings, &self.cert, &self.key, &self.mask, &self.second_mask].iter().any(|it| it.is_some())
            || !self.device_files.is_empty()
    }
}
