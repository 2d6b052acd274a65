//! Network and scenario files, and what follows from a scenario's seed: how much key each link
//! yields ([`LinkYield`]) and when each pair asks ([`Scenario::pairs`]).
//!
//! Times are seconds. A scenario's count from time 0, the end of the head start. A link's count
//! from the start of the cluster.

mod builtin;
mod cover;
mod device;
mod exposure;
mod fault;
mod guarantees;
mod line;
mod link_yield;
mod lists;
mod names;
mod network;
mod recovery;
mod scenario;
mod schedule;
mod seeded;
mod source;
mod traffic;
mod witnesses;
mod write;

pub use builtin::scenario_names as builtin_scenarios;
pub use device::{Device, DeviceEnd, DeviceSizes};
pub use exposure::{Exposure, Hosts, listed};
pub use fault::{Disk, Fault, FaultKind, LinkFault, Target};
pub use guarantees::{GuaranteeReport, GuaranteedPair, WantedRate, check_promised, why_unprotected};
pub use line::{Conditions, Flow, Line, Lines, Place, Route};
pub use link_yield::LinkYield;
pub use lists::{first_few, first_lines};
pub use names::{check_name, from_cell, normal_name, to_cell};
pub use network::{App, Link, MIXED_BURSTS, Network, Node};
pub use recovery::RecoverySites;
pub use scenario::{DEFAULT_BURST_S, Scenario};
pub use schedule::Pair;
pub use source::{FileError, exactly_two, load_toml};
pub use traffic::Traffic;
pub use witnesses::{Candidate, Candidates};
