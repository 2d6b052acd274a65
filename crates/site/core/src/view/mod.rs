//! Views say who holds a node.

pub mod register;
