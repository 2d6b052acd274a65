//! Holds each answer, and the recovery, to what was promised, given the faults so far. It makes no
//! call and draws no random number.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use keybraid_check::ViolationKind as Kind;
use keybraid_core::{Denied, MILLISECOND, Micros, NodeId, Refusal, SECOND, Served};

use super::coverage::{Coverage, Reached};
use super::draw::{Habits, Trial};
use super::order::Order;
use super::quota::QuotaRecord;
use super::record::FaultRecord;
use crate::lab::Lab;
use crate::world::{Fault, Notice};

/// A node that is neither paused nor on a slow disk answers every call within this long.
pub(super) const ANSWER_LIMIT: Micros = 200 * MILLISECOND;
/// Retries under one `Idempotency-Key` are exact for at least this long after collection, unless
/// the master's node restarts or the slave's node loses its disk.
const RETRY_WINDOW: Micros = 2 * SECOND;
/// A master's node may hand out keys for this long after the slave's node has silently failed.
const UNNOTICED_FAILURE: Micros = 3 * SECOND;
/// Longer records are reserves, which would take too long to look through.
const MAX_KEY_RECORD_BYTES: usize = 1200;
/// Each pair must finish this many rekeys that it began after the last fault.
const REKEYS_AS_PROOF: u32 = 2;

pub(super) struct Judge {
    pub quotas: QuotaRecord,
    pairs: Vec<Habits>,
    rekeys_since_healed: Vec<u32>,
    /// For each pair, whether its usual request was last answered with `quota`.
    at_quota: Vec<bool>,
    faults: FaultRecord,
    /// When each node may be slow to answer.
    stalls: Vec<(NodeId, Micros, Micros)>,
    healed_at: Micros,
    key_lifetime: Micros,
}

impl Judge {
    pub fn new(trial: &Trial) -> Self {
        let stalls = trial.faults.iter().filter_map(|planned| match planned.fault {
            Fault::Pause(node) => Some((node, planned.at, planned.over_by())),
            Fault::SlowDisk { node, sync_time } => Some((node, planned.at, planned.over_by() + sync_time)),
            _ => None,
        });
        Self {
            quotas: QuotaRecord::new(trial),
            pairs: trial.pairs.clone(),
            rekeys_since_healed: vec![0; trial.pairs.len()],
            at_quota: vec![false; trial.pairs.len()],
            faults: FaultRecord::default(),
            stalls: stalls.collect(),
            healed_at: trial.healed_at,
            key_lifetime: trial.limits.key_lifetime_s * SECOND,
        }
    }

    pub fn note(&mut self, now: Micros, notice: &Notice) {
        match notice {
            Notice::Began(fault) => self.faults.add(now, fault),
            Notice::Started(node) => self.faults.started(now, *node),
            _ => {}
        }
    }

    pub fn may_be_slow(&self, node: NodeId, now: Micros) -> bool {
        self.stalls
            .iter()
            .any(|&(stalled, from, to)| stalled == node && (from..=to + ANSWER_LIMIT).contains(&now))
    }

    /// The reply to order number `index`'s `enc_keys` as the node wrote it, read or not.
    pub fn replied(&mut self, index: usize, order: &Order, reply: &Result<Served, Denied>, lab: &mut Lab) {
        let (now, pair) = (lab.world.now(), order.pair);
        self.quotas.replied(now, (pair, index), reply);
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

    /// A retry under the order's `Idempotency-Key` got other keys.
    pub fn retry_got_new_keys(&self, order: &Order, lab: &mut Lab) {
        let ends @ [master_node, _] = self.ends(order);
        let may_forget = self.faults.killed_since(master_node, order.asked_at)
            || lab.world.now() - order.asked_at + self.faults.clock_error(ends) >= RETRY_WINDOW;
        if !may_forget {
            let detail = format!("pair {}'s retry did not get {} again", order.pair, order.ids[0]);
            lab.fail(Kind::KeyMismatch, detail);
        }
    }

    pub fn collected(&mut self, order: &Order, served: &Served, lab: &mut Lab, coverage: &mut Coverage) {
        lab.collected(order.pair as u32, served);
        self.quotas.finished(lab.world.now(), order.pair, &order.ids);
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
    }

    pub fn collected_again(&self, order: &Order, served: &Served, lab: &mut Lab) {
        lab.collected(order.pair as u32, served);
        if !(self.may_be_undone(order) && served.possible_repeat) {
            let marked = if served.possible_repeat { "" } else { ", unmarked" };
            let detail = format!("pair {} got {} a second time{marked}", order.pair, order.ids[0]);
            lab.fail(Kind::RepeatedKey, detail);
        }
    }

    /// The slave was told that the order's keys are not there for it.
    pub fn turned_away(&mut self, order: &Order, denied: Denied, lab: &mut Lab, coverage: &mut Coverage) {
        let now = lab.world.now();
        match self.excuse(order, now) {
            Some(case) => coverage.add(case),
            None => lab.fail(
                Kind::NeverCollected,
                format!("pair {} got {denied:?} for {}", order.pair, order.ids[0]),
            ),
        }
        self.quotas.finished(now, order.pair, &order.ids);
    }

    pub fn needs_proof(&self, pair: usize) -> bool {
        self.pairs[pair].servable && self.rekeys_since_healed[pair] < REKEYS_AS_PROOF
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
    pub fn unmet_need(
        &self,
        orders: &[Order],
        put_off: &BTreeMap<usize, Micros>,
        lab: &Lab,
    ) -> Option<String> {
        let mut waiting = orders.iter().filter(|order| !order.closed && !order.ids.is_empty());
        let owed = waiting.find(|order| self.excuse(order, lab.world.now()).is_none());
        let starved =
            (0..self.pairs.len()).find(|pair| self.needs_proof(*pair) && !put_off.contains_key(pair));
        owed.map(|order| format!("pair {} cannot collect {}", order.pair, order.ids[0]))
            .or_else(|| starved.map(|pair| format!("pair {pair} gets no keys")))
            .or_else(|| self.unerased_key(orders, lab))
    }

    /// A collected key that is still on a disk, if any. One whose collection a crash may have
    /// undone rightly waits to expire.
    fn unerased_key(&self, orders: &[Order], lab: &Lab) -> Option<String> {
        let samples: HashMap<_, _> = orders
            .iter()
            .filter(|order| !self.may_be_undone(order))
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

    /// Whether the slave's node has crashed since it handed the keys over.
    fn may_be_undone(&self, order: &Order) -> bool {
        order.collected_at.is_some_and(|at| self.faults.killed_since(self.ends(order)[1], at))
    }

    /// Why an acknowledged key may never be collected, if there is a reason.
    fn excuse(&self, order: &Order, now: Micros) -> Option<Reached> {
        let ends @ [_, slave_node] = self.ends(order);
        let clock_error = self.faults.clock_error(ends);
        // A reply that the node wrote whole was a collection, and only a prompt retry gets it again.
        let handed_over = order.unread_at.is_some_and(|at| {
            now - at + clock_error >= RETRY_WINDOW || self.faults.lost_write(slave_node, at, now)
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
}
