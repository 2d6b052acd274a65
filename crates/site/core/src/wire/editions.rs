//! Asking which editions of the directory another node holds.

use serde::{Deserialize, Serialize};

use crate::MachineId;

/// Between daemons, before one gives a final answer that rests on its directory. Only TLS protects it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EditionsMessage {
    /// With the sender's time.
    Which(u64),
    /// Repeats that time, with the IDs of the editions that the sender holds.
    These(u64, Vec<String>),
    /// The number and ID of the delta that the sender now has in force.
    Reached(u64, String),
    /// Asks for the deltas after this edition, and for the heads of any that revoke and have a higher number than this.
    After(String, u64),
    /// The first of those deltas, and those heads.
    Deltas(Vec<String>, Vec<String>),
    /// First on each connection: the IDs of the editions that this machine holds, and a checksum of what it has revoked.
    Greeting(MachineId, Vec<String>, u64),
    /// Of the byte stream with this number inside the connection, on which two machines compare editions.
    Substream(u64, SubstreamPart),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SubstreamPart {
    /// Nothing else is sent until the other end has answered in kind. Release 0.4.0 skips it.
    Open,
    /// The next waits for an `Ack`.
    Chunk(#[serde(with = "serde_bytes")] Vec<u8>),
    Ack,
    Close,
}
