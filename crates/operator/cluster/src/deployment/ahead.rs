//! Revocations that go ahead of a change which has to wait.
//!
//! Each edition carries all earlier ones, so none can be sent while it removes a machine that may not leave yet.
//! But one with no files and no history can. Nodes take it for one side of a race, and enforce what it revokes. The
//! directory keeps it in the same way, so its next edition follows this one too.

use std::collections::BTreeSet;

use anyhow::Result;
use keybraid_config::{ASIDE_FILE, Edition, Fingerprint, Revocations, SharedFile, Vouched};
use keybraid_tls::{Credentials, Identity, Role, Trust, is_from_a_crl};

use super::Deployment;
use crate::inventory::Inventory;
use crate::snapshot::{Files, Snapshot};
use crate::transaction::Transaction;

const LINES_SIGNED: usize = 100;

/// Whether it is this operator's, and has nothing but revocations.
pub(super) fn went_ahead(edition: &Edition, own: &Credentials) -> bool {
    edition.digest(SharedFile::Map).is_empty() && edition.signer().key_id == own.identity.key_id
}

/// Nodes pass on only so many editions. So it follows its signer's `earlier` ones that it repeats, and takes their place.
pub(super) fn sign_ahead(
    own: &Credentials,
    earlier: &[Edition],
    what: Vec<String>,
    revoked: Revocations,
) -> Result<Edition> {
    let is_repeated = |it: &&Edition| went_ahead(it, own) && it.revocations.check_kept_by(&revoked).is_ok();
    let parents = Vec::from_iter(earlier.iter().filter(is_repeated).cloned());
    Edition::sign(own, &parents, what, &Files::new(), revoked)
}

impl Deployment {
    /// Leaves out all that the machines of `known`, or those that show these certificates, need until they have
    /// the rest of the change. `None` if nothing else is missing from `enforced`. It comes after a [`stage`](Self::stage).
    pub(crate) fn save_revocations_alone<'a>(
        &mut self,
        known: &[Snapshot],
        shown: impl Iterator<Item = &'a Identity>,
        enforced: &Revocations,
    ) -> Result<Option<Edition>> {
        // Nodes would take it from no one operator, who can revoke an application anyway.
        if self.needs_approval()? {
            return Ok(None);
        }
        let (mut keys, mut identities) = (BTreeSet::<Fingerprint>::new(), Vec::from_iter(shown.cloned()));
        for then in known {
            keys.extend(then.map.machines().flat_map(|it| then.inventory.machine(it).keys()).cloned());
            keys.extend(then.inventory.simulator_certificates.values().flatten().cloned());
            let cas = Trust::from_pem(&then.ca)?.ca_roles().into_iter();
            keys.extend(cas.filter(|(_, role)| *role == Role::Node).map(|(key, _)| key));
            identities.extend(then.map.machines().filter_map(|it| then.certificate(it)));
        }
        let is_needed = |name: &Fingerprint| {
            let alone = BTreeSet::from([name.clone()]);
            keys.contains(name) || identities.iter().any(|it| it.is_revoked(&alone))
        };
        let mut revoked = Revocations::of(&self.map, &self.applications);
        revoked.certs.retain(|name| is_from_a_crl(name) || !is_needed(name));
        (revoked.nodes, revoked.withdrawn.ca_roles, revoked.withdrawn.pads) = Default::default();
        let is_rejoined = |ends: &[String; 2]| self.map.links.iter().any(|it| it.identity().0 == *ends);
        revoked.withdrawn.links.retain(|(ends, _)| self.has_withdrawn_link(ends) && !is_rejoined(ends));
        let what = revoked.missing_from(enforced).take(LINES_SIGNED);
        let what = Vec::from_iter(what.map(|it| format!("revoke {it}, ahead of a removal")));
        if what.is_empty() {
            return Ok(None);
        }

        let mut change = Transaction::default();
        let edition = sign_ahead(&self.operator_credentials(&change)?, &self.editions.aside, what, revoked)?;
        self.editions.set_aside(edition.clone());
        change.update(
            self.layout.edition_folder().join(ASIDE_FILE),
            &serde_json::to_string(&self.editions.aside)?,
        );
        // Only now can the nodes say which keys a revoked application had.
        let mut inventory = Inventory::read(&self.layout)?;
        inventory.keys.applications.clone_from(&self.inventory.keys.applications);
        inventory.keys.revoked_unix_s.clone_from(&self.inventory.keys.revoked_unix_s);
        change.update(self.layout.inventory(), &(serde_json::to_string_pretty(&inventory)? + "\n"));
        change.commit(self.layout.root())?;
        Ok(Some(edition))
    }
}
