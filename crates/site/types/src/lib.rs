//! What a node and its clients share. It stands apart so that a client need not build the protocol.

mod ids;
mod secret;

use serde::{Deserialize, Serialize};

pub use ids::{Grade, KeyId, LinkEnds, NodeId, Path, Priority, StockId};
pub use secret::{Secret, wipe};

pub const MIN_KEY_BYTES: u32 = 2;
pub const MAX_KEY_BYTES: u32 = 1024;
pub const MAX_KEYS_PER_REQUEST: u32 = 128;

/// Why a node refused a request that may succeed later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    Shortage,
    PeerUnreachable,
    CatchingUp,
    Quota,
    Overloaded,
    RateLimit,
    WarmingUp,
}
