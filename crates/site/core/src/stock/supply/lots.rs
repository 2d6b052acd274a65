//! Cuts keys from arrived shipments, so that each key has bytes from two disjoint paths.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::Path;
use crate::wire::Span;

/// What is left of one shipment.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub first: Span,
    pub second: Span,
    pub paths: Vec<Path>,
    /// Every byte of `first` took both paths.
    pub mixed: bool,
}

impl Lot {
    pub fn len(&self) -> u32 {
        self.first.len + self.second.len
    }

    fn can_braid(&self) -> bool {
        self.mixed || (self.first.len > 0 && self.second.len > 0)
    }
}

/// Where a key's bytes lie in the working pool.
pub(in crate::stock) struct CutKey {
    pub spans: Vec<Span>,
    /// With the bytes that took each.
    pub paths: Vec<(Path, u32)>,
    pub single_path: bool,
}

#[derive(Clone, Default)]
pub(in crate::stock) struct Lots {
    lots: VecDeque<Lot>,
    bytes: u32,
}

impl Lots {
    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    pub fn add(&mut self, lot: Lot) {
        if lot.len() > 0 {
            self.bytes += lot.len();
            self.lots.push_back(lot);
        }
    }

    /// Removes these lots, and returns what was left of them.
    pub fn remove_where(&mut self, is_doomed: impl Fn(&Lot) -> bool) -> Vec<Span> {
        let (doomed, kept): (VecDeque<_>, _) = self.lots.drain(..).partition(is_doomed);
        self.lots = kept;
        self.bytes -= doomed.iter().map(Lot::len).sum::<u32>();
        doomed.iter().flat_map(|lot| [lot.first, lot.second]).filter(|span| span.len > 0).collect()
    }

    /// Cuts all of the keys or none.
    pub fn cut_batch(&mut self, count: u32, len: u32, allow_single: bool) -> Option<Vec<CutKey>> {
        if self.bytes < count * len {
            return None;
        }
        let before = (count > 1).then(|| self.clone());
        let keys: Option<Vec<_>> = (0..count).map(|_| self.cut(len, allow_single)).collect();
        if let (None, Some(before)) = (&keys, before) {
            *self = before;
        }
        keys
    }

    /// Uses up the oldest bytes first, but takes at least one from each lane of one lot.
    pub fn cut(&mut self, len: u32, allow_single: bool) -> Option<CutKey> {
        if self.bytes < len {
            return None;
        }
        let braid = self.lots.iter().position(Lot::can_braid);
        if braid.is_none() && !allow_single {
            return None;
        }
        let mut key = CutKey { spans: Vec::new(), paths: Vec::new(), single_path: braid.is_none() };
        let (mut needed, mut index) = (len, 0);
        let mut until_braid = braid;
        while needed > 0 {
            let lot = &mut self.lots[index];
            let take = lot.len().min(needed - if until_braid > Some(0) { 2 } else { 0 });
            let mut from_second = (u64::from(take) * u64::from(lot.second.len) / u64::from(lot.len())) as u32;
            if until_braid == Some(0) && !lot.mixed {
                from_second = from_second.clamp(1, take - 1);
            }
            from_second = from_second.max(take.saturating_sub(lot.first.len));
            let spans = [lot.first.split_front(take - from_second), lot.second.split_front(from_second)];
            key.spans.extend(spans.iter().filter(|span| span.len > 0));
            for (path, span) in lot.paths.iter().zip(spans) {
                let bytes = if lot.mixed { take } else { span.len };
                match key.paths.iter_mut().find(|(known, _)| known == path) {
                    Some((_, earlier)) => *earlier += bytes,
                    None if bytes > 0 => key.paths.push((path.clone(), bytes)),
                    None => {}
                }
            }
            needed -= take;
            until_braid = until_braid.and_then(|lots| lots.checked_sub(1));
            match lot.len() {
                0 => _ = self.lots.remove(index),
                _ => index += 1,
            }
        }
        self.bytes -= len;
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn keys_never_overlap_and_have_both_lanes_unless_marked(
            sizes in prop::collection::vec((1..200u32, 0..12u32), 1..12),
            asks in prop::collection::vec((1..4u32, 2..70u32, any::<bool>()), 1..40),
        ) {
            let mut lots = Lots::default();
            for (block, &(first, second)) in (0..).zip(&sizes) {
                let span = |offset, len| Span { block, offset, len };
                lots.add(Lot { first: span(0, first), second: span(first, second), paths: vec![], mixed: false });
            }
            let (total, mut used) = (lots.bytes() as usize, BTreeSet::new());
            for (count, len, allow_single) in asks {
                let enough = lots.bytes() >= count * len;
                let keys = lots.cut_batch(count, len, allow_single);
                prop_assert!(keys.is_some() || !(enough && allow_single));
                for key in keys.into_iter().flatten() {
                    prop_assert_eq!(key.spans.iter().map(|span| span.len).sum::<u32>(), len);
                    let lanes: BTreeSet<_> = key.spans.iter().map(|span| (span.block, span.offset >= sizes[span.block as usize].0)).collect();
                    let braided = lanes.iter().any(|&(block, lane)| lanes.contains(&(block, !lane)));
                    prop_assert_eq!(key.single_path, !braided);
                    prop_assert!(braided || allow_single);
                    for span in key.spans {
                        prop_assert!((span.offset..span.end()).all(|offset| used.insert((span.block, offset))));
                    }
                }
                prop_assert_eq!(lots.bytes() as usize + used.len(), total);
            }
        }
    }
}
