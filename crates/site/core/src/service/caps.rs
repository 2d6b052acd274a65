//! Holds a master to the rate that an operator has allowed it, over all of its pairs.

use std::collections::BTreeMap;

use crate::{AppName, IssueRequest, Micros, SECOND};

/// A master may be this far ahead of its rate and still ask, so a request of any size can pass.
const BURST: Micros = SECOND;

/// The bits that a master has asked for beyond its rate, in millionths, and when that was so.
#[derive(Default)]
struct Debt {
    microbits: u64,
    at: Micros,
}

/// Only enrolled names get here.
#[derive(Default)]
pub(super) struct Caps(BTreeMap<AppName, Debt>);

impl Caps {
    /// Counts the request against its master's rate, unless it must be refused.
    pub fn admit(&mut self, now: Micros, request: &IssueRequest) -> bool {
        let Some(rate) = request.max_bits_per_s.map(|rate| u64::from(rate.get())) else { return true };
        let debt = self.0.entry(request.master.clone()).or_default();
        let owed = debt.microbits.saturating_sub(rate.saturating_mul(now - debt.at));
        let has_room = owed < rate * BURST;
        let bits = if has_room { u64::from(request.count * request.key_bytes * 8) } else { 0 };
        *debt = Debt { microbits: owed + bits * SECOND, at: now };
        has_room
    }
}
