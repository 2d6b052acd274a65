//! `dec_keys`: hands over a request's keys if all are ready, and finishes them once the slave has them.

use std::collections::{BTreeMap, VecDeque};

use super::deferred::Deferred;
use super::delivered::Delivered;
use crate::env::{Env, REQUEST_DEADLINE};
use crate::journal::Pending;
use crate::stock::{Finding, Stocks};
use crate::{CollectRequest, Denied, KeyId, Micros, Output, RequestId, RetryToken, Served};

struct Call {
    id: RequestId,
    request: CollectRequest,
    deadline: Micros,
}

#[derive(Default)]
pub(crate) struct Slaves {
    deferred: Deferred<Call>,
    /// Replies that the driver is writing. One is kept whole if the request may be retried.
    replying: BTreeMap<RequestId, (CollectRequest, Option<Served>)>,
    delivered: Delivered,
    /// Collected keys whose reply is not yet durable. The source must not hear that they are finished.
    storing: VecDeque<Pending<Vec<KeyId>>>,
}

impl Slaves {
    /// The crash may have come before the reply's keys had left the ledger.
    pub fn load(&mut self, now: Micros, token: RetryToken, served: Served) {
        self.storing
            .push_back(Pending::<()>::default().hold(served.keys.iter().map(|(id, _)| *id).collect()));
        self.delivered.load(now, token, served);
    }

    pub fn submit(&mut self, env: &mut Env, stocks: &mut Stocks, id: RequestId, request: CollectRequest) {
        self.consider(env, stocks, Call { id, request, deadline: env.now + REQUEST_DEADLINE });
    }

    pub fn on_replied(&mut self, env: &mut Env, stocks: &mut Stocks, id: RequestId, completed: bool) {
        let Some((request, served)) = self.replying.remove(&id) else { return };
        if !completed {
            return request.ids.into_iter().for_each(|id| stocks.on_undelivered(env, id));
        }
        env.counters.keys_delivered += request.ids.len() as u64;
        if let Some((token, served)) = request.retry.zip(served) {
            self.delivered.keep(env, token, served);
            self.storing.push_back(env.journal.once_durable(request.ids));
        } else {
            request.ids.into_iter().for_each(|id| stocks.on_collected(env, id));
        }
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.delivered.expire(env);
    }

    pub fn advance(&mut self, env: &mut Env, stocks: &mut Stocks) {
        while let Some(ids) = env.journal.release_next(&mut self.storing) {
            ids.into_iter().for_each(|id| stocks.on_collected(env, id));
        }
        for call in self.deferred.take_due(env) {
            self.consider(env, stocks, call);
        }
    }

    fn consider(&mut self, env: &mut Env, stocks: &mut Stocks, call: Call) {
        let Call { id, ref request, deadline } = call;
        if let Some(served) = request.retry.and_then(|token| self.delivered.get(token)) {
            return env.out.push(Output::Reply(id, Ok(served.clone())));
        }
        let (mut denied, mut unsure) = (None, None);
        for key in &request.ids {
            match stocks.find(env, request, *key) {
                Finding::Ready => {}
                Finding::Unsure(refusal) => unsure = Some(refusal),
                Finding::Denied(Denied::WrongPair) => denied = Some(Denied::WrongPair),
                Finding::Denied(other) => denied = denied.or(Some(other)),
            }
        }
        match (denied, unsure) {
            (Some(denied), _) => env.out.push(Output::Reply(id, Err(denied))),
            (None, Some(refusal)) => self.deferred.push(env, (id, deadline), call, refusal),
            (None, None) => {
                let served = stocks.deliver(env, request);
                let kept = request.retry.map(|_| served.clone());
                self.replying.insert(id, (call.request, kept));
                env.out.push(Output::Reply(id, Ok(served)));
            }
        }
    }
}
