//! Which process holds each node's identity.

pub(super) mod latest;
pub(super) mod peer_table;
pub(super) mod replaced;
