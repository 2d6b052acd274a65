//! Exchanges keys with another operator's network, by ETSI GS QKD 020.
//!
//! A foreign application is enrolled at the gateway's node, which stands in for it. So the core sees an ordinary pair.
//!
//! - Outward (`export`): the gateway collects the master's key and passes it on. The master gets it once the peer
//!   says `relayed`. For a slow peer, keys are kept `ready`.
//! - Inward (`import`): the gateway takes a key of the pair as a pad, and hides the peer's key under it. The result is
//!   no secret. It goes in the `book` of each of the `holders`, and the slave's node collects the pad to open it.
//!   The `register` shows that no other pair has had its ID.
//! - Ending: a key lives as long as its pad (`pads`). A peer's `voids` end both. What is owed to the peer or to a
//!   silent machine is stored, and retried by the `chores`.

mod bindings;
mod book;
mod catch_up;
mod census;
mod chores;
pub mod errand;
mod export;
mod holders;
mod host;
mod import;
mod lines;
pub mod messages;
mod pads;
mod peer;
mod planted;
mod ready;
mod register;
mod repeats;
mod revocations;
#[cfg(test)]
mod search;
mod serve;
pub mod settings;
mod share;
#[cfg(test)]
mod tests;
mod trail;
mod voids;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Context;
use keybraid_tls::Credentials;

pub use bindings::Token;
pub use book::{Entry, Sealing};
pub use host::{Company, Failure, Host, Machine, Pair, Revoked, Route};
pub use pads::{Pad, Pads};
pub use ready::Order;
pub use register::Register;
pub use settings::Settings;
pub use trail::{Crossing, Kind};

/// Every machine has one, since any may serve an application whose partner is foreign. Only a gateway's has peers.
pub struct State {
    peers: BTreeMap<String, Arc<peer::Peer>>,
    book: book::Book,
    wire: Option<Arc<dyn lines::Wire>>,
    copies: catch_up::Copies,
    registers: register::Registers,
    imports: import::Imports,
    exports: export::Exports,
    labels: bindings::Labels,
    shelves: ready::Shelves,
    /// To our own network's machines, and by peer, so that a slow peer holds up no other.
    lines: Mutex<HashMap<(Machine, String), Arc<lines::Lines>>>,
    /// For dropping revoked names' keys from the book.
    evictions: share::Share,
    /// For telling our own machines of peers' voids.
    endings: share::Share,
    /// There may be chores to do.
    news: tokio::sync::Notify,
}

impl State {
    /// `node` is shown to each peer that has no `cert` of its own.
    pub fn new(
        settings: Settings,
        node: &Credentials,
        data: &Path,
        sealing: Sealing,
    ) -> anyhow::Result<Self> {
        let mut peers = BTreeMap::new();
        for settings in settings.peers {
            let name = settings.name.clone();
            let peer = peer::Peer::new(settings, node, None);
            let peer = peer.with_context(|| format!("the gateway's peer {name:?}"))?;
            peers.insert(name, Arc::new(peer));
        }
        Ok(Self::with(peers, book::Book::new(data, sealing), None))
    }

    fn with(
        peers: BTreeMap<String, Arc<peer::Peer>>,
        book: book::Book,
        wire: Option<Arc<dyn lines::Wire>>,
    ) -> Self {
        let (copies, registers, imports, exports, labels, shelves, lines, news) = Default::default();
        let (evictions, endings) = Default::default();
        Self {
            peers,
            book,
            wire,
            copies,
            registers,
            imports,
            exports,
            labels,
            shelves,
            lines,
            evictions,
            endings,
            news,
        }
    }

    pub async fn change_storage_key(&self, new: &[u8]) -> anyhow::Result<()> {
        self.book.change_storage_key(new).await.ok().context("crossings.db cannot be written")
    }

    /// Each peer, with whether the last call to it failed.
    pub fn failing_peers(&self) -> BTreeMap<String, bool> {
        self.peers.iter().map(|(name, peer)| (name.clone(), peer.is_failing.load(Relaxed))).collect()
    }

    /// Whether `gateway.toml` has `version_4_ids` for this peer.
    pub fn is_set_to_version_4(&self, peer: &str) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.settings.version_4_ids)
    }

    /// After each change of this machine's [`Company`].
    pub fn review_registers(&self) {
        self.registers.review();
    }

    /// After a change of the map. A relay or a device that saw them may have been replaced, or a machine that has given out
    /// later keys may have left.
    pub fn drop_ready_keys(&self) {
        self.shelves.clear_all();
    }

    /// Ends, with the file and the cause, if the book could not be written. The node must then stop.
    pub async fn disk_failure(&self) -> (PathBuf, String) {
        self.book.disk_failure().await
    }

    /// After a change of the map or the node's own files. A peer whose certificates or CAs are now bad keeps the old ones.
    pub fn renew(&self, node: &Credentials) {
        lock(&self.lines).clear();
        for (name, peer) in &self.peers {
            if let Err(cause) = peer.renew(node) {
                tracing::warn!("the gateway keeps its old certificates for {name:?}: {cause:#}");
            }
        }
    }
}

#[derive(Clone)]
pub struct Gateway {
    pub state: Arc<State>,
    pub host: Arc<dyn Host>,
}

impl Gateway {
    /// How many pairs' books and gateways' registers this machine has yet to copy. Release 0.4.0 keeps no register.
    pub fn catching_up(&self) -> usize {
        self.state.copies.unfinished()
            + if self.host.is_finalised() { self.registers_catching_up() } else { 0 }
    }

    /// The machines from which this one has yet to copy them.
    pub fn awaited_books(&self) -> BTreeSet<String> {
        let registers = self.host.is_finalised().then(|| self.awaited_registers());
        self.state.copies.awaited().into_iter().chain(registers.unwrap_or_default()).collect()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
