//! The end that collects each key, and loads it first.

use keybraid_client::Uuid;
use rand::rngs::StdRng;

use super::keys::Derived;
use super::{Custody, Held, Job, Mark, Millis, Nonce, Outcome, PATIENCE, Proof, Says, Step, Terms};

/// The master waits for an answer, for its node, and for another answer.
const ROUND_LASTS: Millis = 3 * PATIENCE;

enum Phase {
    Ready,
    Collecting {
        id: Uuid,
        proof: Proof,
    },
    /// An earlier trial may have to end first.
    Collected(Derived),
    Loading(Derived),
    /// A repeated offer gets this again.
    Answered(Says),
    Refusing(String),
}

/// A nonce is good for one key.
struct Round {
    name: Nonce,
    nonce: Nonce,
    since: Millis,
    phase: Phase,
    /// As of its offer.
    master_holds: Option<Mark>,
}

#[derive(Default)]
pub(super) struct Slave(Option<Round>);

impl Slave {
    pub fn next(&mut self, now: Millis, terms: &Terms, custody: &mut Custody) -> Step {
        let Some(round) = self.current(now, terms) else { return Step::Wait(Millis::MAX) };
        let answer = match std::mem::replace(&mut round.phase, Phase::Ready) {
            Phase::Collecting { id, proof } => {
                round.phase = Phase::Collecting { id, proof };
                return Step::Do(Job::Fetch { id: Some(id), until: custody.expiry().min(now + PATIENCE) });
            }
            Phase::Collected(derived) if custody.is_idle() => {
                custody.begin(
                    now,
                    Held { id: derived.id, key: derived.key.clone(), since: round.since },
                    false,
                    custody.held().is_some_and(|held| Some(held.key.mark()) == round.master_holds),
                );
                round.phase = Phase::Loading(derived);
                return Step::Wait(now);
            }
            // Custody has nothing left to do, so it has loaded the key or given up.
            Phase::Loading(derived) if custody.has(&derived.key) => Says::Loaded(derived.slaves_proof),
            Phase::Loading(_) => Says::Refused("it cannot load the key".into()),
            Phase::Refusing(cause) => Says::Refused(cause),
            phase => {
                round.phase = phase;
                return Step::Wait(Millis::MAX);
            }
        };
        round.phase = Phase::Answered(answer.clone());
        Step::Send(terms.message(round.name, answer))
    }

    pub fn fetched(&mut self, terms: &Terms, custody: &mut Custody, outcome: Outcome) {
        let round = self.0.as_mut().expect("a round asked for it");
        let collected = match (&round.phase, outcome) {
            (&Phase::Collecting { id, proof }, Outcome::Fetched(_, secret)) => {
                Some(Derived::new(terms, round.name, round.nonce, id, &secret))
                    .filter(|derived| derived.masters_proof == proof)
                    .ok_or("the two ends got different keys".into())
            }
            (_, Outcome::Failed(cause)) => Err(cause),
            _ => unreachable!("a fetch gives a key or fails"),
        };
        round.phase = match collected {
            Ok(derived) => {
                // The proof shows that the master has moved on.
                custody.cut_short();
                Phase::Collected(derived)
            }
            Err(cause) => {
                custody.report_failure(&cause);
                Phase::Refusing(cause)
            }
        };
    }

    pub fn receive(
        &mut self,
        now: Millis,
        terms: &Terms,
        custody: &Custody,
        rng: &mut StdRng,
        name: Nonce,
        says: Says,
    ) -> Option<Says> {
        match (says, self.current(now, terms).filter(|round| round.name == name)) {
            (Says::Ask, Some(round)) => Some(Says::Ready(round.nonce)),
            (Says::Ask, None) if !custody.is_idle() && custody.trial().is_none() => {
                Some(Says::Refused("its end of the tunnel is out of order".into()))
            }
            (Says::Ask, None) => {
                let nonce = Nonce::random(rng);
                self.0 = Some(Round { name, nonce, since: now, phase: Phase::Ready, master_holds: None });
                Some(Says::Ready(nonce))
            }
            (Says::Offer { nonce, id, proof, holds }, Some(round)) if nonce == round.nonce => {
                match &round.phase {
                    Phase::Ready => {
                        (round.phase, round.master_holds) = (Phase::Collecting { id, proof }, holds);
                        None
                    }
                    Phase::Answered(answer) => Some(answer.clone()),
                    _ => None,
                }
            }
            (Says::Offer { .. }, _) => Some(Says::Refused("it knows of no such round".into())),
            (Says::Probe, _) if custody.trial().is_none() => {
                // This end may have been given shorter times than the master.
                let is_fresh = |held: &&Held| now < held.since + terms.interval.midpoint(terms.max_age);
                Some(Says::Holding(custody.held().filter(is_fresh).map(|held| held.key.mark())))
            }
            _ => None,
        }
    }

    fn current(&mut self, now: Millis, terms: &Terms) -> Option<&mut Round> {
        self.0.take_if(|round| now >= round.since + ROUND_LASTS.min(terms.max_age));
        self.0.as_mut()
    }
}
