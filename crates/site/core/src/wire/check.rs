//! Asking a stock's destination to stand in for a second member.

use serde::{Deserialize, Serialize};

use crate::KeyId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckMessage {
    /// Asks whether a copy of the source has bound keys. The answer repeats the source's time, and gives the highest
    /// serial number that the destination has bound from that node, in any grade.
    Check(u64),
    Checked(u64, u64),
    /// Asks for a sync of the owners that have been told, of which this key's was the last.
    StoreOwners(KeyId),
    OwnersStored(KeyId),
}
