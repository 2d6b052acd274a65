//! A node's client for the key-generating devices at its ends of its links.
//!
//! A [`Feed`] answers the core's orders for one link, from one or more [`Device`]s. Devices disagree
//! on limits and on error codes, so few codes and no message are given a meaning. A device may also serve
//! a key twice. The core catches that, since it takes a durable record.

mod calls;
mod device;
mod feed;
mod limits;
mod pace;

pub use device::{Device, DeviceName};
pub use feed::Feed;
pub use limits::DeviceLimits;
