//! What a scenario's pair of applications does, without I/O. The simulator and the load generator make its
//! calls, so that both give the checker the same behaviour to judge.

use std::borrow::Cow;
use std::collections::VecDeque;

use keybraid_core::{KeyId, MILLISECOND, Micros, NodeId, Refusal, SECOND};
use keybraid_model::Pair;

use crate::{Digest, FAILED_MS, Outcome, Rekey};

/// Every call has this long, even if its rekey has less. A pair that is behind would otherwise hang up
/// on healthy calls, and its handshakes would keep it behind.
pub const CALL_PATIENCE: Micros = FAILED_MS as Micros * MILLISECOND;
/// How often a slave asks again for the keys that it could not collect.
const RETRY_PERIOD: Micros = 250 * MILLISECOND;
/// Keeps a closed loop from spinning on a node that is dead or refuses.
const PAUSE_AFTER_TROUBLE: Micros = 20 * MILLISECOND;

/// Times count from the scenario's time 0. After each input, take every [`Step`].
pub struct Script {
    pair: Pair,
    /// If set, each rekey falls due as the last one ends, until then.
    closed_loop_until: Option<Micros>,
    begun: u64,
    /// When the next rekey falls due, and when it can begin.
    next: Option<(f64, Micros)>,
    current: Option<Current>,
    /// The calls that have yet to be answered or overdue, oldest first, and when each was made.
    waiting: VecDeque<(Call, Micros)>,
    /// Acknowledged keys whose rekeys failed, and for which no call is open.
    owed: VecDeque<KeyId>,
    retry_at: Option<Micros>,
    uncollected: usize,
    steps: VecDeque<Step>,
}

struct Current {
    rekey: Rekey,
    lag: Micros,
}

/// No two open calls of a pair are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Issue,
    Collect(KeyId),
    /// For a key whose rekey has failed. It must not hold up newer ones.
    Retry(KeyId),
}

#[derive(Clone, Debug)]
pub enum Answer {
    Key {
        id: KeyId,
        digest: Digest,
        single_path: bool,
        possible_repeat: bool,
    },
    /// A 503.
    Refused(Option<Refusal>),
    /// With a cause that names no key or application, so that like ones can be counted together.
    Failed(Cow<'static, str>),
    /// The call was given up after [`CALL_PATIENCE`].
    Silence,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Make(Call),
    /// Abandon [`Call::Issue`], and give no answer to it. A slave never hangs up, since that could lose
    /// the one reply that holds its key.
    HangUp,
    Tell(News),
}

/// For [`Checker::tell`](crate::Checker::tell).
#[derive(Clone, Debug, PartialEq)]
pub enum News {
    Unanswered {
        node: NodeId,
        sent_s: f64,
        gave_up_s: f64,
    },
    Ended {
        rekey: Rekey,
        /// How long after it could have begun it did.
        lag_ms: f64,
        /// Why it was refused or failed.
        cause: Option<String>,
    },
    /// The slave got a key after its rekey had failed.
    Collected(KeyId, Digest),
}

impl Script {
    pub fn new(pair: Pair, closed_loop_until_s: Option<f64>) -> Self {
        let first_s =
            closed_loop_until_s.map_or(pair.due_s(0), |end_s| Some(pair.first_due_s).filter(|s| *s < end_s));
        Self {
            pair,
            closed_loop_until: closed_loop_until_s.map(micros),
            begun: 0,
            next: first_s.map(|due_s| (due_s, micros(due_s))),
            current: None,
            waiting: VecDeque::new(),
            owed: VecDeque::new(),
            retry_at: None,
            uncollected: 0,
            steps: VecDeque::new(),
        }
    }

    /// When to call [`Self::wake`].
    pub fn wake_at(&self) -> Option<Micros> {
        let overdue_at = self.waiting.front().map(|(_, made_at)| made_at + CALL_PATIENCE);
        [self.next.map(|(_, at)| at), overdue_at, self.retry_at].into_iter().flatten().min()
    }

    /// A rekey is under way, or the slave is still trying for a key.
    pub fn is_busy(&self) -> bool {
        self.current.is_some() || self.uncollected > 0
    }

    pub fn take_step(&mut self) -> Option<Step> {
        self.steps.pop_front()
    }

    pub fn wake(&mut self, now: Micros) {
        while let Some((call, made_at)) = self.waiting.pop_front_if(|(_, at)| *at + CALL_PATIENCE <= now) {
            self.steps.extend((call == Call::Issue).then_some(Step::HangUp));
            self.overdue(now, call, made_at);
        }
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            self.retry(now);
        }
        if let Some((due_s, free_at)) = self.next.take_if(|(_, at)| *at <= now) {
            self.begun += 1;
            self.current = Some(Current { rekey: Rekey::begun(self.pair.index, due_s), lag: now - free_at });
            match now > micros(due_s) + CALL_PATIENCE {
                true => self.end(now, Some("its second was over before it began".into()), false),
                false => self.make(now, Call::Issue),
            }
        }
    }

    pub fn answered(&mut self, now: Micros, call: Call, answer: Answer) {
        let place = self.waiting.iter().position(|(waiting, _)| *waiting == call);
        let is_for_rekey = match (place.and_then(|place| self.waiting.remove(place)), &answer) {
            (Some((_, made_at)), Answer::Silence) => {
                self.overdue(now, call, made_at);
                false
            }
            (in_time, _) => in_time.is_some() && !matches!(call, Call::Retry(_)),
        };
        if is_for_rekey && self.continue_rekey(now, call, &answer) {
            return;
        }
        let (Call::Collect(id) | Call::Retry(id)) = call else { return };
        if let Answer::Key { digest, .. } = answer {
            self.uncollected -= 1;
            self.steps.push_back(Step::Tell(News::Collected(id, digest)));
            self.retry(now);
        } else {
            // A key that fails goes to the back, so one that is lost cannot hide the others.
            self.owed.push_back(id);
            self.retry_later(now);
        }
    }

    /// Returns whether all is well with it.
    fn continue_rekey(&mut self, now: Micros, call: Call, answer: &Answer) -> bool {
        let Some(Current { rekey, .. }) = &mut self.current else { return false };
        match (call, answer) {
            (Call::Issue, &Answer::Key { id, digest, single_path, possible_repeat }) => {
                rekey.possible_repeat = possible_repeat;
                (rekey.key_id, rekey.master, rekey.single_path) = (Some(id), Some(digest), single_path);
                self.make(now, Call::Collect(id));
            }
            (_, &Answer::Key { digest, possible_repeat, .. }) => {
                rekey.possible_repeat |= possible_repeat;
                rekey.slave = Some(digest);
                self.end(now, None, false);
            }
            (Call::Issue, &Answer::Refused(reason)) => {
                rekey.refusal = reason;
                self.end(now, Some(cause(call, answer)), true);
            }
            _ => self.end(now, Some(cause(call, answer)), false),
        }
        matches!(answer, Answer::Key { .. })
    }

    fn overdue(&mut self, now: Micros, call: Call, made_at: Micros) {
        let node = if call == Call::Issue { self.pair.from } else { self.pair.to };
        self.steps.push_back(Step::Tell(News::Unanswered {
            node,
            sent_s: seconds(made_at),
            gave_up_s: seconds(now),
        }));
        match call {
            Call::Retry(_) => self.retry_later(now),
            _ => self.end(now, Some(cause(call, &Answer::Silence)), false),
        }
    }

    fn end(&mut self, now: Micros, cause: Option<String>, is_refused: bool) {
        let Some(Current { mut rekey, lag }) = self.current.take() else { return };
        rekey.wait_ms = (now - micros(rekey.due_s)) as f64 / MILLISECOND as f64;
        rekey.outcome = match cause {
            None => Outcome::of_wait(rekey.wait_ms),
            Some(_) if is_refused && rekey.wait_ms <= FAILED_MS => Outcome::Refused,
            Some(_) => Outcome::Failed,
        };
        self.uncollected += usize::from(rekey.uncollected_id().is_some());
        let due_s = match self.closed_loop_until {
            Some(end) => {
                let due = now + if cause.is_some() { PAUSE_AFTER_TROUBLE } else { 0 };
                (due < end).then(|| seconds(due))
            }
            None => self.pair.due_s(self.begun),
        };
        self.next = due_s.map(|due_s| (due_s, now.max(micros(due_s))));
        self.steps.push_back(Step::Tell(News::Ended {
            rekey,
            lag_ms: lag as f64 / MILLISECOND as f64,
            cause,
        }));
    }

    fn make(&mut self, now: Micros, call: Call) {
        self.waiting.push_back((call, now));
        self.steps.push_back(Step::Make(call));
    }

    /// Asks for the oldest key that is owed, unless a call for another is still within its time.
    fn retry(&mut self, now: Micros) {
        let is_free = !self.waiting.iter().any(|(call, _)| matches!(call, Call::Retry(_)));
        if let Some(id) = self.owed.pop_front_if(|_| is_free) {
            self.make(now, Call::Retry(id));
        }
    }

    fn retry_later(&mut self, now: Micros) {
        self.retry_at.get_or_insert(now + RETRY_PERIOD);
    }
}

fn cause(call: Call, answer: &Answer) -> String {
    let name = if call == Call::Issue { "enc_keys" } else { "dec_keys" };
    match answer {
        Answer::Refused(Some(reason)) => {
            format!("{name}: 503 {}", serde_plain::to_string(reason).expect("a reason is a plain name"))
        }
        Answer::Refused(None) => format!("{name}: 503"),
        Answer::Failed(cause) => format!("{name}: {cause}"),
        _ => format!("{name}: no answer"),
    }
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / SECOND as f64
}
