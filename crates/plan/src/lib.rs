//! The bound: the most traffic that any routing could carry on a network's link key.
//!
//! It is a maximum concurrent flow, with both directions sharing a link. [`bound`] solves one,
//! and [`phases`] splits a scenario into the stretches that each have their own.

mod flow;
mod phase;
mod shortage;

pub use flow::{Bound, bound};
pub use phase::{Phase, phases};
pub use shortage::Shortage;
