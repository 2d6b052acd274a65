//! Decides when a stock has gone without a second path for long enough to make do with one.

use crate::env::{Env, REQUEST_DEADLINE};
use crate::stock::order::Order;
use crate::{MILLISECOND, Micros, SECOND};

/// A second path is often missing for just a moment, as while a node's links come back up.
const URGENT_WAIT: Micros = 80 * MILLISECOND;
/// A request that has already waited, as for a takeover, keeps this long for one path and its collection.
const LEFT_FOR_ONE_PATH: Micros = 80 * MILLISECOND;
/// Shipments that were held up together all arrive within this long.
const LEAST_WAIT: Micros = 10 * MILLISECOND;
/// No wait for them takes the last of a request's time.
const LEFT_TO_BIND: Micros = 20 * MILLISECOND;
/// A caller whose request has waited for a takeover may have spent this long at the machine that failed.
const AT_OTHER_MACHINE: Micros = 50 * MILLISECOND;
const ROUTINE_WAIT: Micros = SECOND;
/// For how long routing's finding is trusted.
const RECHECK_AFTER: Micros = 250 * MILLISECOND;

/// When a request stops waiting for a second lane, whatever routing finds, if its key has had one path `since` then.
pub(super) fn patience_ends(order: &Order, since: Micros) -> Micros {
    let elsewhere = if order.request.waited > 0 { AT_OTHER_MACHINE } else { 0 };
    let asked_at = order.deadline.saturating_sub(REQUEST_DEADLINE + elsewhere);
    (since + LEAST_WAIT).max(asked_at + URGENT_WAIT).min(order.deadline.saturating_sub(LEFT_TO_BIND))
}

#[derive(Clone, Copy, Default)]
pub(super) enum SecondPath {
    #[default]
    Found,
    Missing {
        since: Micros,
        checked: Micros,
    },
}

impl SecondPath {
    /// If there is none, it was lost at `lost_at` or before.
    pub fn on_routed(&mut self, now: Micros, found: bool, lost_at: Micros) {
        *self = match *self {
            _ if found => Self::Found,
            Self::Found => Self::Missing { since: lost_at, checked: now },
            Self::Missing { since, .. } => Self::Missing { since, checked: now },
        };
    }

    /// Its links are up and keep their key for others, which a moment's wait will not change.
    pub fn on_withheld(&mut self, now: Micros) {
        if let Self::Missing { since, .. } = self {
            *since = now.saturating_sub(URGENT_WAIT).min(*since);
        }
    }

    /// Routing found no path at all, so a second one that was missing still is.
    pub fn on_no_route(&mut self, now: Micros) {
        self.on_routed(now, self.is_found(), now);
    }

    pub fn is_found(self) -> bool {
        matches!(self, Self::Found)
    }

    /// Whether keys may be cut from one path: routing has just confirmed that there is no other.
    pub fn is_given_up(self, now: Micros) -> bool {
        matches!(self, Self::Missing { since, checked } if now >= since + URGENT_WAIT && now < checked + RECHECK_AFTER)
    }

    /// Whether it is missing, and waiting requests should hold on for it.
    pub fn is_awaited(&mut self, env: &mut Env, deadline: Option<Micros>) -> bool {
        let Self::Missing { since, .. } = self else { return false };
        *since = deadline.map_or(*since, |at| at.saturating_sub(LEFT_FOR_ONE_PATH + URGENT_WAIT).min(*since));
        !env.reached(*since + URGENT_WAIT)
    }

    /// Whether a shipment ahead of need should hold on for it.
    pub fn holds_up_top_up(self, now: Micros) -> bool {
        matches!(self, Self::Missing { since, .. } if now < since + ROUTINE_WAIT)
    }
}
