//! What several protocols name: blocks of key, their parts, and channels.

use serde::{Deserialize, Serialize};

use crate::{LinkEnds, StockId};

pub const HMAC_SECRET_BYTES: u32 = 16;

/// The random name of a block of link key, or of a shipment.
pub type BlockId = u64;

/// An HMAC secret is named after the block that it came from.
pub type SecretId = BlockId;

pub use crate::names::RunId;

/// A range of a block's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    #[serde(with = "postcard::fixint::le")]
    pub block: BlockId,
    pub offset: u32,
    pub len: u32,
}

/// Two nodes that share key. The source leads a stock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ChannelId {
    Link(LinkEnds),
    Stock(StockId),
}
