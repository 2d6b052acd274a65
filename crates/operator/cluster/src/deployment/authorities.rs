//! The CA that issues certificates, and the others that are trusted beside it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use keybraid_config::NodeSettings;
use keybraid_tls::{Authority, Certificate, Identity, Ids, Pem, Role, Roles, Trust, key_id, read_pem};

use super::Deployment;
use super::holder::Holder;
use crate::inventory::Inventory;
use crate::{IdentityFiles, Placement, files};

/// Who is to issue a network's certificates.
#[derive(Clone, Debug, Default)]
pub enum Issuer {
    /// A CA made for the purpose.
    #[default]
    New,
    /// The same, with its key in a token, by this URI.
    NewIn(String),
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
            Self::NewIn(uri) => {
                keybraid_tls::KeyKind::P256.generate_in(uri)?;
                (
                    Authority::create_with(network_name, keybraid_tls::read_key(uri.as_ref())?)?,
                    Path::new("the new CA"),
                )
            }
            Self::Own(files) => (Authority::load(&files.cert, &files.key)?, files.cert.as_path()),
            Self::Outside(cert) => return Ok((None, named_in(cert, &Role::ALL.into())?)),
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
    /// Trusts a further CA, which issues all certificates from now on. Returns whether it sets the last one's key aside.
    pub fn change_authority(&mut self, issuer: &Issuer) -> Result<bool> {
        let (authority, trust) = issuer.load(&self.map.name)?;
        let (key, chain) = (self.layout.authority().key, chain_of(&trust));
        let has_same_key =
            |ours: &&Authority| key_id(&ours.pem().key).is_ok_and(|id| id == trust.authorities()[0].key_id);
        // Ours may be the only copy of a CA's key, so it stays: in use if it is still the CA's.
        let kept = self
            .authority
            .as_ref()
            .filter(has_same_key)
            .map(|ours| Pem { cert: chain, key: ours.pem().key.clone() });
        let set_aside = kept.is_none() && key.exists();
        self.unsaved.strays.extend(set_aside.then_some(key));
        let authority = authority.map(Ok).or(kept.map(Authority::from_pem)).transpose()?;
        self.limit_earlier_cas()?;
        // A CA that has been renewed with its own key still vouches for all that it issued.
        self.inventory.renewal_due |= self.first_shut_out(self.holders(), &trust)?.is_some()
            || !self.issuer_certificates()?.iter().any(|old| old.key_id == trust.authorities()[0].key_id);
        self.add_trust(&trust)?;
        self.stage_issuer(authority, &trust);
        Ok(set_aside)
    }

    /// Trusts a CA whose key we do not have, for applications and for these further roles. If none is
    /// named, a CA that is so trusted already keeps its roles, and likewise its `ids`. Returns each CA in the file, with its roles.
    pub fn trust_authority(
        &mut self,
        cert: &Path,
        further: &[Role],
        ids: &[String],
    ) -> Result<Vec<(Certificate, Roles)>> {
        self.limit_earlier_cas()?;
        let asked: Roles = further.iter().copied().chain([Role::Application]).collect();
        let (trust, mut named) = (named_in(cert, &asked)?, Vec::new());
        for ca in trust.authorities() {
            self.inventory.lasting_cas.insert(ca.key_id.clone());
            let roles = self.inventory.lasting_roles.entry(ca.key_id.clone()).or_insert(asked.clone());
            if !further.is_empty() {
                roles.clone_from(&asked);
            }
            named.push((ca.clone(), roles.clone()));
        }
        let mut trust = self.with_lasting_roles(&trust)?;
        if !ids.is_empty() {
            trust = self.with_ids(&trust, ids).with_context(|| cert.display().to_string())?;
        }
        self.add_trust(&trust)?;
        self.trust()?.check_ids_are_listed(|ca| trust.authorities().contains(ca))?;
        Ok(named)
    }

    fn with_ids(&self, added: &Trust, ids: &[String]) -> Result<Trust> {
        // The directory may have a CA above it that the file lacks.
        let all = self.trust()?.updated_by(added)?;
        let cas = all.kept_to_subjects().filter(|ca| added.authorities().contains(ca));
        match Vec::from_iter(BTreeMap::from_iter(cas.map(|ca| (&ca.key_id, ca))).into_values())[..] {
            [ca] => Ok(added.with_ids(ca, Ids::new(ids))?),
            [] => bail!(
                "--id is only for a CA that is constrained by directory name, and may not certify operators"
            ),
            [a, b, ..] => bail!("{a} and {b} each need IDs of their own. Give each alone"),
        }
    }

    /// The CA that issues is never limited.
    fn with_lasting_roles(&self, trust: &Trust) -> Result<Trust> {
        let mut limits = self.inventory.lasting_roles.clone();
        for issuer in self.issuer_certificates()?.iter().take(1) {
            limits.remove(&issuer.key_id);
        }
        Ok(trust.limited(limits)?)
    }

    /// Earlier releases let a CA from `trust-ca` certify anyone. It keeps only the roles that it is used for.
    pub(super) fn limit_earlier_cas(&mut self) -> Result<()> {
        let Inventory { lasting_cas, lasting_roles, .. } = &self.inventory;
        let earlier: Vec<_> =
            lasting_cas.iter().filter(|ca| !lasting_roles.contains_key(*ca)).cloned().collect();
        for key_id in earlier {
            let (trust, mut roles) = (self.trust()?, Roles::from([Role::Application]));
            let mut limits = trust.limits().clone();
            roles.extend(limits.insert(key_id.clone(), roles.clone()).into_iter().flatten());
            let (narrow, mut certificates) = (trust.limited(limits.clone())?, self.operators()?);
            for holder in self.holders().iter().filter(|holder| !matches!(holder, Holder::Application(_))) {
                certificates.extend(self.certificate_of(holder)?);
            }
            certificates.retain(|own| trust.accepts(own) && !narrow.accepts(own));
            roles.extend(certificates.iter().map(|own| own.role));
            // These two may depend on it, and their certificates are not here.
            roles.extend((!self.unknown_operators()?.is_empty()).then_some(Role::Operator));
            roles.extend(self.has_real_device_without_ca()?.then_some(Role::Device));

            self.inventory.lasting_roles.insert(key_id.clone(), roles.clone());
            if self.issuer_certificates()?[0].key_id != key_id {
                limits.insert(key_id, roles);
                self.stage_trust(&trust.limited(limits)?);
            }
        }
        Ok(())
    }

    /// Such a device is trusted by the network's own CAs.
    fn has_real_device_without_ca(&self) -> Result<bool> {
        let is_simulated = |url: &str| self.inventory.simulators.values().any(|own| url.starts_with(own));
        let paths =
            self.map.machines().map(|machine| self.bundle(machine).config()).filter(|path| path.exists());
        let all: Vec<_> =
            paths.map(|path| files::parse(&path, NodeSettings::parse)).collect::<Result<_>>()?;
        Ok(all
            .iter()
            .flat_map(|node| &node.devices)
            .any(|device| device.ca.is_none() && !is_simulated(&device.url)))
    }

    /// Whether the directory has the CA's key.
    pub fn issues(&self) -> bool {
        self.authority.is_some()
    }

    /// Whether some certificates are from an earlier CA than the one that now issues.
    pub fn is_changing_authority(&self) -> bool {
        self.inventory.renewal_due
    }

    /// Whether a machine that has missed the latest change of CA would refuse the operator's next certificate,
    /// or the operator that machine's. Processes that run from the directory itself miss nothing.
    pub fn could_lock_operator_out(&self) -> Result<bool> {
        let (before, path) = (Trust::load([self.layout.ca()])?, self.layout.operator().cert);
        let Some(old) = self.certificate_of(&Holder::Operator).ok().flatten() else { return Ok(false) };
        let new = self.unsaved.files.iter().rfind(|(staged, _)| *staged == path);
        let new = new.map_or(Ok(old.clone()), |(_, pem)| Identity::from_pem(pem))?;
        let certifies_only_new = |ca: &Certificate| {
            before.only(|it| it == ca).is_ok_and(|it| it.accepts(&new) && !it.accepts(&old))
        };
        let after = self.trust()?;
        let is_dropped = |ca: &Certificate| after.authorities().iter().all(|kept| kept.key_id != ca.key_id);
        let is_risky = |ca| is_dropped(ca) || before.accepts(&old) && certifies_only_new(ca);
        Ok(self.inventory.placement != Placement::Loopback && before.authorities().iter().any(is_risky))
    }

    /// Stops trusting all but the CA that now issues and those of [`trust_authority`](Self::trust_authority).
    /// Returns the CAs that it dropped.
    pub fn drop_old_authorities(&mut self) -> Result<Vec<Certificate>> {
        let advice = "renew them all first";
        ensure!(!self.inventory.renewal_due, "certificates from an old CA are in use; {advice}");
        self.limit_earlier_cas()?;
        let old = self.trust()?;
        let lasting = old.only(|ca| self.inventory.lasting_cas.contains(&ca.key_id))?;
        let kept = self.with_lasting_roles(&self.issuer_trust()?.and(&lasting)?)?;
        if let Some(holder) = self.first_shut_out(self.holders(), &kept)? {
            bail!("certificates from an old CA are in use, as by {}; {advice}", self.describe(&holder));
        }
        self.note_cut_off_by(&kept)?;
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

    /// The trusted CAs, revoked ones too.
    pub(super) fn trust(&self) -> Result<Trust> {
        Ok(self.unsaved.trust.clone().map_or_else(|| Trust::load([self.layout.ca()]), Ok)?)
    }

    /// In the CA that issues, alone.
    pub(super) fn issuer_trust(&self) -> Result<Trust> {
        Ok(match &self.authority {
            Some(authority) => authority.trust()?,
            None => named_in(&self.layout.authority().cert, &Roles::new())?,
        })
    }

    fn add_trust(&mut self, added: &Trust) -> Result<()> {
        let is_revoked = |ca: &&Certificate| ca.is_among(&self.map.revoked_certs);
        if let Some(ca) = added.certificates().find(is_revoked) {
            bail!("{ca} has been revoked");
        }
        // Fewer roles, or a CRL, can shut someone out.
        let new = self.trust()?.updated_by(added)?;
        if let Some(holder) = self.first_shut_out(self.essential_holders(), &new)? {
            let cause = self.certificate_of(&holder)?.and_then(|own| new.check(&own).err());
            bail!(
                "this would shut out {}, so renew that first: {}",
                self.describe(&holder),
                cause.context("no cause")?
            );
        }
        self.note_cut_off_by(&new)?;
        self.stage_trust(&new);
        Ok(())
    }

    pub(super) fn stage_trust(&mut self, trust: &Trust) {
        self.unsaved.files.push((self.layout.ca(), trust.to_pem().into()));
        self.unsaved.trust = Some(trust.clone());
    }

    pub(super) fn stage_issuer(&mut self, authority: Option<Authority>, trust: &Trust) {
        let IdentityFiles { cert, key } = self.layout.authority();
        self.unsaved.files.push((cert, chain_of(trust).into()));
        match &authority {
            Some(authority) => self.unsaved.files.push((key, authority.pem().key.clone())),
            None => self.unsaved.removals.push(key),
        }
        self.authority = authority.map(|authority| authority.valid_for_days(self.inventory.valid_days));
    }
}

fn chain_of(trust: &Trust) -> String {
    trust.certificates().map(Certificate::to_pem).collect()
}

/// Fails if one of them could certify nobody in one of these roles.
fn named_in(path: &Path, roles: &Roles) -> Result<Trust> {
    let named = Trust::named_by(&read_pem(path)?)
        .and_then(|trust| roles.iter().try_for_each(|role| trust.check_can_certify(*role)).map(|()| trust));
    named.with_context(|| path.display().to_string())
}
