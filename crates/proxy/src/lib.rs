//! The program behind `keybraid proxy`. One runs at each end of a stream, as an application of its own node.
//!
//! Each pair agrees on its keys by [`keybraid_exchange`], and keeps them on a ring. Each connection of an application
//! has a TLS connection of its own, inside which it travels as [`record`]s. The format is in `FORMAT.md`.

mod account;
mod application;
pub mod config;
mod inbound;
mod keeper;
mod metrics;
mod outbound;
mod proxy;
pub mod record;
mod ring;
mod room;
mod stream;
mod wire;

pub use proxy::{Proxy, Settings};

/// The ALPN names of a line on which keys are agreed, and of a connection that carries a stream.
pub const KEYS_PROTOCOL: &[u8] = b"keybraid-proxy-keys/1";
pub const STREAM_PROTOCOL: &[u8] = b"keybraid-proxy/1";
