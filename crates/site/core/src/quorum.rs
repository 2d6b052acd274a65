//! How many of a node's witnesses are enough, and what tells one list of them from another.

use crate::NodeId;

/// Any two such sets overlap.
pub fn majority(witnesses: usize) -> usize {
    witnesses / 2 + 1
}

/// The fewest that overlap every [`majority`].
pub fn half(witnesses: usize) -> usize {
    witnesses + 1 - majority(witnesses)
}

/// The quorums of two lists need not overlap, so whatever witnesses are asked to remember names the list.
pub(crate) fn list_hash(seed: u64, witnesses: &[NodeId]) -> u64 {
    witnesses.iter().fold(seed, |hash, witness| (hash ^ u64::from(witness.0)).wrapping_mul(0x100_0000_01b3))
}
