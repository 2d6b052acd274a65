//! A list of witnesses as voters. Grants under one say nothing of another, since their majorities need not overlap.

use crate::NodeId;
use crate::quorum::list_hash;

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
}
