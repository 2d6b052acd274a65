//! Sends keys once their audit entries are durable. Each waits for the next commit, so they leave in order.

use crate::env::Env;
use crate::journal::Pending;
use crate::stock::Stocks;
use crate::{KeyId, Micros, Progress, Refusal, RequestId, Served};

struct Held {
    id: RequestId,
    deadline: Micros,
    ids: Vec<KeyId>,
    served: Pending<Served>,
}

#[derive(Default)]
pub(super) struct Replies {
    held: Vec<Held>,
}

impl Replies {
    pub fn hold(
        &mut self,
        env: &mut Env,
        (id, deadline): (RequestId, Micros),
        ids: Vec<KeyId>,
        served: Pending<Served>,
    ) {
        env.wake_at(deadline);
        self.held.push(Held { id, deadline, ids, served });
    }

    /// Returns those that may leave now, and refuses those that are out of time.
    pub fn take_ready(
        &mut self,
        env: &mut Env,
        stocks: &mut Stocks,
        may_be_late: bool,
    ) -> Vec<(RequestId, Served)> {
        let mut ready = Vec::new();
        let is_settled =
            |held: &mut Held| env.journal.is_done(&held.served) || !may_be_late && env.reached(held.deadline);
        for Held { id, ids, served, .. } in Vec::from_iter(self.held.extract_if(.., is_settled)) {
            match env.journal.release(served) {
                Ok(served) => ready.push((id, served)),
                Err(_) => {
                    stocks.on_replied(env, &ids, Progress::Unsent);
                    stocks.common.ledger.on_refused_unseen(env, &ids);
                    env.refuse(id, Refusal::Overloaded);
                }
            }
        }
        ready
    }

    /// Returns whether the call was still waiting for its reply, which will now not leave.
    pub fn cancel(&mut self, id: RequestId) -> bool {
        self.held.extract_if(.., |held| held.id == id).count() > 0
    }

    /// The run is ending, and its successor gets the calls afresh.
    pub fn withdraw(self, env: &mut Env, stocks: &mut Stocks) {
        self.held.iter().for_each(|held| stocks.on_replied(env, &held.ids, Progress::Unsent));
    }
}
