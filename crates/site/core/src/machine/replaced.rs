//! Notices that another process has taken this one's place, and when that one has gone.
//!
//! It takes the word of half of the witnesses, so that no one peer can stop a node.

use std::collections::BTreeMap;

use super::directory::Directory;
use super::port::Port;
use crate::wire::{Incarnation, MachineMessage};
use crate::{AlarmKind, MILLISECOND, Micros, NodeId, SECOND, Side};

const ASK_EVERY: Micros = 250 * MILLISECOND;
/// Long enough for a few questions to be lost.
const WORD_LASTS: Micros = SECOND;
/// The alarm outlasts the copy by long enough to be scraped.
const ALARM_LASTS: Micros = 60 * SECOND;

#[derive(Default)]
pub(super) struct Replaced {
    /// This process's latest incarnation.
    own: Incarnation,
    /// When each witness last said that it has been replaced, and by which machine.
    words: BTreeMap<NodeId, (Micros, Side)>,
    next_ask: Micros,
    alarm_until: Micros,
}

impl Replaced {
    pub fn begin(&mut self, own: Incarnation) {
        self.own = own;
        self.words.clear();
    }

    pub fn on_word(&mut self, port: &Port, from: NodeId, replaced: Incarnation, by: Side) {
        if replaced == self.own && port.config.witnesses.contains(&from) {
            self.words.insert(from, (port.time(), by));
        }
    }

    pub fn is_replaced(&self, port: &Port) -> bool {
        self.is_said(port, |_| true)
    }

    /// Whether a copy of this very machine holds the identity.
    pub fn is_copy(&self, port: &Port) -> bool {
        self.is_said(port, |by| by == port.machines.side)
    }

    pub fn on_copy_seen(&mut self, now: Micros) {
        self.alarm_until = now + ALARM_LASTS;
    }

    pub fn poll(&mut self, port: &mut Port, directory: &Directory) {
        if self.is_copy(port) {
            self.on_copy_seen(port.time());
            if port.is_due(&mut self.next_ask, ASK_EVERY) {
                for witness in port.config.witnesses.clone() {
                    directory.tell(
                        port,
                        witness,
                        MachineMessage::Here { incarnation: self.own, is_waiting: true },
                    );
                }
            }
        }
        let is_raised = !port.reached(self.alarm_until);
        port.set_alarm(AlarmKind::SecondCopy, is_raised);
    }

    fn is_said(&self, port: &Port, by: impl Fn(Side) -> bool) -> bool {
        let words = self.words.values().filter(|(at, side)| port.time() < at + WORD_LASTS && by(*side));
        words.count() >= port.config.witnesses.len().div_ceil(2).max(1)
    }
}
