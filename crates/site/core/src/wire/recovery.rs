//! What passes between machines so that a lost site's applications can go to their recovery nodes. Only TLS protects it,
//! and it holds no key or pad.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::hybrid::Mixer;
use crate::masks::MaskName;
use crate::names::Incarnation;
use crate::view::register::{Answer, Request};
use crate::{NodeId, Recovery};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryMessage {
    /// From a witness to a guarded site, which answers in any role.
    Hail,
    Hailed,
    /// One round of Paxos for this silent node's next view, between its recorder and its witnesses.
    Motion(NodeId, Box<Request>),
    Vote(NodeId, Box<Answer>),
    /// The sender believes this.
    Recovered(Recovery),
    /// Asks for that.
    IsRecovered(NodeId),
    /// From a recovery node to a recorder, or to the site itself.
    AskFacts(Bequest),
    /// `rest` is where to ask for more.
    Bequeathed {
        question: Bequest,
        facts: Vec<(ByteBuf, ByteBuf)>,
        rest: Option<ByteBuf>,
        /// The sender knows that its pages leave no fact out.
        is_whole: bool,
    },
    /// From a home to a recovery node: its view, and the masks of that node's slaves for the last, present and next epochs.
    /// Each has the name of the home's own.
    Masks(Incarnation, Vec<(MaskName, Mixer)>),
    /// The answer, once the last of them is stored.
    HasMask(MaskName),
}

/// Names a page of a recovered node's facts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest {
    pub node: NodeId,
    /// That of the recovery.
    pub view: Incarnation,
    pub from: ByteBuf,
}
