//! Carries [votes](super::vote) between a machine and its witnesses, and decides when to ask again.

use std::collections::{BTreeMap, BTreeSet};

use super::api::Line;
use super::directory::Directory;
use super::port::Port;
use super::roll::Roll;
use super::vote::Stance;
use crate::quorum::majority;
use crate::wire::{Motion, Tally};
use crate::{MILLISECOND, Micros, NodeId, SECOND};

/// This is how a machine learns that a witness has restarted, if no connection shows it.
const ASK_EVERY: Micros = SECOND;
/// Each question wakes two processes, so a machine that all have answered asks less often.
const ASK_WHEN_SETTLED: Micros = 3 * SECOND;
const ANSWER_LASTS: Micros = ASK_WHEN_SETTLED + 3 * ASK_EVERY / 2;
/// A claim is sent again after this long, and then ever less often.
const RESEND_CLAIM: Micros = 20 * MILLISECOND;
/// A claim that the partner's stands in the way of is withdrawn after between this long and twice it.
const CONTEST: Micros = 40 * MILLISECOND;
/// A machine whose certificate is running out lets its partner claim first, for this long.
const LAST_RESORT: Micros = SECOND;

/// A list that is being closed.
struct Closing {
    roll: Roll,
    nonce: u64,
    closed: BTreeSet<NodeId>,
}

/// This machine's dealings with its own witnesses.
pub(super) struct Canvass {
    roll: Roll,
    /// The configured list, to which a [changeover](super::changeover) leads.
    pub wanted: Roll,
    closing: Option<Closing>,
    /// The list in force is being closed, so this machine must not clear it.
    is_quiet: bool,
    /// Nor may it until its disk names that list. A restart would go back to the last one, and leave both open.
    is_stored: bool,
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
    pub fn new(roll: Roll, wanted: Roll) -> Self {
        Self {
            roll,
            wanted,
            closing: None,
            is_quiet: false,
            is_stored: false,
            stance: Stance::Watching,
            tallies: BTreeMap::new(),
            next_ask: 0,
            wanting_since: None,
            withdraw_at: None,
            next_claim: 0,
            against: BTreeSet::new(),
        }
    }

    /// The list in force.
    pub fn roll(&self) -> &Roll {
        &self.roll
    }

    pub fn is_alone(&self) -> bool {
        self.stance == Stance::Alone
    }

    pub fn is_releasing(&self) -> bool {
        self.stance == Stance::Releasing
    }

    /// Whether a majority has granted the partner.
    pub fn has_lost(&self) -> bool {
        self.against.len() >= majority(self.roll.voters.len())
    }

    /// Whether a majority answers, will go on doing so, and would grant this machine's claim.
    pub fn could_win(&self, port: &Port) -> bool {
        let other = port.machines.side.other() as usize;
        let is_willing =
            |(at, tally): &&(Micros, Tally)| !tally.granted[other] && port.time() < at + ANSWER_LASTS;
        !port.is_expiring
            && self.tallies.values().filter(is_willing).count() >= majority(self.roll.voters.len())
    }

    /// The voters whose last answer has run out.
    pub fn silent(&self, now: Micros) -> impl Iterator<Item = NodeId> {
        self.tallies.iter().filter(move |(_, (at, _))| now >= at + ANSWER_LASTS).map(|(voter, _)| *voter)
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
        if port.is_expiring && !port.reached(wanting_since + LAST_RESORT) {
            return;
        }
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

    /// Puts a list in force. No claim may be under way if it is a new one.
    pub fn adopt(&mut self, roll: Roll, is_quiet: bool) {
        if roll != self.roll {
            self.tallies.clear();
            self.is_stored = false;
        }
        (self.roll, self.is_quiet, self.next_ask) = (roll, is_quiet, 0);
    }

    /// Whether this machine's disk durably names the list in force.
    pub fn on_stored(&mut self, is_stored: bool) {
        if !std::mem::replace(&mut self.is_stored, is_stored) && is_stored {
            self.next_ask = 0;
        }
    }

    /// `has_voted` is false while the node has never had two machines.
    pub fn on_new_witnesses(&mut self, port: &mut Port, directory: &Directory, has_voted: bool) {
        self.wanted = Roll::of(&port.config.witnesses);
        if !has_voted {
            if matches!(self.stance, Stance::Claiming { .. }) {
                self.take(port, directory, Stance::Watching);
            }
            self.adopt(self.wanted.clone(), false);
        }
    }

    pub fn close(&mut self, port: &mut Port, directory: &Directory, roll: Roll) {
        let nonce = port.random();
        roll.put_to_all(port, directory, Motion::Close { nonce });
        self.closing = Some(Closing { roll, nonce, closed: BTreeSet::new() });
    }

    /// Whether too few are left open, of the list last given to [`close`](Self::close), for anyone to win.
    pub fn has_closed(&self, port: &Port) -> bool {
        self.closing.as_ref().is_some_and(|Closing { roll, closed, .. }| {
            let is_open = |voter: &&NodeId| !closed.contains(voter) && !port.machines.gone.contains(voter);
            roll.voters.iter().filter(is_open).count() < majority(roll.voters.len())
        })
    }

    /// What was sent to this node may have been lost, or it may have restarted.
    pub fn on_connected(&self, port: &mut Port, directory: &Directory, node: NodeId) {
        if port.has_partner() && self.roll.voters.contains(&node) {
            self.roll.put(port, directory, node, self.stance.motion());
        }
    }

    pub fn on_tally(&mut self, port: &mut Port, from: Line, asked_under: u64, tally: Tally) {
        let (witness, side) = (from.machine.node, port.machines.side);
        if let Some(closing) = self.closing.as_mut().filter(|closing| tally.claim == Some(closing.nonce)) {
            closing.closed.insert(witness);
        }
        if asked_under != self.roll.name || !self.roll.voters.contains(&witness) {
            return;
        }
        self.tallies.insert(witness, (port.time(), tally));
        let was_alone = self.is_alone();
        if let Some(motion) = self.stance.hear(side, witness, tally, self.roll.voters.len())
            && self.is_stored
            && !self.is_quiet
        {
            port.answer(from, self.roll.motion(motion));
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
        let has_cleared = |voter: &NodeId| {
            self.tallies.get(voter).is_some_and(|(at, tally)| {
                tally.granted == [false; 2] && port.time() + ASK_EVERY / 2 < at + ASK_WHEN_SETTLED
            })
        };
        let is_due = port.time() >= self.next_ask;
        let is_settled =
            is_due && self.next_ask > 0 && self.is_releasing() && self.roll.voters.iter().all(has_cleared);
        if (port.has_partner() || self.wanting_since.is_some())
            && port.is_due(&mut self.next_ask, period)
            && !is_settled
        {
            self.roll.put_to_all(port, directory, self.stance.motion());
        }
    }

    fn change(&mut self, port: &mut Port, directory: &Directory, stance: Stance) {
        if stance != Stance::Watching {
            self.next_ask = 0;
        }
        (self.withdraw_at, self.next_claim, self.is_quiet) = (None, 0, false);
        if let Some(motion) = self.stance.change(stance) {
            self.roll.put_to_all(port, directory, motion);
        }
    }
}
