//! The serials that a stock's ledger has jumped over, and so has never had a key for.
//!
//! Any other absent key below the highest is finished. These were never issued, unless both ends have gone back to
//! old disks. Then a stopped copy may still have [such keys](crate::stock::leftovers).

use std::ops::{Range, RangeInclusive};

use super::stopped_clock::StoppedClock;
use super::{Account, Accounts, HeldKey, Ledger, Promise, Stamp, StoredKey};
use crate::encoding::encode_secret;
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::journal::{self, Records};
use crate::serials::{self, Serials};
use crate::wire::{Age, Issued, Place, StockId};
use crate::{KeyId, MILLISECOND, Micros, NodeId, SECOND, Secret};

/// Each run that binds keys adds one. Past the first number, those go whose keys would have expired by the clock.
const RANGES_KEPT: RangeInclusive<usize> = 16..=1024;
/// A copy that has been silent for so long is as good as cut off, and nothing could then tell of its keys.
const OFFER_LASTS: Micros = 10 * SECOND;
/// A copy sends no more of one stock at a time.
pub(crate) const LEFTOVERS_AT_ONCE: usize = 512;
const BYTES_AT_ONCE: usize = 64 << 10;

/// The lowest of some keys, each as its record.
pub(crate) struct Offer {
    pub keys: Vec<(KeyId, Secret)>,
    /// The serial after the highest of them all.
    pub end: u64,
}

impl Offer {
    pub(super) fn of<'a>(mut keys: impl DoubleEndedIterator<Item = (KeyId, &'a StoredKey)>) -> Option<Self> {
        let (last, mut bytes) = (keys.next_back()?, 0);
        let records = keys.chain([last]).map(|(untagged, stored)| (untagged, encode_secret(stored)));
        let lowest = records.take(LEFTOVERS_AT_ONCE).take_while(|(_, record)| {
            let has_room = bytes < BYTES_AT_ONCE;
            bytes += record.len();
            has_room
        });
        Some(Self { keys: lowest.collect(), end: last.0.serial() + 1 })
    }

    /// For keys that are offered straight from these records.
    pub fn with_ages(mut self, records: &Records, stock: StockId) -> Option<Self> {
        let clock = StoppedClock::of(records, stock);
        for (_, record) in &mut self.keys {
            let stored: StoredKey = journal::decode(record.expose())?;
            *record = encode_secret(&StoredKey { stamp: clock.undate(stored.stamp), ..stored });
        }
        Some(self)
    }
}

/// Whether a master may have this key of a loaded disk. One that the other end has sent again has no owner, but a record
/// of its own.
pub(super) fn may_be_issued(me: NodeId, stock: StockId, held: &HeldKey) -> bool {
    let HeldKey { stored, has_own_record, .. } = held;
    stored.key.is_some()
        && (stock.source != me
            || stored.issued.is_some()
            || *has_own_record
            || stored.stage.may_be_delivered())
}

fn parts_within(ranges: impl Iterator<Item = Range<u64>>, serials: &Range<u64>) -> Vec<Range<u64>> {
    let parts = ranges.map(|it| it.start.max(serials.start)..it.end.min(serials.end));
    parts.filter(|part| !part.is_empty()).collect()
}

impl Account {
    /// Everything above the highest counts too.
    fn skipped(&self) -> impl Iterator<Item = Range<u64>> {
        self.skipped.iter().cloned().chain(std::iter::once(self.end()..u64::MAX))
    }

    pub fn skipped_within(&self, serials: &Range<u64>) -> Vec<Range<u64>> {
        parts_within(self.skipped(), serials)
    }

    /// Call before the serials from the end up to this one are jumped over.
    pub(super) fn skip_to(&mut self, env: &mut Env, stock: StockId, serial: u64) {
        self.skip(env, stock, self.end()..serial);
    }

    /// The other end has skipped these ranges, and this one is about to enter its `newer` serials.
    pub fn skip_too(&mut self, env: &mut Env, stock: StockId, ranges: &[Range<u64>], newer: &Range<u64>) {
        let ranges = ranges.iter().take(*RANGES_KEPT.end()).cloned();
        for range in parts_within(ranges, &(newer.start.max(self.end())..newer.end)) {
            self.skip(env, stock, range);
        }
    }

    fn skip(&mut self, env: &mut Env, stock: StockId, serials: Range<u64>) {
        if serials.is_empty() {
            return;
        }
        match self.skipped.last_mut().filter(|last| last.end >= serials.start) {
            Some(last) => last.end = last.end.max(serials.end),
            None => self.skipped.push(serials),
        }
        let lifetime_ms = self.terms.longest_s().saturating_mul(1000);
        let bound_ms =
            env.unix_ms.saturating_sub(lifetime_ms).saturating_sub(UNISSUED_LIFETIME / MILLISECOND);
        let expired = self.skipped.partition_point(|it| it.end <= serials::clock_floor(bound_ms, true));
        let kept = (self.skipped.len() - expired).clamp(*RANGES_KEPT.start(), *RANGES_KEPT.end());
        self.skipped.drain(..self.skipped.len().saturating_sub(kept));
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

impl Accounts {
    /// At a stopped copy: the serials of its keys in each stock.
    pub fn extents(&self) -> Vec<(StockId, Range<u64>)> {
        let extent = |(stock, account): (&StockId, &Account)| {
            let (first, last) = (account.entries.keys().next()?, account.entries.keys().next_back()?);
            Some((*stock, first.serial()..last.serial() + 1))
        };
        self.iter().filter_map(extent).collect()
    }

    /// At a stopped copy: the keys in these ranges that a master may have.
    pub fn leftovers(&self, me: NodeId, stock: StockId, ranges: &[Range<u64>]) -> Option<Offer> {
        let account = self.find_account(stock)?;
        let keys = ranges.iter().flat_map(|range| account.in_range(range.clone()));
        Offer::of(
            keys.filter(|(_, held)| may_be_issued(me, stock, held)).map(|(id, held)| (id, &held.stored)),
        )
    }

    /// A copy of either end has keys among these serials, which come a batch at a time.
    pub fn on_offered(&mut self, env: &Env, stock: StockId, serials: Range<u64>) {
        self.account(stock).on_offer = (serials, env.now + OFFER_LASTS);
    }

    /// Whether the key may be in a batch that has yet to come.
    pub fn is_on_offer(&self, env: &Env, place @ (stock, untagged): Place) -> bool {
        let offer = self.find_account(stock).map(|account| &account.on_offer);
        offer.is_some_and(|(serials, until)| env.now < *until && serials.contains(&untagged.serial()))
            && self.is_skipped(place)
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
}

impl Ledger {
    /// Enters a copy's key as one that the other end has sent again, so it goes out marked as a possible repeat.
    /// Its master's token stays behind, since a retry may have had other keys by now. Its owner comes along, for a revocation.
    pub fn enter_leftover(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, stored: StoredKey) {
        let StoredKey { key, tag_key, single_path, stage, paths, refuses_single_path, is_hybrid, .. } =
            stored;
        let (issued, revoked) = (stored.issued.map(|it| Issued { retry: None, ..it }), stored.revoked);
        if let Some(issued) = issued.as_ref().filter(|_| stock.source == env.me()) {
            self.pairs.load(env.now, issued, &stage);
            self.accounts.tell_owner(env.now, stock, untagged);
        }
        let head =
            StoredKey { key, tag_key, single_path, stage, paths, issued, revoked, ..StoredKey::default() };
        // The copy has missed any rise since it stopped.
        let lifetime_s = self.age_of_lost(env, stock).lifetime_s.max(stored.stamp.age.lifetime_s);
        let stamp = Stamp::told(env, stock, Age { lifetime_s, ..stored.stamp.age });
        self.restore(env, stock, untagged, StoredKey { refuses_single_path, is_hybrid, stamp, ..head });
        self.may_lack_wraps |= stock.source == stock.destination;
        env.journal.hurry();
    }

    /// Whether a copy's key is known to have ended. `None` while the keepers of its pads have yet to say.
    pub fn has_leftover_ended(&mut self, env: &Env, place: Place, stored: &StoredKey) -> Option<bool> {
        let pads = stored.wrap.as_ref().map_or(&[][..], |wrap| &wrap.pads);
        let unheard =
            Vec::from_iter(pads.iter().map(|pad| pad.0).filter(|stock| !self.accounts.is_caught_up(*stock)));
        let is_awaited = !pads.is_empty() && !self.reclaiming.is_done() || self.parked.awaits_pads(place);
        if is_awaited || !unheard.is_empty() {
            self.to_compare.extend(unheard);
            return None;
        }
        // A pad that is ready, or another key's, shows that no reply had this one.
        let is_finished = |&pad: &Place| match self.get(pad.0, pad.1) {
            Some(held) => !held.may_be_issued() || self.wrapped_under(pad).is_some_and(|it| it != place.1),
            None => !self.accounts.is_skipped(pad),
        };
        Some(stored.is_dead(env) || stored.promise == Promise::Withdrawn || pads.iter().any(is_finished))
    }
}
