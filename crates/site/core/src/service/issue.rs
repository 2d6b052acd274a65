//! `enc_keys`: checks retries, quota and rate, and then orders the keys from the stocks.

use std::collections::VecDeque;

use super::caps::Caps;
use super::deferred::Deferred;
use super::replies::Replies;
use crate::env::{Env, REQUEST_DEADLINE};
use crate::journal::Pending;
use crate::planted::{self, Bug};
use crate::stock::{Order, Quota, Replay, StockEvent, Stocks};
use crate::{Denied, IssueRequest, KeyId, Micros, Output, Refusal, RequestId};

#[derive(Default)]
pub(crate) struct Masters {
    arrived: Vec<Order>,
    deferred: Deferred<Order>,
    replies: Replies,
    /// Retries that could be answered, once a commit that began after they came has ended.
    retries: Vec<(Pending, Order)>,
    /// The orders that would have needed shares or memos but for the partner, until it has stored their keys.
    covered: VecDeque<(Pending, Order, Vec<KeyId>)>,
    pub caps: Caps,
}

impl Masters {
    pub fn submit(&mut self, now: Micros, id: RequestId, request: IssueRequest) {
        let deadline = now + REQUEST_DEADLINE.saturating_sub(request.waited);
        self.arrived.push(Order { id, request, arrived: now, deadline, share_of: None });
    }

    pub fn advance(&mut self, env: &mut Env, stocks: &mut Stocks) {
        self.review_cover(env, stocks);
        for (id, served) in self.replies.take_ready(env, stocks, false) {
            env.counters.keys_issued += served.keys.len() as u64;
            env.counters.single_path_keys += if served.single_path { served.keys.len() as u64 } else { 0 };
            env.out.push(Output::Reply(id, Ok(served)));
        }
        let is_due = |(commit, order): &mut (Pending, Order)| {
            env.journal.is_done(commit) || env.reached(order.deadline)
        };
        for (commit, order) in Vec::from_iter(self.retries.extract_if(.., is_due)) {
            match env.journal.is_done(&commit) {
                true => self.consider(env, stocks, order, true),
                false => env.refuse(order.id, Refusal::Overloaded),
            }
        }
        let mut arrived = std::mem::take(&mut self.arrived);
        for order in self.deferred.take_due(env).into_iter().chain(arrived.drain(..)) {
            self.consider(env, stocks, order, false);
            self.answer(env, stocks);
        }
        self.arrived = arrived;
        self.caps.store(env);
    }

    pub fn stop(self, env: &mut Env, stocks: &mut Stocks) {
        self.replies.withdraw(env, stocks);
    }

    /// Answers the orders that the stocks have filled or refused.
    pub fn answer(&mut self, env: &mut Env, stocks: &mut Stocks) {
        for event in stocks.take_events() {
            match event {
                StockEvent::Filled(order, ids, served) => {
                    let (due, request) = ((order.id, order.deadline), &order.request);
                    if !env.tenure.is_alone() && (request.retry.is_some() || request.slave_node == env.me()) {
                        self.covered.push_back((served.hold(()), order, ids.clone()));
                    }
                    self.replies.hold(env, due, ids, served)
                }
                StockEvent::Refused(id, refusal) => env.refuse(id, refusal),
                StockEvent::Outdated(order) => self.start_again(env, order),
            }
        }
    }

    /// A commit that was under way as this machine became alone ends with only its own disk.
    fn review_cover(&mut self, env: &mut Env, stocks: &mut Stocks) {
        while let Some((_, order, ids)) =
            self.covered.pop_front_if(|(commit, ..)| env.tenure.is_alone() || env.journal.is_done(commit))
        {
            if env.tenure.is_alone()
                && stocks.on_cover_lost(env, &order.request, &ids)
                && self.replies.cancel(order.id)
            {
                self.start_again(env, order);
            }
        }
    }

    fn start_again(&mut self, env: &mut Env, mut order: Order) {
        // It has been counted against its cap already.
        order.request.max_bits_per_s = None;
        self.defer(env, order, Refusal::Overloaded)
    }

    fn consider(&mut self, env: &mut Env, stocks: &mut Stocks, mut order: Order, has_committed: bool) {
        order.request.refuse_single_path |= env.blind.must_spare_slave(&order.request);
        let request = &order.request;
        // The machine that admitted the caller has yet to hear of it.
        if env.config.revocations.since(&request.master, &request.slave, request.revoked) {
            return env.refuse(order.id, Refusal::CatchingUp);
        }
        match stocks.replay(env, request) {
            Replay::New => {}
            Replay::Unsettled => return self.defer(env, order, Refusal::Overloaded),
            Replay::Lost => return self.defer(env, order, Refusal::CatchingUp),
            Replay::Same(_) | Replay::Gone if !has_committed && !planted::has(Bug::ReplyUnconfirmed) => {
                env.wake_at(order.deadline);
                return self.retries.push((env.journal.once_durable(()), order));
            }
            Replay::Same(served) => {
                stocks.common.ledger.on_seen(request);
                return env.out.push(Output::Reply(order.id, Ok(served)));
            }
            Replay::Gone => return env.out.push(Output::Reply(order.id, Err(Denied::NotFound))),
        }
        if env.journal.is_stalled(env.now) {
            return self.deferred.await_disk(env, (order.id, order.deadline), order);
        }
        let floor = env.config.moves.floor((&request.master, env.me()), (&request.slave, request.slave_node));
        let Some(floor) = floor else { return env.refuse(order.id, Refusal::CatchingUp) };
        if stocks.common.serials.is_leased_below(floor) {
            return self.defer(env, order, Refusal::CatchingUp);
        }
        match stocks.check_quota(env, &order) {
            Quota::HasRoom => {}
            Quota::Recounting => return self.defer(env, order, Refusal::Overloaded),
            Quota::Unanswered => return env.refuse(order.id, Refusal::PeerUnreachable),
            Quota::Full => return env.refuse(order.id, Refusal::Quota),
        }
        if request.slave_node == env.me() && !stocks.common.serials.has(request.count) {
            return match stocks.common.serials.is_lease_overdue(env.now) {
                true => env.refuse(order.id, Refusal::CatchingUp),
                false => self.defer(env, order, Refusal::CatchingUp),
            };
        }
        if request.slave_node == env.me()
            && self.caps.has_room(env.now, request)
            && !env.tenure.confirm_since(order.arrived)
        {
            return match env.tenure.may_grant() {
                true => self.defer(env, order, Refusal::CatchingUp),
                false => env.refuse(order.id, Refusal::CatchingUp),
            };
        }
        if !self.caps.admit(env, request) {
            return env.refuse(order.id, Refusal::RateLimit);
        }
        if request.slave_node == env.me() {
            stocks.common.ledger.on_servable(env, request);
            if stocks.common.ledger.is_held_up(env, request) {
                return self.start_again(env, order);
            }
        }
        stocks.order(env, order);
    }

    fn defer(&mut self, env: &mut Env, order: Order, refusal: Refusal) {
        self.deferred.push(env, (order.id, order.deadline), order, refusal);
    }
}
