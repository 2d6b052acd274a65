//! Asks a node what memos it keeps for the sender.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Grade, RetryToken};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WitnessMessage {
    /// To any node: what memos it has, in the stocks that the sender leads.
    AskKept {
        nonce: u64,
        wants_tokens: bool,
    },
    Kept {
        nonce: u64,
        kept: BTreeMap<Grade, Kept>,
    },
}

/// What a destination's [`Memo`](super::Memo)s come to.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Kept {
    pub has_shares: bool,
    pub tokens: BTreeSet<RetryToken>,
}
