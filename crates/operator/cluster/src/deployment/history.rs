//! What the directory's last edition holds.

mod lifetimes;

use anyhow::Result;
use keybraid_config::{Application, Edition, Formats, NetworkMap, SharedFile, parse_directory};
use keybraid_core::wire::AFTER_0_4;

use super::{Deployment, Records};
use crate::Survey;
use crate::entry::amended;
use crate::snapshot::{Files, Snapshot};

impl Deployment {
    /// The last edition that this directory signed or took from the nodes.
    pub fn edition(&self) -> Option<&Edition> {
        self.editions.in_force.as_ref()
    }

    /// Whether the changes that it has missed raced, with each other or with its own, or need the operator's word, or
    /// `pull` has left a merge that cannot be saved as it is.
    pub fn is_in_race(&mut self, survey: &Survey) -> bool {
        if !self.saves_deltas() && self.layout.losers().exists() && self.stage().is_err() {
            return true;
        }
        let sides = Vec::from_iter(survey.missed.iter().filter(|it| !it.digest(SharedFile::Map).is_empty()));
        !survey.stranded.is_empty()
            || sides.len() > 1
            || sides.iter().any(|side| self.edition().is_some_and(|own| !side.follows(own)))
    }

    /// Ends an upgrade once every machine has an edition that an earlier release cannot follow, and no other.
    pub fn note_upgraded(&mut self, survey: &Survey) -> Result<()> {
        let holders = self.edition().and_then(|last| survey.holders.get(last.id())).map_or(0, Vec::len);
        if self.map.is_upgrading
            && survey.silent.is_empty()
            && holders > 0
            && holders == survey.certificates.len()
        {
            self.map.is_upgrading = !self.last_saved_map()?.is_upgrading || !self.editions.aside.is_empty();
        }
        Ok(())
    }

    /// A machine enters the changes of each edition that it takes. It takes two to outlive a lost disk.
    pub fn note_entered(&mut self, survey: &Survey) {
        let changes =
            self.edition().into_iter().flat_map(Edition::changes).filter(|(_, change)| !change.lost);
        let mut held = changes
            .flat_map(|(id, change)| survey.holders.get(id).into_iter().flatten().map(|_| change.number));
        let entered = held.nth(usize::from(self.map.machines().count() > 1));
        drop(held);
        self.entered = entered.unwrap_or(0);
    }

    /// For a network that has had the formats `from`, and a `finalise` whose release has the formats `by`.
    pub fn raise_formats(&mut self, from: Formats, to: Formats, by: Option<Formats>) {
        if to.allows(AFTER_0_4) && !from.allows(AFTER_0_4) {
            self.doubt_lifetimes();
        }
        (self.map.formats, self.map.finalised_by) = (self.map.formats.max(to), self.map.finalised_by.max(by));
        self.unsaved.is_finalising = true;
    }

    /// Each rise has steps, which only `finalise` takes.
    pub fn check_formats(&self) -> Result<()> {
        let last = self.last_saved_map()?;
        anyhow::ensure!(
            self.map.formats <= last.formats || self.unsaved.is_finalising || self.edition().is_none(),
            "only `keybraid admin finalise` may raise the `formats` in map.json. Put back {}",
            last.formats
        );
        // Until it is finalised, a CA that release 0.4.0 trusted needs no list of IDs.
        let is_first = !last.formats.allows(AFTER_0_4) || last.finalised_by != self.map.finalised_by;
        if self.map.formats.allows(AFTER_0_4) && is_first {
            self.trust()?.refusing(&self.map.revoked_certs)?.check_ids_are_listed(|_| true)?;
        }
        Ok(())
    }

    /// With any deltas.
    pub(crate) fn last_saved(&self, file: SharedFile) -> Option<String> {
        let text = self.layout.saved_file(self.edition(), file)?;
        match self.edition() {
            Some(edition) => amended(edition, file, text).ok(),
            None => Some(text),
        }
    }

    pub(super) fn last_saved_applications(&self) -> Result<Vec<Application>> {
        if let Some(opened) = &self.opened {
            return Ok(opened.values().map(|entry| entry.0.clone()).collect());
        }
        let text = self.last_saved(SharedFile::Directory).unwrap_or_default();
        parse_directory(&text).map(|line| Ok(line?.1)).collect()
    }

    /// Empty for a network that is being made.
    pub(crate) fn last_saved_map(&self) -> Result<NetworkMap> {
        let text = self.last_saved(SharedFile::Map).filter(|_| self.layout.is_provisioned());
        text.map_or(Ok(NetworkMap::default()), |text| NetworkMap::parse(&text))
    }

    pub(crate) fn last_saved_records(&self) -> Result<Option<Records>> {
        Ok(self.last_saved(SharedFile::Records).map(|text| serde_json::from_str(&text)).transpose()?)
    }

    /// `None` before the first edition.
    pub(crate) fn last_saved_snapshot(&self) -> Result<Option<Snapshot>> {
        let files = SharedFile::ALL.into_iter().map(|file| Some((file, self.last_saved(file)?)));
        files.collect::<Option<Files>>().map(|files| Snapshot::of(&files)).transpose()
    }
}
