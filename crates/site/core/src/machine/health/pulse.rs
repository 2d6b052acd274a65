//! Decides when a silent partner is given up on. No promise rests on it: the voters decide who serves.
//!
//! Silence does not tell a dead machine from a busy one, since its messages wait for its engine. So this one takes its
//! **pulse**: it asks a thread there that does nothing else, on a connection of its own. That answers only if the engine is
//! behind with its work, and has made progress lately. A partner that is paused, cut off or hung gets no more time.

use super::reach::ANSWER_WITHIN;
use crate::machine::api::Action;
use crate::machine::port::Port;
use crate::{MILLISECOND, Micros};

const ASK_EVERY: Micros = 10 * MILLISECOND;
/// However late this machine asks, the partner has this long to answer.
const LEAST_TO_ANSWER: Micros = 20 * MILLISECOND;
const ANSWER_LASTS: Micros = 2 * ANSWER_WITHIN;
/// A machine that runs on time waits this much longer for a busy partner. After that it would serve better alone.
const GRACE: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub(in crate::machine) struct Pulse {
    /// When it was first taken in this silence, and last.
    taken: Option<(Micros, Micros)>,
    busy_at: Option<Micros>,
}

#[derive(PartialEq)]
pub(in crate::machine) enum Silence {
    Usual,
    /// It is time to find out what a claim must show.
    Suspect,
    TooLong,
}

impl Pulse {
    pub fn on_busy(&mut self, now: Micros) {
        self.busy_at = Some(now);
    }

    /// Call on every poll while the partner owes a message, which would be too late at `due` if both ran on time.
    pub fn judge(&mut self, port: &mut Port, due: Micros) -> Silence {
        let due = due + port.lateness.margin(port.time());
        if !port.has_waited_until(due.saturating_sub(ANSWER_WITHIN)) {
            return Silence::Usual;
        }
        let now = port.time();
        let taken = self.taken.filter(|(_, last)| last + ANSWER_WITHIN >= due);
        let (first, mut last) = taken.unwrap_or((now, now));
        if taken.is_none() || now >= last + ASK_EVERY {
            port.out.push(Action::TakePulse);
            last = now;
        }
        self.taken = Some((first, last));
        let mut until = (port.partner_patience(due)).max(first + LEAST_TO_ANSWER);
        if let Some(at) = self.busy_at.filter(|at| *at >= first) {
            until = until.max(port.partner_patience(at + ANSWER_LASTS).min(port.patience(due + GRACE)));
        }
        if port.has_waited_until(until) {
            return Silence::TooLong;
        }
        port.reached(last + ASK_EVERY);
        if port.has_waited_until(until - ANSWER_WITHIN.min(until)) {
            Silence::Suspect
        } else {
            Silence::Usual
        }
    }
}
