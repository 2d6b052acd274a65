//! Runs the protocol core in virtual time. The same seed gives the same run.
//!
//! A [`World`](world::World) is nodes with modelled disks, network and link devices.
//! [`scenario::simulate`] puts a scenario's applications and faults on one, and [`search`] draws
//! them from seeds. [`generate`] makes scenarios.

mod agenda;
pub mod generate;
pub mod lab;
pub mod scenario;
pub mod search;
pub mod world;

use keybraid_core::{Micros, SECOND};

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}
