//! A running total that forgets.

use crate::{Micros, SECOND};

/// A total in which each amount fades over about `SECONDS`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fading<const SECONDS: u64> {
    total: f64,
    at: Micros,
}

impl<const SECONDS: u64> Fading<SECONDS> {
    pub fn add(&mut self, now: Micros, amount: u32) {
        *self = Self { total: self.total(now) + f64::from(amount), at: now };
    }

    pub fn total(&self, now: Micros) -> f64 {
        self.total * (-((now - self.at) as f64) / (SECONDS * SECOND) as f64).exp()
    }

    pub fn per_second(&self, now: Micros) -> f64 {
        self.total(now) / SECONDS as f64
    }
}
