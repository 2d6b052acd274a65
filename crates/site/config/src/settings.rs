//! `node.toml`: what is particular to one node.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::ensure;
use keybraid_core::Limits;
use keybraid_device::DeviceLimits;
use keybraid_store::Retention;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::text::{is_default, without_bom};

const MAX_THREADS: u64 = 256;

/// Relative paths start from the file's folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    /// The name in its certificate: the node's, which is its KME ID, or on a standby `NODE.standby`.
    pub name: String,
    /// HTTPS, for applications and operators.
    pub api_listen: SocketAddr,
    /// TLS, for other nodes.
    pub peer_listen: SocketAddr,
    /// Plain HTTP and read-only: metrics and health.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monitor_listen: Option<SocketAddr>,
    /// The folder for all that the node writes.
    pub data: PathBuf,
    pub map: PathBuf,
    pub directory: PathBuf,
    /// One or more trusted roots.
    pub ca: PathBuf,
    pub cert: PathBuf,
    /// A file, or a `pkcs11:` URI, which the file may hold too.
    pub key: PathBuf,
    /// A file of random text, which may be wrapped, under which the data folder is encrypted. It outlives certificates.
    pub storage_key: PathBuf,
    /// The nodes that vouch for this one's disk, and choose which of its machines serves.
    pub witnesses: Vec<String>,
    /// Its earlier lists, which an empty disk asks too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_witnesses: Vec<Vec<String>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "is_default")]
    pub server: ServerLimits,
    #[serde(default, skip_serializing_if = "is_default")]
    pub audit: Retention,
    /// By machine name, a `host:port` to dial in place of the map's.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub dial: BTreeMap<String, String>,
    /// At least one for each of this node's links.
    #[serde(default, rename = "device", skip_serializing_if = "Vec::is_empty")]
    pub devices: Vec<DeviceSettings>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ServerLimits {
    /// Requests for keys beyond this many unanswered ones are refused as `overloaded`.
    pub requests_in_flight: usize,
    /// Open connections, from all callers together.
    pub connections: usize,
    pub connections_per_application: usize,
    /// Default: one, or up to four if the node's links are fast enough to need them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub threads: Option<usize>,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            requests_in_flight: 8192,
            connections: 16_384,
            connections_per_application: 1024,
            threads: None,
        }
    }
}

/// This node's end of a link: an ETSI GS QKD 014 device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceSettings {
    /// The node at the other end.
    pub peer: String,
    /// Tells apart several devices that feed one link. Both ends give a pair of devices the same.
    #[serde(default, skip_serializing_if = "is_default")]
    pub number: u8,
    /// The device is used only while its link has this `generation` in the map.
    #[serde(default, skip_serializing_if = "is_default")]
    pub generation: u32,
    /// A name for its key IDs, if another device gives the same IDs to other keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id_series: Option<String>,
    /// Such as `https://qkd-7.example:8443`.
    pub url: String,
    /// What the device calls the other end. Default: `peer`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer_sae_id: Option<String>,
    /// The name that the device's certificate must hold. Default: the host in `url`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub server_name: Option<String>,
    /// The device's own CA. Default: the node's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<PathBuf>,
    /// What to present to the device. Default: the node's own certificate and key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cert: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PathBuf>,
    /// These three override what the device's `status` says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_bits: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_keys_per_request: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store_keys: Option<u32>,
}

impl DeviceSettings {
    /// 0 if it has no `id_series`.
    pub fn series(&self) -> u64 {
        let digest = self.id_series.as_ref().map(Sha256::digest);
        digest.map_or(0, |digest| u64::from_le_bytes(std::array::from_fn(|index| digest[index])))
    }

    pub fn limits(&self) -> DeviceLimits {
        let Self { key_bits, max_keys_per_request, store_keys, .. } = *self;
        DeviceLimits { key_bits, max_keys_per_request, store_keys }
    }
}

impl NodeSettings {
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        for (line, number) in text.lines().zip(1..) {
            anyhow::Context::with_context(keybraid_tls::refuse_pin(line), || format!("line {number}"))?;
        }
        let settings: Self = toml::from_str(without_bom(text))?;
        ensure!(
            keybraid_tls::uri_in(&settings.storage_key).is_none(),
            "`storage_key` must be a file. To have a key in a token wrap it, run `keybraid storage-key --wrap URI`"
        );
        Ok(settings)
    }

    /// Checks that a node could work with these, whatever its other files say.
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let Self { limits, server, audit, .. } = self;
        let any = u64::MAX;
        let mut numbers = Vec::from([
            ("[limits] key_lifetime_s", limits.key_lifetime_s, 1, any),
            ("[limits] quota_keys", limits.quota_keys.into(), 1, any),
            ("[limits] reserve_age_s", limits.reserve_age_s, 15, any),
            ("[server] requests_in_flight", server.requests_in_flight as u64, 1, any),
            ("[server] connections", server.connections as u64, 1, any),
            ("[server] connections_per_application", server.connections_per_application as u64, 1, any),
            ("[server] threads", server.threads.unwrap_or(1) as u64, 0, MAX_THREADS),
            ("[audit] days", audit.days.into(), 1, any),
            ("[audit] megabytes", audit.megabytes.into(), 1, any),
        ]);
        for device in &self.devices {
            let given = [
                ("[[device]] key_bits", device.key_bits),
                ("[[device]] max_keys_per_request", device.max_keys_per_request),
                ("[[device]] store_keys", device.store_keys),
            ];
            numbers.extend(given.into_iter().filter_map(|(name, value)| Some((name, value?.into(), 1, any))));
        }
        for (name, value, least, most) in numbers {
            ensure!(value >= least, "`{name}` is {value}, and must be at least {least}");
            ensure!(value <= most, "`{name}` is {value}, and must be at most {most}");
        }

        let listeners =
            Vec::from_iter([self.api_listen, self.peer_listen].into_iter().chain(self.monitor_listen));
        for (index, &one) in listeners.iter().enumerate() {
            let clashes = |&other: &SocketAddr| covers(one, other) || covers(other, one);
            ensure!(!listeners[..index].iter().any(clashes), "two listeners share port {}", one.port());
        }
        for (machine, address) in &self.dial {
            let is_address = address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains([' ', '/']) && port.parse::<NonZeroU16>().is_ok()
            });
            ensure!(is_address, "`[dial]` gives {address:?} for {machine:?}, which is not a `host:port`");
        }
        Ok(())
    }

    /// Checks that a running node can go from `old` to these.
    pub fn check_follows(&self, old: &Self) -> anyhow::Result<()> {
        let fixed = |s: &Self| {
            let listeners = (s.api_listen, s.peer_listen, s.monitor_listen);
            (s.name.clone(), listeners, s.data.clone(), s.storage_key.clone())
        };
        ensure!(
            fixed(self) == fixed(old),
            "the name, listening addresses, data folder and storage key cannot change while the node runs"
        );
        Ok(())
    }

    /// Each setting that differs, with its old and its new value.
    pub fn changes_since(&self, old: &Self) -> Vec<String> {
        Self::changes_between(&old.by_name(), &self.by_name())
    }

    /// The same, for two that are given [by name](Self::by_name).
    pub fn changes_between(was: &BTreeMap<String, Value>, is: &BTreeMap<String, Value>) -> Vec<String> {
        let names =
            BTreeSet::from_iter(was.keys().chain(is.keys()).filter(|name| was.get(*name) != is.get(*name)));
        let shown = |value: Option<&Value>| value.map_or("none".into(), Value::to_string);
        names
            .into_iter()
            .map(|name| format!("{name} {} -> {}", shown(was.get(name)), shown(is.get(name))))
            .collect()
    }

    /// With those that have their defaults.
    pub fn by_name(&self) -> BTreeMap<String, Value> {
        let mut all = json!(Self { devices: Vec::new(), ..self.clone() });
        (all["limits"], all["server"], all["audit"]) =
            (json!(self.limits), json!(self.server), json!(self.audit));
        self.devices
            .iter()
            .for_each(|device| all[format!("device[{:?} {}]", device.peer, device.number)] = json!(device));
        let members = |(name, value): (&String, &Value)| match value.as_object() {
            Some(table) => {
                table.iter().map(|(member, value)| (format!("{name}.{member}"), value.clone())).collect()
            }
            None => vec![(name.clone(), value.clone())],
        };
        all.as_object().into_iter().flatten().flat_map(members).collect()
    }

    pub fn to_text(&self) -> anyhow::Result<String> {
        Ok(toml::to_string(self)?)
    }
}

/// Whether listening on `wide` takes `narrow` too. `[::]` takes IPv4 as well, and port 0 is any free one.
fn covers(wide: SocketAddr, narrow: SocketAddr) -> bool {
    let takes_all = wide.ip().is_unspecified() && (wide.is_ipv6() || narrow.is_ipv4());
    wide.port() != 0 && wide.port() == narrow.port() && (takes_all || wide.ip() == narrow.ip())
}
