//! Gives each key between two applications of this node a second copy, at its keepers.

pub(super) mod deposits;
pub(super) mod keepers;
pub(super) mod wrapping;
