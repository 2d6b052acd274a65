//! One module for each command: its options as `Args`, and `run`, which builds any runtime it needs.

pub mod completions;
pub mod links;
pub mod node;
