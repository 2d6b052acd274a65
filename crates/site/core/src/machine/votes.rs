//! A machine's service as a voter for other nodes.

use std::collections::BTreeMap;

use super::api::Line;
use super::port::Port;
use super::vote::Vote;
use crate::NodeId;
use crate::wire::{MachineMessage, Motion};

/// A node's votes are kept for this many lists of witnesses, as its two machines learn of a change.
const ROLLS_KEPT: usize = 4;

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
        MachineMessage::Tally {
            roll,
            tally: votes[index].1.decide(from.machine.side, motion),
            reached: Default::default(),
            run: 0,
        }
    }
}
