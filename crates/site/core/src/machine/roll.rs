//! A list of witnesses as voters. Grants under one say nothing of another, since their majorities need not overlap.

use super::directory::Directory;
use super::port::Port;
use crate::NodeId;
use crate::quorum::list_hash;
use crate::wire::{MachineMessage, Motion};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Roll {
    pub name: u64,
    pub voters: Vec<NodeId>,
}

impl Roll {
    /// Each witness's first machine votes, whatever its role, so no vote waits for another.
    pub fn of(voters: &[NodeId]) -> Self {
        Self { name: list_hash(1, voters), voters: voters.into() }
    }

    pub fn motion(&self, motion: Motion) -> MachineMessage {
        MachineMessage::Motion {
            roll: self.name,
            motion,
            reached: Default::default(),
            disk: Default::default(),
            run: None,
        }
    }

    pub fn put(&self, port: &mut Port, directory: &Directory, voter: NodeId, motion: Motion) {
        if !port.machines.gone.contains(&voter) {
            directory.tell_first_machine(port, voter, self.motion(motion));
        }
    }

    pub fn put_to_all(&self, port: &mut Port, directory: &Directory, motion: Motion) {
        self.voters.iter().for_each(|voter| self.put(port, directory, *voter, motion));
    }
}
