//! The Keybraid protocol, without I/O.
//!
//! A [`Node`] takes time, randomness and [`Input`]s, and gives [`Output`]s. The daemon and the
//! simulator both drive it, so what the simulator shows holds for the daemon.

mod api;
mod ids;
mod node;
pub mod planted;
mod secret;
mod status;
mod topology;
pub mod wire;

pub use api::*;
pub use ids::{Grade, KeyId, LinkEnds, NodeId, Priority};
pub use node::Node;
pub use secret::Secret;
pub use status::*;
pub use topology::{LinkSpec, Topology};
