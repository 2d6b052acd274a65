//! The Keybraid protocol, without I/O.
//!
//! A [`Node`] takes time, randomness and [`Input`]s, and gives [`Output`]s. The daemon and the
//! simulator both drive it, so what the simulator shows holds for the daemon.

mod api;
mod channel;
mod decay;
mod desk;
mod env;
mod ids;
mod journal;
mod ledger;
mod link;
mod mac;
mod node;
pub mod planted;
mod pool;
mod relay;
mod routing;
mod secret;
mod site;
mod status;
mod stock;
mod topology;
pub mod wire;
mod witness;

pub use api::*;
pub use ids::{Grade, KeyId, LinkEnds, NodeId, Priority};
pub use node::Node;
pub use secret::Secret;
pub use status::*;
pub use topology::{LinkSpec, Topology};
