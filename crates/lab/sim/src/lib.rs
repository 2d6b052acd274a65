//! Runs the protocol core in virtual time. The same seed gives the same run.
//!
//! A [`World`](world::World) is nodes with modelled disks, network and link devices.
//! [`scenario::simulate`] puts a scenario's applications and faults on one, and [`search`] draws
//! them from seeds. [`generate`] makes scenarios.

mod agenda;
pub mod generate;
pub mod lab;
pub mod mover;
pub mod scenario;
pub mod search;
pub mod world;

pub use keybraid_check::script::{micros, seconds};
