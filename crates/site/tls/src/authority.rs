//! The certificate authority.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyIdMethod, KeyPair,
    KeyUsagePurpose, PublicKeyData, SerialNumber, SignatureAlgorithm, SigningKey,
};
use rustls::pki_types::PrivateKeyDer;
use time::{Duration, OffsetDateTime};
use x509_parser::extensions::ParsedExtension;

use crate::request::{key_pair, profile};
use crate::{
    Certificate, Error, Identity, KeyKind, Pem, Role, SigningRequest, Trust, der, formats, now_unix_s,
};

pub const DEFAULT_VALID_DAYS: u32 = 825;
const CA_VALID_DAYS: u32 = 7300;

pub struct Authority {
    pem: Pem,
    key: KeyPair,
    /// Our own certificate, then any above it.
    chain: Vec<Certificate>,
    trust: Trust,
    valid_days: u32,
}

impl Authority {
    /// A new root CA.
    pub fn create(network_name: &str) -> Result<Self, Error> {
        let key = KeyKind::P256.pair()?;
        let mut params = CertificateParams::default();
        (params.not_before, params.not_after) = dates(CA_VALID_DAYS)?;
        // Two CAs trusted side by side, as during a change of CA, need different subjects.
        let tag = hex::encode(&key.der_bytes()[1..5]);
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::OrganizationName, network_name);
        params.distinguished_name.push(DnType::CommonName, format!("Keybraid CA {tag}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Self::from_pem(Pem { cert: params.self_signed(&key)?.pem(), key: key.serialize_pem().into() })
    }

    /// An existing root or intermediate CA, ours or the customer's.
    pub fn load(cert: &Path, key: &Path) -> Result<Self, Error> {
        let pem = Pem::read(cert, key)?;
        let pem = Pem {
            cert: crate::joined::whole(&pem.cert).map_err(|cause| Error::file(cert, cause))?.to_string(),
            ..pem
        };
        Self::from_pem(pem).map_err(|cause| Error::file(cert, format!("with {}: {cause}", key.display())))
    }

    /// Even one that has expired, so that its network can be moved to another. It issues nothing.
    pub fn from_pem(pem: Pem) -> Result<Self, Error> {
        let (all, _) = pem.chain_and_key()?;
        let chain: Vec<_> = all[0].lineage(&all).cloned().collect();
        if !chain[0].is_ca() {
            return Err(Error::invalid("the certificate is not a CA's"));
        }
        let key = formats::private_key(&pem.key)?;
        let label = match key {
            PrivateKeyDer::Pkcs1(_) => "RSA PRIVATE KEY",
            PrivateKeyDer::Sec1(_) => "EC PRIVATE KEY",
            _ => "PRIVATE KEY",
        };
        // Each file gets only its own part, since the certificates are handed round.
        let cert = chain.iter().map(Certificate::to_pem).collect();
        let trust = Trust::in_first_of(&chain, &pem.cert)?;
        let pem = Pem { cert, key: formats::encode(label, key.secret_der()).into() };
        Ok(Self { key: key_pair(&pem.key)?, pem, chain, trust, valid_days: DEFAULT_VALID_DAYS })
    }

    /// Sets how long the certificates issued from now on last. None outlasts the CA.
    pub fn valid_for_days(self, valid_days: u32) -> Self {
        Self { valid_days, ..self }
    }

    /// The CA's own certificate, any above it, and its key.
    pub fn pem(&self) -> &Pem {
        &self.pem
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
        // rcgen cannot write a name that has one kind of part twice, as in DC=org,DC=bank.
        let draft = params.signed_by(key, &Issuer::new(issuer, Unsigned(&self.key)))?;
        let der = der::with_issuer(draft.der(), &self.chain[0].subject, |body| self.key.sign(body))?;

        let between = self.chain.iter().filter(|ca| !ca.is_root()).cloned();
        let issued =
            Identity::from_chain([Certificate::from_der(&der)?].into_iter().chain(between).collect())?;
        // The CA may be barred from some names or uses.
        self.trust.check(&issued)?;
        Ok(issued.to_pem())
    }
}

/// Stands in for the CA's key while a certificate is drafted.
struct Unsigned<'a>(&'a KeyPair);

impl PublicKeyData for Unsigned<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.0.der_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.0.algorithm()
    }
}

impl SigningKey for Unsigned<'_> {
    fn sign(&self, _body: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(Vec::new())
    }
}

fn dates(valid_days: u32) -> Result<(OffsetDateTime, OffsetDateTime), Error> {
    let now = OffsetDateTime::now_utc();
    let not_after = now
        .checked_add(Duration::days(valid_days.into()))
        .ok_or_else(|| Error::invalid(format!("a lifetime of {valid_days} days is too long")))?;
    // A machine whose clock is a little behind must accept a certificate issued just now.
    Ok((now - Duration::days(1), not_after))
}
