//! When the standby's word lets keys leave. This is a model of the design, and drives none of the core.
//!
//! It has no clock. Messages take any time, a turn takes any number of events, and the standby takes over at any moment.

use std::collections::VecDeque;

use stateright::{Model, Property};

use crate::explore::{Bounded, breaks, holds};

const IDS_RISE: &str = "a call that comes after the heir has served gets no keys here";
const JUST_HEARD: &str = "keys leave after a takeover only in the turn that a word comes";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// Each reply asks again, once it is ready.
    AskAgain,
    /// A stored commit is enough.
    Stored,
    /// So it is, if a word has come in this turn.
    JustHeard,
    /// So it is, if a message that left after the call came has been confirmed.
    SinceCall,
    Both,
}

#[derive(Clone, Copy)]
struct Site {
    rule: Rule,
    calls: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Call {
    /// The first message that can leave after it came, and the one that has its commit.
    next: u8,
    commit: u8,
    is_after_heir: bool,
    /// The next message when the node made its reply. An earlier word may do as well.
    held_for: Option<u8>,
}

/// Each number is of a message to the standby.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    sent: u8,
    stored_here: u8,
    /// What the standby has received and stored, what it last said of that, and what has been heard.
    there: [u8; 2],
    said: [u8; 2],
    heard: [u8; 2],
    words: VecDeque<[u8; 2]>,
    has_just_heard: bool,
    calls: Vec<Call>,
    /// The commit of a call that ran out of time, whose keys wait for the pair's next.
    kept: Option<u8>,
    has_taken_over: bool,
    has_heir_served: bool,
    made: u8,
    has_saved_a_trip: bool,
    has_fallen: bool,
    was_late: bool,
    was_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call,
    Keep,
    SyncHere,
    Receive,
    SyncThere,
    Say,
    Hear,
    Poll,
    TakeOver,
    HeirServes,
}

impl Site {
    fn poll(&self, s: &mut State) {
        let ([confirmed, synced], next_message, has_just_heard) = (s.heard, s.sent + 1, s.has_just_heard);
        let is_enough = |call: &Call| match self.rule {
            Rule::AskAgain => false,
            Rule::Stored => true,
            Rule::JustHeard => has_just_heard,
            Rule::SinceCall => call.next <= confirmed,
            Rule::Both => has_just_heard && call.next <= confirmed,
        };
        let is_ready = |call: &&mut Call| call.held_for.is_none() && call.commit <= synced.min(s.stored_here);
        for call in s.calls.iter_mut().filter(is_ready) {
            call.held_for = Some(next_message);
            s.sent = if is_enough(call) { s.sent } else { next_message };
        }
        let may_go = |call: &mut Call| call.held_for.is_some_and(|it| it <= confirmed || is_enough(call));
        for call in s.calls.extract_if(.., may_go) {
            s.has_saved_a_trip |= call.held_for > Some(confirmed);
            s.has_fallen |= call.is_after_heir;
            s.was_late |= s.has_heir_served;
            s.was_stale |= s.has_heir_served && !has_just_heard;
        }
        s.has_just_heard = false;
    }

    fn take(&self, s: &mut State, step: Step) -> Option<()> {
        let follows = !s.has_taken_over;
        match step {
            Step::Call if s.made < self.calls => {
                let (next, is_after_heir) = (s.sent + 1, s.has_heir_served);
                let commit = s.kept.take().unwrap_or(next);
                (s.made, s.sent) = (s.made + 1, s.sent.max(commit));
                s.calls.push(Call { next, commit, is_after_heir, held_for: None });
            }
            Step::Keep if s.kept.is_none() => {
                let place = s.calls.iter().position(|call| call.held_for.is_none())?;
                s.kept = Some(s.calls.remove(place).commit);
            }
            Step::SyncHere if s.stored_here < s.sent => s.stored_here += 1,
            Step::Receive if follows && s.there[0] < s.sent => s.there[0] += 1,
            Step::SyncThere if follows && s.there[1] < s.there[0] => s.there[1] += 1,
            Step::Say if follows && s.said != s.there => {
                s.said = s.there;
                s.words.push_back(s.there);
            }
            Step::Hear => (s.heard, s.has_just_heard) = (s.words.pop_front()?, true),
            Step::Poll => self.poll(s),
            Step::TakeOver if follows => s.has_taken_over = true,
            Step::HeirServes if !follows => s.has_heir_served = true,
            _ => return None,
        }
        Some(())
    }
}

impl Model for Site {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Call, Keep, SyncHere, Receive, SyncThere, Say, Hear, Poll, TakeOver, HeirServes]);
    }

    fn next_state(&self, s: &State, step: Step) -> Option<State> {
        let mut s = s.clone();
        self.take(&mut s, step).map(|()| s)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IDS_RISE, |_, s: &State| !s.has_fallen),
            Property::always(JUST_HEARD, |_, s: &State| !s.was_stale),
            Property::sometimes("a round trip is saved", |site: &Self, s: &State| {
                s.has_saved_a_trip || site.rule == Rule::AskAgain
            }),
            // No rule can stop a machine from pausing between a word and its reply.
            Property::sometimes("keys leave after a takeover", |_, s: &State| s.was_late),
        ]
    }
}

impl Bounded for Site {
    fn enlarge(&mut self) {
        self.calls += 1;
    }
}

const SITE: Site = Site { rule: Rule::Both, calls: 3 };

#[test]
fn a_fresh_word_about_a_later_message_is_as_good_as_asking_again() {
    holds(Site { rule: Rule::AskAgain, ..SITE });
    holds(SITE);
}

#[test]
fn each_half_of_the_rule_is_needed() {
    for (rule, invariant) in [
        (Rule::Stored, IDS_RISE),
        (Rule::Stored, JUST_HEARD),
        (Rule::JustHeard, IDS_RISE),
        (Rule::SinceCall, JUST_HEARD),
    ] {
        breaks(Site { rule, ..SITE }, invariant);
    }
}
