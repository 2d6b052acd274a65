//! Whatever a change takes away enters the one set of revocations here, be it by a command, a file or a hand edit.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use keybraid_config::{MAX_EDITIONS, MapLink, Marks, Revocations, SharedFile, Withdrawn, ca_role_name};
use keybraid_tls::{CaRoles, Trust};

use super::Deployment;
use crate::Survey;

impl Deployment {
    /// Doing it twice adds nothing.
    pub(super) fn record_withdrawals(&mut self) -> Result<()> {
        let (saved, trust) = (self.last_saved_map()?, self.trust()?);
        let saved_trust = self.last_saved(SharedFile::Ca).and_then(|text| Trust::from_pem(&text).ok());
        // An entry that stays in the file is in the map already, or is one of any number that an earlier release took.
        let listed = BTreeSet::from_iter(saved_trust.iter().flat_map(Trust::listed));
        self.map.revoked_certs.extend(listed.symmetric_difference(&trust.listed().collect()).cloned());

        // An introduction that lost a race must end too, or its CA could use it.
        let introduced = self.editions.all().flat_map(|edition| &edition.introductions);
        let mut given: Vec<(CaRoles, &Marks)> = introduced.map(|it| (it.ca_roles(), &it.known)).collect();
        given.extend(saved_trust.map(|trust| (trust.ca_roles(), &saved.withdrawn.ca_roles)));
        let (now, marks) = (trust.ca_roles(), &mut self.map.withdrawn.ca_roles);
        for (ca_roles, known) in given {
            for name in ca_roles.difference(&now).map(ca_role_name) {
                if !marks.exceeds(known, &name) {
                    marks.draw(&name);
                }
            }
        }

        let links = BTreeSet::from_iter(self.map.links.iter().map(MapLink::identity));
        // The retirement of a node covers its links. But only a gateway's links say who keeps its register.
        let gateways = Vec::from_iter(self.all_gateways().into_iter().map(|it| self.name(it).to_owned()));
        let gone = saved.links.iter().filter(|link| {
            link.ends.iter().all(|end| self.node_id(end).is_ok())
                || link.ends.iter().any(|end| gateways.contains(end))
        });
        let gone = Vec::from_iter(gone.map(MapLink::identity).filter(|link| !links.contains(link)));
        let Withdrawn { links: retired, pads, .. } = &mut self.map.withdrawn;
        retired.extend(gone.into_iter().filter(|link| !pads.contains(link)));
        if let Some(([a, b], _)) = links.intersection(retired).chain(links.intersection(pads)).next() {
            bail!(
                "the link between {a:?} and {b:?} was retired, and only `add-link` or `apply` can join them again"
            );
        }
        self.record_revoked_applications();
        Ok(())
    }

    /// For names that an operator has just revoked. One that was revoked here already may have been enrolled again in an
    /// edition that this directory lacks, and only a new mark shuts that holder out.
    pub fn revoke_unknown_holders(&mut self, names: &BTreeSet<String>, survey: &Survey) -> Result<()> {
        if survey.untaken().is_empty()
            && self.map.machines().all(|it| survey.has_heard(it))
            && self.failed_merge.is_none()
        {
            return Ok(());
        }
        let Some(last) = self.edition().cloned() else { return Ok(()) };
        for name in names {
            let unmarked = self.editions.all().map(|it| it.revocations.unmarked(name)).max().unwrap_or(0);
            let (place, marks) = (self.place(name)?, self.map.withdrawn.applications.count(name));
            // No change takes in more than `MAX_EDITIONS`, and no enrolment can know of one that none has taken in.
            let waiting = marks.saturating_sub(last.revocations.withdrawn.applications.count(name));
            let app = &mut self.applications[place];
            if app.revoked
                && app.times_revoked() <= unmarked.saturating_add(marks)
                && (waiting as usize) < MAX_EDITIONS / 2
            {
                app.revoked_before = app.times_revoked();
            }
        }
        Ok(())
    }

    pub(super) fn record_revoked_applications(&mut self) {
        // What was revoked before the first edition cannot be told from another directory's record of it.
        if let Some(last) = self.edition().cloned() {
            let mut before = Revocations::default();
            self.editions.all().for_each(|edition| before.add(&edition.revocations));
            let (marks, mut revoked) = (&mut self.map.withdrawn.applications, BTreeMap::new());
            for app in self.applications.iter_mut().filter(|app| app.times_revoked() > 0) {
                let is_new = Some(&app.times_revoked()) > last.revocations.applications.get(&app.name);
                // Keys that were issued under a count that was undone must not become the next holder's.
                if let Some(&undone) =
                    self.inventory.keys.undone.get(&app.name).filter(|_| is_new && app.revoked)
                {
                    app.revoked_before = app.revoked_before.max(undone);
                }
                if app.times_revoked() > before.unmarked(&app.name).saturating_add(marks.count(&app.name)) {
                    marks.draw(&app.name);
                }
                // One from an edition that was set aside may have come with no note.
                if is_new {
                    revoked.insert(app.name.clone(), app.times_revoked());
                }
            }
            self.note_revocations(&revoked);
        }
        self.withdraw_requests();
    }
}
