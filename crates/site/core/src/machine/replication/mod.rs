//! Stores each commit on this machine's disk, and at a standby or a recorder.

pub(super) mod copy;
pub(super) mod disk;
pub(super) mod in_flight;
pub(super) mod recorder;
pub(super) mod standby;
