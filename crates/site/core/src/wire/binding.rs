//! Cutting shipped bytes into keys that both ends store.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::spans::{SecretId, Span};
use crate::hybrid::{KeyStreams, Mixer};
use crate::{KeyId, Path};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BindingMessage {
    /// Both nodes are to store these keys, for the source to issue later.
    Bind(Binding),
    /// Every bind up to and including this ID is durable at the destination.
    Bound(KeyId),
    /// Like `Bind`, but each new ID, the second, takes the place of a bound key that was never issued.
    Renumber(Vec<(KeyId, KeyId)>),
    /// Calls at the source wait for a bind, so the destination must not hold that back for its heir.
    Awaited,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Binding {
    /// The HMAC secret from which the mask over `hidden_tag_key` is derived.
    #[serde(with = "postcard::fixint::le")]
    pub secret: SecretId,
    /// Makes the tags in these keys' IDs.
    pub hidden_tag_key: [u8; 16],
    pub keys: Vec<KeySpans>,
    pub mixing: Mixing,
}

/// Whether a binding's keys are [hybrid](crate::hybrid).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Mixing {
    /// They already have their IDs, so their bytes cannot change, and relays or keepers have seen those.
    Unmixed,
    /// They already have their IDs, and are hybrid.
    Mixed,
    /// They are new. Each is its spans mixed with its stream, so it is hybrid however those were shipped or stored.
    With(Mixer),
}

/// The paths that a key took, with its bytes on each.
pub type Shares = Arc<[(Path, u32)]>;

/// A key: these spans of shipped blocks, joined in order. `id` is [untagged](KeyId::untagged).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeySpans {
    pub id: KeyId,
    pub spans: Vec<Span>,
    pub single_path: bool,
    /// The paths that it first took, for the audit trail. `None` if they are those of the key before.
    pub paths: Option<Shares>,
}

impl Mixing {
    /// What is still to be mixed in.
    pub fn streams(&self) -> Option<KeyStreams> {
        if let Self::With(mixer) = self { Some(mixer.key_streams()) } else { None }
    }
}

impl Binding {
    pub fn keys_with_paths(&self) -> impl Iterator<Item = (&KeySpans, Shares)> {
        self.keys.iter().scan(Arc::default(), |paths, key| {
            *paths = key.paths.clone().unwrap_or_else(|| std::mem::take(paths));
            Some((key, paths.clone()))
        })
    }
}
