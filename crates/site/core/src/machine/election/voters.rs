//! What a run has heard from its node's voters, and when it asks each again. No promise rests on the timers here.

use std::collections::BTreeMap;

use crate::machine::api::{Line, MachineId};
use crate::machine::port::Port;
use crate::round_trip::RoundTrip;
use crate::view::register::{Answer, View, Witness};
use crate::wire::{Question, RunId};
use crate::{MILLISECOND, Micros, SECOND};

/// A question that something waits for is repeated after the first, and then ever less often, up to the second.
const RESEND: [Micros; 2] = [20 * MILLISECOND, 200 * MILLISECOND];
/// A voter that is merely the slowest has answered by then.
const MISSED_AFTER: Micros = SECOND / 2;
/// Whatever is sent to a paused voter piles up, so after this long it is sent less.
const LONG_SILENCE: Micros = 10 * SECOND;
const LONG_SILENT_RESEND: Micros = 4 * SECOND;

/// How much depends on the answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::machine) enum Urgency {
    Idle,
    Awaited,
    /// Those that answer have not been enough, so none is spared.
    Overdue,
}

/// A voter's freshest answer.
#[derive(Clone, Copy)]
pub(in crate::machine) struct Heard {
    pub run: RunId,
    pub asked_at: Micros,
    /// When it was last asked for an answer that showed one of this run's proposals to be stored.
    pub stored_as_of: Option<Micros>,
    line: u64,
}

/// An answer that a voter owes.
struct Debt {
    /// When it was first and last sent a question, since it last spoke.
    first: Micros,
    last: Micros,
    /// When a quorum was first seen to have answered without it. Until then, this machine may have been cut off.
    missed_at: Option<Micros>,
}

#[derive(Default)]
struct Voter {
    heard: Option<Heard>,
    debt: Option<Debt>,
    round_trip: RoundTrip,
    /// The numbers of the last questions.
    sent: u64,
    answered: u64,
}

#[derive(Default)]
pub(in crate::machine) struct Voters {
    by_machine: BTreeMap<MachineId, Voter>,
    question: u64,
    asked_at: Micros,
    next_send: Micros,
}

impl Voters {
    /// Puts a new question to all.
    pub fn ask(&mut self, now: Micros) {
        (self.question, self.asked_at, self.next_send) = (self.question + 1, now, 0);
    }

    pub fn asked_at(&self) -> Micros {
        self.asked_at
    }

    /// What was sent to it may have been lost, or it may have restarted.
    pub fn ask_again(&mut self, machine: MachineId) {
        if let Some(voter) = self.by_machine.get_mut(&machine) {
            (voter.answered, voter.debt, self.next_send) = (0, None, 0);
        }
    }

    /// Forgets the runs that were heard before whoever proposed `next` named others.
    pub fn on_view(&mut self, last: &View, next: &View) {
        for Witness { machine, run } in next.witnesses.iter().filter(|it| !last.witnesses.contains(it)) {
            if let Some(voter) = self.by_machine.get_mut(machine) {
                voter.heard.take_if(|heard| run.is_some_and(|named| named != heard.run));
            }
        }
    }

    pub fn on_answer(
        &mut self,
        port: &Port,
        from: Line,
        question: Question,
        answer: &Answer,
        is_stored: bool,
    ) {
        let Some(voter) = self.by_machine.get_mut(&from.machine) else { return };
        if voter.heard.is_some_and(|heard| question.asked_at < heard.asked_at) {
            return;
        }
        voter.round_trip.note(port.time(), question.asked_at);
        let accepted = answer.note.accepted.as_ref();
        let has_stored = is_stored && accepted.is_some_and(|(ballot, _)| ballot.run == port.run);
        voter.heard = Some(Heard {
            run: answer.run,
            asked_at: question.asked_at,
            stored_as_of: has_stored
                .then_some(question.asked_at)
                .or(voter.heard.and_then(|it| it.stored_as_of)),
            line: from.serial,
        });
        voter.answered = voter.answered.max(question.number);
        voter.debt = (voter.debt.take().filter(|_| voter.answered < voter.sent)).map(|debt| Debt {
            first: port.time(),
            last: debt.last,
            missed_at: None,
        });
    }

    pub fn is_asked(&self, machine: MachineId) -> bool {
        self.by_machine.contains_key(&machine)
    }

    pub fn heard(&self, machine: MachineId) -> Option<Heard> {
        self.by_machine.get(&machine)?.heard
    }

    pub fn round_trip(&self, machine: MachineId) -> Micros {
        self.by_machine.get(&machine).map_or(0, |voter| voter.round_trip.get())
    }

    /// Whether it has answered the last question.
    pub fn has_answered(&self, machine: MachineId) -> bool {
        self.by_machine.get(&machine).is_some_and(|voter| voter.answered == self.question)
    }

    /// How long it has owed an answer, and said nothing.
    pub fn silence(&self, now: Micros, machine: MachineId) -> Micros {
        self.debt(machine).map_or(0, |debt| now - debt.first)
    }

    /// Whether it has stayed silent for this long since the others were shown to be within reach.
    pub fn is_lost(&self, now: Micros, machine: MachineId, patience: Micros) -> bool {
        self.debt(machine).and_then(|debt| debt.missed_at).is_some_and(|at| now >= at + patience)
    }

    pub fn has_due(&self, port: &mut Port) -> bool {
        port.reached(self.next_send)
    }

    /// Those of `targets` that are to be sent the question now. Each has the connection to use, if that is known.
    pub fn take_due(
        &mut self,
        port: &mut Port,
        targets: &[MachineId],
        urgency: Urgency,
        has_quorum: bool,
    ) -> (Question, Vec<(MachineId, Option<u64>)>) {
        let now = port.time();
        self.by_machine.retain(|machine, _| targets.contains(machine));
        let period = match urgency {
            Urgency::Idle => RESEND[1],
            _ => ((now - self.asked_at) / 2).clamp(RESEND[0], RESEND[1]),
        };
        let mut due = Vec::new();
        self.next_send = Micros::MAX;
        for &machine in targets {
            let voter = self.by_machine.entry(machine).or_default();
            if voter.answered == self.question {
                continue;
            }
            let (is_news, is_first) = (voter.sent < self.question, voter.debt.is_none());
            let debt = voter.debt.get_or_insert(Debt { first: now, last: now, missed_at: None });
            if has_quorum && now >= debt.first + MISSED_AFTER {
                debt.missed_at.get_or_insert(now);
            }
            let is_spared = urgency != Urgency::Overdue && now >= debt.first + LONG_SILENCE;
            let wait = if is_spared { LONG_SILENT_RESEND } else { period };
            if is_first || is_news && !is_spared || now >= debt.last + wait {
                // The newest connection may be a copy's, and the last that answered may have died unseen.
                due.push((machine, voter.heard.filter(|_| is_news && is_first).map(|heard| heard.line)));
                (debt.last, voter.sent) = (now, self.question);
            }
            self.next_send = self.next_send.min(debt.last + wait);
        }
        port.reached(self.next_send);
        (Question { run: port.run, number: self.question, asked_at: now }, due)
    }

    fn debt(&self, machine: MachineId) -> Option<&Debt> {
        self.by_machine.get(&machine)?.debt.as_ref()
    }
}
