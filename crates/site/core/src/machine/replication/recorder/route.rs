//! Whether a session's entries go through the standby.
//!
//! No deed may reach the recorder before the standby has its commit, and no reply leaves but on a fresh word from the
//! standby. Sent directly, a token would take three round trips in a row: for the standby's receipt, the recorder's sync,
//! and that word. So its deed follows its commit to the standby, which passes it on and the recorder's answer back. That
//! takes two, and the answer is the fresh word. The recorder takes a session's entries from either machine.
//!
//! No promise rests on the route or its timers. An entry that is overdue is sent again directly, once its facts are released.

use crate::{MILLISECOND, Micros, SECOND};

/// After an overdue answer, entries go directly for the first of these times. It doubles up to the second while the standby
/// passes no answer back in time, so one stall costs little, and so does a standby that cannot reach the recorder.
const CLOSED_FOR: [Micros; 2] = [100 * MILLISECOND, 10 * SECOND];

#[derive(Default)]
pub(in crate::machine) struct Route {
    is_open: bool,
    /// The last entry that has taken it, unless that has been sent again since.
    last_taken: Option<u64>,
    closed_until: Micros,
    closed_for: Micros,
}

impl Route {
    pub fn review(&mut self, now: Micros, is_possible: bool) {
        self.is_open = is_possible && now >= self.closed_until;
    }

    pub(super) fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether this entry or a later one has. Until those are answered the next must follow them, or it would overtake
    /// them, and the recorder would answer on its line.
    pub(super) fn has_taken(&self, entry: u64) -> bool {
        self.last_taken >= Some(entry)
    }

    pub(super) fn on_taken(&mut self, entry: u64) {
        self.last_taken = Some(entry);
    }

    /// Returns whether any entry may have been lost with it.
    pub(super) fn abandon(&mut self) -> bool {
        self.last_taken.take().is_some()
    }

    /// One that comes after it was overdue says nothing for the route.
    pub(super) fn on_answer(&mut self) {
        if self.last_taken.is_some() {
            self.closed_for = 0;
        }
    }

    pub(super) fn on_overdue(&mut self, now: Micros) {
        self.closed_for = (2 * self.closed_for).clamp(CLOSED_FOR[0], CLOSED_FOR[1]);
        (self.closed_until, self.last_taken) = (now + self.closed_for, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_closes_for_ever_longer_until_an_answer_is_in_time() {
        let mut route = Route::default();
        let miss = |route: &mut Route| {
            route.on_taken(1);
            route.on_overdue(0);
            route.on_answer();
            route.closed_until / MILLISECOND
        };
        assert_eq!([miss(&mut route), miss(&mut route), miss(&mut route)], [100, 200, 400]);
        route.on_taken(2);
        route.on_answer();
        assert_eq!(miss(&mut route), 100);
    }
}
