//! One module for each command: its options as `Args`, and `run`, which builds any runtime it needs.

pub mod admin;
pub mod audit;
pub mod bundle;
pub mod completions;
pub mod dashboard;
pub mod fault;
pub mod key;
pub mod links;
pub mod manual;
pub mod node;
mod setup;
pub mod status;
pub mod up;
pub mod bench;
pub mod check;
pub mod demo;
pub mod drill;
pub mod load;
mod scenario;
