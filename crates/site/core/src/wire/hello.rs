//! The question that begins a session.

use serde::{Deserialize, Serialize};

use super::spans::{ChannelId, RunId, SecretId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    pub channel: ChannelId,
    pub run: RunId,
    pub challenge: u64,
    /// The secrets that the sender holds, newest first.
    pub secrets: Vec<SecretId>,
    /// This answers a `Hello`, and needs none in return.
    pub is_reply: bool,
    /// When the question was put, by the clock of the end that put it.
    pub asked_at: crate::Micros,
}
