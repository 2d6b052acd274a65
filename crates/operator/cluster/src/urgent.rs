//! In a large directory a whole edition holds the lock for many seconds. A revocation that would wait behind it is sent
//! ahead, as an edition with nothing else, which needs no lock. It is saved first, so that whichever change comes next
//! takes it in. Nodes then let go of that edition.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use keybraid_config::{Application, Edition, MAX_EDITIONS, NetworkMap, Revocations, SharedFile};
use keybraid_core::wire::AFTER_0_4;
use keybraid_model::normal_name;
use serde::{Deserialize, Serialize};

use crate::entry::amendments_of;
use crate::lookup::Lookup;
use crate::{Layout, Operator, files};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Urgent {
    /// It repeats every revocation that the directory's last edition lacked.
    edition: Option<Edition>,
    /// Its ID, and those of the last before it, which a machine may still show.
    pub ids: Vec<String>,
}

/// Revocations that are saved, and have yet to be sent.
pub struct SavedAhead {
    /// As they were typed.
    pub names: BTreeSet<String>,
    edition: Edition,
    /// The nodes that they may call.
    homes: Vec<String>,
    operator: Arc<Operator>,
}

pub(crate) fn path(layout: &Layout) -> PathBuf {
    layout.edition_folder().join("urgent.json")
}

impl Urgent {
    pub fn read(layout: &Layout) -> Result<Self> {
        if path(layout).exists() { files::read_json(&path(layout)) } else { Ok(Self::default()) }
    }

    /// What has been sent ahead, unless `last` has all of it.
    pub fn beyond(layout: &Layout, last: &Edition) -> Result<Option<Revocations>> {
        if Self::read(layout)?.edition.is_none() {
            return Ok(None);
        }
        let (_lock, mut urgent) = (lock(layout)?, Self::read(layout)?);
        if urgent.edition.take_if(|it| last.supersedes(it)).is_some() {
            urgent.write(layout)?;
        }
        Ok(urgent.edition.map(|it| it.revocations.clone()))
    }

    fn write(&self, layout: &Layout) -> Result<()> {
        files::replace(&path(layout), serde_json::to_vec(self)?)
    }
}

fn lock(layout: &Layout) -> Result<File> {
    let file = files::lock_file(&path(layout).with_extension("lock"))?;
    Ok(file.lock().map(|()| file)?)
}

/// Revokes those of the names that are enrolled. `None` if there are none, if it `needs_all` and one never was, or if the
/// directory is small and so quick.
/// Under approvals only the nodes keep one operator's revocations, and release 0.4.0 would not let go of the edition.
pub fn revoke_ahead(layout: &Layout, names: &[String], needs_all: bool) -> Result<Option<SavedAhead>> {
    let Some(mut lookup) = Lookup::open_even_if_stale(layout) else { return Ok(None) };
    let map = files::parse(&layout.map(), NetworkMap::parse)?;
    let is_possible = map.approvals.is_none() && map.formats.allows(AFTER_0_4);
    let Some(last) = layout.editions()?.in_force.filter(|_| is_possible) else { return Ok(None) };
    let (wanted, mut entries) =
        (BTreeSet::from_iter(names.iter().map(|it| normal_name(it))), BTreeMap::new());
    for name in &wanted {
        entries.extend(lookup.find(name)?.into_iter().map(|entry| (entry.0.name.clone(), entry.0)));
    }
    if lookup.is_stale(layout) {
        entries.extend(signed_lines(layout, names)?.into_iter().map(|app| (app.name.clone(), app)));
    }
    let amended = amendments_of(&last, |name| wanted.contains(&normal_name(name)))?;
    entries.extend(amended.into_iter().map(|(name, entry)| (name, entry.0)));
    let enrolled = || entries.values().filter(|app| !app.revoked);
    let alike = BTreeMap::from_iter(enrolled().map(|app| (normal_name(&app.name), app)));
    let find = |name: &String| {
        let exact = entries.get(name).filter(|app| !app.revoked);
        Some((name.clone(), exact.or(alike.get(&normal_name(name)).copied())?))
    };
    let found: BTreeMap<String, &Application> = names.iter().filter_map(find).collect();
    let known = BTreeSet::from_iter(entries.keys().map(|it| normal_name(it)));
    if found.is_empty() || needs_all && !wanted.is_subset(&known) {
        return Ok(None);
    }

    let (_lock, mut urgent) = (lock(layout)?, Urgent::read(layout)?);
    let earlier = urgent.edition.take().filter(|it| !last.supersedes(it));
    let mut revoked = earlier.map(|it| it.revocations.clone()).unwrap_or_default();
    // A new mark is one more revocation, however many the name has had.
    for Application { name, .. } in found.values() {
        revoked.withdrawn.applications.draw(name);
        revoked.applications.insert(name.clone(), revoked.withdrawn.applications.count(name));
    }
    let what = found.values().map(|app| format!("revoke application {:?}", app.name)).collect();
    let edition = Edition::revoking_alone(&layout.operator().read()?.credentials()?, what, revoked)?;
    urgent.ids.insert(0, edition.id().into());
    urgent.ids.truncate(MAX_EDITIONS);
    let operator = Operator::of_nodes(layout.clone(), map)?.into();
    // Last of all that can fail, since it holds from here on.
    Urgent { edition: Some(edition.clone()), ..urgent }.write(layout)?;
    let homes = found.values().flat_map(|app| app.recovery.iter().chain([&app.node])).cloned().collect();
    Ok(Some(SavedAhead { names: found.into_keys().collect(), edition, homes, operator }))
}

/// Those with exactly these names. The sorted copy is made a second or two after the edition that takes in their deltas.
fn signed_lines(layout: &Layout, names: &[String]) -> Result<Vec<Application>> {
    let text = files::read(&layout.edition_folder().join(SharedFile::Directory.name()))?;
    let starts = names.iter().map(|name| Ok(format!("{{\"name\":{}", serde_json::to_string(name)?)));
    let starts: HashSet<String> = starts.collect::<Result<_>>()?;
    let is_named =
        |line: &&str| line.split_once(",\"node\":").is_some_and(|(start, _)| starts.contains(start));
    text.lines().filter(is_named).map(|line| Ok(serde_json::from_str(line)?)).collect()
}

impl SavedAhead {
    /// To the applications' own machines and some others, which pass it on. Returns how many have said that they have it.
    pub async fn send(self) -> usize {
        let Self { operator, edition, homes, .. } = self;
        let homes = homes.iter().flat_map(|name| operator.node_id(name)).collect();
        operator.seed_revocations(&homes, edition).await
    }
}
