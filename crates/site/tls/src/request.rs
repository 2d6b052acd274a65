//! Keys that their holders make for themselves, and the requests that ask a CA to certify them.

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    CertificateParams, DistinguishedName, DnType, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
    PKCS_ML_DSA_65, PKCS_RSA_SHA256, RsaKeySize,
};
use rustls::pki_types::CertificateSigningRequestDer;
use rustls::pki_types::pem::PemObject;
use x509_parser::prelude::{FromDer, X509CertificationRequest};
use zeroize::Zeroizing;

use crate::config::API_CRYPTO;
use crate::identity::{common_name, marked_role};
use crate::key::{self, CertificateSigner, PublicKey};
use crate::{Error, Role, der, formats, pkcs11};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyKind {
    /// The kind that every known ETSI 014 client accepts.
    #[default]
    P256,
    Rsa3072,
    MlDsa65,
}

impl KeyKind {
    /// A new private key, in PKCS#8 PEM.
    pub fn generate(self) -> Result<Zeroizing<String>, Error> {
        Ok(self.pair()?.serialize_pem().into())
    }

    /// Makes a key that cannot leave its token, unless the URI names one already.
    pub fn generate_in(self, uri: &str) -> Result<(), Error> {
        pkcs11::generate(uri, self)
    }

    pub(crate) fn pair(self) -> Result<KeyPair, Error> {
        Ok(match self {
            Self::P256 => KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256),
            Self::Rsa3072 => KeyPair::generate_rsa_for(&PKCS_RSA_SHA256, RsaKeySize::_3072),
            Self::MlDsa65 => KeyPair::generate_for(&PKCS_ML_DSA_65),
        }?)
    }
}

/// A PKCS#10 request whose signature has been checked.
#[derive(Debug)]
pub struct SigningRequest {
    pub role: Role,
    pub name: String,
    pub(crate) key: PublicKey,
}

impl SigningRequest {
    /// A request, in PEM, for all that a certificate of this role needs.
    pub fn write(key: &str, role: Role, name: &str, hosts: &[&str]) -> Result<String, Error> {
        let key = CertificateSigner::new(&*key::load(key)?)?;
        let draft = profile(role, name, hosts)?.serialize_request(&key.public)?;
        Ok(formats::encode("CERTIFICATE REQUEST", &der::with_signature(draft.der(), |body| key.sign(body))?))
    }

    /// Takes only the key, name and role. Whatever else it asks for is not the asker's to choose.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        // Windows and Java write the older label.
        let pem = pem.replace("NEW CERTIFICATE REQUEST", "CERTIFICATE REQUEST");
        let der = CertificateSigningRequestDer::from_pem_slice(pem.as_bytes())
            .map_err(|_| Error::invalid("no PEM signing request found"))?;
        let (_, request) = X509CertificationRequest::from_der(&der)
            .map_err(|cause| Error::invalid(format!("the signing request is damaged: {cause}")))?;
        let (asked, signature) = (&request.certification_request_info, &request.signature_value.data);
        let key = &asked.subject_pki.subject_public_key.data;
        let mut algorithms = API_CRYPTO.signature_verification_algorithms.all.iter();
        if !algorithms.any(|algorithm| algorithm.verify_signature(key, asked.raw, signature).is_ok()) {
            return Err(Error::invalid("the request's signature is wrong, or its key or hash is too weak"));
        }
        let name =
            common_name(&asked.subject)?.ok_or_else(|| Error::invalid("the request has no common name"))?;
        let key = PublicKey::from_der(asked.subject_pki.raw)?;
        Ok(Self { role: marked_role(&asked.subject)?, name: name.into(), key })
    }
}

/// What a certificate says of its holder. `hosts` are the DNS names and IP addresses at which a
/// node or device is reached.
pub(crate) fn profile(role: Role, name: &str, hosts: &[&str]) -> Result<CertificateParams, Error> {
    if name.is_empty() {
        return Err(Error::invalid("a certificate needs a name"));
    }
    // A client may dial a name in any case, and with a final dot. A certificate must have it without.
    let plain = |host: &&str| host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase();
    let mut params = CertificateParams::new(Vec::from_iter(hosts.iter().map(plain)))?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::OrganizationalUnitName, role.mark());
    params.distinguished_name.push(DnType::CommonName, name);
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = match role {
        Role::Application | Role::Operator | Role::Auditor => vec![ClientAuth],
        Role::Node => vec![ServerAuth, ClientAuth],
        Role::Device => vec![ServerAuth],
    };
    Ok(params)
}
