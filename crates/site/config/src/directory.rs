//! `applications.jsonl`: every application in the network, one JSON object to a line.

use std::io::BufRead;
use std::num::NonZeroU32;

use anyhow::{Context, Result};
use keybraid_core::Priority;
use serde::{Deserialize, Serialize};

use super::text::{Fingerprint, is_default, parse_known, without_bom};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Application {
    /// Its SAE ID.
    pub name: String,
    /// The only node that it may call.
    pub node: String,
    /// If it is another operator's, the peer that it lives behind. `node` is then the gateway, and it never calls.
    #[serde(default, skip_serializing_if = "is_default")]
    pub behind: Option<String>,
    /// Our IDs for it are labelled as version 4 UUIDs, which keeps their order. It is off since the applications' IDs then
    /// differ by a digit from those in the nodes' trails. Turn it on behind a peer that refuses version 8.
    /// See `journal/decisions/gateway.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub version_4_ids: bool,
    /// An earlier holder of the name was another operator's, so its homes may have been gateways.
    #[serde(default, skip_serializing_if = "is_default")]
    pub was_foreign: bool,
    /// The node that takes it over if its home is lost.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recovery: Option<String>,
    /// When its present stay with that recovery site began, in Unix milliseconds. It only rises.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recovery_since: u64,
    /// The home that it is to go back to. Nodes do not use this.
    #[serde(default, skip_serializing_if = "is_default")]
    pub evacuated_from: Option<String>,
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "Priority::of_application")]
    pub priority: Priority,
    /// Every key that it is the master or the slave of is shielded, so that no one relay learns any of it.
    /// That is off since each key crosses two whole paths, which takes about twice the link key, and is refused
    /// without them. Turn it on where a relay is not trusted. See `journal/decisions/long-runs.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub shielded: bool,
    /// It is refused rather than given, as master or slave, a key that took one path. That is off since the pair
    /// then stops while only one path has key, and how often was not measured. Turn it on where no key is better than
    /// one that every relay on its path has seen whole. See `journal/decisions/routing.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub refuse_single_path: bool,
    /// It may be given a key that took one path even by SKIP, whose replies cannot say so. That keeps it served while
    /// only one path has key, and the gain was not measured. It is off since weaker key must not come in silence. Turn
    /// it on for a router at a site with one link. See `journal/bugs/L21.md`. Beside `refuse_single_path` it holds only
    /// for keys that were issued before that was set.
    #[serde(default, skip_serializing_if = "is_default")]
    pub accept_single_path: bool,
    /// It may ask for keys of under 128 bits, which saves link key in proportion; that was not measured. It is off
    /// since such a size is far more often one given in bytes by mistake. Turn it on for an application that means it.
    /// See `journal/reviews/last-check-scripts-0.5.0.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub short_keys: bool,
    /// The most key that it may ask for as a master.
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_bits_per_s: Option<NonZeroU32>,
    /// If present, it may pair with these applications only.
    #[serde(default, skip_serializing_if = "is_default")]
    pub peers: Option<Vec<String>>,
    /// Only in text, where it has a foreign application's `peers` and those are empty. So a node that skips `behind`
    /// pairs it with none, where it would give out keys that never cross.
    #[serde(default, skip_serializing_if = "is_default")]
    pub crosses_to: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub revoked: bool,
    /// If present, no other certificate is accepted. Enrolling a revoked name again sets this, so
    /// that every earlier certificate stays dead.
    #[serde(default, skip_serializing_if = "is_default")]
    pub only_certs: Option<Vec<Fingerprint>>,
    /// How often the name was revoked before it was last enrolled.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revoked_before: u32,
    /// Its stays at nodes before the present one, oldest first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub moved_from: Vec<FormerHome>,
}

/// A [`Stay`](keybraid_core::Stay), which has the meaning of each member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerHome {
    pub node: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub ceiling: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub revoked: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub debt: Option<keybraid_core::Debt>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub recorders: Option<Vec<keybraid_core::MachineId>>,
}

impl Serialize for Application {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.behind.is_none() {
            return Self::serialize(self, serializer);
        }
        Self::serialize(
            &Self { crosses_to: self.peers.clone(), peers: Some(Vec::new()), ..self.clone() },
            serializer,
        )
    }
}

impl<'de> Deserialize<'de> for Application {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut application = Self::deserialize(deserializer)?;
        if application.behind.is_some() {
            application.peers = application.crosses_to.take().or(application.peers);
        }
        Ok(application)
    }
}

impl Application {
    /// Whether a recovery of its home that covers the stays `up_to` this stamp has moved it.
    pub fn is_recovered_by(&self, up_to: u64) -> bool {
        self.recovery.is_some() && self.recovery_since <= up_to
    }

    pub fn times_revoked(&self) -> u32 {
        self.revoked_before.max(self.only_certs.is_some().into()).saturating_add(self.revoked.into())
    }
}

/// Each application with its line number. Blank lines are skipped, and an unknown member is refused.
pub fn parse_directory(text: &str) -> impl Iterator<Item = Result<(usize, Application)>> {
    read_directory(text.as_bytes(), true)
}

/// Unless it `is_strict`, it skips members that a later release has added.
pub(super) fn read_directory(
    text: impl BufRead,
    is_strict: bool,
) -> impl Iterator<Item = Result<(usize, Application)>> {
    let parse = move |number, line: String| {
        let line = if number == 1 { without_bom(&line) } else { &line };
        let parse = || if is_strict { parse_known(line) } else { Ok(serde_json::from_str(line)?) };
        (!line.trim().is_empty()).then(parse).transpose()
    };
    (1..).zip(text.lines()).filter_map(move |(number, line)| {
        let parsed = line.map_err(Into::into).and_then(|line| parse(number, line));
        Some(parsed.with_context(|| format!("line {number}")).transpose()?.map(|it| (number, it)))
    })
}

pub fn directory_text<'a>(applications: impl IntoIterator<Item = &'a Application>) -> String {
    let line = |application| serde_json::to_string(application).expect("an application is plain data") + "\n";
    applications.into_iter().map(line).collect()
}
