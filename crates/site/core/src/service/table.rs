//! The calls that wait, by what they wait for. Each kind sleeps until there is [`News`] for it, or a timer is due.

use std::collections::BTreeMap;

use crate::env::{Env, MAX_WAITING};
use crate::waiting::News;
use crate::{MILLISECOND, Micros, WaitingFor};

/// A look repeats a call's questions to other nodes, since those can be lost.
const ASK_AGAIN_AFTER: Micros = 10 * MILLISECOND;
/// A long queue rests between looks, or every packet would cost a look at each of its calls.
const REST_PER_CALL: Micros = 4;
const LONGEST_REST: Micros = 2 * MILLISECOND;

struct Queue<Call> {
    /// As they came.
    calls: Vec<Call>,
    due: Micros,
    looked_at: Micros,
}

pub(super) struct Table<Call>(BTreeMap<WaitingFor, Queue<Call>>);

impl<Call> Table<Call> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn has_room(&self, what: WaitingFor) -> bool {
        self.0.get(&what).is_none_or(|queue| queue.calls.len() < MAX_WAITING)
    }

    /// It is looked at again by `due`, or up to [`LONGEST_REST`] later.
    pub fn push(&mut self, env: &mut Env, what: WaitingFor, call: Call, mut due: Micros) {
        if !matches!(what, WaitingFor::Commit | WaitingFor::Disk | WaitingFor::Evidence) {
            due = due.min(env.now + ASK_AGAIN_AFTER);
        }
        let queue = self.0.entry(what).or_insert(Queue { calls: Vec::new(), due, looked_at: 0 });
        queue.calls.push(call);
        queue.due = queue.due.min(due);
        env.wake_at(due);
    }

    pub fn take_due(&mut self, env: &mut Env, news: News, due: &mut Vec<Call>) {
        for (&what, queue) in self.0.iter_mut().filter(|(_, queue)| !queue.calls.is_empty()) {
            if news.concerns(what) {
                queue.due = 0;
            }
            let rest = match what {
                WaitingFor::Commit => 0,
                _ => LONGEST_REST.min(REST_PER_CALL * (queue.calls.len() as u64 - 1)),
            };
            if env.reached(queue.due.max(queue.looked_at + rest)) {
                (queue.due, queue.looked_at) = (Micros::MAX, env.now);
                due.append(&mut queue.calls);
            }
        }
    }

    pub fn remove(&mut self, what: WaitingFor, is_it: impl Fn(&Call) -> bool) -> Option<Call> {
        let calls = &mut self.0.get_mut(&what)?.calls;
        Some(calls.remove(calls.iter().position(is_it)?))
    }

    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.0.values().flat_map(|queue| &queue.calls)
    }

    pub fn into_calls(self) -> impl Iterator<Item = Call> {
        self.0.into_values().flat_map(|queue| queue.calls)
    }
}
