//! Between a node and its witnesses.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::spans::RunId;
use crate::{Grade, NodeId, RetryToken};

/// Marks one state of a node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub count: u64,
    /// Tells apart two histories that grew from one copy of a disk.
    pub nonce: u64,
}

/// What a witness keeps for a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub stamp: Stamp,
    /// No key ID that the node has issued has a serial number this high.
    pub serial_ceiling: u64,
    /// Shared by the stamps of runs that the witnesses vouched for, each as the heir of the last.
    pub lineage: u64,
    /// The highest [number](Incarnation::number) that the node has written to a disk under. 0 if it is not known.
    pub incarnation: u64,
}

/// What a witness says that it holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeptNote {
    pub note: Note,
    /// It has run since it took the note, so the note is not from a disk that may itself be old.
    pub first_hand: bool,
    pub witness_run: RunId,
    /// The run that last raised the serial ceiling, and from where. This witness has given that range to no other.
    pub lease: Option<(RunId, u64)>,
}

/// Who a node's witnesses are. The node stores it, and so does each of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Rises with each change.
    pub term: u64,
    pub list: Vec<NodeId>,
    /// Lists that may not know of this one yet. They count as well until they do.
    pub former: Vec<Vec<NodeId>>,
}

/// `run` is that of the node whose note it is. A note from before rosters were stored has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WitnessMessage {
    Ask {
        run: RunId,
    },
    Answer {
        run: RunId,
        kept: KeptNote,
        roster: Option<Roster>,
    },
    Record {
        run: RunId,
        note: Note,
        witness_run: RunId,
        roster: Option<Roster>,
    },
    /// What the witness durably holds after a `Record`.
    Recorded {
        run: RunId,
        kept: KeptNote,
        roster: Option<Roster>,
    },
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
