//! A scenario's applications: each master asks on schedule, and its slave then collects.

use std::collections::BTreeMap;

use foldhash::HashMap;
use keybraid_check::{Checker, Digest, FAILED_MS, Outcome, RETRY_MS, Rekey};
use keybraid_core::{
    AppName, CollectRequest, Denied, IssueRequest, KeyId, MILLISECOND, Micros, NodeId, Refusal, RequestId,
};
use keybraid_model::{Pair, Scenario};

use crate::agenda::Agenda;
use crate::world::{Answer, Delivery, Request, World};
use crate::{micros, seconds};

/// A rekey has failed this long after it was due, and a call has hung this long after it was made.
const PATIENCE: Micros = FAILED_MS as Micros * MILLISECOND;

pub(super) struct Pairs {
    pairs: Vec<PairState>,
    timers: Agenda<Timer>,
    calls: HashMap<RequestId, Call>,
    origin: Micros,
    /// Rekeys under way, and keys that a slave is still trying for.
    unfinished: usize,
    pub refusals: BTreeMap<Refusal, u64>,
}

struct PairState {
    schedule: Pair,
    master: AppName,
    slave: AppName,
    /// The number of the rekey under way, or else of the next.
    number: u64,
    current: Option<(Rekey, RequestId)>,
}

enum Timer {
    Due { pair: usize },
    Deadline { pair: usize, number: u64 },
    Retry { pair: usize, id: KeyId },
    Hung(RequestId),
}

struct Call {
    pair: usize,
    node: NodeId,
    made_at: Micros,
    /// The key, if its rekey has already failed.
    overdue: Option<KeyId>,
}

impl Pairs {
    pub fn new(scenario: &Scenario, origin: Micros) -> Self {
        let state = |schedule: Pair| {
            let (master, slave) = (schedule.master_name().into(), schedule.slave_name().into());
            PairState { schedule, master, slave, number: 0, current: None }
        };
        let pairs = scenario.pairs().into_iter().map(state).collect();
        let (calls, refusals) = Default::default();
        let mut all = Self { pairs, timers: Agenda::new(), calls, origin, unfinished: 0, refusals };
        (0..all.pairs.len()).for_each(|pair| all.await_next(pair, 0));
        all
    }

    pub fn next_at(&self) -> Micros {
        self.timers.next_at()
    }

    pub fn is_busy(&self) -> bool {
        self.unfinished > 0
    }

    /// Runs the timer that is due.
    pub fn act(&mut self, world: &mut World, checker: &mut Checker) {
        let Some((_, timer)) = self.timers.take_due(world.now()) else { return };
        match timer {
            Timer::Due { pair } => self.begin(pair, world),
            Timer::Deadline { pair, number } if self.pairs[pair].number == number => {
                if let Some((_, id)) = self.pairs[pair].current {
                    world.hang_up(id);
                    self.timers.add((self.calls[&id].made_at + PATIENCE).max(world.now()), Timer::Hung(id));
                }
                self.finish(pair, Some(Outcome::Failed), world.now(), checker);
            }
            Timer::Deadline { .. } => {}
            Timer::Retry { pair, id } => {
                let call = self.collect(pair, id, true, world);
                self.timers.add(world.now() + PATIENCE, Timer::Hung(call));
            }
            Timer::Hung(id) => {
                let Some(call) = self.calls.remove(&id) else { return };
                world.hang_up(id);
                let [made_s, now_s] =
                    [call.made_at, world.now()].map(|at| seconds(at) - seconds(self.origin));
                checker.unanswered(call.node, made_s, now_s);
                call.overdue.into_iter().for_each(|id| self.retry(call.pair, id, world.now()));
            }
        }
    }

    pub fn answered(&mut self, id: RequestId, answer: Answer, world: &mut World, checker: &mut Checker) {
        let Some(Call { pair, overdue, .. }) = self.calls.remove(&id) else { return };
        let served = answer.as_ref().and_then(|reply| reply.as_ref().ok());
        let got =
            served.and_then(|served| served.keys.first()).map(|(id, key)| (*id, Digest::of(key.expose())));
        match (overdue, got) {
            (Some(key_id), Some((_, digest))) => {
                self.unfinished -= 1;
                return checker.collected(key_id, digest);
            }
            (Some(key_id), None) => return self.retry(pair, key_id, world.now()),
            (None, _) => {}
        }
        let Some((mut rekey, _)) = self.pairs[pair].current.filter(|(_, awaited)| *awaited == id) else {
            return;
        };
        let outcome = match (rekey.key_id, got, &answer) {
            (None, Some((key_id, digest)), _) => {
                (rekey.key_id, rekey.master) = (Some(key_id), Some(digest));
                rekey.single_path = served.is_some_and(|served| served.single_path);
                let call = self.collect(pair, key_id, false, world);
                self.pairs[pair].current = Some((rekey, call));
                return;
            }
            (Some(_), Some((_, digest)), _) => {
                rekey.slave = Some(digest);
                None
            }
            (None, None, Some(Err(Denied::Refused(reason)))) => {
                *self.refusals.entry(*reason).or_default() += 1;
                Some(Outcome::Refused)
            }
            _ => Some(Outcome::Failed),
        };
        self.pairs[pair].current = Some((rekey, id));
        self.finish(pair, outcome, world.now(), checker);
    }

    fn await_next(&mut self, pair: usize, now: Micros) {
        let PairState { schedule, number, .. } = self.pairs[pair];
        if let Some(due_s) = schedule.due_s(number) {
            self.timers.add(now.max(self.origin + micros(due_s)), Timer::Due { pair });
        }
    }

    fn begin(&mut self, pair: usize, world: &mut World) {
        let PairState { schedule, number, ref master, ref slave, .. } = self.pairs[pair];
        let Some(due_s) = schedule.due_s(number) else { return };
        let request = IssueRequest {
            master: master.clone(),
            slave: slave.clone(),
            slave_node: schedule.to,
            grade: schedule.grade,
            count: 1,
            key_bytes: schedule.key_bits / 8,
            refuse_single_path: false,
            retry: None,
        };
        let call = self.call(pair, schedule.from, Request::Issue(request), None, world);
        self.pairs[pair].current = Some((Rekey::begun(schedule.index, due_s), call));
        self.unfinished += 1;
        let deadline = self.origin + micros(due_s) + PATIENCE;
        self.timers.add(deadline.max(world.now()), Timer::Deadline { pair, number });
    }

    /// With no `outcome`, the wait decides it.
    fn finish(&mut self, pair: usize, outcome: Option<Outcome>, now: Micros, checker: &mut Checker) {
        let Some((mut rekey, _)) = self.pairs[pair].current.take() else { return };
        rekey.wait_ms = (now - self.origin - micros(rekey.due_s)) as f64 / MILLISECOND as f64;
        rekey.outcome = outcome.unwrap_or(Outcome::of_wait(rekey.wait_ms));
        checker.rekey(rekey);
        match rekey.key_id.filter(|_| rekey.slave.is_none()) {
            Some(id) => self.retry(pair, id, now),
            None => self.unfinished -= 1,
        }
        self.pairs[pair].number += 1;
        self.await_next(pair, now);
    }

    fn retry(&mut self, pair: usize, id: KeyId, now: Micros) {
        self.timers.add(now + RETRY_MS * MILLISECOND, Timer::Retry { pair, id });
    }

    fn collect(&mut self, pair: usize, id: KeyId, is_overdue: bool, world: &mut World) -> RequestId {
        let PairState { schedule, master, slave, .. } = &self.pairs[pair];
        let request =
            CollectRequest { master: master.clone(), slave: slave.clone(), ids: vec![id], retry: None };
        self.call(pair, schedule.to, Request::Collect(request), is_overdue.then_some(id), world)
    }

    fn call(
        &mut self,
        pair: usize,
        node: NodeId,
        request: Request,
        overdue: Option<KeyId>,
        world: &mut World,
    ) -> RequestId {
        let id = world.call(node, request, Delivery::Whole);
        self.calls.insert(id, Call { pair, node, made_at: world.now(), overdue });
        id
    }
}
