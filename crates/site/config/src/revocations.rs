//! All that a configuration has withdrawn. It only ever grows, so two sets merge without a choice to make.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use keybraid_tls::{CaRoles, Trust};
use serde::{Deserialize, Serialize};

use super::directory::Application;
use super::map::{MapLink, NetworkMap};
use super::text::{Fingerprint, is_default};
use super::withdrawn::{Marks, Withdrawn, ca_role_name};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Revocations {
    pub certs: BTreeSet<Fingerprint>,
    /// Retired nodes.
    pub nodes: BTreeSet<String>,
    /// How often each name has been revoked. A count, since a name can be enrolled again.
    pub applications: BTreeMap<String, u32>,
    #[serde(skip_serializing_if = "is_default")]
    pub withdrawn: Withdrawn,
}

impl Revocations {
    pub fn of(map: &NetworkMap, applications: &[Application]) -> Self {
        let counts =
            applications.iter().map(|app| (app, app.times_revoked())).filter(|(_, times)| *times > 0);
        Self {
            certs: map.revoked_certs.clone(),
            nodes: map.nodes.iter().filter(|node| node.retired).map(|node| node.name.clone()).collect(),
            applications: counts.map(|(app, times)| (app.name.clone(), times)).collect(),
            withdrawn: map.withdrawn.clone(),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.certs.extend(other.certs.iter().cloned());
        self.nodes.extend(other.nodes.iter().cloned());
        let unmarked = |name| (name, self.unmarked(name).max(other.unmarked(name)));
        let unmarked = Vec::from_iter(other.applications.keys().map(|name| unmarked(name.as_str())));
        let Withdrawn { applications, auditors, ca_roles, links, pads } = &other.withdrawn;
        self.withdrawn.applications.add(applications);
        self.withdrawn.auditors.add(auditors);
        self.withdrawn.ca_roles.add(ca_roles);
        self.withdrawn.links.extend(links.iter().cloned());
        self.withdrawn.pads.extend(pads.iter().cloned());
        for (name, times) in unmarked {
            self.applications
                .insert(name.into(), times.saturating_add(self.withdrawn.applications.count(name)));
        }
    }

    pub(super) fn are_of_applications(&self) -> bool {
        let withdrawn =
            Withdrawn { applications: self.withdrawn.applications.clone(), ..Withdrawn::default() };
        self.certs.is_empty() && self.nodes.is_empty() && self.withdrawn == withdrawn
    }

    /// Those of applications that `other` lacks.
    pub fn of_applications_beyond(&self, other: &Self) -> Self {
        let mut beyond = Self::default();
        for (name, times) in
            self.applications.iter().filter(|(name, times)| other.applications.get(*name) < Some(times))
        {
            beyond.applications.insert(name.clone(), *times);
            beyond.withdrawn.applications.add(&self.withdrawn.applications.of(name));
        }
        beyond
    }

    /// How many of an application's revocations have no mark.
    pub fn unmarked(&self, name: &str) -> u32 {
        self.applications
            .get(name)
            .map_or(0, |times| times.saturating_sub(self.withdrawn.applications.count(name)))
    }

    pub fn has_retired(&self, link: &MapLink) -> bool {
        [&self.withdrawn.links, &self.withdrawn.pads].iter().any(|ended| ended.contains(&link.identity()))
    }

    /// What is left of a trust that was given in knowledge of the marks `known`.
    pub fn narrow(&self, trust: &Trust, known: &Marks) -> Result<Trust> {
        let (all, stands) =
            (trust.ca_roles(), |it: &_| !self.withdrawn.ca_roles.exceeds(known, &ca_role_name(it)));
        let left = CaRoles::from_iter(all.iter().filter(|ca_role| stands(ca_role)).cloned());
        Ok(if left == all { trust.clone() } else { trust.with_ca_roles(&left)? })
    }

    /// Describes each of these that `other` lacks.
    pub fn missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = String> + 'a {
        let (own, theirs) = (&self.withdrawn, &other.withdrawn);
        let applications = self.applications.iter().filter(|(name, times)| {
            other.applications.get(*name) < Some(times)
                || own.applications.exceeds(&theirs.applications, name)
        });
        applications
            .map(|(name, _)| format!("application {name:?}"))
            .chain(self.nodes.difference(&other.nodes).map(|name| format!("node {name:?}")))
            .chain(own.auditors.beyond(&theirs.auditors).map(|name| format!("auditor {name:?}")))
            .chain(own.links.difference(&theirs.links).map(|([a, b], _)| format!("link {a:?} to {b:?}")))
            .chain(own.pads.difference(&theirs.pads).map(|([a, b], _)| format!("the pad of {a:?} to {b:?}")))
            .chain(own.ca_roles.beyond(&theirs.ca_roles).map(|ca_role| format!("the CA's role {ca_role}")))
            .chain(self.certs.difference(&other.certs).map(|cert| format!("certificate {cert}")))
    }

    /// Fails if going from these to `next` would bring anything back.
    pub fn check_kept_by(&self, next: &Self) -> Result<()> {
        let undone: Vec<String> = self.missing_from(next).take(10).collect();
        anyhow::ensure!(undone.is_empty(), "it would undo the revocation of {}", undone.join(", "));
        Ok(())
    }
}
