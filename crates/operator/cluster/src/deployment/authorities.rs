//! The CA that issues certificates, and the others that are trusted beside it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_tls::{Authority, Certificate, Role, Trust, read_pem};

use super::Deployment;
use super::holder::Holder;
use crate::IdentityFiles;
use crate::files::Durability;

/// Who is to issue a network's certificates.
#[derive(Clone, Debug, Default)]
pub enum Issuer {
    /// A CA made for the purpose.
    #[default]
    New,
    /// The customer's CA, whose key the directory then keeps.
    Own(IdentityFiles),
    /// The CA with this certificate. It keeps its key, and is sent signing requests.
    Outside(PathBuf),
}

impl Issuer {
    /// The CA, if we have its key, and trust in it alone.
    pub(super) fn load(&self, network_name: &str) -> Result<(Option<Authority>, Trust)> {
        let (authority, cert) = match self {
            Self::New => (Authority::create(network_name)?, Path::new("the new CA")),
            Self::Own(files) => (Authority::load(&files.cert, &files.key)?, files.cert.as_path()),
            Self::Outside(cert) => return Ok((None, named_in(cert)?)),
        };
        // Whatever keeps it from issuing should show now, and not once it is the only CA.
        Trust::named_by(&authority.pem().cert).with_context(|| cert.display().to_string())?;
        for role in [Role::Operator, Role::Node] {
            authority.issue(role, "trial", &[]).with_context(|| cert.display().to_string())?;
        }
        let trust = authority.trust()?;
        Ok((Some(authority), trust))
    }
}

impl Deployment {
    /// Trusts a further CA, which issues all certificates from now on.
    pub fn change_authority(&mut self, issuer: &Issuer) -> Result<()> {
        let (authority, trust) = issuer.load(&self.map.name)?;
        self.add_trust(&trust)?;
        self.inventory.renewal_due = true;
        self.stage_issuer(authority, &trust);
        Ok(())
    }

    /// Trusts a CA whose key we do not have, so that applications can bring their own certificates.
    /// Returns the CAs that the file names.
    pub fn trust_authority(&mut self, cert: &Path) -> Result<Vec<Certificate>> {
        let trust = named_in(cert)?;
        self.inventory.lasting_cas.extend(trust.authorities().iter().map(|ca| ca.key_id.clone()));
        self.add_trust(&trust)?;
        Ok(trust.authorities().into())
    }

    /// Whether some certificates are from an earlier CA than the one that now issues.
    pub fn is_changing_authority(&self) -> bool {
        self.inventory.renewal_due
    }

    /// Stops trusting all but the CA that now issues and those of [`trust_authority`](Self::trust_authority).
    /// Returns the CAs that it dropped.
    pub fn drop_old_authorities(&mut self) -> Result<Vec<Certificate>> {
        let advice = "renew them all first";
        ensure!(!self.inventory.renewal_due, "certificates from an old CA are in use; {advice}");
        let old = self.trust()?;
        let lasting = old.only(|ca| self.inventory.lasting_cas.contains(&ca.key_id))?;
        let kept = self.issuer_trust()?.and(&lasting)?;
        if let Some(holder) = self.first_shut_out(self.holders(), &kept)? {
            anyhow::bail!(
                "certificates from an old CA are in use, as by {}; {advice}",
                self.describe(&holder)
            );
        }
        self.stage_trust(&kept);
        Ok(old.authorities().iter().filter(|ca| !kept.authorities().contains(ca)).cloned().collect())
    }

    /// The first of `holders` whose certificate is good now, and would not be under `new`.
    pub(super) fn first_shut_out(&self, holders: Vec<Holder>, new: &Trust) -> Result<Option<Holder>> {
        let now = self.trust()?.without(&self.map.revoked_certs)?;
        for holder in holders {
            if self.certificate_of(&holder)?.is_some_and(|own| !new.accepts(&own) && now.accepts(&own)) {
                return Ok(Some(holder));
            }
        }
        Ok(None)
    }

    /// The trusted CAs as last saved, revoked ones too.
    pub(super) fn trust(&self) -> Result<Trust> {
        Ok(Trust::load([self.layout.ca()])?)
    }

    /// In the CA that issues, alone.
    pub(super) fn issuer_trust(&self) -> Result<Trust> {
        Ok(match &self.authority {
            Some(authority) => authority.trust()?,
            None => named_in(&self.layout.authority().cert)?,
        })
    }

    fn add_trust(&mut self, added: &Trust) -> Result<()> {
        let is_revoked = |ca: &&Certificate| ca.is_among(&self.map.revoked_certs);
        if let Some(ca) = added.certificates().find(is_revoked) {
            anyhow::bail!("{ca} has been revoked");
        }
        self.stage_trust(&self.trust()?.and(added)?);
        Ok(())
    }

    pub(super) fn stage_trust(&mut self, trust: &Trust) {
        self.unsaved.files.push((self.layout.ca(), trust.to_pem().into(), Durability::Synced));
    }

    pub(super) fn stage_issuer(&mut self, authority: Option<Authority>, trust: &Trust) {
        let IdentityFiles { cert, key } = self.layout.authority();
        let chain: String = trust.certificates().map(Certificate::to_pem).collect();
        self.unsaved.files.push((cert, chain.into(), Durability::Synced));
        match &authority {
            Some(authority) => {
                self.unsaved.files.push((key, authority.pem().key.clone(), Durability::Synced))
            }
            None => self.unsaved.removals.push(key),
        }
        self.authority = authority.map(|authority| authority.valid_for_days(self.inventory.valid_days));
    }
}

fn named_in(path: &Path) -> Result<Trust> {
    Trust::named_by(&read_pem(path)?).with_context(|| path.display().to_string())
}
