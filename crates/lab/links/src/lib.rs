//! The link simulator: it stands in for the devices at both ends of any number of links.
//!
//! A node calls it through ETSI 014 with its own certificate, naming the node at the link's other
//! end. The bits come from the operating system; the seed sets only how many there are, and when.
//! An operator injects faults through [`Control`], and a checker reads the [`record`].

mod awkward;
mod config;
mod control;
mod device;
mod link;
pub mod record;
mod simulator;

pub use config::{Config, LinkConfig};
pub use control::{Control, LinkReport, Unanswered};
pub use simulator::Simulator;
