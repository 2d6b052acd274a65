//! What one node sends another.
//!
//! A sealed [`Packet`] is followed by [`TAG_BYTES`] of HMAC-SHA-256 over all that precedes them.

use serde::{Deserialize, Serialize};

use super::channel::{Body, Envelope};
use super::deeds::{Deed, Place};
use super::deposits::ReclaimMessage;
use super::editions::EditionsMessage;
use super::hello::Hello;
use super::hybrid::HybridMessage;
use super::link::{Naming, Offer, Recorded};
use super::machine::MachineMessage;
use super::message::Message;
use super::recorder::{Change, RecorderMessage};
use super::relay::Ticket;
use super::spans::{BlockId, ChannelId};
use crate::encoding::{self, Unreadable};

pub const TAG_BYTES: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Packet {
    Sealed(Envelope),
    /// Asks the other end to prove which incarnation it is.
    Hello(Hello),
    /// Offers a link block whose only use is to give the link an HMAC secret.
    Seed(Offer),
    /// The follower could not confirm a seed.
    SeedRefused {
        block: BlockId,
        diverged: bool,
        /// As for [`Confirmation::Lacking`](super::Confirmation::Lacking).
        lacking: bool,
        /// As for [`LinkMessage::Doubtful`](super::LinkMessage::Doubtful).
        doubtful: bool,
    },
    /// From a lane's last node to its first: every hop holds pad for it.
    Booked {
        ticket: Ticket,
        levels: Vec<u32>,
    },
    Hybrid(HybridMessage),
    Machine(MachineMessage),
    Editions(EditionsMessage),
    /// Like [`LinkMessage::Name`](super::LinkMessage::Name) and its answer, for a seed.
    SeedNamed(Naming),
    SeedRecorded(Recorded),
    Reclaim(ReclaimMessage),
}

impl Packet {
    /// Reads a packet, and returns its tag if it is sealed.
    pub fn read(bytes: &[u8]) -> Result<(Self, &[u8]), Unreadable> {
        const SEALED: u8 = 0;
        let tag_bytes = if bytes.first().is_none_or(|kind| *kind == SEALED) { TAG_BYTES } else { 0 };
        let (text, tag) = bytes.split_at(bytes.len().checked_sub(tag_bytes).ok_or(Unreadable::Malformed)?);
        Ok((encoding::decode(text)?, tag))
    }

    pub fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        Self::read(bytes).ok()
    }

    /// Reads no other kind of packet, so it costs them nothing.
    pub fn machine_message(bytes: &[u8]) -> Option<Result<MachineMessage, Unreadable>> {
        const MACHINE: u8 = 6;
        bytes.strip_prefix(&[MACHINE]).map(encoding::decode)
    }

    /// Likewise.
    pub fn editions_message(bytes: &[u8]) -> Option<Result<EditionsMessage, Unreadable>> {
        const EDITIONS: u8 = 7;
        bytes.strip_prefix(&[EDITIONS]).map(encoding::decode)
    }

    /// Whether it opens a session. Others take the sender for current on the strength of that.
    /// It reads no more than a sealed packet's head.
    pub fn vouches(bytes: &[u8]) -> bool {
        const SEALED: u8 = 0;
        const PROOF: u8 = 0;
        match bytes.split_first() {
            Some((&SEALED, rest)) => {
                matches!(postcard::from_bytes::<(ChannelId, bool, [[u8; 8]; 3], u8)>(rest), Ok((.., PROOF)))
            }
            _ => false,
        }
    }

    /// The packet's bytes, without any tag.
    pub fn encode(&self) -> Vec<u8> {
        encoding::encode(self)
    }

    /// The deeds that a recorder is being sent, if any.
    pub fn deeds(&self) -> Vec<(Place, Deed)> {
        let Self::Machine(MachineMessage::Recorder(message)) = self else { return Vec::new() };
        let RecorderMessage::Record { entry: Some(entry), .. } = &**message else { return Vec::new() };
        let read = |(name, value): &Change| {
            let (_kind, place): (u8, Place) = encoding::decode(name).ok()?;
            Some((place, Deed::decode(value.as_ref()?)?))
        };
        entry.changes.iter().filter_map(read).collect()
    }

    /// The stream messages inside, if any.
    pub fn messages(&self) -> &[Message] {
        match self {
            Self::Sealed(Envelope { body: Body::Stream(segment), .. }) => &segment.messages,
            _ => &[],
        }
    }
}
