//! How recorders follow one another, and what a successor must ask of them. This is a model of the design, and drives none
//! of the core.
//!
//! Views form one chain, as [`register`](crate::register) shows. The site has one machine, and two witnesses may be its
//! recorder. One joins with no facts, and the active run's position moves only now and then.

use stateright::{Model, Property};

use crate::explore::{Allowance, Bounded, breaks, holds};

const IDS_RISE: &str = "IDs rise";
const ONE_KEY: &str = "a token gets one key";

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    AskWithoutSealing,
    /// A view does not list a recorder that it has replaced.
    ForgetFormer,
    /// An active run takes its recorder's word although it has proposed another.
    CountAfterProposing,
    /// A recorder that has restarted confirms in the named run's place.
    AnyRunConfirms,
}

#[derive(Clone, Copy)]
struct Site {
    allowance: Allowance,
    flaw: Option<Flaw>,
}

/// The view in which an active run began, and how often it has moved its disk on since.
type Position = (usize, u8);
/// The same view, and a count. There is one token, whose latest key counts.
type Key = (usize, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    /// At a recorder, where the active run was when it sent the fact.
    position: Position,
    for_token: Option<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Call {
    key: Key,
    has_token: bool,
    is_retry: bool,
    /// The highest that had been acknowledged when it came.
    follows: Option<Key>,
    is_stored: bool,
    is_recorded: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Run {
    /// The site's is 0.
    machine: usize,
    has_stopped: bool,
    disk: Disk,
    /// A recorder confirms nothing in an earlier view.
    open_from: usize,
    /// An active run's first view, and the last that it knows.
    leads: Option<(usize, usize)>,
    for_token: Option<Key>,
    call: Option<Call>,
    has_proposed: bool,
    is_whole: bool,
    /// The machines that have answered a candidate's seal, and of which view.
    sealed: (usize, [bool; 3]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct View {
    active: usize,
    recorder: usize,
    former: [Option<Position>; 3],
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    runs: Vec<Run>,
    views: Vec<View>,
    highest: Option<Key>,
    given_for_token: Option<Key>,
    has_fallen: bool,
    has_second_key: bool,
    left: Allowance,
}

/// Each is taken by one run, and some with another.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call { has_token: bool },
    Store,
    MoveOn,
    Record(usize),
    CopyFacts(usize),
    Replace(usize),
    Learn,
    Seal(usize),
    Lead(usize),
    Restart,
    Copy { is_empty: bool },
}

impl Run {
    /// A new active run's disk may be behind another until its first commit.
    fn position(&self) -> Position {
        self.disk.position.max((self.leads.map_or(0, |(first, _)| first), 0))
    }
}

impl State {
    /// The last view's successor, in which the last recorder is a former one unless it `is_whole`.
    fn append(&mut self, active: usize, recorder: usize, until: Position, forgets: bool) {
        let View { recorder: last, mut former, .. } = self.views[self.views.len() - 1];
        former[self.runs[last].machine] = Some(until);
        former[self.runs[recorder].machine] = None;
        self.views.push(View { active, recorder, former: if forgets { [None; 3] } else { former } });
    }

    fn reply(&mut self, run: usize) {
        if let Some(call) = self.runs[run].call.take_if(|call| call.is_stored && call.is_recorded) {
            self.has_fallen |= !call.is_retry && Some(call.key) <= call.follows;
            self.highest = self.highest.max(Some(call.key));
            self.has_second_key |=
                call.has_token && *self.given_for_token.get_or_insert(call.key) != call.key;
        }
    }
}

impl Site {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Returns whether the active run may count on the answer.
    fn send(&self, state: &mut State, active: usize, to: usize, has_fact: bool) -> Option<bool> {
        let it @ Run { leads, for_token, has_proposed, .. } = state.runs[active];
        let (view, machine) = (leads?.1, state.runs[to].machine);
        let named = state.views[view].recorder;
        let is_named = to == named || self.has(Flaw::AnyRunConfirms) && machine == state.runs[named].machine;
        let recorder = &mut state.runs[to];
        (is_named && recorder.open_from <= view).then_some(())?;
        if has_fact && recorder.disk.for_token != for_token {
            recorder.disk = Disk { position: it.position(), for_token };
        }
        Some(!has_proposed || self.has(Flaw::CountAfterProposing))
    }

    fn take(&self, state: &mut State, run: usize, step: Step) -> Option<()> {
        let (it, last) = (state.runs[run], state.views.len() - 1);
        let own = &mut state.runs[run];
        match step {
            Step::Call { has_token } => {
                let (first, _) = it.leads.filter(|_| it.call.is_none())?;
                let known = it.for_token.filter(|_| has_token);
                let key = known.unwrap_or((first, self.allowance.calls - state.left.calls));
                own.for_token = if has_token { Some(key) } else { it.for_token };
                let (is_retry, follows) = (known.is_some(), state.highest);
                own.call =
                    Some(Call { key, has_token, is_retry, follows, is_stored: false, is_recorded: false });
            }
            Step::Store => {
                own.call.as_mut()?.is_stored = true;
                own.disk.for_token = it.for_token;
            }
            Step::MoveOn => {
                let (first, view) = it.leads?;
                own.disk = Disk { position: (first, (view - first + 1) as u8), for_token: it.for_token };
            }
            Step::Record(to) => {
                let counts = self.send(state, run, to, it.call?.has_token)?;
                state.runs[run].call.as_mut()?.is_recorded |= counts;
            }
            Step::CopyFacts(to) => state.runs[run].is_whole |= self.send(state, run, to, true)?,
            Step::Replace(recorder) => {
                it.leads.filter(|(_, view)| *view == last)?;
                let is_same = recorder == state.views[last].recorder;
                own.has_proposed = !is_same;
                state.append(
                    run,
                    recorder,
                    it.position(),
                    is_same && it.is_whole || self.has(Flaw::ForgetFormer),
                );
            }
            Step::Learn => {
                let (first, view) = it.leads?;
                state.views.get(view + 1).filter(|next| next.active == run)?;
                own.leads = Some((first, view + 1));
                if std::mem::take(&mut own.has_proposed) {
                    own.is_whole = false;
                    own.call.iter_mut().for_each(|call| call.is_recorded = false);
                }
            }
            Step::Seal(of) => {
                it.leads.is_none().then_some(())?;
                let recorder = &mut state.runs[of];
                recorder.open_from = if self.has(Flaw::AskWithoutSealing) { 0 } else { last + 1 };
                let (Run { machine, disk, .. }, own) = (*recorder, &mut state.runs[run]);
                if own.sealed.0 != last {
                    (own.sealed, own.for_token) = ((last, [false; 3]), None);
                }
                own.sealed.1[machine] = true;
                own.for_token =
                    own.for_token.max(disk.for_token.filter(|_| disk.position >= it.disk.position));
            }
            Step::Lead(recorder) => {
                let (View { recorder: named, former, .. }, (of, sealed)) = (state.views[last], it.sealed);
                let has_formers = (0..3).all(|at| sealed[at] || former[at] < Some(it.disk.position));
                (it.leads.is_none() && of == last && sealed[state.runs[named].machine] && has_formers)
                    .then_some(())?;
                let (leads, for_token) = (Some((last + 1, last + 1)), it.for_token.max(it.disk.for_token));
                state.runs[run] = Run { leads, for_token, sealed: Default::default(), ..it };
                state.append(run, recorder, (last + 1, 0), self.has(Flaw::ForgetFormer));
            }
            Step::Restart => {
                *own = Run { machine: it.machine, has_stopped: true, ..Run::default() };
                state.runs.push(Run { machine: it.machine, disk: it.disk, ..Run::default() });
            }
            Step::Copy { is_empty } => {
                let disk = if is_empty { Disk::default() } else { it.disk };
                state.runs.push(Run { machine: it.machine, disk, ..Run::default() });
            }
        }
        state.reply(run);
        Some(())
    }
}

impl Model for Site {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut runs = Vec::from_iter((0..3).map(|machine| Run { machine, ..Run::default() }));
        runs[0].leads = Some((0, 0));
        vec![State {
            runs,
            views: vec![View { recorder: 1, ..View::default() }],
            left: self.allowance,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<(usize, Step)>) {
        use Step::*;
        let running = || state.runs.iter().enumerate().filter(|(_, it)| !it.has_stopped);
        for (run, it) in running() {
            let mut add = |more: &[Step]| steps.extend(more.iter().map(|step| (run, *step)));
            add(&[Restart, Copy { is_empty: false }, Copy { is_empty: true }]);
            if it.machine == 0 {
                add(&[Call { has_token: false }, Call { has_token: true }, Store, MoveOn, Learn]);
                for (other, _) in running().filter(|(_, other)| other.machine != 0) {
                    add(&[Record(other), CopyFacts(other), Replace(other), Seal(other), Lead(other)]);
                }
            }
        }
    }

    fn next_state(&self, state: &State, (run, step): (usize, Step)) -> Option<State> {
        let mut left = state.left;
        match step {
            Step::Call { .. } => left.calls = left.calls.checked_sub(1)?,
            Step::Lead(_) | Step::Replace(_) => left.views = left.views.checked_sub(1)?,
            Step::Restart => left.restarts = left.restarts.checked_sub(1)?,
            Step::Copy { .. } => left.copies = left.copies.checked_sub(1)?,
            Step::Seal(_) if left.views == 0 => return None,
            _ => {}
        }
        let mut state = State { left, ..state.clone() };
        self.take(&mut state, run, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IDS_RISE, |_, it: &State| !it.has_fallen),
            Property::always(ONE_KEY, |_, it: &State| !it.has_second_key),
            Property::sometimes("a successor answers, after every fault", |_, it: &State| {
                it.left == Allowance::default() && it.highest.is_some_and(|(view, _)| view > 0)
            }),
        ]
    }
}

impl Bounded for Site {
    fn enlarge(&mut self) {
        self.allowance.restarts += 1;
    }
}

const SOUND: Site = Site { allowance: Allowance { views: 2, calls: 2, restarts: 0, copies: 1 }, flaw: None };

#[test]
fn recorders_change_beside_a_bad_machine() {
    holds(SOUND);
}

#[test]
fn each_broken_rule_is_caught() {
    let restart = Allowance { views: 1, restarts: 1, ..SOUND.allowance };
    for (flaw, allowance, invariant) in [
        (Flaw::AskWithoutSealing, SOUND.allowance, IDS_RISE),
        (Flaw::CountAfterProposing, SOUND.allowance, IDS_RISE),
        (Flaw::AnyRunConfirms, restart, IDS_RISE),
        (Flaw::ForgetFormer, SOUND.allowance, ONE_KEY),
    ] {
        breaks(Site { flaw: Some(flaw), allowance }, invariant);
    }
}

#[test]
fn a_bad_recorder_beside_a_bad_active_machine_can_lose_a_token() {
    breaks(Site { allowance: Allowance { copies: 2, ..SOUND.allowance }, ..SOUND }, ONE_KEY);
}
