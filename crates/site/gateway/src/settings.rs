//! `gateway.toml`, which makes a machine a gateway.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use unicode_normalization::UnicodeNormalization;

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    #[serde(rename = "peer")]
    pub peers: Vec<PeerSettings>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerSettings {
    /// As `behind` has it in the directory.
    pub name: String,
    /// Each peer has a port of its own, so that its CA vouches for nobody else.
    pub listen: SocketAddr,
    /// How the peer reaches `listen`.
    pub own_url: String,
    /// Its machines. No other address is ever called.
    pub urls: Vec<String>,
    pub ca: PathBuf,
    /// If it runs Keybraid, its machines' names.
    #[serde(default)]
    pub machines: Vec<String>,
    /// Otherwise, common or alternative names in its certificates.
    #[serde(default)]
    pub identities: Vec<String>,
    /// What to show it. Default: the machine's own certificate and key.
    pub cert: Option<PathBuf>,
    pub key: Option<PathBuf>,
    /// As release 0.4.0 has it. `admin finalise` moves it into each foreign application's enrolment, and it then has
    /// no effect.
    #[serde(default)]
    pub version_4_ids: bool,
    /// Sends no callback address, which saves a request for each call; the gain was not measured. It is off since the
    /// standard makes it optional. Turn it on for a peer that has it and cannot call back.
    /// See `journal/reviews/last-check-scripts-0.5.0.md`.
    #[serde(default)]
    pub synchronous: bool,
    /// How many IDs it may send or void in a second. This bounds what is stored for it.
    #[serde(default = "usual_rate")]
    pub max_keys_per_s: NonZeroU32,
}

/// An accented letter can be one character or two. A gateway has each peer's name, and its machines', in this form.
pub fn one_spelling(name: &str) -> String {
    name.nfc().collect()
}

fn usual_rate() -> NonZeroU32 {
    NonZeroU32::new(2000).expect("it is not zero")
}

impl Settings {
    /// From the folder of `node.toml`. A machine with no such file has no peers.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || match std::fs::read_to_string(path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Self::default()),
            text => Self::parse(&text?, path.parent().unwrap_or(path)),
        };
        read().with_context(|| path.display().to_string())
    }

    /// Relative paths start from `folder`.
    pub fn parse(text: &str, folder: &Path) -> Result<Self> {
        keybraid_tls::refuse_pin(text)?;
        let mut settings: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
        let mut names = BTreeSet::new();
        for peer in &mut settings.peers {
            peer.machines.iter_mut().chain([&mut peer.name]).for_each(|name| *name = one_spelling(name));
            let name = &peer.name;
            ensure!(names.insert(name.clone()), "two peers are called {name:?}");
            ensure!(!peer.urls.is_empty(), "peer {name:?} needs an address in `urls`");
            ensure!(
                !peer.machines.is_empty() || !peer.identities.is_empty(),
                "peer {name:?} needs `machines` or `identities`, to say which of its CA's certificates are its own"
            );
            ensure!(
                peer.cert.is_some() == peer.key.is_some(),
                "peer {name:?} needs both `cert` and `key`, or neither"
            );
            for url in peer.urls.iter_mut().chain([&mut peer.own_url]) {
                ensure!(url.starts_with("https://"), "{url:?} is not an address like https://host:port");
                url.truncate(url.trim_end_matches('/').len());
            }
            for path in [&mut peer.ca].into_iter().chain(&mut peer.cert).chain(&mut peer.key) {
                *path = keybraid_tls::beside(folder, path);
            }
        }
        Ok(settings)
    }
}
