//! What goes into a [`Machine`](super::Machine) and what comes out.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

pub(super) use crate::names::MachineId;
use crate::wire::Busy;
use crate::{AuditEntry, Input, NodeId, Output, RecordKey, Secret, Side};

/// One connection. Two copies of a machine differ only in the connections that they use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    pub machine: MachineId,
    /// Never used twice by one process.
    pub serial: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Machines {
    /// Which of its node's machines this is.
    pub side: Side,
    /// Every node that has two.
    pub paired: Arc<BTreeSet<NodeId>>,
    /// An operator has said that these will never answer again.
    pub gone: Arc<BTreeSet<NodeId>>,
    /// The lists of witnesses that this node has had. A disk with no view asks them for the last.
    pub former_witnesses: Vec<Vec<NodeId>>,
    /// The node may keep a gateway's register, whose writes wait for a partner for as long as that has a session.
    pub keeps_a_register: bool,
}

#[derive(Debug)]
pub enum Event {
    /// Any input but those about connections, which follow.
    Node(Input),
    /// Bytes from an [`Action::Send`] or an [`Action::ToPartner`].
    Message { from: Line, bytes: Vec<u8> },
    /// This connection has just opened, or another has closed and left it.
    Connected(Line),
    /// The last connection to this machine closed, or none could be made.
    Disconnected(MachineId),
    /// Answers [`Action::Load`].
    Loaded(Vec<(RecordKey, Secret)>),
    /// Answers [`Action::ReadTrail`], and says where the next page starts.
    TrailRead { time_ms: Range<u64>, from: u64, entries: Vec<AuditEntry>, next: Option<u64> },
    /// An operator added or removed a standby. `side` must stay the same.
    Rearrange(Machines),
    /// The active machine is to give way, if its standby is in step and the witnesses would give that a lease.
    HandOver,
    /// The process is about to exit. It hands over if it can, and proposes no view that it would lead.
    Stopping,
    /// An operator has revoked this machine, or dropped it from the map. It never serves again.
    Dismissed,
    /// An edition has revoked the partner's certificate, and this machine is hanging up on it.
    PartnerRevoked,
    /// Whether the active machine is to be its view's only member although its partner follows, which lasts for a minute at
    /// most. The partner can then be shut out without winning meanwhile.
    StandAlone(bool),
    /// An operator's word that the node's other machine has stopped. It is ignored if that one is heard.
    TakeOver,
    /// Whether this machine's certificate is about to run out, after which nobody will talk to it.
    Expiring(bool),
    /// Calls are queueing here, and this node's other machines should send fewer.
    Busy(NodeId, Busy),
    /// Answers [`Action::TakePulse`].
    PartnerIsBehind,
}

#[derive(Debug)]
pub enum Action {
    /// Any output but [`Output::Send`].
    Node(Output),
    /// Send on this connection if it is still open, and otherwise on the newest or a new one.
    Send { to: MachineId, line: Option<u64>, bytes: Vec<u8> },
    /// The same, to this node's other machine. The bytes hold key.
    ToPartner { line: Option<u64>, bytes: Secret },
    /// Read every stored record. No commit is outstanding, and none follows until they are given.
    Load,
    /// Read a page of the audit trail's entries about keys in this time, from the entry of this number.
    ReadTrail { time_ms: Range<u64>, from: u64 },
    /// Ask the partner's process, by a way that waits for neither engine, whether its engine is at work but behind.
    TakePulse,
    /// Calls are queueing at this node, which may be this machine's own. Admitting calls is the driver's job.
    Busy(NodeId, Busy),
}
