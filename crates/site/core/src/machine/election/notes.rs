//! A machine's service as a voter, for its own node and for those of which it is a witness.
//!
//! The notes are on this machine's own disk, outside its node's commits. It answers whatever its role, so no node's
//! view waits for another's.

use std::collections::BTreeMap;

use crate::machine::api::{Line, MachineId};
use crate::machine::port::Port;
use crate::machine::replication::disk::Disk;
use crate::view::register::{Answer, Note, Request, Verb, View};
use crate::wire::{Question, ViewMessage};
use crate::{Micros, NodeId, SECOND};

/// A node that has not named a restarted witness by then is down, or no longer needs it.
const REJOINS_WITHIN: Micros = 3 * SECOND;

#[derive(Default)]
struct Kept {
    note: Note,
    /// The last write of it.
    write: u64,
}

/// An answer that waits for a write.
struct Held {
    write: u64,
    to: Line,
    question: Question,
    note: Note,
}

pub(in crate::machine) struct Notes {
    by_node: BTreeMap<NodeId, Kept>,
    held: Vec<Held>,
    started: Micros,
}

impl Notes {
    /// Calls the nodes that it is a witness for, so that they name this run.
    pub fn new(port: &mut Port, stored: BTreeMap<NodeId, Note>) -> Self {
        let me = port.me();
        for note in stored.values().filter(|note| latest(note).witnesses.iter().any(|it| it.machine == me)) {
            for &machine in &latest(note).machines {
                answer(port, machine, None, Question::default(), note.clone(), true);
            }
        }
        let by_node = stored.into_iter().map(|(node, note)| (node, Kept { note, write: 0 })).collect();
        Self { by_node, held: Vec::new(), started: port.time() }
    }

    pub fn get(&self, node: NodeId) -> Option<&Note> {
        self.by_node.get(&node).map(|kept| &kept.note)
    }

    /// The last view of that node which may have been chosen.
    pub fn latest(&self, node: NodeId) -> Option<&View> {
        self.by_node.get(&node).map(|kept| latest(&kept.note))
    }

    pub fn on_request(
        &mut self,
        port: &mut Port,
        disk: &mut Disk,
        from: Line,
        question: Question,
        request: &Request,
    ) {
        let Some(kept) = self.apply(disk, from.machine.node, request) else { return };
        let (write, is_stored, note) = (kept.write, disk.is_durable(kept.write), kept.note.clone());
        if is_stored || request.verb == Verb::Ask {
            return answer(port, from.machine, Some(from.serial), question, note, is_stored);
        }
        // A run heeds only the answer to its last question, so a disk that has hung holds one for each.
        match self.held.iter_mut().find(|held| held.to == from) {
            Some(held) if held.question.run == question.run && held.question.number >= question.number => {}
            Some(held) => *held = Held { write, to: from, question, note },
            None => self.held.push(Held { write, to: from, question, note }),
        }
    }

    /// A request from a silent node's recorder, which repeats it until the note is stored.
    pub fn on_motion(
        &mut self,
        port: &Port,
        disk: &mut Disk,
        node: NodeId,
        request: &Request,
    ) -> Option<Answer> {
        let kept = self.apply(disk, node, request).filter(|kept| disk.is_durable(kept.write))?;
        Some(Answer { run: port.run, note: kept.note.clone() })
    }

    fn apply(&mut self, disk: &mut Disk, node: NodeId, request: &Request) -> Option<&Kept> {
        if !request.after.is_plausible(node) {
            return None;
        }
        let kept = self.by_node.entry(node).or_default();
        // Losing the news of a view breaks no promise. But an empty disk finds its witnesses through these notes.
        let is_worth_a_write =
            request.verb != Verb::Ask || !latest(&kept.note).voters().eq(request.after.voters());
        if kept.note.apply(request) && is_worth_a_write {
            kept.write = disk.write_note(node, &kept.note);
        }
        Some(kept)
    }

    pub fn on_synced(&mut self, port: &mut Port, disk: &Disk) {
        for Held { to, question, note, .. } in self.held.extract_if(.., |held| disk.is_durable(held.write)) {
            answer(port, to.machine, Some(to.serial), question, note, true);
        }
    }

    /// Whether some node has yet to name this run. Another witness's restart could then cost it its reserves.
    pub fn is_rejoining(&self, port: &Port) -> bool {
        let mut witnesses = self.by_node.values().flat_map(|kept| &kept.note.view.witnesses);
        port.time() < self.started + REJOINS_WITHIN
            && witnesses.any(|it| it.machine == port.me() && it.run != Some(port.run))
    }
}

fn latest(note: &Note) -> &View {
    note.accepted.as_ref().map_or(&note.view, |(_, next)| next)
}

fn answer(
    port: &mut Port,
    to: MachineId,
    line: Option<u64>,
    question: Question,
    note: Note,
    is_stored: bool,
) {
    port.tell_voter(
        to,
        line,
        ViewMessage::Answer { question, answer: Answer { run: port.run, note }, is_stored },
    );
}
