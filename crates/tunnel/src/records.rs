//! What lets a restarted agent go on with its tunnels, and with the count of each key's age.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::protocol::Record;

#[derive(Serialize, Deserialize)]
struct Saved {
    /// The record's times mean nothing after another boot.
    boot: String,
    /// Nor its keys, for another peer.
    peer: String,
    record: Record,
}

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
        let text = Zeroizing::new(std::fs::read(self.path(tunnel)).unwrap_or_default());
        let saved = serde_json::from_slice::<Saved>(&text).ok();
        saved
            .filter(|saved| saved.boot == self.boot && saved.peer == peer)
            .map(|saved| saved.record)
            .unwrap_or_default()
    }

    pub async fn write(&self, tunnel: &str, peer: &str, record: Record) -> Result<()> {
        let saved = Saved { boot: self.boot.clone(), peer: peer.into(), record };
        let (path, text) = (self.path(tunnel), Zeroizing::new(serde_json::to_string(&saved)?));
        Ok(tokio::task::spawn_blocking(move || keybraid_tls::replace_file(&path, &text)).await??)
    }

    fn path(&self, tunnel: &str) -> PathBuf {
        self.folder.join(format!("{tunnel}.json"))
    }
}
