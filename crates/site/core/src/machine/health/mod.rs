//! Compares a node's two machines, to find the one that should serve.

pub(super) mod lag;
pub(super) mod pulse;
pub(super) mod reach;
pub(super) mod slow_line;
