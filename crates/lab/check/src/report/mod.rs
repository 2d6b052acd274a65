//! A run's report. It serialises as the JSON of `--json`, and displays as a summary for people.

mod alarms;
mod fault;
mod kinds;
mod plots;
mod refused;
mod shortage;
mod summary;
mod words;

use std::collections::BTreeMap;

use keybraid_core::{AlarmKind, Refusal};
use serde::Serialize;

use crate::{Excuse, Violation, ViolationKind};
pub use fault::{FaultReport, WorstSecond};
pub use kinds::{Kind, Score};
pub use plots::Plots;
pub use refused::Refused;
pub use shortage::{FairShare, Margin, ShortageReport};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub duration_s: f64,
    pub rekeys: RekeyCounts,
    /// Of rekeys that were neither refused nor excused. A failed one counts as at least 1 s.
    pub wait_ms: Waits,
    /// The same, of each pair's first rekey.
    pub first_wait_ms: Waits,
    /// Fast near pairs make most rekeys, and would hide the rest.
    pub kinds: BTreeMap<Kind, Score>,
    pub refusals: Refusals,
    /// Excused or not. Those who were refused most come first.
    pub refused: Vec<Refused>,
    pub refusal_reasons: BTreeMap<Refusal, u64>,
    pub link_bits: LinkBits,
    /// `None` without the link simulator's record.
    pub bound_share: Option<f64>,
    /// Of a bound that also has one byte in 32 take another path. `None` on a very large network.
    pub bound_share_with_second_lanes: Option<f64>,
    /// `None` if no rekey needed a link.
    pub margin: Option<Margin>,
    pub faults: Vec<FaultReport>,
    pub shortages: Vec<ShortageReport>,
    pub wrong_pair_probes: WrongPairProbes,
    pub alarms: Vec<AlarmReport>,
    /// The first few of each kind.
    pub violations: Vec<Violation>,
    pub violation_counts: BTreeMap<ViolationKind, u64>,
    /// How often each kept a violation from being reported. Excused rekeys are in `rekeys`.
    pub excuses: BTreeMap<Excuse, u64>,
    pub notes: Vec<String>,
    #[serde(skip)]
    pub plots: Plots,
}

impl Report {
    /// No violation and no miss.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.rekeys.missed == 0
    }

    pub fn exit_code(&self) -> std::process::ExitCode {
        u8::from(!self.passed()).into()
    }
}

/// `served`, `late`, `refused` and `failed` add up to `asked`. The last three also add up to
/// `excused`, `shed` and `missed`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RekeyCounts {
    pub asked: u64,
    pub served: u64,
    pub late: u64,
    pub refused: u64,
    pub failed: u64,
    pub excused: u64,
    pub shed: u64,
    pub missed: u64,
    pub single_path: u64,
    pub possible_repeats: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Waits {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// Refusals that were not excused.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Refusals {
    pub wait_ms: Waits,
    pub over_10_ms: u64,
}

/// Where the good link key went. `None` is unknown.
///
/// `generated` is the sum of `payload`, `tags`, `wasted`, `in_pools` and `in_devices`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct LinkBits {
    pub source: LinkBitsSource,
    pub generated: Option<u64>,
    /// Pad, on every hop, over bytes that became stock.
    pub payload: Option<u64>,
    /// Digest masks, HMAC secrets, and pad over check values and secrets.
    pub tags: Option<u64>,
    pub wasted: Option<u64>,
    pub in_pools: Option<u64>,
    /// Not yet drawn.
    pub in_devices: Option<u64>,
    /// This and the next two add up to `payload`.
    pub payload_in_keys: Option<u64>,
    pub payload_in_stock: Option<u64>,
    pub payload_lost: Option<u64>,
    /// This and the next two add up to `wasted`.
    pub dropped_by_devices: Option<u64>,
    pub dropped_by_nodes: Option<u64>,
    /// Pad over bytes that never became stock.
    pub burnt_for_nothing: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum LinkBitsSource {
    /// Counted from the decrypted traffic.
    Wire,
    /// Estimated from the nodes' own counters. They do not show `tags`, so all pad counts as
    /// `payload`, and the links' own digest masks and secrets as `in_devices`.
    NodeCounters,
    #[default]
    Unknown,
}

/// Requests for a key by another pair's slave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct WrongPairProbes {
    pub asked: u64,
    pub handed_over: u64,
}

/// An alarm is about either a link or a node.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AlarmReport {
    pub at_s: f64,
    pub kind: AlarmKind,
    pub link: Option<[String; 2]>,
    pub node: Option<String>,
    pub raised_by: String,
}
