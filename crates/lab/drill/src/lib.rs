//! Runs scenarios on real processes, sockets and disks.
//!
//! A [`Drill`] starts a cluster, plays the scenario's pairs against it, injects its faults from
//! outside, and hands all that it sees to the checker. [`play`] is the load generator alone, for a
//! cluster that is already running.

pub mod bench;
mod clock;
mod drill;
mod faults;
mod folder;
mod journal;
mod link_record;
mod load;
mod part;
pub mod pin;
mod play;
mod proxy;
mod recorder;
mod rehearsal;
mod report;
mod resources;
mod rig;
mod sync_probe;
mod workers;

pub use clock::unix_now_s;
pub use drill::{Drill, Settings};
pub use load::{CallReport, Cause, Conduct, GeneratorReport, Interface};
pub use part::take_part;
pub use play::{Shard, play};
pub use proxy::{PROXY_COMMAND, run_proxy};
pub use rehearsal::{Rehearsal, RehearsalStep};
pub use report::{DrillReport, Restart, Takeover};
pub use resources::{CpuSample, Resources, Sample, Spread, Usage};
