//! Checks a run against Keybraid's promises, and reports on it.
//!
//! [`Checker`] judges a scenario's run, whether on real processes or simulated. It is built on
//! [`Safety`], which checks the promises that nothing excuses and needs no scenario, so
//! that the fault search uses it too. Both learn
//! what applications got from the history, and which pad and paths each key used from the wire and
//! the link simulator's record. Neither takes a node's word for anything that decides a verdict.
//!
//! Times are seconds from the scenario's time 0, and negative during the head start.

mod checker;
mod history;
mod lost_sites;
mod outage;
pub mod report;
mod safety;
pub mod script;
mod series;
mod service;
mod site_pairs;
mod supply;
mod violation;
mod wire;

pub use checker::{Checker, Options};
pub use history::{Digest, FAILED_MS, HistoryError, LATE_MS, Outcome, PairLabel, Rekey, read_history};
pub use outage::{Crash, Outage, OutageKind, Outages};
pub use report::{Kind, RekeyCounts, Report, Score};
pub use safety::{Exchange, Excuse, Issued, Safety};
pub use violation::{Violation, ViolationKind};
pub use wire::KeyPaths;
