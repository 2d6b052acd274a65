//! Digests of an account's keys, added up so that any range of them has one at once.
//!
//! They are taken a few at a time after a session opens, and never brought up to date. That is enough, since the session
//! reports whatever changes later.

use std::ops::Range;

use sha2::{Digest, Sha256};

use super::Account;
use super::pages::Standing;
use crate::KeyId;
use crate::wire::Sum;

/// A range is split into this many at most, each with so many keys at least.
pub(crate) const MAX_PARTS: usize = 16;
const MIN_PART_KEYS: usize = 16;

pub(crate) struct Sums {
    /// Newest first. Each serial has the sum of its key's digest and all newer ones.
    serials: Vec<u64>,
    totals: Vec<u128>,
    /// The keys below this serial have yet to be added.
    pending_below: u64,
}

impl Sums {
    pub fn new(account: &Account) -> Self {
        let keys = account.entries.len();
        Self {
            serials: Vec::with_capacity(keys),
            totals: Vec::with_capacity(keys),
            pending_below: account.end(),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.pending_below == 0
    }

    /// Adds up to `most` keys, and returns how many.
    pub fn extend(&mut self, account: &Account, is_source: bool, most: usize) -> usize {
        let mut keys =
            account.entries.standings_down_from(KeyId::before(self.pending_below.min(account.end())));
        for added in 0..most {
            let Some((id, standing)) = keys.next() else {
                self.pending_below = 0;
                return added;
            };
            let before = self.total(self.serials.len());
            self.pending_below = id.serial();
            self.serials.push(id.serial());
            self.totals.push(before.wrapping_add(digest(id.serial(), &standing, is_source)));
        }
        most
    }

    pub fn count(&self, serials: &Range<u64>) -> usize {
        self.places(serials).len()
    }

    pub fn sum(&self, serials: &Range<u64>) -> u128 {
        let places = self.places(serials);
        self.total(places.end).wrapping_sub(self.total(places.start))
    }

    /// Into parts with equally many keys, oldest first.
    pub fn split(&self, serials: &Range<u64>) -> Vec<Sum> {
        let keys = &self.serials[self.places(serials)];
        let each = keys.len().div_ceil(MAX_PARTS).max(MIN_PART_KEYS);
        let ends = keys.iter().rev().step_by(each).skip(1).chain([&serials.end]);
        let parts = ends.scan(serials.start, |start, end| Some(std::mem::replace(start, *end)..*end));
        parts.map(|serials| Sum { sum: self.sum(&serials), serials }).collect()
    }

    fn places(&self, serials: &Range<u64>) -> Range<usize> {
        let from = |serial| self.serials.partition_point(|held| *held >= serial);
        from(serials.end.max(serials.start))..from(serials.start)
    }

    fn total(&self, keys: usize) -> u128 {
        keys.checked_sub(1).map_or(0, |last| self.totals[last])
    }
}

/// The same at both ends only if neither has anything to tell the other of this key.
fn digest(serial: u64, Standing { stage, is_issued, is_whole }: &Standing, is_source: bool) -> u128 {
    let is_delivered = if is_source { stage.is_handed_over() } else { stage.may_be_delivered() };
    let has_owner = is_delivered || *is_issued;
    // A key that both ends lack is news to each.
    let lacking_end = if *is_whole { 0 } else { 1 + u8::from(is_source) };
    let mut hash = Sha256::new_with_prefix(serial.to_le_bytes());
    hash.update([is_delivered.into(), has_owner.into(), lacking_end]);
    // The two ends may have heard of the tokens in different orders.
    hash.update(stage.tokens().iter().fold(0, |all, token| all ^ u128::from_le_bytes(*token)).to_le_bytes());
    hash.update([stage.tokens().len() as u8]);
    u128::from_le_bytes(*hash.finalize().first_chunk().expect("SHA-256 gives 32 bytes"))
}
