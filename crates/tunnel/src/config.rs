//! The agent's configuration file.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use hyper::http::uri::Uri;
use serde::Deserialize;

use crate::devices::rules::{Flow, Rules};
use crate::devices::{ipsec, wireguard};
use crate::lines::Address;
use crate::protocol::{Millis, SECOND};
use crate::records::WireGuardPeer;

const DEFAULT_INTERVAL_S: u32 = 120;
const DEFAULT_MAX_AGE_S: u32 = 600;
/// It is part of a file's name, and of strongSwan's names.
const MAX_NAME_BYTES: usize = 64;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it was read from.
    #[serde(skip)]
    pub file: PathBuf,
    #[serde(skip)]
    pub(crate) text: String,
    pub url: String,
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
    pub peer_ca: Option<PathBuf>,
    pub listen: Option<SocketAddr>,
    pub monitor_listen: Option<SocketAddr>,
    #[serde(default = "default_state")]
    pub state: PathBuf,
    #[serde(default = "default_vici")]
    pub vici: PathBuf,
    interval_s: Option<u32>,
    max_age_s: Option<u32>,
    #[serde(rename = "tunnel")]
    pub tunnels: Vec<Tunnel>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tunnel {
    pub name: String,
    pub peer: String,
    /// The end that has this is the master.
    pub connect: Option<String>,
    /// Asks only for keys that no one relay learns any of. It is off since they take about twice the link key, and are
    /// refused without two whole paths. Turn it on where a relay is not trusted. See `journal/decisions/long-runs.md`.
    #[serde(default)]
    pub shielded: bool,
    /// Turn it off only for rules of your own. Traffic otherwise leaves in clear while the device is down, and only a
    /// running agent stops a stale key.
    firewall: Option<bool>,
    interval_s: Option<u32>,
    max_age_s: Option<u32>,
    pub wireguard: Option<wireguard::Settings>,
    pub ipsec: Option<ipsec::Settings>,
    /// What it had in a layout that was refused, and no child has since that was rewritten.
    #[serde(skip)]
    pub(crate) left_out: Vec<Flow>,
}

impl Tunnel {
    pub(crate) fn wireguard_peer(&self) -> Option<WireGuardPeer> {
        self.wireguard.as_ref().map(|it| [it.interface.clone(), it.peer.clone()])
    }

    pub(crate) fn is_guarded_ipsec(&self) -> bool {
        self.ipsec.is_some() && self.firewall != Some(false)
    }

    pub(crate) fn firewall_rules(&self) -> Result<Option<Rules>> {
        let of_wireguard = self.wireguard.as_ref().map(wireguard::Settings::firewall_rules);
        let rules = of_wireguard.or(self.ipsec.as_ref().map(ipsec::Settings::firewall_rules));
        rules.filter(|_| self.firewall != Some(false)).transpose()
    }
}

fn default_state() -> PathBuf {
    "/run/keybraid-tunnel".into()
}

fn default_vici() -> PathBuf {
    "/run/charon.vici".into()
}

impl Config {
    pub fn read(path: &Path) -> Result<Self> {
        Self::read_as(path, path)
    }

    /// Reads `copy` as if it were the file at `path`.
    pub(crate) fn read_as(copy: &Path, path: &Path) -> Result<Self> {
        let read = || {
            let (text, path) = (std::fs::read_to_string(copy)?, std::path::absolute(path)?);
            let config = Self::parse(&text, path.parent().unwrap_or(&path))?;
            anyhow::Ok(Self { file: path, text, ..config })
        };
        read().with_context(|| copy.display().to_string())
    }

    /// Relative paths start from `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self> {
        keybraid_tls::refuse_pin(text)?;
        let mut config: Self = toml::from_str(text.strip_prefix('\u{feff}').unwrap_or(text))?;
        let Self { ca, cert, key, peer_ca, state, vici, .. } = &mut config;
        *key = keybraid_tls::beside(folder, key);
        [ca, cert, state, vici].into_iter().chain(peer_ca).for_each(|path| *path = folder.join(&path));
        let files = config.tunnels.iter_mut().filter_map(|tunnel| tunnel.wireguard.as_mut()?.file.as_mut());
        files.for_each(|path| *path = folder.join(&path));
        let mut reqids = BTreeSet::new();
        for Tunnel { name, ipsec, .. } in &mut config.tunnels {
            ipsec.iter_mut().for_each(|settings| settings.number_children(name, &mut reqids));
        }
        ensure!(!config.tunnels.is_empty(), "there is no [[tunnel]]");
        let (mut names, mut peers) = (BTreeSet::new(), BTreeSet::new());
        for tunnel in &config.tunnels {
            let mut check = || {
                ensure!(names.insert(&tunnel.name), "another tunnel has that name");
                let peer = tunnel.wireguard_peer();
                ensure!(peer.is_none_or(|peer| peers.insert(peer)), "another tunnel has that WireGuard peer");
                config.check(tunnel)
            };
            check().with_context(|| format!("tunnel {:?}", tunnel.name))?;
        }
        Ok(config)
    }

    /// The `HOST:PORT` of each node and agent that this one calls.
    pub(crate) fn called(&self) -> BTreeSet<String> {
        let node = |url: &str| {
            let url: Uri = url.trim().parse().ok()?;
            Some(format!("{}:{}", url.host()?, url.port_u16().unwrap_or(443)))
        };
        let agents = self.tunnels.iter().filter_map(|tunnel| tunnel.connect.clone());
        self.url.split([',', ';']).filter_map(node).chain(agents).collect()
    }

    pub(crate) fn has_host_names(&self) -> bool {
        let ipsec = self.tunnels.iter().filter_map(|tunnel| tunnel.ipsec.as_ref());
        let is_name = |host: &str| !host.contains([':', '%']) && host.contains(char::is_alphabetic);
        self.called().iter().any(|host| host.parse::<SocketAddr>().is_err())
            || ipsec.flat_map(ipsec::Settings::remote_addresses).any(is_name)
    }

    /// A tunnel's interval and greatest age.
    pub fn times(&self, tunnel: &Tunnel) -> [Millis; 2] {
        let interval = tunnel.interval_s.or(self.interval_s).unwrap_or(DEFAULT_INTERVAL_S);
        let max_age = tunnel.max_age_s.or(self.max_age_s).unwrap_or(DEFAULT_MAX_AGE_S);
        [interval, max_age].map(|seconds| Millis::from(seconds) * SECOND)
    }

    fn check(&self, tunnel: &Tunnel) -> Result<()> {
        let is_plain = tunnel.name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        ensure!(
            is_plain && (1..=MAX_NAME_BYTES).contains(&tunnel.name.len()),
            "a name is 1 to {MAX_NAME_BYTES} ASCII letters, digits, `-` and `_`"
        );
        ensure!(!tunnel.peer.is_empty(), "`peer` is empty");
        keybraid_exchange::check_times(self.times(tunnel))?;
        match &tunnel.connect {
            Some(address) => drop(address.parse::<Address>().context("`connect`")?),
            None => {
                ensure!(self.listen.is_some(), "it has no `connect`, so the agent needs `listen`");
                ensure!(!tunnel.shielded, "only the end with `connect` can ask for `shielded` keys");
            }
        }
        match (&tunnel.wireguard, &tunnel.ipsec) {
            (Some(wireguard), None) => wireguard.check()?,
            (None, Some(ipsec)) => ipsec.check()?,
            _ => bail!("it needs either `wireguard` or `ipsec`"),
        }
        tunnel.firewall_rules().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W180
    #[test]
    fn an_address_that_could_never_be_called_is_refused() {
        let example = include_str!("../../../examples/tunnels/tunnel.toml");
        let takes = |address: &str| {
            Config::parse(&example.replace("east.example:7400", address), Path::new("")).is_ok()
        };
        for address in ["east:7400", "192.0.2.2:7400", "[2001:db8::2]:7400"] {
            assert!(takes(address), "{address}");
        }
        for address in ["https://east:7400", "2001:db8::2", "::1", "east:0", "east", ":7400", "bob@east:7400"]
        {
            assert!(!takes(address), "{address}");
        }
    }
}
