//! The keys in the two ends' WireGuard files. If they are the same, loading both files passes traffic under no key of
//! the network's. So each message of an agent names its own, and the firewall bars a tunnel whose ends agree.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use tokio::sync::watch;
use tracing::warn;

use crate::protocol::Mark;

/// By tunnel.
pub(crate) type FileKeys = BTreeMap<String, Mark>;

pub(crate) struct Comparison {
    own: Mutex<FileKeys>,
    /// As last heard, in this run or an earlier one. Silence does not show that a file has changed.
    others: watch::Sender<FileKeys>,
    path: PathBuf,
}

impl Comparison {
    pub fn open(state: &Path) -> Self {
        let path = state.join("file-keys");
        let saved = std::fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Self { own: Mutex::default(), others: watch::Sender::new(saved.unwrap_or_default()), path }
    }

    pub fn own(&self, tunnel: &str) -> Option<Mark> {
        self.own.lock().expect("no holder panics").get(tunnel).copied()
    }

    pub fn note_own(&self, keys: &FileKeys) {
        self.own.lock().expect("no holder panics").extend(keys.clone());
    }

    pub fn others(&self) -> watch::Receiver<FileKeys> {
        self.others.subscribe()
    }

    pub fn note_others(&self, tunnel: &str, key: Option<Mark>) {
        self.others
            .send_if_modified(|all| key.is_some_and(|key| all.insert(tunnel.into(), key) != Some(key)));
    }

    /// For the next run.
    pub fn save(&self) {
        let text = serde_json::to_string(&*self.others.borrow()).expect("it is a map of strings");
        if let Err(cause) = keybraid_tls::replace_file(&self.path, &text) {
            warn!("cannot write {}: {cause:#}", self.path.display());
        }
    }
}
