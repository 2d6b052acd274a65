//! Asks other machines which editions they hold, and waits to reach those. Calls that wait together share a question.
//! Each end of a new connection says so unasked, so that no two machines share keys without comparing editions.

use std::collections::BTreeMap;

use keybraid_config::{Editions, Loaded, MAX_EDITIONS};
use keybraid_core::wire::{EditionsMessage, MachineMessage, Packet, RecoveryMessage};
use keybraid_core::{Line, MILLISECOND, Machine, MachineId, Micros, Moves, SECOND};
use tokio::sync::{mpsc, oneshot};

use super::admission::Admission;
use super::greetings::Greetings;
use super::handle::Doubt;
use super::lookout::Lookout;
use crate::peers::{Peers, Substream};

const UNASKED: Micros = 0;
const ASK_SPACING: Micros = 2 * MILLISECOND;
/// A machine that has owed an answer for this long is asked again, and is waited for only if it is needed.
const SILENT_AFTER: Micros = 50 * MILLISECOND;
/// Silence towards an older question than this says nothing of the next.
const SILENCE_COUNTS_FOR: Micros = SECOND;

struct Waiting {
    doubt: Doubt,
    since: Micros,
    caller: oneshot::Sender<bool>,
}

#[derive(Default)]
struct Informant {
    asked_at: Micros,
    owes_since: Option<Micros>,
    /// When the last question that it has answered was put.
    answered: Option<Micros>,
    /// The IDs in that answer of editions that this machine has yet to hear of.
    shown: Vec<String>,
}

pub struct Inquiries {
    pub(super) greetings: Greetings,
    waiting: Vec<Waiting>,
    informants: BTreeMap<MachineId, Informant>,
    /// Takes the machines with which to compare editions.
    ahead: mpsc::Sender<MachineId>,
    relay: mpsc::Sender<(MachineId, EditionsMessage)>,
    /// Takes those that other machines open.
    substreams: mpsc::Sender<Substream>,
    lookout: Lookout,
    /// Each waits for a machine's answer to a question of this time.
    questions: Vec<(MachineId, Micros, oneshot::Sender<String>)>,
}

impl Inquiries {
    pub fn new(
        ahead: mpsc::Sender<MachineId>,
        relay: mpsc::Sender<(MachineId, EditionsMessage)>,
        substreams: mpsc::Sender<Substream>,
    ) -> Self {
        Self {
            greetings: Greetings::default(),
            waiting: Vec::new(),
            informants: BTreeMap::new(),
            ahead,
            relay,
            substreams,
            lookout: Lookout::default(),
            questions: Vec::new(),
        }
    }

    /// `caller` is told whether this machine has reached every edition that those had.
    pub fn add(&mut self, now: Micros, doubt: Doubt, caller: oneshot::Sender<bool>) {
        self.waiting.push(Waiting { doubt, since: now, caller });
    }

    /// `caller` is told the ID of the edition that the machine has in force, if that answers on an open connection.
    pub fn ask_in_force(
        &mut self,
        now: Micros,
        machine: MachineId,
        peers: &mut Peers,
        caller: oneshot::Sender<String>,
    ) {
        self.questions.retain(|(.., caller)| !caller.is_closed());
        if peers.is_connected(machine) {
            self.questions.push((machine, now, caller));
            peers.send(machine, None, &Packet::Editions(EditionsMessage::Which(now)).encode());
        }
    }

    pub fn on_message(
        &mut self,
        config: &Loaded,
        moves: &Moves,
        peers: &mut Peers,
        from: Line,
        message: EditionsMessage,
    ) {
        match message {
            EditionsMessage::Which(asked_at) => {
                tell_recoveries(config, moves, peers, from);
                tell(config, peers, from, asked_at)
            }
            EditionsMessage::Greeting(of, ids, checksum) => {
                self.greetings.on_greeting(config, peers, [from.machine, of], (ids, checksum))
            }
            EditionsMessage::These(asked_at, ids) => {
                self.greetings.on_answer(config, from.machine, &ids);
                for (.., caller) in
                    self.questions.extract_if(.., |(of, at, _)| (*of, *at) == (from.machine, asked_at))
                {
                    let _ = caller.send(ids.first().cloned().unwrap_or_default());
                }
                // The one that is behind may be unable to dial.
                if asked_at == UNASKED && ids != config.revision.editions {
                    let _ = self.ahead.try_send(from.machine);
                    let _ = self.relay.try_send((from.machine, EditionsMessage::These(UNASKED, ids.clone())));
                }
                let Some(informant) = self.informants.get_mut(&from.machine).filter(|_| asked_at != UNASKED)
                else {
                    return;
                };
                let shown = ids.into_iter().take(MAX_EDITIONS).filter(|id| !config.editions.has_heard_of(id));
                informant.on_answer(asked_at, shown.collect());
            }
            EditionsMessage::Substream(id, part) => {
                if let Some(opened) = peers.on_substream(from, id, part) {
                    let _ = self.substreams.try_send(opened);
                }
            }
            about_deltas => drop(self.relay.try_send((from.machine, about_deltas))),
        }
    }

    pub fn on_connected(&mut self, config: &Loaded, peers: &mut Peers, line: Line) {
        self.greetings.on_connected(config, peers, line);
        tell(config, peers, line, UNASKED);
    }

    pub fn admission(&mut self, now: Micros, config: &Loaded, machine: &Machine) -> Admission {
        self.greetings.first.review(now, config, machine, |ahead| _ = self.ahead.try_send(ahead))
    }

    /// Asks, and answers the calls that need wait no longer. Returns when to do so again.
    pub fn poll(&mut self, now: Micros, config: &Loaded, machine: &Machine, peers: &mut Peers) -> Micros {
        let (held, look_at) = (&config.editions, self.greetings.poll(now, config, peers));
        if let Some([last, next]) = self.lookout.poll(now, config, peers) {
            for machine in last.into_iter().flatten().filter(|it| self.informants[it].is_ahead(held)) {
                let _ = self.ahead.try_send(machine);
            }
            next.into_iter()
                .flatten()
                .for_each(|it| self.informants.entry(it).or_default().ask(now, it, peers));
        }
        for Waiting { doubt, since, caller } in std::mem::take(&mut self.waiting) {
            let mut is_owed = false;
            for machine in &doubt.asked {
                let informant = self.informants.entry(*machine).or_default();
                if !informant.has_answered(since) {
                    informant.ask(now, *machine, peers);
                    is_owed |= informant.owes_since.is_none_or(|at| now < at + SILENT_AFTER);
                }
            }
            let is_ahead = |machine: &&MachineId| self.informants[*machine].is_ahead(held);
            let ahead = doubt.asked.iter().find(is_ahead);
            let has_answered = |machine: &MachineId| self.informants[machine].has_answered(since);
            let has_enough = doubt.needed.iter().all(|group| group.iter().any(has_answered));
            let is_sure = has_enough && ahead.is_none();
            // What has not come by itself in that time is fetched.
            ahead
                .filter(|_| now >= since + SILENT_AFTER.min(doubt.within))
                .inspect(|machine| _ = self.ahead.try_send(**machine));
            if is_sure && !is_owed || now >= since + doubt.within {
                let _ = caller
                    .send(is_sure && !doubt.unrecovered.is_some_and(|it| machine.may_have_recovered(it)));
            } else {
                self.waiting.push(Waiting { doubt, since, caller });
            }
        }
        if self.waiting.is_empty() { look_at.min(self.lookout.wake_at()) } else { now + ASK_SPACING }
    }
}

/// No edition shows a recovery. So a machine tells of those in force ahead of each answer, on the same line.
fn tell_recoveries(config: &Loaded, moves: &Moves, peers: &mut Peers, to: Line) {
    for recovery in moves.refuges.recoveries().filter(|_| to.machine.node != config.core.id) {
        let news = MachineMessage::Recovery(RecoveryMessage::Recovered(recovery.clone()).into());
        peers.send(to.machine, Some(to.serial), &Packet::Machine(news).encode());
    }
}

fn tell(config: &Loaded, peers: &mut Peers, to: Line, asked_at: Micros) {
    let these = EditionsMessage::These(asked_at, config.revision.editions.clone());
    peers.send(to.machine, Some(to.serial), &Packet::Editions(these).encode());
}

impl Informant {
    fn on_answer(&mut self, asked_at: Micros, shown: Vec<String>) {
        let answered = Some(asked_at.min(self.asked_at));
        if answered >= self.answered {
            (self.answered, self.shown) = (answered, shown);
        }
        self.owes_since = None;
    }

    /// Whether its last answer showed an edition that has yet to come. Sending that may be what keeps it silent.
    fn is_ahead(&self, held: &Editions) -> bool {
        self.shown.iter().any(|id| !held.has_heard_of(id))
    }

    /// A question that was put no earlier than this.
    fn has_answered(&self, since: Micros) -> bool {
        self.answered >= Some(since)
    }

    fn ask(&mut self, now: Micros, machine: MachineId, peers: &mut Peers) {
        self.owes_since.take_if(|_| now >= self.asked_at + SILENCE_COUNTS_FOR);
        if now >= self.asked_at + if self.owes_since.is_some() { SILENT_AFTER } else { ASK_SPACING } {
            self.asked_at = now;
            self.owes_since.get_or_insert(now);
            peers.send(machine, None, &Packet::Editions(EditionsMessage::Which(now)).encode());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_edition_counts_for_as_long_as_its_holder_is_silent() {
        let (held, mut informant) =
            (Editions::default(), Informant { asked_at: SECOND, ..Informant::default() });
        informant.on_answer(SECOND, vec!["later".into()]);
        informant.on_answer(0, Vec::new());
        assert!(informant.is_ahead(&held));
        informant.asked_at = 2 * SECOND;
        informant.on_answer(2 * SECOND, Vec::new());
        assert!(!informant.is_ahead(&held));
    }
}
