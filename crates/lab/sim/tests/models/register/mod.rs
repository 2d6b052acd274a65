//! Drives the core's own register through every order of events.
//!
//! One step carries a request and its answer. Any step can be put off for ever, and a stopped run's last request can
//! still arrive, which gives pauses, cuts and late messages. A restored disk is a copy that takes its first step late.
//! A run's own vote comes first.

mod cases;

use std::collections::BTreeSet;
use std::sync::Arc;

use keybraid_core::view::register::{Answer, Member, Note, Proposer, Quorum, Verb, View, Witness};
use keybraid_core::wire::Incarnation;
use keybraid_core::{MachineId, NodeId, Side};
use stateright::{Model, Property};

use crate::explore::Bounded;

const ONE_SUCCESSOR: &str = "each view has one successor";
const NO_FORK: &str = "a lineage never forks";
const CAN_LEAD: &str = "any run that is left in peace comes to lead";

/// Each is a way to misuse the register.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// Every run of a witness answers as the named one, as in plain Paxos.
    TrustDisks,
    /// A new run does so once it has taken the best of the other witnesses' notes.
    RecoverByName,
    /// A wide quorum keeps the lineage.
    KeepLineage,
    /// The node's own machines agree to anything, and keep no note.
    NoOwnNote,
    /// An active run uses its ballot 0 a second time.
    ForgetBallot,
    /// An empty disk takes its first view's witnesses from today's settings.
    TrustSettings,
    NeverWide,
}

#[derive(Clone, Copy)]
struct Register {
    machines: usize,
    /// The nodes on the first list of witnesses, and on any that a later view may have instead.
    lists: &'static [&'static [u16]],
    /// Any one of these witnesses may be down for good when a run must come to lead.
    may_be_down: &'static [u16],
    /// Faults strike only the witnesses, and no run gives up a ballot or begins a lineage without need.
    spares_site: bool,
    /// How many machines may be bad at once.
    most_bad: usize,
    allowance: Allowance,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Allowance {
    ballots: u8,
    restarts: u8,
    copies: u8,
}

/// Its name is its place in [`State::runs`].
#[derive(Clone, Debug, PartialEq, Hash)]
struct Run {
    machine: MachineId,
    /// `None` once it has stopped.
    note: Option<Arc<Note>>,
    /// Only at the node's own machines.
    proposer: Option<Arc<Proposer>>,
    answers_as: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Chosen {
    number: u64,
    nonce: u64,
    lineage: u64,
}

impl From<&View> for Chosen {
    fn from(view: &View) -> Self {
        Self { number: view.name.number, nonce: view.name.nonce, lineage: view.lineage }
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    runs: Vec<Run>,
    /// Each view that any run has taken as chosen.
    chosen: BTreeSet<Chosen>,
    /// How many witnesses have taken a step, if they are alike.
    touched: u16,
    left: Allowance,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Prepare(usize),
    Propose {
        run: usize,
        list: usize,
        is_wide: bool,
    },
    Send {
        run: usize,
        to: usize,
    },
    Restart(usize),
    Copy {
        of: usize,
        is_empty: bool,
    },
    /// Between ballots, one of a machine's two runs stops, and the other knows all that it did. So it is good again.
    Mend {
        stops: usize,
    },

    Forget(usize),
}

impl State {
    fn running(&self) -> impl Iterator<Item = (usize, &Run, &Note)> {
        self.runs.iter().enumerate().filter_map(|(index, run)| Some((index, run, run.note.as_deref()?)))
    }

    fn newest(&self, machine: MachineId) -> usize {
        self.running().filter(|(_, run, _)| run.machine == machine).last().expect("each machine runs").0
    }

    fn bad_machines(&self) -> usize {
        self.running().filter(|(index, run, _)| self.newest(run.machine) != *index).count()
    }

    fn best_note_besides(&self, witness: usize) -> Option<&Note> {
        let others = self.running().filter(|(run, it, _)| *run != witness && it.proposer.is_none());
        others
            .map(|(.., note)| note)
            .max_by_key(|note| (note.view.name, note.accepted.as_ref().map(|it| it.0), note.promised))
    }

    fn proposer(&mut self, run: usize) -> &mut Proposer {
        Arc::make_mut(self.runs[run].proposer.as_mut().expect("it is one of the node's"))
    }

    /// For each two views with one number, whether they have one lineage.
    fn forks(&self) -> impl Iterator<Item = bool> {
        self.chosen.iter().flat_map(|view| {
            let rivals = self.chosen.iter().filter(|it| it.number == view.number && it.nonce != view.nonce);
            rivals.map(|rival| rival.lineage == view.lineage)
        })
    }
}

impl Register {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Only the voters, with no run named.
    fn voters(&self, list: usize) -> View {
        let own = [Side::First, Side::Second].map(|side| MachineId { node: NodeId(0), side });
        let witness = |node: &u16| Witness { machine: MachineId::first(NodeId(*node)), run: None };
        let witnesses = self.lists[list].iter().map(witness).collect();
        View { machines: own[..self.machines].to_vec(), witnesses, ..View::default() }
    }

    fn led_by(&self, state: &State, run: usize, list: usize, name: Incarnation) -> View {
        let active = Some(Member { machine: state.runs[run].machine, run: run as u64 });
        let mut view = View { name, active, ..self.voters(list) };
        view.witnesses
            .iter_mut()
            .for_each(|it| it.run = Some(state.runs[state.newest(it.machine)].answers_as as u64));
        view
    }

    fn start(&self, state: &mut State, machine: MachineId, note: Arc<Note>) {
        let name = state.runs.len();
        let view = match note.view.name.number {
            0 if self.has(Flaw::TrustSettings) => self.voters(self.lists.len() - 1),
            0 => self.voters(0),
            _ => note.view.clone(),
        };
        let proposer = (machine.node == NodeId(0)).then(|| Arc::new(Proposer::new(name as u64, view)));
        let first = state.runs.iter().position(|run| run.machine == machine);
        let answers_as =
            first.filter(|_| self.has(Flaw::TrustDisks) || self.has(Flaw::RecoverByName)).unwrap_or(name);
        state.runs.push(Run { machine, note: Some(note), proposer, answers_as });
    }

    /// `fresh` stands for a random number.
    fn propose(&self, state: &mut State, run: usize, list: usize, is_wide: bool, fresh: u64) -> bool {
        let &View { name, lineage, .. } = state.proposer(run).view();
        let own = self.led_by(state, run, list, Incarnation { number: name.number + 1, nonce: fresh });
        let lineage = if self.has(Flaw::KeepLineage) { lineage } else { fresh };
        state.proposer(run).propose(own, (is_wide && !self.has(Flaw::NeverWide)).then_some(lineage))
    }

    fn send(&self, state: &mut State, run: usize, to: usize) {
        let request = state.proposer(run).request();
        let voter = &mut state.runs[to];
        let mut note = Note::clone(voter.note.as_ref().expect("it is running"));
        if note.apply(&request) && !(self.has(Flaw::NoOwnNote) && voter.proposer.is_some()) {
            voter.note = Some(Arc::new(note.clone()));
        }
        let (from, answer) = (voter.machine, Answer { run: voter.answers_as as u64, note });
        if state.proposer(run).hear(from, &answer) {
            let chosen = state.proposer(run).view().into();
            state.chosen.insert(chosen);
        }
    }

    /// Liveness. From here on only `run` tries, and it reaches one run of each voter that is not down for good.
    fn comes_to_lead(&self, state: &State, run: usize, down: Option<u16>) -> bool {
        const FIRST_NONCE: u64 = 1 << 32;
        let state = &mut state.clone();
        let canvass = |state: &mut State| {
            let voters = Vec::from_iter(state.proposer(run).view().voters());
            for voter in voters.iter().filter(|voter| Some(voter.node.0) != down) {
                self.send(state, run, state.newest(*voter));
            }
        };
        // One ballot may be spent on learning each list's last view, one be outbid, and one finish another's proposal.
        (FIRST_NONCE..).take(self.lists.len() + 3).any(|fresh| {
            state.proposer(run).prepare();
            canvass(state);
            let is_wide = state.proposer(run).promised() == Some(Quorum::Wide);
            if self.propose(state, run, self.lists.len() - 1, is_wide, fresh) {
                canvass(state);
            }
            state.proposer(run).view().name.nonce >= FIRST_NONCE
        })
    }

    fn proposers_steps(&self, state: &State, run: usize, proposer: &Proposer, steps: &mut Vec<Step>) {
        let request = proposer.request();
        // A refusal changes nothing but the number of a later round.
        let matters = |note: &Note| match request.verb {
            Verb::Ask if state.left.ballots == 0 => note.view.name < request.after.name,
            _ if note.view.name != request.after.name => true,
            Verb::Ask => false,
            Verb::Prepare(ballot) | Verb::Accept(ballot, _) => ballot >= note.promised,
        };
        let is_voter = |it: &Run| proposer.view().voters().any(|voter| voter == it.machine);
        steps.extend(
            state
                .running()
                .filter(|(_, it, note)| is_voter(it) && matters(note))
                .map(|(to, ..)| Step::Send { run, to }),
        );
        if state.runs[run].note.is_none() {
            return;
        }
        let is_needed = request.verb == Verb::Ask && proposer.promised().is_none();
        steps.extend((is_needed || !self.spares_site).then_some(Step::Prepare(run)));
        steps.extend(self.has(Flaw::ForgetBallot).then_some(Step::Forget(run)));
        for list in (0..self.lists.len()).filter(|_| proposer.promised().is_some()) {
            steps.push(Step::Propose { run, list, is_wide: false });
            let may_be_wide = proposer.promised() == Some(Quorum::Wide) || !self.spares_site;
            steps.extend(may_be_wide.then_some(Step::Propose { run, list, is_wide: true }));
        }
    }
}

fn spend(allowance: &mut u8) -> Option<()> {
    allowance.checked_sub(1).map(|left| *allowance = left)
}

impl Model for Register {
    type State = State;
    type Action = Step;

    /// The first run leads view 1, which every voter has noted.
    fn init_states(&self) -> Vec<State> {
        let machines = BTreeSet::from_iter(
            (0..self.lists.len()).flat_map(|list| Vec::from_iter(self.voters(list).voters())),
        );
        let with = |view: &View| {
            let mut state =
                State { runs: Vec::new(), chosen: [view.into()].into(), touched: 0, left: self.allowance };
            for &machine in &machines {
                let view = if view.voters().any(|it| it == machine) { view.clone() } else { View::default() };
                self.start(&mut state, machine, Arc::new(Note { view, ..Note::default() }));
            }
            state
        };
        vec![with(&self.led_by(&with(&View::default()), 0, 0, Incarnation { number: 1, nonce: 0 }))]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let is_quiet =
            state.runs.iter().flat_map(|run| &run.proposer).all(|it| it.request().verb == Verb::Ask);
        if is_quiet && state.left.ballots == 0 {
            return;
        }
        for (run, it) in state.runs.iter().enumerate() {
            it.proposer.iter().for_each(|proposer| self.proposers_steps(state, run, proposer, steps));
        }
        let may_copy = state.left.copies > 0 && state.bad_machines() < self.most_bad;
        for (run, it, note) in state.running().filter(|(_, it, _)| !self.spares_site || it.proposer.is_none())
        {
            steps.extend((state.left.restarts > 0).then_some(Step::Restart(run)));
            if may_copy {
                steps.extend([false, true].map(|is_empty| Step::Copy { of: run, is_empty }));
            }
            let mut twins =
                state.running().filter(|(other, twin, _)| *other != run && twin.machine == it.machine);
            if is_quiet
                && state.left.copies > 0
                && twins.any(|(.., known)| known == note || known.view.name > note.view.name)
            {
                steps.push(Step::Mend { stops: run });
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        // On one odd list no witness breaks a tie, so they may as well take their first steps in order.
        if let Step::Send { to: run, .. } | Step::Restart(run) | Step::Copy { of: run, .. } = step
            && matches!(self.lists, [list] if list.len() % 2 == 1)
        {
            state.touched = state.touched.max(before.runs[run].machine.node.0);
            (state.touched <= before.touched + 1).then_some(())?;
        }
        match step {
            Step::Prepare(run) => {
                spend(&mut state.left.ballots)?;
                state.proposer(run).prepare();
                self.send(&mut state, run, run);
            }
            Step::Propose { run, list, is_wide } => {
                let request = state.proposer(run).request();
                let round = match request.verb {
                    Verb::Prepare(ballot) => ballot.round,
                    _ => spend(&mut state.left.ballots).map(|()| 50 + u64::from(state.left.ballots))?,
                };
                let fresh = (request.after.name.nonce % 997 * 100 + round) * 100 + run as u64;
                self.propose(&mut state, run, list, is_wide, fresh).then_some(())?;
                self.send(&mut state, run, run);
            }
            Step::Send { run, to } => self.send(&mut state, run, to),
            Step::Restart(run) => {
                spend(&mut state.left.restarts)?;
                let note = state.runs[run].note.take()?;
                state.runs[run].proposer.take_if(|it| it.request().verb == Verb::Ask);
                self.start(&mut state, before.runs[run].machine, note);
            }
            Step::Copy { of, is_empty } => {
                spend(&mut state.left.copies)?;
                let note = match self.has(Flaw::RecoverByName) {
                    true => before.best_note_besides(of).cloned().map(Arc::new),
                    false => before.runs[of].note.clone().filter(|_| !is_empty),
                };
                self.start(&mut state, before.runs[of].machine, note.unwrap_or_default());
            }
            Step::Mend { stops } => (state.runs[stops].note, state.runs[stops].proposer) = (None, None),
            Step::Forget(run) => {
                let proposer = state.proposer(run);
                *proposer = Proposer::new(run as u64, proposer.view().clone());
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_FORK, |_, state: &State| !state.forks().any(|is_one_lineage| is_one_lineage)),
            Property::sometimes("two more views follow, through every fault", |_, state: &State| {
                state.left == Allowance::default() && state.chosen.iter().any(|view| view.number == 3)
            }),
        ];
        properties.extend(match self.most_bad {
            0 | 1 => vec![
                Property::always(ONE_SUCCESSOR, |_, state: &State| state.forks().next().is_none()),
                Property::always(CAN_LEAD, |model: &Self, state: &State| {
                    let downs = || {
                        (0..model.may_be_down.len().max(1)).map(|index| model.may_be_down.get(index).copied())
                    };
                    let mut own = state.running().filter(|(_, it, _)| it.proposer.is_some());
                    own.all(|(run, ..)| downs().all(|down| model.comes_to_lead(state, run, down)))
                }),
            ],
            _ => vec![Property::sometimes("a view has two successors", |_, state: &State| {
                state.forks().next().is_some()
            })],
        });
        properties
    }
}

impl Bounded for Register {
    fn enlarge(&mut self) {
        if !std::mem::take(&mut self.spares_site) {
            self.allowance.ballots += 1;
        }
    }
}
