//! The notes that this node keeps as a witness for other nodes.

use std::collections::{BTreeMap, VecDeque};

use crate::NodeId;
use crate::env::Env;
use crate::journal::{Pending, Record};
use crate::wire::{KeptNote, Note, Packet, RunId, WitnessMessage};

pub(crate) struct NotesForOthers {
    run: RunId,
    notes: BTreeMap<NodeId, KeptNote>,
    replies: VecDeque<Pending<(NodeId, WitnessMessage)>>,
}

impl NotesForOthers {
    pub fn new(run: RunId) -> Self {
        Self { run, notes: BTreeMap::new(), replies: VecDeque::new() }
    }

    pub fn load(&mut self, node: NodeId, note: Note) {
        self.kept(node).note = note;
    }

    pub fn serial_ceiling(&self, node: NodeId) -> u64 {
        self.notes.get(&node).map_or(0, |kept| kept.note.serial_ceiling)
    }

    pub fn answer(&mut self, env: &mut Env, node: NodeId, run: RunId) {
        env.send(
            node,
            &Packet::Witness(WitnessMessage::Answer { run, kept: *self.kept(node), roster: None }),
        );
    }

    /// Notes only ever rise, so a late or repeated message does no harm. One that was meant for an
    /// earlier run of this node may be older than a note that was lost, so it is not first-hand.
    pub fn record(&mut self, env: &mut Env, node: NodeId, run: RunId, note: Note, witness_run: RunId) {
        let kept = self.kept(node);
        let serial_ceiling = kept.note.serial_ceiling.max(note.serial_ceiling);
        let incarnation = kept.note.incarnation.max(note.incarnation);
        let is_fresh = witness_run == kept.witness_run;
        if note.stamp.count > kept.note.stamp.count || (note.stamp == kept.note.stamp && is_fresh) {
            (kept.note, kept.first_hand) = (note, is_fresh);
        }
        (kept.note.serial_ceiling, kept.note.incarnation) = (serial_ceiling, incarnation);
        env.journal.put(Record::WitnessNote(node), &kept.note);
        let reply = WitnessMessage::Recorded { run, kept: *kept, roster: None };
        self.replies.push_back(env.journal.once_durable((node, reply)));
    }

    pub fn advance(&mut self, env: &mut Env) {
        while let Some((node, reply)) = env.journal.release_next(&mut self.replies) {
            env.send(node, &Packet::Witness(reply));
        }
    }

    fn kept(&mut self, node: NodeId) -> &mut KeptNote {
        self.notes.entry(node).or_insert(KeptNote { witness_run: self.run, ..KeptNote::default() })
    }
}
