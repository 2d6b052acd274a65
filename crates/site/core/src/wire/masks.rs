//! Between a node and the holder of a mask for keys within that node. Only TLS protects these.

use serde::{Deserialize, Serialize};

use crate::hybrid::Mixer;
use crate::{Micros, NodeId};

/// It is [computed from the mask](Mixer::mask_name), so no holder can give back another.
pub type MaskName = [u8; 16];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskId {
    pub name: MaskName,
    /// The key's own node, for the mask in its configuration.
    pub holder: NodeId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MaskMessage {
    Hold(Mixer),
    Ask(MaskName),
    /// No key needs it any more.
    Release(MaskName),
    /// It is durable. The holder repeats this once the node has long said nothing of it, with how long.
    Held(MaskName, Micros),
    /// To `Ask` or `Release`: what the holder now has.
    Answer(MaskName, Option<Mixer>),
}
