//! Keeps the two ends of a stock in step, and gives either the keys that it has lost.

pub(super) mod check;
pub(super) mod ledger_sync;
pub(super) mod restoring;
