//! One application's connections to its node.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use keybraid_check::Digest;
use keybraid_core::{KeyId, Refusal};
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
    Library {
        site: Site,
        keep_alive: bool,
    },
    Hasty(Arc<Hasty>),
    /// At its home and at its recovery node. The one that served it last comes first.
    Recoverable(Box<[Self; 2]>),
}

impl Application {
    /// The same identity. Only a hasty one shares its connections.
    pub fn twin(&self) -> Self {
        match self {
            &Self::Library { ref site, keep_alive } => Self::Library { site: site.twin(), keep_alive },
            Self::Hasty(hasty) => Self::Hasty(hasty.clone()),
            Self::Recoverable(sites) => Self::Recoverable(sites.each_ref().map(Self::twin).into()),
        }
    }

    pub async fn connect(&mut self) -> Result<(), ClientError> {
        match self {
            Self::Library { site, keep_alive: true } if !site.is_connected() => {
                Box::pin(site.connect()).await
            }
            Self::Library { .. } => Ok(()),
            Self::Hasty(hasty) => Box::pin(hasty.connect()).await,
            Self::Recoverable(sites) => Self::connect_either(sites).await,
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
            Self::Recoverable(sites) => Self::call_either(sites, request).await,
        }
    }

    fn connect_either(sites: &mut [Self; 2]) -> BoxFuture<'_, Result<(), ClientError>> {
        Box::pin(async move {
            sites.reverse();
            if sites[1].connect().await.is_err() {
                return sites[0].connect().await;
            }
            sites.reverse();
            Ok(())
        })
    }

    /// The two change places first, so that a call which is abandoned in silence sends the next to the other.
    fn call_either<'a>(
        sites: &'a mut [Self; 2],
        request: &'a Request,
    ) -> BoxFuture<'a, Result<Reply, ClientError>> {
        let serves = |reply: &Reply| !reply.success().is_err_and(|it| it.reason == Some(Refusal::CatchingUp));
        Box::pin(async move {
            sites.reverse();
            let first = sites[1].call(request).await;
            sites.reverse();
            if first.as_ref().is_ok_and(serves) {
                return first;
            }
            let second = sites[1].call(request).await;
            if second.as_ref().is_ok_and(|reply| first.is_err() || serves(reply)) {
                sites.reverse();
                return second;
            }
            first
        })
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
