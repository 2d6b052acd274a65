//! What this machine does for the two of another node, when they have lost each other: tells each that the other
//! lives, and as their voter hears the better one first.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{ANSWER_WITHIN, YIELD_FOR};
use crate::machine::api::{Line, MachineId};
use crate::machine::identity::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::wire::MachineMessage;
use crate::{Micros, SECOND};

/// For an active machine to show that it is well. A standby claims later than this after its first ping.
const PARTNERS_TURN: Micros = ANSWER_WITHIN * 2 / 3;
/// One that has not is given another turn only after this long, by when any claim has been sent again.
const MISSED_FOR: Micros = 3 * SECOND / 2;

#[derive(Default)]
pub(in crate::machine) struct Callers {
    /// Each one's last ping that said that it misses its partner.
    pings: BTreeMap<MachineId, (Micros, Line, u64)>,
    /// When each was told that it is missed, or began a roll call, if it has not shown since that it is well.
    missed_at: BTreeMap<MachineId, Micros>,
    /// Until when each is heard at once, since it has said that its partner is revoked.
    urgent_until: BTreeMap<MachineId, Micros>,
    /// When each last reached all its peers, and how many repeats that took.
    reached_all: BTreeMap<MachineId, (Micros, u8)>,
}

impl Callers {
    pub fn on_ping(&mut self, port: &mut Port, from: Line, nonce: u64, misses_partner: bool) {
        // Any other ping may be a machine's last act, as it sees those around it lose power.
        if misses_partner {
            self.pings.insert(from.machine, (port.time(), from, nonce));
            self.begin_turn(port.time(), from.machine);
        }
        let partner =
            self.pings.get(&from.machine.partner()).copied().filter(|(at, ..)| port.time() < at + YIELD_FOR);
        if misses_partner && partner.is_none() && port.is_paired(from.machine.node) {
            self.tell_missed(port, from.machine.partner());
        }
        for (line, nonce) in [(from, nonce)].into_iter().chain(partner.map(|(_, line, nonce)| (line, nonce)))
        {
            port.answer(line, MachineMessage::Pong { nonce, partner_lives: partner.is_some() });
        }
    }

    pub fn on_reached_all(&mut self, now: Micros, machine: MachineId, repeats: u8) {
        self.reached_all.insert(machine, (now, repeats));
        self.missed_at.remove(&machine);
    }

    pub fn on_partner_revoked(&mut self, now: Micros, machine: MachineId) {
        self.urgent_until.insert(machine, now + MISSED_FOR);
    }

    /// Whether this machine's claim should go unheard for now. It may never learn that it should yield, since word of
    /// that must cross its bad line. Of two that do equally well, the one that has the node keeps it.
    pub fn puts_off_claim(&mut self, port: &mut Port, peer_table: &PeerTable, machine: MachineId) -> bool {
        let (now, partner) = (port.time(), machine.partner());
        let rank = |machine| Some((Reverse(self.repeats(now, machine)?), peer_table.is_held_by(machine)));
        match rank(partner) {
            _ if self.urgent_until.get(&machine) > Some(&now) => false,
            None => peer_table.is_held_by(partner) && now < self.tell_missed(port, partner) + PARTNERS_TURN,
            partners => partners > rank(machine),
        }
    }

    fn repeats(&self, now: Micros, machine: MachineId) -> Option<u8> {
        self.reached_all.get(&machine).filter(|(at, _)| now < at + YIELD_FOR).map(|(_, repeats)| *repeats)
    }

    fn tell_missed(&mut self, port: &mut Port, machine: MachineId) -> Micros {
        port.send(machine, None, MachineMessage::Missed);
        self.begin_turn(port.time(), machine)
    }

    /// Returns since when it has had to show that it is well.
    fn begin_turn(&mut self, now: Micros, machine: MachineId) -> Micros {
        let since = self.missed_at.get(&machine).copied().filter(|at| now < at + MISSED_FOR).unwrap_or(now);
        if self.repeats(now, machine).is_none() {
            self.missed_at.insert(machine, since);
        }
        since
    }
}
