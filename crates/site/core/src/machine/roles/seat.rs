//! Stops a waiting process for good if another process of its own machine has a role.
//!
//! A view names runs, so a copy that went on waiting could pass for a restart, and take the node from the process
//! that serves. A process therefore asks its partner and its voters, who challenge the process that they deal with.
//! An answer names one spell of waiting, all through which the asker had no role. So it comes from another process,
//! which was alive meanwhile, and no two processes can stop each other.

use std::collections::BTreeSet;

use crate::machine::api::Line;
use crate::machine::identity::peer_table::ANSWER_WITHIN;
use crate::machine::identity::replaced::ASK_EVERY;
use crate::machine::messages::ToPartner;
use crate::machine::parts::Parts;
use crate::machine::port::Port;
use crate::machine::{Machine, State};
use crate::wire::{MachineMessage, Seat};
use crate::{Micros, NodeId, quorum};

/// One spell of waiting.
pub(in crate::machine) struct Seeking {
    /// Until then a new process makes and takes no offer, since the answers may be on their way.
    quiet_until: Option<Micros>,
    next_ask: Micros,
    /// The voters that have had an answer.
    taken_at: BTreeSet<NodeId>,
}

impl Seeking {
    /// For a process that has just had a role, and will soon have the next.
    pub fn again(now: Micros) -> Self {
        Self { quiet_until: None, next_ask: now + ASK_EVERY, taken_at: BTreeSet::new() }
    }

    pub fn at_start() -> Self {
        Self { quiet_until: Some(Micros::MAX), next_ask: 0, taken_at: BTreeSet::new() }
    }

    /// The wait counts from here, since connections to the voters take about as long to open as this one.
    pub fn on_partner_reached(&mut self, port: &Port) {
        if self.quiet_until == Some(Micros::MAX) {
            (self.quiet_until, self.next_ask) = (Some(port.time() + port.patience(ANSWER_WITHIN)), 0);
        }
    }

    pub fn is_quiet(&self) -> bool {
        self.quiet_until.is_some()
    }

    /// Returns whether its quiet has just ended.
    pub fn poll(&mut self, parts: &mut Parts, session: u64) -> bool {
        let Parts { port, peer_table, election, .. } = parts;
        if port.is_due(&mut self.next_ask, ASK_EVERY) {
            for &voter in election.witnesses() {
                peer_table.tell_first_machine(port, voter, MachineMessage::Seat(Seat::Wanted { session }));
            }
        }
        self.quiet_until.take_if(|until| port.has_waited_until(*until)).is_some()
    }
}

impl Machine {
    /// Takes a message from the partner or from another node.
    pub(in crate::machine) fn on_seat(&mut self, from: Line, seat: Seat) {
        let Parts { port, peer_table, election, replaced, .. } = &mut self.parts;
        let is_partners = from.machine == port.me().partner();
        if is_partners && let State::Waiting(waiting) = &mut self.state {
            waiting.seeking.on_partner_reached(port);
        }
        let holder = match &self.state {
            _ if !is_partners => peer_table.line_to(from.machine),
            State::Active(active) => active.standbys_line(),
            State::Following(following) => Some(following.line),
            State::Waiting(_) => None,
        };
        let (line, answer) = match (seat, &mut self.state) {
            (Seat::Wanted { session }, _) => match holder.filter(|holder| *holder != from.serial) {
                Some(holder) => (holder, Seat::Challenged { session, asker: from.serial }),
                None => return,
            },
            (Seat::Challenged { session, asker }, State::Active(_) | State::Following(_)) => {
                (from.serial, Seat::Held { session, asker })
            }
            (Seat::Held { session, asker }, _) => (asker, Seat::Taken { session }),
            (Seat::Taken { session }, State::Waiting(waiting)) if session == waiting.session => {
                let (voters, taken_at) = (election.witnesses(), &mut waiting.seeking.taken_at);
                taken_at.extend(voters.iter().filter(|voter| **voter == from.machine.node));
                if is_partners || taken_at.len() >= quorum::half(voters.len()).max(1) {
                    replaced.on_refused(voters);
                }
                return;
            }
            _ => return,
        };
        match is_partners {
            true => port.tell_partner(Some(line), &ToPartner::Seat(answer)),
            false => port.send(from.machine, Some(line), MachineMessage::Seat(answer)),
        }
    }
}
