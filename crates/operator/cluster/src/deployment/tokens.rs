//! A key that is in a PKCS#11 token stays there, so its holder is certified again for that key.

use anyhow::{Context, Result};
use keybraid_tls::{Identity, is_uri, read_pem};
use zeroize::Zeroizing;

use super::Deployment;
use super::holder::Holder;

impl Deployment {
    /// By the machine's own word.
    pub(super) fn is_in_machines_token(&self, holder: &Holder) -> bool {
        matches!(holder, Holder::Node(machine) if self.unsaved.in_tokens.contains(machine))
            && self.keeps_its_key(holder)
    }

    /// If that is what the directory has for the holder's key.
    pub(super) fn uri_of(&self, holder: &Holder) -> Option<Zeroizing<String>> {
        read_pem(&self.files_of(holder).key).ok().filter(|text| is_uri(text) && self.keeps_its_key(holder))
    }

    /// One that is revoked or replaced needs another.
    fn keeps_its_key(&self, holder: &Holder) -> bool {
        let is_alive = |old: Identity| {
            !old.is_revoked(&self.map.revoked_certs) && self.dead_keys().holder_of(&old.key_id).is_none()
        };
        self.certificate_of(holder).ok().flatten().is_some_and(is_alive)
    }

    pub(super) fn certify_same_key(&mut self, holder: &Holder) -> Result<()> {
        let parts = self.authority.as_ref().zip(self.certificate_of(holder)?);
        let ((authority, old), subject) = (parts.context("it has no certificate")?, self.subject(holder));
        let cert = authority.renew(old.certificate(), subject.role, &subject.name, &subject.hosts());
        let cert = cert.with_context(|| format!("the CA cannot certify {}", self.describe(holder)))?;
        self.note(holder, &cert)?;
        self.note_key(holder, &Identity::from_pem(&cert)?);
        self.unsaved.files.push((self.files_of(holder).cert, cert.into()));
        Ok(())
    }
}
