//! Sizes a stock from the requests that it has seen.
//!
//! Stock cannot be moved to another destination, so it is kept to seconds of demand.

use crate::Micros;
use crate::decay::Fading;

/// A stock is topped up when it falls below this many seconds of demand.
const LOW_SECONDS: f64 = 2.0;
/// A shipment holds this many seconds of demand, to spread its messages and check value.
const LOT_SECONDS: f64 = 8.0;
/// Large enough for those costs not to matter, small enough to follow prices.
const USUAL_LOT: f64 = 1024.0;
/// A shipment of this size spends under 1% on its check value.
const WORTHWHILE_LOT: f64 = 128.0;
const RESERVE_SECONDS: f64 = 4.0;
pub(super) const MAX_LOT: u32 = 128 << 10;
const MAX_LOW: f64 = (4 << 20) as f64;

#[derive(Default)]
pub(super) struct Demand {
    bytes: Fading<10>,
    keys: Fading<10>,
    /// Shows that a pair which asks only every few minutes does come back.
    bytes_ever: Fading<1200>,
    served: Fading<10>,
    last_request: u32,
}

impl Demand {
    pub fn asked(&mut self, now: Micros, count: u32, key_bytes: u32) {
        self.last_request = count * key_bytes;
        self.bytes.add(now, self.last_request);
        self.bytes_ever.add(now, self.last_request);
        self.keys.add(now, count);
    }

    pub fn served(&mut self, now: Micros, bytes: u32) {
        self.served.add(now, bytes);
    }

    pub fn per_second(&self, now: Micros) -> f64 {
        self.bytes.per_second(now)
    }

    pub fn served_per_second(&self, now: Micros) -> u32 {
        self.served.per_second(now) as u32
    }

    pub fn usual_key_bytes(&self, now: Micros) -> u32 {
        ((self.bytes.total(now) / self.keys.total(now)).round() as u32).max(2)
    }

    /// Nothing is kept ahead for a destination until it has been asked for more than once.
    pub fn low_water(&self, now: Micros) -> u32 {
        let last = f64::from(self.last_request);
        match self.bytes.total(now) > 2.0 * last {
            true => (LOW_SECONDS * self.per_second(now)).clamp(last, MAX_LOW) as u32,
            false => 0,
        }
    }

    /// The smallest shipment worth making ahead of need, and the largest.
    pub fn lot(&self, now: Micros) -> (u32, u32) {
        let rate = self.per_second(now);
        let habitual = (self.bytes_ever.total(now) / 2.0).min(WORTHWHILE_LOT);
        let most = (LOT_SECONDS * rate).min(USUAL_LOT).max(rate / 4.0).max(habitual).min(MAX_LOT.into());
        (most.min(WORTHWHILE_LOT) as u32, most as u32)
    }

    pub fn reserve(&self, now: Micros) -> u64 {
        (RESERVE_SECONDS * self.per_second(now)).min(MAX_LOT.into()) as u64
    }
}
