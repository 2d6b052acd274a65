//! How well this machine has been reaching each peer.
//!
//! A line that has just failed or come back says little about the next moment. So a peer counts as reached only once it
//! is **steady**: it has been answering for some time since it last missed a roll call.

use std::collections::BTreeMap;

use super::RELAY_GRACE;
use crate::machine::api::MachineId;
use crate::machine::identity::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::round_trip::RoundTrip;
use crate::{Micros, NodeId, SECOND};

/// Longer than the partner can take to dial again and shake hands, once a peer is back.
const STEADY_AFTER: Micros = 5 * SECOND;
/// A cut may be too short for the standby to see, and still leave the active machine's connection waiting for a timeout.
const GIVEN_WAY_FOR: Micros = 60 * SECOND;
const WATCH_EVERY: Micros = SECOND;

#[derive(Clone, Copy)]
enum Unsteady {
    SilentSince(Micros),
    AnsweringSince(Micros),
}

#[derive(Default)]
pub(super) struct History {
    round_trips: BTreeMap<NodeId, RoundTrip>,
    unsteady: BTreeMap<MachineId, Unsteady>,
    /// Until when this machine would not take the node back for each of these.
    given_way_for: BTreeMap<NodeId, Micros>,
    /// When the partner's latest run of questions about each began, and its last question.
    asked_about: BTreeMap<NodeId, (Micros, Micros)>,
    next_watch: Micros,
}

impl History {
    pub fn round_trip(&self, node: NodeId) -> Micros {
        self.round_trips.get(&node).map_or(0, |it| it.get())
    }

    pub fn on_missed(&mut self, now: Micros, machine: MachineId) {
        if !matches!(self.unsteady.get(&machine), Some(Unsteady::SilentSince(_))) {
            self.unsteady.insert(machine, Unsteady::SilentSince(now));
        }
    }

    pub fn on_answered(&mut self, now: Micros, machine: MachineId, asked_at: Micros) {
        self.round_trips.entry(machine.node).or_default().note(now, asked_at);
        if let Some(state @ Unsteady::SilentSince(_)) = self.unsteady.get_mut(&machine) {
            *state = Unsteady::AnsweringSince(now);
        }
    }

    pub fn on_given_way(&mut self, now: Micros, node: NodeId) {
        self.given_way_for.insert(node, now + GIVEN_WAY_FOR);
    }

    /// A partner that keeps asking has had time to dial again, so the peer is really lost to it.
    pub fn on_asked_about(&mut self, now: Micros, node: NodeId) {
        let run = self.asked_about.get(&node).filter(|(_, last)| now < last + RELAY_GRACE);
        let first = run.map_or(now, |(first, _)| *first);
        self.asked_about.insert(node, (first, now));
        if now >= first + RELAY_GRACE {
            self.given_way_for.remove(&node);
        }
    }

    /// It has lost its partner too, so the trouble was its own, and its end will show.
    pub fn on_cut_off(&mut self) {
        self.given_way_for.clear();
    }

    pub fn is_steady(&self, now: Micros, machine: MachineId) -> bool {
        !self.unsteady.contains_key(&machine) && self.given_way_for.get(&machine.node) <= Some(&now)
    }

    pub fn is_silent_for(&self, now: Micros, machine: MachineId, time: Micros) -> bool {
        matches!(self.unsteady.get(&machine), Some(Unsteady::SilentSince(at)) if now >= at + time)
    }

    /// The peers that are due a ping, to see whether they are steady again.
    pub fn watch(&mut self, port: &mut Port, peer_table: &PeerTable) -> Vec<MachineId> {
        if self.unsteady.is_empty() || !port.is_due(&mut self.next_watch, WATCH_EVERY) {
            return Vec::new();
        }
        let matters = |machine: &MachineId| {
            peer_table.holder(machine.node) == *machine && !port.machines.gone.contains(&machine.node)
        };
        self.unsteady.retain(|machine, state| match *state {
            Unsteady::SilentSince(_) if matters(machine) => true,
            Unsteady::SilentSince(at) | Unsteady::AnsweringSince(at) => port.time() < at + STEADY_AFTER,
        });
        self.unsteady.keys().copied().filter(matters).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_node_is_taken_back_for_a_peer_only_if_the_partner_keeps_missing_it() {
        let (mut history, peer) = (History::default(), MachineId::first(NodeId(1)));
        history.on_given_way(0, peer.node);
        let is_steady = [1, 5, 9, 10, 11, 12].map(|at| {
            history.on_asked_about(at * SECOND, peer.node);
            history.is_steady(at * SECOND, peer)
        });
        assert_eq!(is_steady, [false, false, false, false, false, true]);
    }
}
