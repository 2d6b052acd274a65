//! `dec_keys`: records the delivery, then hands the slave its keys.

use std::collections::{BTreeMap, VecDeque};

use super::Deferred;
use crate::env::REQUEST_DEADLINE;
use crate::journal::Fence;
use crate::ledger::{Ending, LINGER};
use crate::node::Site;
use crate::planted::{self, Bug};
use crate::stock::Stocks;
use crate::wire::StockId;
use crate::witness::Standing;
use crate::{CollectRequest, Denied, KeyId, Micros, Output, Refusal, RequestId, RetryToken, Served};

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
    recording: VecDeque<(Fence, Delivery, Served)>,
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
        if !completed {
            return request.ids.iter().for_each(|id| site.ledger.abandon_delivery(*id));
        }
        site.env.counters.keys_delivered += request.ids.len() as u64;
        request.ids.iter().for_each(|id| site.ledger.finish(&mut site.env, *id, Ending::Collected));
        if let Some((token, served)) = request.retry.zip(served) {
            self.replied.insert(token, (served, site.env.now + LINGER));
        }
    }

    pub fn expire(&mut self, now: Micros) {
        self.replied.retain(|_, (_, until)| now < *until);
    }

    pub fn advance(&mut self, site: &mut Site, stocks: &mut Stocks) {
        while let Some((written, Delivery { id, request, .. }, served)) =
            self.recording.pop_front_if(|(written, delivery, _)| {
                site.env.journal.is_durable(*written) || site.env.reached(delivery.deadline)
            })
        {
            if site.env.journal.is_durable(written) {
                let kept = request.retry.map(|_| served.clone());
                self.replying.insert(id, (request, kept));
                site.env.out.push(Output::Reply(id, Ok(served)));
            } else {
                request.ids.iter().for_each(|id| site.ledger.abandon_delivery(*id));
                site.env.refuse(id, Refusal::Overloaded);
            }
        }
        self.deferred
            .take_due(&mut site.env)
            .into_iter()
            .for_each(|delivery| self.consider(site, stocks, delivery));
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
        match (denied, unsure, site.ledger.served(&request.ids)) {
            (None, None, Some(mut served)) => {
                for &key in &request.ids {
                    served.possible_repeat |=
                        may_be_stale(site, key) | site.ledger.start_delivery(&mut site.env, key);
                }
                self.recording.push_back((site.env.journal.fence(), delivery, served));
            }
            (None, Some(refusal), _) => self.deferred.push(&mut site.env, (id, deadline), delivery, refusal),
            (denied, ..) => site.env.out.push(Output::Reply(id, Err(denied.unwrap_or(Denied::NotFound)))),
        }
    }
}

fn find(site: &mut Site, stocks: &mut Stocks, request: &CollectRequest, id: KeyId) -> Finding {
    let me = site.env.me();
    let Some((source, grade)) = id.origin() else { return Finding::Denied(Denied::NotFound) };
    let stock = StockId { source, destination: me, grade };
    let account = site.ledger.find_account(stock);
    let caught_up = source == me || account.is_some_and(|account| account.reconciled);
    let finding = match site.ledger.get(id) {
        None if caught_up
            || account.is_some_and(|account| id <= account.complete_to)
            || site.env.config.topology.neighbours(source).is_empty() =>
        {
            Finding::Denied(Denied::NotFound)
        }
        None => Finding::Unsure(Refusal::CatchingUp),
        Some(entry) if entry.bound.stock != stock => Finding::Denied(Denied::WrongPair),
        Some(entry) if entry.bound.key.is_none() => Finding::Unsure(Refusal::CatchingUp),
        Some(entry)
            if (&entry.bound.master, &entry.bound.slave) != (&request.master, &request.slave)
                && !planted::has(Bug::WrongPair) =>
        {
            Finding::Denied(Denied::WrongPair)
        }
        Some(entry) if entry.delivering => Finding::Unsure(Refusal::Overloaded),
        Some(entry) => match site.witnesses.standing {
            Standing::Unknown if entry.loaded => Finding::Unsure(Refusal::CatchingUp),
            Standing::Old if entry.loaded && !caught_up => Finding::Unsure(Refusal::CatchingUp),
            _ => Finding::Ready,
        },
    };
    if matches!(finding, Finding::Unsure(_)) && !caught_up {
        stocks.stir(&mut site.env, stock).connect(&mut site.env);
    }
    finding
}

/// The key is from a disk that too few witnesses have vouched for.
fn may_be_stale(site: &Site, id: KeyId) -> bool {
    site.witnesses.standing != Standing::Current && site.ledger.get(id).is_some_and(|entry| entry.loaded)
}
