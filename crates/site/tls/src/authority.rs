//! The certificate authority.

use std::path::Path;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, PublicKeyData,
};
use time::{Duration, OffsetDateTime};

use crate::files::certificates;
use crate::{Error, Pem, Role, Trust};

pub const DEFAULT_VALID_DAYS: u32 = 825;
const CA_VALID_DAYS: u32 = 7300;

/// Issues P-256 certificates, the kind that every known ETSI 014 client accepts.
pub struct Authority {
    pem: Pem,
    issuer: Issuer<'static, KeyPair>,
    /// What follows each issued certificate: our own chain, unless we are a root.
    chain: String,
    valid_days: u32,
}

impl Authority {
    /// A new root CA.
    pub fn create(network_name: &str) -> Result<Self, Error> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let mut params = params(&[], CA_VALID_DAYS)?;
        // Two CAs trusted side by side, as during a change of CA, need different subjects.
        let tag = hex::encode(&key.der_bytes()[1..5]);
        params.distinguished_name.push(DnType::OrganizationName, network_name);
        params.distinguished_name.push(DnType::CommonName, format!("Keybraid CA {tag}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Self::from_pem(Pem { cert: params.self_signed(&key)?.pem(), key: key.serialize_pem().into() })
    }

    /// An existing root or intermediate CA, ours or the customer's.
    pub fn load(cert: &Path, key: &Path) -> Result<Self, Error> {
        Self::from_pem(Pem::read(cert, key)?).map_err(|cause| Error::file(cert, cause))
    }

    pub fn from_pem(pem: Pem) -> Result<Self, Error> {
        let der = certificates(&pem.cert)?.swap_remove(0);
        let (_, certificate) = x509_parser::parse_x509_certificate(&der).map_err(Error::invalid)?;
        let key = KeyPair::from_pem(&pem.key)?;
        if !certificate.is_ca() {
            return Err(Error::invalid("the certificate is not a CA's"));
        }
        if key.der_bytes() != &*certificate.public_key().subject_public_key.data {
            return Err(Error::invalid("the private key does not belong to the certificate"));
        }
        let is_root = certificate.subject() == certificate.issuer();
        let chain = if is_root { String::new() } else { pem.cert.clone() };
        Ok(Self { issuer: Issuer::from_ca_cert_der(&der, key)?, pem, chain, valid_days: DEFAULT_VALID_DAYS })
    }

    /// Sets how long the certificates issued from now on last.
    pub fn valid_for_days(self, valid_days: u32) -> Self {
        Self { valid_days, ..self }
    }

    /// The CA's own certificate and key.
    pub fn pem(&self) -> &Pem {
        &self.pem
    }

    pub fn trust(&self) -> Result<Trust, Error> {
        Trust::from_pem(&self.pem.cert)
    }

    /// A certificate and a new PKCS#8 key. `hosts` are the DNS names and IP addresses at which a
    /// node or device is reached; applications and operators have none.
    pub fn issue(&self, role: Role, name: &str, hosts: &[&str]) -> Result<Pem, Error> {
        if name.is_empty() {
            return Err(Error::invalid("a certificate needs a name"));
        }
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let mut params = params(hosts, self.valid_days)?;
        params.distinguished_name.push(DnType::OrganizationalUnitName, role.mark());
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = match role {
            Role::Application | Role::Operator => vec![ClientAuth],
            Role::Node => vec![ServerAuth, ClientAuth],
            Role::Device => vec![ServerAuth],
        };
        let cert = params.signed_by(&key, &self.issuer)?.pem() + &self.chain;
        Ok(Pem { cert, key: key.serialize_pem().into() })
    }
}

fn params(hosts: &[&str], valid_days: u32) -> Result<CertificateParams, Error> {
    let mut params = CertificateParams::new(hosts.iter().map(ToString::to_string).collect::<Vec<_>>())?;
    let now = OffsetDateTime::now_utc();
    params.distinguished_name = DistinguishedName::new();
    // A machine whose clock is a little behind must accept a certificate issued just now.
    params.not_before = now - Duration::days(1);
    params.not_after = now
        .checked_add(Duration::days(valid_days.into()))
        .ok_or_else(|| Error::invalid(format!("a lifetime of {valid_days} days is too long")))?;
    Ok(params)
}
