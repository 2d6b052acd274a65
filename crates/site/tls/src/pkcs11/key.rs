//! A private key that signs inside its token.

use std::sync::{Arc, Mutex};

use aws_lc_rs::digest::{self, SHA256, SHA384, SHA512};
use cryptoki::error::{Error as Failure, RvError};
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::mechanism::rsa::{PkcsMgfType, PkcsPssParams};
use cryptoki::mechanism::{Mechanism, MechanismType};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use rustls::pki_types::{AlgorithmIdentifier, SubjectPublicKeyInfoDer, alg_id};
use rustls::sign::{Signer, SigningKey, public_key_to_spki};
use rustls::{SignatureAlgorithm, SignatureScheme as Scheme};
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};

use super::token::{Fault, InUse, SLOW, Session, VERY_SLOW, call, call_in_turn, lock};
use super::uri::Uri;
use crate::config::API_CRYPTO;
use crate::{Certificate, Error, KeyKind, der};

/// Each kind of public key, and how it signs.
static KINDS: [(AlgorithmIdentifier, &[Scheme]); 5] = [
    (alg_id::ECDSA_P256, &[Scheme::ECDSA_NISTP256_SHA256]),
    (alg_id::ECDSA_P384, &[Scheme::ECDSA_NISTP384_SHA384]),
    (alg_id::ECDSA_P521, &[Scheme::ECDSA_NISTP521_SHA512]),
    (alg_id::ED25519, &[Scheme::ED25519]),
    (alg_id::RSA_ENCRYPTION, &[Scheme::RSA_PSS_SHA256, Scheme::RSA_PKCS1_SHA256]),
];
/// An elliptic curve's identifier begins with the same for all, in this many bytes. Tokens have only the rest.
const BEFORE_CURVE: usize = 9;
/// What PKCS#1 v1.5 puts before a SHA-256 digest (RFC 8017, section 9.2).
const DIGEST_INFO: &[u8] = b"\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20";

/// So a configuration can be read again, and a revocation put in force, while the token is away.
static LOADED: Mutex<Vec<Arc<Key>>> = Mutex::new(Vec::new());

#[derive(Debug)]
struct Key {
    uri: Uri,
    public: SubjectPublicKeyInfoDer<'static>,
    /// The same, without its algorithm.
    bits: Vec<u8>,
    /// Those that the token allows it. There is at least one.
    schemes: Vec<Scheme>,
}

pub(crate) fn load(uri: &str) -> Result<Arc<dyn SigningKey>, Error> {
    let (uri, in_use) = (Uri::parse(uri)?, InUse::new());
    let known = lock(&LOADED).iter().find(|key| key.uri == uri).cloned();
    let key = match known {
        Some(key) => key,
        None => {
            let key = Arc::new(call(&uri, SLOW, Key::read)?);
            lock(&LOADED).push(key.clone());
            key
        }
    };
    Ok(Arc::new(InToken { scheme: key.schemes[0], key, in_use }))
}

/// Whether this process has used that key.
pub fn is_loaded(uri: &str) -> bool {
    Uri::parse(uri).is_ok_and(|uri| lock(&LOADED).iter().any(|key| key.uri == uri))
}

pub(super) fn is_any_loaded() -> bool {
    !lock(&LOADED).is_empty()
}

/// Has the next [`load`] find another key, if the token now has one under that name.
pub(crate) fn reload(uri: &str) -> Result<(), Error> {
    let fresh = Arc::new(call(&Uri::parse(uri)?, SLOW, Key::read)?);
    lock(&LOADED).iter_mut().filter(|key| key.uri == fresh.uri).for_each(|key| *key = fresh.clone());
    Ok(())
}

/// Makes a key that cannot leave the token, unless there is one of that name.
pub(crate) fn generate(uri: &str, kind: KeyKind) -> Result<(), Error> {
    call(&Uri::parse(uri)?, VERY_SLOW, move |session, uri| {
        if session.find(uri, ObjectClass::PRIVATE_KEY)?.is_some() {
            return Ok(());
        }
        let (mechanism, mut public) = match kind {
            KeyKind::P256 => (
                Mechanism::EccKeyPairGen,
                vec![Attribute::EcParams(alg_id::ECDSA_P256[BEFORE_CURVE..].into())],
            ),
            KeyKind::Rsa3072 => (
                Mechanism::RsaPkcsKeyPairGen,
                vec![Attribute::ModulusBits(3072.into()), Attribute::PublicExponent(vec![1, 0, 1])],
            ),
            KeyKind::MlDsa65 => return Err(Fault::Final("an ML-DSA key can only be in a file".into())),
        };
        // Other tools pair the two halves by their ID.
        let mut id = vec![0; 16];
        aws_lc_rs::rand::fill(&mut id).expect("the system has a source of randomness");
        let named = Uri { id: uri.id.clone().or(Some(id)), ..uri.clone() };
        public.extend(named.template(ObjectClass::PUBLIC_KEY));
        public.extend([Attribute::Token(true), Attribute::Private(false), Attribute::Verify(true)]);
        let mut private = named.template(ObjectClass::PRIVATE_KEY);
        private.extend(kept_inside());
        private.extend([Attribute::Sign(true), Attribute::Decrypt(false), Attribute::Unwrap(false)]);
        let (public, private) = session.inner.generate_key_pair(&mechanism, &public, &private)?;
        // A token allows two keys of one name, and then neither could be used.
        if session.inner.find_objects(&uri.template(ObjectClass::PRIVATE_KEY))?.len() > 1 {
            [private, public].into_iter().try_for_each(|half| session.inner.destroy_object(half))?;
            return Err(Fault::Final("another command has just made a key of this name. Try again".into()));
        }
        Ok(())
    })
}

pub(super) fn kept_inside() -> [Attribute; 4] {
    [
        Attribute::Token(true),
        Attribute::Private(true),
        Attribute::Sensitive(true),
        Attribute::Extractable(false),
    ]
}

impl Key {
    fn read(session: &mut Session, uri: &Uri) -> Result<Self, Fault> {
        let private = session.require_private(uri)?;
        let public = public_half(session, uri, private)?;
        let unusable =
            || Fault::Final("it must be RSA of 2,048 to 8,192 bits, P-256, P-384, P-521 or Ed25519".into());
        let (_, parsed) = SubjectPublicKeyInfo::from_der(&public).map_err(|_| unusable())?;
        let bits = parsed.subject_public_key.data.to_vec();
        let kind =
            KINDS.iter().find(|(id, _)| public_key_to_spki(id, &bits) == public).ok_or_else(unusable)?;
        if let [Attribute::AlwaysAuthenticate(true)] =
            attributes(session, private, &[AttributeType::AlwaysAuthenticate]).unwrap_or_default()[..]
        {
            return Err(Fault::Final(
                "it asks for a PIN with each signature. Use a key without CKA_ALWAYS_AUTHENTICATE, such as the one \
                 in a smart card's authentication slot"
                    .into(),
            ));
        }
        let mut key = Self { uri: uri.clone(), public, bits, schemes: Vec::new() };
        const TRIAL: &[u8] = b"Keybraid trial";
        for &scheme in kind.1 {
            match sign(session, private, scheme, TRIAL) {
                Err(cause) if is_not_allowed(&cause) => continue,
                signature => key.verify(scheme, TRIAL, &signature?)?,
            }
            key.schemes.push(scheme);
        }
        if key.schemes.is_empty() {
            let needs =
                "it must allow CKM_ECDSA, CKM_EDDSA, or CKM_RSA_PKCS_PSS or CKM_RSA_PKCS with SHA-256";
            return Err(Fault::Final(needs.into()));
        }
        Ok(key)
    }

    /// That the private key which signed is the other half.
    fn verify(&self, scheme: Scheme, message: &[u8], signature: &[u8]) -> Result<(), Fault> {
        let mut known = API_CRYPTO.signature_verification_algorithms.mapping.iter();
        let (_, ways) = known.find(|(known, _)| *known == scheme).expect("rustls has each of these");
        ways[0].verify_signature(&self.bits, message, signature).map_err(|_| {
            Fault::Final("it does not match its public key, or is RSA of under 2,048 bits".into())
        })
    }
}

fn is_not_allowed(failure: &Failure) -> bool {
    matches!(failure, Failure::Pkcs11(RvError::MechanismInvalid | RvError::MechanismParamInvalid, _))
}

fn attributes(
    session: &Session,
    object: ObjectHandle,
    types: &[AttributeType],
) -> Result<Vec<Attribute>, Fault> {
    Ok(session.inner.get_attributes(object, types)?)
}

/// From the object with the private key's ID: a public key, or as Java leaves it, a certificate.
fn public_half(
    session: &Session,
    uri: &Uri,
    private: ObjectHandle,
) -> Result<SubjectPublicKeyInfoDer<'static>, Fault> {
    use {Attribute as Is, AttributeType as Its};
    let twin = match &attributes(session, private, &[Its::KeyType, Its::Id])?[..] {
        [Is::KeyType(KeyType::RSA), ..] => {
            if let [Is::Modulus(n), Is::PublicExponent(e)] =
                &attributes(session, private, &[Its::Modulus, Its::PublicExponent])?[..]
            {
                return Ok(public_key_to_spki(&alg_id::RSA_ENCRYPTION, der::integers([n, e])));
            }
            uri.clone()
        }
        [_, Is::Id(id)] if !id.is_empty() => Uri { id: Some(id.clone()), label: None, ..uri.clone() },
        _ => uri.clone(),
    };
    // Two keys may have been given one ID.
    let find = |class| match session.find(&twin, class) {
        Err(Fault::Final(_)) => session.find(uri, class),
        found => found,
    };
    if let Some(public) = find(ObjectClass::PUBLIC_KEY)?
        && let [Is::KeyType(kind), Is::EcParams(curve), Is::EcPoint(point)] =
            &attributes(session, public, &[Its::KeyType, Its::EcParams, Its::EcPoint])?[..]
    {
        // The standard wraps the point in an octet string, and some tokens do not.
        let is_bare = [32, 65, 97, 133].contains(&point.len());
        let unwrapped = yasna::parse_der(point, |reader| reader.read_bytes()).ok().filter(|_| !is_bare);
        let id = match *kind {
            KeyType::EC_EDWARDS => alg_id::ED25519.to_vec(),
            _ => [&alg_id::ECDSA_P256[..BEFORE_CURVE], curve].concat(),
        };
        return Ok(der::key_info(&id, unwrapped.as_ref().unwrap_or(point)).into());
    }
    if let Some(certificate) = find(ObjectClass::CERTIFICATE)?
        && let [Is::Value(value)] = &attributes(session, certificate, &[Its::Value])?[..]
        && let Ok(certificate) = Certificate::from_der(value)
    {
        return Ok(certificate.parsed().public_key().raw.to_vec().into());
    }
    Err(Fault::Final("the token has no public key or certificate with its ID. Import either".into()))
}

fn sign(session: &Session, key: ObjectHandle, scheme: Scheme, message: &[u8]) -> Result<Vec<u8>, Failure> {
    // Every token has plain ECDSA, and not all have it with a hash.
    let ecdsa = |hash| {
        let both = session.inner.sign(&Mechanism::Ecdsa, key, digest::digest(hash, message).as_ref())?;
        Ok(der::integers(both.split_at(both.len() / 2).into()))
    };
    // An RSA key may allow only the mechanism that hashes, or only the one that does not.
    let rsa = |hashing, plain, prefix: &[u8]| match session.inner.sign(hashing, key, message) {
        Err(cause) if is_not_allowed(&cause) => {
            session.inner.sign(plain, key, &[prefix, digest::digest(&SHA256, message).as_ref()].concat())
        }
        outcome => outcome,
    };
    let pss =
        PkcsPssParams { hash_alg: MechanismType::SHA256, mgf: PkcsMgfType::MGF1_SHA256, s_len: 32.into() };
    match scheme {
        Scheme::ECDSA_NISTP256_SHA256 => ecdsa(&SHA256),
        Scheme::ECDSA_NISTP384_SHA384 => ecdsa(&SHA384),
        Scheme::ECDSA_NISTP521_SHA512 => ecdsa(&SHA512),
        Scheme::ED25519 => {
            session.inner.sign(&Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure)), key, message)
        }
        Scheme::RSA_PSS_SHA256 => rsa(&Mechanism::Sha256RsaPkcsPss(pss), &Mechanism::RsaPkcsPss(pss), &[]),
        _ => rsa(&Mechanism::Sha256RsaPkcs, &Mechanism::RsaPkcs, DIGEST_INFO),
    }
}

#[derive(Debug)]
struct InToken {
    key: Arc<Key>,
    scheme: Scheme,
    in_use: Arc<InUse>,
}

impl SigningKey for InToken {
    fn choose_scheme(&self, offered: &[Scheme]) -> Option<Box<dyn Signer>> {
        let scheme = *self.key.schemes.iter().find(|scheme| offered.contains(scheme))?;
        Some(Box::new(Self { key: self.key.clone(), scheme, in_use: self.in_use.clone() }))
    }

    fn public_key(&self) -> Option<SubjectPublicKeyInfoDer<'_>> {
        Some(self.key.public.clone())
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        match self.scheme {
            Scheme::RSA_PSS_SHA256 | Scheme::RSA_PKCS1_SHA256 => SignatureAlgorithm::RSA,
            Scheme::ED25519 => SignatureAlgorithm::ED25519,
            _ => SignatureAlgorithm::ECDSA,
        }
    }
}

impl Signer for InToken {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let (key, scheme, message) = (self.key.clone(), self.scheme, message.to_vec());
        let signed = call_in_turn(&self.key.uri, move |session, uri| {
            if let Some(&private) = session.found.get(uri) {
                return Ok(sign(session, private, scheme, &message)?);
            }
            let private = session.require_private(uri)?;
            let signature = sign(session, private, scheme, &message)?;
            key.verify(scheme, &message, &signature)?;
            session.found.insert(uri.clone(), private);
            Ok(signature)
        });
        signed.map_err(|cause| rustls::Error::General(cause.to_string()))
    }

    fn scheme(&self) -> Scheme {
        self.scheme
    }
}
