//! The notes that this node keeps as a witness for other nodes.

use std::collections::{BTreeMap, VecDeque};

use crate::NodeId;
use crate::env::Env;
use crate::journal::{Pending, Record};
use crate::wire::{Note, Packet, RunId, WitnessMessage};

#[derive(Default)]
struct Kept {
    note: Note,
    /// The stamp came from its node during this run, not from a disk that may itself be old.
    first_hand: bool,
}

#[derive(Default)]
pub(crate) struct NotesForOthers {
    notes: BTreeMap<NodeId, Kept>,
    replies: VecDeque<Pending<(NodeId, WitnessMessage)>>,
}

impl NotesForOthers {
    pub fn load(&mut self, node: NodeId, note: Note) {
        self.notes.insert(node, Kept { note, first_hand: false });
    }

    pub fn answer(&self, env: &mut Env, node: NodeId, run: RunId) {
        let kept = self.notes.get(&node);
        let (note, first_hand) = (kept.map(|kept| kept.note), kept.is_some_and(|kept| kept.first_hand));
        env.send(node, &Packet::Witness(WitnessMessage::Answer { run, note, first_hand }));
    }

    /// Notes only ever rise, so a late or repeated message does no harm.
    pub fn record(&mut self, env: &mut Env, node: NodeId, run: RunId, note: Note) {
        let kept = self.notes.entry(node).or_default();
        if note.stamp.count > kept.note.stamp.count {
            kept.note.stamp = note.stamp;
        }
        kept.first_hand |= note.stamp.count > 0 && note.stamp == kept.note.stamp;
        kept.note.serial_ceiling = kept.note.serial_ceiling.max(note.serial_ceiling);
        env.journal.put(Record::WitnessNote(node), &kept.note);
        let reply = WitnessMessage::Recorded { run, note: kept.note };
        self.replies.push_back(env.journal.once_durable((node, reply)));
    }

    pub fn advance(&mut self, env: &mut Env) {
        while let Some((node, reply)) = env.journal.release_next(&mut self.replies) {
            env.send(node, &Packet::Witness(reply));
        }
    }
}
