//! Broken promises, and the log that collects them.

use std::collections::BTreeMap;

use keybraid_core::{LinkEnds, NodeId};
use serde::Serialize;

/// One bug can break a promise millions of times. Later ones are only counted.
const KEPT_PER_KIND: u64 = 10;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    pub at_s: f64,
    pub kind: ViolationKind,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum ViolationKind {
    /// The master, the slave and the wire do not all agree on a key's bytes.
    KeyMismatch,
    /// The slave never got a key that the master did.
    NeverCollected,
    /// A key was acknowledged before every disk that should hold it did.
    NotDurable,
    /// A key is still stored after its lifetime, and any time in which its source was out of reach.
    Outlived,
    RepeatedId,
    /// A pair's ID was not above its last.
    IdOrder,
    /// Two rekeys got the same bytes.
    RepeatedKey,
    WrongPair,
    /// A running node did not answer.
    Hang,
    /// A master was refused with `quota` although its keys left room.
    FalseQuota,
    /// Link key was used under two frames, or for two purposes.
    PadReused,
    /// A link block names key that the link's device never handed out.
    UnknownPad,
    /// Key on which a link's two ends differ was used as pad.
    DivergedPad,
    /// End-to-end bytes went into two keys.
    KeyBytesReused,
    /// A relay passed on something other than what it was sent.
    AlteredInTransit,
    /// A key, or some of its bytes, never travelled between its two nodes.
    NotOnWire,
    UnmarkedSinglePath,
    /// One relay could work out a shielded key.
    ShieldBroken,
    /// A node sent something that is not a valid packet.
    BadPacket,
    /// Found by the program that drives the run, such as a node that exited by itself.
    Driver,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "at {:.3} s: {}", self.at_s, self.detail)
    }
}

pub(crate) struct Log {
    node_names: Vec<String>,
    pub kept: Vec<Violation>,
    pub counts: BTreeMap<ViolationKind, u64>,
}

impl Log {
    pub fn new(node_names: Vec<String>) -> Self {
        Self { node_names, kept: Vec::new(), counts: BTreeMap::new() }
    }

    #[cold]
    pub fn add(&mut self, at_s: f64, kind: ViolationKind, detail: String) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= KEPT_PER_KIND {
            self.kept.push(Violation { at_s, kind, detail });
        }
    }

    pub fn node(&self, node: NodeId) -> String {
        self.node_names.get(node.index()).cloned().unwrap_or_else(|| format!("node {}", node.0))
    }

    pub fn ends(&self, link: LinkEnds) -> [String; 2] {
        [self.node(link.leader), self.node(link.follower)]
    }
}
