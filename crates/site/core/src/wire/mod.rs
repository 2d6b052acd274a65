//! The messages between nodes. Public so that a checker can read recorded traffic.
//!
//! Each protocol has a file here, and beside it a `.golden` file with samples of its bytes.
//! Add fields and kinds only at the end: `encoding.rs` says why.

mod binding;
mod channel;
mod check;
mod deeds;
mod deposits;
mod digests;
mod editions;
mod forwarding;
mod hello;
mod hybrid;
mod ledger;
mod link;
mod machine;
mod message;
mod packet;
mod pool;
mod recorder;
mod recovery;
mod relay;
mod restoring;
mod shipping;
mod spans;
mod terms;
mod views;

pub use self::binding::*;
pub use self::channel::*;
pub use self::check::*;
pub use self::deeds::*;
pub use self::deposits::*;
pub use self::digests::TokenDigests;
pub use self::editions::*;
pub use self::forwarding::*;
pub use self::hybrid::*;
pub use self::ledger::*;
pub use self::link::*;
pub use self::machine::*;
pub use self::message::*;
pub use self::packet::*;
pub use self::pool::*;
pub use self::recorder::*;
pub use self::recovery::*;
pub use self::relay::*;
pub use self::restoring::*;
pub use self::shipping::*;
pub use self::spans::*;
pub use self::terms::*;
pub use self::views::*;
pub use crate::StockId;
pub use crate::encoding::Unreadable;
pub use hello::*;

/// The last that this release speaks. Raise it for a new kind or field, which an older node would skip in silence.
pub const PROTOCOL_VERSION: u32 = AFTER_0_5;

/// The first after release 0.5.0's. Whatever that release could not read or act on, whether sent, stored or signed, waits
/// until this is [in force](crate::Topology::allows). Only the sender asks, since the receiver may hear of `finalise` later.
pub const AFTER_0_5: u32 = 7;

/// The first after release 0.4.0's. Whatever that release could not read or act on, whether sent, stored or signed, waits
/// until this is [in force](crate::Topology::allows).
pub const AFTER_0_4: u32 = 6;
