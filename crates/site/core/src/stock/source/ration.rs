//! A stock in a shortage, too far for a call to wait for a shipment.
//!
//! Some key is always on its way then, but for no call in particular. So each call is answered from the keys that are bound,
//! and the last of those are kept for modest pairs, which could not fetch their own in time.

use super::Source;
use super::fairness::Rank;
use crate::env::REQUEST_DEADLINE;
use crate::stock::shared::Shared;
use crate::{IssueRequest, Micros, SECOND};

/// After routing last had too little for the stock.
const LASTS: Micros = SECOND;
/// A booking, a shipment and a bind, behind the shipment that is under way.
const TRIPS: Micros = 4;

/// It begins when a call goes without while routing has too little, and lasts while that has.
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
        self.has_begun && now < self.lacks_until && TRIPS * shared.round_trip() > REQUEST_DEADLINE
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
        if !self.ration.holds(now, shared) || self.fairness.modesty(now, rank).is_some() {
            return false;
        }
        let waiting = self.waiting.iter().map(|(order, _)| &order.request);
        let claimed: u32 = waiting.filter(|it| it.key_bytes == request.key_bytes).map(|it| it.count).sum();
        let kept = self.fairness.kept_for_modest(now) / request.key_bytes;
        self.ready.count(request.key_bytes) < claimed + kept + request.count
    }
}
