//! Takes the memos out of format 5's keys, and turns each set of shares into a wrap.
//!
//! A key within a lone node was the XOR of its shares, so they are its pads, and its wrap has no text. A source keeps
//! its memos as deeds, since a key that came back after a lost disk has its token nowhere else. A destination keeps them as deposits.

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
    call: Option<(RetryToken, Revoked)>,
}

#[derive(Default)]
pub struct Shares {
    by_key: BTreeMap<Place, Joined>,
    changes: Changes,
}

impl Shares {
    /// Returns `None` if the memo is damaged.
    pub fn add_key(&mut self, node: NodeId, place @ (stock, _): Place, value: &[u8]) -> Option<()> {
        let Ok(((key, tag_key, single_path, issued, _, _, _, read_under, _), tail @ [1, ..])) =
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
        let own = memo.filter(|_| stock.source == node && key.is_some());
        if let Some((id, call @ Some(_), 0)) =
            own.filter(|_| issued.is_none_or(|(.., token)| token.is_none()))
        {
            self.changes.push(record((DEED, (stock, id)), Deed::sealed(id, &tag_key, facts_of(id, call))));
        }
        if let Some((id, call, count @ 1..)) = own {
            let joined = self.by_key.entry((StockId { destination: node, ..stock }, id)).or_default();
            joined.tag_key.iter_mut().zip(tag_key).for_each(|(sum, byte)| *sum ^= byte);
            joined.pads.push(place);
            (joined.count, joined.call) = (count.into(), joined.call.or(call));
        }
        Some(())
    }

    pub fn changes(mut self) -> Changes {
        for (place @ (_, id), Joined { pads, tag_key, count, call }) in self.by_key {
            if pads.len() == count {
                let facts =
                    Facts { wrap: Some(Wrap { pads, ..Wrap::default() }.into()), ..facts_of(id, call) };
                self.changes.push(record((DEED, place), Deed::sealed(id, &tag_key, facts)));
            }
        }
        self.changes
    }
}

fn facts_of(id: KeyId, call: Option<(RetryToken, Revoked)>) -> Facts {
    let (token, revoked) = call.unzip();
    let issued = token.map(|token| wire::Issued::memo(id, token));
    Facts { issued, revoked: revoked.unwrap_or_default(), ..Facts::default() }
}

/// `of_share` is what this keeper knows of the key through its share, if it has one.
fn deposit_of(
    place @ (stock, _): Place,
    tag_key: TagKey,
    (id, call, count): Memo,
    of_share: Facts,
) -> (RecordKey, Option<Secret>) {
    let facts = facts_of(id, call);
    let (home, deed) = if count == 0 {
        (stock, Deed::sealed(id, &tag_key, facts))
    } else {
        let wrap = Some(Wrap { pads: vec![place; count.into()], ..Wrap::default() }.into());
        let own = StockId { destination: stock.source, ..stock };
        let Facts { issued, revoked, .. } = facts;
        (own, Deed::half(id, &tag_key, Facts { issued, revoked, wrap, ..of_share }))
    };
    let deed = keybraid_core::encode_secret(&deed).expose().to_vec().into();
    record((DEPOSIT, place), Deposit { of: (home, id), deed })
}
