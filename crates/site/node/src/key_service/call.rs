//! A call and its answer. All of it is plain data, so that one machine can answer for another.

use std::collections::BTreeMap;

use keybraid_core::{AppName, KeyId, Refusal, RetryToken, Served, ShortFingerprint, slaves_token};
use keybraid_https::Turn;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// From [`KeyService::admit`](super::KeyService::admit).
    pub caller: AppName,
    /// The one that it was admitted by. A retry may come with another.
    pub certificate: Option<ShortFingerprint>,
    /// The other application of the pair.
    pub peer: AppName,
    pub ask: Ask,
    /// The caller's own name for this call, which its retries share.
    pub retry: Option<Vec<u8>>,
    /// Whether the reply can say that a key took one path.
    pub shows_marks: bool,
    /// The optional ones that no node knows. A gateway passes them on.
    pub extensions: serde_json::Map<String, serde_json::Value>,
    /// What it met at this machine before it was read.
    #[serde(skip)]
    pub turn: Turn,
}

/// The adapter has checked that counts and sizes are within what the core takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Ask {
    Supply,
    NewKeys {
        count: u32,
        key_bytes: u32,
        shielded: bool,
        /// As in [`IssueRequest`](keybraid_core::IssueRequest).
        #[serde(skip)]
        is_continued: bool,
    },
    /// Distinct IDs.
    Collect(Vec<KeyId>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Supply(Supply),
    Keys(Served),
    /// They have crossed a gateway, so their IDs say nothing. With the JSON text of each extension that came with one.
    Crossed(Served, BTreeMap<Uuid, String>),
}

/// What the caller could have, as master of this pair.
#[derive(Debug, Serialize, Deserialize)]
pub struct Supply {
    pub node: String,
    pub peer_node: String,
    pub stock_bytes: u64,
    pub quota_keys: u32,
    pub min_key_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The caller may not do this.
    #[error("{0}")]
    Forbidden(String),
    /// Nobody may.
    #[error("{0}")]
    Invalid(String),
    #[error("a key is unknown, collected or expired")]
    NotFound,
    /// It may succeed later.
    #[error("{0:?}")]
    Refused(Refusal),
}

impl Call {
    /// It covers what the call means and not how it was written, so a retry may be worded otherwise.
    /// Tokens are stored, so what goes into one cannot change.
    pub(super) fn retry_token(&self) -> Option<RetryToken> {
        self.retry.as_ref()?;
        match &self.ask {
            Ask::Supply => None,
            Ask::NewKeys { count, key_bytes, shielded, .. } => {
                let terms = if *shielded { "\"keybraid_shielded\"" } else { "" };
                self.digest(&format!("{count} of {key_bytes} [{terms}]"))
            }
            Ask::Collect(ids) => {
                let of_these_ids =
                    self.digest(&format!("{:?}", Vec::from_iter(ids.iter().map(|id| id.0))))?;
                Some(slaves_token(self.digest("")?, of_these_ids))
            }
        }
    }

    fn digest(&self, asked: &str) -> Option<RetryToken> {
        let name = self.retry.as_deref()?;
        let mut digest = Sha256::new();
        for part in [name, self.caller.as_bytes(), self.peer.as_bytes(), asked.as_bytes()] {
            digest.update((part.len() as u64).to_le_bytes());
            digest.update(part);
        }
        digest.finalize().first_chunk().copied()
    }
}
