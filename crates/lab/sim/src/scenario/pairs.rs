//! Makes the calls of a scenario's applications, in virtual time.

use foldhash::HashMap;
use keybraid_check::Digest;
use keybraid_check::script::{self, Call, Script, Step};
use keybraid_core::{
    AppName, CollectRequest, Denied, Grade, IssueRequest, Micros, Refusal, RequestId, Served,
};
use keybraid_model::{Pair, Scenario};

use super::observer::{Observer, Seen};
use crate::agenda::Agenda;
use crate::world::{Answer, Delivery, Request, World};

pub(super) struct Pairs {
    pairs: Vec<PairState>,
    /// Each names a pair and one of its timers. Only a pair's latest counts.
    timers: Agenda<(usize, u64)>,
    calls: HashMap<RequestId, Open>,
    /// The scenario's time 0.
    origin: Micros,
}

#[derive(Clone, Copy)]
struct Open {
    pair: usize,
    call: Call,
    is_at_recovery: bool,
    /// The application's other site has not been asked yet.
    is_first_try: bool,
}

struct PairState {
    schedule: Pair,
    master: AppName,
    slave: AppName,
    script: Script,
    timer: u64,
    /// Whether the master and the slave were last served at their recovery nodes.
    is_at_recovery: [bool; 2],
    last_issue: Option<RequestId>,
    /// How many tokens its master has used, if its calls have them.
    tokens: Option<u128>,
}

impl Pairs {
    pub fn new(scenario: &Scenario, origin: Micros, idempotent: bool) -> Self {
        let state = |schedule: Pair| {
            let (master, slave) = (schedule.master_name().into(), schedule.slave_name().into());
            PairState {
                schedule,
                master,
                slave,
                script: Script::new(schedule, None),
                timer: 0,
                is_at_recovery: [false; 2],
                last_issue: None,
                tokens: idempotent.then_some(0),
            }
        };
        let pairs = scenario.pairs().into_iter().map(state).collect();

        let mut all = Self { pairs, timers: Agenda::new(), calls: HashMap::default(), origin };
        (0..all.pairs.len()).for_each(|pair| all.set_timer(pair));
        all
    }

    pub fn next_at(&self) -> Micros {
        self.timers.next_at()
    }

    pub fn is_busy(&self) -> bool {
        self.pairs.iter().any(|pair| pair.script.is_busy())
    }

    /// Runs the timer that is due.
    pub fn act(&mut self, world: &mut World, observer: &mut Observer) {
        let due = self.timers.take_due(world.now());
        if let Some((_, (pair, _))) = due.filter(|&(_, (pair, timer))| self.pairs[pair].timer == timer) {
            self.pairs[pair].script.wake(world.now() - self.origin);
            self.take_steps(pair, world, observer);
        }
    }

    pub fn answered(&mut self, id: RequestId, answer: Answer, world: &mut World, observer: &mut Observer) {
        let Some(open @ Open { pair, call, is_at_recovery, .. }) = self.calls.remove(&id) else { return };
        let (state, end) = (&mut self.pairs[pair], usize::from(call != Call::Issue));
        if !matches!(answer, None | Some(Err(Denied::Refused(Refusal::CatchingUp)))) {
            state.is_at_recovery[end] = is_at_recovery;
        } else if open.is_first_try && state.schedule.recovery[end].is_some() {
            let again = Open { is_at_recovery: !is_at_recovery, is_first_try: false, ..open };
            self.calls.insert(state.make(again, world), again);
            return;
        }
        let answer = match answer {
            Some(Ok(Served { keys, single_path, possible_repeat, .. })) if !keys.is_empty() => {
                script::Answer::Key {
                    id: keys[0].0,
                    digest: Digest::of(keys[0].1.expose()),
                    single_path,
                    possible_repeat,
                }
            }
            Some(Err(Denied::Refused(reason))) => script::Answer::Refused(Some(reason)),
            _ => script::Answer::Failed("no key".into()),
        };
        self.pairs[pair].script.answered(world.now() - self.origin, call, answer);
        self.take_steps(pair, world, observer);
    }

    fn take_steps(&mut self, pair: usize, world: &mut World, observer: &mut Observer) {
        let state = &mut self.pairs[pair];
        while let Some(step) = state.script.take_step() {
            match step {
                Step::Make(call) => {
                    let is_at_recovery = state.is_at_recovery[usize::from(call != Call::Issue)];
                    let open = Open { pair, call, is_at_recovery, is_first_try: true };
                    self.calls.insert(state.make(open, world), open);
                }
                Step::HangUp => state.last_issue.into_iter().for_each(|id| {
                    self.calls.remove(&id);
                    world.hang_up(id);
                }),
                Step::Tell(news) => observer.show(Seen::News(news)),
            }
        }
        self.set_timer(pair);
    }

    fn set_timer(&mut self, pair: usize) {
        let PairState { script, timer, .. } = &mut self.pairs[pair];
        *timer += 1;
        script.wake_at().into_iter().for_each(|at| self.timers.add(self.origin + at, (pair, *timer)));
    }
}

impl PairState {
    fn make(
        &mut self,
        Open { call, is_at_recovery, is_first_try, .. }: Open,
        world: &mut World,
    ) -> RequestId {
        let (Pair { from, to, grade, priority, key_bits, .. }, master, slave) =
            (self.schedule, self.master.clone(), self.slave.clone());
        let recovery = self.schedule.recovery.map(|node| node.filter(|_| is_at_recovery));
        match call {
            Call::Issue => {
                self.tokens = self.tokens.map(|used| used + u128::from(is_first_try));
                let request = IssueRequest {
                    grade: Grade { priority, ..grade },
                    key_bytes: key_bits / 8,
                    retry: self
                        .tokens
                        .map(|used| (u128::from(self.schedule.index) << 64 | used).to_be_bytes()),
                    ..IssueRequest::new(master, slave, to)
                };
                *self.last_issue.insert(world.call(
                    recovery[0].unwrap_or(from),
                    Request::Issue(request),
                    Delivery::Whole,
                ))
            }
            Call::Collect(id) | Call::Retry(id) => {
                let retry = self.tokens.map(|_| id.0.into_bytes());
                let request = CollectRequest { master, slave, ids: vec![id], retry, ..Default::default() };
                world.call(recovery[1].unwrap_or(to), Request::Collect(request), Delivery::Whole)
            }
        }
    }
}
