//! Carries [votes](super::vote) between a machine and its witnesses, and decides when to ask again.

use std::collections::{BTreeMap, BTreeSet};

use super::api::Line;
use super::directory::Directory;
use super::port::Port;
use super::roll::Roll;
use super::vote::Stance;
use crate::planted::{self, Bug};
use crate::quorum::majority;
use crate::wire::{MachineMessage, Motion, Position, Tally};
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
/// Shorter than either machine's patience with the other, so what was heard within it came after the silence began.
const LATELY: Micros = 40 * MILLISECOND;
/// A claim that most voters leave unanswered for this long is withdrawn, since they may have granted it.
const UNANSWERED: Micros = SECOND;
/// A machine whose certificate is running out lets its partner claim first, for this long.
const LAST_RESORT: Micros = SECOND;

/// A list that is being closed.
struct Closing {
    roll: Roll,
    nonce: u64,
    closed: BTreeSet<NodeId>,
}

/// A voter's latest answer.
#[derive(Clone, Copy)]
struct Answer {
    at: Micros,
    tally: Tally,
    reached: Position,
    run: u64,
}

/// By voter, a process of it.
pub(super) type Runs = BTreeMap<NodeId, u64>;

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
    /// The last commit that this machine knows its node to have acted on.
    pub reached: Position,
    /// Where its disk was as it began to serve alone, until the node has acted on a later commit. Grants that it took
    /// meanwhile would let an earlier copy of that disk win, since the voters' news of the node can be seconds old.
    alone_from: Option<Position>,
    /// The last that this machine has.
    pub disk: Position,
    answers: BTreeMap<NodeId, Answer>,
    /// The processes whose grants count. Both machines have the same, so two copies of a voter are not two votes.
    pub runs: Runs,
    next_ask: Micros,
    /// Since when this machine has wanted to be alone.
    wanting_since: Option<Micros>,
    /// Since when its voters must have answered, for it to make a claim or to keep one up.
    listening_since: Micros,
    /// The partner must not win, so the next claim goes at once, while the partner still shows that it could serve.
    pub is_last_resort: bool,
    withdraw_at: Option<Micros>,
    next_claim: Micros,
    /// The witnesses that have refused the latest claim because they have granted the partner's, or know a later disk.
    against: BTreeSet<NodeId>,
}

impl Canvass {
    pub fn new(roll: Roll, wanted: Roll, disk: Position) -> Self {
        Self {
            roll,
            wanted,
            closing: None,
            is_quiet: false,
            is_stored: false,
            stance: Stance::Watching,
            reached: Position::default(),
            alone_from: None,
            disk,
            answers: BTreeMap::new(),
            runs: Runs::new(),
            listening_since: 0,
            next_ask: 0,
            wanting_since: None,
            is_last_resort: false,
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
        let is_willing = |(voter, answer): &(&NodeId, &Answer)| {
            !answer.tally.granted[other]
                && answer.reached <= self.disk
                && self.runs.get(voter) == Some(&answer.run)
                && port.time() < answer.at + ANSWER_LASTS
        };
        !port.is_expiring
            && !port.is_stopping
            && self.answers.iter().filter(is_willing).count() >= majority(self.roll.voters.len())
    }

    /// The voters whose last answer has run out.
    pub fn silent(&self, now: Micros) -> impl Iterator<Item = NodeId> {
        self.answers.iter().filter(move |(_, it)| now >= it.at + ANSWER_LASTS).map(|(voter, _)| *voter)
    }

    /// The furthest that any voter knows the node to have come.
    pub fn furthest(&self) -> Position {
        self.answers.values().map(|answer| answer.reached).max().unwrap_or_default()
    }

    /// The processes that last answered this machine, or else those that count.
    pub fn heard_runs(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.roll.voters.iter().filter_map(|voter| {
            Some((*voter, self.answers.get(voter).map(|it| it.run).or(self.runs.get(voter).copied())?))
        })
    }

    /// Stops counting on any process that the partner may be told to give up.
    pub fn narrow_runs(&mut self, to: &Runs) {
        self.runs.retain(|voter, run| to.get(voter) == Some(run));
    }

    pub fn ask_now(&mut self) {
        self.next_ask = 0;
    }

    /// Ends any claim. `stance` must not be a new one.
    pub fn take(&mut self, port: &mut Port, directory: &Directory, stance: Stance) {
        (self.wanting_since, self.is_last_resort) = (None, false);
        self.alone_from = (stance == Stance::Alone).then_some(self.disk);
        self.against.clear();
        if self.stance != stance {
            self.change(port, directory, stance);
        }
    }

    /// Call ahead of [`claim`](Self::claim). Returns since when the machine must have shown that it could serve.
    pub fn want(&mut self, now: Micros) -> Micros {
        if self.wanting_since.is_none() {
            (self.listening_since, self.next_ask) = (now.saturating_sub(LATELY), 0);
        }
        self.wanting_since.get_or_insert(now).saturating_sub(LATELY)
    }

    /// Call on every poll for as long as this machine should try to be alone. It claims only of voters that it hears.
    pub fn claim(&mut self, port: &mut Port, directory: &Directory, may_claim: bool, only_if_held: bool) {
        let wanting_since = self.wanting_since.unwrap_or(port.time());
        if port.is_expiring && !port.reached(wanting_since + LAST_RESORT) {
            return;
        }
        let heard = self.answers.values().filter(|answer| answer.at >= self.listening_since).count();
        let hears = heard >= majority(self.roll.voters.len()) || planted::has(Bug::ClaimUnfit);
        let is_claiming = matches!(self.stance, Stance::Claiming { .. });
        if self.withdraw_at.take_if(|at| port.reached(*at)).is_some()
            || is_claiming
                && !hears
                && port.has_waited_until(self.listening_since + port.patience(UNANSWERED))
        {
            // Two claims can split the witnesses, so both step back for a random time.
            self.change(port, directory, Stance::Watching);
            let longest = (port.time() - wanting_since).clamp(CONTEST, ASK_EVERY);
            self.next_claim = port.time() + port.random() % longest;
            (self.listening_since, self.next_ask) = (port.time() + 1, self.next_claim);
        } else if !is_claiming
            && !self.is_alone()
            && port.reached(self.next_claim)
            && (std::mem::take(&mut self.is_last_resort) || hears && may_claim)
        {
            self.listening_since = port.time() + 1;
            let stance = Stance::Claiming { claim: port.random(), only_if_held, granted_by: BTreeSet::new() };
            self.change(port, directory, stance);
            self.against.clear();
        }
    }

    /// Puts a list in force. No claim may be under way if it is a new one.
    pub fn adopt(&mut self, roll: Roll, is_quiet: bool) {
        if roll != self.roll {
            self.answers.clear();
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
        self.put(port, directory, roll.name, &roll.voters, Motion::Close { nonce });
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
            self.put(port, directory, self.roll.name, &[node], self.stance.motion());
        }
    }

    /// Takes a [`MachineMessage::Tally`].
    pub fn on_tally(&mut self, port: &mut Port, from: Line, message: MachineMessage) {
        let MachineMessage::Tally { roll: asked_under, tally, reached, run } = message else { return };
        let (witness, side) = (from.machine.node, port.machines.side);
        if let Some(closing) = self.closing.as_mut().filter(|closing| tally.claim == Some(closing.nonce)) {
            closing.closed.insert(witness);
        }
        if asked_under != self.roll.name || !self.roll.voters.contains(&witness) {
            return;
        }
        self.answers.insert(witness, Answer { at: port.time(), tally, reached, run });
        let was_alone = self.is_alone();
        if let Some(motion) = self.stance.hear(side, witness, tally, self.roll.voters.len())
            && self.is_stored
            && !self.is_quiet
            && self.alone_from.is_none()
        {
            port.answer(from, self.message(self.roll.name, witness, motion));
        }
        if self.is_alone() && !was_alone {
            (self.wanting_since, self.withdraw_at) = (None, None);
            self.against.clear();
        }
        let is_theirs = tally.granted[side.other() as usize] && !tally.granted[side as usize];
        if (is_theirs || reached > self.disk) && matches!(self.stance, Stance::Claiming { .. }) {
            self.against.insert(witness);
            let at = port.time() + CONTEST + port.random() % CONTEST;
            self.withdraw_at.get_or_insert(at);
        }
    }

    pub fn poll(&mut self, port: &mut Port, directory: &Directory) {
        if self.alone_from.take_if(|from| self.reached > *from).is_some() {
            self.next_ask = 0;
        }
        let awaits_release =
            self.is_releasing() && self.answers.values().any(|it| it.tally.granted != [false; 2]);
        let usual = if awaits_release { ASK_EVERY / 4 } else { ASK_EVERY };
        let period = self
            .wanting_since
            .map_or(usual, |since| ((port.time() - since) / 4).clamp(RESEND_CLAIM, ASK_EVERY));
        let has_cleared = |voter: &NodeId| {
            self.answers.get(voter).is_some_and(|Answer { at, tally, .. }| {
                tally.granted == [false; 2] && port.time() + ASK_EVERY / 2 < at + ASK_WHEN_SETTLED
            })
        };
        let is_due = port.time() >= self.next_ask;
        let is_calm = self.is_releasing() && self.wanting_since.is_none();
        let is_settled = is_due && self.next_ask > 0 && is_calm && self.roll.voters.iter().all(has_cleared);
        if (port.has_partner() || self.wanting_since.is_some())
            && port.is_due(&mut self.next_ask, period)
            && !is_settled
        {
            self.put(port, directory, self.roll.name, &self.roll.voters, self.stance.motion());
        }
    }

    fn change(&mut self, port: &mut Port, directory: &Directory, stance: Stance) {
        if stance != Stance::Watching {
            self.next_ask = 0;
        }
        (self.withdraw_at, self.next_claim, self.is_quiet) = (None, 0, false);
        if let Some(motion) = self.stance.change(stance) {
            self.put(port, directory, self.roll.name, &self.roll.voters, motion);
        }
    }

    fn put(&self, port: &mut Port, directory: &Directory, roll: u64, voters: &[NodeId], motion: Motion) {
        for voter in voters {
            if !port.machines.gone.contains(voter) {
                directory.tell_first_machine(port, *voter, self.message(roll, *voter, motion));
            }
        }
    }

    fn message(&self, roll: u64, voter: NodeId, motion: Motion) -> MachineMessage {
        let Self { reached, disk, .. } = *self;
        MachineMessage::Motion { roll, motion, reached, disk, run: self.runs.get(&voter).copied() }
    }
}
