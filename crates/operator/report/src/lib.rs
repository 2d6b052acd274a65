//! Makes one [`Report`] of what a network's machines say of their history, and words it. It does no I/O.

mod assemble;
mod episodes;
mod peak;
mod plain;
mod site;
mod stays;
mod tables;
#[cfg(test)]
mod tests;
mod time;
mod write;

use keybraid_history::{Answer, Name, Totals};
use keybraid_types::{Priority, Refusal};
use serde::Serialize;

pub use peak::{Demand, Hour};
pub use tables::TABLES;
pub use time::Time;

/// One machine's answer, or why there is none.
pub struct Asked {
    pub site: Name,
    pub machine: Name,
    pub answer: Result<Answer, String>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub since: Time,
    pub until: Time,
    /// Totals are kept by the hour, so they cover each hour that the period touches.
    pub totals_since: Time,
    pub totals_until: Time,
    /// What the figures may lack.
    pub missing: Vec<Missing>,
    pub classes: Vec<Group>,
    pub sites: Vec<SiteUse>,
    pub applications: Vec<Group>,
    pub pairs: Vec<PairUse>,
    pub episodes: Vec<Episode>,
    pub events: Vec<Event>,
    pub hours: Vec<Hour>,
    #[serde(skip)]
    pub demands: Vec<Demand>,
}

impl Report {
    /// The hour in which most key was asked for.
    pub fn peak(&self) -> Option<Hour> {
        self.hours.iter().copied().filter(|hour| hour.asked_bits > 0).max_by_key(|hour| hour.asked_bits)
    }
}

#[derive(Debug, Serialize)]
pub struct Missing {
    /// A node or one of its machines.
    pub node: Name,
    pub why: String,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Use {
    #[serde(flatten)]
    pub totals: Totals,
    /// The share of the period in which a pair was in no episode and both its sites were up. Episodes for its own
    /// quota or cap do not count. A group has its pairs' mean. `None` if a site has no record.
    pub availability: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct PairUse {
    pub master: Name,
    pub slave: Name,
    #[serde(flatten)]
    pub used: Use,
}

/// The pairs that have an end at a site or an application, or whose master is in a class.
#[derive(Debug, Serialize)]
pub struct Group {
    pub name: Name,
    #[serde(flatten)]
    pub used: Use,
}

#[derive(Debug, Serialize)]
pub struct SiteUse {
    #[serde(flatten)]
    pub group: Group,
    /// The time in which none of its machines answered calls.
    pub down_s: Option<f64>,
    /// A node that was added later, or has lost its disks, is judged only from here.
    pub record_begins: Option<Time>,
    /// `None` if it has served no such call, or none since release 0.4.0.
    pub enc_keys: Option<Waits>,
    pub dec_keys: Option<Waits>,
}

/// How long served calls spent in a site's machines. The times are estimates from a histogram, and 500 stands for any more.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Waits {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub over_200_ms: u64,
}

#[derive(Debug, Serialize)]
pub struct Episode {
    pub master: Name,
    pub slave: Name,
    pub class: Priority,
    /// `master` or `slave`.
    pub caller: &'static str,
    /// The first refusal and the last.
    pub from: Time,
    pub until: Time,
    pub calls: u64,
    pub reason: Refusal,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub links: Option<Vec<[Name; 2]>>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Event {
    pub from: Time,
    pub until: Time,
    /// A node or one of its machines.
    pub node: Name,
    /// `down`, `stopped`, `role`, `takeover`, `alarm` or `discarded`.
    pub kind: &'static str,
    pub detail: String,
}

/// An enum's name, as its JSON has it.
fn word(value: impl Serialize) -> String {
    serde_json::to_value(value).ok().and_then(|json| json.as_str().map(String::from)).unwrap_or_default()
}
