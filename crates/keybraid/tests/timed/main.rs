//! The tests on real processes that hold them to the clock.
//!
//! Cargo runs one binary at a time, so here they do not share the cores with the hundreds of nodes of `processes`.

mod alerts;
mod erasure;
#[allow(dead_code, unused_imports, reason = "`processes` uses the rest")]
#[path = "../processes/harness/mod.rs"]
mod harness;
mod outside_clients;
mod takeovers;
