//! The directory's files may be edited by hand. Such an edit is made as its command would make it, before
//! any other, and must not lock anyone out or let anyone back in.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keybraid_config::{Application, Revocations, SharedFile};
use keybraid_core::NodeId;

use super::Deployment;
use super::moves::{relocate, set_recovery};
use crate::layout::PAIRS;

impl Deployment {
    /// `directory` is the text of the applications' file.
    pub(super) fn take_hand_edits(&mut self, directory: &str) -> Result<()> {
        let path = self.layout.applications();
        let Some(edition) = self.edition().cloned() else {
            let has_identities = std::fs::read_dir(self.layout.applications_folder())
                .is_ok_and(|mut files| files.next().is_some())
                || self.layout.load_kit().join(PAIRS).metadata().is_ok_and(|pairs| pairs.len() > 0);
            let is_emptied = self.applications.is_empty() && has_identities;
            ensure!(!is_emptied, "{} is empty, but applications were enrolled; copy it back", path.display());
            return Ok(());
        };
        let is_edited = !edition.has(SharedFile::Directory, directory);
        ensure!(
            !is_edited || self.last_saved(SharedFile::Directory).is_some(),
            "{} and its signed copy have both changed; copy it from a node or a backup",
            path.display()
        );
        let signed = self.layout.edition_folder();
        let mut take = || {
            if is_edited {
                self.take_edited_applications()?;
            }
            edition.revocations.check_kept_by(&Revocations::of(&self.map, &self.applications))?;
            self.take_edited_map()?;
            self.take_edited_devices()
        };
        take().with_context(|| {
            format!("a file was edited by hand; the last signed copies are in {}", signed.display())
        })
    }

    /// A `node` that was changed is a move, and earlier stays are as they were signed.
    fn take_edited_applications(&mut self) -> Result<()> {
        let (mut lost, stamp) = (Vec::new(), self.next_stamp());
        let all_saved = self.last_saved_applications()?;
        let with_version_4 = |apps: &[Application]| {
            BTreeSet::from_iter(apps.iter().filter(|it| it.version_4_ids).map(|it| it.name.clone()))
        };
        if let Some(name) = (&with_version_4(&all_saved) ^ &with_version_4(&self.applications)).first()
            && self.application_places.contains_key(name)
        {
            bail!("it would change the form of the IDs of {name:?}, which only `enrol` or `apply` may set");
        }
        for mut saved in all_saved {
            let Some(&place) = self.application_places.get(&saved.name) else {
                lost.push(saved.name);
                continue;
            };
            let edited = &mut self.applications[place];
            ensure!(
                !revives(&saved, edited),
                "it would undo the revocation of application {:?}, or of its earlier certificates",
                saved.name
            );
            relocate(&mut saved, edited.node.clone(), stamp);
            let new_recovery = edited.recovery.clone().filter(|_| edited.recovery != saved.recovery);
            set_recovery(&mut saved, edited.recovery.clone(), stamp);
            (edited.moved_from, edited.recovery_since) = (saved.moved_from, saved.recovery_since);
            new_recovery.iter().try_for_each(|node| self.check_may_recover(&saved.name, node))?;
        }
        let (path, count) = (self.layout.applications(), lost.len());
        lost.first().map_or(Ok(()), |first| {
            Err(anyhow!("{} has lost {count} applications, such as {first:?}", path.display()))
        })
    }

    /// A machine that has left the map is shut out.
    fn take_edited_map(&mut self) -> Result<()> {
        let saved = self.last_saved_map()?;
        self.map.check_follows(&saved)?;
        for (name, keys) in &self.map.only_auditor_keys {
            let is_signed = saved.only_auditor_keys.get(name).is_some_and(|signed| keys.is_subset(signed));
            ensure!(is_signed, "it would undo the revocation of auditor {name:?}");
        }
        for (was, node) in saved.nodes.into_iter().zip((0..).map(NodeId)).filter(|(was, _)| !was.retired) {
            let edited = &mut self.map.nodes[node.index()];
            let is_retired = std::mem::take(&mut edited.retired);
            if was.standby.is_some() && edited.standby.is_none() {
                edited.standby = was.standby;
                self.remove_standby(node)?;
            }
            if is_retired {
                self.retire_node(node)?;
            }
        }
        Ok(())
    }
}

/// Whether a certificate would be accepted that a revocation has shut out.
fn revives(saved: &Application, edited: &Application) -> bool {
    let is_wider = saved.only_certs.as_ref().is_some_and(|only| {
        edited.only_certs.as_ref().is_none_or(|now| now.iter().any(|cert| !only.contains(cert)))
    });
    !edited.revoked && (saved.revoked || is_wider)
}
