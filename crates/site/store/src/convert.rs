//! Rewrites the records of formats 2 to 5 as format 6 has them, so that the core reads only its own.
//!
//! The layouts are spelt out here, since they must stay as they are whatever becomes of the core's. Fields that a
//! record lacks at its end read as zero, so a record that has only grown needs nothing.

mod shares;
mod views;

use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::{KeyId, NodeId, RecordKey, RetryToken, Revocations, Secret, StockId};
use serde::{Deserialize, Serialize};

/// The first byte of a record's name.
const KEY: u8 = 5;
const WATERMARK: u8 = 6;
const DELIVERED: u8 = 7;
const PAGE: u8 = 11;
const TERMS: u8 = 12;
const LOST_DISK: u8 = 17;

type TagKey = [u8; 16];
type Paths = Vec<(Vec<NodeId>, u32)>;
/// `None` deletes the record.
pub type Changes = Vec<(RecordKey, Option<Secret>)>;

/// What the old records lack, and only the node's configuration can supply.
pub struct Conversion {
    pub node: NodeId,
    /// Keys from before format 5 do not say which holder of a name they were issued to. They become these holders'.
    pub last_holders: Revocations,
}

impl Conversion {
    /// `None` if a record is damaged.
    pub fn changes<'a>(
        &self,
        records: impl IntoIterator<Item = (&'a RecordKey, &'a Secret)>,
    ) -> Option<Changes> {
        let (mut changes, mut stocks) = (Changes::new(), Stocks::default());
        let (mut standing, mut shares) = (views::Standing::default(), shares::Shares::default());
        for (name, value) in records {
            let ((&kind, rest), value) = (name.split_first()?, value.expose());
            match kind {
                KEY => {
                    stocks.add_key(read(rest)?);
                    shares.add_key(self.node, read(rest)?, value)?;
                }
                LOST_DISK => changes.push((name.clone(), None)),
                PAGE => stocks.add_key(last_in_page(read(rest)?, value)?),
                WATERMARK => _ = stocks.watermarks.insert(read(rest)?, read(value)?),
                TERMS => _ = stocks.with_terms.insert(read(rest)?),
                DELIVERED => {
                    changes.extend(self.keys_of_reply(read(rest)?, value, &mut stocks)?);
                    changes.push((name.clone(), None));
                }
                views::OWN_NOTE => standing.add_own_note(value)?,
                views::POSITION => standing.add_position(value)?,
                views::NOTE => changes.push(views::witness_note(read(rest)?, value)?),
                _ => {}
            }
        }
        changes.extend(stocks.without_terms().map(|(stock, last_key)| self.terms(stock, last_key)));
        changes.extend(shares.changes());
        changes.extend(standing.changes(self.node));
        Some(changes)
    }

    /// Format 2 kept a reply to a slave whole, for its retry. Each of its keys becomes one that has been read under
    /// the call's token. Its pair and its tag key are not known.
    fn keys_of_reply(&self, token: RetryToken, value: &[u8], stocks: &mut Stocks) -> Option<Changes> {
        let (keys, single_path): (Vec<(KeyId, Secret)>, bool) = read(value)?;
        let convert = |(id, key): (KeyId, Secret)| {
            let place = (StockId::holding(id, self.node)?, id.untagged());
            stocks.add_key(place);
            let (tag_key, issued) = (rand::random::<TagKey>(), Some((id, "", "", None::<RetryToken>)));
            let (is_handed_over, paths, revoked, read_under) = (true, Paths::new(), [0u32; 2], vec![token]);
            let stored =
                (Some(key), tag_key, single_path, issued, is_handed_over, paths, revoked, read_under);
            Some(record((KEY, place), stored))
        };
        keys.into_iter().map(convert).collect()
    }

    fn terms(&self, stock: StockId, last_key: KeyId) -> (RecordKey, Option<Secret>) {
        let sources_lifetime_s = 0u64;
        record((TERMS, stock), (sources_lifetime_s, Some((last_key, &self.last_holders))))
    }
}

/// Format 5 writes a stock's terms with its first key, so keys without them are older.
#[derive(Default)]
struct Stocks {
    last_keys: BTreeMap<StockId, KeyId>,
    watermarks: BTreeMap<StockId, KeyId>,
    with_terms: BTreeSet<StockId>,
}

impl Stocks {
    fn add_key(&mut self, (stock, id): (StockId, KeyId)) {
        let last = self.last_keys.entry(stock).or_default();
        *last = id.max(*last);
    }

    /// Each with the last key that it has ever had.
    fn without_terms(&self) -> impl Iterator<Item = (StockId, KeyId)> {
        self.last_keys
            .iter()
            .filter(|(stock, _)| !self.with_terms.contains(stock) && !stock.is_for_guests())
            .map(|(stock, last)| (*stock, self.watermarks.get(stock).map_or(*last, |mark| *mark.max(last))))
    }
}

fn last_in_page((stock, page): (StockId, u64), value: &[u8]) -> Option<(StockId, KeyId)> {
    const PAGE_KEYS: u64 = 64;
    type Line<'a> = (u8, &'a [u8], bool, Option<(TagKey, Paths)>);
    let place = read::<Vec<Line>>(value)?.iter().map(|(place, ..)| u64::from(*place) % PAGE_KEYS).max()?;
    Some((stock, KeyId::new(page.checked_mul(PAGE_KEYS)? + place, stock.source, stock.grade)))
}

/// Ignores whatever follows.
fn read<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

fn record(name: impl Serialize, value: impl Serialize) -> (RecordKey, Option<Secret>) {
    (keybraid_core::encode_secret(&name).expose().to_vec(), Some(keybraid_core::encode_secret(&value)))
}
