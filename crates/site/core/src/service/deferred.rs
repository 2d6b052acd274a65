//! Requests that cannot be answered yet, but may be before their deadlines.

use crate::env::{Env, MAX_WAITING};
use crate::{MILLISECOND, Micros, Refusal, RequestId};

const RECONSIDER_EVERY: Micros = 2 * MILLISECOND;

pub(super) struct Deferred<Request> {
    requests: Vec<Request>,
    next_look: Micros,
}

impl<Request> Default for Deferred<Request> {
    fn default() -> Self {
        Self { requests: Vec::new(), next_look: 0 }
    }
}

impl<Request> Deferred<Request> {
    /// Keeps the request for another look, or refuses it if there is no time or room.
    pub fn push(
        &mut self,
        env: &mut Env,
        (id, deadline): (RequestId, Micros),
        request: Request,
        refusal: Refusal,
    ) {
        if env.now + RECONSIDER_EVERY > deadline || self.requests.len() >= MAX_WAITING {
            return env.refuse(id, refusal);
        }
        if self.requests.is_empty() {
            self.next_look = env.now + RECONSIDER_EVERY;
            env.wake_at(self.next_look);
        }
        self.requests.push(request);
    }

    /// For a request whose reply would wait behind a sync that has stalled. It takes no key meanwhile.
    pub fn await_disk(&mut self, env: &mut Env, (id, deadline): (RequestId, Micros), request: Request) {
        match env.journal.has_hung(env.now) {
            true => env.refuse(id, Refusal::Overloaded),
            false => self.push(env, (id, deadline), request, Refusal::Overloaded),
        }
    }

    pub fn take_due(&mut self, env: &mut Env) -> Vec<Request> {
        match !self.requests.is_empty() && env.reached(self.next_look) {
            true => std::mem::take(&mut self.requests),
            false => Vec::new(),
        }
    }
}
