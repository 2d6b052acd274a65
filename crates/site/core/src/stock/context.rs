//! What a stock can reach beyond its own state.

use std::collections::VecDeque;

use super::forwarding::Seeker;
use super::keepers::{Keepers, Taken};
use super::ledger::{Ending, Ledger};
use super::memos::Queues;
use super::order::Order;
use super::regulars::Regulars;
use crate::carrier::Carrier;
use crate::env::Env;
use crate::journal::Pending;
use crate::serials::Serials;
use crate::waiting::Wait;
use crate::wire::Memo;
use crate::{KeyId, Refusal, RequestId, Served, WaitingFor};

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
    pub(super) keepers: Keepers,
    pub(super) queues: Queues,
    pub(super) regulars: Regulars,
    pub events: VecDeque<StockEvent>,
}

impl Common {
    /// The ID that the pair's next must come after, wherever the two have lived. `None` if a move or a
    /// revocation forbids any.
    pub fn last_id(&self, env: &Env, Order { request, share_of, .. }: &Order) -> Option<KeyId> {
        if share_of.is_some() {
            return Some(KeyId::default());
        }
        let moves = &env.config.moves;
        if env.config.revocations.since(&request.master, &request.slave, request.revoked) {
            return None;
        }
        let mut floor = moves.floor((&request.master, env.me()), (&request.slave, request.slave_node))?;
        floor = floor.max(self.serials.rivals_ceiling);
        Some(self.ledger.pairs.last_issued(request).max(KeyId::before(floor)))
    }

    /// New IDs for a pair at this node, if it can have any.
    pub(super) fn number(&mut self, env: &Env, order: &Order) -> Option<Vec<KeyId>> {
        let (stock, count) = (order.request.stock_at(env.me()), order.request.count);
        let last = self.last_id(env, order).filter(|_| self.serials.has(count))?;
        let new = |_| KeyId::new(self.serials.take(), stock.source, stock.grade);
        let ids = Vec::from_iter((0..count).map(new));
        ids.iter().all(|id| *id > last && self.ledger.is_vacant(stock, *id)).then_some(ids)
    }

    /// Whether the pair's other orders have used the room that this one had, or its call has turned out to have keys,
    /// or its slave to be blind.
    pub fn is_outdated(&self, env: &Env, Order { request, share_of, .. }: &Order) -> bool {
        let ledger = &self.ledger;
        let may_have_keys = || ledger.recalled(env, request).is_some() || ledger.is_held_up(env, request);
        share_of.is_none()
            && (ledger.pairs.exceeds_quota(env, request)
                || may_have_keys()
                || env.blind.must_spare_slave(request))
    }

    /// With bound keys of its own stock.
    pub fn fill(&mut self, env: &mut Env, mut order: Order, ids: Vec<KeyId>) {
        let (stock, call) = (order.request.stock_at(env.me()), order.request.call());
        if let Some(number) = order.share_of {
            let is_marked = |id: &KeyId| self.ledger.get(stock, *id).is_some_and(|it| it.stored.single_path);
            let single_path = ids.iter().any(is_marked);
            return self.keepers.on_filled(env.now, number, (stock, ids), single_path);
        }
        let needs_memos = call.is_some() && env.tenure.is_alone() && stock.destination != stock.source;
        if needs_memos {
            ids.iter()
                .for_each(|&id| self.ledger.send_memo(stock, id, Memo { id, call, shares: 0, mask: None }));
        }
        match needs_memos || self.queues.has_any_of(&order.request) {
            true => {
                order.wait.go_on(&mut env.counters.waits, env.now, WaitingFor::Answer);
                self.queues.push(order, ids.clone(), vec![(stock, ids)], None)
            }
            false => self.issue(env, order, ids),
        }
    }

    pub(super) fn issue(&mut self, env: &mut Env, order: Order, ids: Vec<KeyId>) {
        let served = self.ledger.issue(env, &order.request, &ids);
        ids.iter().for_each(|id| self.ledger.tell_owner(env.now, order.request.stock_at(env.me()), *id));
        self.events.push_back(StockEvent::Filled(order, ids, served));
    }

    pub(super) fn discard(&mut self, env: &mut Env, taken: impl IntoIterator<Item = Taken>) {
        for (stock, ids) in taken {
            ids.into_iter().for_each(|id| self.ledger.finish(env, stock, id, Ending::Unused));
        }
    }

    pub fn refuse(&mut self, order: &Order, refusal: Refusal) {
        match order.share_of {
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
