//! Which standby may take over, and with which keys. This is a model of the design, and drives none of the core.
//!
//! A standby that is in step inherits the keys that are earmarked for it.
//!
//! A view that no longer waits for a silent standby may still name it as its **heir**. Replies and new sessions then wait
//! for the recorder's named run, and whatever else others act on still waits for the heir. So the heir lacks only deeds,
//! and may lead once it has sealed that run. The core's rules are in `machine/roles/heir.rs`.
//!
//! Views form one chain, as [`register`](crate::register) shows. The active run may go on unaware that it has been
//! replaced. It is never restarted, since its disk has all that the heir's has.

use stateright::{Model, Property};

use crate::explore::{Allowance, Bounded, breaks, holds};

const BITS_ONCE: &str = "no key's bits go to two calls";
const UNTAKEN: &str = "no disk gives an inherited key to another call";
const PAD_ONCE: &str = "pad is used once";
const IDS_RISE: &str = "IDs rise";
const ONE_KEY: &str = "a token gets one key";
const CURRENT: &str = "a run that has been replaced vouches for nothing";
const KEPT: &str = "the successor has every acknowledged key";

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// An earmarked key is taken as soon as its release has been sent.
    TakeOnRelease,
    /// A standby is named again before it has all that was done without it.
    JoinBehind,
    /// An heir keeps its list, although releases have not waited for it.
    HeirKeepsEarmarks,
    /// Beside an heir, a reply leaves without the recorder, as a lone machine's may.
    ReplyWithoutRecorder,
    /// A session or a denial that waited for the standby leaves once a view has dropped that, although it names an heir.
    VouchOnView,
    BindWithoutHeir,
    GrantWithoutHeir,
    LeadWithoutSealing,
    /// The heir has sealed an earlier view, and the active run has got past that with another.
    KeepOldSeal,
    /// It takes the word of a recorder that has restarted.
    SealAnyRun,
    /// A view keeps its heir although it names another recorder.
    ChangeRecorder,
    /// A view names an heir although the one before it had none.
    NameLate,
}

#[derive(Clone, Copy)]
struct Site {
    allowance: Allowance,
    /// The active run's one commit that is for no call.
    other: Change,
    flaw: Option<Flaw>,
}

/// Each is bound at the start unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Key {
    Free,
    Earmarked,
    /// The active run has yet to bind it.
    Later,
    /// One that the successor binds.
    New,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Change {
    Bind,
    Release,
    Grant,
    /// A new session or a denial. It writes nothing, and says that this run's disk is the latest.
    Vouch,
    /// There is one token.
    Issue {
        key: Key,
        has_token: bool,
        follows_successor: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Commit {
    change: Change,
    /// The run of a recorder that has confirmed it.
    recorded_by: Option<u8>,
    is_acted_on: bool,
    /// It was made after the successor had begun to lead.
    is_stale: bool,
}

/// What a view makes of the other machine.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Second {
    Standby,
    /// With the run of the recorder.
    Heir(u8),
    Nothing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Recorder {
    /// It confirms nothing in an earlier view.
    open_from: usize,
    for_token: Option<Key>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// Those of the active run, which knows that the first `known` + 1 are chosen.
    views: Vec<Second>,
    known: usize,
    commits: Vec<Commit>,
    recorders: Vec<Recorder>,
    /// How many of the commits the standby has stored.
    synced: usize,
    has_given_up: bool,
    /// The view that it has sealed, and the key that it was told the token has.
    sealed: Option<(usize, Option<Key>)>,
    /// Once it leads: the token's key, and whether it may issue the earmarked one.
    successor: Option<(Option<Key>, bool)>,
    has_successor_replied: bool,
    has_successor_granted: bool,
    /// Each acknowledged key, and whether that was for the token.
    given: Vec<(Key, bool)>,
    has_fallen: bool,
    left: Allowance,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Commit(Change),
    Record(usize),
    Act(usize),
    Propose(Second),
    Learn,
    RestartRecorder,
    Sync,
    GiveUp,
    Seal,
    Lead,
    SuccessorReplies { has_token: bool },
    SuccessorGrants,
}

impl State {
    fn find(&self, change: Change) -> Option<&Commit> {
        self.commits.iter().find(|it| it.change == change)
    }

    fn has_acted_on(&self, change: Change) -> bool {
        self.find(change).is_some_and(|it| it.is_acted_on)
    }

    fn standby_has(&self, change: Change) -> bool {
        self.commits[..self.synced].iter().any(|it| it.change == change)
    }

    fn issues(&self, commits: usize) -> impl Iterator<Item = (Key, bool)> {
        self.commits[..commits].iter().filter_map(|it| match it.change {
            Change::Issue { key, has_token, .. } => Some((key, has_token)),
            _ => None,
        })
    }

    fn newest_recorder(&self) -> u8 {
        self.recorders.len() as u8 - 1
    }
}

impl Site {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_commit(&self, state: &State, change: Change) -> bool {
        let Change::Issue { key, has_token, .. } = change else { return state.find(change).is_none() };
        let is_ready = match key {
            Key::Earmarked if self.has(Flaw::TakeOnRelease) => state.find(Change::Release).is_some(),
            Key::Earmarked => state.has_acted_on(Change::Release),
            Key::Later => state.has_acted_on(Change::Bind),
            _ => true,
        };
        is_ready && state.issues(state.commits.len()).all(|it| it.0 != key && !(it.1 && has_token))
    }

    fn may_act(&self, state: &State, at: usize, second: Second) -> bool {
        let (commit, is_synced) = (state.commits[at], at < state.synced);
        match (second, commit.change) {
            (Second::Standby, _) => is_synced,
            (Second::Heir(run), Change::Issue { .. }) => {
                commit.recorded_by == Some(run) || self.has(Flaw::ReplyWithoutRecorder)
            }
            (Second::Heir(run), Change::Vouch) => {
                commit.recorded_by == Some(run) || self.has(Flaw::VouchOnView)
            }
            (Second::Heir(_), Change::Bind) => is_synced || self.has(Flaw::BindWithoutHeir),
            (Second::Heir(_), Change::Grant) => is_synced || self.has(Flaw::GrantWithoutHeir),
            (Second::Heir(_), Change::Release) | (Second::Nothing, _) => true,
        }
    }

    fn may_follow(&self, state: &State, last: Second, next: Second) -> bool {
        let has_caught_up = state.commits[state.synced..].iter().all(|it| !it.is_acted_on);
        match (last, next) {
            (Second::Standby, _) | (_, Second::Nothing) => true,
            (_, Second::Standby) => has_caught_up || self.has(Flaw::JoinBehind),
            (Second::Heir(_), _) => last == next || self.has(Flaw::ChangeRecorder),
            (Second::Nothing, _) => self.has(Flaw::NameLate),
        }
    }

    fn lead(&self, state: &mut State) -> Option<()> {
        let last = state.views.len() - 1;
        let (recalled, keeps_list) = match state.views[last] {
            Second::Standby => (None, true),
            Second::Heir(_) if self.has(Flaw::LeadWithoutSealing) => (None, false),
            Second::Heir(_) => {
                let (_, recalled) = state.sealed.filter(|it| it.0 == last || self.has(Flaw::KeepOldSeal))?;
                (recalled, self.has(Flaw::HeirKeepsEarmarks))
            }
            Second::Nothing => return None,
        };
        let stored = state.issues(state.synced).find_map(|(key, has_token)| has_token.then_some(key));
        state.successor = Some((stored.or(recalled), keeps_list && !state.standby_has(Change::Release)));
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        let (last, newest) = (state.views.len() - 1, state.newest_recorder());
        let is_waiting = state.has_given_up && state.successor.is_none();
        match step {
            Step::Commit(change) => {
                self.may_commit(state, change).then_some(())?;
                let is_stale = change == Change::Vouch && state.successor.is_some();
                state.commits.push(Commit { change, recorded_by: None, is_acted_on: false, is_stale });
            }
            Step::Record(at) => {
                let for_token = match state.commits[at].change {
                    Change::Issue { key, has_token, .. } => has_token.then_some(key),
                    Change::Vouch => None,
                    _ => return None,
                };
                let recorder = &mut state.recorders[usize::from(newest)];
                (state.views[state.known] == Second::Heir(newest) && recorder.open_from <= state.known)
                    .then_some(())?;
                recorder.for_token = recorder.for_token.or(for_token);
                state.commits[at].recorded_by = Some(newest);
            }
            Step::Act(at) => {
                // Any view that it has proposed may have been chosen.
                let may_act = state.views[state.known..].iter().all(|it| self.may_act(state, at, *it));
                (may_act && !std::mem::replace(&mut state.commits[at].is_acted_on, true)).then_some(())?;
                if let Change::Issue { key, has_token, follows_successor } = state.commits[at].change {
                    state.given.push((key, has_token));
                    state.has_fallen |= follows_successor;
                }
            }
            Step::Propose(next) => {
                (state.known == last && state.successor.is_none()).then_some(())?;
                self.may_follow(state, state.views[last], next).then(|| state.views.push(next))?;
            }
            Step::Learn => state.known = Some(last).filter(|it| *it > state.known)?,
            Step::RestartRecorder => state.recorders.push(Recorder::default()),
            Step::Sync => {
                (!state.has_given_up && state.synced < state.commits.len()).then(|| state.synced += 1)?
            }
            Step::GiveUp => (!std::mem::replace(&mut state.has_given_up, true)).then_some(())?,
            Step::Seal => {
                let Second::Heir(named) = state.views[last] else { return None };
                (is_waiting && (named == newest || self.has(Flaw::SealAnyRun))).then_some(())?;
                let recorder = &mut state.recorders[usize::from(newest)];
                (recorder.open_from, state.sealed) = (last + 1, Some((last, recorder.for_token)));
            }
            Step::Lead => is_waiting.then(|| self.lead(state))??,
            Step::SuccessorReplies { has_token } => {
                let (for_token, has_earmarked) = state.successor.as_mut()?;
                let key =
                    for_token.filter(|_| has_token).unwrap_or_else(|| match std::mem::take(has_earmarked) {
                        true => Key::Earmarked,
                        false => Key::New,
                    });
                *for_token = for_token.or(has_token.then_some(key));
                state.given.push((key, has_token));
                state.has_successor_replied = true;
            }
            Step::SuccessorGrants => {
                (state.successor.is_some() && !state.standby_has(Change::Grant)).then_some(())?;
                state.has_successor_granted = true;
            }
        }
        Some(())
    }
}

impl Model for Site {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (views, recorders) = (vec![Second::Standby], vec![Recorder::default()]);
        vec![State { views, recorders, left: self.allowance, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Learn, RestartRecorder, Sync, GiveUp, Seal, Lead, SuccessorGrants]);
        steps.push(Commit(self.other));
        steps.extend([Second::Standby, Second::Heir(state.newest_recorder()), Second::Nothing].map(Propose));
        steps.extend((0..state.commits.len()).flat_map(|at| [Record(at), Act(at)]));
        for has_token in [false, true] {
            let follows_successor = state.has_successor_replied;
            let issue = |key| Commit(Change::Issue { key, has_token, follows_successor });
            steps.extend([Key::Free, Key::Earmarked, Key::Later].map(issue));
            steps.push(SuccessorReplies { has_token });
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut left = state.left;
        match step {
            Step::Commit(Change::Issue { .. }) | Step::SuccessorReplies { .. } => {
                left.calls = left.calls.checked_sub(1)?
            }
            Step::Propose(_) => left.views = left.views.checked_sub(1)?,
            Step::RestartRecorder => left.restarts = left.restarts.checked_sub(1)?,
            _ => {}
        }
        let mut state = State { left, ..state.clone() };
        self.take(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BITS_ONCE, |_, it: &State| {
                let calls = || it.given.iter().filter(|(key, _)| *key == Key::Earmarked);
                calls().count() < 2 || calls().all(|(_, has_token)| *has_token)
            }),
            Property::always(PAD_ONCE, |_, it: &State| {
                !(it.has_successor_granted && it.has_acted_on(Change::Grant))
            }),
            Property::always(CURRENT, |_, it: &State| {
                !it.commits.iter().any(|it| it.is_stale && it.is_acted_on)
            }),
            Property::always(IDS_RISE, |_, it: &State| !it.has_fallen),
            Property::always(ONE_KEY, |_, it: &State| {
                let mut keys = it.given.iter().filter(|(_, has_token)| *has_token);
                keys.next().is_none_or(|first| keys.all(|it| it == first))
            }),
            Property::always(KEPT, |_, it: &State| {
                it.successor.is_none()
                    || it.standby_has(Change::Bind)
                    || it.given.iter().all(|it| it.0 != Key::Later)
            }),
            Property::always(UNTAKEN, |_, it: &State| {
                it.successor.is_none_or(|(_, has_earmarked)| !has_earmarked)
                    || it.issues(it.commits.len()).all(|it| it.0 != Key::Earmarked)
            }),
            Property::sometimes("an heir answers a retry from its recorder's deed", |_, it: &State| {
                it.synced == 0 && it.has_successor_replied && it.given == [(Key::Free, true); 2]
            }),
            Property::sometimes(
                "a standby that was dropped and named again issues its key",
                |_, it: &State| {
                    it.views.contains(&Second::Nothing)
                        && it.given == [(Key::Earmarked, false)]
                        && it.commits.is_empty()
                },
            ),
        ]
    }
}

impl Bounded for Site {
    fn enlarge(&mut self) {
        self.allowance.views += 1;
    }
}

const SOUND: Site = Site {
    allowance: Allowance { views: 2, calls: 2, restarts: 1, copies: 0 },
    other: Change::Release,
    flaw: None,
};

#[test]
fn a_standby_or_an_heir_takes_over_with_all_that_it_needs() {
    [Change::Release, Change::Bind, Change::Grant, Change::Vouch]
        .into_iter()
        .for_each(|other| holds(Site { other, ..SOUND }));
}

#[test]
fn each_broken_rule_is_caught() {
    for (flaw, invariant) in [
        (Flaw::TakeOnRelease, UNTAKEN),
        (Flaw::JoinBehind, BITS_ONCE),
        (Flaw::HeirKeepsEarmarks, BITS_ONCE),
        (Flaw::ReplyWithoutRecorder, IDS_RISE),
        (Flaw::VouchOnView, CURRENT),
        (Flaw::BindWithoutHeir, KEPT),
        (Flaw::GrantWithoutHeir, PAD_ONCE),
        (Flaw::LeadWithoutSealing, IDS_RISE),
        (Flaw::KeepOldSeal, ONE_KEY),
        (Flaw::SealAnyRun, ONE_KEY),
        (Flaw::ChangeRecorder, ONE_KEY),
        (Flaw::NameLate, PAD_ONCE),
    ] {
        let other = match invariant {
            CURRENT => Change::Vouch,
            KEPT => Change::Bind,
            PAD_ONCE => Change::Grant,
            _ => Change::Release,
        };
        breaks(Site { flaw: Some(flaw), other, ..SOUND }, invariant);
    }
}
