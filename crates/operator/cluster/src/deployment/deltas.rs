//! A large directory is opened for just the applications that an edit names, and the edit is saved as a delta.
//! Opening the whole of it takes in the deltas, so the next whole edition has them in its files.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, ensure};
use keybraid_config::{
    DELTAS_FILE, Delta, NetworkMap, Revocations, SharedFile, Vouched, deltas_text, parse_directory,
};
use keybraid_core::Guarantee;
use keybraid_model::normal_name;
use keybraid_tls::Trust;
use serde_json::value::to_raw_value;

use super::Deployment;
use crate::entry::{Entry, amendments, amendments_of};
use crate::lookup::Lookup;
use crate::transaction::{self, Transaction};
use crate::urgent::Urgent;
use crate::{Layout, Operator, Survey, differences, files};

/// Past this, the next edition is a whole one. It bounds what nodes hold, and what each command reads.
const MAX_DELTAS_BYTES: usize = 16 << 20;

impl Deployment {
    /// For edits of these applications alone, for a running network. It opens all of a directory that is small, has been
    /// edited by hand, or is due a whole edition. That is slow, so an edit that `is_urgent`, as revoking is, has twice the room.
    pub fn open_for(dir: &Path, names: &[String], is_urgent: bool) -> Result<Self> {
        let layout = Layout::new(dir)?;
        layout.require_provisioned()?;
        let lock = transaction::lock(layout.root())?;
        let Some(mut lookup) = Lookup::open(&layout) else { return Self::read_for(layout, lock, is_urgent) };
        let (editions, trust) = (layout.editions()?, Trust::load([layout.ca()])?);
        let is_settled = editions.aside.is_empty() && !layout.losers().exists();
        let last = editions.in_force.clone().filter(|last| {
            is_settled
                && last.deltas_bytes() < MAX_DELTAS_BYTES << u8::from(is_urgent)
                && last.base().is_signed_under(&trust)
        });
        let Some(last) = last else { return Self::read_for(layout, lock, is_urgent) };

        let sent_ahead = Urgent::beyond(&layout, &last)?.unwrap_or_default().applications;
        let names = BTreeSet::from_iter(names.iter().chain(sent_ahead.keys()).map(|name| normal_name(name)));
        let mut entries = BTreeMap::new();
        for name in &names {
            entries.extend(lookup.find(name)?.into_iter().map(|entry| (entry.0.name.clone(), entry)));
        }
        entries.extend(amendments_of(&last, |name| names.contains(&normal_name(name)))?);
        let (mut inventory, mut map) =
            (lookup.inventory, files::parse(&layout.map(), NetworkMap::parse_known)?);
        // A guarantee follows its applications, and is in the map. Nodes serve no revoked name, whatever that says.
        let is_named = |it: &Guarantee| entries.contains_key(&it.master) || entries.contains_key(&it.slave);
        if map.approvals.is_some() || !is_urgent && map.guarantees.iter().any(is_named) {
            return Self::read_for(layout, lock, is_urgent);
        }
        map.withdrawn.applications.add(&last.revocations.withdrawn.applications);
        entries.iter().for_each(|(name, entry)| inventory.put_notes(name, entry.1.clone()));
        let applications = entries.values().map(|entry| entry.0.clone()).collect();
        let authority = Self::load_authority(&layout)?;
        // No delta has a higher one than it could have drawn, and reading them all is slow.
        let times = last.deltas().map(|delta| delta.change().unix_ms);
        Ok(Self {
            editions,
            last_stamp: times.fold(lookup.last_stamp, |stamp, unix_ms| unix_ms.max(stamp.saturating_add(1))),
            opened: Some(entries),
            ..Self::assemble(layout, inventory, map, applications, authority, lock)?
        })
    }

    /// A survey that is enough for a delta, if the machines asked show nothing unusual. Applications are to move to
    /// the nodes `wanted`.
    pub async fn glance(&self, wanted: &[&str]) -> Result<Option<Survey>> {
        if !self.saves_deltas() {
            return Ok(None);
        }
        let homes = self.applications.iter().flat_map(|app| self.node_id(&app.node)).collect();
        let needed = wanted.iter().flat_map(|name| self.node_id(name)).collect();
        Operator::shared(&self.layout)?.glance(&homes, &needed).await
    }

    /// All of it, if a machine lacks the last whole edition. That may remove a machine, which needs its checks.
    pub fn suited_to(self, survey: &Survey) -> Result<Self> {
        let has_base = |id: &String| self.edition().and_then(|last| last.deltas_after(id)).is_some();
        let ready: usize =
            survey.holders.iter().filter(|(id, _)| has_base(id)).map(|(_, all)| all.len()).sum();
        if self.saves_deltas()
            && (ready == 0 || ready < survey.certificates.len() || !survey.missed.is_empty())
        {
            self.reopen()
        } else {
            Ok(self)
        }
    }

    /// Takes in what has been [sent ahead](crate::revoke_ahead), of the applications for which it is open.
    pub fn take_sent_ahead(&mut self) -> Result<()> {
        let Some(last) = self.edition().cloned() else { return Ok(()) };
        let Some(sent) = Urgent::beyond(&self.layout, &last)? else { return Ok(()) };
        let marks = &mut self.map.withdrawn.applications;
        for name in sent.applications.keys() {
            let Some(&place) = self.application_places.get(name) else { continue };
            marks.add(&sent.withdrawn.applications.of(name));
            let (app, times) =
                (&mut self.applications[place], last.revocations.unmarked(name) + marks.count(name));
            if app.times_revoked() < times {
                (app.revoked, app.revoked_before) = (true, times - 1);
                self.inventory.left_out.remove(name);
            }
        }
        Ok(())
    }

    /// Whether it has only some of the applications.
    pub fn saves_deltas(&self) -> bool {
        self.opened.is_some()
    }

    pub(super) fn save_delta(&mut self) -> Result<()> {
        self.record_revoked_applications();
        let (mut opened, mut changed) =
            (self.opened.clone().unwrap_or_default(), (Vec::new(), BTreeMap::new()));
        for application in &self.applications {
            let (name, notes) = (&application.name, self.inventory.take_notes(&application.name));
            self.inventory.put_notes(name, notes.clone());
            let entry = Entry(application.clone(), notes);
            if opened.insert(name.clone(), entry.clone()).as_ref() != Some(&entry) {
                changed.1.insert(name.clone(), to_raw_value(&entry.1)?);
                changed.0.push(entry.0);
            }
        }
        if changed.0.is_empty() {
            return Ok(());
        }
        let (mut change, last) = (Transaction::default(), self.edition().expect("deltas follow an edition"));
        self.stage_files(&mut change);
        self.stage_cluster_file(&mut change)?;
        let what = differences::of_applications(&self.last_saved_applications()?, &changed.0);
        let what = what
            .into_iter()
            .map(|difference| difference.text)
            .chain(self.unsaved.vouched.clone())
            .chain(self.certified()?)
            .collect();
        let revocations = Revocations::of(&self.map, &changed.0).of_applications_beyond(&last.revocations);
        let signer = self.operator_credentials(&change)?;
        let delta = [Delta::sign(&signer, last, what, changed, revocations)?];
        let edition = last.extended(&delta)?;
        change.append(
            self.layout.edition_folder().join(DELTAS_FILE),
            last.deltas_bytes() as u64,
            deltas_text(&delta),
        );
        change.commit(self.layout.root())?;
        (self.editions.in_force, self.opened, self.unsaved) =
            (Some(edition), Some(opened), Default::default());
        self.layout.note_editions(&self.editions);
        Ok(())
    }

    /// For the whole directory, whose `applications.jsonl` has this text.
    pub(super) fn take_deltas(&mut self, directory: &str) -> Result<()> {
        let Some(last) = self.edition().filter(|last| last.deltas_bytes() > 0).cloned() else {
            return Ok(());
        };
        let entries = amendments(&last)?;
        if !last.has(SharedFile::Directory, directory) {
            let signed = self.layout.saved_file(Some(&last), SharedFile::Directory).unwrap_or_default();
            let signed =
                parse_directory(&signed).flatten().filter(|(_, app)| entries.contains_key(&app.name));
            let signed = BTreeMap::from_iter(signed.map(|(_, app)| (app.name.clone(), app)));
            for edited in self.applications.iter().filter(|app| entries.contains_key(&app.name)) {
                ensure!(
                    signed.get(&edited.name) == Some(edited) || entries[&edited.name].0 == *edited,
                    "{}: {:?} was edited by hand, but a command has changed it since that file was written. Undo the edit, \
                     run `admin sync`, and make it again",
                    self.layout.applications().display(),
                    edited.name
                );
            }
        }
        self.map.withdrawn.applications.add(&last.revocations.withdrawn.applications);
        for (name, Entry(application, notes)) in entries {
            self.inventory.put_notes(&name, notes);
            match self.application_places.get(&name) {
                Some(&place) => self.applications[place] = application,
                None => self.applications.push(application),
            }
        }
        (self.application_places, self.lookalike_places) = super::places_of(&self.applications);
        self.end_guarantees_of_the_revoked();
        Ok(())
    }
}
