//! The key sizes that a stock is asked for, so that keys can be cut ahead of the requests.

use std::collections::BTreeMap;

/// The size that ETSI `status` announces, and that most applications ask for.
pub(crate) const DEFAULT_KEY_BYTES: u32 = 32;
/// All counts are halved after this many requests.
const MEMORY_REQUESTS: u32 = 1024;
/// Keys cut to a size that does not come again are wasted, so among several, one must come this
/// often, and in this share of the requests.
const LEAST_REQUESTS: u32 = 3;
const LEAST_SHARE: u32 = 256;

#[derive(Clone, Copy, Default)]
struct Tally {
    requests: u32,
    bytes: u32,
}

impl Tally {
    fn add(&mut self, bytes: u32) {
        (self.requests, self.bytes) = (self.requests + 1, self.bytes + bytes);
    }

    fn halve(&mut self) {
        (self.requests, self.bytes) = (self.requests / 2, self.bytes / 2);
    }
}

#[derive(Clone, Default)]
pub(crate) struct Sizes {
    by_size: BTreeMap<u32, Tally>,
    all: Tally,
}

impl Sizes {
    pub fn asked(&mut self, count: u32, key_bytes: u32) {
        if self.all.requests == MEMORY_REQUESTS {
            self.by_size.values_mut().for_each(Tally::halve);
            self.by_size.retain(|_, tally| tally.requests > 0);
            self.all.requests /= 2;
            self.all.bytes = self.by_size.values().map(|tally| tally.bytes).sum();
        }
        self.by_size.entry(key_bytes).or_default().add(count * key_bytes);
        self.all.add(count * key_bytes);
    }

    /// The sizes that are likely to come again, each with its share of all bytes, the least first.
    pub fn usual(&self) -> Vec<(u32, f64)> {
        if self.by_size.len() <= 1 {
            return vec![(self.by_size.keys().next().copied().unwrap_or(DEFAULT_KEY_BYTES), 1.0)];
        }
        let least = LEAST_REQUESTS.max(self.all.requests / LEAST_SHARE);
        let usual = self.by_size.iter().filter(|(_, tally)| tally.requests >= least);
        let mut shares: Vec<_> =
            usual.map(|(size, tally)| (*size, f64::from(tally.bytes) / f64::from(self.all.bytes))).collect();
        shares.sort_by(|a, b| a.1.total_cmp(&b.1));
        shares
    }
}
