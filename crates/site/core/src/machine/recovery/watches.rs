//! A witness of a guarded site hails it, and once it is silent lets its recorder have a view chosen without it.
//!
//! That view is the last with a [`Recovery`] added, and every later one keeps that. Only the run that the last view names
//! proposes it, since another run's seal would not stop that one from confirming.

use std::collections::BTreeMap;

use super::send;
use crate::machine::election::notes::Notes;
use crate::machine::port::Port;
use crate::machine::replication::disk::Disk;
use crate::machine::replication::recorder::{Recordings, repeat_at};
use crate::view::register::{Answer, Note, Proposer, Request, Verb, View};
use crate::wire::RecoveryMessage;
use crate::{MILLISECOND, MachineId, Micros, NodeId, Recovery};

const HAIL_EVERY: Micros = 500 * MILLISECOND;
/// They are counted, so that no pause of this machine passes for the site's silence. Both machines have then had 3 s.
const SILENT_AFTER_HAILS: u32 = 8;
/// A line that leaves so many of the last 32 unanswered until the next is too lossy for nearly every call.
const LOST_AFTER_MISSES: u32 = 20;
/// A ballot that has been outbid is followed by another within this long.
const CONTEST: Micros = 200 * MILLISECOND;

#[derive(Default)]
struct Watch {
    unanswered: u32,
    /// A bit for each of the latest hails, set if the next came before any answer.
    missed: u32,
    /// Kept for the run's life, so that it uses no ballot twice.
    proposer: Option<Proposer>,
    /// What the witnesses were last sent, and when that was first and last.
    sent: Option<(Request, Micros, Micros)>,
    next_ballot: Micros,
}

#[derive(Default)]
pub(in crate::machine) struct Watches {
    by_node: BTreeMap<NodeId, Watch>,
    next_hail: Micros,
}

impl Watches {
    /// Call with each note that may have changed.
    pub fn on_noted(&mut self, port: &Port, node: NodeId, note: &Note) {
        let mut views = note.accepted.iter().map(|(_, next)| next).chain([&note.view]);
        if views.any(|view| view.recorders.guard.is_some()) && node != port.config.id {
            self.by_node.entry(node).or_default();
        }
    }

    pub fn on_hailed(&mut self, node: NodeId) {
        self.by_node.entry(node).and_modify(|watch| watch.unanswered = 0);
    }

    /// Whether this machine takes part in choosing a view of `lost` that `from` proposes.
    pub fn may_move(&self, notes: &Notes, lost: NodeId, from: MachineId) -> bool {
        self.by_node.get(&lost).is_some_and(Watch::is_silent)
            && notes.latest(lost).is_some_and(|view| view.witness_nodes().contains(&from.node))
    }

    pub fn on_vote(&mut self, lost: NodeId, from: MachineId, answer: &Answer) {
        let mut views = answer.note.accepted.iter().map(|(_, next)| next).chain([&answer.note.view]);
        if let Some(proposer) = self.by_node.get_mut(&lost).and_then(|watch| watch.proposer.as_mut())
            && proposer.view().witnesses.iter().any(|it| it.machine == from)
            && views.all(|view| view.is_plausible(lost))
        {
            proposer.hear(from, answer);
        }
    }

    /// Returns the recoveries that it knows to be chosen.
    pub fn poll(
        &mut self,
        port: &mut Port,
        disk: &mut Disk,
        notes: &Notes,
        recordings: &mut Recordings,
    ) -> Vec<Recovery> {
        let hails = !self.by_node.is_empty() && port.is_due(&mut self.next_hail, HAIL_EVERY);
        let mut chosen = Vec::new();
        for (&node, watch) in self.by_node.iter_mut().filter(|(_, watch)| hails || watch.is_silent()) {
            let (Some(note), Some(latest)) = (notes.get(node), notes.latest(node)) else { continue };
            let config = &port.config;
            let is_wanted =
                config.moves.refuges.guard(node).is_some() && !config.topology.retired.contains(&node);
            if !is_wanted || !latest.witnesses.iter().any(|it| it.machine == port.me()) {
                (watch.unanswered, watch.missed) = (0, 0);
            } else if hails {
                // A machine that the view leaves out cannot serve by itself.
                let hailed = latest.members().take(if watch.unanswered == 0 { 1 } else { 2 });
                hailed.for_each(|it| send(port, it.machine, None, RecoveryMessage::Hail));
                watch.missed = watch.missed << 1 | u32::from(watch.unanswered > 0);
                watch.unanswered = watch.unanswered.saturating_add(1);
            }
            if watch.is_silent() {
                watch.propose(port, disk, recordings, node, note);
                let recovery = watch.proposer.as_ref().and_then(|it| it.view().recovery.as_deref());
                chosen.extend(recovery.filter(|it| latest.recovery.as_deref() == Some(it)).cloned());
            }
        }
        chosen
    }
}

impl Watch {
    /// Past misses count only while another goes on, so a line that has been mended is not held to them.
    fn is_silent(&self) -> bool {
        self.unanswered >= SILENT_AFTER_HAILS
            || self.unanswered > 1 && self.missed.count_ones() >= LOST_AFTER_MISSES
    }

    /// The site may have left a proposal half chosen, even one that names another recorder. That is finished first.
    fn propose(
        &mut self,
        port: &mut Port,
        disk: &mut Disk,
        recordings: &mut Recordings,
        node: NodeId,
        note: &Note,
    ) {
        let (me, now) = (Some(port.member()), port.time());
        let is_its_task = |view: &View| view.recorders.member == me && view.may_be_recovered();
        let has_task = is_its_task(&note.view) || note.accepted.iter().any(|(_, next)| is_its_task(next));
        if self.proposer.is_none() && !has_task {
            return;
        }
        let proposer =
            self.proposer.get_or_insert_with(|| Proposer::for_recorder(port.run, note.view.clone()));
        proposer.learn(&note.view);
        proposer.heed(note);
        let has_task = is_its_task(proposer.view()) || has_task && proposer.view().name == note.view.name;
        let is_idle = proposer.request().verb == Verb::Ask;
        if has_task && (is_idle || proposer.is_outbid() && port.reached(self.next_ballot)) {
            proposer.prepare();
            self.next_ballot = now + CONTEST / 2 + port.random() % (CONTEST / 2);
        }
        let last = proposer.view();
        if proposer.promised().is_some() && (is_its_task(last) || proposer.inherited().is_some()) {
            recordings.seal(node, last.name);
            if is_its_task(last) {
                recordings.vouch(disk, node, last.name);
            }
            assert!(proposer.propose(last.recovered(node, port.random()), None), "it has the promises");
        }
        let request = proposer.request();
        self.sent.take_if(|(sent, ..)| *sent != request);
        if self.sent.as_ref().is_none_or(|(_, since, last)| port.reached(repeat_at(*since, *last))) {
            for witness in &request.after.witnesses {
                send(port, witness.machine, None, RecoveryMessage::Motion(node, request.clone().into()));
            }
            let since = self.sent.as_ref().map_or(now, |(_, since, _)| *since);
            self.sent = Some((request, since, now));
            port.reached(repeat_at(since, now));
        }
    }
}
