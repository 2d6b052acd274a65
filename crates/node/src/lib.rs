//! The Keybraid daemon: [`keybraid_core::Node`] on real sockets, a real disk and the system's randomness.

pub mod admin_api;
pub mod config;
pub mod framing;
