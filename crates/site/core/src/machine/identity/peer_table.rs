//! Which process holds each other node's identity. The holder keeps it while it answers, unless a later
//! incarnation speaks from the node's other machine.
//!
//! Messages go to the holder, and those of any other incarnation are refused. No key depends on
//! this choice, since each session belongs to one run of each end.

use std::collections::{BTreeMap, BTreeSet};

use crate::machine::api::{Action, Line, MachineId};
use crate::machine::port::Port;
use crate::planted::{self, Bug};
use crate::wire::{Incarnation, MachineMessage, Packet};
use crate::{Input, MILLISECOND, Micros, NodeId, SECOND, Side};

/// A holder that is challenged gets at least this long to answer.
pub(in crate::machine) const ANSWER_WITHIN: Micros = 150 * MILLISECOND;
const ASK_SPACING: Micros = 20 * MILLISECOND;
/// A node with two machines is not reported unreachable until its standby has had this long.
const TAKEOVER_TIME: Micros = 150 * MILLISECOND;
/// A holder this quiet may have been replaced by a standby that has no connection to this machine.
const TRUSTED_FOR: Micros = 4 * SECOND;
const SETTLING: Micros = 500 * MILLISECOND;
/// A process sends again whatever is dropped beyond this.
const MAX_DEFERRED_BYTES: usize = 64 << 10;
const LINES_KEPT: usize = 6;

#[derive(Clone, Copy)]
struct Process {
    incarnation: Incarnation,
    line: Line,
}

#[derive(Default)]
struct Peer {
    holder: Option<Process>,
    /// Until then, messages go only to the holder's machine.
    trusted_until: Micros,
    /// When it took the place of another.
    held_since: Micros,
    /// Who has spoken on each connection, newest first.
    lines: Vec<Process>,
    /// Another process that has spoken, or a holder that did not answer. It is told once the contest is decided.
    rival: Option<Process>,
    /// Only an answer to this shows that a process is still running, since a dead one's last words can be late.
    challenge: u64,
    /// When the holder must have answered by.
    answer_due: Option<Micros>,
    challenged_at: Micros,
    /// How long the last challenge took to answer. Two copies that were both too far off would take turns for ever.
    round_trip: Option<Micros>,
    /// What other processes have sent, and when. The holder's machine may only have restarted.
    deferred: Vec<(Micros, Line, Vec<u8>)>,
    next_ask: Micros,
    next_challenge: Micros,
    unreachable_at: Option<Micros>,
}

#[derive(Default)]
pub(in crate::machine) struct PeerTable {
    peers: BTreeMap<NodeId, Peer>,
    connected: BTreeSet<MachineId>,
    /// The peers that have a timer running.
    watched: BTreeSet<NodeId>,
    /// When this machine last started its node.
    started_at: Micros,
}

impl PeerTable {
    pub fn send(&self, port: &mut Port, to: NodeId, bytes: Vec<u8>) {
        let mut machine = MachineId::first(to);
        if port.is_paired(to) {
            let trusted = self.peers.get(&to).filter(|peer| port.time() < peer.trusted_until);
            match trusted.and_then(|peer| peer.holder) {
                Some(holder) => machine = holder.line.machine,
                None => {
                    let (to, bytes) = (machine.partner(), bytes.clone());
                    port.out.push(Action::Send { to, line: self.line_to(to), bytes })
                }
            }
        }
        port.out.push(Action::Send { to: machine, line: self.line_to(machine), bytes });
    }

    /// The holder's connection, since the newest one to its machine may be a copy's.
    pub fn line_to(&self, machine: MachineId) -> Option<u64> {
        let line = self.peers.get(&machine.node)?.holder?.line;
        (line.machine == machine).then_some(line.serial)
    }

    pub fn tell(&self, port: &mut Port, to: NodeId, message: MachineMessage) {
        self.send(port, to, Packet::Machine(message).encode());
    }

    /// Call as the node starts. A standby hears little, but a successor would have announced itself on any
    /// open connection. So the busiest moment need not send everything twice.
    pub fn renew_trust(&mut self, now: Micros) {
        for peer in self.peers.values_mut() {
            let would_know =
                peer.holder.is_some_and(|it| self.connected.contains(&it.line.machine.partner()));
            peer.trusted_until = if would_know { now + SETTLING } else { 0 };
        }
        self.started_at = now;
    }

    /// Whether either node has only just started. It is then slow, which says nothing of the network.
    pub fn is_settling(&self, now: Micros, node: NodeId) -> bool {
        now < self.peers.get(&node).map_or(0, |peer| peer.held_since).max(self.started_at) + SETTLING
    }

    pub fn holder(&self, node: NodeId) -> MachineId {
        self.peers.get(&node).and_then(|peer| peer.holder).map_or(node.into(), |holder| holder.line.machine)
    }

    /// Whether it is connected, and runs its node as far as it has said.
    pub fn is_held_by(&self, machine: MachineId) -> bool {
        self.peers
            .get(&machine.node)
            .and_then(|peer| peer.holder)
            .is_some_and(|it| it.line.machine == machine)
    }

    /// Each node begins with the one after it, so that the first few differ.
    pub fn connected_holders(&self, me: NodeId) -> impl Iterator<Item = MachineId> {
        self.peers
            .range(me..)
            .chain(self.peers.range(..me))
            .map(|(_, peer)| peer)
            .filter_map(|peer| Some(peer.holder?.line.machine))
    }

    pub fn tell_first_machine(&self, port: &mut Port, to: NodeId, message: MachineMessage) {
        port.send(to.into(), self.line_to(to.into()), message);
    }

    /// Their partners are told too, which would otherwise not know whom to call when they miss those.
    pub fn tell_connected(&self, port: &mut Port, message: MachineMessage) {
        let partners = self.connected.iter().filter(|it| port.is_paired(it.node)).map(|it| it.partner());
        for machine in BTreeSet::from_iter(partners.chain(self.connected.iter().copied())) {
            port.send(machine, self.line_to(machine), message.clone());
        }
    }

    /// Returns whether it may be a connection to the holder.
    pub fn on_connected(&mut self, line: Line) -> bool {
        self.connected.insert(line.machine);
        let peer = self.peers.entry(line.machine.node).or_default();
        if peer.has_outlived_holder(line) {
            peer.holder = None;
        }
        peer.holder.is_none_or(|holder| holder.line.machine == line.machine)
    }

    /// Returns whether the node is now out of reach.
    pub fn on_disconnected(&mut self, port: &Port, machine: MachineId) -> bool {
        self.connected.remove(&machine);
        let peer = self.peers.entry(machine.node).or_default();
        peer.lines.retain(|process| process.line.machine != machine);
        peer.holder.take_if(|holder| holder.line.machine == machine);
        peer.rival.take_if(|rival| rival.line.machine == machine);
        if !port.is_paired(machine.node) {
            return machine.side == Side::First;
        }
        if peer.holder.is_none() {
            peer.unreachable_at.get_or_insert(port.time() + TAKEOVER_TIME);
            self.watched.insert(machine.node);
        }
        false
    }

    /// Whether to take a packet that came on this connection. Asks who sent it if that is in doubt.
    pub fn admits(&mut self, port: &mut Port, from: Line) -> bool {
        let peer = self.peers.entry(from.machine.node).or_default();
        let sender = peer.lines.iter().find(|process| process.line == from);
        if sender.zip(peer.holder).is_some_and(|(sender, holder)| holder.is_same(sender)) {
            peer.trusted_until = port.time() + TRUSTED_FOR;
            return true;
        }
        peer.unreachable_at = None;
        // A successor's first packets come ahead of its announcement, and their answers must reach it.
        if sender.is_none() {
            peer.trusted_until = 0;
        }
        if port.time() >= peer.next_ask {
            peer.next_ask = port.time() + ASK_SPACING;
            port.answer(from, MachineMessage::Who { has_copy: false, challenge: 0 });
        }
        // A copy of the holder must open no session and take no lease, which would cost the holder its own.
        peer.holder.is_none_or(|holder| sender.is_none() && holder.line.machine != from.machine)
    }

    /// Keeps a packet that was not admitted, for as long as its sender may take to become the holder.
    pub fn defer(&mut self, now: Micros, from: Line, bytes: Vec<u8>) {
        let deferred = &mut self.peers.entry(from.machine.node).or_default().deferred;
        deferred.retain(|(at, ..)| now < at + ANSWER_WITHIN);
        if deferred.iter().fold(bytes.len(), |sum, (.., kept)| sum + 64 + kept.len()) <= MAX_DEFERRED_BYTES {
            deferred.push((now, from, bytes));
        }
    }

    /// What came on this connection before it was the holder's.
    pub fn take_deferred(&mut self, now: Micros, from: Line) -> Vec<Vec<u8>> {
        let peer = self.peers.entry(from.machine.node).or_default();
        let is_holders = peer.holder.is_some_and(|holder| holder.line == from);
        let taken = peer.deferred.extract_if(.., |(_, line, _)| is_holders && *line == from);
        taken.filter(|(at, ..)| now < at + ANSWER_WITHIN).map(|(.., bytes)| bytes).collect()
    }

    /// Returns whether messages now go to another process, which may have missed earlier ones.
    pub fn on_here(
        &mut self,
        port: &mut Port,
        from: Line,
        said: Incarnation,
        answers: u64,
        usual_trip: Micros,
    ) -> bool {
        let peer = self.peers.entry(from.machine.node).or_default();
        // A connection has one process, so one of two names is a replay. Only asking again shows which.
        if let Some(at) =
            peer.lines.iter().position(|it| it.line == from && it.incarnation.nonce != said.nonce)
        {
            peer.lines.remove(at);
            port.answer(from, MachineMessage::Who { has_copy: false, challenge: 0 });
            return false;
        }
        let sender = peer.note(Process { incarnation: said, line: from });
        if answers == peer.challenge && answers != 0 {
            peer.round_trip.get_or_insert(port.time() - peer.challenged_at);
        }
        // What is meant for a connection that has closed goes on the newest.
        let has_closed = peer.answer_due.is_some() && answers == peer.challenge;
        if peer.holder.is_none_or(|holder| sender.succeeds(&holder) || has_closed) {
            return peer.hold(port, sender, answers);
        }
        // An answer to an earlier challenge may be from before this one started.
        let is_new = peer.rival.replace(sender).is_none_or(|rival| !rival.is_same(&sender));
        if is_new || peer.answer_due.is_none() {
            let patience = (2 * peer.round_trip.take().unwrap_or(0))
                .max(3 * usual_trip)
                .clamp(ANSWER_WITHIN, 4 * ANSWER_WITHIN);
            (peer.answer_due, peer.challenge) = (Some(port.time() + patience), port.random());
            (peer.challenged_at, peer.next_challenge) = (port.time(), 0);
            self.watched.insert(from.machine.node);
        }
        false
    }

    /// Tells the holder of a copy that has stopped, so that it keeps its alarm raised.
    pub fn on_copy_waiting(&mut self, port: &mut Port, from: Line, incarnation: Incarnation) {
        self.on_vacated(from, incarnation);
        let holder = self.peers.get(&from.machine.node).and_then(|peer| peer.holder);
        if let Some(holder) = holder.filter(|holder| holder.line.machine == from.machine) {
            port.answer(holder.line, MachineMessage::Who { has_copy: true, challenge: 0 });
        }
    }

    pub fn on_vacated(&mut self, from: Line, incarnation: Incarnation) {
        if let Some(peer) = self.peers.get_mut(&from.machine.node) {
            peer.holder.take_if(|holder| holder.incarnation == incarnation);
        }
    }

    /// Returns what this node should hear of its connections.
    pub fn poll(&mut self, port: &mut Port) -> Vec<Input> {
        let mut news = Vec::new();
        self.watched.retain(|node| {
            let Some(peer) = self.peers.get_mut(node) else { return false };
            if peer.answer_due.take_if(|due| peer.holder.is_none() || port.has_waited_until(*due)).is_some()
                && !planted::has(Bug::RefuseForEver)
                && let Some(rival) = peer.rival
            {
                peer.rival = peer.holder.take();
                port.answer(rival.line, MachineMessage::Who { has_copy: false, challenge: peer.challenge });
            }
            if let Some((holder, _)) = peer.holder.zip(peer.answer_due)
                && port.is_due(&mut peer.next_challenge, ASK_SPACING)
            {
                port.answer(holder.line, MachineMessage::Who { has_copy: false, challenge: peer.challenge });
            }
            if peer.unreachable_at.take_if(|at| port.reached(*at)).is_some() {
                news.push(Input::Disconnected(*node));
            }
            peer.answer_due.is_some() || peer.unreachable_at.is_some()
        });
        news
    }
}

impl Process {
    /// All of one process's incarnations have the same nonce.
    fn is_same(&self, other: &Self) -> bool {
        self.line.machine == other.line.machine && self.incarnation.nonce == other.incarnation.nonce
    }

    /// Whether it takes the holder's place unchallenged. A node's two machines have settled that between them.
    fn succeeds(&self, holder: &Self) -> bool {
        let is_later = self.line.machine != holder.line.machine && self.incarnation > holder.incarnation;
        self.line == holder.line || self.is_same(holder) || is_later
    }
}

impl Peer {
    /// When a connection closes, the newest that is left is reported again. If that is another process's, and older
    /// than the holder's, then the holder's has closed.
    fn has_outlived_holder(&self, left: Line) -> bool {
        let survivor = self.lines.iter().find(|process| process.line == left);
        self.holder.zip(survivor).is_some_and(|(holder, survivor)| {
            left.machine == holder.line.machine
                && left.serial < holder.line.serial
                && !holder.is_same(survivor)
        })
    }

    /// A process's incarnations only rise, so an earlier one is a late message.
    fn note(&mut self, mut process: Process) -> Process {
        let said = self.lines.iter().filter(|known| known.is_same(&process)).map(|known| known.incarnation);
        process.incarnation = said.fold(process.incarnation, Ord::max);
        self.lines.retain(|known| known.line != process.line);
        self.lines.truncate(LINES_KEPT - 1);
        self.lines.insert(0, process);
        process
    }

    fn hold(&mut self, port: &mut Port, sender: Process, answers: u64) -> bool {
        let last = self.holder.replace(sender);
        (self.trusted_until, self.unreachable_at) = (port.time() + TRUSTED_FOR, None);
        let is_new = last.is_none_or(|last| last.incarnation != sender.incarnation);
        if is_new {
            self.held_since = port.time();
        }
        let displaced = last.filter(|last| last.line.machine != sender.line.machine);
        let rival = self.rival.take_if(|rival| answers == self.challenge || rival.is_same(&sender));
        self.answer_due.take_if(|_| self.rival.is_none());
        for loser in displaced.into_iter().chain(rival) {
            if !loser.is_same(&sender) && loser.line != sender.line {
                let by = sender.line.machine.side;
                port.answer(loser.line, MachineMessage::Replaced { incarnation: loser.incarnation, by });
            }
        }
        is_new && (port.is_paired(sender.line.machine.node) || self.challenge != 0)
    }
}
