//! Sessions, and the ordered stream that carries each protocol's messages.

use serde::{Deserialize, Serialize};

use super::message::Message;
use super::spans::{ChannelId, RunId, SecretId};
use crate::encoding;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub channel: ChannelId,
    pub from_leader: bool,
    #[serde(with = "postcard::fixint::le")]
    pub secret: SecretId,
    #[serde(with = "postcard::fixint::le")]
    pub from_run: RunId,
    #[serde(with = "postcard::fixint::le")]
    pub to_run: RunId,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    /// Answers a `Hello`.
    Proof {
        challenge: u64,
    },
    Stream(Segment),
}

/// Part of a session's ordered stream. A message that is sent again keeps its position and bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    /// Counts this end's segments, so that a replayed one is no sign of life.
    pub count: u64,
    /// How many of the other end's messages have been received.
    pub received: u64,
    /// Asks for an answer at once, which shows each end what the other lacks.
    pub probe: bool,
    pub beat: Option<Beat>,
    /// The position of the first of `messages`.
    pub position: u64,
    #[serde(with = "encoding::each_framed")]
    pub messages: Vec<Message>,
    pub echo: Echo,
}

/// The latest of the other end's segments that has come. Whatever went before it, and has not been received, is lost.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Echo {
    pub count: u64,
    /// How long ago it came.
    pub age: crate::Micros,
}

/// A link end's heartbeat. A newer one replaces it, so it is never sent again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    /// Pad that the sender has promised to shipments.
    pub committed: u32,
    /// The working pool that the sender would like beyond that.
    pub target: u32,
    pub quarantined: bool,
    /// The leader cannot spend the reserve for now.
    pub reserve_locked: bool,
}
