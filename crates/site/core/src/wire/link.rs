//! Between neighbours: agreeing on a device's key, and news of other links.

use serde::{Deserialize, Serialize};

use super::spans::{BlockId, Span};
use crate::{AppName, NodeId};

/// The first bytes of each link block hide its digest.
pub const DIGEST_BYTES: u32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LinkMessage {
    Offer(Offer),
    Confirm {
        block: BlockId,
        outcome: Confirmation,
    },
    /// The sender gives up its right to send under this pad.
    Give(Vec<Span>),
    /// The reports, and then each one's [`Terms::kept`] and [`Terms::saved`], since the items of a list cannot grow.
    /// Last come the places of those that are [recovering](Terms::is_recovering).
    Gossip(Vec<LinkReport>, Vec<u32>, Vec<u32>, Vec<u32>),
    /// Asks for every report that the other end has.
    AskGossip,
    /// What the follower has seen of the link, for a leader that has just started. Zeros if it knows no more.
    Recall {
        period_ms: u32,
        usual_ms: u32,
    },
    /// Precedes an `Offer`. The leader has recorded these keys as spent, and has used none of their bytes.
    Name(Naming),
    Recorded(Recorded),
    /// Somewhere this application has called by an interface whose replies cannot say that a key took one path. With how
    /// often its name had been revoked by then.
    Blind(AppName, u32),
    /// What the follower's device of this number says of its store, in each session and when that changes.
    Store(u8, FarStore),
    /// The fetch of this block was [doubtful](crate::FetchFailure::Doubtful). Its `Confirm` follows, for release 0.5.0.
    Doubtful(BlockId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarStore {
    /// These two are as in [`DeviceState`](crate::DeviceState).
    pub store_bytes: u64,
    pub draw_every: Option<crate::Micros>,
}

/// The keys that a link's leader would make a block of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Naming {
    pub block: BlockId,
    pub device_ids: Vec<crate::DeviceKeyId>,
    /// These three are as in [`DeviceState`](crate::DeviceState).
    pub device: u8,
    pub series: u64,
    pub store_bytes: u64,
}

/// The follower has fetched the named keys and durably recorded them as spent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recorded {
    pub block: BlockId,
    /// The places in the list of those that it had taken before, and has left out.
    pub repeats: Vec<u32>,
}

/// Describes a block: the device's keys, joined in this order. Its first [`DIGEST_BYTES`] hide the
/// digest, the next [`HMAC_SECRET_BYTES`](super::HMAC_SECRET_BYTES) are a secret if `has_secret`, and the rest is pad.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub block: BlockId,
    pub device_ids: Vec<crate::DeviceKeyId>,
    pub hidden_digest: [u8; DIGEST_BYTES as usize],
    pub has_secret: bool,
    /// The number of the device that the keys came from.
    pub device: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Confirmation {
    Matches,
    Diverged,
    Unavailable,
    /// The follower's device says that it has no such key.
    Lacking,
}

/// What one end says of its link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkReport {
    pub reporter: NodeId,
    pub peer: NodeId,
    pub version: u64,
    /// Bytes of key left, or `None` if the link cannot be used.
    pub level: Option<u32>,
    pub burst: Burst,
    /// How many more hops this report travels.
    pub reach: u8,
    pub terms: Terms,
}

/// What a link's leader says of its past. With the level, it sets the link's price and floors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The key that it has usually had to spare, as a time at its rate.
    pub usual_ms: u32,
    /// How much a shortage has raised its floors.
    pub widening_percent: u16,
    /// The most bytes a second that it gives a bulk stock.
    pub bulk_ration: Option<u32>,
    /// The tenths of a second of its key that bulk must leave, below any reserve.
    pub bulk_gap: u8,
    /// The shares of its rate that the critical and the normal class take, out of 255.
    pub taken: [u8; 2],
    /// The bytes that it holds for guarantees, and beyond those for the critical class.
    pub held: [u32; 2],
    /// It has just had a bad frame, or joins two areas so far apart that no call could wait for a shipment over it.
    pub is_last_resort: bool,
    /// The bytes of its reserve that bulk must leave. [`LinkMessage::Gossip`] carries this apart.
    #[serde(skip)]
    pub kept: u32,
    /// The bytes that it has put by for the end of a shortage, likewise.
    #[serde(skip)]
    pub saved: u32,
    /// It is new or has run dry in an outage, and has since carried less than its inflow. This is carried apart too.
    #[serde(skip)]
    pub is_recovering: bool,
}

/// How a link's device releases key. For one that trickles, both numbers are small.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Burst {
    /// What it releases at a time.
    pub bytes: u32,
    /// The key that would last, at the link's rate, until it next does.
    pub bridge: u32,
}
