//! `enc_keys`: checks quota and retries, then passes the request to its stock. Keys for two
//! applications at this node are made here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Deferred;
use crate::env::REQUEST_DEADLINE;
use crate::journal::Fence;
use crate::ledger::{BoundKey, Ending, Replay};
use crate::node::Site;
use crate::planted::{self, Bug};
use crate::stock::Stocks;
use crate::wire::StockId;
use crate::{Denied, IssueRequest, KeyId, Micros, Output, Path, Refusal, RequestId, RetryToken, Secret};

pub(crate) struct Asking {
    pub id: RequestId,
    pub request: IssueRequest,
    pub deadline: Micros,
}

impl Asking {
    pub fn arrived(&self) -> Micros {
        self.deadline - REQUEST_DEADLINE
    }

    fn stock(&self, site: &Site) -> StockId {
        StockId { source: site.env.me(), destination: self.request.slave_node, grade: self.request.grade }
    }

    /// Gives a key the next ID, and enters it in the ledger as this pair's.
    pub fn enter(&self, site: &mut Site, key: Secret, single_path: bool, paths: Vec<Path>) -> KeyId {
        let (stock, IssueRequest { master, slave, retry, .. }) = (self.stock(site), &self.request);
        let id = KeyId::new(site.witnesses.serials.take(), stock.source, stock.grade, site.env.random());
        let (master, slave, key) = (master.clone(), slave.clone(), Some(key));
        let bound = BoundKey { stock, master, slave, key, single_path, in_doubt: false, retry: *retry };
        site.ledger.issue(&mut site.env, id, bound, paths);
        id
    }

    /// Hands the master keys that are durable at both nodes.
    pub fn acknowledge(&self, site: &mut Site, ids: &[KeyId]) {
        let Some(mut served) = site.ledger.served(ids) else {
            ids.iter().for_each(|id| site.ledger.finish(&mut site.env, *id, Ending::Aborted));
            return site.env.refuse(self.id, Refusal::PeerUnreachable);
        };
        if planted::has(Bug::RepeatId) && ids[0].serial().is_multiple_of(16) {
            served.keys[0].0 = KeyId::new(0, site.env.me(), self.request.grade, 0);
        }
        site.env.counters.keys_issued += ids.len() as u64;
        site.env.counters.single_path_keys += if served.single_path { ids.len() as u64 } else { 0 };
        site.env.out.push(Output::Reply(self.id, Ok(served)));
    }
}

#[derive(Default)]
pub(crate) struct Issuance {
    /// The tokens of requests that have not been answered yet.
    unanswered: BTreeMap<RequestId, RetryToken>,
    unanswered_tokens: BTreeSet<RetryToken>,
    deferred: Deferred<Asking>,
    local: VecDeque<(Fence, Asking, Vec<KeyId>)>,
}

impl Issuance {
    pub fn submit(&mut self, site: &mut Site, stocks: &mut Stocks, id: RequestId, request: IssueRequest) {
        self.consider(site, stocks, Asking { id, request, deadline: site.env.now + REQUEST_DEADLINE });
    }

    pub fn on_reply(&mut self, id: RequestId) {
        if let Some(token) = self.unanswered.remove(&id) {
            self.unanswered_tokens.remove(&token);
        }
    }

    pub fn advance(&mut self, site: &mut Site, stocks: &mut Stocks) {
        while let Some((written, asking, ids)) = self.local.pop_front_if(|(written, asking, _)| {
            site.env.journal.is_durable(*written) || site.env.reached(asking.deadline)
        }) {
            if site.env.journal.is_durable(written) {
                asking.acknowledge(site, &ids);
            } else {
                ids.iter().for_each(|id| site.ledger.finish(&mut site.env, *id, Ending::Aborted));
                site.env.refuse(asking.id, Refusal::Overloaded);
            }
        }
        self.deferred
            .take_due(&mut site.env)
            .into_iter()
            .for_each(|asking| self.consider(site, stocks, asking));
    }

    fn consider(&mut self, site: &mut Site, stocks: &mut Stocks, asking: Asking) {
        let (stock, request) = (asking.stock(site), &asking.request);
        let is_local = stock.destination == stock.source;
        match request.retry.map_or(Replay::New, |token| site.ledger.replay(token, request.count)) {
            _ if request.retry.is_some_and(|token| self.unanswered_tokens.contains(&token)) => {
                return self.defer(site, asking, Refusal::Overloaded);
            }
            Replay::New => {}
            Replay::Same(served) => return site.env.out.push(Output::Reply(asking.id, Ok(served))),
            Replay::Gone => return site.env.out.push(Output::Reply(asking.id, Err(Denied::NotFound))),
            Replay::Unsure => return self.defer(site, asking, Refusal::CatchingUp),
        }
        if site.ledger.uncollected_by(&request.master).saturating_add(request.count)
            > site.env.config.limits.quota_keys
        {
            return site.env.refuse(asking.id, Refusal::Quota);
        }
        if is_local && !site.witnesses.serials.has(request.count) {
            return self.defer(site, asking, Refusal::CatchingUp);
        }
        if let Some(token) = request.retry {
            self.unanswered.insert(asking.id, token);
            self.unanswered_tokens.insert(token);
        }
        if !is_local {
            return stocks.stir(&mut site.env, stock).issue(site, asking);
        }
        let make = |_| {
            let key = site.env.random_secret(request.key_bytes as usize);
            asking.enter(site, key, false, Vec::new())
        };
        let ids = (0..request.count).map(make).collect();
        self.local.push_back((site.env.journal.fence(), asking, ids));
    }

    fn defer(&mut self, site: &mut Site, asking: Asking, refusal: Refusal) {
        self.deferred.push(&mut site.env, (asking.id, asking.deadline), asking, refusal);
    }
}
