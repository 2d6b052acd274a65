//! The Keybraid daemon: [`keybraid_core::Machine`] on real sockets, a real disk and the system's randomness.
//!
//! The `engine` owns the core. The `key_service` brings it requests, which reach the node through
//! `api`. `peers` brings it messages, it draws link key itself, and [`run`] joins them up.

mod api;
mod callers;
mod catch_up;
mod change_trail;
pub mod command;
mod crowding;
mod current;
mod custody;
mod daemon;
mod descriptors;
mod doctor;
mod engine;
mod entropy;
mod expiry;
mod foresee;
mod fragments;
pub mod framing;
mod history;
#[cfg(target_os = "linux")]
mod huge_pages;
mod key_service;
mod logging;
pub mod memory;
mod metrics;
mod number;
mod peers;
mod pod;
mod ports;
mod pulse;
mod reconfigure;
mod recopy;
mod refill;
mod refused;
mod relay;
pub mod skip;
pub mod systemd;
mod timings;
mod tips;
mod upgrade;
mod upload;

pub use daemon::{check, run};
pub use doctor::examine;
pub use engine::DiskFailure;
pub use peers::{receive as receive_json, send as send_json};
