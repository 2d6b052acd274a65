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

/// Whether those of whom `holds` is true are a majority, or exactly half and the first is among them. Any two such
/// sets overlap. A node with no witnesses needs none.
pub fn is_quorum(witnesses: &[NodeId], holds: impl Fn(NodeId) -> bool) -> bool {
    let count = witnesses.iter().filter(|witness| holds(**witness)).count();
    2 * count + usize::from(witnesses.first().is_none_or(|first| holds(*first))) > witnesses.len()
}

pub(crate) fn list_hash(witnesses: &[NodeId]) -> u64 {
    witnesses.iter().fold(1, |hash, witness| (hash ^ u64::from(witness.0)).wrapping_mul(0x100_0000_01b3))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_any_witnesses_and_the_rest_just_one_side_is_a_quorum() {
        for count in 1..=6 {
            let witnesses = Vec::from_iter((0..count).map(NodeId));
            for set in 0..1u32 << count {
                let is_in = |witness: NodeId| set >> witness.0 & 1 == 1;
                assert_ne!(is_quorum(&witnesses, is_in), is_quorum(&witnesses, |witness| !is_in(witness)));
            }
        }
    }
}
