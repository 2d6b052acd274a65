//! Asking a stock's destination whether a copy of this node has served.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CheckMessage {
    /// Asks whether a copy of the source has bound keys. The answer repeats the source's time, and gives the highest
    /// serial number that the destination has bound from that node, in any grade.
    Check(u64),
    Checked(u64, u64),
}
