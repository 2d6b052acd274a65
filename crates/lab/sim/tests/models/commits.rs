//! The rules by which views pass on what was acknowledged: seal, copy and commit. This is a model of the design, and
//! drives none of the core.
//!
//! Views form one chain, as [`register`](crate::register) shows. A commit carries the whole disk. Keys have no copy at
//! another node, so a view of one member promises only the order of IDs if that machine is bad.

use stateright::{Model, Property};

use crate::explore::{Allowance, Bounded, breaks, holds};

const IDS_RISE: &str = "IDs rise";
const REMEMBERED: &str = "whoever answers knows every acknowledged key";
const ONE_KEY: &str = "a token gets one key";
const KEPT: &str = "some machine keeps each acknowledged key";
const CAN_GO_ON: &str = "with every machine up, another view can begin and answer";

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// One of two members seals a view, although it has restarted.
    TrustOneDisk,
    AskWithoutSealing,
    /// A view of one member needs no seal.
    LeaveSoleMemberOpen,
    /// A sole member does not ask the destination after each call.
    NoCheck,
    RetryWithoutCommit,
    /// A copy takes away the bytes that its source lacks.
    OverwriteBytes,
    /// A standby joins before it has reached the base.
    JoinBehind,
}

/// Machine 0 is at the site, and machine 1 is its standby or its recorder.
#[derive(Clone, Copy)]
struct Site {
    has_standby: bool,
    may_go_alone: bool,
    allowance: Allowance,
    flaw: Option<Flaw>,
}

/// A view's place in [`State::views`], and a count of its commits.
type Position = (usize, u8);
/// A bit for each ID, so that a later one is above any set of earlier ones.
type Keys = u32;
const IDS_PER_VIEW: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Disk {
    position: Position,
    issued: Keys,
    /// There is one token, which any call may send.
    for_token: Keys,
    /// These are facts, so a recorder has them too.
    wrapped: Keys,
    bytes: Keys,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Run {
    machine: usize,
    has_stopped: bool,
    disk: Disk,
    /// It stores no commit of an earlier view. A restart forgets this.
    open_from: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct View {
    active: usize,
    standby: Option<usize>,
    commit: Option<Commit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Commit {
    disk: Disk,
    /// Whether the active run has yet to store it, and whether the standby has.
    awaits: [bool; 2],
    key: Keys,
    is_retry: bool,
    /// What had been acknowledged when the call came.
    follows: Keys,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    runs: Vec<Run>,
    views: Vec<View>,
    /// By machine, whether it has answered a seal of the last view, or need not.
    sealed: [bool; 2],
    /// The last view's.
    base: Position,
    /// The highest of that and of the positions in those answers.
    to_reach: Position,
    /// The latest view that has bound a key at the destination.
    bound_by: usize,
    bad_machines: [bool; 2],
    acknowledged: Keys,
    given_for_token: Keys,
    has_fallen: bool,
    has_forgotten: bool,
    left: Allowance,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Call {
        view: usize,
        has_token: bool,
    },
    Store {
        view: usize,
        at_standby: bool,
    },
    Seal(usize),
    /// Facts alone come by way of a spare witness.
    CatchUp {
        run: usize,
        from: usize,
        has_bytes: bool,
    },
    Lead {
        active: usize,
        standby: Option<usize>,
    },
    Restart(usize),
    Copy {
        of: usize,
        is_empty: bool,
    },
}

impl State {
    fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.runs.len()).filter(|run| !self.runs[*run].has_stopped)
    }

    fn runs_of(&self, machine: usize) -> impl Iterator<Item = usize> {
        self.running().filter(move |run| self.runs[*run].machine == machine)
    }

    fn has_bad_sole_member(&self) -> bool {
        self.views.iter().any(|it| it.standby.is_none() && self.bad_machines[self.runs[it.active].machine])
    }

    /// Of a machine's two runs, either may be the one that lasts.
    fn kept(&self) -> Keys {
        let held = |run: usize| self.runs[run].disk.bytes | self.runs[run].disk.wrapped;
        let at = |machine| self.runs_of(machine).fold(Keys::MAX, |keys, run| keys & held(run));
        at(0) | at(1)
    }

    fn reply(&mut self, Commit { disk, key, is_retry, follows, .. }: Commit) {
        self.has_fallen |= !is_retry && key <= follows;
        self.has_forgotten |= follows & !disk.issued != 0;
        self.acknowledged |= key;
        self.given_for_token |= key & disk.for_token;
    }
}

impl Site {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn holds_bytes(&self, run: &Run) -> bool {
        run.machine == 0 || self.has_standby
    }

    fn write(&self, run: &mut Run, new: Disk) -> Option<()> {
        (!run.has_stopped && new.position >= run.disk.position).then_some(())?;
        let own = if self.has(Flaw::OverwriteBytes) { 0 } else { run.disk.bytes & new.issued };
        run.disk = Disk { bytes: if self.holds_bytes(run) { own | new.bytes } else { 0 }, ..new };
        Some(())
    }

    fn call(&self, state: &mut State, view: usize, has_token: bool) -> Option<()> {
        let View { active, standby, commit: None } = state.views[view] else { return None };
        let Run { mut disk, has_stopped: false, .. } = state.runs[active] else { return None };
        let is_first = disk.position.0 < view;
        let asks_destination = is_first || standby.is_none() && !self.has(Flaw::NoCheck);
        (disk.position.0 <= view && !(asks_destination && state.bound_by > view)).then_some(())?;
        state.bound_by = state.bound_by.max(view);
        disk.position = (view, if is_first { 1 } else { disk.position.1 + 1 });
        let is_retry = has_token && disk.for_token != 0;
        let key =
            if is_retry { disk.for_token } else { 1 << (view * IDS_PER_VIEW + usize::from(disk.position.1)) };
        if !is_retry {
            disk.issued |= key;
            disk.bytes |= key;
            disk.wrapped |= if self.has_standby { 0 } else { key };
            disk.for_token |= if has_token { key } else { 0 };
        }
        ((disk.bytes | disk.wrapped) & key != 0).then_some(())?;
        let commit =
            Commit { disk, awaits: [true, standby.is_some()], key, is_retry, follows: state.acknowledged };
        match is_retry && self.has(Flaw::RetryWithoutCommit) {
            true => state.reply(commit),
            false => state.views[view].commit = Some(commit),
        }
        Some(())
    }

    /// The reply leaves with the last member's answer.
    fn store(&self, state: &mut State, view: usize, at_standby: bool) -> Option<()> {
        let View { active, standby, commit } = &mut state.views[view];
        let (member, stored) =
            (&mut state.runs[if at_standby { (*standby)? } else { *active }], commit.as_mut()?);
        (std::mem::take(&mut stored.awaits[usize::from(at_standby)]) && member.open_from <= view)
            .then_some(())?;
        self.write(member, stored.disk)?;
        commit.take_if(|it| it.awaits == [false; 2]).into_iter().for_each(|done| state.reply(done));
        Some(())
    }

    /// It takes one run that the view names, or each member's machine in any run.
    fn seal(&self, state: &mut State, run: usize) -> Option<()> {
        let (view, it) = (state.views.last()?, &mut state.runs[run]);
        (!state.sealed[it.machine]).then_some(())?;
        state.sealed[it.machine] = true;
        state.to_reach = state.to_reach.max(it.disk.position);
        let is_named = view.active == run || view.standby == Some(run);
        if is_named || self.has(Flaw::TrustOneDisk) {
            state.sealed = [true; 2];
        }
        if is_named && !self.has(Flaw::AskWithoutSealing) {
            it.open_from = state.views.len();
        }
        Some(())
    }

    fn lead(&self, state: &mut State, active: usize, standby: Option<usize>) -> Option<()> {
        let (it, last) = (state.runs[active], state.views.last()?);
        // No other disk could bring a sole member as far as it had come.
        let was_alone = last.standby.is_none() && state.runs[last.active].machine == it.machine;
        let may_lead = self.holds_bytes(&it) && (was_alone || it.disk.position >= state.to_reach);
        let may_follow = standby.map_or(self.may_go_alone, |run| {
            let Run { machine, disk, .. } = state.runs[run];
            machine != it.machine && (disk.position >= it.disk.position || self.has(Flaw::JoinBehind))
        });
        (state.sealed == [true; 2] && may_lead && may_follow).then_some(())?;
        state.views.push(View { active, standby, commit: None });
        state.sealed = [0, 1].map(|machine| {
            standby.is_none() && (machine != it.machine || self.has(Flaw::LeaveSoleMemberOpen))
        });
        (state.base, state.to_reach) = (it.disk.position, it.disk.position);
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Call { view, has_token } => self.call(state, view, has_token)?,
            Step::Store { view, at_standby } => self.store(state, view, at_standby)?,
            Step::Seal(run) => self.seal(state, run)?,
            Step::CatchUp { run, from, has_bytes } => {
                let disk = state.runs[from].disk;
                self.write(&mut state.runs[run], if has_bytes { disk } else { Disk { bytes: 0, ..disk } })?;
            }
            Step::Lead { active, standby } => self.lead(state, active, standby)?,
            Step::Restart(run) => {
                let Run { machine, disk, .. } = state.runs[run];
                state.runs[run] = Run { machine, has_stopped: true, ..Run::default() };
                state.runs.push(Run { machine, disk, ..Run::default() });
            }
            Step::Copy { of, is_empty } => {
                let Run { machine, disk, .. } = state.runs[of];
                state.bad_machines[machine] = true;
                state.runs.push(Run {
                    machine,
                    disk: if is_empty { Disk::default() } else { disk },
                    ..Run::default()
                });
            }
        }
        Some(())
    }

    /// Liveness. The faults end, and only each machine's newest run is left.
    fn can_go_on(&self, state: &State, machines: [usize; 2]) -> bool {
        let (state, view) = (&mut state.clone(), state.views.len());
        let [active, standby] =
            machines.map(|machine| state.runs_of(machine).last().expect("each machine runs"));
        // A new candidate seals afresh, since the answers so far may have come from a run that has gone.
        state.to_reach = state.base;
        state.sealed = [false; 2];
        for (run, from) in [(active, standby), (standby, active)] {
            self.take(state, Step::Seal(run));
            self.take(state, Step::CatchUp { run, from, has_bytes: true });
        }
        [
            Step::Lead { active, standby: Some(standby) },
            Step::Call { view, has_token: false },
            Step::Store { view, at_standby: false },
            Step::Store { view, at_standby: true },
        ]
        .into_iter()
        .all(|step| self.take(state, step).is_some())
    }
}

impl Model for Site {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let runs = vec![Run::default(), Run { machine: 1, ..Run::default() }];
        let views = vec![View { standby: Some(1), ..View::default() }];
        vec![State { runs, views, left: self.allowance, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (view, flag) in (0..state.views.len()).flat_map(|view| [(view, false), (view, true)]) {
            steps.extend([Step::Call { view, has_token: flag }, Step::Store { view, at_standby: flag }]);
        }
        for run in state.running() {
            steps.extend([Step::Seal(run), Step::Restart(run), Step::Lead { active: run, standby: None }]);
            steps.extend([false, true].map(|is_empty| Step::Copy { of: run, is_empty }));
            for other in state.running() {
                steps.push(Step::Lead { active: run, standby: Some(other) });
                if state.runs[other].disk.position > state.runs[run].disk.position {
                    steps.extend([false, true].map(|has_bytes| Step::CatchUp {
                        run,
                        from: other,
                        has_bytes,
                    }));
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut left = state.left;
        match step {
            Step::Call { .. } => left.calls = left.calls.checked_sub(1)?,
            Step::Lead { .. } => left.views = left.views.checked_sub(1)?,
            Step::Restart(_) => left.restarts = left.restarts.checked_sub(1)?,
            Step::Copy { .. } => left.copies = left.copies.checked_sub(1)?,
            Step::Seal(_) if left.views == 0 => return None,
            _ => {}
        }
        let mut state = State { left, ..state.clone() };
        self.take(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IDS_RISE, |_, it: &State| !it.has_fallen),
            Property::always(REMEMBERED, |_, it: &State| !it.has_forgotten || it.has_bad_sole_member()),
            Property::always(ONE_KEY, |_, it: &State| {
                it.given_for_token.count_ones() <= 1 || it.has_bad_sole_member()
            }),
            Property::always(KEPT, |_, it: &State| {
                it.acknowledged & !it.kept() == 0 || it.has_bad_sole_member()
            }),
            Property::always(CAN_GO_ON, |site: &Self, it| {
                site.can_go_on(it, [0, 1]) || site.can_go_on(it, [1, 0])
            }),
            Property::sometimes("the last view answers, after every fault", |_, it: &State| {
                it.left == Allowance::default()
                    && it.acknowledged >> ((it.views.len() - 1) * IDS_PER_VIEW) != 0
            }),
        ]
    }
}

impl Bounded for Site {
    fn enlarge(&mut self) {
        self.allowance.restarts += 1;
    }
}

const ONE_COPY: Allowance = Allowance { views: 2, calls: 2, restarts: 0, copies: 1 };
const ONE_RESTART: Allowance = Allowance { restarts: 1, copies: 0, ..ONE_COPY };
const PAIRED: Site = Site { has_standby: true, may_go_alone: false, allowance: ONE_COPY, flaw: None };
const MAY_GO_ALONE: Site = Site { may_go_alone: true, ..PAIRED };

#[test]
fn a_standby_comes_and_goes_beside_a_bad_machine() {
    holds(MAY_GO_ALONE);
}

#[test]
fn a_recorder_comes_and_goes_beside_a_bad_machine() {
    holds(Site { has_standby: false, ..MAY_GO_ALONE });
}

#[test]
fn a_standby_comes_and_goes_through_a_restart() {
    holds(Site { allowance: ONE_RESTART, ..MAY_GO_ALONE });
}

#[test]
fn one_restarted_member_that_seals_alone_is_caught() {
    breaks(Site { flaw: Some(Flaw::TrustOneDisk), ..PAIRED }, ONE_KEY);
}

#[test]
fn asking_without_sealing_is_caught() {
    breaks(Site { flaw: Some(Flaw::AskWithoutSealing), ..PAIRED }, REMEMBERED);
}

#[test]
fn leaving_a_sole_member_unsealed_is_caught_with_no_bad_machine() {
    breaks(
        Site { flaw: Some(Flaw::LeaveSoleMemberOpen), allowance: ONE_RESTART, ..MAY_GO_ALONE },
        REMEMBERED,
    );
}

#[test]
fn a_sole_member_that_does_not_check_is_caught() {
    let allowance = Allowance { calls: 3, ..ONE_COPY };
    breaks(Site { flaw: Some(Flaw::NoCheck), allowance, ..MAY_GO_ALONE }, IDS_RISE);
}

#[test]
fn a_retry_with_no_commit_is_caught() {
    breaks(Site { flaw: Some(Flaw::RetryWithoutCommit), ..PAIRED }, KEPT);
}

#[test]
fn a_copy_that_overwrites_bytes_is_caught() {
    breaks(Site { flaw: Some(Flaw::OverwriteBytes), ..PAIRED }, KEPT);
}

#[test]
fn a_standby_that_joins_behind_is_caught() {
    breaks(Site { flaw: Some(Flaw::JoinBehind), ..PAIRED }, CAN_GO_ON);
}

#[test]
fn two_bad_machines_can_lose_a_key() {
    breaks(Site { allowance: Allowance { copies: 2, ..ONE_COPY }, ..PAIRED }, KEPT);
}
