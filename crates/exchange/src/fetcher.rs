//! Gets one pair's keys from the node, and says when they are weaker than usual.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use keybraid_client::{Client, Uuid, Want};
use tracing::{info, warn};

use crate::protocol::Outcome;

pub struct Fetcher {
    peer: String,
    shielded: bool,
    /// The marks of the last key.
    single_path: AtomicBool,
    gateway: AtomicBool,
}

impl Fetcher {
    pub fn new(peer: &str, shielded: bool) -> Self {
        Self { peer: peer.into(), shielded, single_path: false.into(), gateway: false.into() }
    }

    /// Carries out a [`Job::Fetch`](crate::protocol::Job::Fetch). A possible repeat will do, since each round derives its own key.
    pub async fn fetch(&self, client: &Client, id: Option<Uuid>) -> Result<Outcome> {
        let (peer, want) = (&self.peer, Want { shielded: self.shielded, ..Want::default() });
        let mut batch = match id {
            Some(id) => client.collect_keys(peer, &[id]).await.context("cannot collect the key")?,
            None => client.new_keys(peer, want).await.context("cannot get a key")?,
        };
        let key = batch.keys.remove(0);
        match (self.single_path.swap(key.single_path, Relaxed), key.single_path) {
            (false, true) => warn!(
                "keys with {peer:?} take one path, so only their hybrid layer hides them from its relays"
            ),
            (true, false) => info!("keys with {peer:?} take several paths again"),
            _ => {}
        }
        if !self.gateway.swap(batch.extension.gateway, Relaxed) && batch.extension.gateway {
            info!("keys with {peer:?} cross a gateway, so another operator sees them");
        }
        Ok(Outcome::Fetched(key.id, key.bytes))
    }
}
