//! Booking a path, and carrying a shipment along it hop by hop.

use serde::{Deserialize, Serialize};

use super::hello::Hello;
use super::spans::{BlockId, RunId, Span};
use crate::{Grade, NodeId, Path, Priority, StockId};

/// One lane of one attempt to ship a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket {
    #[serde(with = "postcard::fixint::le")]
    pub block: BlockId,
    pub lane: u8,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayMessage {
    Book(Booking),
    /// Travels back to the lane's first node. `levels` ends with the link that declined.
    Declined {
        ticket: Ticket,
        path: Path,
        levels: Vec<u32>,
        /// That link has no session just now, so its level says nothing of its key.
        is_down: bool,
    },
    /// Travels forward, freeing a booking that will not be used.
    Release(Ticket),
    Frame(Frame),
    /// Travels back to the lane's first node: the booking was passed to `node`, which has said nothing since.
    Unanswered {
        ticket: Ticket,
        path: Path,
        node: NodeId,
    },
    /// Travels back to the lane's first node, in answer to a booking that [`introduces`](Booking::introduces) a stock.
    /// It comes two round trips before a first connection could bring it.
    Booked {
        ticket: Ticket,
        path: Path,
        levels: Vec<u32>,
        hello: Hello,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Booking {
    pub ticket: Ticket,
    pub path: Path,
    pub bytes: u32,
    pub claim: Claim,
    /// The key left on each link passed so far.
    pub levels: Vec<u32>,
    /// How much of what its stock was asked for has lately been refused.
    pub refused_percent: u8,
    pub generations: PathGenerations,
    /// The grade of a stock between the lane's ends that has no session.
    pub introduces: Option<Grade>,
}

/// The [generation](crate::LinkSpec::generation) of each link of a path, by its first node's map, less any zeros
/// at the end. A relay whose map differs holds pad that this node no longer trusts, or has yet to.
pub type PathGenerations = Vec<u32>;

/// What decides how far down a shipment may draw a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// May take a link's last byte: a thin second lane, or a key that is being restored.
    Essential,
    Share {
        priority: Priority,
        /// What this stock has lately been getting.
        bytes_per_s: u32,
        /// By the source's last news, which is old, some link would refuse it.
        is_doubtful: bool,
    },
}

/// One lane of a shipment on one hop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    pub ticket: Ticket,
    pub path: Path,
    pub manifest: Manifest,
    /// The link key that `ciphertext` is under, in order.
    pub pad: Vec<Span>,
    #[serde(with = "serde_bytes")]
    pub ciphertext: Vec<u8>,
    pub generations: PathGenerations,
}

/// Describes a shipment. Its block is the lanes joined in order, or their XOR if the stock is
/// shielded. The block starts with `check_bytes` of check value and [`Receipt`](super::Receipt), then [`HMAC_SECRET_BYTES`](super::HMAC_SECRET_BYTES) of
/// secret if `has_secret`. The rest is end-to-end key, which [`Span`]s address from the block's start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub stock: StockId,
    /// The sender's incarnation on the stock's channel.
    #[serde(with = "postcard::fixint::le")]
    pub run: RunId,
    pub lanes: u8,
    pub check_bytes: u8,
    pub has_secret: bool,
}
