//! A stock in a shortage, too far for a call to wait for a shipment.
//!
//! Some key is always on its way then, but for no call in particular. So each call is answered from the keys that are bound,
//! and the last of those are kept for modest pairs, which could not fetch their own in time.

use super::Source;
use super::ahead::fetch_time;
use super::fairness::Rank;
use crate::env::REQUEST_DEADLINE;
use crate::stock::shared::Shared;
use crate::{IssueRequest, Micros, SECOND};

/// After routing last had too little for the stock.
const LASTS: Micros = 2 * SECOND;
/// A call's key would be fetched behind the shipment that is under way.
const FETCHES: Micros = 2;

/// It begins when routing has too little for a call, or for an order that gives way to none, and lasts while that has.
#[derive(Default)]
pub(super) struct Ration {
    lacks_until: Micros,
    has_begun: bool,
}

impl Ration {
    pub fn on_lack(&mut self, now: Micros) {
        self.has_begun &= now < self.lacks_until;
        self.lacks_until = now + LASTS;
    }

    pub fn on_unserved(&mut self) {
        self.has_begun = true;
    }

    pub fn holds(&self, now: Micros, shared: &Shared) -> bool {
        self.has_begun
            && now < self.lacks_until
            && shared.is_far(now)
            && FETCHES * fetch_time(shared) > REQUEST_DEADLINE
    }
}

impl Source {
    /// Whether a new call must be refused, since the bound keys are for others.
    pub(super) fn is_past_ration(
        &self,
        now: Micros,
        shared: &Shared,
        request: &IssueRequest,
        rank: Rank,
    ) -> bool {
        let is_modest = self.fairness.modesty(now, rank).is_some();
        // A pair that seldom asks would rather be served late, and may want a size that is not bound.
        if !self.ration.holds(now, shared) || !rank.is_heavy {
            return false;
        }
        let waiting = self.waiting.iter().map(|(order, _)| &order.request);
        let claimed: u32 = waiting.filter(|it| it.key_bytes == request.key_bytes).map(|it| it.count).sum();
        let kept = if is_modest { 0 } else { self.fairness.kept_for_modest(now) / request.key_bytes };
        self.ready.count(request.key_bytes) < claimed + kept + request.count
    }
}
