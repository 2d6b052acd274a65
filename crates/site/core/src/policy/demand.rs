//! Sizes a stock from the requests that it has seen.
//!
//! Stock cannot be moved to another destination, so it is kept to seconds of demand.

use super::sizes::{DEFAULT_KEY_BYTES, Sizes};
use crate::decay::Fading;
use crate::env::UNISSUED_LIFETIME;
use crate::{Micros, SECOND};

const MEMORY_SECONDS: u64 = 10;
/// A stock is topped up when it falls below this many seconds of demand.
const LOW_SECONDS: f64 = 2.0;
/// A shipment holds up to this many seconds of demand, to spread its messages, syncs and check value.
const LOT_SECONDS: f64 = 20.0;
/// Large enough for those costs not to matter, small enough to follow levels.
const USUAL_LOT: f64 = 2048.0;
/// A shipment of this size spends under 1% on its check value.
const WORTHWHILE_LOT: f64 = 128.0;
const RESERVE_SECONDS: f64 = 4.0;
pub(crate) const MAX_LOT: u32 = 128 << 10;
/// So many keys in under a second are a stream, not one burst.
const FLOOD_KEYS: f64 = 512.0;
const MAX_LOW: f64 = (4 << 20) as f64;
/// After sizes have varied, this many requests of one size make it the usual one again.
const STEADY_REQUESTS: u32 = 32;
/// `status` calls before the first request are taken as this many pairs at most, or as many as the
/// node's slowest link gives a key in a sixteenth of a second.
pub(crate) const MAX_HINTED_BYTES: u32 = 64 * DEFAULT_KEY_BYTES;

/// The bytes of key that a shipment may hold. Routing chooses between them.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub least: u32,
    pub most: u32,
}

impl Size {
    pub fn exactly(bytes: u32) -> Self {
        Self { least: bytes, most: bytes }
    }
}

#[derive(Clone, Copy)]
struct Request {
    at: Micros,
    count: u32,
    key_bytes: u32,
}

#[derive(Default)]
pub(crate) struct Demand {
    pub sizes: Sizes,
    bytes: Fading<MEMORY_SECONDS>,
    keys: Fading<MEMORY_SECONDS>,
    /// Shows that a pair which asks only every few minutes does come back.
    bytes_ever: Fading<1200>,
    served: Fading<MEMORY_SECONDS>,
    /// When the current spell of requests began.
    spell_began: Micros,
    last: Option<Request>,
    until_steady: u32,
    hinted_bytes: u32,
    hinted_at: Micros,
}

impl Demand {
    pub fn asked(&mut self, now: Micros, count: u32, key_bytes: u32) {
        self.until_steady = match self.last {
            Some(last) if last.key_bytes != key_bytes => STEADY_REQUESTS,
            _ => self.until_steady.saturating_sub(1),
        };
        if self.last.is_none_or(|last| now >= last.at + MEMORY_SECONDS * SECOND) {
            self.spell_began = now;
        }
        self.last = Some(Request { at: now, count, key_bytes });
        self.hinted_bytes = 0;
        self.sizes.asked(count, key_bytes);
        self.bytes.add(now, count * key_bytes);
        self.bytes_ever.add(now, count * key_bytes);
        self.keys.add(now, count);
    }

    /// An application has asked for `status`, so it will probably ask for keys.
    pub fn hint(&mut self, now: Micros, slowest_link_bytes_per_s: u32) {
        if self.last.is_none() {
            let most = (slowest_link_bytes_per_s / 16).clamp(MAX_HINTED_BYTES, MAX_LOT);
            self.hinted_bytes = (self.hinted_bytes(now) + DEFAULT_KEY_BYTES).min(most);
            self.hinted_at = now;
        }
    }

    /// One key for each pair that is expected. A hint lapses before the keys that it earned do, or
    /// they would be shipped again and again.
    pub fn hinted_bytes(&self, now: Micros) -> u32 {
        if now < self.hinted_at + UNISSUED_LIFETIME / 2 { self.hinted_bytes } else { 0 }
    }

    pub fn served(&mut self, now: Micros, bytes: u32) {
        self.served.add(now, bytes);
    }

    pub fn per_second(&self, now: Micros) -> f64 {
        // A young spell has not filled the memory yet. One burst, though, is no evidence of a rate.
        let seconds = self.spell_length() as f64 / SECOND as f64;
        let filled = match seconds {
            0.9.. => 1.0 - (-(seconds + 1.0) / MEMORY_SECONDS as f64).exp(),
            0.02.. if self.keys.total(now) > FLOOD_KEYS => (seconds + 0.05) / MEMORY_SECONDS as f64,
            _ => 1.0,
        };
        self.bytes.per_second(now) / filled
    }

    pub fn served_per_second(&self, now: Micros) -> u32 {
        self.served.per_second(now) as u32
    }

    fn last_key_bytes(&self) -> u32 {
        self.last.map_or(DEFAULT_KEY_BYTES, |last| last.key_bytes)
    }

    pub fn usual_key_bytes(&self, now: Micros) -> u32 {
        match self.until_steady {
            0 => self.last_key_bytes(),
            _ => ((self.bytes.total(now) / self.keys.total(now)).round() as u32).max(2),
        }
    }

    /// Whether more requests are likely soon.
    pub fn is_predictable(&self, now: Micros) -> bool {
        self.low_water(now) + self.hinted_bytes(now) > 0
    }

    /// Nothing is kept ahead for a destination until it has been asked for more than once.
    pub fn low_water(&self, now: Micros) -> u32 {
        let last = self.last.map_or(0.0, |last| f64::from(last.count * last.key_bytes));
        match self.bytes.total(now) > 1.5 * last {
            true => (LOW_SECONDS * self.per_second(now)).clamp(last, MAX_LOW) as u32,
            false => 0,
        }
    }

    /// The smallest shipment worth making ahead of need, and the largest.
    pub fn lot(&self, now: Micros) -> Size {
        let rate = self.per_second(now);
        let habitual = (self.bytes_ever.total(now) / 2.0).min(WORTHWHILE_LOT);
        let most = (LOT_SECONDS * rate).min(USUAL_LOT).max(rate / 4.0).max(habitual).min(MAX_LOT.into());
        Size { least: (rate / 16.0).max(WORTHWHILE_LOT).min(most) as u32, most: most as u32 }
    }

    /// The bytes to keep on disk.
    pub fn reserve(&self, now: Micros) -> u32 {
        let established = self.spell_length() >= MEMORY_SECONDS * SECOND;
        if established { (RESERVE_SECONDS * self.per_second(now)).min(MAX_LOT.into()) as u32 } else { 0 }
    }

    fn spell_length(&self) -> Micros {
        self.last.map_or(0, |last| last.at - self.spell_began)
    }
}
