//! Key in memory, addressed by span. Each byte can be taken out once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::Secret;
use crate::wire::{BlockId, Span};

impl Span {
    pub(crate) fn end(self) -> u32 {
        self.offset.saturating_add(self.len)
    }

    /// Every span of this block lies in this range.
    pub(super) fn all_of(block: BlockId) -> RangeInclusive<Span> {
        Span { block, offset: 0, len: 0 }..=Span { block, offset: u32::MAX, len: 0 }
    }

    /// Removes and returns the first `len` bytes.
    pub(crate) fn split_front(&mut self, len: u32) -> Span {
        let front = Span { len, ..*self };
        self.offset += len;
        self.len -= len;
        front
    }
}

/// Bytes that have left a working pool. They cannot be copied, and each use consumes them.
pub(crate) struct SingleUse(Secret);

impl SingleUse {
    /// Encrypts or decrypts `text` under these bytes as a one-time pad, if it is as long.
    pub fn apply_to(mut self, text: &[u8]) -> Option<Secret> {
        (self.0.len() == text.len()).then(|| {
            self.0.xor(text);
            self.0
        })
    }

    /// For bytes that are to be stored: as an application's key, or in the reserve.
    pub fn into_stored(self) -> Secret {
        self.0
    }
}

/// The last `len` bytes of `buffer` are unspent, so taking from the front moves nothing.
struct Remainder {
    buffer: Secret,
    len: u32,
}

#[derive(Default)]
pub(crate) struct WorkingPool {
    /// By block and end offset.
    pieces: BTreeMap<(BlockId, u32), Remainder>,
    bytes: u64,
}

impl WorkingPool {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn holds(&self, block: BlockId) -> bool {
        self.pieces.range((block, 0)..=(block, u32::MAX)).next().is_some()
    }

    pub fn insert(&mut self, span: Span, buffer: Secret) {
        assert_eq!(span.len as usize, buffer.len());
        if span.len > 0 {
            self.bytes += u64::from(span.len);
            let replaced = self.pieces.insert((span.block, span.end()), Remainder { buffer, len: span.len });
            self.bytes -= replaced.map_or(0, |piece| u64::from(piece.len));
        }
    }

    /// Removes these spans and returns them joined, or `None` if any byte is not here.
    pub fn take(&mut self, spans: &[Span]) -> Option<SingleUse> {
        let len: u64 = spans.iter().map(|span| u64::from(span.len)).sum();
        let mut taken = Secret::zeroed((len <= self.bytes).then_some(len as usize)?);
        let mut rest = taken.expose_mut();
        for &(mut span) in spans {
            while span.len > 0 {
                let moved = self.take_front(span, rest)?;
                span.split_front(moved);
                rest = &mut rest[moved as usize..];
            }
        }
        Some(SingleUse(taken))
    }

    /// Moves as much of the start of `span` as one piece holds, and returns how much that was.
    fn take_front(&mut self, span: Span, into: &mut [u8]) -> Option<u32> {
        let after_start = (span.block, span.offset.checked_add(1)?)..=(span.block, u32::MAX);
        let (&(block, end), piece) = self.pieces.range_mut(after_start).next()?;
        let start = end - piece.len;
        let skipped = span.offset.checked_sub(start)?;
        let moved = span.len.min(end - span.offset);
        let first_unspent = piece.buffer.len() - piece.len as usize;
        let used = &mut piece.buffer.expose_mut()[first_unspent..][..(skipped + moved) as usize];
        into[..moved as usize].copy_from_slice(&used[skipped as usize..]);
        let head = Secret::copy_of(&used[..skipped as usize]);
        keybraid_types::wipe(used);
        piece.len -= skipped + moved;
        self.bytes -= u64::from(skipped + moved);
        if piece.len == 0 {
            self.pieces.remove(&(block, end));
        }
        self.insert(Span { block, offset: start, len: skipped }, head);
        Some(moved)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn each_byte_comes_out_once_and_right(takes in prop::collection::vec((0..256u32, 1..20u32), 0..60)) {
            let mut pool = WorkingPool::default();
            let all: Vec<u8> = (0..=255).collect();
            pool.insert(Span { block: 7, offset: 0, len: 100 }, Secret::copy_of(&all[..100]));
            pool.insert(Span { block: 7, offset: 100, len: 156 }, Secret::copy_of(&all[100..]));
            let mut spent = [false; 300];
            spent[256..].fill(true);
            for (offset, len) in takes {
                let range = offset as usize..(offset + len) as usize;
                let taken = pool.take(&[Span { block: 7, offset, len }]).map(SingleUse::into_stored);
                if spent[range.clone()].contains(&true) {
                    prop_assert!(taken.is_none());
                    // A failed take may have destroyed the bytes before the gap.
                    break;
                }
                prop_assert_eq!(taken, Some(Secret::copy_of(&all[range.clone()])));
                spent[range].fill(true);
                prop_assert_eq!(pool.bytes(), spent.iter().filter(|spent| !**spent).count() as u64);
            }
        }
    }
}
