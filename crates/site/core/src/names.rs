//! Names for machines, their runs and the states of their disks.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// Drawn afresh whenever one end of a channel starts, so it names that end's incarnation.
pub type RunId = u64;

/// One of a node's two machines. A node without a standby has only the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    #[default]
    First,
    Second,
}

impl Side {
    pub fn other(self) -> Self {
        match self {
            Self::First => Self::Second,
            Self::Second => Self::First,
        }
    }
}

/// One start of a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// Above every one that its machine knew of.
    pub number: u64,
    pub nonce: u64,
}

/// How far a disk has come. Of two, the greater is the more recent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The last to write to it.
    pub incarnation: Incarnation,
    pub commits: u64,
}

impl Ord for Position {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let rank = |it: &Self| (it.incarnation.number, it.commits, it.incarnation.nonce);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Position {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MachineId {
    pub node: NodeId,
    pub side: Side,
}

impl MachineId {
    /// The machine that every node has.
    pub fn first(node: NodeId) -> Self {
        Self { node, side: Side::First }
    }

    pub fn partner(self) -> Self {
        Self { side: self.side.other(), ..self }
    }
}

/// A node's number also stands for its first machine.
impl From<NodeId> for MachineId {
    fn from(node: NodeId) -> Self {
        Self::first(node)
    }
}
