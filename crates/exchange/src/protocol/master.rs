//! The end that gets each key, and starts each session.

use rand::Rng;
use rand::rngs::StdRng;

use super::keys::Derived;
use super::{Custody, Held, Job, Mark, Millis, Nonce, Outcome, PATIENCE, SECOND, Says, Step, Terms};

const REPEAT_EVERY: Millis = 250;
const PROBE_EVERY: Millis = SECOND;
/// Between rounds that each spend a key and fail, unless half of a key's greatest age is less.
const LONGEST_PAUSE: Millis = 30 * SECOND;

enum Phase {
    Resting,
    /// For its turn.
    Queued,
    Asking,
    Fetching {
        nonce: Nonce,
        since: Millis,
    },
    Offering {
        nonce: Nonce,
        since: Millis,
        derived: Derived,
    },
    Trying(Mark),
    /// Whether a silent slave has left its device on the key that it was last offered.
    Wondering,
}

pub(super) struct Master {
    phase: Phase,
    round: Nonce,
    /// When the phase ends by itself.
    until: Millis,
    send_at: Millis,
    /// However much the slave wants a round, none begins before this.
    not_before: Millis,
    pause: Millis,
    longest_pause: Millis,
    offered: Option<Held>,
}

impl Master {
    /// It begins with a round, since the last run may have left one unfinished.
    pub fn new(terms: &Terms, rng: &mut StdRng) -> Self {
        let round = Nonce::random(rng);
        Self {
            phase: Phase::Resting,
            round,
            until: 0,
            send_at: 0,
            not_before: 0,
            pause: REPEAT_EVERY,
            longest_pause: LONGEST_PAUSE.min(terms.max_age / 2),
            offered: None,
        }
    }

    pub fn needs_turn(&self) -> bool {
        !matches!(self.phase, Phase::Resting | Phase::Trying(_) | Phase::Wondering)
    }

    pub fn take_turn(&mut self, now: Millis, rng: &mut StdRng) {
        if matches!(self.phase, Phase::Queued) {
            self.round = Nonce::random(rng);
            self.enter(Phase::Asking, now + PATIENCE);
        }
    }

    pub fn next(&mut self, now: Millis, terms: &Terms, custody: &mut Custody, rng: &mut StdRng) -> Step {
        let (says, again) = match &self.phase {
            Phase::Resting => {
                let due = if custody.held().is_some() { self.until } else { 0 }.max(self.not_before);
                if now >= due && custody.is_idle() {
                    self.enter(Phase::Queued, 0);
                    return Step::Wait(now);
                }
                if now < due && due < self.send_at {
                    return Step::Wait(due);
                }
                (Says::Probe, PROBE_EVERY)
            }
            Phase::Queued => (Says::Probe, PROBE_EVERY),
            Phase::Asking | Phase::Offering { .. } if now >= self.until => {
                self.fail(now, custody, "the other agent does not answer".into());
                if custody.held().zip(self.offered.as_ref()).is_some_and(|(held, offered)| held != offered) {
                    self.phase = Phase::Wondering;
                }
                return Step::Wait(now);
            }
            Phase::Wondering => return Step::Do(Job::IsStalled),
            Phase::Asking => (Says::Ask, REPEAT_EVERY),
            Phase::Fetching { .. } => {
                return Step::Do(Job::Fetch { id: None, until: self.until.min(custody.expiry()) });
            }
            Phase::Offering { nonce, derived, .. } => {
                let holds = custody.held().map(|held| held.key.mark());
                (
                    Says::Offer { nonce: *nonce, id: derived.id, proof: derived.masters_proof, holds },
                    REPEAT_EVERY,
                )
            }
            Phase::Trying(_) if custody.trial().is_some() => return Step::Wait(Millis::MAX),
            Phase::Trying(mark) => {
                // A little early, by chance, so that tunnels which began together drift apart.
                let interval = terms.interval - rng.random_range(0..=terms.interval / 10);
                let kept = custody.held().filter(|held| held.key.mark() == *mark);
                self.rest(now, kept.map_or(0, |held| held.since + interval));
                return Step::Wait(now);
            }
        };
        if now < self.send_at {
            return Step::Wait(self.send_at);
        }
        self.send_at = now + again;
        Step::Send(terms.message(self.round, says))
    }

    pub fn fetched(&mut self, now: Millis, terms: &Terms, custody: &mut Custody, outcome: Outcome) {
        match (&self.phase, outcome) {
            (&Phase::Fetching { nonce, since }, Outcome::Fetched(id, secret)) => {
                let derived = Derived::new(terms, self.round, nonce, id, &secret);
                self.offered = Some(Held { id, key: derived.key.clone(), since });
                self.enter(Phase::Offering { nonce, since, derived }, now + PATIENCE);
            }
            (_, Outcome::Failed(cause)) => self.fail(now, custody, cause),
            _ => unreachable!("a fetch gives a key or fails"),
        }
    }

    /// The device repeats its handshake, so it meets the two keys in turn for as long as the slave is silent.
    pub fn wondered(&mut self, now: Millis, custody: &mut Custody, outcome: Outcome) {
        self.phase = Phase::Resting;
        if let (Outcome::Seen(true), true, Some(offered)) = (outcome, custody.is_idle(), &self.offered) {
            custody.begin(now, offered.clone(), false, false);
        }
    }

    pub fn receive(&mut self, now: Millis, terms: &Terms, custody: &mut Custody, round: Nonce, says: Says) {
        match (&self.phase, says) {
            _ if round != self.round || now >= self.until => {}
            (Phase::Asking, Says::Ready(nonce)) => {
                self.enter(Phase::Fetching { nonce, since: now }, now + PATIENCE)
            }
            (Phase::Offering { since, derived, .. }, Says::Loaded(proof))
                if proof == derived.slaves_proof =>
            {
                let (mark, since) = (derived.key.mark(), *since);
                if custody.is_idle() && now < since + terms.max_age {
                    custody.begin(now, Held { id: derived.id, key: derived.key.clone(), since }, true, false);
                    self.enter(Phase::Trying(mark), Millis::MAX);
                }
            }
            (Phase::Asking | Phase::Offering { .. }, Says::Refused(cause)) => {
                self.fail(now, custody, format!("the other agent says: {}", cause.escape_debug()));
            }
            (Phase::Resting, Says::Holding(mark)) if mark != custody.held().map(|held| held.key.mark()) => {
                self.until = now;
            }
            _ => {}
        }
    }

    fn fail(&mut self, now: Millis, custody: &mut Custody, cause: String) {
        custody.report_failure(cause);
        if matches!(self.phase, Phase::Offering { .. }) {
            self.rest(now, 0);
        } else {
            self.not_before = now + SECOND;
            self.enter(Phase::Resting, 0);
        }
    }

    /// After a key has been spent. The pause grows with each that was spent in vain, when `until` is 0.
    fn rest(&mut self, now: Millis, until: Millis) {
        let (pause, next) = match until {
            0 => (self.pause, (2 * self.pause).min(self.longest_pause)),
            _ => (REPEAT_EVERY, REPEAT_EVERY),
        };
        (self.not_before, self.pause) = (now + pause, next);
        self.enter(Phase::Resting, until);
    }

    fn enter(&mut self, phase: Phase, until: Millis) {
        (self.phase, self.until, self.send_at) = (phase, until, 0);
    }
}
