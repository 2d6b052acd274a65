//! What a source with one machine has its destinations remember for it.

use serde::{Deserialize, Serialize};

use super::forwarding::KeyClaim;
use super::masks::MaskId;
use crate::{KeyId, RetryToken, Revoked};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MemoMessage {
    /// Before the last part of a `Ledger`, the memos that the sender holds. Later, new ones for the destination to store.
    Memos(Vec<(KeyId, Memo)>),
    /// The new memos of these keys are durable.
    MemosStored(Vec<KeyId>),
    /// Whose these waiting keys or shares are, so that a revocation erases them whatever becomes of the source's disk.
    Owners(Vec<KeyClaim>),
}

/// What a source did with a bound key, which it must know again if it loses its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    /// The key that the master got, [untagged](KeyId::untagged).
    pub id: KeyId,
    /// The token of the master's call, and its pair's counts.
    pub call: Option<(RetryToken, Revoked)>,
    /// 0 if the master got this key. Otherwise it got the XOR of this many, for a slave at its own node.
    pub shares: u8,
    /// What the XOR of the shares was mixed with.
    pub mask: Option<MaskId>,
}
