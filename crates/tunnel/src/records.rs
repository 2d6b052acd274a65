//! What lets a restarted agent go on with its tunnels, and with the count of each key's age.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::protocol::{Key, Record};

#[derive(Serialize, Deserialize)]
struct Saved {
    /// The record's times mean nothing after another boot.
    boot: String,
    /// Nor its keys, for another peer.
    peer: String,
    record: Record,
    #[serde(default)]
    wireguard: Option<WireGuardPeer>,
}

/// An interface and a public key.
pub type WireGuardPeer = [String; 2];

pub struct Records {
    folder: PathBuf,
    boot: String,
    _lock: File,
}

impl Records {
    pub fn open(folder: &Path) -> Result<Self> {
        let open = || {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let lock = File::open(folder)?;
            lock.try_lock().context("another agent is using it")?;
            let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
            anyhow::Ok(Self { folder: folder.into(), boot, _lock: lock })
        };
        open().with_context(|| folder.display().to_string())
    }

    /// Without one that it can read, the tunnel stops until it has a new key.
    pub fn read(&self, tunnel: &str, peer: &str) -> Record {
        load(&self.path(tunnel))
            .filter(|saved| saved.boot == self.boot && saved.peer.nfc().eq(peer.nfc()))
            .map(|saved| saved.record)
            .unwrap_or_default()
    }

    /// The keys that earlier runs may have left with each WireGuard peer.
    pub fn wireguard_keys(&self) -> Result<Vec<(WireGuardPeer, Vec<Key>)>> {
        let saved = std::fs::read_dir(&self.folder)?.filter_map(|file| load(&file.ok()?.path()));
        let keys = |Record { held, trial }| {
            held.into_iter().chain(trial.map(|it| it.held)).map(|it| it.key).collect()
        };
        Ok(saved.filter_map(|saved| Some((saved.wireguard?, keys(saved.record)))).collect())
    }

    /// The tunnels that earlier runs may have left in strongSwan.
    pub fn ipsec_tunnels(&self) -> Result<Vec<String>> {
        let files = std::fs::read_dir(&self.folder)?.filter_map(|file| Some(file.ok()?.path()));
        let ipsec = files.filter(|path| load(path).is_some_and(|saved| saved.wireguard.is_none()));
        Ok(ipsec.filter_map(|path| Some(path.file_name()?.to_str()?.strip_suffix(".json")?.into())).collect())
    }

    pub fn has(&self, tunnel: &str) -> bool {
        self.path(tunnel).exists()
    }

    pub fn remove(&self, tunnel: &str) -> Result<()> {
        Ok(std::fs::remove_file(self.path(tunnel))?)
    }

    pub async fn write(
        &self,
        tunnel: &str,
        peer: &str,
        wireguard: Option<WireGuardPeer>,
        record: Record,
    ) -> Result<()> {
        let saved = Saved { boot: self.boot.clone(), peer: peer.into(), record, wireguard };
        let (path, text) = (self.path(tunnel), Zeroizing::new(serde_json::to_string(&saved)?));
        Ok(tokio::task::spawn_blocking(move || keybraid_tls::replace_file(&path, &text)).await??)
    }

    fn path(&self, tunnel: &str) -> PathBuf {
        self.folder.join(format!("{tunnel}.json"))
    }
}

fn load(file: &Path) -> Option<Saved> {
    serde_json::from_slice(&Zeroizing::new(std::fs::read(file).ok()?)).ok()
}
