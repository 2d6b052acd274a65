//! Checks the change of view in every order of events, on the core's own voting code.
//!
//! Two machines and their witnesses exchange motions that may be delayed, reordered or lost. Any of
//! them may restart with no memory, and either machine may suspect the other at any time. A machine
//! **has the right** to reply while it is alone, or while it leads a partner that is following it.

use std::collections::BTreeSet;

use keybraid_core::vote::{Stance, Vote};
use keybraid_core::wire::{Motion, Tally};
use keybraid_core::{NodeId, Side};
use stateright::{Checker, Model, Property};

const SIDES: [Side; 2] = [Side::First, Side::Second];

/// How much may happen. Without limits there would be no end of new claims and tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    claims: u8,
    sessions: u8,
    machine_restarts: u8,
    witness_restarts: u8,
    /// Motions that stay in the network, to arrive at any later time.
    delays: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Waiting,
    Following(u8),
    /// With its latest session, if it has had one.
    Active(Option<u8>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    role: Role,
    stance: Stance,
    /// Its partner has acted on commits that its own disk lacks.
    is_behind: bool,
    /// The witnesses that its claim has reached or is on its way to, by bit.
    asked: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Packet {
    Motion(usize, usize, Motion),
    Tally(usize, usize, Tally),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    machines: [Machine; 2],
    votes: Vec<Vote>,
    delayed: BTreeSet<Packet>,
    left: Budget,
    /// A machine has won a vote with a disk that was behind.
    took_over_behind: bool,
}

/// What becomes of a motion and its answer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Answered,
    AnswerLost,
    AnswerDelayed,
    Delayed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Claim(usize),
    /// A machine sends a witness what its stance calls for.
    Put(usize, usize, Fate),
    /// It gives up a claim. The withdrawals reach the witnesses whose bits are set, and one is delayed.
    Withdraw(usize, u8, Option<usize>),
    Deliver(Packet),
    Lead(usize),
    /// The follower seems to have caught up, although it may have stopped following since.
    StopBeingAlone(usize),
    /// The follower has every commit, and has confirmed since its leader was last alone.
    Release(usize),
    StopFollowing(usize),
    RestartMachine(usize),
    RestartWitness(usize),
}

struct Views {
    witnesses: usize,
    budget: Budget,
}

fn spend(left: &mut u8) -> Option<u64> {
    *left = left.checked_sub(1)?;
    Some(u64::from(*left))
}

impl State {
    fn is_followed(&self, at: usize) -> bool {
        let roles = (self.machines[at].role, self.machines[1 - at].role);
        matches!(roles, (Role::Active(Some(led)), Role::Following(followed)) if led == followed)
    }

    fn is_alone(&self, at: usize) -> bool {
        self.machines[at].stance == Stance::Alone
    }

    fn has_right(&self, at: usize) -> bool {
        self.is_alone(at) || self.is_followed(at)
    }

    fn hear(&mut self, at: usize, witness: usize, tally: Tally) -> Option<Motion> {
        let (was_alone, witnesses) = (self.is_alone(at), self.votes.len());
        let next = self.machines[at].stance.hear(SIDES[at], NodeId(witness as u16), tally, witnesses);
        if self.is_alone(at) && !was_alone {
            let machine = &mut self.machines[at];
            if machine.role == Role::Waiting {
                machine.role = Role::Active(None);
            }
            (self.took_over_behind, machine.asked) = (machine.is_behind, 0);
            self.machines[1 - at].is_behind = true;
        }
        next
    }

    fn delay(&mut self, packet: Packet) -> Option<()> {
        spend(&mut self.left.delays)?;
        self.delayed.insert(packet).then_some(())
    }

    fn put(&mut self, at: usize, witness: usize, fate: Fate) -> Option<()> {
        let mut motion = self.machines[at].stance.motion();
        if motion == Motion::Ask {
            let tally = self.votes[witness].decide(SIDES[at], motion);
            if fate == Fate::AnswerDelayed {
                return self.delay(Packet::Tally(at, witness, tally));
            }
            motion = self.hear(at, witness, tally)?;
        } else {
            let asked = &mut self.machines[at].asked;
            (*asked >> witness & 1 == 0).then(|| *asked |= 1 << witness)?;
        }
        if fate == Fate::Delayed {
            return self.delay(Packet::Motion(at, witness, motion));
        }
        let tally = self.votes[witness].decide(SIDES[at], motion);
        match fate {
            // A refusal changes nothing, so the claim can be put again.
            _ if matches!(motion, Motion::Claim { .. }) && tally.claim.is_none() => return None,
            Fate::Answered => drop(self.hear(at, witness, tally)),
            Fate::AnswerDelayed => self.delay(Packet::Tally(at, witness, tally))?,
            _ => {}
        }
        Some(())
    }

    /// What a late packet prompts may be late too.
    fn deliver(&mut self, packet: Packet) {
        self.delayed.remove(&packet);
        let prompted = match packet {
            Packet::Motion(at, witness, motion) => {
                let tally = self.votes[witness].decide(SIDES[at], motion);
                tally.claim.map(|_| Packet::Tally(at, witness, tally))
            }
            Packet::Tally(at, witness, tally) => {
                self.hear(at, witness, tally).map(|motion| Packet::Motion(at, witness, motion))
            }
        };
        self.delayed.extend(prompted);
    }

    fn take_stance(&mut self, at: usize, stance: Stance) -> Option<Motion> {
        self.machines[at].asked = 0;
        self.machines[at].stance.change(stance)
    }

    fn withdraw(&mut self, at: usize, reached: u8, delayed: Option<usize>) -> Option<()> {
        let motion = self.take_stance(at, Stance::Watching)?;
        for witness in (0..self.votes.len()).filter(|witness| reached >> witness & 1 == 1) {
            self.votes[witness].decide(SIDES[at], motion);
        }
        delayed.map_or(Some(()), |witness| self.delay(Packet::Motion(at, witness, motion)))
    }

    /// Of two waiting machines the later disk leads, and one that is not alone counts as waiting.
    fn lead(&mut self, at: usize) -> Option<()> {
        let [leader, follower] = [at, 1 - at].map(|at| &self.machines[at]);
        let may_lead = !matches!(leader.role, Role::Following(_)) && !leader.is_behind;
        (may_lead && follower.role == Role::Waiting).then_some(())?;
        let session = spend(&mut self.left.sessions)? as u8;
        if !self.is_alone(at) {
            self.take_stance(at, Stance::Watching);
        }
        self.take_stance(1 - at, Stance::Releasing);
        (self.machines[at].role, self.machines[1 - at].role) =
            (Role::Active(Some(session)), Role::Following(session));
        Some(())
    }

    /// `None` if the step is not possible.
    fn take(&mut self, step: Step) -> Option<()> {
        let stance = |at: usize| &self.machines[at].stance;
        let is_following = |at: usize| matches!(self.machines[at].role, Role::Following(_));
        match step {
            Step::Claim(at)
                if !is_following(at) && matches!(stance(at), Stance::Watching | Stance::Releasing) =>
            {
                let claim = spend(&mut self.left.claims)?;
                self.take_stance(
                    at,
                    Stance::Claiming { claim, only_if_held: false, granted_by: BTreeSet::new() },
                );
            }
            Step::Put(at, witness, fate) => self.put(at, witness, fate)?,
            Step::Withdraw(at, reached, delayed) => self.withdraw(at, reached, delayed)?,
            Step::Deliver(packet) => self.deliver(packet),
            Step::Lead(at) => self.lead(at)?,
            Step::StopBeingAlone(at) if self.is_alone(at) && self.machines[at].role != Role::Active(None) => {
                self.take_stance(at, Stance::Watching);
            }
            Step::Release(at) if self.is_followed(at) && *stance(at) == Stance::Watching => {
                self.machines[1 - at].is_behind = false;
                self.take_stance(at, Stance::Releasing);
            }
            Step::StopFollowing(at) if is_following(at) => self.forget(at),
            Step::RestartMachine(at) if !is_following(at) => {
                spend(&mut self.left.machine_restarts)?;
                self.forget(at);
            }
            Step::RestartWitness(witness) => {
                self.votes[witness] = Vote::new((1 + spend(&mut self.left.witness_restarts)?) << 32);
            }
            _ => return None,
        }
        Some(())
    }

    fn forget(&mut self, at: usize) {
        self.machines[at] = Machine { is_behind: self.machines[at].is_behind, ..Machine::default() };
    }
}

impl Model for Views {
    type State = State;
    type Action = Step;

    /// The first machine leads the second, and every witness has been cleared by both.
    fn init_states(&self) -> Vec<State> {
        let machine = |role| Machine { role, stance: Stance::Releasing, ..Machine::default() };
        let mut state = State {
            machines: [Role::Active(Some(u8::MAX)), Role::Following(u8::MAX)].map(machine),
            votes: vec![Vote::new(0); self.witnesses],
            delayed: BTreeSet::new(),
            left: self.budget,
            took_over_behind: false,
        };
        for (at, witness) in (0..2).flat_map(|at| (0..self.witnesses).map(move |witness| (at, witness))) {
            state.put(at, witness, Fate::Answered);
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.delayed.iter().copied().map(Step::Deliver));
        steps.extend((0..self.witnesses).map(Step::RestartWitness));
        for at in 0..2 {
            use Step::*;
            steps.extend(
                [Claim, Lead, StopBeingAlone, Release, StopFollowing, RestartMachine].map(|step| step(at)),
            );
            for witness in 0..self.witnesses {
                let fates = [Fate::Answered, Fate::AnswerLost, Fate::AnswerDelayed, Fate::Delayed];
                steps.extend(fates.map(|fate| Put(at, witness, fate)));
            }
            let asked = state.machines[at].asked;
            for reached in (0..=asked).filter(|reached| reached & !asked == 0) {
                let late = (0..self.witnesses).filter(|witness| (asked & !reached) >> witness & 1 == 1);
                steps.extend(late.map(Some).chain([None]).map(|late| Withdraw(at, reached, late)));
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        state.take(step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_AT_A_TIME, |_, state: &State| !(state.has_right(0) && state.has_right(1))),
            Property::always(NEVER_BEHIND, |_, state: &State| !state.took_over_behind),
            Property::sometimes("the standby takes over", |_, state: &State| state.is_alone(1)),
            Property::sometimes("the first machine takes over from the second", |_, state: &State| {
                state.is_alone(0) && matches!(state.machines[1].role, Role::Active(Some(_)))
            }),
        ]
    }
}

const ONE_AT_A_TIME: &str = "at most one machine has the right to reply";
const NEVER_BEHIND: &str = "no machine wins a vote with a disk that is behind";

const SMALL: Budget = Budget { claims: 2, sessions: 1, machine_restarts: 1, witness_restarts: 1, delays: 1 };

fn check(witnesses: usize, budget: Budget) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(6));
    let checker = Views { witnesses, budget }.checker().threads(threads).spawn_dfs().join();
    checker.assert_properties();
    println!("{witnesses} witnesses, {budget:?}: {} states", checker.unique_state_count());
}

#[test]
fn one_witness() {
    check(1, Budget { claims: 3, sessions: 2, delays: 2, ..SMALL });
}

#[test]
fn two_witnesses() {
    check(2, Budget { claims: 3, ..SMALL });
}

#[test]
fn three_witnesses() {
    check(3, SMALL);
}

/// The checker runs on this thread, since only there is the bug planted.
#[cfg(debug_assertions)]
#[test]
fn the_model_shows_each_planted_bug() {
    use keybraid_core::planted::{Bug, plant};
    for (bug, witnesses) in [(Bug::VoteAfterRestart, 1), (Bug::HalfIsMajority, 2)] {
        plant(Some(bug));
        let model = Views { witnesses, budget: SMALL };
        let mut unexplored = model.init_states();
        let mut seen = std::collections::HashSet::new();
        let is_split = loop {
            let Some(state) = unexplored.pop() else { break false };
            if state.has_right(0) && state.has_right(1) {
                break true;
            }
            unexplored.extend(model.next_states(&state).into_iter().filter(|next| seen.insert(next.clone())));
        };
        plant(None);
        assert!(is_split, "{bug:?} went unseen");
    }
}
