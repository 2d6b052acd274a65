//! The register that chooses each [`View`] from the last, by one round of Paxos. It has no clock and does no I/O.
//!
//! A *run* is one life of a process, with a random name. A view's *voters* are its witnesses and the node's own
//! machines. Each keeps a [`Note`], and each run that would lead keeps one [`Proposer`].
//!
//! | Invariant | Holds |
//! |---|---|
//! | A lineage never forks | However many voters have an old disk or a second copy |
//! | Each view has one successor | With one such voter at a time, if the node has one machine or three witnesses |
//!
//! The model in `crates/lab/sim/tests/models/register` checks both against this code.

mod encoding;
mod note;
mod proposer;
mod quorum;

use std::hash::{Hash, Hasher};
use std::ops::Range;

pub use note::{Answer, Ballot, Note, Request, Verb};
pub use proposer::Proposer;
pub use quorum::Quorum;
use serde::{Deserialize, Serialize};

use crate::names::{Incarnation, Position, RunId};
use crate::{MachineId, Recovery};

/// A run that stores each of a view's commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub machine: MachineId,
    pub run: RunId,
}

/// A machine of another node. Its partner cannot stand in for it, since that has another note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witness {
    pub machine: MachineId,
    /// The *named* run. It began before the view was proposed, so it has forgotten nothing about its successor.
    pub run: Option<RunId>,
}

/// The witnesses that keep a node's facts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorders {
    /// The second member of a view that has no standby, or is guarded. Any other view's only keeps a copy of the facts.
    pub member: Option<Member>,
    /// Each may have facts that the members were never sent, and that a disk lacks unless it is past that position.
    pub former: Vec<(MachineId, Position)>,
    /// The highest [stamp](crate::Refuge::stamp) of the applications that have a recovery node. With any, the view is
    /// *guarded*: it has a recorder beside its standby, and no reply leaves without that.
    pub guard: Option<u64>,
    pub memos: Memos,
}

/// Whether other nodes may hold ties between this one's tokens and keys that it cannot check: those that release 0.2.0
/// left there, and those from before it had a mask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memos {
    #[default]
    Ended,
    /// Its disk passes for one that has them all.
    Spare,
    /// It has led from a disk that is known to be old or empty.
    Needed,
    /// There are none. But it has restarted, and so had its recorder, so both disks may have been old.
    EndedWithKeepersNeeded,
}

impl Memos {
    pub fn may_exist(self) -> bool {
        matches!(self, Self::Spare | Self::Needed)
    }
}

impl Recorders {
    pub fn machines(&self) -> impl Iterator<Item = MachineId> {
        self.member.iter().map(|it| it.machine).chain(self.former.iter().map(|(it, _)| *it))
    }
}

/// Who holds a node, and who chooses the next holder. Before its first view, a node has one with only voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct View {
    /// Its number is above its predecessor's.
    pub name: Incarnation,
    /// A view that a wide quorum chooses again keeps its name, and differs only in this.
    pub lineage: u64,
    pub active: Option<Member>,
    /// The members that are the node's own machines, besides the active run.
    pub standbys: Vec<Member>,
    /// The node's own machines, members or not. Every quorum has one of them, unless there are none.
    pub machines: Vec<MachineId>,
    /// Each of a different node. The first breaks a tie.
    pub witnesses: Vec<Witness>,
    /// The active run's position when it proposed.
    pub base: Position,
    pub serials: Range<u64>,
    /// Keys are wrapped under this [mask](crate::masks). None that is unfinished needs one before the last.
    pub mask_epoch: crate::masks::Epoch,
    pub recorders: Recorders,
    /// The last that any view of this node has made.
    #[serde(skip)]
    pub recovery: Option<Box<Recovery>>,
    /// The last standby, which is no member but may still succeed this view. Its disk lacks only what the recorder's named
    /// run has. Release 0.5.0 cannot read a view with one.
    #[serde(skip)]
    pub heir: Option<Member>,
}

impl View {
    /// Without any recorder.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        self.active.iter().chain(&self.standbys).copied()
    }

    /// The run on the node's other machine that may succeed it.
    pub fn standby_or_heir(&self) -> Option<Member> {
        self.standbys.first().copied().or(self.heir)
    }

    /// Those to whom each [`Request`] goes.
    pub fn voters(&self) -> impl Iterator<Item = MachineId> {
        self.machines.iter().copied().chain(self.witnesses.iter().map(|witness| witness.machine))
    }
}

/// The name settles every other field but the lineage.
impl Hash for View {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.name.number, self.name.nonce, self.lineage).hash(state);
    }
}
