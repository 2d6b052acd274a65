//! What a stock can reach beyond its own state.

use std::collections::VecDeque;

use super::deeds::estates::Estates;
use super::deeds::fetches::Salvage;
use super::deeds::stays::Stays;
use super::forwarding::Seeker;
use super::ledger::{Ending, Ledger};
use super::local::keepers::{Keepers, Taken};
use super::order::Order;
use super::regulars::Regulars;
use crate::carrier::Carrier;
use crate::env::Env;
use crate::journal::Pending;
use crate::serials::Serials;
use crate::waiting::Wait;
use crate::{IssueRequest, KeyId, Refusal, RequestId, Served};

/// How an order ended. Each gets exactly one.
pub(crate) enum StockEvent {
    /// With the keys' untagged IDs, in case they must be withdrawn unseen.
    Filled(Order, Vec<KeyId>, Pending<Served>),
    Refused(RequestId, Wait, Refusal),
    /// Things have changed while it waited, so it must be considered again.
    Outdated(Order),
}

/// The state that all of a node's stocks have in common.
pub(crate) struct Common {
    pub ledger: Ledger,
    pub serials: Serials,
    pub(super) seeker: Seeker,
    pub estates: Estates,
    pub stays: Stays,
    pub(super) salvage: Salvage,
    pub(super) keepers: Keepers,
    pub(super) regulars: Regulars,
    pub events: VecDeque<StockEvent>,
}

impl Common {
    /// The ID that the pair's next must come after, wherever the two have lived. `None` if a move or a
    /// revocation forbids any.
    pub fn last_id(&self, env: &Env, Order { request, pad_for, .. }: &Order) -> Option<KeyId> {
        if pad_for.is_some() {
            return Some(KeyId::default());
        }
        Some(self.ledger.pairs.last_issued(request).max(self.last_elsewhere(env, request)?))
    }

    /// The like, but only for the IDs that other homes and copies may have given it.
    pub fn last_elsewhere(&self, env: &Env, request: &IssueRequest) -> Option<KeyId> {
        if env.config.revocations.since(&request.master, &request.slave, request.revoked) {
            return None;
        }
        let floor =
            env.config.moves.floor((&request.master, env.me()), (&request.slave, request.slave_node))?;
        Some(KeyId::before(floor.max(self.serials.rivals_ceiling)))
    }

    /// New IDs for a pair at this node, if it can have any.
    pub(super) fn number(&mut self, env: &Env, order: &Order) -> Option<Vec<KeyId>> {
        let (stock, count) = (order.request.stock_at(env.me()), order.request.count);
        let last = self.last_id(env, order).filter(|_| self.serials.has(count))?;
        let new = |_| KeyId::new(self.serials.take(), stock.source, stock.grade);
        let ids = Vec::from_iter((0..count).map(new));
        ids.iter().all(|id| *id > last && self.ledger.accounts.is_vacant(stock, *id)).then_some(ids)
    }

    /// Whether the pair's other orders have used the room that this one had.
    pub fn is_outdated(&self, env: &Env, Order { request, pad_for, .. }: &Order) -> bool {
        pad_for.is_none() && self.ledger.pairs.exceeds_quota(env, request)
    }

    /// With bound keys of its own stock.
    pub fn fill(&mut self, env: &mut Env, order: Order, ids: Vec<KeyId>) {
        let stock = order.request.stock_at(env.me());
        if let Some(number) = order.pad_for {
            let is_marked = |id: &KeyId| self.ledger.get(stock, *id).is_some_and(|it| it.stored.single_path);
            let single_path = ids.iter().any(is_marked);
            return self.keepers.on_filled(env.now, number, (stock, ids), single_path);
        }
        self.ledger.pairs.on_issuing(env, &order.request);
        let served = self.ledger.issue(env, &order.request, &ids);
        ids.iter().for_each(|id| self.ledger.accounts.tell_owner(env.now, stock, *id));
        self.events.push_back(StockEvent::Filled(order, ids, served));
    }

    pub(super) fn discard(&mut self, env: &mut Env, taken: impl IntoIterator<Item = Taken>) {
        for (stock, ids) in taken {
            ids.into_iter().for_each(|id| self.ledger.finish(env, stock, id, Ending::Unused));
        }
    }

    pub fn refuse(&mut self, order: &Order, refusal: Refusal) {
        match order.pad_for {
            Some(number) => self.keepers.on_refused(number, refusal),
            None => {
                self.abandon(order);
                self.events.push_back(StockEvent::Refused(order.id, order.wait, refusal));
            }
        }
    }

    pub fn put_back(&mut self, order: Order) {
        self.abandon(&order);
        self.events.push_back(StockEvent::Outdated(order));
    }

    fn abandon(&mut self, order: &Order) {
        if let Some(call) = order.request.call() {
            self.ledger.retries.abandon(call);
        }
    }
}

/// For the steps that may ship key.
pub(super) struct Context<'a> {
    pub env: &'a mut Env,
    pub carrier: &'a mut Carrier,
    pub common: &'a mut Common,
}
