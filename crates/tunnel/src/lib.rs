//! The agent behind `keybraid tunnel`. One runs at each end of a tunnel, as an application of its own node.
//!
//! [`protocol`] decides everything and does no I/O. The agent carries out its jobs on the node, on
//! [`devices`] and on the lines to other agents.

mod agent;
mod check;
pub mod config;
pub mod devices;
mod file_keys;
mod last_good;
mod layout;
mod metrics;
mod records;

pub use agent::Agent;
pub use keybraid_exchange::protocol;
use keybraid_exchange::{clock, lines};
