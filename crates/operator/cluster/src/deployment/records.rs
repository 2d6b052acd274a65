//! The files of the directory that are particular to one process. An edition carries all of them but
//! the private keys, so that another operator can take over from what the nodes hold.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use keybraid_config::NodeSettings;
use keybraid_core::MachineId;
use keybraid_tls::is_from_a_crl;

use super::Deployment;
use super::holder::Holder;
use crate::files;
use crate::transaction::Transaction;

/// Each file's text, by its path within the directory. A link simulator's settings lack the entries of CRLs.
pub(crate) type Records = BTreeMap<PathBuf, String>;

#[derive(Default)]
pub(crate) struct Listing {
    pub settings: Vec<PathBuf>,
    pub certificates: Vec<PathBuf>,
    pub keys: Vec<PathBuf>,
}

impl Deployment {
    /// As they will be after `change`. A certificate or key may be missing, if it is held elsewhere.
    pub(crate) fn listing(&self, change: &Transaction) -> Result<Listing> {
        let (layout, mut listing) = (&self.layout, Listing::default());
        let mut identities = vec![layout.authority()];
        for node in self.nodes_in_service() {
            let bundle = layout.node(self.name(node));
            let path = bundle.config();
            let text = change.read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            for device in NodeSettings::parse(&text).with_context(|| path.display().to_string())?.devices {
                let in_bundle = |path: Option<PathBuf>| {
                    path.filter(|path| files::descends(path)).map(|path| bundle.folder.join(path))
                };
                listing.certificates.extend([device.ca, device.cert].into_iter().filter_map(in_bundle));
                listing.keys.extend(in_bundle(device.key));
            }
            listing.settings.push(path);
            identities.push(bundle.identity());
        }
        for node in self.paired_nodes() {
            let bundle = self.bundle(MachineId::first(node).partner());
            listing.settings.push(bundle.config());
            identities.push(bundle.identity());
        }
        for bundle in self.inventory.simulators.keys().map(|host| layout.simulator(host)) {
            listing.settings.push(bundle.config());
            identities.push(bundle.identity());
        }
        listing.settings.push(layout.inventory());
        for identity in identities {
            listing.certificates.push(identity.cert);
            listing.keys.push(identity.key);
        }
        Ok(listing)
    }

    /// With approvals, a certificate reaches even its proposer's directory only by way of the edition. One that is on
    /// nobody's record may be stale.
    fn callers_certificates(&self) -> Result<Vec<PathBuf>> {
        if self.map.approvals.is_none() {
            return Ok(Vec::new());
        }
        let (is_first, signed) =
            (self.last_saved_map()?.approvals.is_none(), self.last_saved_records()?.unwrap_or_default());
        let written = BTreeSet::from_iter(self.unsaved.files.iter().map(|(path, _)| path));
        let is_known = |path: &PathBuf| {
            is_first
                || written.contains(path)
                || path.strip_prefix(self.layout.root()).is_ok_and(|it| signed.contains_key(it))
        };
        let callers = self.holders().into_iter().filter(|it| match it {
            Holder::Auditor(_) => !is_first || written.contains(&self.files_of(it).cert),
            _ => matches!(it, Holder::Application(_)),
        });
        Ok(callers.map(|it| self.files_of(&it).cert).filter(is_known).collect())
    }

    pub(super) fn records(&self, change: &Transaction) -> Result<Records> {
        let (listing, mut records) = (self.listing(change)?, Records::new());
        let within = |path: &PathBuf| path.strip_prefix(self.layout.root()).map(PathBuf::from);
        for path in &listing.settings {
            let text = change.read(path).with_context(|| format!("cannot read {}", path.display()))?;
            records.insert(within(path)?, text.to_string());
        }
        // The map has them already, and `pull` puts them back from there.
        if self.map.revoked_certs.iter().any(|name| is_from_a_crl(name)) {
            for host in self.inventory.simulators.keys() {
                let path = within(&self.layout.simulator(host).config())?;
                let mut settings = keybraid_links::Config::from_toml(&records[&path])?;
                settings.revoked_certs.retain(|name| !is_from_a_crl(name));
                records.insert(path, settings.to_toml()?);
            }
        }
        for path in listing.certificates.iter().chain(&self.callers_certificates()?) {
            if let Some(text) = change.read(path) {
                let text = files::only_certificates(&text).with_context(|| path.display().to_string())?;
                records.insert(within(path)?, text);
            }
        }
        Ok(records)
    }
}
