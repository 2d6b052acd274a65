//! Takes the memos out of format 5's keys, and turns each set of shares into a wrap.
//!
//! A key within a lone node was the XOR of its shares, so they are its pads, and its wrap has no text. A token needs
//! nothing, since its source has it beside the memo.

use std::collections::BTreeMap;

use keybraid_core::wire::{Deed, Facts, Place, Wrap};
use keybraid_core::{KeyId, NodeId, RetryToken, Revoked, Secret, StockId};

use super::{Changes, KEY, Paths, TagKey, record};

const DEED: u8 = 19;

type Issued<'a> = (KeyId, &'a str, &'a str, Option<RetryToken>);
/// The fields that come before the memo. A record that ends among them has none.
type Head<'a> =
    (Option<&'a [u8]>, TagKey, bool, Option<Issued<'a>>, bool, Paths, Revoked, Vec<RetryToken>, bool);
/// The key that the master got, its call, and how many shares it has.
type Memo = (KeyId, Option<(RetryToken, Revoked)>, u8);

#[derive(Default)]
struct Joined {
    pads: Vec<Place>,
    tag_key: TagKey,
    count: usize,
}

#[derive(Default)]
pub struct Shares {
    by_key: BTreeMap<Place, Joined>,
    changes: Changes,
}

impl Shares {
    /// Returns `None` if the memo is damaged.
    pub fn add_key(&mut self, node: NodeId, place @ (stock, _): Place, value: &[u8]) -> Option<()> {
        let Ok(((key, tag_key, ..), tail @ [1, ..])) = postcard::take_from_bytes::<Head>(value) else {
            return Some(());
        };
        let (memo, rest) = postcard::take_from_bytes::<Option<Memo>>(tail).ok()?;
        let without_memo = Secret::concat(&[&value[..value.len() - tail.len()], &[0], rest]);
        self.changes.push((record((KEY, place), ()).0, Some(without_memo)));
        if let Some((id, _, count @ 1..)) = memo.filter(|_| stock.source == node && key.is_some()) {
            let joined = self.by_key.entry((StockId { destination: node, ..stock }, id)).or_default();
            joined.tag_key.iter_mut().zip(tag_key).for_each(|(sum, byte)| *sum ^= byte);
            joined.pads.push(place);
            joined.count = count.into();
        }
        Some(())
    }

    pub fn changes(mut self) -> Changes {
        for (place @ (_, id), Joined { pads, tag_key, count }) in self.by_key {
            if pads.len() == count {
                let facts = Facts { wrap: Some(Wrap { pads, ..Wrap::default() }.into()), ..Facts::default() };
                self.changes.push(record((DEED, place), Deed::sealed(id, &tag_key, facts)));
            }
        }
        self.changes
    }
}
