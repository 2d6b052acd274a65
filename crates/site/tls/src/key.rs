//! The one loader of private keys. A key's text is PEM, or the URI of a key in a [token](crate::pkcs11).

use std::path::Path;
use std::sync::Arc;

use rcgen::{PublicKeyData, SignatureAlgorithm};
use rustls::SignatureScheme as Scheme;
use rustls::sign::{Signer, SigningKey};
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};
use zeroize::Zeroizing;

use crate::certificate::sha256_hex;
use crate::{Certificate, Error, config, formats, pkcs11, read_pem};

/// How each kind of key signs a certificate or a request for one.
static WAYS: [(Scheme, &SignatureAlgorithm); 8] = [
    (Scheme::ECDSA_NISTP256_SHA256, &rcgen::PKCS_ECDSA_P256_SHA256),
    (Scheme::ECDSA_NISTP384_SHA384, &rcgen::PKCS_ECDSA_P384_SHA384),
    (Scheme::ECDSA_NISTP521_SHA512, &rcgen::PKCS_ECDSA_P521_SHA512),
    (Scheme::ED25519, &rcgen::PKCS_ED25519),
    (Scheme::RSA_PKCS1_SHA256, &rcgen::PKCS_RSA_SHA256),
    (Scheme::ML_DSA_44, &rcgen::PKCS_ML_DSA_44),
    (Scheme::ML_DSA_65, &rcgen::PKCS_ML_DSA_65),
    (Scheme::ML_DSA_87, &rcgen::PKCS_ML_DSA_87),
];

/// The text of the key that a user has named, by its file or its URI.
pub fn read_key(name: &Path) -> Result<Zeroizing<String>, Error> {
    let Some(uri) = pkcs11::uri_in(name) else { return read_pem(name) };
    pkcs11::refuse_pin(uri).map(|()| format!("{}\n", uri.trim()).into())
}

/// The [`Certificate::key_id`] of any certificate for this private key.
pub fn key_id(key: &str) -> Result<String, Error> {
    id_of(&*load(key)?)
}

pub(crate) fn load(text: &str) -> Result<Arc<dyn SigningKey>, Error> {
    if pkcs11::is_uri(text) {
        return pkcs11::load(text);
    }
    let loaded = config::API_CRYPTO.key_provider.load_private_key(formats::private_key(text)?);
    loaded.map_err(formats::unusable_key)
}

pub(crate) fn id_of(key: &dyn SigningKey) -> Result<String, Error> {
    Ok(sha256_hex(&key.public_key().ok_or(()).map_err(formats::unusable_key)?))
}

/// Without rustls's wording, since nothing about it is unexpected.
pub(crate) fn sign(signer: &dyn Signer, message: &[u8]) -> Result<Vec<u8>, Error> {
    signer.sign(message).map_err(|cause| match cause {
        rustls::Error::General(cause) => Error::Token(cause),
        other => other.into(),
    })
}

/// A key that a certificate can be made for.
#[derive(Debug)]
pub(crate) struct PublicKey {
    algorithm: &'static SignatureAlgorithm,
    bits: Vec<u8>,
}

impl PublicKey {
    pub fn from_der(der: &[u8]) -> Result<Self, Error> {
        let bits = SubjectPublicKeyInfo::from_der(der).map_err(Error::invalid)?.1.subject_public_key.data;
        let mut readings = WAYS.iter().map(|&(_, algorithm)| Self { algorithm, bits: bits.to_vec() });
        let key = readings.find(|key| key.subject_public_key_info() == der);
        key.ok_or_else(|| Error::invalid("the key is not RSA, P-256, P-384, P-521, Ed25519 or ML-DSA"))
    }

    pub fn of(certificate: &Certificate) -> Result<Self, Error> {
        Self::from_der(certificate.parsed().public_key().raw)
    }
}

impl PublicKeyData for PublicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.bits
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.algorithm
    }
}

/// rcgen's errors hold no cause, so it only drafts, with this. [`CertificateSigner`] then signs the draft.
impl rcgen::SigningKey for PublicKey {
    fn sign(&self, _body: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(Vec::new())
    }
}

pub(crate) struct CertificateSigner {
    pub public: PublicKey,
    signer: Box<dyn Signer>,
}

impl CertificateSigner {
    pub fn new(key: &dyn SigningKey) -> Result<Self, Error> {
        let parts = key.choose_scheme(&WAYS.map(|(scheme, _)| scheme)).zip(key.public_key());
        let (signer, public) = parts.ok_or(()).map_err(formats::unusable_key)?;
        Ok(Self { public: PublicKey::from_der(&public)?, signer })
    }

    pub fn sign(&self, body: &[u8]) -> Result<Vec<u8>, Error> {
        sign(&*self.signer, body)
    }
}
