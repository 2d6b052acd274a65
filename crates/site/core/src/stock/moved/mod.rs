//! Finds the keys of applications that have moved or been recovered.

pub(super) mod fetching;
pub(super) mod late_marks;
pub(super) mod salvage;
pub(super) mod visited;
