//! One application's connections to its node.

use std::sync::Arc;

use keybraid_check::Digest;
use keybraid_core::KeyId;
use keybraid_etsi::{ClientError, Reply, Request, Site};

use super::hasty::Hasty;

/// What a history records of a key. A batch counts as one long key.
pub(super) struct Fetched {
    /// Never empty, and rising.
    pub ids: Vec<KeyId>,
    pub digest: Digest,
    pub single_path: bool,
    pub possible_repeat: bool,
}

#[expect(clippy::large_enum_variant, reason = "the large one is the usual one")]
pub(super) enum Application {
    Library { site: Site, keep_alive: bool },
    Hasty(Arc<Hasty>),
}

impl Application {
    /// The same identity. Only a hasty one shares its connections.
    pub fn twin(&self) -> Self {
        match self {
            &Self::Library { ref site, keep_alive } => Self::Library { site: site.twin(), keep_alive },
            Self::Hasty(hasty) => Self::Hasty(hasty.clone()),
        }
    }

    pub async fn connect(&mut self) -> Result<(), ClientError> {
        match self {
            Self::Library { site, keep_alive: true } if !site.is_connected() => {
                Box::pin(site.connect()).await
            }
            Self::Library { .. } => Ok(()),
            Self::Hasty(hasty) => Box::pin(hasty.connect()).await,
        }
    }

    /// Closes its connections, and dials again without waiting.
    pub fn reconnect(&mut self) {
        *self = self.twin();
        futures_util::FutureExt::now_or_never(self.connect());
    }

    pub async fn call(&mut self, request: &Request) -> Result<Reply, ClientError> {
        match self {
            Self::Library { site, keep_alive: true } => site.send(request).await,
            Self::Library { site, .. } => Box::pin(async { site.twin().send(request).await }).await,
            Self::Hasty(hasty) => Box::pin(hasty.send(request)).await,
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
        Ok(Fetched {
            ids,
            digest: Digest::of(&keys.concat()),
            single_path: container.extension.single_path,
            possible_repeat: container.extension.possible_repeat,
        })
    }
}
