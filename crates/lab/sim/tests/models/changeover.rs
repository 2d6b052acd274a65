//! Checks a change of voters in every order of events. The votes are the core's own code, and the steps of
//! `machine/changeover.rs` are restated here.
//!
//! Any message may be lost, any machine or voter may restart, and a machine may get an old or empty disk.
//! Every voter has a standby. Which of its machines is active means nothing to the vote, so it is left open.

use std::collections::{BTreeSet, VecDeque};

use keybraid_core::vote::{Stance, Vote};
use keybraid_core::wire::{Motion, Tally};
use keybraid_core::{NodeId, Side};
use stateright::{Checker, Model, Property};

const SIDES: [Side; 2] = [Side::First, Side::Second];
/// 0 for the list that the node starts with, and 1 for the other.
type List = usize;

/// A rule that is left out, to show that it is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Omission {
    Quiet,
    CloseOld,
    Confirm,
    StoreBeforeClearing,
    OnlyFirstMachinesVote,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Budget {
    attempts: u8,
    claims: u8,
    sessions: u8,
    restarts: u8,
    lost_disks: u8,
    voter_restarts: u8,
    delays: u8,
}

/// Of two, the greater is the more recent. `None` is an empty disk.
type Disk = Option<Position>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    incarnation: u8,
    changes: u8,
    list: List,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Idle,
    ClosingNew,
    Quieting,
    ClosingOld,
    Confirming,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Session {
    stage: Stage,
    /// The voters that have answered this stage's `Close`, by bit.
    closed: u8,
    /// The follower has yet to obey the last order.
    is_awaited: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Waiting,
    /// With the orders that are on their way: a list, and whether to be quiet.
    Following(VecDeque<(List, bool)>),
    /// With what its commits store.
    Active(Position, Option<Session>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Machine {
    role: Role,
    stance: Stance,
    list: List,
    is_quiet: bool,
    disk: Disk,
    /// Its partner has neither restarted nor been active since their last session began.
    knows_partner: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Packet {
    Motion(usize, Voter, Motion),
    Tally(usize, Voter, Tally),
}

/// A voter, and one of its two machines.
type Voter = (usize, usize);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    machines: [Machine; 2],
    votes: Vec<[Vote; 2]>,
    delayed: BTreeSet<Packet>,
    incarnations: u8,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Answered,
    AnswerDelayed,
    Delayed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Claim(usize),
    Withdraw(usize),
    Put(usize, Voter, Fate),
    Deliver(Packet),
    Lead(usize),
    /// The leader's next commit reaches this machine's disk.
    Store(usize),
    /// From being alone to releasing, by way of watching.
    Rejoin(usize),
    EndSession(usize),
    GiveUpRole(usize),
    Close(usize, Voter),
    Advance(usize),
    Abandon(usize),
    Obey(usize),
    Restart(usize),
    /// With the disk that it began with, or with none and these settings.
    LoseDisk(usize, Disk, List),
    RestartVoter(Voter),
}

struct Changeover {
    /// The list that each voter is on.
    lists: &'static [List],
    budget: Budget,
    without: Option<Omission>,
}

fn spend(left: &mut u8) -> Option<u64> {
    *left = left.checked_sub(1)?;
    Some(u64::from(*left))
}

impl Machine {
    fn session(&mut self) -> Option<&mut Session> {
        if let Role::Active(_, session) = &mut self.role { session.as_mut() } else { None }
    }

    fn take_stance(&mut self, stance: Stance) {
        self.is_quiet &= stance == self.stance;
        self.stance = stance;
    }
}

impl State {
    fn is_followed(&self, at: usize) -> bool {
        let roles = (&self.machines[at].role, &self.machines[1 - at].role);
        matches!(roles, (Role::Active(_, Some(_)), Role::Following(_)))
    }

    fn has_right(&self, at: usize) -> bool {
        self.machines[at].stance == Stance::Alone || self.is_followed(at)
    }

    fn activate(&mut self, at: usize) {
        if self.machines[at].role == Role::Waiting {
            self.incarnations += 1;
            let position =
                Position { incarnation: self.incarnations, changes: 0, list: self.machines[at].list };
            self.machines[at].role = Role::Active(position, None);
            self.machines.iter_mut().for_each(|machine| machine.knows_partner = false);
        }
    }

    fn decide(&mut self, at: usize, (voter, machine): Voter, motion: Motion) -> Tally {
        self.votes[voter][machine].decide(SIDES[at], motion)
    }

    fn delay(&mut self, packet: Packet) -> Option<()> {
        spend(&mut self.left.delays)?;
        self.delayed.insert(packet).then_some(())
    }

    /// The leader puts a list in force, and tells its follower to.
    fn order(&mut self, at: usize, list: List, is_quiet: bool, stage: Stage) {
        if let Role::Following(orders) = &mut self.machines[1 - at].role {
            orders.push_back((list, is_quiet));
        }
        let leader = &mut self.machines[at];
        let Role::Active(position, session) = &mut leader.role else { unreachable!() };
        (position.changes, position.list) = (position.changes + u8::from(list != leader.list), list);
        *session = Some(Session { stage, closed: 0, is_awaited: true });
        (leader.list, leader.is_quiet) = (list, is_quiet);
    }

    fn restart(&mut self, at: usize, disk: Disk, list: List) {
        self.machines[at] = Machine { disk, list: disk.map_or(list, |disk| disk.list), ..Machine::default() };
        self.machines[1 - at].knows_partner = false;
    }
}

impl Changeover {
    fn has(&self, rule: Omission) -> bool {
        self.without != Some(rule)
    }

    fn members(&self, list: List) -> impl Iterator<Item = usize> {
        (0..self.lists.len()).filter(move |voter| self.lists[*voter] == list)
    }

    /// The machines that answer for a list's voters.
    fn voters(&self, list: List) -> impl Iterator<Item = Voter> {
        let machines = if self.has(Omission::OnlyFirstMachinesVote) { 1 } else { 2 };
        self.members(list).flat_map(move |voter| (0..machines).map(move |machine| (voter, machine)))
    }

    fn hear(&self, state: &mut State, at: usize, (voter, _): Voter, tally: Tally) -> Option<Motion> {
        let machine = &mut state.machines[at];
        (self.lists[voter] == machine.list).then_some(())?;
        let voters = self.members(machine.list).count();
        let next = machine.stance.hear(SIDES[at], NodeId(voter as u16), tally, voters);
        let is_stored = machine.disk.is_some_and(|disk| disk.list == machine.list);
        let next =
            next.filter(|_| !machine.is_quiet && (is_stored || !self.has(Omission::StoreBeforeClearing)));
        if machine.stance == Stance::Alone {
            state.activate(at);
        }
        next
    }

    fn put(&self, state: &mut State, at: usize, voter: Voter, fate: Fate) -> Option<()> {
        let mut motion = state.machines[at].stance.motion();
        if motion == Motion::Ask {
            let tally = state.decide(at, voter, motion);
            motion = self.hear(state, at, voter, tally).filter(|_| fate != Fate::AnswerDelayed)?;
        } else if let Stance::Claiming { granted_by, .. } = &state.machines[at].stance {
            (!granted_by.contains(&NodeId(voter.0 as u16))).then_some(())?;
        }
        if fate == Fate::Delayed {
            return state.delay(Packet::Motion(at, voter, motion));
        }
        let tally = state.decide(at, voter, motion);
        match fate {
            Fate::AnswerDelayed => state.delay(Packet::Tally(at, voter, tally))?,
            _ => drop(self.hear(state, at, voter, tally)),
        }
        Some(())
    }

    fn lead(&self, state: &mut State, at: usize) -> Option<()> {
        let [leader, follower] = [at, 1 - at].map(|at| &state.machines[at]);
        let may_lead = match leader.role {
            Role::Waiting => leader.disk >= follower.disk,
            Role::Active(_, None) => leader.stance == Stance::Alone || leader.knows_partner,
            _ => false,
        };
        (may_lead && follower.role == Role::Waiting).then_some(())?;
        spend(&mut state.left.sessions)?;
        state.activate(at);
        let [leader, follower] = state.machines.get_disjoint_mut([at, 1 - at]).ok()?;
        if leader.stance != Stance::Alone {
            leader.take_stance(Stance::Watching);
        }
        follower.take_stance(Stance::Releasing);
        (follower.role, follower.list, leader.knows_partner) =
            (Role::Following([].into()), leader.list, true);
        let Role::Active(_, session) = &mut leader.role else { unreachable!() };
        *session = Some(Session::default());
        Some(())
    }

    fn advance(&self, state: &mut State, at: usize) -> Option<()> {
        let leader = &mut state.machines[at];
        let old = Some(leader.list).filter(|_| leader.stance == Stance::Releasing)?;
        let session = leader.session()?;
        let has_closed = |list| {
            let open = self.members(list).filter(|voter| session.closed >> voter & 1 == 0).count();
            2 * open <= self.members(list).count()
        };
        match session.stage {
            Stage::Idle => {
                spend(&mut state.left.attempts)?;
                session.stage = Stage::ClosingNew;
            }
            Stage::ClosingNew if has_closed(1 - old) => {
                state.order(at, old, self.has(Omission::Quiet), Stage::Quieting)
            }
            Stage::Quieting if !session.is_awaited => session.stage = Stage::ClosingOld,
            Stage::ClosingOld if has_closed(old) || !self.has(Omission::CloseOld) => {
                state.order(at, old, self.has(Omission::Quiet), Stage::Confirming)
            }
            Stage::Confirming if !session.is_awaited || !self.has(Omission::Confirm) => {
                state.order(at, 1 - old, false, Stage::Idle)
            }
            _ => return None,
        }
        Some(())
    }

    /// `None` if the step is not possible.
    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Claim(at) => {
                let machine = &mut state.machines[at];
                let is_free = matches!(machine.stance, Stance::Watching | Stance::Releasing);
                let is_changing = machine.session().is_some_and(|session| session.stage != Stage::Idle);
                (is_free && !is_changing && !matches!(machine.role, Role::Following(_))).then_some(())?;
                let (claim, only_if_held) = (spend(&mut state.left.claims)?, machine.disk.is_none());
                machine.take_stance(Stance::Claiming { claim, only_if_held, granted_by: BTreeSet::new() });
            }
            Step::Withdraw(at) => {
                let motion = state.machines[at].stance.change(Stance::Watching)?;
                self.voters(state.machines[at].list).for_each(|voter| _ = state.decide(at, voter, motion));
            }
            Step::Put(at, voter, fate) => self.put(state, at, voter, fate)?,
            Step::Deliver(packet) => {
                state.delayed.remove(&packet);
                match packet {
                    Packet::Motion(at, voter, motion) => _ = state.decide(at, voter, motion),
                    Packet::Tally(at, voter, tally) => {
                        let next = self.hear(state, at, voter, tally);
                        state.delayed.extend(next.map(|motion| Packet::Motion(at, voter, motion)));
                    }
                }
            }
            Step::Lead(at) => self.lead(state, at)?,
            Step::Store(at) => {
                let is_told =
                    state.is_followed(1 - at) && state.machines[at].role == Role::Following([].into());
                let Role::Active(position, _) = state.machines[if is_told { 1 - at } else { at }].role else {
                    return None;
                };
                state.machines[at].disk = Some(position);
            }
            Step::Rejoin(at) => {
                let is_in_step =
                    state.is_followed(at) && state.machines[at].disk == state.machines[1 - at].disk;
                let leader = &mut state.machines[at];
                leader.session()?;
                leader.take_stance(match leader.stance {
                    Stance::Alone => Stance::Watching,
                    Stance::Watching if is_in_step => Stance::Releasing,
                    _ => return None,
                });
            }
            Step::EndSession(at) => {
                let Role::Active(_, session) = &mut state.machines[at].role else { return None };
                session.take()?;
            }
            Step::GiveUpRole(at) => {
                let machine = &mut state.machines[at];
                (machine.role != Role::Waiting).then_some(())?;
                (machine.role, machine.knows_partner) = (Role::Waiting, false);
                machine.take_stance(Stance::Watching);
            }
            Step::Close(at, voter) => {
                let is_old = self.lists[voter.0] == state.machines[at].list;
                let session = state.machines[at].session()?;
                let is_due = session.stage == if is_old { Stage::ClosingOld } else { Stage::ClosingNew };
                (is_due && session.closed >> voter.0 & 1 == 0).then(|| session.closed |= 1 << voter.0)?;
                state.decide(at, voter, Motion::Close { nonce: u64::MAX });
            }
            Step::Advance(at) => self.advance(state, at)?,
            Step::Abandon(at) => {
                state.machines[at].session().filter(|session| session.stage != Stage::Idle)?;
                state.order(at, state.machines[at].list, false, Stage::Idle);
            }
            Step::Obey(at) => {
                let follower = &mut state.machines[at];
                let Role::Following(orders) = &mut follower.role else { return None };
                (follower.list, follower.is_quiet) = orders.pop_front()?;
                let is_awaited = !orders.is_empty();
                state.machines[1 - at].session().into_iter().for_each(|it| it.is_awaited = is_awaited);
            }
            Step::Restart(at) => {
                spend(&mut state.left.restarts)?;
                state.restart(at, state.machines[at].disk, state.machines[at].list);
            }
            Step::LoseDisk(at, disk, list) => {
                spend(&mut state.left.lost_disks)?;
                state.restart(at, disk, list);
            }
            Step::RestartVoter((voter, machine)) => {
                state.votes[voter][machine] = Vote::new((1 + spend(&mut state.left.voter_restarts)?) << 32);
            }
        }
        Some(())
    }
}

impl Model for Changeover {
    type State = State;
    type Action = Step;

    /// The first machine leads the second, and both have cleared the first list.
    fn init_states(&self) -> Vec<State> {
        let (stance, disk) = (Stance::Releasing, Some(Position::default()));
        let machine = |role| Machine { role, stance: stance.clone(), disk, ..Machine::default() };
        let roles = [Role::Active(Position::default(), Some(Session::default())), Role::Following([].into())];
        let mut state = State {
            machines: roles.map(machine),
            votes: vec![[Vote::new(0), Vote::new(1 << 16)]; self.lists.len()],
            delayed: BTreeSet::new(),
            incarnations: 0,
            left: self.budget,
        };
        state.machines[0].knows_partner = true;
        for (at, voter) in (0..2).flat_map(|at| self.voters(0).map(move |voter| (at, voter))) {
            self.put(&mut state, at, voter, Fate::Answered);
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        let everyone = || self.voters(0).chain(self.voters(1));
        steps.extend(state.delayed.iter().copied().map(Deliver).chain(everyone().map(RestartVoter)));
        for at in 0..2 {
            let own = [
                Claim, Withdraw, Lead, Store, Rejoin, EndSession, GiveUpRole, Advance, Abandon, Obey, Restart,
            ];
            steps.extend(own.map(|step| step(at)));
            steps.extend([
                LoseDisk(at, Some(Position::default()), 0),
                LoseDisk(at, None, 0),
                LoseDisk(at, None, 1),
            ]);
            steps.extend(everyone().map(|voter| Close(at, voter)));
            for voter in self.voters(state.machines[at].list) {
                steps.extend(
                    [Fate::Answered, Fate::AnswerDelayed, Fate::Delayed].map(|fate| Put(at, voter, fate)),
                );
            }
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        self.take(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_AT_A_TIME, |_, state: &State| !(state.has_right(0) && state.has_right(1))),
            Property::sometimes("the standby takes over on the new list", |_, state: &State| {
                state.machines[1].stance == Stance::Alone && state.machines[1].list == 1
            }),
        ]
    }
}

const ONE_AT_A_TIME: &str = "at most one machine has the right to reply";

const SMALL: Budget =
    Budget { attempts: 1, claims: 2, sessions: 1, restarts: 1, lost_disks: 1, voter_restarts: 0, delays: 0 };

fn check(lists: &'static [List], budget: Budget) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let checker = Changeover { lists, budget, without: None }.checker().threads(threads).spawn_dfs().join();
    checker.assert_properties();
    println!("{lists:?}, {budget:?}: {} states", checker.unique_state_count());
}

#[test]
fn with_a_lost_disk() {
    check(&[0, 1], Budget { claims: 3, ..SMALL });
}

#[test]
fn with_a_late_message_and_a_voter_that_restarts() {
    check(&[0, 1], Budget { sessions: 0, restarts: 0, voter_restarts: 1, delays: 1, ..SMALL });
}

#[test]
fn from_three_voters() {
    check(&[0, 0, 0, 1], Budget { sessions: 0, restarts: 0, ..SMALL });
}

/// The checker found each of these paths. Without the rule, both machines end up serving.
#[test]
fn each_rule_is_needed() {
    use Step::*;
    let (old, new) = ((0, 0), (1, 0));
    let put = |at, voter| Put(at, voter, Fate::Answered);
    let quieten = [Advance(0), Close(0, new), Advance(0), Obey(1), Advance(0)];
    let switch = [Advance(0), Obey(1), Advance(0)];
    let first_wins_on_new = [Claim(0), Obey(1), Store(1), put(1, new), put(0, new)];
    let second_wins = |disk, voter: Voter| [LoseDisk(1, disk, voter.0), Claim(1), put(1, voter)];
    let paths: [(_, &[&[Step]]); 5] = [
        (
            Omission::OnlyFirstMachinesVote,
            &[&[GiveUpRole(1), Claim(1), Claim(0), put(0, (0, 1)), put(1, old)]],
        ),
        (
            Omission::CloseOld,
            &[&quieten, &switch, &first_wins_on_new, &second_wins(Some(Position::default()), old)],
        ),
        (
            Omission::Quiet,
            &[&quieten, &[Close(0, old), put(0, old)], &switch, &first_wins_on_new, &second_wins(None, old)],
        ),
        (
            Omission::Confirm,
            &[
                &quieten,
                &[GiveUpRole(1), Claim(1), put(1, old), Close(0, old), put(1, old)],
                &[Advance(0), Advance(0), GiveUpRole(0), GiveUpRole(1), Lead(0)],
                &[Claim(0), Store(1), put(1, new), put(0, new)],
                &second_wins(None, old),
            ],
        ),
        (
            Omission::StoreBeforeClearing,
            &[
                &quieten,
                &[Close(0, old)],
                &switch,
                &[put(0, new), Restart(0), GiveUpRole(1), Lead(0), Claim(0), put(1, old), put(0, old)],
                &second_wins(None, new),
            ],
        ),
    ];
    for (rule, path) in paths {
        let model = Changeover { lists: &[0, 1], budget: Budget { claims: 3, ..SMALL }, without: Some(rule) };
        let mut states = model.init_states().into_iter();
        let end = states.find_map(|start| {
            path.concat().into_iter().try_fold(start, |at, step| model.next_state(&at, step))
        });
        assert!(end.is_some_and(|end| end.has_right(0) && end.has_right(1)), "{rule:?}");
    }
}
