//! Which process holds each other node's identity: the latest incarnation that still answers.
//!
//! Messages go to the holder, and those of any other incarnation are refused. No key depends on
//! this choice, since each session belongs to one run of each end.

use std::collections::{BTreeMap, BTreeSet};

use super::api::{Action, Line, MachineId};
use super::port::Port;
use crate::planted::{self, Bug};
use crate::wire::{Incarnation, MachineMessage, Packet};
use crate::{Input, MILLISECOND, Micros, NodeId, SECOND, Side};

/// A holder that is challenged gets this long to answer.
const ANSWER_WITHIN: Micros = 150 * MILLISECOND;
const ASK_SPACING: Micros = 20 * MILLISECOND;
/// A node with two machines is not reported unreachable until its standby has had this long.
const TAKEOVER_TIME: Micros = 150 * MILLISECOND;
/// A holder this quiet may have been replaced by a standby that has no connection to this machine.
const TRUSTED_FOR: Micros = 4 * SECOND;
/// For this long after two processes were heard, the newest connection may be the wrong one's.
const CONTEST_LASTS: Micros = 5 * SECOND;
const SETTLING: Micros = 500 * MILLISECOND;
const LINES_KEPT: usize = 6;

#[derive(Clone, Copy)]
struct Process {
    incarnation: Incarnation,
    line: Line,
}

#[derive(Default)]
struct Peer {
    holder: Option<Process>,
    /// By side, the latest incarnation that has been the holder.
    latest: [Incarnation; 2],
    /// Until then, messages go only to the holder's machine.
    trusted_until: Micros,
    /// When it took the place of another.
    held_since: Micros,
    /// Who has spoken on each connection, newest first.
    lines: Vec<Process>,
    /// An earlier incarnation that has spoken, and when the holder must have answered by.
    rival: Option<(Process, Micros)>,
    contested_until: Micros,
    next_ask: Micros,
    next_challenge: Micros,
    unreachable_at: Option<Micros>,
}

#[derive(Default)]
pub(super) struct Directory {
    peers: BTreeMap<NodeId, Peer>,
    connected: BTreeSet<MachineId>,
    /// The peers that have a timer running.
    watched: BTreeSet<NodeId>,
    /// When this machine last started its node.
    started_at: Micros,
}

impl Directory {
    pub fn send(&self, port: &mut Port, to: NodeId, bytes: Vec<u8>) {
        let mut machine = MachineId::first(to);
        if port.is_paired(to) {
            let trusted = self.peers.get(&to).filter(|peer| port.time() < peer.trusted_until);
            match trusted.and_then(|peer| peer.holder) {
                Some(holder) => machine = holder.line.machine,
                None => {
                    let (to, bytes) = (machine.partner(), bytes.clone());
                    port.out.push(Action::Send { to, line: self.line_to(port, to), bytes })
                }
            }
        }
        port.out.push(Action::Send { to: machine, line: self.line_to(port, machine), bytes });
    }

    /// The holder's connection, if the newest one to its machine may be a copy's. Where there is a
    /// standby that is always so, since a copy waits there without announcing itself.
    fn line_to(&self, port: &Port, machine: MachineId) -> Option<u64> {
        let peer = self.peers.get(&machine.node)?;
        let line = peer.holder?.line;
        let is_in_doubt = port.is_paired(machine.node) || port.time() < peer.contested_until;
        (is_in_doubt && line.machine == machine).then_some(line.serial)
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

    /// Each node begins with the one after it, so that the first few differ.
    pub fn connected_holders(&self, me: NodeId) -> impl Iterator<Item = MachineId> {
        self.peers
            .range(me..)
            .chain(self.peers.range(..me))
            .map(|(_, peer)| peer)
            .filter_map(|peer| Some(peer.holder?.line.machine))
    }

    pub fn tell_first_machine(&self, port: &mut Port, to: NodeId, message: MachineMessage) {
        port.send(to.into(), self.line_to(port, to.into()), message);
    }

    pub fn tell_connected(&self, port: &mut Port, message: MachineMessage) {
        self.connected.iter().for_each(|machine| port.send(*machine, self.line_to(port, *machine), message));
    }

    /// Returns whether it may be a connection to the holder.
    pub fn on_connected(&mut self, port: &mut Port, line: Line) -> bool {
        self.connected.insert(line.machine);
        let peer = self.peers.entry(line.machine.node).or_default();
        if let Some(survivor) = peer.outliving_holder(line) {
            (peer.holder, peer.rival) = (None, None);
            port.answer(line, MachineMessage::Reinstated(survivor));
        }
        peer.holder.is_none_or(|holder| holder.line.machine == line.machine)
    }

    /// Returns whether the node is now out of reach.
    pub fn on_disconnected(&mut self, port: &Port, machine: MachineId) -> bool {
        self.connected.remove(&machine);
        let peer = self.peers.entry(machine.node).or_default();
        peer.lines.retain(|process| process.line.machine != machine);
        peer.holder.take_if(|holder| holder.line.machine == machine);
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
        let sender =
            peer.lines.iter().find(|process| process.line == from).map(|process| process.incarnation);
        let holder = peer.holder.map(|holder| holder.incarnation);
        if sender == holder && peer.holder.is_some_and(|it| it.line.machine == from.machine) {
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
        sender.is_none() || holder.is_none()
    }

    /// Returns whether messages now go to another process, which may have missed earlier ones.
    pub fn on_here(&mut self, port: &mut Port, from: Line, said: Incarnation, is_waiting: bool) -> bool {
        let peer = self.peers.entry(from.machine.node).or_default();
        let sender = peer.note(Process { incarnation: said, line: from });
        let Some(holder) = peer.holder.filter(|holder| sender.incarnation < holder.incarnation) else {
            return !is_waiting && peer.hold(port, sender);
        };
        // The holder may be dead, and only seem later because a clock has gone back.
        peer.contested_until = port.time() + CONTEST_LASTS;
        let due = peer.rival.map_or(port.time() + ANSWER_WITHIN, |(_, due)| due);
        peer.rival = Some((sender, due));
        self.watched.insert(from.machine.node);
        // If the holder's connection has gone, this reaches the sender, which answers it at once.
        if port.time() >= peer.next_challenge {
            peer.next_challenge = port.time() + ASK_SPACING;
            let has_copy = is_waiting && from.machine == holder.line.machine;
            port.answer(holder.line, MachineMessage::Who { has_copy, challenge: 0 });
        }
        false
    }

    /// A claimant's partner may have won and given its grants back, to a copy of the claimant. The vote would not show it.
    pub fn on_claim(&self, port: &mut Port, from: Line) {
        let by = from.machine.side.other();
        if let Some(peer) = self.peers.get(&from.machine.node)
            && let Some(&Process { incarnation, .. }) = peer.lines.iter().find(|process| process.line == from)
            && incarnation < peer.latest[by as usize]
        {
            port.answer(from, MachineMessage::Replaced { incarnation, by });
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
            if let Some((rival, _)) = peer.rival.take_if(|(_, due)| port.has_waited_until(*due))
                && !planted::has(Bug::RefuseForEver)
            {
                peer.holder = None;
                port.answer(rival.line, MachineMessage::Who { has_copy: false, challenge: 0 });
            }
            if peer.unreachable_at.take_if(|at| port.reached(*at)).is_some() {
                news.push(Input::Disconnected(*node));
            }
            peer.rival.is_some() || peer.unreachable_at.is_some()
        });
        news
    }
}

impl Peer {
    /// When a connection closes, the newest that is left is reported again. If that is an earlier
    /// incarnation's, and older than the holder's, then the holder's has closed.
    fn outliving_holder(&self, left: Line) -> Option<Incarnation> {
        let (holder, survivor) = (self.holder?, self.lines.iter().find(|process| process.line == left)?);
        let has_closed = left.machine == holder.line.machine && left.serial < holder.line.serial;
        (has_closed && survivor.incarnation < holder.incarnation).then_some(survivor.incarnation)
    }

    /// A process's incarnations only rise, so an earlier one on its connection is a late message.
    fn note(&mut self, mut process: Process) -> Process {
        for earlier in self.lines.extract_if(.., |known| known.line == process.line) {
            process.incarnation = process.incarnation.max(earlier.incarnation);
        }
        self.lines.truncate(LINES_KEPT - 1);
        self.lines.insert(0, process);
        process
    }

    fn hold(&mut self, port: &mut Port, sender: Process) -> bool {
        let (last, side) = (self.holder.replace(sender), sender.line.machine.side as usize);
        self.latest[side] = self.latest[side].max(sender.incarnation);
        (self.trusted_until, self.unreachable_at) = (port.time() + TRUSTED_FOR, None);
        let displaced = last.filter(|last| last.incarnation != sender.incarnation);
        if last.is_none() || displaced.is_some() {
            self.held_since = port.time();
        }
        let rival = self.rival.take().map(|(rival, _)| rival);
        for loser in displaced.into_iter().chain(rival).filter(|loser| loser.line != sender.line) {
            let by = sender.line.machine.side;
            port.answer(loser.line, MachineMessage::Replaced { incarnation: loser.incarnation, by });
        }
        let was_in_doubt = port.is_paired(sender.line.machine.node) || port.time() < self.contested_until;
        was_in_doubt && (last.is_none() || displaced.is_some())
    }
}
