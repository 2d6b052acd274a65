//! One module for each command: its options as `Args`, and `run`, which builds any runtime it needs.

pub mod admin;
pub mod audit;
pub mod bench;
pub mod bundle;
pub mod certificates;
pub mod check;
pub mod completions;
pub mod dashboard;
pub mod demo;
pub mod drill;
pub mod fault;
pub mod generate;
mod generator;
mod interrupt;
pub mod key;
pub mod links;
pub mod load;
pub mod manual;
pub mod plan;
pub mod request;
mod scenario;
pub mod search;
mod setup;
pub mod simulate;
pub mod status;
mod trace;
pub mod up;
