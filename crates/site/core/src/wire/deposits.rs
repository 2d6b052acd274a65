//! Leaving a wrapped key's [`Deed`](super::Deed) with its keepers, and getting it back.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::Place;
use crate::KeyId;

/// A destination keeps it beside one of its own keys, for as long as that lasts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    pub of: Place,
    pub deed: ByteBuf,
}

/// In a stock's session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DepositMessage {
    Keep {
        number: u64,
        beside: KeyId,
        deposit: Deposit,
    },
    /// It is durable, as are the session's earlier ones.
    Kept(u64),
    /// The keys with these serials should have deposits. Each is a step from the one before, or from 0.
    Check {
        number: u64,
        steps: Vec<u64>,
    },
    /// Answers `Check` as `Kept` would, but for these keys.
    Lacking(u64, Vec<KeyId>),
}

/// Only TLS protects it, so a node that has nothing needs no session and no link key to say so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReclaimMessage {
    /// For the sender's deposits that are beside this key and later ones, and are of no key below the `floor`.
    Reclaim { nonce: u64, from: Option<Place>, floor: u64 },
    /// `rest` is where to ask for more.
    Reclaimed { nonce: u64, deposits: Vec<Deposit>, rest: Option<Place> },
}
