//! Keeps the work of a master's call for his next try, where a far recorder or far keepers cannot sync within one call.
//!
//! No reply leaves before that sync, and each new call would need a new one. So the call is refused in time, and its keys
//! wait. The pair's next like call then needs only a confirmation.

use std::collections::BTreeMap;

use super::call::{Backing, Caller, Reply, Stage};
use crate::env::Env;
use crate::stock::{Order, Stocks};
use crate::{AppName, IssueRequest, KeyId, Micros, SECOND, Served};

/// It comes out of the keys' lifetime.
const KEPT_FOR: Micros = 3 * SECOND;

#[derive(Default)]
pub(super) struct Overdue(BTreeMap<[AppName; 2], Pair>);

#[derive(Default)]
struct Pair {
    /// Oldest first, each with its request and when it is given up.
    kept: Vec<(IssueRequest, Stage, Micros)>,
    /// The highest that a reply has had since the pair was entered here.
    sent: KeyId,
    /// The highest that a next try has taken over.
    resumed: KeyId,
    /// Until then, new keys have lately been in time. A next try would only be overtaken by them.
    is_served_until: Micros,
    until: Micros,
}

fn names(request: &IssueRequest) -> [AppName; 2] {
    [request.master.clone(), request.slave.clone()]
}

fn is_like(a: &IssueRequest, b: &IssueRequest) -> bool {
    let terms = |it: &IssueRequest| {
        let paths = (it.grade.shielded, it.refuse_single_path, it.slave_accepts_single_path);
        (it.slave_node, it.count, it.key_bytes, it.retry, it.revoked, it.certificate, paths)
    };
    terms(a) == terms(b)
}

impl Overdue {
    /// The order has just been filled. Returns it if its reply may have to be kept.
    pub fn watch(&mut self, env: &Env, stocks: &Stocks, order: &Order, ids: &[KeyId]) -> Option<Box<Order>> {
        // A token keeps its keys, and with them their deposits.
        let may_outlast_call = env.journal.copies.is_far
            || order.request.retry.is_none()
                && order.request.slave_node == env.me()
                && ids.first().is_some_and(|id| stocks.awaits_far_keeper(env, id.untagged()));
        may_outlast_call.then(|| {
            self.0.entry(names(&order.request)).or_default().until = env.now + KEPT_FOR;
            order.clone().into()
        })
    }

    /// The call has run out of time. Gives it back unless it is kept.
    pub fn keep(&mut self, env: &mut Env, stage: Stage) -> Option<Stage> {
        let (request, pair) = match &stage {
            Stage::Reply(Reply { watched: Some(order), .. }) => {
                (&order.request, self.0.get_mut(&names(&order.request)))
            }
            Stage::Issue(order, Some(_)) if env.journal.copies.is_far => {
                (&order.request, Some(self.0.entry(names(&order.request)).or_default()))
            }
            _ => return Some(stage),
        };
        let Some(pair) = pair else { return Some(stage) };
        pair.until = env.now + KEPT_FOR;
        pair.kept.push((request.clone(), stage, pair.until));
        None
    }

    /// How this order goes on from an earlier call.
    pub fn resume(&mut self, env: &mut Env, stocks: &mut Stocks, order: &Order) -> Option<Stage> {
        let pair = (!self.0.is_empty()).then(|| self.0.get_mut(&names(&order.request)))??;
        // The pair may have been served at another node meanwhile. A new order meets the same checks, and is told why.
        let elsewhere = stocks.common.last_elsewhere(env, &order.request);
        let last = pair.sent.max(elsewhere.filter(|_| !env.tenure.may_have_been_recovered())?);
        let is_needed = env.now >= pair.is_served_until || order.request.retry.is_some();
        loop {
            let place = pair.kept.iter().position(|(kept, ..)| is_like(kept, &order.request))?;
            let (request, stage, _) = pair.kept.remove(place);
            // Its keys are in the stock of the grade that it had then.
            let order = Order { request, is_charged: true, ..order.clone() };
            match stage {
                Stage::Issue(_, begun) => return Some(Stage::Issue(order, begun)),
                Stage::Reply(mut reply)
                    if reply.ids[0] > last && is_needed && are_whole(env, stocks, &reply.ids) =>
                {
                    let backing = match &mut reply.to {
                        Caller::Master(Backing::Confirmed { order, .. } | Backing::Destination(order)) => {
                            Some(order)
                        }
                        _ => None,
                    };
                    for earlier in backing.into_iter().chain(&mut reply.unbound).chain(&mut reply.watched) {
                        **earlier = order.clone();
                    }
                    (pair.until, pair.resumed) =
                        (env.now + KEPT_FOR, pair.resumed.max(reply.ids[reply.ids.len() - 1]));
                    return Some(Stage::Reply(reply));
                }
                outdated => outdated.withdraw(env, stocks),
            }
        }
    }

    /// Whether a higher ID has left while this waited for its next try's confirmation.
    pub fn is_overtaken(&self, reply: &Reply) -> bool {
        let order = reply.watched.as_ref().filter(|order| order.request.retry.is_none());
        order
            .and_then(|order| self.0.get(&names(&order.request)))
            .is_some_and(|pair| reply.ids[0] < pair.sent)
    }

    /// A master is being sent these, so no lower ID may follow.
    pub fn on_served(&mut self, env: &Env, stocks: &Stocks, served: &Served) {
        let ledger = &stocks.common.ledger;
        if let Some((id, _)) = served.keys.last().filter(|_| !self.0.is_empty())
            && let Some(stock) = ledger.accounts.locate(env.me(), id.untagged())
            && let Some(issued) =
                ledger.get(stock, id.untagged()).and_then(|held| held.stored.issued.as_ref())
            && let Some(pair) = self.0.get_mut(&[issued.master.clone(), issued.slave.clone()])
        {
            pair.sent = pair.sent.max(*id);
            if *id > pair.resumed && issued.retry.is_none() {
                pair.is_served_until = env.now + SECOND;
            }
        }
    }

    /// Gives up what has waited until `now`.
    pub fn expire(&mut self, env: &mut Env, stocks: &mut Stocks, now: Micros) {
        self.0.retain(|_, pair| {
            let expired = pair.kept.extract_if(.., |(.., until)| *until <= now);
            expired.for_each(|(_, stage, _)| stage.withdraw(env, stocks));
            now < pair.until
        });
    }
}

fn are_whole(env: &Env, stocks: &Stocks, ids: &[KeyId]) -> bool {
    let ledger = &stocks.common.ledger;
    ids.iter().map(|id| id.untagged()).all(|id| {
        let stock =
            ledger.accounts.locate(env.me(), id).filter(|stock| !ledger.sweeps.expires_soon(*stock, id));
        stock.and_then(|stock| ledger.get(stock, id)).is_some_and(|held| held.stored.key.is_some())
            && ledger.accounts.time_left(env, id).is_some_and(|left| left >= SECOND)
    })
}
