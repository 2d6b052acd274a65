//! Issuing, renewing and revoking certificates, and changing the CA.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use keybraid_core::NodeId;
use keybraid_node::config::Fingerprint;
use keybraid_tls::{Authority, Identity, Pem, Role, Trust};
use rayon::prelude::*;

use super::Deployment;
use crate::files::{self, Durability};
use crate::layout::PAIRS;
use crate::{IdentityFiles, load_kit};

/// Whose certificates to renew. The old ones stay valid until they expire or are revoked.
pub enum Renewal {
    All,
    Only { nodes: Vec<String>, applications: Vec<String>, operator: bool },
}

impl Deployment {
    pub fn renew(&mut self, renewal: Renewal) -> Result<()> {
        let Renewal::Only { nodes, applications, operator } = renewal else { return self.renew_all() };
        for name in nodes {
            self.certify_node(self.node_id(&name)?)?;
        }
        let places: Vec<usize> = applications.iter().map(|name| self.place(name)).collect::<Result<_>>()?;
        self.certify_applications(&places)?;
        if operator { self.certify_operator() } else { Ok(()) }
    }

    fn renew_all(&mut self) -> Result<()> {
        for node in self.nodes_in_service() {
            self.certify_node(node)?;
        }
        for host in self.inventory.simulators.keys().cloned().collect::<Vec<_>>() {
            self.certify_simulator(&host)?;
        }
        let pairs = load_kit::read_pairs(&self.layout.load_kit())?;
        let enrolled = (0..self.applications.len()).filter(|place| !self.applications[*place].revoked);
        let (pair_places, places): (Vec<_>, Vec<_>) =
            enrolled.partition(|place| pairs.contains_key(&self.applications[*place].name));
        self.certify_applications(&places)?;
        self.certify_pairs(&pair_places)?;
        self.inventory.renewal_due = false;
        self.certify_operator()
    }

    /// Sets how long the certificates of this edit last.
    pub fn set_valid_days(&mut self, days: u32) -> Result<()> {
        self.authority = Authority::from_pem(self.authority.pem().clone())?.valid_for_days(days);
        Ok(())
    }

    /// Revokes one certificate of any role, such as a leaked operator's.
    pub fn revoke_certificate(&mut self, cert: &Path) -> Result<()> {
        let revoked =
            fingerprint(&files::read_certificates(cert)?).with_context(|| cert.display().to_string())?;
        let nodes =
            self.nodes_in_service().into_iter().map(|node| self.layout.node(self.name(node)).identity());
        for own in nodes.chain([self.layout.operator()]) {
            let in_use = fingerprint(&files::read(&own.cert)?)? == revoked;
            ensure!(!in_use, "that certificate is in use as {}; renew it first", own.cert.display());
        }
        self.map.revoked_certs.insert(revoked);
        Ok(())
    }

    /// Trusts a further CA, which issues all certificates from now on. Without files, it is created.
    pub fn change_authority(&mut self, own: Option<&IdentityFiles>) -> Result<()> {
        let authority = load_or_create(own, &self.map.name)?;
        let trusted = files::read(&self.layout.ca())? + "\n" + &authority.pem().cert;
        self.authority = authority.valid_for_days(self.inventory.valid_days);
        self.inventory.renewal_due = true;
        self.stage_authority(trusted);
        Ok(())
    }

    /// Trusts a CA whose key we do not have, so that applications can bring their own certificates.
    pub fn trust_authority(&mut self, cert: &Path) -> Result<()> {
        let text = files::read_certificates(cert)?;
        Trust::from_pem(&text).with_context(|| cert.display().to_string())?;
        self.stage_authority(files::read(&self.layout.ca())? + "\n" + &text);
        Ok(())
    }

    /// Whether some certificates are from an earlier CA than the one that now issues.
    pub fn is_changing_authority(&self) -> bool {
        self.inventory.renewal_due
    }

    /// Stops trusting every CA but the one that now issues.
    pub fn drop_old_authorities(&mut self) -> Result<()> {
        ensure!(!self.inventory.renewal_due, "certificates from an old CA are in use; renew them all first");
        self.stage_authority(self.authority.pem().cert.clone());
        Ok(())
    }

    pub(super) fn stage_authority(&mut self, trusted: String) {
        self.stage(self.layout.authority(), self.authority.pem().clone(), Durability::Synced);
        self.unsaved.files.push((self.layout.ca(), trusted.into(), Durability::Synced));
    }

    pub(super) fn certify_operator(&mut self) -> Result<()> {
        let pem = self.authority.issue(Role::Operator, "operator", &[])?;
        self.stage(self.layout.operator(), pem, Durability::Synced);
        Ok(())
    }

    pub(super) fn certify_node(&mut self, node: NodeId) -> Result<()> {
        let hosts = self.inventory.placement.server_names(self.host(node));
        let pem = self.authority.issue(Role::Node, self.name(node), &hosts)?;
        self.inventory.nodes[node.index()].certificates.push(fingerprint(&pem.cert)?);
        self.stage(self.layout.node(self.name(node)).identity(), pem, Durability::Synced);
        Ok(())
    }

    pub(super) fn certify_simulator(&mut self, host: &str) -> Result<()> {
        let hosts = self.inventory.placement.server_names(host);
        let pem = self.authority.issue(Role::Device, "link simulator", &hosts)?;
        self.stage(self.layout.simulator(host).identity(), pem, Durability::Synced);
        Ok(())
    }

    pub(super) fn certify_applications(&mut self, places: &[usize]) -> Result<()> {
        for (place, pem) in places.iter().zip(self.issue_to_applications(places)?) {
            self.stage(self.layout.application(&self.applications[*place].name), pem, Durability::Cached);
        }
        Ok(())
    }

    /// Replaces the load kit's identities.
    pub(super) fn certify_pairs(&mut self, places: &[usize]) -> Result<()> {
        let lines = places.iter().zip(self.issue_to_applications(places)?);
        let lines = lines.map(|(place, pem)| load_kit::pair_line(&self.applications[*place].name, pem));
        let text: String = lines.collect::<Result<_>>()?;
        self.unsaved.files.push((self.layout.load_kit().join(PAIRS), text.into(), Durability::Cached));
        Ok(())
    }

    fn issue_to_applications(&mut self, places: &[usize]) -> Result<Vec<Pem>> {
        let issue =
            |place: &usize| self.authority.issue(Role::Application, &self.applications[*place].name, &[]);
        let issued: Vec<Pem> = places.par_iter().map(issue).collect::<Result<_, _>>()?;
        for (place, pem) in places.iter().zip(&issued) {
            if let Some(accepted) = &mut self.applications[*place].only_certs {
                accepted.push(fingerprint(&pem.cert)?);
            }
        }
        Ok(issued)
    }

    fn stage(&mut self, files: IdentityFiles, pem: Pem, durability: Durability) {
        self.unsaved
            .files
            .extend([(files.key, pem.key, durability), (files.cert, pem.cert.into(), durability)]);
    }
}

pub(super) fn load_or_create(own: Option<&IdentityFiles>, network_name: &str) -> Result<Authority> {
    let Some(own) = own else { return Ok(Authority::create(network_name)?) };
    let pem = Pem { cert: files::read_certificates(&own.cert)?, ..own.read()? };
    Authority::from_pem(pem).with_context(|| format!("{} with {}", own.cert.display(), own.key.display()))
}

fn fingerprint(pem: &str) -> Result<Fingerprint> {
    Ok(Identity::from_pem(pem)?.fingerprint)
}
