//! The deeds that this node has from other nodes: a lost site, or the earlier homes of its masters.

pub(super) mod estates;
pub(super) mod fetches;
pub(super) mod stays;
