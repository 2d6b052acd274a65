//! Works out how high an application's IDs got at a node that it has left.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::planted::{self, Bug};
use crate::{Moves, NodeId, quorum, serials};

/// What one machine can say of an application's stay at some node.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// How many of the application's stays it knows to have ended.
    pub stays_ended: usize,
    /// Above every serial number of that node's which it has a record of. `None` unless it is the active machine.
    pub ceiling: Option<u64>,
    /// Its own ceiling covers its earlier runs, since its witnesses have given it a lease.
    pub is_leased: bool,
    /// Keys that may be the application's to collect, and of which no other node has a copy.
    pub sole_copies: u64,
    /// What its disk says of its own node's ceiling, while it is not serving. Witnesses that are new would not know.
    #[serde(default)]
    pub stored_ceiling: u64,
}

impl Testimony {
    /// What a machine that is not running its node can say.
    pub(crate) fn of_configuration(moves: &Moves, application: &str) -> Self {
        Self {
            stays_ended: moves.of(application).map_or(0, |history| history.earlier.len()),
            ..Self::default()
        }
    }
}

/// Why a stay's ceiling cannot be given yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unsettled {
    /// One of the node's machines has not said that it knows of the move.
    MayBeIssuing,
    /// The node cannot give its ceiling, and without these witnesses there is no majority that can.
    SilentWitnesses(Vec<NodeId>),
}

/// All that has been heard about one stay.
pub struct Inquiry<'a> {
    pub node: NodeId,
    /// Its place in the application's history.
    pub place: usize,
    /// How many machines the node has, and its witnesses.
    pub machines: usize,
    pub witnesses: &'a [NodeId],
    /// From any machines that answered.
    pub heard: &'a [(NodeId, Testimony)],
    /// An operator's word that the node issues no more keys to the application.
    pub has_stopped: bool,
    pub unix_ms: u64,
}

impl Inquiry<'_> {
    /// The stay's [`ceiling`](crate::Stay::ceiling). Without the node, it rests on what a restart of the node would.
    pub fn ceiling(&self) -> Result<u64, Unsettled> {
        let own =
            self.heard.iter().filter(|(node, said)| *node == self.node && said.stays_ended > self.place);
        if own.clone().count() < self.machines && !self.has_stopped && !planted::has(Bug::MoveUnfenced) {
            return Err(Unsettled::MayBeIssuing);
        }
        let ceilings = self.heard.iter().filter_map(|(node, said)| Some((*node, said.ceiling?)));
        let stored = own.clone().map(|(_, said)| said.stored_ceiling);
        let highest = ceilings.clone().map(|(_, ceiling)| ceiling).chain(stored).max().unwrap_or(0);
        if own.clone().any(|(_, said)| said.is_leased) {
            return Ok(highest);
        }
        let answered: BTreeSet<_> = ceilings.map(|(node, _)| node).collect();
        let silent: Vec<_> = self.witnesses.iter().copied().filter(|node| !answered.contains(node)).collect();
        match silent.is_empty() || silent.len() < quorum::half(self.witnesses.len()) {
            true => Ok(highest.max(serials::from_clock(self.unix_ms))),
            false => Err(Unsettled::SilentWitnesses(silent)),
        }
    }
}
