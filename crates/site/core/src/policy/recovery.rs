//! Tells a link that is filling after an outage from one that is short.
//!
//! Both are low. But floors and a ration would have the first refuse until it had filled, although its inflow
//! is more than it is asked for.

use crate::decay::Fading;
use crate::{Micros, SECOND};

/// A link that holds this many seconds of key is above the floors of normal stocks.
const RECOVERED_S: f32 = 1.5;
/// It is short once it has carried this fraction of its inflow for that long in all.
const SHORT_AT: f64 = 0.9;
const SHORT_AFTER: Micros = SECOND;
/// In a shortage, traffic can leave a link with half of its inflow for a moment, but not with this fraction.
const IDLE_AT: f64 = 0.3;

#[derive(Default)]
pub(super) struct Recovery {
    pub inflow: Fading<1>,
    pub outflow: Fading<1>,
    short_for: Micros,
    is_over: bool,
}

impl Recovery {
    pub fn is_idle(&self, now: Micros) -> bool {
        self.outflow.total(now) < IDLE_AT * self.inflow.total(now)
    }

    /// Keys that were lost with a disk may take the link's last byte, and what they take is no sign of a shortage.
    pub fn on_restoring(&mut self) {
        (self.is_over, self.short_for) = (false, 0);
    }

    /// Returns whether the link is recovering. `open_s` is what normal stocks may draw on.
    pub fn review(&mut self, now: Micros, passed: Micros, open_s: f32, expects_key: bool) -> bool {
        if open_s >= RECOVERED_S {
            self.is_over = true;
        } else if !expects_key {
            (self.is_over, self.short_for) = (false, 0);
        } else if self.outflow.total(now) > SHORT_AT * self.inflow.total(now) {
            self.short_for += passed;
            self.is_over |= self.short_for > SHORT_AFTER;
        }
        !self.is_over
    }
}
