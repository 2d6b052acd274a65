//! Blocks of key whose bytes may each be used once.

use std::hash::{BuildHasher, Hash};

use keybraid_core::wire::{BlockId, Span};
use rustc_hash::{FxBuildHasher, FxHashMap};

pub(crate) struct KnownBytes {
    bytes: Vec<u8>,
    unused: Ranges,
    /// The unused bytes that the nodes still hold. Only the account of link bits depends on this.
    held: Ranges,
}

impl KnownBytes {
    /// The first `header` bytes have another purpose, so they start out used.
    pub fn new(bytes: Vec<u8>, header: u32) -> Self {
        let len = bytes.len() as u32;
        let unused = Ranges(if header < len { vec![(header, len)] } else { Vec::new() });
        Self { bytes, held: unused.clone(), unused }
    }

    /// Uses up `span`. Returns its bytes, unless some were already used or are outside the block.
    pub fn take(&mut self, span: Span) -> Option<&[u8]> {
        self.release(span);
        let (start, end) = bounds(span);
        let fresh = self.unused.remove(start, end) == span.len;
        self.bytes.get(start as usize..end as usize).filter(|_| fresh)
    }

    pub fn is_used_up(&self) -> bool {
        self.unused.0.is_empty()
    }

    pub fn held(&self) -> impl Iterator<Item = (u32, u32)> {
        self.held.0.iter().copied()
    }

    pub fn held_bytes(&self) -> u64 {
        self.held().map(|(start, end)| u64::from(end - start)).sum()
    }

    /// The nodes no longer hold `span`.
    pub fn release(&mut self, span: Span) {
        let (start, end) = bounds(span);
        self.held.remove(start, end);
    }

    /// The nodes hold nothing outside `spans`.
    pub fn hold_only(&mut self, spans: &[Span]) {
        let mut gone = self.held.clone();
        spans.iter().map(|&span| bounds(span)).for_each(|(start, end)| _ = gone.remove(start, end));
        gone.0.into_iter().for_each(|(start, end)| _ = self.held.remove(start, end));
    }
}

pub(crate) fn bounds(span: Span) -> (u32, u32) {
    (span.offset, span.offset.saturating_add(span.len))
}

pub(crate) fn overlap(a: (u32, u32), b: (u32, u32)) -> u32 {
    a.1.min(b.1).saturating_sub(a.0.max(b.0))
}

/// What a node says it holds, looked up by block.
pub(crate) struct Holdings(FxHashMap<BlockId, Vec<Span>>);

impl Holdings {
    pub fn new(spans: &[Span]) -> Self {
        let mut by_block = FxHashMap::<_, Vec<_>>::default();
        spans.iter().for_each(|&span| by_block.entry(span.block).or_default().push(span));
        Self(by_block)
    }

    pub fn of(&self, block: BlockId) -> &[Span] {
        self.0.get(&block).map_or(&[], Vec::as_slice)
    }
}

/// Disjoint, non-empty, half-open ranges. Key is used mostly in order, so there are few.
#[derive(Clone)]
struct Ranges(Vec<(u32, u32)>);

impl Ranges {
    /// Returns how many of the positions were there.
    fn remove(&mut self, start: u32, end: u32) -> u32 {
        let (mut removed, mut split_off) = (0, None);
        self.0.retain_mut(|range| {
            let common = overlap(*range, (start, end));
            removed += common;
            if common > 0 && start <= range.0 {
                range.0 = end;
            } else if common > 0 {
                split_off = Some((end, range.1)).filter(|rest| rest.0 < rest.1).or(split_off);
                range.1 = start;
            }
            range.0 < range.1
        });
        self.0.extend(split_off);
        removed
    }
}

/// The messages that have used key. This is how a resend is told from a second use once a block is
/// used up and forgotten. None is dropped: a sender whose acknowledgements are lost goes on repeating
/// its oldest message, however many it has sent since.
#[derive(Default)]
pub(crate) struct Seen(Vec<u64>);

impl Seen {
    pub fn add(&mut self, message: impl Hash) {
        self.0.push(FxBuildHasher.hash_one(message));
    }

    /// A resend is usually of one of the latest.
    pub fn has(&self, message: impl Hash) -> bool {
        let wanted = FxBuildHasher.hash_one(message);
        self.0.iter().rev().any(|hash| *hash == wanted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_block_agrees_with_a_flag_per_byte(spans in prop::collection::vec((0..70u32, 1..12u32), 0..20)) {
            let mut block = KnownBytes::new((0..64).collect(), 8);
            let mut unused: Vec<bool> = (0..90).map(|at| (8..64).contains(&at)).collect();
            for (offset, len) in spans {
                let flags = &mut unused[offset as usize..][..len as usize];
                let expected = flags.iter().all(|&flag| flag).then(|| Vec::from_iter(offset as u8..(offset + len) as u8));
                flags.fill(false);
                prop_assert_eq!(block.take(Span { block: 0, offset, len }), expected.as_deref());
                prop_assert_eq!(block.held_bytes(), unused.iter().filter(|&&flag| flag).count() as u64);
            }
        }
    }
}
