//! The deeds that this node has from other nodes: a lost site, or the earlier homes of its masters.

pub(super) mod estates;
pub(super) mod fetches;
mod lookups;
pub(super) mod stays;
