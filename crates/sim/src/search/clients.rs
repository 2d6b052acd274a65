//! The search's applications. They dawdle, lose replies, retry, repeat themselves and pry, and they
//! judge each answer by what was promised.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use keybraid_check::ViolationKind as Kind;
use keybraid_core::{
    CollectRequest, Denied, IssueRequest, KeyId, MILLISECOND, Micros, NodeId, Refusal, RequestId, RetryToken,
    SECOND, Served,
};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::coverage::{Coverage, Reached};
use super::draw::{Habits, Trial, pick};
use super::quota::QuotaRecord;
use super::record::FaultRecord;
use crate::agenda::Agenda;
use crate::lab::Lab;
use crate::world::{Answer, Delivery, Fault, Notice, Request};

/// A node that is neither paused nor on a slow disk answers every call within this long.
const ANSWER_LIMIT: Micros = 200 * MILLISECOND;
/// Retries under one `Idempotency-Key` are exact for at least this long after collection, unless
/// the node restarts: a collected key is kept only in memory.
const RETRY_WINDOW: Micros = 2 * SECOND;
/// A master's node may hand out keys for this long after the slave's node has silently failed.
const UNNOTICED_FAILURE: Micros = 3 * SECOND;
/// Longer records are reserves, which would take too long to look through.
const MAX_KEY_RECORD_BYTES: usize = 1200;
const MAX_ISSUE_ATTEMPTS: u32 = 4;
/// Each pair must finish this many rekeys that it began after the last fault.
const REKEYS_AS_PROOF: u32 = 2;

pub(super) struct Clients {
    pairs: Vec<Habits>,
    rekeys_since_healed: Vec<u32>,
    orders: Vec<Order>,
    timers: Agenda<Timer>,
    calls: HashMap<RequestId, Call>,
    faults: FaultRecord,
    quotas: QuotaRecord,
    /// For each pair, whether its usual request was last answered with `quota`.
    at_quota: Vec<bool>,
    /// When each node may be slow to answer.
    stalls: Vec<(NodeId, Micros, Micros)>,
    healed_at: Micros,
    slowness: u64,
    key_lifetime: Micros,
    rng: ChaCha8Rng,
    pub keys: u64,
}

/// One `enc_keys` and all that follows from it.
#[derive(Clone, Default)]
struct Order {
    pair: usize,
    is_unusual: bool,
    /// The `Idempotency-Key` of `enc_keys`. That of `dec_keys` is made from it.
    token: Option<RetryToken>,
    attempts: u32,
    asked_at: Micros,
    acknowledged_at: Micros,
    ids: Vec<KeyId>,
    /// When the slave first made a call whose reply it then failed to read.
    unread_at: Option<Micros>,
    /// When the slave made the call that got it the keys.
    collected_at: Option<Micros>,
    /// The start of the first key, if it is too long to turn up by chance.
    sample: Option<[u8; 8]>,
    /// The slave has the keys, or has rightly been told that they are gone.
    closed: bool,
}

impl Order {
    fn request<'a>(&self, habits: &'a Habits) -> &'a IssueRequest {
        if self.is_unusual { &habits.other_request } else { &habits.request }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Issue,
    Collect,
    /// The slave asks again for keys that it has.
    Repeat,
    /// Another pair's slave asks for them.
    Pry,
}

enum Timer {
    NewOrder { pair: usize },
    Take(Step, usize),
    Overdue(RequestId),
}

#[derive(Clone, Copy)]
struct Call {
    step: Step,
    order: usize,
    node: NodeId,
    made_at: Micros,
}

impl Clients {
    pub fn new(trial: &Trial) -> Self {
        let mut timers = Agenda::new();
        trial
            .pairs
            .iter()
            .enumerate()
            .for_each(|(pair, habits)| timers.add(habits.starts_at, Timer::NewOrder { pair }));
        let stalls = trial.faults.iter().filter_map(|planned| match planned.fault {
            Fault::Pause(node) => Some((node, planned.at, planned.over_by())),
            Fault::SlowDisk { node, sync_time } => Some((node, planned.at, planned.over_by() + sync_time)),
            _ => None,
        });
        Self {
            pairs: trial.pairs.clone(),
            rekeys_since_healed: vec![0; trial.pairs.len()],
            orders: Vec::new(),
            timers,
            calls: HashMap::default(),
            faults: FaultRecord::default(),
            quotas: QuotaRecord::new(trial),
            at_quota: vec![false; trial.pairs.len()],
            stalls: stalls.collect(),
            healed_at: trial.healed_at,
            slowness: trial.slowness,
            key_lifetime: trial.limits.key_lifetime_s * SECOND,
            rng: trial.rng.clone(),
            keys: 0,
        }
    }

    pub fn next_at(&self) -> Micros {
        self.timers.next_at()
    }

    pub fn note(&mut self, now: Micros, notice: &Notice) {
        match notice {
            Notice::Began(fault) => self.faults.add(now, fault),
            Notice::Started(node) => self.faults.started(now, *node),
            _ => {}
        }
    }

    /// Judges and counts a reply as the node wrote it, whether or not the application reads it.
    pub fn replied(&mut self, id: RequestId, reply: &Result<Served, Denied>, lab: &mut Lab) {
        let Some(call) = self.calls.get(&id) else { return };
        let (now, order @ &Order { pair, .. }) = (lab.world.now(), &self.orders[call.order]);
        if call.step != Step::Issue {
            return;
        }
        self.quotas.replied(now, (pair, call.order), reply);
        let at_quota = matches!(reply, Err(Denied::Refused(Refusal::Quota)));
        if !order.is_unusual {
            self.at_quota[pair] = at_quota;
        }
        if at_quota {
            let held = self.quotas.uncollected(now, pair, &self.faults);
            let wanted = order.request(&self.pairs[pair]).count;
            if self.quotas.has_room(held, wanted) {
                let detail = format!("pair {pair} was refused {wanted} keys with at most {held} uncollected");
                lab.fail(Kind::FalseQuota, detail);
            }
        }
    }

    /// The pairs that have yet to get keys again and are held back by a quota that is rightly full,
    /// each with the time by which it will have room.
    pub fn held_by_quota(&self, now: Micros) -> BTreeMap<usize, Micros> {
        let refused = (0..self.pairs.len()).filter(|pair| self.needs_proof(*pair) && self.at_quota[*pair]);
        let room_at =
            |pair: usize| self.quotas.room_at(now, pair, self.pairs[pair].request.count, &self.faults);
        refused.map(|pair| (pair, room_at(pair))).filter(|(_, at)| *at > now).collect()
    }

    /// What stands between the applications and a full recovery, if anything. Pairs that are
    /// `put_off` need not get new keys yet.
    pub fn unmet_need(&self, now: Micros, put_off: &BTreeMap<usize, Micros>) -> Option<String> {
        let mut waiting = self.orders.iter().filter(|order| !order.closed && !order.ids.is_empty());
        let owed = waiting.find(|order| self.excuse(order, now).is_none());
        let owed = owed.map(|order| format!("pair {} cannot collect {}", order.pair, order.ids[0]));
        let starved =
            (0..self.pairs.len()).find(|pair| self.needs_proof(*pair) && !put_off.contains_key(pair));
        owed.or_else(|| starved.map(|pair| format!("pair {pair} gets no keys")))
    }

    /// A collected key that is still on a disk, if any. One whose collection a crash may have
    /// undone rightly waits to expire.
    pub fn unerased_key(&self, lab: &Lab) -> Option<String> {
        let is_final = |order: &&Order| {
            order.collected_at.is_some_and(|at| !self.faults.killed_since(self.ends(order)[1], at))
        };
        let samples: HashMap<_, _> = self
            .orders
            .iter()
            .filter(is_final)
            .filter_map(|order| Some((order.sample?, order.ids[0])))
            .collect();
        let ends: BTreeSet<_> =
            self.pairs.iter().flat_map(|pair| [pair.node, pair.request.slave_node]).collect();
        ends.into_iter().find_map(|node| {
            let small = lab.world.disk(node).values().filter(|record| record.len() <= MAX_KEY_RECORD_BYTES);
            let held =
                small.flat_map(|record| record.expose().array_windows()).filter_map(|run| samples.get(run));
            Some(format!("node {} still stores {}, which was collected", node.0, held.min()?))
        })
    }

    /// Runs the timer that is due.
    pub fn act(&mut self, lab: &mut Lab) {
        let Some((now, timer)) = self.timers.take_due(lab.world.now()) else { return };
        match timer {
            Timer::NewOrder { pair } if now < self.healed_at || self.needs_proof(pair) => {
                let next = self.some_time(now, 2 * self.pairs[pair].gap);
                self.timers.add(next, Timer::NewOrder { pair });
                let habits = &self.pairs[pair];
                let token = habits.sends_idempotency_key.then(|| self.rng.random());
                if habits.asks_status {
                    lab.world.ask_status(habits.node, &habits.other_request);
                }
                let is_unusual = self.rng.random_ratio(1, 4);
                self.orders.push(Order { pair, is_unusual, token, asked_at: now, ..Order::default() });
                self.take(Step::Issue, self.orders.len() - 1, lab);
            }
            Timer::NewOrder { .. } => {}
            Timer::Take(step, order) => self.take(step, order, lab),
            Timer::Overdue(id) => {
                let Some(call) = self.calls.get(&id) else { return };
                let stalled =
                    |&(node, from, to): &_| node == call.node && from <= now && now <= to + ANSWER_LIMIT;
                if self.stalls.iter().any(stalled) {
                    self.timers.add(now + ANSWER_LIMIT, Timer::Overdue(id));
                } else {
                    let pair = self.orders[call.order].pair;
                    lab.fail(
                        Kind::Hang,
                        format!("node {} has not answered pair {pair}'s {:?}", call.node.0, call.step),
                    );
                }
            }
        }
    }

    pub fn answered(&mut self, id: RequestId, answer: Answer, lab: &mut Lab, coverage: &mut Coverage) {
        answer.iter().for_each(|reply| self.replied(id, reply, lab));
        let Some(call) = self.calls.remove(&id) else { return };
        coverage.answer(&answer);
        let (now, order) = (lab.world.now(), &self.orders[call.order]);
        if call.step == Step::Issue && answer.is_none() {
            self.quotas.left_in_doubt(now, (order.pair, call.order));
        }
        match (call.step, answer) {
            (Step::Issue, Some(Ok(served))) => self.acknowledged(call.order, &served, lab, coverage),
            (Step::Issue, _)
                if order.token.is_some() && order.attempts < MAX_ISSUE_ATTEMPTS && order.ids.is_empty() =>
            {
                self.later(now, 300 * MILLISECOND, Step::Issue, call.order);
            }
            (Step::Collect, Some(Ok(served))) => self.collected(call, &served, lab, coverage),
            (Step::Collect, Some(Err(denied @ (Denied::NotFound | Denied::WrongPair)))) => {
                match self.excuse(order, now) {
                    Some(case) => coverage.add(case),
                    None => lab.fail(
                        Kind::NeverCollected,
                        format!("pair {} got {denied:?} for {}", order.pair, order.ids[0]),
                    ),
                }
                self.quotas.finished(now, order.pair, &order.ids);
                self.orders[call.order].closed = true;
            }
            (Step::Collect, _) => self.later(now, 300 * MILLISECOND, Step::Collect, call.order),
            (Step::Repeat, Some(Ok(served))) => {
                lab.collected(order.pair as u32, &served);
                let in_doubt = order.collected_at.is_some_and(|at| self.faults.killed_since(call.node, at));
                if !(in_doubt && served.possible_repeat) {
                    let marked = if served.possible_repeat { "" } else { ", unmarked" };
                    lab.fail(
                        Kind::RepeatedKey,
                        format!("pair {} got {} a second time{marked}", order.pair, order.ids[0]),
                    );
                }
            }
            (Step::Repeat, Some(Err(Denied::NotFound))) => coverage.add(Reached::RepeatTurnedAway),
            (Step::Pry, Some(Ok(served))) => lab.collected(u32::MAX, &served),
            (Step::Pry, Some(Err(Denied::WrongPair))) => coverage.add(Reached::WrongSlaveTurnedAway),
            _ => {}
        }
    }

    fn take(&mut self, step: Step, index: usize, lab: &mut Lab) {
        let (now, order) = (lab.world.now(), &mut self.orders[index]);
        let habits @ &Habits { node, flakiness, .. } = &self.pairs[order.pair];
        let request = order.request(habits);
        let mut delivery = Delivery::Whole;
        if now < self.healed_at
            && matches!(step, Step::Issue | Step::Collect)
            && self.rng.random_bool(flakiness)
        {
            // Without an `Idempotency-Key`, a reply that was written whole is gone for good.
            delivery =
                if order.token.is_some() && self.rng.random() { Delivery::Unread } else { Delivery::Broken };
        }
        let (node, request) = if step == Step::Issue {
            order.attempts += 1;
            let request = IssueRequest { retry: order.token, ..request.clone() };
            if lab.world.node(node).is_some() {
                self.quotas.asked((order.pair, index), &request);
            }
            (node, Request::Issue(request))
        } else {
            if delivery == Delivery::Unread {
                order.unread_at.get_or_insert(now);
            }
            let slave = if step == Step::Pry { "stranger".into() } else { request.slave.clone() };
            let retry = order.token.filter(|_| step == Step::Collect).map(|_| order.ids[0].0.into_bytes());
            let collect =
                CollectRequest { master: request.master.clone(), slave, ids: order.ids.clone(), retry };
            (request.slave_node, Request::Collect(collect))
        };
        let id = lab.world.call(node, request, delivery);
        self.calls.insert(id, Call { step, order: index, node, made_at: now });
        self.timers.add(now + ANSWER_LIMIT, Timer::Overdue(id));
    }

    fn acknowledged(&mut self, mut index: usize, served: &Served, lab: &mut Lab, coverage: &mut Coverage) {
        let (now, order) = (lab.world.now(), &self.orders[index]);
        let habits @ &Habits { node, dawdle, .. } = &self.pairs[order.pair];
        let request = order.request(habits);
        lab.issued(order.pair as u32, node, request, served, order.attempts > 1);
        coverage.add_if(request.grade.shielded, Reached::ServedShielded);
        coverage.add_if(request.slave_node == node, Reached::ServedWithinOneNode);
        let mut ids: Vec<_> = served.keys.iter().map(|(id, _)| *id).collect();
        if let Some(first) = order.ids.first() {
            if ids.contains(first) {
                return coverage.add(Reached::RetryGotSameKeys);
            }
            let may_forget = self.faults.killed_since(node, order.asked_at)
                || now - order.asked_at + self.faults.clock_error(self.ends(order)) >= RETRY_WINDOW;
            if !may_forget {
                lab.fail(Kind::KeyMismatch, format!("pair {}'s retry did not get {first} again", order.pair));
            }
            self.orders.push(Order { pair: order.pair, asked_at: order.asked_at, ..Order::default() });
            index = self.orders.len() - 1;
        }
        self.keys += ids.len() as u64;
        self.orders[index].acknowledged_at = now;

        let dawdle = if now < self.healed_at { dawdle } else { 0 };
        if ids.len() > 1 && self.rng.random_ratio(1, 4) {
            let rest = ids.split_off(self.rng.random_range(1..ids.len()));
            self.orders.push(Order { ids: rest, ..self.orders[index].clone() });
            self.later(now, dawdle, Step::Collect, self.orders.len() - 1);
        }
        self.orders[index].ids = ids;
        self.later(now, dawdle, Step::Collect, index);
        if self.rng.random_ratio(1, 8) {
            self.later(now, dawdle / 2, Step::Pry, index);
        }
        if self.orders[index].token.is_some() && self.rng.random_ratio(1, 4) {
            self.later(now, SECOND, Step::Issue, index);
        }
    }

    fn collected(&mut self, call: Call, served: &Served, lab: &mut Lab, coverage: &mut Coverage) {
        let (now, order) = (lab.world.now(), &self.orders[call.order]);
        lab.collected(order.pair as u32, served);
        self.quotas.finished(now, order.pair, &order.ids);
        if !served.keys.iter().map(|(id, _)| id).eq(&order.ids) {
            lab.fail(Kind::KeyMismatch, format!("pair {} did not get the keys that it named", order.pair));
        }
        let [master_node, slave_node] = self.ends(order);
        coverage.add_if(lab.world.node(master_node).is_none(), Reached::CollectedWhileMasterNodeDown);
        coverage.add_if(
            self.faults.killed_since(slave_node, order.acknowledged_at),
            Reached::CollectedAfterSlaveNodeRestarted,
        );
        let lost = self.faults.lost_write(slave_node, order.acknowledged_at, order.asked_at);
        coverage.add_if(lost, Reached::CollectedAfterSlaveNodeLostIt);
        self.rekeys_since_healed[order.pair] += u32::from(order.asked_at >= self.healed_at);

        let order = &mut self.orders[call.order];
        (order.closed, order.collected_at) = (true, Some(call.made_at));
        order.sample = served.keys.first().and_then(|(_, key)| key.expose().first_chunk().copied());
        if self.rng.random_ratio(1, 4) {
            let within = pick(&mut self.rng, &[0, 100 * MILLISECOND, 2 * SECOND]);
            self.later(now, within, Step::Repeat, call.order);
        }
    }

    /// Why an acknowledged key may never be collected, if there is a reason.
    fn excuse(&self, order: &Order, now: Micros) -> Option<Reached> {
        let ends @ [_, slave_node] = self.ends(order);
        let clock_error = self.faults.clock_error(ends);
        // A reply that the node wrote whole was a collection, and only a prompt retry gets it again.
        let handed_over = order.unread_at.is_some_and(|at| {
            now - at + clock_error >= RETRY_WINDOW || self.faults.killed_since(slave_node, at)
        });
        let since = order.asked_at.saturating_sub(UNNOTICED_FAILURE);
        if ends.iter().all(|end| self.faults.lost_write(*end, since, order.acknowledged_at)) {
            Some(Reached::KeyLostWithBothDisks)
        } else if handed_over {
            Some(Reached::RepeatTurnedAway)
        } else {
            (now - order.asked_at + clock_error >= self.key_lifetime).then_some(Reached::KeyExpired)
        }
    }

    fn ends(&self, order: &Order) -> [NodeId; 2] {
        [self.pairs[order.pair].node, self.pairs[order.pair].request.slave_node]
    }

    fn needs_proof(&self, pair: usize) -> bool {
        self.pairs[pair].servable && self.rekeys_since_healed[pair] < REKEYS_AS_PROOF
    }

    fn later(&mut self, now: Micros, within: Micros, step: Step, order: usize) {
        let at = self.some_time(now, within);
        self.timers.add(at, Timer::Take(step, order));
    }

    fn some_time(&mut self, now: Micros, within: Micros) -> Micros {
        let wait = self.rng.random_range(0..=within);
        (now + wait * self.slowness).min(self.healed_at.max(now) + wait)
    }
}
