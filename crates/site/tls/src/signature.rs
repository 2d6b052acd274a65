//! Signing documents with the key that a party also uses for TLS.

use rustls::SignatureScheme;
use serde::{Deserialize, Serialize};

use crate::config::API_CRYPTO;
use crate::{Certificate, Credentials, Error, Identity, key};

const SCHEMES: [SignatureScheme; 8] = [
    SignatureScheme::ECDSA_NISTP256_SHA256,
    SignatureScheme::ECDSA_NISTP384_SHA384,
    SignatureScheme::ECDSA_NISTP521_SHA512,
    SignatureScheme::ED25519,
    SignatureScheme::RSA_PSS_SHA256,
    SignatureScheme::ML_DSA_44,
    SignatureScheme::ML_DSA_65,
    SignatureScheme::ML_DSA_87,
];

/// Anyone can turn an ECDSA signature into a second valid one, so never name a document by it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// The signer's certificate and the CAs above it, in PEM.
    pub certificate: String,
    /// Its number in TLS.
    pub scheme: u16,
    pub hex: String,
}

impl Credentials {
    /// `purpose` names the kind of document, so that one kind cannot pass for another.
    pub fn sign(&self, purpose: &str, document: &[u8]) -> Result<Signature, Error> {
        let signer = self.certified.key.choose_scheme(&SCHEMES);
        let signer = signer.ok_or_else(|| Error::invalid("this kind of key cannot sign documents"))?;
        let hex = hex::encode(key::sign(&*signer, &framed(purpose, document))?);
        Ok(Signature { certificate: self.identity.to_pem(), scheme: signer.scheme().into(), hex })
    }
}

impl Signature {
    /// Returns who signed. The caller must check that identity against a [`Trust`](crate::Trust).
    pub fn verify(&self, purpose: &str, document: &[u8]) -> Result<Identity, Error> {
        Certificate::shown(Certificate::each_in(&self.certificate))?;
        let signer = Identity::from_pem(&self.certificate)?;
        let certificate = webpki::EndEntityCert::try_from(&signer.chain[0].der).map_err(Error::invalid)?;
        let (signed, signature) =
            (framed(purpose, document), hex::decode(&self.hex).map_err(Error::invalid)?);
        let known = API_CRYPTO.signature_verification_algorithms.mapping.iter();
        let mut named =
            known.filter(|(scheme, _)| SCHEMES.contains(scheme) && u16::from(*scheme) == self.scheme);
        let is_valid =
            named.any(|(_, ways)| certificate.verify_signature(ways[0], &signed, &signature).is_ok());
        if is_valid { Ok(signer) } else { Err(Error::invalid("the signature does not match")) }
    }
}

/// Framed as in RFC 8446, section 4.4.3, so that no handshake's signature can serve as a document's.
fn framed(purpose: &str, document: &[u8]) -> Vec<u8> {
    [&[b' '; 64], b"Keybraid ".as_slice(), purpose.as_bytes(), &[0], document].concat()
}
