//! One application's connections to its node.

use keybraid_check::Digest;
use keybraid_core::KeyId;
use keybraid_etsi::{ClientError, Reply, Request, Site};

/// What a history records of a key. A batch counts as one long key.
pub(super) struct Fetched {
    /// Never empty, and rising.
    pub ids: Vec<KeyId>,
    pub digest: Digest,
    pub single_path: bool,
}

pub(super) struct Application {
    site: Site,
    keep_alive: bool,
}

impl Application {
    pub fn new(site: Site, keep_alive: bool) -> Self {
        Self { site, keep_alive }
    }

    /// The same identity, with no connection yet.
    pub fn twin(&self) -> Self {
        Self::new(self.site.twin(), self.keep_alive)
    }

    pub async fn connect(&mut self) -> Result<(), ClientError> {
        if self.keep_alive && !self.site.is_connected() {
            Box::pin(self.site.connect()).await
        } else {
            Ok(())
        }
    }

    /// Closes its connections, and dials again without waiting.
    pub fn reconnect(&mut self) {
        *self = self.twin();
        futures_util::FutureExt::now_or_never(self.connect());
    }

    pub async fn call(&mut self, request: &Request) -> Result<Reply, ClientError> {
        match self.keep_alive {
            true => self.site.send(request).await,
            false => Box::pin(async { self.site.twin().send(request).await }).await,
        }
    }

    /// A call whose reply must hold keys.
    pub async fn fetch(&mut self, request: &Request) -> Result<Fetched, ClientError> {
        let container = self.call(request).await?.keys()?;
        let ids: Vec<_> = container.keys.iter().map(|key| KeyId(key.id)).collect();
        if ids.is_empty() || !ids.is_sorted_by(|earlier, later| earlier < later) {
            return Err(ClientError::Malformed("it has no keys, or their IDs do not rise".into()));
        }
        let keys: Vec<_> = container.keys.iter().map(|key| key.bytes.expose()).collect();
        Ok(Fetched { ids, digest: Digest::of(&keys.concat()), single_path: container.extension.single_path })
    }
}
