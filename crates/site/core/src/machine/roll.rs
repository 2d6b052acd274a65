//! A list of witnesses as voters. Grants under one say nothing of another, since their majorities need not overlap.

use std::collections::BTreeSet;

use super::directory::Directory;
use super::port::Port;
use crate::NodeId;
use crate::quorum::list_hash;
use crate::wire::{MachineMessage, Motion};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Roll {
    pub name: u64,
    pub voters: Vec<NodeId>,
    /// The votes come from each witness's active machine, through its fence. The first release knows no other way.
    pub is_fenced: bool,
}

impl Roll {
    /// Each witness's first machine votes, whatever its role, so no vote waits for another.
    pub fn of(voters: &[NodeId]) -> Self {
        Self { name: list_hash(1, voters), voters: voters.into(), is_fenced: false }
    }

    /// From [`stored`](Self::stored). The first release stores none, and votes with the configured `witnesses`.
    pub fn read(stored: Option<Vec<NodeId>>, witnesses: &[NodeId]) -> Self {
        stored.as_deref().map(Self::of).unwrap_or_else(|| {
            let bytes = BTreeSet::from_iter(witnesses).into_iter().flat_map(|it| it.0.to_le_bytes());
            let digest = <sha2::Sha256 as sha2::Digest>::digest(Vec::from_iter(bytes));
            let name = u64::from_le_bytes(std::array::from_fn(|index| digest[index]));
            Self { name, voters: witnesses.into(), is_fenced: true }
        })
    }

    pub fn stored(&self) -> Option<Vec<NodeId>> {
        (!self.is_fenced).then(|| self.voters.clone())
    }

    pub fn motion(&self, motion: Motion) -> MachineMessage {
        MachineMessage::Motion { roll: self.name, motion, is_unfenced: !self.is_fenced }
    }

    pub fn put(&self, port: &mut Port, directory: &Directory, voter: NodeId, motion: Motion) {
        match self.is_fenced {
            _ if port.machines.gone.contains(&voter) => {}
            true => directory.tell(port, voter, self.motion(motion)),
            false => directory.tell_first_machine(port, voter, self.motion(motion)),
        }
    }

    pub fn put_to_all(&self, port: &mut Port, directory: &Directory, motion: Motion) {
        self.voters.iter().for_each(|voter| self.put(port, directory, *voter, motion));
    }
}
