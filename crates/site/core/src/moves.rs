//! Where applications have lived, as the operator has signed it.
//!
//! A move takes two changes. The first names the new home, and stops the master's keys everywhere.
//! The second gives the [ceiling](Stay::ceiling) of the old home's serial numbers, and the new home issues
//! above it. Keys stay where they are, until the slave asks its new home for them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::planted::{self, Bug};
use crate::{AppName, IssueRequest, NodeId, serials};

/// A time that an application spent at a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stay {
    pub node: NodeId,
    /// No ID that the node issued to the application has a serial number this high. `None` until it is known.
    pub ceiling: Option<u64>,
    /// The name has been revoked since, so the keys of this stay are not its present holder's.
    pub is_revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub home: NodeId,
    /// Oldest first.
    pub earlier: Vec<Stay>,
}

impl History {
    /// The nodes, perhaps its present one among them, that may have keys from before it moved.
    pub fn former_homes(&self) -> impl Iterator<Item = NodeId> {
        self.earlier.iter().filter(|stay| !stay.is_revoked).map(|stay| stay.node)
    }

    fn floor(&self) -> Option<u64> {
        self.earlier.iter().try_fold(0, |floor, stay| Some(stay.ceiling?.max(floor)))
    }
}

/// Only the applications that have ever changed node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Moves {
    histories: BTreeMap<AppName, History>,
    count: u64,
}

impl FromIterator<(AppName, History)> for Moves {
    fn from_iter<Histories: IntoIterator<Item = (AppName, History)>>(histories: Histories) -> Self {
        let histories: BTreeMap<_, _> =
            histories.into_iter().filter(|(_, history)| !history.earlier.is_empty()).collect();
        Self { count: histories.values().map(|history| history.earlier.len() as u64).sum(), histories }
    }
}

impl Moves {
    pub fn of(&self, application: &str) -> Option<&History> {
        self.histories.get(application)
    }

    /// What a machine that is not running its node can say.
    pub fn testimony(&self, application: &str) -> Testimony {
        let stays_ended = self.of(application).map_or(0, |history| history.earlier.len());
        Testimony { stays_ended, ..Testimony::default() }
    }

    /// It only grows, so two nodes with the same count know of the same moves.
    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// The lowest serial number that `node` may issue for this request. `None` if it may issue nothing,
    /// because the request was made under other homes, or the master's last one may still be issuing.
    pub(crate) fn floor(&self, node: NodeId, request: &IssueRequest) -> Option<u64> {
        if self.of(&request.slave).is_some_and(|slave| slave.home != request.slave_node) {
            return None;
        }
        match self.of(&request.master) {
            Some(master) if master.home != node => None,
            Some(master) if !planted::has(Bug::IgnoreOldHome) => master.floor(),
            _ => Some(0),
        }
    }

    /// The highest floor of the applications at this node.
    pub(crate) fn highest_floor(&self, node: NodeId) -> u64 {
        self.at(node).filter_map(|(_, history)| history.floor()).max().unwrap_or(0)
    }

    /// Whether an application has come back to this node since `before`.
    pub(crate) fn has_returns(&self, node: NodeId, before: &Self) -> bool {
        self.at(node).any(|(name, history)| {
            let stays_before = before.of(name).map_or(0, |history| history.earlier.len());
            history.earlier.len() > stays_before && history.former_homes().any(|home| home == node)
        })
    }

    fn at(&self, node: NodeId) -> impl Iterator<Item = (&AppName, &History)> {
        self.histories.iter().filter(move |(_, history)| history.home == node)
    }
}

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
    /// The stay's [`ceiling`](Stay::ceiling). Without the node, it rests on what a restart of the node would.
    pub fn ceiling(&self) -> Result<u64, Unsettled> {
        let own =
            self.heard.iter().filter(|(node, said)| *node == self.node && said.stays_ended > self.place);
        if own.clone().count() < self.machines && !self.has_stopped && !planted::has(Bug::MoveUnfenced) {
            return Err(Unsettled::MayBeIssuing);
        }
        let ceilings = self.heard.iter().filter_map(|(node, said)| Some((*node, said.ceiling?)));
        let highest = ceilings.clone().map(|(_, ceiling)| ceiling).max().unwrap_or(0);
        if own.clone().any(|(_, said)| said.is_leased) {
            return Ok(highest);
        }
        let answered: BTreeSet<_> = ceilings.map(|(node, _)| node).collect();
        let silent: Vec<_> = self.witnesses.iter().copied().filter(|node| !answered.contains(node)).collect();
        match silent.is_empty() || 2 * silent.len() < self.witnesses.len() {
            true => Ok(highest.max(serials::from_clock(self.unix_ms))),
            false => Err(Unsettled::SilentWitnesses(silent)),
        }
    }
}
