//! Notices that another process holds this one's node.
//!
//! It takes the word of half of the witnesses, so that no one peer can stop a node. Two copies may have different
//! lists in force, each of which favours its own. So half of the list that is wanted will do too, if they keep saying it.

use std::collections::BTreeMap;

use super::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::wire::{Incarnation, MachineMessage};
use crate::{AlarmKind, MILLISECOND, Micros, NodeId, SECOND, Side, quorum};

pub(in crate::machine) const ASK_EVERY: Micros = 250 * MILLISECOND;
/// Long enough for a few questions to be lost.
const WORD_LASTS: Micros = SECOND;
/// A copy that its own witnesses refuse has stopped sooner, and the wanted ones then take this process instead.
const INSISTS_AFTER: Micros = 2 * ASK_EVERY - 50 * MILLISECOND;
/// A peer that has dealt with a copy has compared ledgers with this process again within this long.
const DOUBT_LASTS: Micros = 5 * SECOND;
/// The alarm outlasts the copy by long enough to be scraped.
const ALARM_LASTS: Micros = 60 * SECOND;

#[derive(Default)]
pub(in crate::machine) struct Replaced {
    /// This process's latest incarnation.
    own: Incarnation,
    /// Those in force when its node last ran.
    witnesses: Vec<NodeId>,
    /// When each witness last said that it has been replaced, and by which machine.
    words: BTreeMap<NodeId, (Micros, Side)>,
    /// Since when, and until when, each wanted witness has said that a copy has replaced it.
    wanted_words: BTreeMap<NodeId, (Micros, Micros)>,
    /// Enough have said so at once. This incarnation must end, since it may hold key that the other has spent.
    pub is_replaced: bool,
    /// The other is a copy of this very machine. Nothing can tell a copy that has gone from one that is paused, and
    /// it may have acknowledged keys that only its disk has. So this process never takes a role again.
    pub is_copy: bool,
    next_ask: Micros,
    alarm_until: Micros,
    doubt_until: Micros,
}

impl Replaced {
    pub fn begin(&mut self, own: Incarnation) {
        self.own = own;
        self.words.clear();
        self.wanted_words.clear();
        (self.is_replaced, self.doubt_until) = (false, 0);
    }

    pub fn set_witnesses(&mut self, witnesses: &[NodeId]) {
        if self.witnesses != witnesses {
            self.witnesses = witnesses.into();
            self.words.retain(|witness, _| witnesses.contains(witness));
        }
    }

    pub fn on_word(&mut self, port: &Port, from: NodeId, replaced: Incarnation, by: Side) {
        if replaced != self.own {
            return;
        }
        self.doubt_until = port.time() + DOUBT_LASTS;
        if self.witnesses.contains(&from) {
            self.words.insert(from, (port.time(), by));
            self.is_replaced |= self.is_said(port, |_| true);
            self.is_copy |= self.is_said(port, |by| by == port.machines.side);
        }
        if by == port.machines.side && port.config.witnesses.contains(&from) {
            let now = port.time();
            self.wanted_words.retain(|_, (_, last)| now < *last + WORD_LASTS);
            self.wanted_words.entry(from).or_insert((now, now)).1 = now;
            if self.do_wanted_insist(&port.config.witnesses) {
                (self.is_replaced, self.is_copy) = (true, true);
            }
        }
    }

    /// Another process has this machine's [seat](crate::machine::roles::seat).
    pub fn on_refused(&mut self, voters: &[NodeId]) {
        self.set_witnesses(voters);
        self.is_copy = true;
    }

    /// Whether some peer may have given another process keys that this one has not heard of.
    pub fn is_in_doubt(&self, now: Micros) -> bool {
        now < self.doubt_until
    }

    pub fn on_copy_seen(&mut self, now: Micros) {
        self.alarm_until = now + ALARM_LASTS;
    }

    /// One peer's word makes a running process ask its witnesses, and a copy that has stopped keeps them told of it.
    pub fn poll(&mut self, port: &mut Port, peer_table: &PeerTable, is_running: bool) {
        let is_waiting = self.is_copy;
        if is_waiting {
            self.on_copy_seen(port.time());
        }
        if (is_waiting || is_running && self.is_in_doubt(port.time()))
            && port.is_due(&mut self.next_ask, ASK_EVERY)
        {
            let wanted = port.config.witnesses.iter().filter(|witness| !self.witnesses.contains(witness));
            for witness in Vec::from_iter(self.witnesses.iter().chain(wanted).copied()) {
                peer_table.tell(
                    port,
                    witness,
                    MachineMessage::Here { incarnation: self.own, is_waiting, answers: 0 },
                );
            }
        }
        let is_raised = !port.reached(self.alarm_until);
        port.set_alarm(AlarmKind::SecondCopy, is_raised);
    }

    fn do_wanted_insist(&self, wanted: &[NodeId]) -> bool {
        let words = wanted.iter().filter_map(|witness| self.wanted_words.get(witness));
        words.filter(|(first, last)| *last >= first + INSISTS_AFTER).count() >= quorum::half(wanted.len())
    }

    fn is_said(&self, port: &Port, by: impl Fn(Side) -> bool) -> bool {
        let words = self.words.values().filter(|(at, side)| port.time() < at + WORD_LASTS && by(*side));
        words.count() >= quorum::half(self.witnesses.len()).max(1)
    }
}
