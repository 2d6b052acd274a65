//! The part of the revocations that the map keeps, since no other file shows it.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_tls::Role;
use serde::{Deserialize, Serialize};

use super::text::{Fingerprint, is_default};

/// What has been taken away, and could be given again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Withdrawn {
    /// By name. Earlier releases only counted these.
    #[serde(skip_serializing_if = "is_default")]
    pub applications: Marks,
    /// By name.
    #[serde(skip_serializing_if = "is_default")]
    pub auditors: Marks,
    /// What a CA may certify, by [`ca_role_name`].
    #[serde(skip_serializing_if = "is_default")]
    #[serde(rename = "grants")]
    pub ca_roles: Marks,
    /// By [`MapLink::identity`](super::MapLink::identity).
    #[serde(skip_serializing_if = "is_default")]
    pub links: BTreeSet<([String; 2], u32)>,
    /// The same, for links that go on under a new generation.
    #[serde(skip_serializing_if = "is_default")]
    pub pads: BTreeSet<([String; 2], u32)>,
}

/// A number is drawn each time that something is withdrawn. What is given again holds only where it was given in
/// knowledge of all its marks, so it does not answer a withdrawal that another operator made meanwhile.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<String, BTreeSet<u32>>);

pub fn ca_role_name((key_id, role): &(Fingerprint, Role)) -> String {
    format!("{role} {key_id}")
}

impl Marks {
    pub fn draw(&mut self, name: &str) {
        let marks = self.0.entry(name.into()).or_default();
        while !marks.insert(rand::random()) {}
    }

    pub fn count(&self, name: &str) -> u32 {
        self.0.get(name).map_or(0, |marks| marks.len() as u32)
    }

    /// Whether it has a mark on this name that `other` lacks.
    pub fn exceeds(&self, other: &Self, name: &str) -> bool {
        self.0.get(name).is_some_and(|own| other.0.get(name).is_none_or(|theirs| !own.is_subset(theirs)))
    }

    /// Each name of which that is so.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        self.0.keys().filter(|name| self.exceeds(other, name))
    }

    /// Those on this name alone.
    pub fn of(&self, name: &str) -> Self {
        Self(self.0.get(name).map(|marks| (name.into(), marks.clone())).into_iter().collect())
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, marks)| self.0.entry(name.clone()).or_default().extend(marks));
    }
}
