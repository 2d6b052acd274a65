//! A machine's service as a voter for other nodes.

use std::collections::BTreeMap;

use super::api::Line;
use super::port::Port;
use super::vote::Vote;
use crate::NodeId;
use crate::planted::{self, Bug};
use crate::wire::{MachineMessage, Motion, Position};

/// A node's votes are kept for this many lists of witnesses, as its two machines learn of a change.
const ROLLS_KEPT: usize = 4;

pub(super) struct Votes {
    /// Tells this voter from an earlier process of the same machine, and from a copy.
    run: u64,
    nodes: BTreeMap<NodeId, Ballots>,
}

#[derive(Default)]
struct Ballots {
    /// The furthest that the node is known to have come.
    reached: Position,
    by_roll: Vec<(u64, Vote)>,
}

impl Votes {
    pub fn new(run: u64) -> Self {
        Self { run, nodes: BTreeMap::new() }
    }

    /// Answers a [`MachineMessage::Motion`].
    pub fn decide(&mut self, port: &mut Port, from: Line, message: MachineMessage) {
        let MachineMessage::Motion { roll, mut motion, reached, disk, run } = message else { return };
        let ballots = self.nodes.entry(from.machine.node).or_default();
        ballots.reached = ballots.reached.max(reached);
        let trusts_any = [Bug::ClaimWithAnyDisk, Bug::VoteAfterRestart, Bug::KeepOldListOpen];
        if let Motion::Claim { only_if_held, .. } = &mut motion
            && !trusts_any.into_iter().any(planted::has)
        {
            // A process that has never been in step knows no run, nor whether its partner's disk is later.
            *only_if_held |= run.is_none();
            if disk < ballots.reached || run.is_some_and(|run| run != self.run) {
                motion = Motion::Ask;
            }
        }
        let votes = &mut ballots.by_roll;
        let index = votes.iter().position(|(held, _)| *held == roll).unwrap_or_else(|| {
            votes.truncate(ROLLS_KEPT - 1);
            votes.insert(0, (roll, Vote::new(port.random())));
            0
        });
        let tally = votes[index].1.decide(from.machine.side, motion);
        port.answer(from, MachineMessage::Tally { roll, tally, reached: ballots.reached, run: self.run });
    }
}
