//! Takes the memos out of format 5's keys, and turns each set of shares into a wrap.
//!
//! A key within a lone node was the XOR of its shares, so they are its pads, and its wrap has no text. Its source has
//! each token beside the memo. In case that disk is lost, a destination keeps its memos as deposits.

use std::collections::BTreeMap;

use keybraid_core::wire::{self, Deed, Deposit, Facts, Place, Wrap};
use keybraid_core::{KeyId, NodeId, RecordKey, RetryToken, Revoked, Secret, StockId};

use super::{Changes, KEY, Paths, TagKey, record};

const DEED: u8 = 19;
const DEPOSIT: u8 = 24;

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
        let Ok(((key, tag_key, single_path, _, _, _, _, read_under, _), tail @ [1, ..])) =
            postcard::take_from_bytes::<Head>(value)
        else {
            return Some(());
        };
        let (memo, rest) = postcard::take_from_bytes::<Option<Memo>>(tail).ok()?;
        let without_memo = Secret::concat(&[&value[..value.len() - tail.len()], &[0], rest]);
        self.changes.push((record((KEY, place), ()).0, Some(without_memo)));
        if let Some(memo) = memo.filter(|_| stock.source != node && key.is_some()) {
            self.changes.push(deposit_of(
                place,
                tag_key,
                memo,
                Facts { single_path, read_under, ..Facts::default() },
            ));
        }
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

/// `of_share` is what this keeper knows of the key through its share, if it has one.
fn deposit_of(
    place @ (stock, _): Place,
    tag_key: TagKey,
    (id, call, count): Memo,
    of_share: Facts,
) -> (RecordKey, Option<Secret>) {
    let issued = call.map(|(token, _)| wire::Issued::memo(id, token));
    let revoked = call.map_or_else(Revoked::default, |(_, revoked)| revoked);
    let (home, deed) = if count == 0 {
        (stock, Deed::sealed(id, &tag_key, Facts { issued, revoked, ..Facts::default() }))
    } else {
        let wrap = Some(Wrap { pads: vec![place; count.into()], ..Wrap::default() }.into());
        let own = StockId { destination: stock.source, ..stock };
        (own, Deed::half(id, &tag_key, Facts { issued, revoked, wrap, ..of_share }))
    };
    let deed = keybraid_core::encode_secret(&deed).expose().to_vec().into();
    record((DEPOSIT, place), Deposit { of: (home, id), deed })
}
