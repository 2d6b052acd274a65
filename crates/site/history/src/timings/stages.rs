//! Where one call's time goes, from its arrival at a machine until its reply can be written.

use std::fmt;

use serde::{Deserialize, Serialize};

/// From `Commit` to `Key`, these are what the core's calls wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// In the server's line, behind other requests.
    Queue,
    /// Until the engine takes it.
    Engine,
    /// The syncs that its reply rests on, here and at the standby or recorder.
    Commit,
    Disk,
    Processor,
    Takeover,
    Witnesses,
    Recovery,
    Evidence,
    Answer,
    Peer,
    Distance,
    Key,
    /// With the node's other machine: for its confirmation, or for all of a call that was passed on to it.
    Partner,
    /// From the answer until the connection's task runs again.
    Reply,
}

impl Stage {
    pub const ALL: [Self; 15] = {
        use Stage::*;
        [
            Queue, Engine, Commit, Disk, Processor, Takeover, Witnesses, Recovery, Evidence, Answer, Peer,
            Distance, Key, Partner, Reply,
        ]
    };
}

impl fmt::Display for Stage {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

/// One call's microseconds in each stage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stages([u32; Stage::ALL.len()]);

impl Stages {
    pub fn add(&mut self, stage: Stage, micros: u64) {
        let sum = &mut self.0[stage as usize];
        *sum = sum.saturating_add(micros.try_into().unwrap_or(u32::MAX));
    }

    /// Gives this stage whatever the others lack of so many in all.
    pub fn fill_up(&mut self, stage: Stage, micros: u64) {
        self.add(stage, micros.saturating_sub(self.micros()));
    }

    pub fn micros(&self) -> u64 {
        self.0.iter().copied().map(u64::from).sum()
    }

    pub fn total_ms(&self) -> f64 {
        self.micros() as f64 / 1000.0
    }

    /// Those that took any time, with their milliseconds.
    pub fn iter(&self) -> impl Iterator<Item = (Stage, f64)> + use<> {
        let passed = Stage::ALL.into_iter().zip(self.0).filter(|(_, micros)| *micros > 0);
        passed.map(|(stage, micros)| (stage, f64::from(micros) / 1000.0))
    }
}

/// As `queue=0.1 commit=61.2`.
impl fmt::Display for Stages {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&Vec::from_iter(self.iter().map(|(stage, ms)| format!("{stage}={ms:.1}"))).join(" "))
    }
}
