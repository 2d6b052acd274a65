//! `enc_keys`: checks retries and quota, then passes the request to its stock. Keys for two
//! applications at this node are made here.

use std::collections::{BTreeMap, BTreeSet};

use super::{Deferred, Slot};
use crate::env::REQUEST_DEADLINE;
use crate::ledger::{BoundKey, Replay, TagKey};
use crate::site::Site;
use crate::stock::Stocks;
use crate::wire::StockId;
use crate::{Denied, IssueRequest, KeyId, Micros, Output, Refusal, RequestId, RetryToken};

pub(crate) struct Asking {
    pub id: RequestId,
    pub request: IssueRequest,
    pub deadline: Micros,
}

impl Asking {
    pub fn arrived(&self) -> Micros {
        self.deadline - REQUEST_DEADLINE
    }

    pub fn exceeds_quota(&self, site: &Site) -> bool {
        let uncollected = site.ledger.uncollected_by(&self.request.master);
        uncollected.saturating_add(self.request.count) > site.env.config.limits.quota_keys
    }

    pub fn bytes(&self) -> u32 {
        self.request.count * self.request.key_bytes
    }
}

#[derive(Default)]
pub(crate) struct Issuance {
    /// The tokens of requests that have not been answered yet.
    unanswered: BTreeMap<RequestId, RetryToken>,
    unanswered_tokens: BTreeSet<RetryToken>,
    arrived: Vec<Asking>,
    deferred: Deferred<Asking>,
}

impl Issuance {
    pub fn submit(&mut self, now: Micros, id: RequestId, request: IssueRequest) {
        self.arrived.push(Asking { id, request, deadline: now + REQUEST_DEADLINE });
    }

    pub fn on_reply(&mut self, id: RequestId) {
        if let Some(token) = self.unanswered.remove(&id) {
            self.unanswered_tokens.remove(&token);
        }
    }

    pub fn advance(&mut self, site: &mut Site, stocks: &mut Stocks) {
        site.replies.advance(&mut site.env, &mut site.ledger);
        let mut arrived = std::mem::take(&mut self.arrived);
        for asking in self.deferred.take_due(&mut site.env).into_iter().chain(arrived.drain(..)) {
            self.consider(site, stocks, asking);
        }
        self.arrived = arrived;
    }

    fn consider(&mut self, site: &mut Site, stocks: &mut Stocks, asking: Asking) {
        let request = &asking.request;
        let stock = request.stock_at(site.env.me());
        let is_local = stock.destination == stock.source;
        if request.retry.is_some_and(|token| self.unanswered_tokens.contains(&token)) {
            return self.defer(site, asking, Refusal::Overloaded);
        }
        match request.retry.map_or(Replay::New, |token| site.ledger.replay(token, request.count)) {
            Replay::New => {}
            // The first attempt may have been refused because its write was not durable.
            Replay::Same(_) if !site.replies.is_settled(&site.env, request) => {
                return self.defer(site, asking, Refusal::Overloaded);
            }
            Replay::Same(served) => return site.env.out.push(Output::Reply(asking.id, Ok(served))),
            Replay::Gone => return site.env.out.push(Output::Reply(asking.id, Err(Denied::NotFound))),
        }
        if asking.exceeds_quota(site) {
            return site.env.refuse(asking.id, Refusal::Quota);
        }
        if is_local && !site.witnesses.serials.has(stock.destination, request.count) {
            return match site.witnesses.are_overdue(site.env.now) {
                true => site.env.refuse(asking.id, Refusal::CatchingUp),
                false => self.defer(site, asking, Refusal::CatchingUp),
            };
        }
        if let Some(token) = request.retry {
            self.unanswered.insert(asking.id, token);
            self.unanswered_tokens.insert(token);
        }
        match is_local {
            true => issue_locally(site, stock, asking),
            false => stocks.stir(&mut site.env, stock).issue(site, asking),
        }
    }

    fn defer(&mut self, site: &mut Site, asking: Asking, refusal: Refusal) {
        self.deferred.push(&mut site.env, (asking.id, asking.deadline), asking, refusal);
    }
}

fn issue_locally(site: &mut Site, stock: StockId, asking: Asking) {
    let Site { env, ledger, witnesses, replies, .. } = site;
    let tag_key = TagKey::random(env);
    let make = |_| {
        let id = KeyId::new(witnesses.serials.take(stock.destination), stock.source, stock.grade);
        let key = env.random_secret(asking.request.key_bytes as usize);
        ledger.bind(env, stock, id, BoundKey::new(key, &tag_key, false));
        Slot { id, single_path: false, paths: Vec::new(), bound_at: env.now }
    };
    let slots = (0..asking.request.count).map(make).collect();
    let bound = env.journal.fence();
    replies.issue(env, ledger, asking, slots, bound);
}
