//! The proxy's configuration file.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_exchange::lines::{Address, composed};
use keybraid_exchange::protocol::{Millis, SECOND};
use serde::Deserialize;

const DEFAULT_INTERVAL_S: u32 = 1;
/// It outlasts a takeover, and a move to a recovery site.
const DEFAULT_MAX_AGE_S: u32 = 10;
const MAX_SERVICE_BYTES: usize = 64;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub url: String,
    pub ca: PathBuf,
    pub cert: PathBuf,
    pub key: PathBuf,
    pub peer_ca: Option<PathBuf>,
    pub listen: Option<SocketAddr>,
    pub monitor_listen: Option<SocketAddr>,
    interval_s: Option<u32>,
    max_age_s: Option<u32>,
    #[serde(default)]
    pub outbound: Vec<Outbound>,
    #[serde(default)]
    pub inbound: Vec<Inbound>,
}

/// A service of a peer's, offered here.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outbound {
    pub service: String,
    pub accept: SocketAddr,
    pub peer: String,
    pub connect: Address,
    /// Asks only for keys that no one relay learns any of. It is off since they take about twice the link key, and are
    /// refused without two whole paths. Turn it on where a relay is not trusted. See `journal/decisions/long-runs.md`.
    #[serde(default)]
    pub shielded: bool,
    pub cert: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

/// A service of ours, offered to peers.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inbound {
    pub service: String,
    pub peers: Vec<String>,
    pub target: Address,
}

impl Config {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&std::fs::read_to_string(path)?, path.parent().unwrap_or(path))
    }

    /// Relative paths start from `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self> {
        keybraid_tls::refuse_pin(text)?;
        let mut config: Self = toml::from_str(text.strip_prefix('\u{feff}').unwrap_or(text))?;
        let Self { ca, cert, key, peer_ca, outbound, .. } = &mut config;
        let others = outbound.iter_mut().flat_map(|it| it.cert.iter_mut().chain(&mut it.key));
        [ca, cert, key]
            .into_iter()
            .chain(peer_ca)
            .chain(others)
            .for_each(|path| *path = keybraid_tls::beside(folder, path));
        config.check()?;
        Ok(config)
    }

    /// The time between keys, and a key's greatest age.
    pub fn times(&self) -> [Millis; 2] {
        [self.interval_s.unwrap_or(DEFAULT_INTERVAL_S), self.max_age_s.unwrap_or(DEFAULT_MAX_AGE_S)]
            .map(|seconds| Millis::from(seconds) * SECOND)
    }

    fn check(&self) -> Result<()> {
        keybraid_exchange::check_times(self.times())?;
        ensure!(self.outbound.len() + self.inbound.len() > 0, "there is no [[outbound]] and no [[inbound]]");
        ensure!(self.inbound.is_empty() || self.listen.is_some(), "an [[inbound]] needs `listen`");
        ensure!(!self.inbound.is_empty() || self.listen.is_none(), "`listen` needs an [[inbound]]");
        let mut addresses = BTreeSet::new();
        for address in self.outbound.iter().map(|it| it.accept).chain(self.listen).chain(self.monitor_listen)
        {
            ensure!(address.port() > 0, "{address} has no port");
            ensure!(addresses.insert(address), "{address} is listened on twice");
        }
        for Outbound { service, peer, cert, key, .. } in &self.outbound {
            let check = || {
                ensure!(cert.is_some() == key.is_some(), "`cert` and `key` go together");
                check_names(service, peer)
            };
            check().with_context(|| format!("outbound {service:?}"))?;
        }
        let mut offers = BTreeSet::new();
        for Inbound { service, peers, .. } in &self.inbound {
            let mut check = || {
                ensure!(!peers.is_empty(), "`peers` is empty");
                peers.iter().try_for_each(|peer| {
                    ensure!(offers.insert((service, composed(peer))), "it is offered to {peer:?} twice");
                    check_names(service, peer)
                })
            };
            check().with_context(|| format!("inbound {service:?}"))?;
        }
        Ok(())
    }
}

fn check_names(service: &str, peer: &str) -> Result<()> {
    let is_plain = service.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    ensure!(
        is_plain && (1..=MAX_SERVICE_BYTES).contains(&service.len()),
        "a service's name is 1 to {MAX_SERVICE_BYTES} ASCII letters, digits, `-`, `_` and `.`"
    );
    ensure!(!peer.is_empty(), "a peer's name is empty");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../examples/proxy.toml");

    #[test]
    fn a_file_from_windows_reads_like_a_clean_one() {
        let config =
            Config::parse(&format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n")), Path::new("/etc")).unwrap();
        assert_eq!((config.times(), &*config.ca), ([1000, 10_000], Path::new("/etc/ca.pem")));
    }

    #[test]
    fn each_slip_is_named() {
        for (right, wrong, complaint) in [
            ("max_age_s = 10", "max_age_s = 3", "at least 3 more"),
            ("interval_s = 1", "interval_s = 0", "at least 1"),
            ("listen = \"[::]:7500\"", "", "needs `listen`"),
            ("east.example:7500", "east.example", "HOST:PORT"),
            ("127.0.0.1:5433", "[::]:7500", "twice"),
            ("127.0.0.1:5433", "127.0.0.1:0", "no port"),
            ("[\"bob\", \"carol\"]", "[]", "is empty"),
            ("[\"bob\", \"carol\"]", "[\"bob\", \"bob\"]", "twice"),
            ("\"ledger\"", "\"the ledger\"", "ASCII letters"),
            ("peer = \"bob\"", "peer = \"bob\"\ncert = \"a.pem\"", "go together"),
            ("target =", "targets =", "unknown field"),
        ] {
            let error = Config::parse(&EXAMPLE.replace(right, wrong), Path::new("")).unwrap_err();
            assert!(format!("{error:#}").contains(complaint), "{wrong}: {error:#}");
        }
    }
}
