//! `dec_keys`: hands over a request's keys if all are ready.

use super::deferred::Deferred;
use super::guesses::Guesses;
use super::replies::Replies;
use crate::env::{Env, REQUEST_DEADLINE, STARVED_SLACK};
use crate::journal::Pending;
use crate::stock::{Finding, Stocks};
use crate::{CollectRequest, Denied, MILLISECOND, Micros, Output, Refusal, RequestId, Served};

/// A repeat waits this long for evidence that the earlier reply was read, since the close of one
/// connection and a request on the next can be seen in either order.
const EVIDENCE_WAIT: Micros = 50 * MILLISECOND;

struct Call {
    id: RequestId,
    request: CollectRequest,
    arrived: Micros,
}

/// A reply that is being committed, and may yet have to be marked as a possible repeat.
struct Draft {
    call: Call,
    served: Served,
    commit: Pending,
    made_at: Micros,
}

#[derive(Default)]
pub(crate) struct Slaves {
    deferred: Deferred<Call>,
    guesses: Guesses,
    drafts: Vec<Draft>,
    replies: Replies,
}

impl Slaves {
    pub fn submit(&mut self, env: &mut Env, stocks: &mut Stocks, id: RequestId, request: CollectRequest) {
        if request.is_blind && env.blind.add(&mut env.journal, (request.slave.clone(), request.revoked[1])) {
            stocks.on_blind_caller();
        }
        self.consider(env, stocks, Call { id, request, arrived: env.now });
    }

    pub fn advance(&mut self, env: &mut Env, stocks: &mut Stocks) {
        for draft in std::mem::take(&mut self.drafts) {
            self.settle(env, stocks, draft);
        }
        let ready = self.replies.take_ready(env, stocks, may_be_late(env));
        env.out.extend(ready.into_iter().map(|(id, served)| Output::Reply(id, Ok(served))));
        for call in self.deferred.take_due(env) {
            self.consider(env, stocks, call);
        }
    }

    fn consider(&mut self, env: &mut Env, stocks: &mut Stocks, mut call: Call) {
        let request = &mut call.request;
        request.refuse_single_path |=
            !request.master_accepts_single_path && env.blind.has(&request.master, request.revoked[0]);
        let Call { id, ref request, arrived } = call;
        if self.guesses.are_too_many(env.now, request) {
            return env.refuse(id, Refusal::RateLimit);
        }
        // The slave has moved on while its call waited, and the key may well be at its new home.
        if env.config.moves.of(&request.slave).is_some_and(|history| history.home != env.me()) {
            return env.refuse(id, Refusal::CatchingUp);
        }
        // The machine that admitted the caller has yet to hear of it.
        if env.config.revocations.since(&request.master, &request.slave, request.revoked) {
            return env.refuse(id, Refusal::CatchingUp);
        }
        let (mut denied, mut unsure) = (None, None);
        for key in &request.ids {
            match stocks.find(env, request, arrived, *key) {
                Finding::Unconfirmed if env.now < arrived + EVIDENCE_WAIT => {
                    unsure = unsure.or(Some(Refusal::CatchingUp))
                }
                Finding::Ready | Finding::Unconfirmed => {}
                Finding::Unsure(refusal) => unsure = Some(refusal),
                Finding::Denied(Denied::WrongPair) => denied = Some(Denied::WrongPair),
                Finding::Denied(other) => denied = denied.or(Some(other)),
            }
        }
        let due = (id, arrived + REQUEST_DEADLINE);
        let reply = match (denied, unsure) {
            (Some(denied), _) => {
                if denied == Denied::WrongPair {
                    self.guesses.on_wrong(env.now, request);
                }
                Err(denied)
            }
            (None, Some(refusal)) => return self.deferred.push(env, due, call, refusal),
            (None, None) if env.journal.is_stalled(env.now) && !may_be_late(env) => {
                return self.deferred.await_disk(env, due, call);
            }
            (None, None) => {
                let (served, commit) = stocks.hand_over(env, request);
                return self.settle(env, stocks, Draft { call, served, commit, made_at: env.now });
            }
        };
        env.out.push(Output::Reply(id, reply));
    }

    fn settle(&mut self, env: &mut Env, stocks: &mut Stocks, mut draft: Draft) {
        let Draft { call: Call { id, ref request, arrived }, ref mut served, made_at, .. } = draft;
        let deadline = arrived + REQUEST_DEADLINE;
        if !served.possible_repeat {
            match stocks.may_be_delivered_by_copy(env, &request.ids, made_at) {
                None if !env.reached(deadline) => return self.drafts.push(draft),
                verdict => served.possible_repeat = verdict.unwrap_or(true),
            }
        }
        self.replies.hold(env, (id, deadline), draft.call.request.ids, draft.commit.hold(draft.served));
    }
}

/// A slave's key is spent already, so a machine that is short of CPU answers it late rather than refuse it.
fn may_be_late(env: &Env) -> bool {
    env.slack >= STARVED_SLACK && !env.journal.has_hung(env.now)
}
