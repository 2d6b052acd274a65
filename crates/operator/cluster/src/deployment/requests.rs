//! Certificates for keys that the CA never sees: signing requests, and taking the certificates back.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use keybraid_core::{MachineId, NodeId};
use keybraid_tls::{
    Identity, KeyKind, Role, SigningRequest, Trust, key_id, next_key_path, read_key, read_pem,
};
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::Deployment;
use super::holder::Holder;
use super::keys::DeadKeys;
use crate::IdentityFiles;

impl Deployment {
    /// Where the signing requests are, if some wait for a CA.
    pub fn signing_requests(&self) -> Option<(PathBuf, usize)> {
        let waiting = std::fs::read_dir(self.layout.requests()).map_or(0, Iterator::count);
        (waiting > 0).then(|| (self.layout.requests(), waiting))
    }

    /// Fails, saying what to do, while a process or the operator has yet to get a first certificate.
    pub(crate) fn require_certificates(&self) -> Result<()> {
        let lacks = |holder: &Holder| !self.files_of(holder).cert.exists();
        match self.signing_requests().filter(|_| self.essential_holders().iter().any(lacks)) {
            Some((folder, count)) => bail!(
                "{count} signing requests wait in {}. Have your CA sign them, give the certificates to \
                 `keybraid admin --offline install-cert`, and run this again",
                folder.display()
            ),
            None => Ok(()),
        }
    }

    /// A holder's signing request, and the key that waits for its certificate.
    pub(super) fn request_files(&self, holder: &Holder) -> IdentityFiles {
        match (holder, self.subject(holder)) {
            (Holder::Simulator(host), _) => self.layout.request("links", host),
            (_, subject) => self.layout.request(&subject.role.to_string(), &subject.name),
        }
    }

    /// Drops the requests of those who are revoked or retired, whose certificates would be refused.
    pub(super) fn withdraw_requests(&mut self) {
        if self.signing_requests().is_none() {
            return;
        }
        let revoked = (0..self.applications.len()).filter(|place| self.applications[*place].revoked);
        let retired = self.map.nodes.iter().zip(0..).filter(|(node, _)| node.retired);
        let (marks, none) = (&self.map.withdrawn.auditors, Default::default());
        let dismissed = marks.beyond(&none).filter(|name| !self.inventory.auditors.contains(*name));
        let holders = revoked
            .map(Holder::Application)
            .chain(retired.map(|(_, id)| Holder::Node(MachineId::first(NodeId(id)))))
            .chain(dismissed.cloned().map(Holder::Auditor));
        let requests = holders.map(|holder| self.request_files(&holder)).filter(|it| it.cert.exists());
        let files = Vec::from_iter(requests.flat_map(|it| [it.cert, it.key]));
        self.unsaved.removals.extend(files);
    }

    /// The holders keep their present keys until [`install_certificates`](Self::install_certificates).
    pub(super) fn request(&mut self, holders: &[Holder]) -> Result<()> {
        let kind = if self.inventory.rsa_requests { KeyKind::Rsa3072 } else { KeyKind::P256 };
        let write = |holder| {
            let (files, subject) = (self.request_files(holder), self.subject(holder));
            // The CA may already have a request for the key that waits.
            let waiting = files.key.exists().then(|| read_pem(&files.key)).transpose()?;
            let key = waiting.or_else(|| self.uri_of(holder)).map_or_else(|| kind.generate(), Ok)?;
            let request = SigningRequest::write(&key, subject.role, &subject.name, &subject.hosts())?;
            Ok([(files.key, key), (files.cert, request.into())])
        };
        let (elsewhere, holders): (Vec<_>, Vec<_>) =
            holders.iter().partition(|it| self.is_in_machines_token(it));
        for holder in elsewhere {
            tracing::warn!(
                "{} has its key in a token, so run `keybraid request` on its machine",
                self.describe(holder)
            );
        }
        let written: Vec<_> = holders.into_par_iter().map(write).collect::<Result<_>>()?;
        self.unsaved.files.extend(written.into_iter().flatten());
        Ok(())
    }

    /// Certifies a key that its holder made, and returns the certificate. The request must be for
    /// `role`, since whoever made it chose what it asks for.
    pub fn sign_request(&mut self, file: &Path, role: Role) -> Result<String> {
        let request =
            SigningRequest::from_pem(&read_pem(file)?).with_context(|| file.display().to_string())?;
        let SigningRequest { role: asked, name, .. } = &request;
        ensure!(*asked == role, "the request is for {asked} {name:?}; if that is right, add --role {asked}");
        let authority = self.authority.as_ref().context("this directory does not have the CA's key")?;
        if role == Role::Operator {
            let cert = authority.sign(&request, &[])?;
            let new = Identity::from_pem(&cert)?;
            self.check_is_alive(&new, &self.trust()?, &self.dead_keys())?;
            self.inventory.operators.insert(new.key_id, cert.clone());
            return Ok(cert);
        }
        let holder = self.holder_named(role, name)?;
        let cert = authority.sign(&request, &self.subject(&holder).hosts())?;
        let new = Identity::from_pem(&cert)?;
        self.check_is_alive(&new, &self.trust()?, &self.dead_keys())?;
        self.install(&holder, &new, None)?;
        // The request has shown that its maker holds the key.
        self.unsaved.cut_off.clear();
        Ok(cert)
    }

    /// Checks each certificate, and gives it to the holder that it names. `key` is for one whose key
    /// was made by hand. Returns the holders.
    /// `is_backdated` is the operator's word that none is from before a revocation, whatever its date.
    pub fn install_certificates(
        &mut self,
        files: &[PathBuf],
        key: Option<&Path>,
        is_backdated: bool,
    ) -> Result<Vec<String>> {
        ensure!(key.is_none() || files.len() == 1, "a key goes with one certificate");
        let (trust, key) = (self.trust()?, key.map(read_key).transpose()?);
        let (mut installed, dead) = (Vec::new(), self.dead_keys());
        for file in files {
            let text = read_pem(file)?;
            let mut install = || {
                let identity = trust.with_chain(Identity::from_pem(&text)?);
                let holder = self.holder_of(&identity)?;
                ensure!(installed.iter().all(|(other, _)| *other != holder), "{identity} has two of these");
                self.check_is_alive(&identity, &trust, &dead)?;
                if let (Holder::Application(place), false) = (&holder, is_backdated) {
                    self.check_follows_revocation(*place, &identity)?;
                }
                match holder == Holder::Operator && key.is_none() && self.is_a_colleagues(&identity) {
                    true => _ = self.inventory.operators.insert(identity.key_id.clone(), identity.to_pem()),
                    false => self.install(&holder, &identity, key.clone())?,
                }
                Ok((holder, identity))
            };
            let done = install().with_context(|| file.display().to_string())?;
            installed.push(done);
        }
        if self.inventory.renewal_due {
            let mut others = self.essential_holders();
            let issuer = self.issuer_trust()?;
            others.retain(|other| {
                !installed.iter().any(|(holder, new)| holder == other && issuer.accepts(new))
            });
            self.inventory.renewal_due = self.first_shut_out(others, &issuer)?.is_some();
        }
        let name = |(holder, new): &(Holder, Identity)| match holder {
            Holder::Operator => new.to_string(),
            _ => self.describe(holder),
        };
        Ok(installed.iter().map(name).collect())
    }

    /// With approvals, the directory keeps a record of each operator's certificate.
    fn is_a_colleagues(&self, operator: &Identity) -> bool {
        let own = self.certificate_of(&Holder::Operator).ok().flatten();
        self.map.approvals.is_some() && own.is_some_and(|own| own.name != operator.name)
    }

    fn holder_of(&self, identity: &Identity) -> Result<Holder> {
        ensure!(!identity.certificate().is_ca(), "this is a CA's certificate; `trust-ca` takes those");
        if identity.role == Role::Device {
            let host = self.inventory.simulators.keys().find(|host| identity.names_host(host));
            return Ok(Holder::Simulator(host.context("it names no link simulator's host")?.clone()));
        }
        let by_name = self.holder_named(identity.role, &identity.name);
        if by_name.is_ok() || identity.role != Role::Application {
            return by_name;
        }
        let enrolled = |name: &&std::sync::Arc<str>| self.holder_named(Role::Application, name).is_ok();
        match identity.alternative_names.iter().filter(enrolled).collect::<Vec<_>>()[..] {
            [name] => self.holder_named(Role::Application, name),
            _ => by_name.context(
                "it has no unit such as OU=keybraid-node, so it is an application's, and must name one",
            ),
        }
    }

    fn holder_named(&self, role: Role, name: &str) -> Result<Holder> {
        Ok(match role {
            Role::Node => Holder::Node(self.machine_id(name)?),
            Role::Operator => Holder::Operator,
            Role::Auditor if self.inventory.auditors.contains(name) => Holder::Auditor(name.into()),
            Role::Auditor => bail!("there is no auditor named {name:?}; `add-auditor` comes first"),
            Role::Device => bail!("a link simulator gets its certificate from `renew`"),
            Role::Application => {
                let place = self.place(name)?;
                let enrolled = &self.applications[place];
                ensure!(enrolled.name == name, "{name:?} is enrolled with other Unicode characters");
                ensure!(!enrolled.revoked, "{name:?} is revoked; enrol it again first");
                Holder::Application(place)
            }
        })
    }

    /// For a certificate whose key is not in the directory, and which is to replace one that works.
    fn check_holder_has_key(&mut self, holder: &Holder, new: &Identity) -> Result<()> {
        let (name, key) = (self.describe(holder), self.files_of(holder).key);
        // Under `up`, a node's own folder is its bundle.
        let is_next =
            read_pem(&next_key_path(&key)).and_then(|key| key_id(&key)).is_ok_and(|id| id == new.key_id);
        let is_as_before = self.certificate_of(holder)?.is_some_and(|old| old.key_id == new.key_id);
        let on_machine = if let Holder::Node(machine) = holder { self.keys_on(*machine) } else { None };
        match on_machine {
            Some(keys) => ensure!(
                keys.contains(&new.key_id),
                "neither this directory nor {name} has its private key. Give that with --key, or install the \
                 certificate in the copy of the directory that made the request"
            ),
            None if is_next || is_as_before || !key.exists() => {}
            None => self.unsaved.cut_off.push(format!(
                "{name}, unless it has the new certificate's private key: this directory does not, and would \
                 delete {}",
                key.display()
            )),
        }
        Ok(())
    }

    /// The machines that cannot start until a CA has sent their certificate.
    pub fn machines_without_certificates(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for machine in self.map.machines().filter(|it| self.request_files(&Holder::Node(*it)).cert.exists()) {
            let own = self.certificate_of(&Holder::Node(machine))?;
            names.extend(
                own.is_none_or(|own| own.is_revoked(&self.map.revoked_certs))
                    .then(|| self.map.machine_name(machine)),
            );
        }
        Ok(names)
    }

    fn check_is_alive(&self, new: &Identity, trust: &Trust, dead: &DeadKeys) -> Result<()> {
        trust.without(&self.map.revoked_certs)?.check(new)?;
        match new.certificate().key_ids().find_map(|key_id| dead.holder_of(key_id)) {
            Some(name) => bail!(
                "this is the key that application {name:?} had when it was revoked. Make a new one: `keybraid \
                 request` uses a key file that is already there"
            ),
            None => Ok(()),
        }
    }

    fn install(&mut self, holder: &Holder, new: &Identity, key: Option<Zeroizing<String>>) -> Result<()> {
        if let Some(host) = self.subject(holder).hosts.iter().find(|host| !new.names_host(host)) {
            bail!("it lacks {host} as a subject alternative name, so callers would refuse it");
        }
        let (files, request) = (self.files_of(holder), self.request_files(holder));
        let fits = |key: &Zeroizing<String>| key_id(key).is_ok_and(|id| id == new.key_id);
        if let Some(key) = &key {
            ensure!(key_id(key)? == new.key_id, "the private key does not belong to the certificate");
        }
        let ours =
            [request.key.clone(), files.key.clone()].into_iter().filter_map(|path| read_pem(&path).ok());
        // A proposal keeps no key, and these may have theirs in the directory.
        let stays = self.map.approvals.is_some()
            && matches!(holder, Holder::Operator | Holder::Auditor(_) | Holder::Simulator(_))
            && read_pem(&files.key).is_ok_and(|key| fits(&key));
        match key.into_iter().chain(ours).find(fits) {
            Some(_) if stays => {}
            Some(key) => self.unsaved.files.push((files.key, key)),
            None if matches!(holder, Holder::Operator | Holder::Simulator(_)) => {
                bail!("this directory does not have its private key; give that with --key");
            }
            // Its holder has the key, and ours no longer matches.
            None => {
                self.check_holder_has_key(holder, new)?;
                self.unsaved.removals.push(files.key);
            }
        }
        // Under `up`, a node that had no good certificate is started by this.
        if let Holder::Node(machine) = holder
            && self.certificate_of(holder)?.is_none_or(|old| old.is_revoked(&self.map.revoked_certs))
        {
            self.inventory.machine_mut(*machine).replacements += 1;
        }
        self.note_key(holder, new);
        self.note(holder, &new.to_pem())?;
        self.unsaved.files.push((files.cert, new.to_pem().into()));
        self.unsaved.removals.extend([request.cert, request.key]);
        Ok(())
    }
}
