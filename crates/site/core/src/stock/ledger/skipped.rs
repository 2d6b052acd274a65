//! The serials that a stock's ledger has jumped over, and so has never had a key for.
//!
//! Any other absent key below the highest is finished. These were never issued, unless both ends have gone back to
//! old disks. Then a stopped copy may still have [such keys](crate::stock::leftovers).

use std::ops::Range;

use super::{Account, HeldKey, Ledger, Promise, StoredKey};
use crate::encoding::encode_secret;
use crate::env::Env;
use crate::serials::Serials;
use crate::wire::{Place, StockId};
use crate::{KeyId, NodeId, Secret};

/// Each run that binds keys adds one.
const RANGES_KEPT: usize = 16;
/// A copy sends no more of one stock at a time.
pub(crate) const LEFTOVERS_AT_ONCE: usize = 512;
const BYTES_AT_ONCE: usize = 64 << 10;

impl Account {
    /// Everything above the highest counts too.
    pub fn skipped(&self) -> impl Iterator<Item = Range<u64>> {
        self.skipped.iter().cloned().chain(std::iter::once(self.end()..u64::MAX))
    }

    /// Call before the serials from the end up to this one are jumped over.
    pub(super) fn skip_to(&mut self, env: &mut Env, stock: StockId, serial: u64) {
        let end = self.end();
        if serial <= end {
            return;
        }
        match self.skipped.last_mut().filter(|last| last.end >= end) {
            Some(last) => last.end = last.end.max(serial),
            None => self.skipped.push(end..serial),
        }
        if self.skipped.len() > RANGES_KEPT {
            self.skipped.remove(0);
        }
        self.store_marks(env, stock);
    }

    /// This key's bytes are being entered, so it must never be taken from a copy. Lower ones of its range go with it.
    pub fn unskip(&mut self, env: &mut Env, stock: StockId, untagged: KeyId) {
        let serial = untagged.serial();
        let mut later = self.skipped.iter_mut().rev().take_while(|range| serial < range.end);
        if let Some(range) = later.find(|range| range.start <= serial) {
            range.start = serial + 1;
            self.skipped.retain(|range| !range.is_empty());
            self.store_marks(env, stock);
        }
    }
}

impl Ledger {
    /// At a stopped copy: the serials of its keys in each stock.
    pub fn extents(&self) -> Vec<(StockId, Range<u64>)> {
        let extent = |(stock, account): (&StockId, &Account)| {
            let (first, last) = (account.entries.keys().next()?, account.entries.keys().next_back()?);
            Some((*stock, first.serial()..last.serial() + 1))
        };
        self.accounts.iter().filter_map(extent).collect()
    }

    /// At a stopped copy: the lowest keys in these ranges that a master may have, each as its record.
    pub fn leftovers(&self, me: NodeId, stock: StockId, ranges: &[Range<u64>]) -> Vec<(KeyId, Secret)> {
        let Some(account) = self.find_account(stock) else { return Vec::new() };
        // One that the other end has sent again has no owner, but a record of its own.
        let may_be_issued =
            |held: &HeldKey| stock.source != me || held.stored.issued.is_some() || held.has_own_record;
        let mut bytes = 0;
        ranges
            .iter()
            .flat_map(|range| account.in_range(range.clone()))
            .filter(|(_, held)| held.stored.key.is_some() && may_be_issued(held))
            .map(|(untagged, held)| (untagged, encode_secret(&held.stored)))
            .take(LEFTOVERS_AT_ONCE)
            .take_while(|(_, record)| {
                let has_room = bytes < BYTES_AT_ONCE;
                bytes += record.len();
                has_room
            })
            .collect()
    }

    fn is_skipped(&self, (stock, untagged): Place) -> bool {
        let has_skipped = |account: &Account| account.skipped().any(|it| it.contains(&untagged.serial()));
        self.is_vacant(stock, untagged) && self.find_account(stock).is_none_or(has_skipped)
    }

    /// Whether this node has never had the key, nor given its ID to another. If so, its range is kept until it comes.
    pub fn make_room(
        &mut self,
        env: &mut Env,
        serials: &mut Serials,
        place @ (stock, untagged): Place,
    ) -> bool {
        let (serial, is_source) = (untagged.serial(), stock.source == env.me());
        let has_room = self.is_skipped(place)
            && self.locate(env.me(), untagged).is_none()
            && (!is_source || serials.may_be_anothers(serial));
        if has_room {
            self.account(stock).skip_to(env, stock, serial + 1);
            if is_source {
                serials.raise(serial + 1);
            }
        }
        has_room
    }

    /// Enters a copy's key as one that the other end has sent again, so it goes out marked as a possible repeat.
    /// Its master's token stays behind, since a retry may have had other keys by now.
    pub fn enter_leftover(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, stored: StoredKey) {
        let StoredKey { key, tag_key, single_path, stage, paths, refuses_single_path, is_hybrid, .. } =
            stored;
        let head = StoredKey { key, tag_key, single_path, stage, paths, ..StoredKey::default() };
        self.restore(env, stock, untagged, StoredKey { refuses_single_path, is_hybrid, ..head });
        self.may_lack_wraps |= stock.source == stock.destination;
        env.journal.hurry();
    }

    /// Whether a copy's key is known to have ended. `None` while the keepers of its pads have yet to say.
    pub fn has_leftover_ended(&mut self, env: &Env, place: Place, stored: &StoredKey) -> Option<bool> {
        let pads = stored.wrap.as_ref().map_or(&[][..], |wrap| &wrap.pads);
        let unheard = Vec::from_iter(pads.iter().map(|pad| pad.0).filter(|stock| !self.is_caught_up(*stock)));
        let is_awaited = !pads.is_empty() && !self.reclaiming.is_done() || self.awaits_pads(place);
        if is_awaited || !unheard.is_empty() {
            self.to_compare.extend(unheard);
            return None;
        }
        let is_finished = |&pad: &Place| self.get(pad.0, pad.1).is_none() && !self.is_skipped(pad);
        Some(stored.is_revoked(env) || stored.promise == Promise::Withdrawn || pads.iter().any(is_finished))
    }
}
