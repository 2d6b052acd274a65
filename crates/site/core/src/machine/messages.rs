//! The messages between a node's two machines. They hold key, which never leaves the site.

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::api::MachineId;
use crate::earmarks::Earmarking;
use crate::journal::decode;
use crate::quorum::list_hash;
use crate::silences::Silences;
use crate::succession::Place;
use crate::view::register::View;
use crate::wire::{Busy, Incarnation, Position, RecoveryMessage, RunId, Seat, StockId, ViewMessage};
use crate::{AuditEntry, CollectRequest, Denied, Grade, Input, IssueRequest, NodeId, RecordKey, RequestId};
use crate::{KeyId, Micros, Moves, Progress, Secret, Served};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToPartner {
    /// The sender has no role, and offers to follow. This is the last view that it knows.
    Waiting(Candidate, Box<View>),
    /// The sender's disk has stalled, so it will take no role for now.
    Unfit,
    /// The sender leads this view.
    Active(Box<View>),
    Seat(Seat),
    Lead(Lead),
    Follow(Follow),
    /// The receiver is to ping these, and say which are `Silent`.
    Ping {
        nonce: u64,
        machines: BTreeSet<MachineId>,
    },
    Silent {
        nonce: u64,
        machines: BTreeSet<MachineId>,
    },
    Busy(Busy),
    /// The sender has no session, and its disk has come this far.
    Disk(Position),
    /// Answers `Disk`. Another process of the receiver's machine has a later one than both.
    Outdone,
    View(Box<ViewMessage>),
    /// The receiver, or the sender, is another node's recorder.
    Recovery(Box<RecoveryMessage>),
    /// Between the active machine and a standby, it names the standby's connection to a stopped copy, if it is for that.
    Leftovers(Option<u64>, Leftovers),
    /// From the active machine to one that waits: the nonce and number of the last `Lead` that it had obeyed.
    Followed(u64, u64),
}

/// Each answers the one before.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Leftovers {
    /// The copy's keys lie within these serials.
    Extents(Vec<(StockId, Range<u64>)>),
    /// The node has never had keys for these.
    Skipped(StockId, Vec<Range<u64>>),
    /// The lowest of the copy's keys among those, each as its record, and the serial after its highest.
    Keys(StockId, Vec<(KeyId, Secret)>, u64),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub run: RunId,
    /// Drawn afresh each time that it begins to wait.
    pub session: u64,
    /// The name of the last view that it knows.
    pub view: Incarnation,
    pub disk: Place,
    /// It has just handed over.
    pub gives_way: bool,
}

/// From the active machine to its standby. Each is numbered from 1, and a gap ends the session.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Lead {
    pub session: u64,
    pub number: u64,
    /// Each an [`Order`], encoded on its own so that it can grow.
    pub orders: Vec<Secret>,
    /// The node can issue keys, and would carry on if either machine failed.
    pub is_ready: bool,
    pub is_covered: bool,
    /// How many moves of applications the sender knows of.
    pub moves: u64,
    /// No reply waits for this one, so the standby need not confirm it.
    pub needs_no_answer: bool,
    /// By the sender's own clock.
    pub sent_at: Micros,
    /// The next is due within this long. 0 from a release that does not say.
    pub beat: Micros,
    pub active: RunId,
    /// A commit has waited so long, for either disk, that no call can be served.
    pub has_hung: bool,
    /// The node has just started, and some for which it is a witness do not count on it yet.
    pub is_rejoining: bool,
    /// The sender's own name for the session, since it may take one offer twice.
    pub nonce: u64,
    /// The standby's answers have been coming late, so it is to find out whether its own line is quick.
    pub is_slow: bool,
}

/// A commit's are encoded from references.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Order<Name = RecordKey, Value = Secret, Entry = AuditEntry> {
    /// Gather all writes from here to `Copied`. They make up the whole disk.
    Copy,
    Copied,
    /// Part of a commit, or of a copy.
    Write(Name, Option<Value>),
    Audit(Entry),
    Commit,
    Reply(RequestId, Result<Served, Denied>),
    /// Answers [`Call::Expect`] with the bytes in that stock.
    Stock(NodeId, Grade, u64),
    /// The node has stopped, and never issued these. Each has its destination.
    Unissued(Vec<(NodeId, KeyId)>),
    /// The copy has had every record up to this name.
    CopiedTo(RecordKey),
    /// A standby that cannot read it has no list.
    Earmark(Earmarking),
    /// Send this packet to the recorder, and pass its answers back. It may have deeds of the commits before it. Protocol 7.
    ToRecorder(MachineId, ByteBuf),
    /// Replaces the last list. A standby that cannot read it counts each silence from its own start.
    Silences(Silences),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Follow {
    /// That of the `Lead`s which it answers.
    pub nonce: u64,
    pub number: u64,
    /// The standby was still following when it had this `Lead`.
    pub confirmed: u64,
    /// Every commit up to this `Lead` is on its disk. 0 until it has caught up.
    pub synced: u64,
    /// It knows that it is a member, and a quorum of named runs answers it.
    pub could_win: bool,
    /// Each a [`Call`], likewise.
    pub calls: Vec<Secret>,
    /// The name of the list of witnesses that it is configured with.
    pub wanted: u64,
    /// How many writes of any kind its disk has ended.
    pub writes: u64,
    pub sent_at: Micros,
    /// By a call's place in `calls`, where the standby believes that its master and its slave have lived, if either has moved.
    pub homes: Vec<(usize, [Homes; 2])>,
    /// The recorder's latest answer to an [`Order::ToRecorder`], if there is a new one.
    pub recorded: Option<(MachineId, ByteBuf)>,
    /// Answers [`Lead::is_slow`]: the witnesses answer the standby promptly.
    pub is_quick: bool,
}

impl Follow {
    /// Drops each call that was admitted for a move which this machine lacks, as on the other side of a race. It would answer
    /// as if nobody had moved. The standby refuses such a call at its deadline.
    pub fn known_to(mut self, moves: &Moves) -> Self {
        for (place, theirs) in std::mem::take(&mut self.homes).into_iter().rev() {
            let call: Option<Call> = self.calls.get(place).and_then(|call| decode(call.expose()));
            let Some(pair) = call.as_ref().and_then(Call::pair) else { continue };
            if pair.into_iter().zip(theirs).any(|(name, it)| Homes::of(moves, name, it.count) != it) {
                self.calls.remove(place);
            }
        }
        self
    }
}

/// Stands for the nodes at which one application has lived, in order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Homes {
    count: usize,
    hash: u64,
}

impl Homes {
    /// Of the first `limit`.
    fn of(moves: &Moves, name: &str, limit: usize) -> Self {
        let all = moves
            .of(name)
            .into_iter()
            .flat_map(|it| it.earlier.iter().map(|stay| stay.node).chain([it.home]));
        let nodes = Vec::from_iter(all.take(limit));
        Self { count: nodes.len(), hash: list_hash(&nodes) }
    }
}

/// What an application does at either machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Call {
    Issue(RequestId, IssueRequest),
    Collect(RequestId, CollectRequest),
    Replied { ids: Vec<KeyId>, progress: Progress },
    Expect { node: NodeId, grade: Grade, pair: [crate::AppName; 2] },
}

impl Call {
    /// Gives back any other input.
    #[expect(clippy::result_large_err, reason = "a call is as large")]
    pub fn of(input: Input) -> Result<Self, Input> {
        match input {
            Input::Issue(id, request) => Ok(Self::Issue(id, request)),
            Input::Collect(id, request) => Ok(Self::Collect(id, request)),
            Input::Replied { ids, progress } => Ok(Self::Replied { ids, progress }),
            Input::Expect { node, grade, pair } => Ok(Self::Expect { node, grade, pair }),
            other => Err(other),
        }
    }

    /// `None` unless its master or its slave has moved.
    pub fn homes(&self, moves: &Moves) -> Option<[Homes; 2]> {
        let pair = self.pair().filter(|pair| pair.iter().any(|name| moves.of(name).is_some()))?;
        Some(pair.map(|name| Homes::of(moves, name, usize::MAX)))
    }

    fn pair(&self) -> Option<[&str; 2]> {
        match self {
            Self::Issue(_, IssueRequest { master, slave, .. })
            | Self::Collect(_, CollectRequest { master, slave, .. }) => Some([master, slave]),
            Self::Replied { .. } | Self::Expect { .. } => None,
        }
    }

    /// Tells the node that these keys will not reach their caller.
    pub fn unsent(reply: &Result<Served, Denied>) -> Option<Self> {
        let ids = reply.as_ref().ok()?.keys.iter().map(|(id, _)| *id).collect();
        Some(Self::Replied { ids, progress: Progress::Unsent })
    }

    pub fn into_input(self) -> Input {
        match self {
            Self::Issue(id, request) => Input::Issue(id, request),
            Self::Collect(id, request) => Input::Collect(id, request),
            Self::Replied { ids, progress } => Input::Replied { ids, progress },
            Self::Expect { node, grade, pair } => Input::Expect { node, grade, pair },
        }
    }
}
