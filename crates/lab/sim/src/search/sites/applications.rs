//! Applications that call their home or their recovery node at random, lose replies and retry. Every answer is judged.

use foldhash::HashMap;
use keybraid_check::{Digest, Issued, ViolationKind};
use keybraid_core::{
    CollectRequest, Denied, IssueRequest, KeyId, MILLISECOND, Micros, NodeId, RequestId, RetryToken, SECOND,
    Served,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::Loss;
use crate::agenda::Agenda;
use crate::lab::Lab;
use crate::search::coverage::{Coverage, Reached};
use crate::search::draw::Habits;
use crate::world::{Answer, Delivery, Request};

/// A site that is paused may still answer afterwards, on a closed connection.
const HANG_UP_AFTER: Micros = 400 * MILLISECOND;
const RETRY_WITHIN: Micros = 100 * MILLISECOND;

#[derive(Clone, Copy)]
enum Step {
    Begin {
        pair: usize,
    },
    /// Its master asks until it has keys, and then its slave.
    Call {
        order: usize,
    },
    HangUp(RequestId),
}

#[derive(Default)]
struct Order {
    pair: usize,
    token: Option<RetryToken>,
    /// Those of a reply that its master failed to read.
    promised: Vec<KeyId>,
    ids: Vec<KeyId>,
    acknowledged_at: Micros,
    is_unread: bool,
    is_collected: bool,
}

pub(super) struct Applications {
    pairs: Vec<(Habits, [Option<NodeId>; 2])>,
    site: NodeId,
    orders: Vec<Order>,
    calls: HashMap<RequestId, (usize, NodeId)>,
    steps: Agenda<Step>,
    healed_at: Micros,
    pub keys: u64,
    pub coverage: Coverage,
    rng: ChaCha8Rng,
}

impl Applications {
    pub fn new(
        pairs: Vec<Habits>,
        loss: &Loss,
        healed_at: Micros,
        coverage: Coverage,
        rng: ChaCha8Rng,
    ) -> Self {
        let (mut steps, (orders, calls, keys)) = (Agenda::new(), Default::default());
        pairs.iter().enumerate().for_each(|(pair, habits)| steps.add(habits.starts_at, Step::Begin { pair }));
        let pairs = pairs.into_iter().zip(loss.recovery.clone()).collect();
        Self { pairs, site: loss.site, orders, calls, steps, healed_at, keys, coverage, rng }
    }

    pub fn next_at(&self) -> Micros {
        self.steps.next_at()
    }

    /// Names a master that has had no keys since then.
    pub fn unmet_need(&self, since: Micros) -> Option<String> {
        (0..self.pairs.len())
            .find(|pair| !self.has_had_keys(*pair, since))
            .map(|pair| format!("pair {pair} gets no keys"))
    }

    pub fn uncollected(&self) -> Option<String> {
        let order = self.orders.iter().find(|order| !order.ids.is_empty() && !order.is_collected)?;
        Some(format!("pair {} cannot collect {}", order.pair, order.ids[0]))
    }

    /// A source issues for up to 3 s after its destination has failed.
    fn has_had_keys(&self, pair: usize, since: Micros) -> bool {
        self.orders.iter().any(|order| order.pair == pair && order.acknowledged_at > since + 3 * SECOND)
    }

    pub fn act(&mut self, lab: &mut Lab) {
        match self.steps.take_due(lab.world.now()) {
            Some((_, Step::Begin { pair })) if !self.has_had_keys(pair, self.healed_at) => {
                let token = self.pairs[pair].0.sends_idempotency_key.then(|| self.rng.random());
                self.orders.push(Order { pair, token, ..Order::default() });
                self.call(self.orders.len() - 1, lab);
            }
            Some((_, Step::Call { order })) => self.call(order, lab),
            Some((_, Step::HangUp(call))) => {
                lab.world.hang_up(call);
                self.answered(call, None, lab);
            }
            Some((_, Step::Begin { .. })) | None => {}
        }
    }

    fn call(&mut self, index: usize, lab: &mut Lab) {
        let (now, order) = (lab.world.now(), &self.orders[index]);
        let (Habits { node, request, flakiness, .. }, recovery) = self.pairs[order.pair].clone();
        let (home, recovery, request) = match order.ids.clone() {
            ids if ids.is_empty() => {
                (node, recovery[0], Request::Issue(IssueRequest { retry: order.token, ..request }))
            }
            ids => {
                let IssueRequest { master, slave, slave_node, .. } = request;
                let request = CollectRequest { master, slave, ids, retry: order.token, ..Default::default() };
                (slave_node, recovery[1], Request::Collect(request))
            }
        };
        let node = recovery.filter(|_| self.rng.random()).unwrap_or(home);
        let is_lost = now < self.healed_at && order.promised.is_empty() && self.rng.random_bool(flakiness);
        let call = lab.world.call(node, request, if is_lost { Delivery::Unread } else { Delivery::Whole });
        self.calls.insert(call, (index, node));
        self.steps.add(now + HANG_UP_AFTER, Step::HangUp(call));
    }

    /// The node has written this reply, and its application will not read it.
    pub fn on_lost(&mut self, call: RequestId, served: &Served, lab: &mut Lab) {
        let Some((index, _)) = self.calls.remove(&call) else { return };
        let order = &mut self.orders[index];
        order.is_unread = !order.ids.is_empty();
        if order.ids.is_empty() && order.token.is_some() {
            order.promised = served.keys.iter().map(|(id, _)| *id).collect();
        }
        let within = if order.is_unread || order.token.is_some() { 2 * SECOND } else { RETRY_WITHIN };
        self.later(lab, within, Step::Call { order: index });
    }

    pub fn answered(&mut self, call: RequestId, answer: Answer, lab: &mut Lab) {
        let Some((index, node)) = self.calls.remove(&call) else { return };
        let Order { pair, ref ids, .. } = self.orders[index];
        match answer {
            None | Some(Err(Denied::Refused(_))) => {
                self.later(lab, RETRY_WITHIN, Step::Call { order: index })
            }
            Some(Err(denied)) => lab.fail(
                ViolationKind::NeverCollected,
                format!("pair {pair} got {denied:?} at node {} for {ids:?}", node.0),
            ),
            Some(Ok(served)) if ids.is_empty() => self.acknowledged(index, node, &served, lab),
            Some(Ok(served)) => self.collected(index, node, &served, lab),
        }
    }

    fn acknowledged(&mut self, index: usize, node: NodeId, served: &Served, lab: &mut Lab) {
        let (order, at_s) = (&mut self.orders[index], lab.now_s());
        let (pair, (habits @ Habits { request, .. }, recovery)) = (order.pair, &self.pairs[order.pair]);
        (order.ids, order.acknowledged_at) =
            (served.keys.iter().map(|(id, _)| *id).collect(), lab.world.now());
        for (id, key) in &served.keys {
            lab.safety.issued(Issued {
                at_s,
                pair: pair as u32,
                id: *id,
                digest: Digest::of(key.expose()),
                key_bytes: request.key_bytes,
                ends: lab.safety.ends_of(*id, (habits.node, request.slave_node), *recovery),
                single_path: served.single_path,
                shielded: false,
                retry: false,
            });
        }
        let promised = std::mem::take(&mut order.promised);
        if !promised.is_empty() && promised != order.ids {
            lab.fail(
                ViolationKind::KeyMismatch,
                format!("pair {pair}'s retry got {} for {}", order.ids[0], promised[0]),
            );
        }
        self.coverage.add_if(node != habits.node, Reached::ServedAtRecoveryNode);
        self.coverage.add_if(
            order.ids[0].origin().is_some_and(|(source, _)| source != node),
            Reached::RetriedAtRecoveryNode,
        );
        self.keys += served.keys.len() as u64;
        let Habits { dawdle, gap, .. } = *habits;
        self.later(lab, dawdle, Step::Call { order: index });
        self.later(lab, gap, Step::Begin { pair });
    }

    fn collected(&mut self, index: usize, node: NodeId, served: &Served, lab: &mut Lab) {
        let order = &mut self.orders[index];
        order.is_collected = true;
        lab.collected(order.pair as u32, served);
        if order.is_unread && order.token.is_none() && !served.possible_repeat {
            lab.fail(
                ViolationKind::RepeatedKey,
                format!("{} was handed over again with no mark", order.ids[0]),
            );
        }
        let was_within = self.pairs[order.pair].1.iter().all(Option::is_some)
            && order.ids[0].origin().is_some_and(|(source, _)| source == self.site);
        self.coverage.add_if(
            was_within && node != self.site && lab.world.node(self.site).is_none(),
            Reached::UnwrappedAtRecoveryNode,
        );
    }

    fn later(&mut self, lab: &Lab, within: Micros, step: Step) {
        self.steps.add(lab.world.now() + self.rng.random_range(0..=within), step);
    }
}
