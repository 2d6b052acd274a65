//! `dec_keys`: checks that the keys are this pair's, and hands them over.

use std::collections::BTreeMap;

use super::Deferred;
use crate::env::REQUEST_DEADLINE;
use crate::ledger::{self, Ending, Issued, LINGER};
use crate::node::Site;
use crate::planted::{self, Bug};
use crate::stock::Stocks;
use crate::wire::StockId;
use crate::witness::Standing;
use crate::{
    AuditEvent, CollectRequest, Denied, KeyId, Micros, Output, Refusal, RequestId, RetryToken, Served,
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
    replied: BTreeMap<RetryToken, (Served, Micros)>,
}

impl Collections {
    pub fn submit(&mut self, site: &mut Site, stocks: &mut Stocks, id: RequestId, request: CollectRequest) {
        self.consider(site, stocks, Delivery { id, request, deadline: site.env.now + REQUEST_DEADLINE });
    }

    pub fn on_replied(&mut self, site: &mut Site, id: RequestId, completed: bool) {
        let Some((request, served)) = self.replying.remove(&id) else { return };
        for slot in request.ids.iter().map(|id| id.slot()) {
            if completed {
                site.env.counters.keys_delivered += 1;
                site.ledger.finish(&mut site.env, slot, Ending::Collected);
            } else if let Some(entry) = site.ledger.get_mut(slot) {
                (entry.delivering, entry.in_doubt) = (false, true);
            }
        }
        if let Some((token, served)) = request.retry.zip(served).filter(|_| completed) {
            self.replied.insert(token, (served, site.env.now + LINGER));
        }
    }

    pub fn expire(&mut self, now: Micros) {
        self.replied.retain(|_, (_, until)| now < *until);
    }

    pub fn advance(&mut self, site: &mut Site, stocks: &mut Stocks) {
        for delivery in self.deferred.take_due(&mut site.env) {
            self.consider(site, stocks, delivery);
        }
    }

    fn consider(&mut self, site: &mut Site, stocks: &mut Stocks, delivery: Delivery) {
        let Delivery { id, ref request, deadline } = delivery;
        if let Some((served, _)) = request.retry.and_then(|token| self.replied.get(&token)) {
            return site.env.out.push(Output::Reply(id, Ok(served.clone())));
        }
        let (mut denied, mut unsure) = (None, None);
        for key in &request.ids {
            match find(site, stocks, request, *key) {
                Finding::Ready => {}
                Finding::Unsure(refusal) => unsure = Some(refusal),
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
            let entry = site.ledger.get_mut(id.slot()).expect("the key was just found");
            let key = entry.bound.key.clone().expect("the key was just found");
            entry.delivering = true;
            served.single_path |= entry.bound.single_path;
            served.possible_repeat |= entry.in_doubt;
            let to = Issued { id, master: request.master.clone(), slave: request.slave.clone(), retry: None };
            ledger::audit(&mut site.env, AuditEvent::Delivered, &to, &key, Vec::new());
            served.keys.push((id, key));
        }
        let kept = request.retry.map(|_| served.clone());
        self.replying.insert(request_id, (request, kept));
        site.env.out.push(Output::Reply(request_id, Ok(served)));
    }
}

fn find(site: &mut Site, stocks: &mut Stocks, request: &CollectRequest, id: KeyId) -> Finding {
    let me = site.env.me();
    let Some((source, grade)) = id.origin() else { return Finding::Denied(Denied::NotFound) };
    let stock = StockId { source, destination: me, grade };
    let account = site.ledger.find_account(stock);
    let caught_up = source == me || account.is_some_and(|account| account.reconciled);
    let finding = match site.ledger.get(id.slot()) {
        None if caught_up
            || account.is_some_and(|account| id.slot() <= account.complete_to)
            || site.env.config.topology.neighbours(source).is_empty() =>
        {
            Finding::Denied(Denied::NotFound)
        }
        None => Finding::Unsure(Refusal::CatchingUp),
        Some(entry) if entry.bound.stock != stock => Finding::Denied(Denied::WrongPair),
        Some(entry) if entry.bound.key.is_none() => Finding::Unsure(Refusal::CatchingUp),
        Some(entry)
            if !entry.bound.tag_key.confirms(id, &request.master, &request.slave)
                && !planted::has(Bug::WrongPair) =>
        {
            Finding::Denied(Denied::WrongPair)
        }
        Some(entry) if entry.delivering => Finding::Unsure(Refusal::Overloaded),
        Some(entry) => match site.witnesses.standing {
            Standing::Unknown | Standing::Old if entry.loaded && !caught_up => {
                Finding::Unsure(Refusal::CatchingUp)
            }
            _ => Finding::Ready,
        },
    };
    if matches!(finding, Finding::Unsure(_)) && !caught_up {
        stocks.stir(&mut site.env, stock).connect(&mut site.env);
    }
    finding
}
