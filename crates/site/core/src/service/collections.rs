//! Keeps slaves' batches from filling the line to the recorder, which must have an audit entry for each key before its reply leaves.
//!
//! Link key bounds how fast keys are issued, but not how fast a backlog is collected. So only a **window** of keys may
//! await the recorder's confirmation. It grows with what the line has just carried, so a fast line holds nothing back.

use std::collections::VecDeque;

use crate::env::Env;
use crate::facts::{Fate, Ticket};
use crate::{CollectRequest, MILLISECOND, Micros, Priority};

/// A smaller call is never held back.
const LEAST_BATCH: usize = 8;
/// Their entries take 20 ms at 10 Mbit/s.
const LEAST_WINDOW: usize = 384;
/// On a full line, entries queue for about this long.
const QUEUE_FOR: Micros = 20 * MILLISECOND;

/// The lower goes first.
type Rank = (Priority, usize);

#[derive(Default)]
pub(super) struct Collections {
    /// Each with when it was let in.
    unconfirmed: VecDeque<(Micros, Ticket, Rank)>,
    /// Those that were let in lately, and the sum of their keys.
    confirmed: VecDeque<(Micros, usize)>,
    confirmed_keys: usize,
    /// The least since there were none of either. A line that stays full seems ever longer.
    round_trip: Micros,
}

fn rank(request: &CollectRequest) -> Option<Rank> {
    let (_, grade) = request.ids.first().filter(|_| request.ids.len() >= LEAST_BATCH)?.origin()?;
    Some((grade.priority, request.ids.len()))
}

impl Collections {
    /// A call gives way to no lower class, and to no larger batch of its own.
    pub fn has_room(&mut self, env: &Env, request: &CollectRequest) -> bool {
        let Some(rank) = rank(request) else { return true };
        let Some(round_trip) = env.tenure.round_trip_to_recorder() else {
            *self = Self::default();
            return true;
        };
        let is_idle = self.unconfirmed.is_empty() && self.confirmed.is_empty();
        self.round_trip = if is_idle { round_trip } else { self.round_trip.min(round_trip) };
        let facts = &env.journal.facts;
        let has_come = |ticket: Ticket| facts.is_received(ticket) || facts.fate(ticket) != Fate::Awaited;
        while let Some((at, _, (_, keys))) = self.unconfirmed.pop_front_if(|(_, ticket, _)| has_come(*ticket))
        {
            self.confirmed.push_back((at, keys));
            self.confirmed_keys += keys;
        }
        // As many are then in flight as the line carries in half of this time.
        let lately = 2 * (self.round_trip + QUEUE_FOR + env.slack);
        while let Some((_, keys)) = self.confirmed.pop_front_if(|(at, _)| env.now >= *at + lately) {
            self.confirmed_keys -= keys;
        }
        let ahead = self.unconfirmed.iter().filter(|(.., other)| *other <= rank).map(|(.., (_, keys))| keys);
        ahead.sum::<usize>() < LEAST_WINDOW + self.confirmed_keys
    }

    /// Call once its entries have been made.
    pub fn on_handed_over(&mut self, env: &mut Env, request: &CollectRequest) {
        if let Some(rank) = rank(request).filter(|_| env.tenure.round_trip_to_recorder().is_some()) {
            self.unconfirmed.push_back((env.now, env.journal.facts.draw_ticket(), rank));
        }
    }
}
