//! How a recorder fences a whole site, so that a recovery node can serve its application. This is a model of the design,
//! and drives none of the core.
//!
//! Views form one chain, as [`register`](crate::register) shows, and a successor finds all that any recorder has stored, as
//! [`recorders`](crate::recorders) does. The site has two machines, and is never known to have stopped.

use stateright::{Model, Property};

use crate::explore::{Allowance, Bounded, breaks, holds};

const IDS_RISE: &str = "IDs rise";
const ONE_KEY: &str = "a token gets one key";
/// The machines below this are the site's, and the rest witnesses.
const SITE: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    RecoverWithoutSealing,
    /// A standby's confirmation is enough for a reply.
    TrustStandby,
    /// Any run of the recorder's machine may propose a recovery.
    AnyRunRecovers,
    /// The site's next view does not tell of the recovery.
    ForgetRecovery,
    /// An active run that hears of a recovery finishes the calls that it has begun.
    FinishCalls,
    /// A machine that the last view left out leads once it has sealed the recorder.
    LeadWhenLeftOut,
}

#[derive(Clone, Copy)]
struct Sites {
    allowance: Allowance,
    flaw: Option<Flaw>,
}

/// The view in which its issuer began, and a count. There is one token.
type Key = (usize, u8);

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Call {
    key: Key,
    has_token: bool,
    is_retry: bool,
    /// The highest that had been acknowledged when it came.
    follows: Option<Key>,
    is_followed: bool,
    is_recorded: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Run {
    machine: usize,
    has_stopped: bool,
    /// As a standby or a recorder, it confirms nothing in an earlier view.
    open_from: usize,
    /// An active run's first view, and the last that it knows.
    leads: Option<(usize, usize)>,
    for_token: Option<Key>,
    call: Option<Call>,
    has_proposed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct View {
    active: usize,
    standby: Option<usize>,
    recorder: usize,
    is_recovered: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    runs: Vec<Run>,
    views: Vec<View>,
    recorded_for_token: Option<Key>,
    /// The view that has moved the application, and its token's key at the recovery node.
    recovery: Option<(usize, Option<Key>)>,
    highest: Option<Key>,
    given_for_token: Option<Key>,
    has_fallen: bool,
    has_second_key: bool,
    left: Allowance,
}

/// Each is taken by one run, and some with a recorder's.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call { has_token: bool },
    CallRecoveryNode { has_token: bool },
    Follow,
    Record,
    Renew { recorder: usize, drops_standby: bool },
    Learn,
    TakeOver,
    SealAndLead(usize),
    Recover,
    Restart,
    Copy,
}

impl State {
    fn begin(&self, first: usize, count: u8, has_token: bool, for_token: &mut Option<Key>) -> Call {
        let is_retry = has_token && for_token.is_some();
        let key = if has_token { *for_token.get_or_insert((first, count)) } else { (first, count) };
        Call { key, has_token, is_retry, follows: self.highest, is_followed: false, is_recorded: false }
    }

    fn reply(&mut self, call: Call) {
        self.has_fallen |= !call.is_retry && Some(call.key) <= call.follows;
        self.highest = self.highest.max(Some(call.key));
        self.has_second_key |= call.has_token && *self.given_for_token.get_or_insert(call.key) != call.key;
    }

    fn lead(&mut self, run: usize, next: View) {
        let number = self.views.len();
        self.runs[run].leads = Some((number, number));
        (self.runs[run].for_token, self.runs[run].open_from) = (self.recorded_for_token, number);
        self.views.push(View { active: run, standby: None, ..next });
    }
}

impl Sites {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take(&self, state: &mut State, run: usize, step: Step) -> Option<()> {
        let (mut it, number) = (state.runs[run], state.views.len() - 1);
        let (last, count) = (state.views[number], self.allowance.calls - state.left.calls);
        let next = View { is_recovered: last.is_recovered && !self.has(Flaw::ForgetRecovery), ..last };
        match step {
            Step::Call { has_token } => {
                let (first, _) =
                    it.leads.filter(|(_, at)| it.call.is_none() && !state.views[*at].is_recovered)?;
                it.call = Some(state.begin(first, count, has_token, &mut it.for_token));
                state.runs[run] = it;
            }
            Step::CallRecoveryNode { has_token } => {
                let (first, mut for_token) = state.recovery?;
                let call = state.begin(first, count, has_token, &mut for_token);
                state.recovery = Some((first, for_token));
                state.reply(call);
            }
            Step::Follow => {
                let (_, at) = it.leads?;
                let standby = state.views[at].standby.map(|it| state.runs[it]);
                standby.is_none_or(|it| !it.has_stopped && it.open_from <= at).then_some(())?;
                let call = state.runs[run].call.as_mut()?;
                call.is_recorded |= standby.is_some() && self.has(Flaw::TrustStandby);
                // The machine asks its standby only about a reply that its node has let go.
                call.is_followed = call.is_recorded;
            }
            Step::Record => {
                let (_, at) = it.leads?;
                let recorder = state.runs[state.views[at].recorder];
                (!recorder.has_stopped && recorder.open_from <= at).then_some(())?;
                state.runs[run].call.as_mut()?.is_recorded |= !it.has_proposed;
                state.recorded_for_token = state.recorded_for_token.max(it.for_token);
            }
            Step::Renew { recorder, drops_standby } => {
                it.leads.filter(|(_, at)| *at == number)?;
                state.runs[run].has_proposed = recorder != last.recorder;
                state.views.push(View { recorder, standby: last.standby.filter(|_| !drops_standby), ..next });
            }
            Step::Learn => {
                let (first, at) = it.leads?;
                let learnt = *state.views.get(at + 1)?;
                let is_recovery = learnt.is_recovered && !state.views[at].is_recovered;
                let goes_on = learnt.active == run && (!is_recovery || self.has(Flaw::FinishCalls));
                let (leads, call) = (goes_on.then_some((first, at + 1)), it.call.filter(|_| goes_on));
                state.runs[run] = Run { leads, call, has_proposed: false, ..it };
            }
            Step::TakeOver => {
                (it.leads.is_none() && (last.standby == Some(run) || last.active == run)).then_some(())?;
                state.lead(run, next);
            }
            Step::SealAndLead(recorder) => {
                let machine_of = |run: usize| state.runs[run].machine;
                let was_member =
                    last.standby.into_iter().chain([last.active]).any(|run| machine_of(run) == it.machine);
                let has_title = it.leads.is_none() && (was_member || self.has(Flaw::LeadWhenLeftOut));
                (has_title && machine_of(recorder) == machine_of(last.recorder)).then_some(())?;
                state.runs[recorder].open_from = number + 1;
                state.lead(run, View { recorder, ..next });
            }
            Step::Recover => {
                let is_stand_in =
                    self.has(Flaw::AnyRunRecovers) && it.machine == state.runs[last.recorder].machine;
                (state.recovery.is_none() && (run == last.recorder || is_stand_in)).then_some(())?;
                if !self.has(Flaw::RecoverWithoutSealing) {
                    state.runs[run].open_from = number + 1;
                }
                state.views.push(View { is_recovered: true, ..last });
                state.recovery = Some((number + 1, state.recorded_for_token));
            }
            Step::Restart | Step::Copy => {
                let fresh = Run { machine: it.machine, ..Run::default() };
                if step == Step::Restart {
                    state.runs[run] = Run { has_stopped: true, ..fresh };
                }
                state.runs.push(fresh);
            }
        }
        let done = state.runs[run].call.take_if(|call| call.is_followed && call.is_recorded);
        done.into_iter().for_each(|call| state.reply(call));
        Some(())
    }
}

impl Model for Sites {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut runs = Vec::from_iter((0..SITE + 2).map(|machine| Run { machine, ..Run::default() }));
        runs[0].leads = Some((0, 0));
        let views = vec![View { active: 0, standby: Some(1), recorder: SITE, is_recovered: false }];
        vec![State { runs, views, left: self.allowance, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<(usize, Step)>) {
        use Step::*;
        let running = || state.runs.iter().enumerate().filter(|(_, it)| !it.has_stopped);
        steps.extend([false, true].map(|has_token| (0, CallRecoveryNode { has_token })));
        for (run, it) in running() {
            let mut add = |more: &[Step]| steps.extend(more.iter().map(|step| (run, *step)));
            add(&[Restart, Copy]);
            if it.machine >= SITE {
                add(&[Recover]);
                continue;
            }
            add(&[Call { has_token: false }, Call { has_token: true }, Follow, Record, Learn, TakeOver]);
            for (recorder, _) in running().filter(|(_, other)| other.machine >= SITE) {
                add(&[false, true].map(|drops_standby| Renew { recorder, drops_standby }));
                add(&[SealAndLead(recorder)]);
            }
        }
    }

    fn next_state(&self, state: &State, (run, step): (usize, Step)) -> Option<State> {
        use Step::*;
        let mut left = state.left;
        match step {
            Call { .. } | CallRecoveryNode { .. } => left.calls = left.calls.checked_sub(1)?,
            Renew { .. } | TakeOver | SealAndLead(_) | Recover => left.views = left.views.checked_sub(1)?,
            Restart => left.restarts = left.restarts.checked_sub(1)?,
            Copy => left.copies = left.copies.checked_sub(1)?,
            Follow | Record | Learn => {}
        }
        let mut state = State { left, ..state.clone() };
        self.take(&mut state, run, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IDS_RISE, |_, it: &State| !it.has_fallen),
            Property::always(ONE_KEY, |_, it: &State| !it.has_second_key),
            Property::sometimes("the recovery node repeats its home's reply", |_, it: &State| {
                it.recovery.is_some_and(|(first, key)| key.is_some_and(|key| key.0 < first))
                    && it.left.calls == 0
                    && it.given_for_token.is_some()
            }),
        ]
    }
}

impl Bounded for Sites {
    fn enlarge(&mut self) {
        self.allowance.restarts += 1;
    }
}

const SOUND: Sites =
    Sites { allowance: Allowance { views: 3, calls: 2, restarts: 0, copies: 1 }, flaw: None };

#[test]
fn a_site_that_may_still_run_is_recovered_beside_a_bad_machine() {
    holds(SOUND);
}

#[test]
fn each_broken_rule_is_caught() {
    for (flaw, invariant) in [
        (Flaw::RecoverWithoutSealing, IDS_RISE),
        (Flaw::TrustStandby, IDS_RISE),
        (Flaw::AnyRunRecovers, IDS_RISE),
        (Flaw::ForgetRecovery, ONE_KEY),
        (Flaw::FinishCalls, IDS_RISE),
        (Flaw::LeadWhenLeftOut, IDS_RISE),
    ] {
        breaks(Sites { flaw: Some(flaw), ..SOUND }, invariant);
    }
}
