//! The tests on real processes that hold them to the clock, which takes a disk that syncs as promptly as the manual asks.
//!
//! Cargo runs one binary at a time, so here they do not share the disk with the hundreds of nodes of `processes`.

mod erasure;
#[allow(dead_code, unused_imports, reason = "`processes` uses the rest")]
#[path = "../processes/harness/mod.rs"]
mod harness;
mod takeovers;
