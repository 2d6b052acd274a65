//! The bound: the most traffic that any routing could carry on a network's link key.
//!
//! It is a maximum concurrent flow, with both directions sharing a link. [`bound`] solves one,
//! [`phases`] splits a scenario into the stretches that each have their own, and [`Plan`] says
//! what limits each, what could break it and what would help.

mod bursts;
mod explain;
mod flow;
mod losses;
mod phase;
pub mod plot;
mod render;
mod report;
mod shortage;
mod what_if;

pub use bursts::RareBursts;
pub use flow::{Bound, Demand, Prices, Shares, Solver, bound, water_level};
pub use phase::{Phase, phases};
pub use report::{Loss, Lost, Options, PhasePlan, Plan, SecondPath, ShortagePlan, Study, Upgrade};
pub use shortage::Shortage;
pub use what_if::bound_with_second_lanes;
