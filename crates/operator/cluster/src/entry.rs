//! All that a network's directory holds about one application, which is what a delta replaces.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use keybraid_config::{Application, Edition, NetworkMap, SharedFile, directory_text};
use serde::{Deserialize, Serialize};

use crate::Layout;
use crate::deployment::{Records, terms_set_by_commands};
use crate::inventory::Inventory;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry(pub Application, pub Notes);

/// Each member is the application's part of the [`Inventory`]'s.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Notes {
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    keys: BTreeMap<String, u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    revoked_unix_s: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    undone: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    left_out: bool,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    set_by_command: BTreeSet<String>,
}

impl Inventory {
    pub fn take_notes(&mut self, name: &str) -> Notes {
        let set =
            terms_set_by_commands(name).take(if self.set_by_command.is_empty() { 0 } else { usize::MAX });
        Notes {
            set_by_command: set.filter(|what| self.set_by_command.remove(what)).collect(),
            keys: self.keys.applications.remove(name).unwrap_or_default(),
            revoked_unix_s: self.keys.revoked_unix_s.remove(name),
            undone: self.keys.undone.remove(name),
            left_out: self.left_out.remove(name),
        }
    }

    pub fn put_notes(&mut self, name: &str, notes: Notes) {
        self.take_notes(name);
        let Notes { keys, revoked_unix_s, undone, left_out, set_by_command } = notes;
        self.keys.applications.extend((!keys.is_empty()).then(|| (name.into(), keys)));
        self.keys.revoked_unix_s.extend(revoked_unix_s.map(|time| (name.into(), time)));
        self.keys.undone.extend(undone.map(|times| (name.into(), times)));
        self.left_out.extend(left_out.then(|| name.into()));
        self.set_by_command.extend(set_by_command);
    }
}

/// By name, the latest of each that the edition's deltas have.
pub(crate) fn amendments(edition: &Edition) -> Result<BTreeMap<String, Entry>> {
    amendments_of(edition, |_| true)
}

pub(crate) fn amendments_of(
    edition: &Edition,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<BTreeMap<String, Entry>> {
    let mut entries = BTreeMap::new();
    for body in edition.deltas().filter(|delta| delta.names().any(&is_wanted)).map(|delta| delta.body()) {
        for application in body.applications.into_iter().filter(|application| is_wanted(&application.name)) {
            let notes = body
                .records
                .get(&application.name)
                .map(|notes| serde_json::from_str(notes.get()))
                .transpose();
            let notes = notes.with_context(|| {
                format!("edition {} needs a later release of Keybraid", body.change.number)
            })?;
            entries.insert(application.name.clone(), Entry(application, notes.unwrap_or_default()));
        }
    }
    Ok(entries)
}

/// A file of the edition's base, as its deltas leave it.
pub(crate) fn amended(edition: &Edition, file: SharedFile, text: String) -> Result<String> {
    Ok(match file {
        _ if edition.deltas_bytes() == 0 => text,
        SharedFile::Ca => text,
        SharedFile::Map => {
            let mut map = NetworkMap::parse(&text)?;
            map.withdrawn.applications.add(&edition.revocations.withdrawn.applications);
            map.to_text()
        }
        SharedFile::Directory => {
            #[derive(Deserialize)]
            struct Named {
                name: String,
            }
            let (mut entries, mut new) = (amendments(edition)?, String::with_capacity(text.len()));
            for line in text.split_inclusive('\n') {
                match entries.remove(&serde_json::from_str::<Named>(line)?.name) {
                    Some(entry) => new += &directory_text([&entry.0]),
                    None => new += line,
                }
            }
            new + &directory_text(entries.values().map(|entry| &entry.0))
        }
        SharedFile::Records => {
            let mut records: Records = serde_json::from_str(&text)?;
            let text = records.get_mut(&Layout::relative().inventory()).context("it has no inventory")?;
            let mut inventory: Inventory = serde_json::from_str(text)?;
            amendments(edition)?.into_iter().for_each(|(name, entry)| inventory.put_notes(&name, entry.1));
            *text = inventory.to_text()?;
            serde_json::to_string(&records)? + "\n"
        }
    })
}
