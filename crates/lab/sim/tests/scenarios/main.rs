//! Whole scenarios in virtual time. They are one program so that the long ones run side by side.

mod classes;
mod distance;
mod far_shortage;
mod greedy;
mod guarantees;
mod lines;
mod long_runs;
mod power_feeds;
mod recipes;
mod refusals;
mod satellites;
mod scarcity;
mod shortages;
mod slow_links;
mod slow_pairs;
mod thin_supply;
mod threads;
mod tidewater;
