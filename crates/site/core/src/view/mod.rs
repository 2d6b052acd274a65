//! Views say who holds a node.
//!
//! The [`register`] chooses each from the last, and `succession.rs` says what the next one holds. A
//! [`Machine`](crate::Machine) decides when to try. `docs/takeover.md` numbers the invariants.

pub mod register;
