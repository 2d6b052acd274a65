//! What a call can wait for. Its refusal and its metrics follow from that.

use serde::{Deserialize, Serialize};

use crate::{Micros, Refusal, RequestId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitingFor {
    /// The commit that its reply rests on.
    Commit,
    /// The end of a sync that has stalled. It takes no key meanwhile.
    Disk,
    /// Its turn on a machine that is short of CPU.
    Processor,
    /// A machine that serves, after a start or a change of roles.
    Takeover,
    /// A lease of serial numbers, or word that no copy of this node has a later one.
    Witnesses,
    /// Keys or word of them that this node lacks, and another may have.
    Recovery,
    /// A sign that the slave has read an earlier reply.
    Evidence,
    /// An answer that is due at once: a near node's, as to a bind or a count, or that to another attempt of the same call.
    Answer,
    /// Any sign of life from the other node, or from a former home of the slave.
    Peer,
    /// Key or an answer that is on its way between this node and a far one.
    Distance,
    /// Key from the links.
    Key,
}

impl WaitingFor {
    /// For a call whose time runs out in this wait.
    pub fn refusal(self) -> Refusal {
        use WaitingFor::*;
        match self {
            Commit | Disk | Processor | Answer => Refusal::Overloaded,
            Distance => Refusal::WarmingUp,
            Takeover | Witnesses | Recovery | Evidence => Refusal::CatchingUp,
            Peer => Refusal::PeerUnreachable,
            Key => Refusal::Shortage,
        }
    }
}

/// The waits of one kind that have ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WaitTotals {
    pub count: u64,
    pub micros: Micros,
    /// Those that ended with the call's time.
    pub overdue: u64,
}

pub type Waits = std::collections::BTreeMap<WaitingFor, WaitTotals>;

/// A wait of one call that has ended, and how long it took.
pub type EndedWait = (RequestId, WaitingFor, Micros);

/// What one call is waiting for, if anything, and since when.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    pub call: RequestId,
    pub present: Option<(WaitingFor, Micros)>,
}

impl Wait {
    pub fn of(call: RequestId) -> Self {
        Self { call, present: None }
    }
}

/// What has happened since the waiting calls were last looked at.
#[derive(Clone, Copy, Default)]
pub(crate) struct News {
    /// A sync has ended, a witness has spoken, or the roles or the configuration have changed.
    pub of_this_node: bool,
    /// The other end of some stock has spoken.
    pub from_peers: bool,
    /// A reply has been written, read or dropped.
    pub of_replies: bool,
}

impl News {
    pub fn concerns(self, what: WaitingFor) -> bool {
        use WaitingFor::*;
        match what {
            Commit | Disk | Processor | Takeover | Witnesses => self.of_this_node,
            Evidence => self.of_replies,
            Recovery | Answer | Peer | Distance | Key => self.of_this_node || self.from_peers,
        }
    }
}
