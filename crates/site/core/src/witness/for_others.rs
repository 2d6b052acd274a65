//! The notes that this node keeps as a witness for other nodes.

use std::collections::{BTreeMap, VecDeque};

use crate::env::Env;
use crate::journal::{self, Pending, Record};
use crate::wire::{KeptNote, Note, Packet, Roster, RunId, WitnessMessage};
use crate::{Micros, NodeId, SECOND};

/// A node that has not come back to a restarted witness by then is down, or no longer needs it.
const REJOINS_WITHIN: Micros = 3 * SECOND;

/// With the run that held the note first-hand, if one did.
type Stored = (Note, Option<Roster>, Option<RunId>);

pub(crate) struct NotesForOthers {
    /// An heir keeps its predecessor's, since no disk stands between them.
    run: RunId,
    started: Micros,
    has_greeted: bool,
    notes: BTreeMap<NodeId, (KeptNote, Option<Roster>)>,
    /// The runs that held the loaded notes first-hand.
    holders: BTreeMap<NodeId, RunId>,
    replies: VecDeque<Pending<(NodeId, WitnessMessage)>>,
}

impl NotesForOthers {
    pub fn new(run: RunId, started: Micros) -> Self {
        let (notes, holders, replies) = Default::default();
        Self { run, started, has_greeted: false, notes, holders, replies }
    }

    /// Returns `None` if the record is damaged.
    pub fn load(&mut self, node: NodeId, value: &[u8]) -> Option<()> {
        let (note, roster, holder): Stored = journal::decode(value)?;
        self.notes.insert(node, (KeptNote { note, witness_run: self.run, ..KeptNote::default() }, roster));
        self.holders.extend(holder.map(|run| (node, run)));
        Some(())
    }

    /// Carries on as `run`, whose records these are, straight from memory.
    pub fn inherit(&mut self, run: RunId) {
        self.run = run;
        for (node, (kept, _)) in &mut self.notes {
            (kept.witness_run, kept.first_hand) = (run, self.holders.get(node) == Some(&run));
        }
    }

    pub fn serial_ceiling(&self, node: NodeId) -> u64 {
        self.notes.get(&node).map_or(0, |(kept, _)| kept.note.serial_ceiling)
    }

    pub fn roster(&self, node: NodeId) -> Option<&Roster> {
        self.notes.get(&node)?.1.as_ref()
    }

    pub fn answer(&mut self, env: &mut Env, node: NodeId, run: RunId) {
        let (kept, roster) = self.kept(node).clone();
        env.send(node, &Packet::Witness(WitnessMessage::Answer { run, kept, roster }));
    }

    /// Notes only ever rise, so a late or repeated message does no harm. One that does not name this
    /// run may be older than a note that was lost, so it is not first-hand.
    pub fn record(
        &mut self,
        env: &mut Env,
        (node, run): (NodeId, RunId),
        note: Note,
        roster: Option<Roster>,
        witness_run: RunId,
    ) {
        if roster.as_ref().is_some_and(|roster| roster.names(node)) {
            return;
        }
        let (kept, kept_roster) = self.kept(node);
        let before = kept.note;
        let is_fresh = witness_run == kept.witness_run;
        if note.stamp.count > before.stamp.count || (note.stamp == before.stamp && is_fresh) {
            (kept.note, kept.first_hand) = (note, is_fresh);
        }
        kept.note.serial_ceiling = before.serial_ceiling.max(note.serial_ceiling);
        kept.note.incarnation = before.incarnation.max(note.incarnation);
        if note.serial_ceiling > before.serial_ceiling && kept.lease.is_none_or(|(holder, _)| holder != run) {
            kept.lease = Some((run, before.serial_ceiling));
        }
        let term = |roster: &Option<Roster>| roster.as_ref().map(|roster| roster.term);
        if term(&roster) > term(kept_roster) {
            *kept_roster = roster;
        }
        let stored: Stored = (kept.note, kept_roster.clone(), kept.first_hand.then_some(kept.witness_run));
        env.journal.put(Record::WitnessNote(node), &stored);
        let reply = WitnessMessage::Recorded { run, kept: *kept, roster: stored.1 };
        self.replies.push_back(env.journal.once_durable((node, reply)));
    }

    /// Whether the nodes that it serves count on this run yet. Until then, another witness's restart could cost them
    /// their reserves.
    pub fn has_rejoined(&self, env: &Env) -> bool {
        env.now >= self.started + REJOINS_WITHIN || self.yet_to_rejoin(env.me()).next().is_none()
    }

    fn yet_to_rejoin(&self, me: NodeId) -> impl Iterator<Item = NodeId> {
        let is_wanted =
            move |roster: &Option<Roster>| roster.as_ref().is_some_and(|it| it.list.contains(&me));
        let notes =
            self.notes.iter().filter(move |(_, (kept, roster))| !kept.first_hand && is_wanted(roster));
        notes.map(|(node, _)| *node)
    }

    pub fn advance(&mut self, env: &mut Env) {
        // An answer to no run opens a connection, on which the node sends its note again.
        if !std::mem::replace(&mut self.has_greeted, true) {
            for node in Vec::from_iter(self.yet_to_rejoin(env.me())) {
                self.answer(env, node, RunId::default());
            }
        }
        while let Some((node, reply)) = env.journal.release_next(&mut self.replies) {
            env.send(node, &Packet::Witness(reply));
        }
    }

    fn kept(&mut self, node: NodeId) -> &mut (KeptNote, Option<Roster>) {
        self.notes.entry(node).or_insert((KeptNote { witness_run: self.run, ..KeptNote::default() }, None))
    }
}
