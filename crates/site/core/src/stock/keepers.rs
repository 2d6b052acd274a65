//! Gives a key between two applications of a lone machine a life beyond its disk.
//!
//! The key is the XOR of two **shares**. Each is an ordinary key of the same grade, from the stock with one neighbour,
//! its **keeper**. So a lost disk gets the shares back as it does any key, and neither keeper has the key itself.
//! If only one neighbour can keep a share, that share is the key, which is then marked as having taken one path.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::order::Order;
use crate::env::Env;
use crate::wire::StockId;
use crate::{Grade, IssueRequest, KeyId, MILLISECOND, Micros, NodeId, Refusal, SECOND};

pub(super) const SHARES: usize = 2;
/// Another neighbour is asked each time that this long has passed with a share lacking.
const ASK_ANOTHER_AFTER: Micros = 40 * MILLISECOND;
/// A call keeps this long to have one share's memo stored, and its key collected.
const LEFT_FOR_ONE_SHARE: Micros = 80 * MILLISECOND;
/// Shares that were held up together arrive within this long.
const LEAST_WAIT: Micros = 20 * MILLISECOND;
const SHUNNED_FOR: Micros = 3 * SECOND;

/// Unissued keys of one stock, as many as their order is for.
pub(super) type Taken = (StockId, Vec<KeyId>);

struct Gathering {
    order: Order,
    /// The best is last.
    unasked: Vec<StockId>,
    unanswered: usize,
    asked_at: Micros,
    shares: Vec<Taken>,
    last_came_at: Micros,
    refusal: Option<Refusal>,
}

pub(super) enum Step {
    /// Order a share.
    Ask(Order),
    Gathered(Order, Vec<Taken>),
    /// With the shares that are of no use.
    Refused(Order, Refusal, Vec<Taken>),
}

#[derive(Default)]
pub(super) struct Keepers {
    orders: BTreeMap<u64, Gathering>,
    next_number: u64,
    /// Until when each is asked last, since it was slow to store a memo.
    shunned: BTreeMap<NodeId, Micros>,
}

/// The stocks in which this node may have shares of that grade.
pub(super) fn stocks(env: &Env, grade: Grade) -> Vec<StockId> {
    let neighbours = env.config.topology.neighbours(env.me()).iter();
    neighbours.map(|&(destination, _)| StockId { source: env.me(), destination, grade }).collect()
}

impl Keepers {
    /// The best is last.
    pub fn ranked(&self, env: &Env, grade: Grade) -> Vec<StockId> {
        let (topology, mut stocks) = (&env.config.topology, stocks(env, grade));
        stocks.sort_by_key(|&StockId { source, destination, .. }| {
            let is_shunned = self.shunned.get(&destination).is_some_and(|until| env.now < *until);
            let rate = topology.link_index(source, destination).map(|it| topology.links()[it].bytes_per_s);
            (!is_shunned, !topology.is_drained(destination), rate, Reverse(destination))
        });
        stocks
    }

    pub fn gather(&mut self, env: &Env, order: Order) {
        let unasked = self.ranked(env, order.request.grade);
        let (unanswered, asked_at, shares, last_came_at, refusal) = Default::default();
        let gathering = Gathering { order, unasked, unanswered, asked_at, shares, last_came_at, refusal };
        self.orders.insert(self.next_number, gathering);
        self.next_number += 1;
    }

    pub fn shun(&mut self, now: Micros, keeper: NodeId) {
        self.shunned.insert(keeper, now + SHUNNED_FOR);
    }

    /// Gives the share back if it is not needed.
    pub fn on_filled(&mut self, now: Micros, number: u64, share: Taken) -> Option<Taken> {
        let Some(it) = self.orders.get_mut(&number).filter(|it| it.shares.len() < SHARES) else {
            return Some(share);
        };
        (it.unanswered, it.last_came_at) = (it.unanswered - 1, now);
        it.shares.push(share);
        None
    }

    pub fn on_refused(&mut self, number: u64, refusal: Refusal) {
        if let Some(it) = self.orders.get_mut(&number) {
            it.unanswered -= 1;
            // The pair's own node answers, whatever its neighbours do.
            it.refusal = Some(refusal).filter(|it| *it != Refusal::PeerUnreachable).or(it.refusal);
        }
    }

    pub fn advance(&mut self, env: &mut Env) -> Vec<Step> {
        let mut steps = Vec::new();
        let is_over = |number: &u64, it: &mut Gathering| {
            it.ask(env, *number, &mut steps);
            it.is_over(env)
        };
        for (_, it) in Vec::from_iter(self.orders.extract_if(.., is_over)) {
            steps.push(match it.shares.len() >= least_shares(&it.order.request) {
                true => Step::Gathered(it.order, it.shares),
                false => Step::Refused(it.order, it.refusal.unwrap_or(Refusal::Shortage), it.shares),
            });
        }
        steps
    }

    /// Ends the run. Returns the shares that it had taken.
    pub fn stop(&mut self) -> Vec<Taken> {
        std::mem::take(&mut self.orders).into_values().flat_map(|it| it.shares).collect()
    }
}

fn least_shares(request: &IssueRequest) -> usize {
    if request.refuse_single_path || request.grade.shielded { SHARES } else { 1 }
}

impl Gathering {
    fn can_succeed(&self) -> bool {
        self.shares.len() + self.unanswered + self.unasked.len() >= least_shares(&self.order.request)
    }

    fn ask(&mut self, env: &mut Env, number: u64, steps: &mut Vec<Step>) {
        while self.shares.len() < SHARES
            && self.can_succeed()
            && env.now < self.order.deadline
            && let Some(keeper) = self.unasked.last()
            && (self.shares.len() + self.unanswered < SHARES
                || env.reached(self.asked_at + ASK_ANOTHER_AFTER))
        {
            let request =
                IssueRequest { slave_node: keeper.destination, retry: None, ..self.order.request.clone() };
            steps.push(Step::Ask(Order { request, share_of: Some(number), ..self.order }));
            self.unasked.pop();
            (self.unanswered, self.asked_at) = (self.unanswered + 1, env.now);
        }
    }

    fn is_over(&self, env: &mut Env) -> bool {
        let Order { deadline, ref request, .. } = self.order;
        let patience_ends = deadline.saturating_sub(LEFT_FOR_ONE_SHARE).max(self.last_came_at + LEAST_WAIT);
        self.shares.len() == SHARES
            || self.unanswered == 0
            || !self.can_succeed()
            || self.shares.len() >= least_shares(request) && env.reached(patience_ends)
            || env.reached(deadline)
    }
}
