//! What this machine does for the two of another node, when they have lost each other: tells each that the other
//! lives, and as their voter hears the better one first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::YIELD_FOR;
use crate::Micros;
use crate::machine::api::{Line, MachineId};
use crate::machine::directory::Directory;
use crate::machine::port::Port;
use crate::wire::MachineMessage;

#[derive(Default)]
pub(in crate::machine) struct Callers {
    /// Each one's last ping that said that it misses its partner.
    pings: BTreeMap<MachineId, (Micros, Line, u64)>,
    /// When each last reached all its peers, and how many repeats that took.
    reached_all: BTreeMap<MachineId, (Micros, u8)>,
}

impl Callers {
    pub fn on_ping(&mut self, port: &mut Port, from: Line, nonce: u64, misses_partner: bool) {
        // Any other ping may be a machine's last act, as it sees those around it lose power.
        if misses_partner {
            self.pings.insert(from.machine, (port.time(), from, nonce));
        }
        let partner = self.pings.get(&from.machine.partner()).filter(|(at, ..)| port.time() < at + YIELD_FOR);
        if misses_partner && partner.is_none() && port.is_paired(from.machine.node) {
            port.send(from.machine.partner(), None, MachineMessage::Missed);
        }
        for (line, nonce) in
            [(from, nonce)].into_iter().chain(partner.map(|(_, line, nonce)| (*line, *nonce)))
        {
            port.answer(line, MachineMessage::Pong { nonce, partner_lives: partner.is_some() });
        }
    }

    pub fn on_reached_all(&mut self, now: Micros, machine: MachineId, repeats: u8) {
        self.reached_all.insert(machine, (now, repeats));
    }

    /// Whether this machine's claim should go unheard for now. It may never learn that it should yield, since word of
    /// that must cross its bad line. Of two that do equally well, the one that has the node keeps it.
    pub fn has_better_partner(&self, now: Micros, directory: &Directory, machine: MachineId) -> bool {
        let rank = |machine: MachineId| {
            let (_, repeats) = self.reached_all.get(&machine).filter(|(at, _)| now < at + YIELD_FOR)?;
            Some((Reverse(*repeats), directory.holder(machine.node) == machine))
        };
        rank(machine.partner()) > rank(machine)
    }
}
