//! `dec_keys`: checks that the keys are this pair's, and hands them over.

use std::collections::{BTreeMap, VecDeque};

use super::Deferred;
use super::delivered::Delivered;
use crate::env::REQUEST_DEADLINE;
use crate::journal::Fence;
use crate::ledger::{Arrival, Ending, Entry, Issued};
use crate::planted::{self, Bug};
use crate::site::Site;
use crate::stock::Stocks;
use crate::wire::StockId;
use crate::witness::Standing;
use crate::{
    AuditEvent, CollectRequest, Denied, KeyId, Micros, NodeId, Output, Refusal, RequestId, RetryToken, Served,
};

struct Delivery {
    id: RequestId,
    request: CollectRequest,
    deadline: Micros,
}

enum Finding {
    Ready,
    /// It may be here soon, or turn out to be finished.
    Unsure(Refusal),
    Denied(Denied),
}

#[derive(Default)]
pub(crate) struct Collections {
    deferred: Deferred<Delivery>,
    /// Replies that the driver is writing. One is kept whole if the request may be retried.
    replying: BTreeMap<RequestId, (CollectRequest, Option<Served>)>,
    delivered: Delivered,
    /// Collected keys whose reply is not yet durable. The source must not hear that they are finished.
    storing: VecDeque<(Fence, Vec<KeyId>)>,
}

impl Collections {
    /// The crash may have come before the reply's keys had left the ledger.
    pub fn load(&mut self, now: Micros, token: RetryToken, served: Served) {
        self.storing.push_back((Fence::default(), served.keys.iter().map(|(id, _)| *id).collect()));
        self.delivered.load(now, token, served);
    }

    pub fn submit(&mut self, site: &mut Site, stocks: &mut Stocks, id: RequestId, request: CollectRequest) {
        self.consider(site, stocks, Delivery { id, request, deadline: site.env.now + REQUEST_DEADLINE });
    }

    pub fn on_replied(&mut self, site: &mut Site, id: RequestId, completed: bool) {
        let Some((request, served)) = self.replying.remove(&id) else { return };
        if !completed {
            for id in request.ids {
                if let Some(entry) = entry_of(site, id) {
                    (entry.delivering, entry.in_doubt) = (false, true);
                }
            }
            return;
        }
        site.env.counters.keys_delivered += request.ids.len() as u64;
        if let Some((token, served)) = request.retry.zip(served) {
            self.delivered.keep(&mut site.env, token, served);
            self.storing.push_back((site.env.journal.fence(), request.ids));
        } else {
            finish(site, request.ids);
        }
    }

    pub fn tick(&mut self, site: &mut Site) {
        self.delivered.expire(&mut site.env);
    }

    pub fn advance(&mut self, site: &mut Site, stocks: &mut Stocks) {
        while let Some((_, ids)) = self.storing.pop_front_if(|(fence, _)| site.env.journal.is_durable(*fence))
        {
            finish(site, ids);
        }
        for delivery in self.deferred.take_due(&mut site.env) {
            self.consider(site, stocks, delivery);
        }
    }

    fn consider(&mut self, site: &mut Site, stocks: &mut Stocks, delivery: Delivery) {
        let Delivery { id, ref request, deadline } = delivery;
        if let Some(served) = request.retry.and_then(|token| self.delivered.get(token)) {
            return site.env.out.push(Output::Reply(id, Ok(served.clone())));
        }
        let (mut denied, mut unsure) = (None, None);
        for key in &request.ids {
            let Some(stock) = stock_of(*key, site.env.me()) else {
                denied = denied.or(Some(Denied::NotFound));
                continue;
            };
            match find(site, stock, request, *key) {
                Finding::Ready => {}
                Finding::Unsure(refusal) => {
                    unsure = Some(refusal);
                    if !is_caught_up(site, stock) {
                        stocks.stir(&mut site.env, stock).connect(&mut site.env);
                    }
                }
                Finding::Denied(Denied::WrongPair) => denied = Some(Denied::WrongPair),
                Finding::Denied(other) => denied = denied.or(Some(other)),
            }
        }
        match (denied, unsure) {
            (Some(denied), _) => site.env.out.push(Output::Reply(id, Err(denied))),
            (None, Some(refusal)) => self.deferred.push(&mut site.env, (id, deadline), delivery, refusal),
            (None, None) => self.deliver(site, id, delivery.request),
        }
    }

    fn deliver(&mut self, site: &mut Site, request_id: RequestId, request: CollectRequest) {
        let mut served = Served::default();
        for &id in &request.ids {
            let entry = entry_of(site, id).expect("the key was just found");
            let key = entry.bound.key.clone().expect("the key was just found");
            entry.delivering = true;
            served.single_path |= entry.bound.single_path;
            served.possible_repeat |= entry.in_doubt;
            let to = Issued { id, master: request.master.clone(), slave: request.slave.clone(), retry: None };
            to.audit(&mut site.env, AuditEvent::Delivered, &key, Vec::new());
            served.keys.push((id, key));
        }
        let kept = request.retry.map(|_| served.clone());
        self.replying.insert(request_id, (request, kept));
        site.env.out.push(Output::Reply(request_id, Ok(served)));
    }
}

/// The stock from which this node would hold the key, if any node could have issued its ID.
fn stock_of(id: KeyId, me: NodeId) -> Option<StockId> {
    id.origin().map(|(source, grade)| StockId { source, destination: me, grade })
}

fn entry_of(site: &mut Site, id: KeyId) -> Option<&mut Entry> {
    site.ledger.get_mut(stock_of(id, site.env.me())?, id.slot())
}

fn finish(site: &mut Site, collected: Vec<KeyId>) {
    for id in collected {
        if let Some(stock) = stock_of(id, site.env.me()) {
            site.ledger.finish(&mut site.env, stock, id.slot(), Ending::Collected);
        }
    }
}

/// Whether this node knows of every key of the stock that the source does.
fn is_caught_up(site: &Site, stock: StockId) -> bool {
    stock.source == stock.destination
        || site.ledger.find_account(stock).is_some_and(|account| account.reconciled)
}

fn find(site: &Site, stock: StockId, request: &CollectRequest, id: KeyId) -> Finding {
    let Some(entry) = site.ledger.get(stock, id.slot()) else { return explain_absence(site, stock, id) };
    let is_theirs = || entry.bound.tag_key.confirms(id, &request.master, &request.slave);
    let disk_may_be_old = matches!(site.witnesses.standing, Standing::Unknown | Standing::Old);
    if entry.bound.key.is_none() {
        Finding::Unsure(Refusal::CatchingUp)
    } else if !is_theirs() && !planted::has(Bug::WrongPair) {
        Finding::Denied(Denied::WrongPair)
    } else if entry.delivering {
        Finding::Unsure(Refusal::Overloaded)
    } else if entry.arrival == Arrival::Loaded && disk_may_be_old && !is_caught_up(site, stock) {
        Finding::Unsure(Refusal::CatchingUp)
    } else {
        Finding::Ready
    }
}

fn explain_absence(site: &Site, stock: StockId, id: KeyId) -> Finding {
    let is_finished = site.ledger.find_account(stock).is_some_and(|account| id.slot() <= account.complete_to);
    let source_is_retired = site.env.config.topology.neighbours(stock.source).is_empty();
    if stock.source == site.env.me() && site.ledger.has_from(stock.source, id.slot()) {
        // Its slave is at another node.
        Finding::Denied(Denied::WrongPair)
    } else if is_finished || source_is_retired || is_caught_up(site, stock) {
        Finding::Denied(Denied::NotFound)
    } else {
        Finding::Unsure(Refusal::CatchingUp)
    }
}
