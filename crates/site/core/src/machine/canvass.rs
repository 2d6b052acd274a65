//! Carries [votes](super::vote) between a machine and its witnesses, and decides when to ask again.

use std::collections::{BTreeMap, BTreeSet};

use super::api::Line;
use super::directory::Directory;
use super::port::Port;
use super::vote::{Stance, Vote};
use crate::quorum::majority;
use crate::wire::{MachineMessage, Motion, Tally};
use crate::{MILLISECOND, Micros, NodeId, SECOND};

/// This is how a machine learns that a witness has restarted, if no connection shows it.
const ASK_EVERY: Micros = SECOND;
const ANSWER_LASTS: Micros = 5 * SECOND / 2;
/// A claim is sent again after this long, and then ever less often.
const RESEND_CLAIM: Micros = 20 * MILLISECOND;
/// A claim that the partner's stands in the way of is withdrawn after between this long and twice it.
const CONTEST: Micros = 40 * MILLISECOND;
/// A node's votes are kept for this many lists of witnesses, as its two machines learn of a change.
const ROLLS_KEPT: usize = 4;

/// This machine's dealings with its own witnesses.
#[derive(Default)]
pub(super) struct Canvass {
    stance: Stance,
    /// Each witness's latest answer.
    tallies: BTreeMap<NodeId, (Micros, Tally)>,
    next_ask: Micros,
    /// Since when this machine has wanted to be alone.
    wanting_since: Option<Micros>,
    withdraw_at: Option<Micros>,
    next_claim: Micros,
    /// The witnesses that have refused the latest claim because they have granted the partner's.
    against: BTreeSet<NodeId>,
}

impl Canvass {
    pub fn is_alone(&self) -> bool {
        self.stance == Stance::Alone
    }

    pub fn is_releasing(&self) -> bool {
        self.stance == Stance::Releasing
    }

    /// Whether a majority has granted the partner.
    pub fn has_lost(&self, port: &Port) -> bool {
        self.against.len() >= majority(port.config.witnesses.len())
    }

    /// Whether a majority answers, and would grant this machine's claim.
    pub fn could_win(&self, port: &Port) -> bool {
        let other = port.machines.side.other() as usize;
        let is_willing =
            |(at, tally): &&(Micros, Tally)| !tally.granted[other] && port.time() < at + ANSWER_LASTS;
        self.tallies.values().filter(is_willing).count() >= majority(port.config.witnesses.len())
    }

    /// Ends any claim. `stance` must not be a new one.
    pub fn take(&mut self, port: &mut Port, directory: &Directory, stance: Stance) {
        self.wanting_since = None;
        self.against.clear();
        if self.stance != stance {
            self.change(port, directory, stance);
        }
    }

    /// Call on every poll for as long as this machine should try to be alone.
    pub fn claim(&mut self, port: &mut Port, directory: &Directory, only_if_held: bool) {
        let wanting_since = *self.wanting_since.get_or_insert(port.time());
        if self.withdraw_at.take_if(|at| port.reached(*at)).is_some() {
            // Two claims can split the witnesses, so both step back for a random time.
            self.change(port, directory, Stance::Watching);
            let longest = (port.time() - wanting_since).clamp(CONTEST, ASK_EVERY);
            self.next_claim = port.time() + port.random() % longest;
        }
        if matches!(self.stance, Stance::Watching | Stance::Releasing) && port.reached(self.next_claim) {
            let stance = Stance::Claiming { claim: port.random(), only_if_held, granted_by: BTreeSet::new() };
            self.change(port, directory, stance);
            self.against.clear();
        }
    }

    /// Grants under one list of witnesses say nothing of another.
    pub fn on_new_witnesses(&mut self, port: &mut Port, directory: &Directory) {
        if matches!(self.stance, Stance::Claiming { .. }) {
            self.take(port, directory, Stance::Watching);
        }
        self.tallies.clear();
        self.next_ask = 0;
    }

    /// What was sent to this node may have been lost, or it may have restarted.
    pub fn on_connected(&self, port: &mut Port, directory: &Directory, node: NodeId) {
        if port.has_partner() && port.config.witnesses.contains(&node) {
            put(port, directory, node, self.stance.motion());
        }
    }

    pub fn on_tally(&mut self, port: &mut Port, from: Line, asked_under: u64, tally: Tally) {
        let (witness, side, roll) = (from.machine.node, port.machines.side, roll(port));
        if asked_under != roll || !port.config.witnesses.contains(&witness) {
            return;
        }
        self.tallies.insert(witness, (port.time(), tally));
        let was_alone = self.is_alone();
        if let Some(motion) = self.stance.hear(side, witness, tally, port.config.witnesses.len()) {
            port.answer(from, MachineMessage::Motion { roll, motion });
        }
        if self.is_alone() && !was_alone {
            (self.wanting_since, self.withdraw_at) = (None, None);
            self.against.clear();
        }
        let is_theirs = tally.granted[side.other() as usize] && !tally.granted[side as usize];
        if is_theirs && matches!(self.stance, Stance::Claiming { .. }) {
            self.against.insert(witness);
            let at = port.time() + CONTEST + port.random() % CONTEST;
            self.withdraw_at.get_or_insert(at);
        }
    }

    pub fn poll(&mut self, port: &mut Port, directory: &Directory) {
        let period = match (&self.stance, self.wanting_since) {
            (Stance::Claiming { .. }, Some(since)) => {
                ((port.time() - since) / 4).clamp(RESEND_CLAIM, ASK_EVERY)
            }
            _ => ASK_EVERY,
        };
        if (port.has_partner() || self.wanting_since.is_some()) && port.is_due(&mut self.next_ask, period) {
            put_to_all(port, directory, self.stance.motion());
        }
    }

    fn change(&mut self, port: &mut Port, directory: &Directory, stance: Stance) {
        if stance != Stance::Watching {
            self.next_ask = 0;
        }
        (self.withdraw_at, self.next_claim) = (None, 0);
        if let Some(motion) = self.stance.change(stance) {
            put_to_all(port, directory, motion);
        }
    }
}

fn put_to_all(port: &mut Port, directory: &Directory, motion: Motion) {
    for witness in port.config.witnesses.clone() {
        put(port, directory, witness, motion);
    }
}

fn put(port: &mut Port, directory: &Directory, witness: NodeId, motion: Motion) {
    let roll = roll(port);
    directory.tell(port, witness, MachineMessage::Motion { roll, motion });
}

/// Names this machine's list of witnesses, since the majorities of two lists need not overlap.
fn roll(port: &Port) -> u64 {
    let members: BTreeSet<_> = port.config.witnesses.iter().collect();
    let bytes: Vec<u8> = members.iter().flat_map(|witness| witness.0.to_le_bytes()).collect();
    let digest = <sha2::Sha256 as sha2::Digest>::digest(bytes);
    u64::from_le_bytes(std::array::from_fn(|index| digest[index]))
}

/// One incarnation's service as a witness for others.
#[derive(Default)]
pub(super) struct Votes(BTreeMap<NodeId, Vec<(u64, Vote)>>);

impl Votes {
    pub fn decide(&mut self, port: &mut Port, from: Line, roll: u64, motion: Motion) -> MachineMessage {
        let votes = self.0.entry(from.machine.node).or_default();
        let index = votes.iter().position(|(held, _)| *held == roll).unwrap_or_else(|| {
            votes.truncate(ROLLS_KEPT - 1);
            votes.insert(0, (roll, Vote::new(port.random())));
            0
        });
        MachineMessage::Tally { roll, tally: votes[index].1.decide(from.machine.side, motion) }
    }
}
