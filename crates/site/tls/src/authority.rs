//! The certificate authority.

use std::path::Path;
use std::sync::OnceLock;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyIdMethod,
    KeyUsagePurpose, PublicKeyData, SerialNumber,
};
use rustls::pki_types::PrivateKeyDer;
use time::{Duration, OffsetDateTime};
use x509_parser::extensions::ParsedExtension;
use zeroize::Zeroizing;

use crate::key::{CertificateSigner, PublicKey};
use crate::request::profile;
use crate::{
    Certificate, Error, Identity, KeyKind, Pem, Role, SigningRequest, Trust, der, formats, is_uri, key,
    key_id, now_unix_s,
};

pub const DEFAULT_VALID_DAYS: u32 = 825;
const CA_VALID_DAYS: u32 = 7300;

pub struct Authority {
    pem: Pem,
    /// One in a token is not reached until it has something to sign.
    key: OnceLock<CertificateSigner>,
    /// Our own certificate, then any above it.
    chain: Vec<Certificate>,
    trust: Trust,
    valid_days: u32,
}

impl Authority {
    /// A new root CA.
    pub fn create(network_name: &str) -> Result<Self, Error> {
        Self::create_with(network_name, KeyKind::P256.generate()?)
    }

    /// The same, for this key.
    pub fn create_with(network_name: &str, text: Zeroizing<String>) -> Result<Self, Error> {
        let key = CertificateSigner::new(&*key::load(&text)?)?;
        let mut params = CertificateParams::default();
        (params.not_before, params.not_after) = dates(CA_VALID_DAYS)?;
        // Two CAs trusted side by side, as during a change of CA, need different subjects.
        let tag = &key_id(&text)?[..8];
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::OrganizationName, network_name);
        params.distinguished_name.push(DnType::CommonName, format!("Keybraid CA {tag}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let der = der::with_signature(params.self_signed(&key.public)?.der(), |body| key.sign(body))?;
        Self::from_pem(Pem { cert: formats::encode("CERTIFICATE", &der), key: text })
    }

    /// An existing root or intermediate CA, ours or the customer's.
    pub fn load(cert: &Path, key: &Path) -> Result<Self, Error> {
        Self::read(cert, key, Self::from_pem)
    }

    /// The same, from files that hold its [`pem`](Self::pem). It needs no token, so a revocation waits for none.
    pub fn reopen(cert: &Path, key: &Path) -> Result<Self, Error> {
        Self::read(cert, key, |pem| match is_uri(&pem.key) {
            true => Self::with_chain(&Certificate::all_in(&pem.cert)?, pem),
            false => Self::from_pem(pem),
        })
    }

    fn read(cert: &Path, key: &Path, open: fn(Pem) -> Result<Self, Error>) -> Result<Self, Error> {
        let pem = Pem::read(cert, key)?;
        let pem = Pem {
            cert: crate::joined::whole(&pem.cert).map_err(|cause| Error::file(cert, cause))?.to_string(),
            ..pem
        };
        open(pem).map_err(|cause| Error::file(cert, format!("with {}: {cause}", key.display())))
    }

    /// Even one that has expired, so that its network can be moved to another. It issues nothing.
    pub fn from_pem(pem: Pem) -> Result<Self, Error> {
        Self::with_chain(&pem.chain_and_key()?.0, pem)
    }

    fn with_chain(all: &[Certificate], pem: Pem) -> Result<Self, Error> {
        let chain: Vec<_> = all[0].lineage(all).cloned().collect();
        if !chain[0].is_ca() {
            return Err(Error::invalid("the certificate is not a CA's"));
        }
        // Each file gets only its own part, since the certificates are handed round.
        let cert = chain.iter().map(Certificate::to_pem).collect();
        let trust = Trust::in_first_of(&chain, &pem.cert)?;
        let pem = Pem { cert, key: key_alone(&pem.key)? };
        Ok(Self { key: OnceLock::new(), pem, chain, trust, valid_days: DEFAULT_VALID_DAYS })
    }

    /// Sets how long the certificates issued from now on last. None outlasts the CA.
    pub fn valid_for_days(self, valid_days: u32) -> Self {
        Self { valid_days, ..self }
    }

    /// The CA's own certificate, any above it, and its key.
    pub fn pem(&self) -> &Pem {
        &self.pem
    }

    /// Its key, to derive secrets from. `None` if that is in a token.
    pub fn secret(&self) -> Option<&[u8]> {
        (!is_uri(&self.pem.key)).then(|| self.pem.key.as_bytes())
    }

    /// In this CA, and not in those above it.
    pub fn trust(&self) -> Result<Trust, Error> {
        Ok(self.trust.clone())
    }

    /// A certificate and a new P-256 key in PKCS#8. `hosts` are the DNS names and IP addresses at
    /// which a node or device is reached; other roles have none.
    pub fn issue(&self, role: Role, name: &str, hosts: &[&str]) -> Result<Pem, Error> {
        let key = KeyKind::P256.pair()?;
        Ok(Pem { cert: self.certify(profile(role, name, hosts)?, &key)?, key: key.serialize_pem().into() })
    }

    /// A certificate for a key that its holder keeps.
    pub fn sign(&self, request: &SigningRequest, hosts: &[&str]) -> Result<String, Error> {
        self.certify(profile(request.role, &request.name, hosts)?, &request.key)
    }

    /// Another certificate for the key of `old`.
    pub fn renew(&self, old: &Certificate, role: Role, name: &str, hosts: &[&str]) -> Result<String, Error> {
        self.certify(profile(role, name, hosts)?, &PublicKey::of(old)?)
    }

    fn signer(&self) -> Result<&CertificateSigner, Error> {
        if let Some(signer) = self.key.get() {
            return Ok(signer);
        }
        let signer = CertificateSigner::new(&*self.pem.chain_and_key()?.1)?;
        Ok(self.key.get_or_init(|| signer))
    }

    fn certify(&self, mut params: CertificateParams, key: &impl PublicKeyData) -> Result<String, Error> {
        self.chain.iter().try_for_each(|ca| ca.check_dates(now_unix_s()))?;
        let (not_before, not_after) = dates(self.valid_days)?;
        let ends = self.chain.iter().map(|ca| ca.not_after_unix_s);
        let ends = ends.filter_map(|unix_s| OffsetDateTime::from_unix_timestamp(unix_s).ok());
        (params.not_before, params.not_after) = (not_before, ends.fold(not_after, Ord::min));
        params.is_ca = IsCa::ExplicitNoCa;
        // rcgen would derive it from the key, which may be certified twice.
        let mut serial = [0; 16];
        aws_lc_rs::rand::fill(&mut serial).map_err(Error::invalid)?;
        params.serial_number = Some(SerialNumber::from_slice(&serial));

        let own = self.chain[0].parsed();
        let mut issuer = CertificateParams::default();
        for extension in own.extensions() {
            if let ParsedExtension::SubjectKeyIdentifier(id) = extension.parsed_extension() {
                issuer.key_identifier_method = KeyIdMethod::PreSpecified(id.0.into());
                params.use_authority_key_identifier_extension = true;
            }
        }
        let signer = self.signer()?;
        // rcgen cannot write a name that has one kind of part twice, as in DC=org,DC=bank.
        let draft = params.signed_by(key, &Issuer::new(issuer, &signer.public))?;
        let der = der::with_issuer(draft.der(), &self.chain[0].subject, |body| signer.sign(body))?;

        let between = self.chain.iter().filter(|ca| !ca.is_root()).cloned();
        let issued =
            Identity::from_chain([Certificate::from_der(&der)?].into_iter().chain(between).collect())?;
        // The CA may be barred from some names or uses.
        self.trust.check(&issued)?;
        Ok(issued.to_pem())
    }
}

fn key_alone(text: &str) -> Result<Zeroizing<String>, Error> {
    if is_uri(text) {
        return Ok(text.to_owned().into());
    }
    let key = formats::private_key(text)?;
    let label = match key {
        PrivateKeyDer::Pkcs1(_) => "RSA PRIVATE KEY",
        PrivateKeyDer::Sec1(_) => "EC PRIVATE KEY",
        _ => "PRIVATE KEY",
    };
    Ok(formats::encode(label, key.secret_der()).into())
}

fn dates(valid_days: u32) -> Result<(OffsetDateTime, OffsetDateTime), Error> {
    let now = OffsetDateTime::now_utc();
    let not_after = now
        .checked_add(Duration::days(valid_days.into()))
        .ok_or_else(|| Error::invalid(format!("a lifetime of {valid_days} days is too long")))?;
    // A machine whose clock is a little behind must accept a certificate issued just now.
    Ok((now - Duration::days(1), not_after))
}
