//! All that a configuration has withdrawn. It only ever grows, so two sets merge without a choice to make.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::directory::Application;
use super::map::NetworkMap;
use super::text::Fingerprint;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Revocations {
    pub certs: BTreeSet<Fingerprint>,
    /// Retired nodes.
    pub nodes: BTreeSet<String>,
    /// How often each name has been revoked. A count, since a name can be enrolled again.
    pub applications: BTreeMap<String, u32>,
}

impl Revocations {
    pub fn of(map: &NetworkMap, applications: &[Application]) -> Self {
        let counts =
            applications.iter().map(|app| (app, app.times_revoked())).filter(|(_, times)| *times > 0);
        Self {
            certs: map.revoked_certs.clone(),
            nodes: map.nodes.iter().filter(|node| node.retired).map(|node| node.name.clone()).collect(),
            applications: counts.map(|(app, times)| (app.name.clone(), times)).collect(),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.certs.extend(other.certs.iter().cloned());
        self.nodes.extend(other.nodes.iter().cloned());
        for (name, times) in &other.applications {
            let own = self.applications.entry(name.clone()).or_default();
            *own = (*own).max(*times);
        }
    }

    /// Describes each of these that `other` lacks.
    pub fn missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = String> + 'a {
        let applications =
            self.applications.iter().filter(|(name, times)| other.applications.get(*name) < Some(times));
        applications
            .map(|(name, _)| format!("application {name:?}"))
            .chain(self.nodes.difference(&other.nodes).map(|name| format!("node {name:?}")))
            .chain(self.certs.difference(&other.certs).map(|cert| format!("certificate {cert}")))
    }

    /// Fails if going from these to `next` would bring anything back.
    pub fn check_kept_by(&self, next: &Self) -> anyhow::Result<()> {
        let undone: Vec<String> = self.missing_from(next).take(10).collect();
        anyhow::ensure!(undone.is_empty(), "it would undo the revocation of {}", undone.join(", "));
        Ok(())
    }
}
