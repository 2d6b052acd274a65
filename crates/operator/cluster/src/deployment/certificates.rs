//! Issuing, renewing and revoking certificates.

use std::path::Path;

use anyhow::{Context, Error, Result, bail, ensure};
use keybraid_model::check_name;
use keybraid_tls::{Certificate, Identity, Pem, Role, Trust, now_unix_s, read_pem};
use rayon::prelude::*;

use super::Deployment;
use super::holder::Holder;
use crate::layout::PAIRS;
use crate::load_kit;

/// Whose certificates to renew. The old ones stay valid until they expire or are revoked.
pub enum Renewal {
    All,
    Only { nodes: Vec<String>, applications: Vec<String>, auditors: Vec<String>, operator: bool },
}

/// How one certificate in the directory stands.
#[derive(Debug, serde::Serialize)]
pub struct Standing {
    pub holder: String,
    /// Its own expiry, or an earlier one of a CA above it. `None` while a CA has yet to send it.
    pub expires_unix_s: Option<i64>,
    /// What an operator must see to, if anything.
    pub warning: Option<String>,
}

impl Deployment {
    /// Without the CA's key, it writes [signing requests](Self::signing_requests) instead.
    pub fn renew(&mut self, renewal: Renewal) -> Result<()> {
        let Renewal::Only { nodes, applications, auditors, operator } = renewal else {
            return self.renew_all();
        };
        let mut holders = Vec::from_iter(operator.then_some(Holder::Operator));
        for name in nodes {
            holders.push(Holder::Node(self.machine_id(&name)?));
        }
        for name in applications {
            holders.push(Holder::Application(self.place(&name)?));
        }
        for name in auditors {
            ensure!(self.inventory.auditors.contains(&name), "there is no auditor named {name:?}");
            holders.push(Holder::Auditor(name));
        }
        self.certify(&holders)
    }

    fn renew_all(&mut self) -> Result<()> {
        let pairs = load_kit::read_pairs(&self.layout.load_kit())?;
        let (mut holders, mut pair_places) = (Vec::new(), Vec::new());
        for holder in self.holders() {
            match holder {
                Holder::Application(place) if pairs.contains_key(&self.applications[place].name) => {
                    pair_places.push(place);
                }
                holder => holders.push(holder),
            }
        }
        self.inventory.renewal_due &= self.authority.is_none();
        self.certify(&holders)?;
        self.certify_pairs(&pair_places)
    }

    /// Sets how long the certificates of this edit last.
    pub fn set_valid_days(&mut self, days: u32) -> Result<()> {
        let authority = self.authority.take().context("an outside CA decides how long certificates last")?;
        self.authority = Some(authority.valid_for_days(days));
        Ok(())
    }

    /// Gives someone a folder with which to watch the network and read its audit trail.
    pub fn add_auditor(&mut self, name: &str) -> Result<()> {
        check_name(name).map_err(Error::msg)?;
        ensure!(self.inventory.auditors.insert(name.into()), "there is already an auditor named {name:?}");
        self.certify_newcomers(&[Holder::Auditor(name.into())])
    }

    /// Revokes each certificate that the file names. Returns a line for each key.
    pub fn revoke_certificate(&mut self, file: &Path) -> Result<Vec<String>> {
        let [mut named, mut above] =
            Certificate::named_in(&read_pem(file)?).with_context(|| file.display().to_string())?;
        let first = |is_ca: bool| named.iter().find(|it| it.is_ca() == is_ca);
        if let Some((holder, ca)) = first(false).zip(first(true)) {
            bail!(
                "{} has {holder}, and the CA {ca}, which is not shown to be above it. Give each alone",
                file.display()
            );
        }
        let mut keys = std::collections::BTreeSet::new();
        named.retain(|it| keys.insert(it.key_id.clone()));
        let trust = self.trust()?;
        // The directory may have a link that the file lacks.
        let known = Vec::from_iter(named.iter().chain(&above).chain(trust.certificates()).cloned());
        let is_above = |ca: &Certificate| {
            named.iter().any(|below| below.lineage(&known).skip(1).any(|it| it.key_id == ca.key_id))
        };
        let (higher, named): (Vec<_>, Vec<_>) = named.iter().cloned().partition(is_above);
        ensure!(!named.is_empty(), "each CA in {} is above another", file.display());
        above.extend(higher);
        let are_all_trusted = named.iter().all(|ca| trust.authorities().contains(ca));
        let lacks_a_link = |ca: &&Certificate| ca.is_ca() && !ca.lineage(&known).any(Certificate::is_root);
        if let Some(ca) = named.iter().find(lacks_a_link).filter(|_| named.len() > 1 && !are_all_trusted) {
            bail!(
                "{} lacks a CA above {ca}, so its other CAs may be above that. Give each alone",
                file.display()
            );
        }
        let lines = named.into_iter().map(|certificate| self.revoke_key_of(certificate, &above));
        Ok(lines.collect::<Result<Vec<_>>>()?.concat())
    }

    /// Of any role, or of a CA and so all beneath it. An operator's earlier keys go with it, as does all of an auditor's
    /// access with their latest.
    fn revoke_key_of(&mut self, certificate: Certificate, above: &[Certificate]) -> Result<Vec<String>> {
        let all = [std::slice::from_ref(&certificate), above].concat();
        let mut revoked = self.map.revoked_certs.clone();
        revoked.insert(certificate.key_id.clone());
        let (earlier, spared) = self.earlier_operator_keys(&certificate.key_id);
        revoked.extend(earlier.iter().cloned());

        let issues = self.issuer_certificates()?.iter().any(|ca| ca.key_id == certificate.key_id);
        ensure!(!issues, "{certificate} issues this network's certificates; move to another CA first");
        // The file that a CA was trusted from need not have held those above it.
        let (before, trust) = (self.trust()?, self.trust()?.completed_by(&all)?);
        self.check_is_relied_on(&certificate, &all, &trust)?;
        if let Some(holder) = self.first_shut_out(self.essential_holders(), &trust.refusing(&revoked)?)? {
            bail!("{certificate} is in use by {}; renew it first, with a new key", self.describe(&holder));
        }
        if trust.certificates().any(|ca| !before.certificates().any(|known| known == ca)) {
            self.stage_trust(&trust);
        }
        self.map.revoked_certs = revoked;
        let mut lines = vec![format!("Revoked the key of {certificate}.")];
        if let Ok(Identity { role: Role::Auditor, name, .. }) = Identity::from_pem(&certificate.to_pem())
            && self.inventory.auditors.contains(&*name)
        {
            if self.is_auditors_latest(&name, &certificate.key_id)? {
                self.map.withdrawn.auditors.draw(&name);
                self.dismiss_auditor(&name);
            } else {
                lines.push(format!(
                    "Auditor {name:?} has another certificate, and keeps the access with that."
                ));
            }
        }
        lines.extend(earlier.iter().map(|key| {
            format!("Revoked that operator's earlier key {key:.16} too. Any copy of the directory that has it is shut out.")
        }));
        lines.extend(spared.iter().map(|key| {
            format!(
                "That operator's earlier key {key:.16} still works, since another copy of the directory has it. \
                 To end it, give `revoke-cert` the operator.pem of that copy or its backup."
            )
        }));
        Ok(lines)
    }

    /// Fails if the chain in `file` ends in a root, and nothing here trusts any of it: the wrong file was given.
    fn check_is_relied_on(
        &self,
        certificate: &Certificate,
        file: &[Certificate],
        trust: &Trust,
    ) -> Result<()> {
        let mut known: Vec<_> = trust.certificates().cloned().collect();
        for path in self.listing(&Default::default())?.certificates.iter().filter(|path| path.exists()) {
            known.extend(Certificate::all_in(&read_pem(path)?)?);
        }
        let all = [file, &known].concat();
        let lineage: Vec<_> = certificate.lineage(&all).collect();
        let is_known = lineage.iter().any(|link| known.iter().any(|ca| ca.key_id == link.key_id));
        let is_above =
            known.iter().any(|below| below.lineage(&all).any(|ca| ca.key_id == certificate.key_id));
        ensure!(
            is_known || is_above || !lineage[lineage.len() - 1].is_root(),
            "nothing in this network trusts {certificate} (key {:.16}), so revoking it would shut out nobody. \
             `admin certs` lists the trusted CAs",
            certificate.key_id
        );
        Ok(())
    }

    /// The one that issues comes first.
    pub(super) fn issuer_certificates(&self) -> Result<Vec<Certificate>> {
        Ok(Certificate::all_in(&read_pem(&self.layout.authority().cert)?)?)
    }

    /// Revokes every certificate that the machine of a node or a link simulator has had.
    pub(super) fn revoke_machine(&mut self, holder: &Holder) -> Result<()> {
        let present = self.certificate_of(holder)?.map(|own| own.key_id);
        let earlier = self.record_of(holder).map(std::mem::take).unwrap_or_default();
        self.map.revoked_certs.extend(earlier.into_iter().chain(present));
        if let Holder::Node(machine) = holder {
            self.map.revoked_certs.append(&mut self.inventory.machine_mut(*machine).raced);
        }
        Ok(())
    }

    /// The trusted CAs, then each certificate that the directory has or waits for.
    pub fn standings(&self) -> Result<Vec<Standing>> {
        let (trust, now) = (self.trust()?.without(&self.map.revoked_certs)?, now_unix_s());
        let standing = |holder: String, ending: &Certificate, fault: Option<String>| Standing {
            holder,
            expires_unix_s: Some(ending.not_after_unix_s),
            warning: fault.or_else(|| ending.warning(now)),
        };
        // 0.1.0 trusted the whole of a chain.
        let chain = self.issuer_certificates()?;
        let is_unasked = |ca: &Certificate| {
            let is_above = chain.contains(ca) && ca != Certificate::lowest(&chain);
            is_above && trust.authorities().contains(ca) && !self.inventory.lasting_cas.contains(&ca.key_id)
        };
        let too_wide = "is above the CA that issues, and all that it signs is trusted; run `drop-old-cas`";
        let lacks_ids =
            |ca: &Certificate| trust.check_ids_are_listed(|it| it == ca).err().map(|it| it.to_string());
        let of_ca = |ca: &Certificate| {
            let roles = match trust.roles_of(ca) {
                _ if !trust.authorities().contains(ca) => "not trusted, but above a CA that is".into(),
                Some(roles) if let Some(ids) = trust.ids_of(&ca.key_id) => {
                    format!("for {}, with the IDs {:?}", Role::list(roles), Vec::from_iter(ids.iter()))
                }
                Some(roles) => format!("for {}", Role::list(roles)),
                None => "for every role".into(),
            };
            standing(
                format!("CA {ca} (key {:.16}), {roles}", ca.key_id),
                ca,
                is_unasked(ca).then(|| too_wide.into()).or_else(|| lacks_ids(ca)),
            )
        };
        let mut all: Vec<_> = trust.latest_certificates().map(of_ca).collect();
        for holder in self.holders() {
            let (name, request) = (self.describe(&holder), self.request_files(&holder).cert);
            let own = self.certificate_of(&holder)?;
            let is_dead = matches!((&holder, &own), (Holder::Application(place), Some(own))
                if self.applications[*place].only_certs.as_ref().is_some_and(|only| !only.contains(&own.fingerprint)));
            if let Some(own) = own.filter(|_| !(is_dead && request.exists())) {
                let fault = trust.check(&own).err().map(|fault| fault.to_string());
                let fault = fault.or(is_dead.then(|| "it is from before the name was revoked".into()));
                all.push(standing(name, trust.first_to_expire(&own), fault));
            } else if request.exists() {
                let warning = Some(format!("waits for the CA to sign {}", request.display()));
                all.push(Standing { holder: name, expires_unix_s: None, warning });
            }
        }
        // Their renewal is their own copy's business, so they get no warning here.
        let own = self.certificate_of(&Holder::Operator)?.map(|own| own.key_id);
        for (_, pem) in self.inventory.operators.iter().filter(|(key, _)| Some(*key) != own.as_ref()) {
            let other = Identity::from_pem(pem)?;
            if trust.accepts(&other) {
                let holder = format!("{other} (key {:.16}), of another copy", other.key_id);
                all.push(Standing { warning: None, ..standing(holder, trust.first_to_expire(&other), None) });
            }
        }
        Ok(all)
    }

    pub(super) fn certify_simulator(&mut self, host: &str) -> Result<()> {
        self.certify(&[Holder::Simulator(host.into())])
    }

    pub(super) fn certify_applications(&mut self, places: &[usize]) -> Result<()> {
        let own = places.iter().copied().filter(|place| self.applications[*place].behind.is_none());
        self.certify_newcomers(&own.map(Holder::Application).collect::<Vec<_>>())
    }

    /// With approvals, each makes its own key.
    fn certify_newcomers(&mut self, holders: &[Holder]) -> Result<()> {
        if self.map.approvals.is_some() { Ok(()) } else { self.certify(holders) }
    }

    pub(super) fn certify(&mut self, holders: &[Holder]) -> Result<()> {
        if self.authority.is_none() {
            return self.request(holders);
        }
        let (in_tokens, holders): (Vec<_>, Vec<_>) = holders
            .iter()
            .cloned()
            .partition(|it| self.is_in_machines_token(it) || self.uri_of(it).is_some());
        in_tokens.iter().try_for_each(|holder| self.certify_same_key(holder))?;
        for (holder, pem) in holders.iter().zip(self.issue(&holders)?) {
            self.note_key(holder, &Identity::from_pem(&pem.cert)?);
            let files = self.files_of(holder);
            self.unsaved.files.extend([(files.key, pem.key), (files.cert, pem.cert.into())]);
        }
        Ok(())
    }

    /// Replaces the load kit's identities.
    pub(super) fn certify_pairs(&mut self, places: &[usize]) -> Result<()> {
        let holders: Vec<_> = places.iter().copied().map(Holder::Application).collect();
        let lines = places.iter().zip(self.issue(&holders)?);
        let lines = lines.map(|(place, pem)| load_kit::pair_line(&self.applications[*place].name, pem));
        let text: String = lines.collect::<Result<_>>()?;
        self.unsaved.files.push((self.layout.load_kit().join(PAIRS), text.into()));
        Ok(())
    }

    fn issue(&mut self, holders: &[Holder]) -> Result<Vec<Pem>> {
        let issue = |holder| {
            let authority = self.authority.as_ref().context("a scenario's pairs need the CA's key")?;
            let subject = self.subject(holder);
            let issued = authority.issue(subject.role, &subject.name, &subject.hosts());
            issued.with_context(|| format!("the CA cannot certify {}", self.describe(holder)))
        };
        let issued: Vec<Pem> = holders.par_iter().map(issue).collect::<Result<_>>()?;
        for (holder, pem) in holders.iter().zip(&issued) {
            self.note(holder, &pem.cert)?;
        }
        Ok(issued)
    }

    /// Remembers a new certificate where its holder's are listed.
    pub(super) fn note(&mut self, holder: &Holder, cert: &str) -> Result<()> {
        if *holder == Holder::Operator {
            if let Ok(Some(old)) = self.certificate_of(holder) {
                self.inventory.operators.remove(&old.key_id);
            }
            self.inventory.operators.insert(Identity::from_pem(cert)?.key_id, cert.into());
        }
        if self.record_of(holder).is_none() {
            return Ok(());
        }
        let new = Identity::from_pem(cert)?;
        if let Holder::Node(machine) = holder {
            let both = self.certificate_of(holder)?.into_iter().chain([new.clone()]);
            self.inventory.machine_mut(*machine).fingerprints.extend(both.map(|own| own.fingerprint));
        }
        let names = match new.role {
            Role::Application => vec![new.fingerprint],
            // The one that it replaces may be from before these were listed.
            _ => self.certificate_of(holder)?.into_iter().chain([new]).map(|own| own.key_id).collect(),
        };
        let record = self.record_of(holder).expect("checked above");
        for name in names {
            if !record.contains(&name) {
                record.push(name);
            }
        }
        Ok(())
    }

    /// A machine's certificates, to revoke when it is replaced, or the only ones an application may use.
    fn record_of(&mut self, holder: &Holder) -> Option<&mut Vec<String>> {
        match holder {
            Holder::Node(machine) => Some(&mut self.inventory.machine_mut(*machine).certificates),
            Holder::Simulator(host) => {
                Some(self.inventory.simulator_certificates.entry(host.clone()).or_default())
            }
            Holder::Application(place) => self.applications[*place].only_certs.as_mut(),
            Holder::Operator | Holder::Auditor(_) => None,
        }
    }
}
