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

/// What a witness's note of a stopped node is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Memory {
    /// It is silent, or has no note.
    Blank,
    /// It has restarted since its note's view, so its disk may be an old copy.
    Stored,
    /// That view names its run, which has forgotten nothing since.
    Unbroken,
}

/// Those of a view's witnesses that together could have chosen a successor of which no note now tells. Empty if there
/// are too few. One disk at a time may be an old copy, as for a [wide quorum](crate::view::register::Quorum::Wide).
pub fn could_hide_successor(witnesses: &[NodeId], memory: impl Fn(NodeId) -> Memory) -> Vec<NodeId> {
    let restarted = witnesses.iter().copied().filter(|it| memory(*it) == Memory::Stored);
    let mut sets = [None].into_iter().chain(restarted.map(Some)).map(|old| {
        Vec::from_iter(
            witnesses.iter().copied().filter(|it| memory(*it) == Memory::Blank || Some(*it) == old),
        )
    });
    sets.find(|set| is_quorum(witnesses, |it| set.contains(&it))).unwrap_or_default()
}

pub(crate) fn list_hash(witnesses: &[NodeId]) -> u64 {
    witnesses.iter().fold(1, |hash, witness| (hash ^ u64::from(witness.0)).wrapping_mul(0x100_0000_01b3))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_quorum_of_blank_witnesses_and_one_old_disk_can_hide_a_view() {
        use Memory::*;
        let hiding = |memories: &[Memory]| {
            let witnesses = Vec::from_iter((0..memories.len() as u16).map(NodeId));
            Vec::from_iter(could_hide_successor(&witnesses, |it| memories[it.index()]).iter().map(|it| it.0))
        };
        assert_eq!(hiding(&[Unbroken, Blank, Stored]), [1, 2]);
        assert_eq!(hiding(&[Unbroken, Blank, Blank]), [1, 2]);
        assert_eq!(hiding(&[Stored, Unbroken]), [0]);
        for sure in [&[][..], &[Unbroken, Blank], &[Unbroken, Unbroken, Blank], &[Stored; 3]] {
            assert!(hiding(sure).is_empty(), "{sure:?}");
        }
    }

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
