//! The part of a run that would have the next view chosen.

use std::collections::BTreeSet;

use super::{Answer, Ballot, Member, Note, Quorum, Request, Verb, View};
use crate::MachineId;
use crate::names::RunId;

/// A run keeps one for its whole life, so that it never uses a ballot twice.
///
/// Its driver sends [`request`](Self::request) to the view's voters, as often as it likes, and passes each answer to
/// [`hear`](Self::hear). Messages may be lost, late or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer {
    run: RunId,
    is_recorder: bool,
    view: View,
    ballot: Ballot,
    /// The highest that any voter is known to have promised.
    highest: Ballot,
    stage: Stage,
    /// Those that have done as this stage asks.
    agreed: BTreeSet<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Idle,
    Preparing { accepted: Option<(Ballot, View)> },
    Proposing { next: View, begins_lineage: bool },
}

impl Proposer {
    /// `view` is the last that the run knows to be chosen.
    pub fn new(run: RunId, view: View) -> Self {
        let ballot = Ballot { round: 0, run };
        let (is_recorder, highest, agreed) = Default::default();
        Self { run, is_recorder, view, ballot, highest, stage: Stage::Idle, agreed }
    }

    /// For a witness's run, whose quorums are [a recorder's](View::recorders_quorum).
    pub fn for_recorder(run: RunId, view: View) -> Self {
        Self { is_recorder: true, ..Self::new(run, view) }
    }

    /// The last that it knows to be chosen.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// Takes in a chosen view. Returns whether it is later, which ends the ballot.
    pub fn learn(&mut self, view: &View) -> bool {
        let is_later = view.name > self.view.name;
        if is_later {
            *self = Self { is_recorder: self.is_recorder, ..Self::new(self.run, view.clone()) };
        }
        is_later
    }

    /// What the voters should be sent now.
    pub fn request(&self) -> Request {
        let verb = match &self.stage {
            Stage::Idle => Verb::Ask,
            Stage::Preparing { .. } => Verb::Prepare(self.ballot),
            Stage::Proposing { next, .. } => Verb::Accept(self.ballot, Box::new(next.clone())),
        };
        Request { after: self.view.clone(), verb }
    }

    /// Begins a ballot above all that it has heard of.
    pub fn prepare(&mut self) {
        // Only a damaged note could use up the rounds, and a round must not be used again.
        if let Some(round) = self.ballot.max(self.highest).round.checked_add(1) {
            self.ballot.round = round;
            self.enter(Stage::Preparing { accepted: None });
        }
    }

    /// The quorum on which it may propose now. An active run's first proposal needs no promises, as no ballot is lower.
    pub fn promised(&self) -> Option<Quorum> {
        match self.stage {
            Stage::Idle => self.view.active.filter(|active| active.run == self.run).map(|_| Quorum::Named),
            Stage::Preparing { .. } => quorum(&self.view, &self.agreed, self.is_recorder),
            Stage::Proposing { .. } => None,
        }
    }

    /// An earlier ballot's proposal that may have been chosen, and so would be proposed in place of the run's own.
    pub fn inherited(&self) -> Option<&View> {
        match &self.stage {
            Stage::Preparing { accepted: Some((_, view)) } => Some(view),
            _ => None,
        }
    }

    /// Proposes the inherited view, or else `own` in the last view's lineage. Returns whether it had the promises.
    ///
    /// A `new_lineage` must be freshly drawn. Only with one does a wide quorum count, now or among those that accept.
    #[must_use]
    pub fn propose(&mut self, own: View, new_lineage: Option<u64>) -> bool {
        assert!(own.name.number > self.view.name.number, "a view's number is above its predecessor's");
        let begins_lineage = new_lineage.is_some();
        if !suffices(self.promised(), begins_lineage) {
            return false;
        }
        let mut next = self.inherited().cloned().unwrap_or(View { lineage: self.view.lineage, ..own });
        next.lineage = new_lineage.unwrap_or(next.lineage);
        self.enter(Stage::Proposing { next, begins_lineage });
        true
    }

    /// Has its next ballot begin above what this note has promised.
    pub fn heed(&mut self, note: &Note) {
        if note.view.name == self.view.name {
            self.highest = self.highest.max(note.promised);
        }
    }

    /// Whether some voter has promised a higher ballot. This one may still win among the others.
    pub fn is_outbid(&self) -> bool {
        self.highest > self.ballot
    }

    /// Returns whether [`view`](Self::view) has changed, by this ballot or by another's.
    pub fn hear(&mut self, from: MachineId, Answer { run, note }: &Answer) -> bool {
        if note.view.name != self.view.name {
            return self.learn(&note.view);
        }
        self.heed(note);
        let voter = Member { machine: from, run: *run };
        match &mut self.stage {
            Stage::Preparing { accepted } if note.promised == self.ballot => {
                self.agreed.insert(voter);
                let ballot = |it: &Option<(Ballot, View)>| it.as_ref().map(|(ballot, _)| *ballot);
                if ballot(&note.accepted) > ballot(accepted) {
                    accepted.clone_from(&note.accepted);
                }
            }
            Stage::Proposing { next, begins_lineage } if note.has_accepted(self.ballot) => {
                self.agreed.insert(voter);
                if suffices(quorum(&self.view, &self.agreed, self.is_recorder), *begins_lineage) {
                    let chosen = next.clone();
                    return self.learn(&chosen);
                }
            }
            _ => {}
        }
        false
    }

    fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        self.agreed.clear();
    }
}

fn quorum(view: &View, runs: &BTreeSet<Member>, is_recorder: bool) -> Option<Quorum> {
    if is_recorder { view.recorders_quorum(runs) } else { view.quorum(runs) }
}

fn suffices(quorum: Option<Quorum>, begins_lineage: bool) -> bool {
    quorum.is_some_and(|quorum| quorum == Quorum::Named || begins_lineage)
}
