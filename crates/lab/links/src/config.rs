//! The simulator's configuration file.

use std::collections::{BTreeSet, HashSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_model::{DEFAULT_BURST_S, DeviceSizes};
use serde::{Deserialize, Deserializer, Serialize, de};

/// Paths are relative to the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub listen: SocketAddr,
    /// A certificate with the device role, and its key.
    pub cert: PathBuf,
    pub key: PathBuf,
    /// The CAs of the nodes and operators.
    pub ca: PathBuf,
    /// Callers to refuse, as in the network's map.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_certs: BTreeSet<String>,
    pub seed: u64,
    #[serde(deserialize_with = "positive")]
    pub burst_s: f64,
    /// What each device holds, in seconds of its mean rate. It always has room for a few bursts.
    #[serde(deserialize_with = "positive")]
    pub store_s: f64,
    /// Serve keys of one size, as real devices do.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub devices: Option<DeviceSizes>,
    /// Behave like the least helpful real devices. It gains only a test of the nodes' client, and is off since it
    /// stalls and refuses on purpose. Turn it on before trying real devices. See `journal/decisions/link-devices.md`.
    pub awkward: bool,
    /// How long every answer to a node takes.
    #[serde(deserialize_with = "not_negative", skip_serializing_if = "is_default")]
    pub delay_s: f64,
    /// Yield nothing until [`Control::start`](crate::Control::start), so that a drill knows when its links began.
    /// That has no gain to measure. It is off since nothing else sends that word. See `journal/decisions/load-generator.md`.
    pub wait_for_start: bool,
    /// Append how much key each link makes to this file.
    pub record: Option<PathBuf>,
    /// Put the keys themselves in the record too. The checker can then see pad used twice, which has no gain to
    /// measure. It is off since it writes secrets to disk, so turn it on only in tests. See `journal/decisions/checker.md`.
    pub record_keys: bool,
    #[serde(rename = "link")]
    pub links: Vec<LinkConfig>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen: ([127, 0, 0, 1], 7014).into(),
            cert: "cert.pem".into(),
            key: "key.pem".into(),
            ca: "ca.pem".into(),
            revoked_certs: BTreeSet::new(),
            seed: 0,
            burst_s: DEFAULT_BURST_S,
            store_s: 300.0,
            devices: None,
            awkward: false,
            delay_s: 0.0,
            wait_for_start: false,
            record: None,
            record_keys: false,
            links: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkConfig {
    /// The nodes' names, which are also their SAE IDs.
    #[serde(deserialize_with = "keybraid_model::exactly_two")]
    pub ends: [String; 2],
    #[serde(deserialize_with = "not_negative")]
    pub kbps: f64,
    #[serde(default, deserialize_with = "not_negative")]
    pub swing: f64,
    /// In place of the simulator's.
    #[serde(default, deserialize_with = "some_positive", skip_serializing_if = "Option::is_none")]
    pub burst_s: Option<f64>,
    /// Its place in the network file, so that it wanders alike in whichever simulator has it.
    /// By default, its place in this file.
    pub index: Option<u64>,
    /// Tells apart several links with the same ends.
    #[serde(default, skip_serializing_if = "is_default")]
    pub number: u8,
}

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        let config: Self = keybraid_model::load_toml(path)?;
        check_links(&config.links).with_context(|| path.display().to_string())?;
        Ok(config)
    }

    /// What follows the simulator's address in the URL of the devices with this number.
    pub fn path_of(&self, number: u8) -> String {
        let device = if number > 0 { format!("/{number}") } else { String::new() };
        device + if self.awkward { "/api/v1" } else { "" }
    }

    pub fn from_toml(text: &str) -> Result<Self> {
        Ok(toml::from_str(text)?)
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(self)?)
    }
}

pub(crate) fn check_links(links: &[LinkConfig]) -> Result<()> {
    let mut seen = HashSet::new();
    for LinkConfig { ends: [a, b], number, .. } in links {
        ensure!(a != b, "a link joins {a:?} to itself");
        ensure!(
            seen.insert((a.min(b), a.max(b), number)),
            "{a:?} and {b:?} have two links with the same `number`"
        );
    }
    Ok(())
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn not_negative<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    within(0.0, f64::deserialize(deserializer)?)
}

fn positive<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    within(1e-6, f64::deserialize(deserializer)?)
}

fn some_positive<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<f64>, D::Error> {
    positive(deserializer).map(Some)
}

fn within<E: de::Error>(least: f64, value: f64) -> Result<f64, E> {
    const MOST: f64 = 1e7;
    let fits = (least..=MOST).contains(&value);
    fits.then_some(value).ok_or_else(|| E::custom(format!("{value} is not between {least} and {MOST}")))
}
