//! A secret file that only a token can open. It has three lines:
//!
//! 1. the URI of an AES key in the token;
//! 2. the file's own random key, encrypted with that;
//! 3. the secret, encrypted with the file's key.
//!
//! The last two are AES-256-GCM's nonce, ciphertext and tag, in hex. A process asks the token once for each file's key.
//! So it can read and rewrite the file while the token is away.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::aead::GcmParams;
use cryptoki::object::{Attribute, KeyType, ObjectClass};
use zeroize::Zeroizing;

use super::key::kept_inside;
use super::token::{Fault, QUICK, SLOW, VERY_SLOW, call, lock};
use super::uri::{Uri, is_uri};
use crate::Error;

const KEY_BYTES: usize = 32;
const TAG_BITS: u64 = 128;
const PURPOSE: &[u8] = b"Keybraid file key";

static OPENED: Mutex<Vec<Arc<Wrapper>>> = Mutex::new(Vec::new());

/// The first two lines of such a file, opened.
pub struct Wrapper {
    uri: String,
    wrapped_key: Vec<u8>,
    cipher: RandomizedNonceKey,
}

/// With the third line.
type Parts = (Arc<Wrapper>, Vec<u8>);

/// The file's secret, whether it is wrapped or not.
pub fn unwrapped(file: &[u8]) -> Result<Zeroizing<Vec<u8>>, Error> {
    let Some((wrapper, sealed)) = Wrapper::split(file)? else { return Ok(file.to_vec().into()) };
    let mut sealed = Zeroizing::new(sealed);
    let secret = sealed.split_first_chunk_mut().and_then(|(nonce, rest)| {
        wrapper.cipher.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), rest).ok()
    });
    Ok(secret.ok_or_else(damaged)?.to_vec().into())
}

impl Wrapper {
    /// It makes the token's key, unless there is one of that name. Two processes may each make one, so any of them will do.
    pub fn new(uri: &str) -> Result<Arc<Self>, Error> {
        let (mut key, mut nonce) = (Zeroizing::new([0; KEY_BYTES]), [0; NONCE_LEN]);
        aws_lc_rs::rand::fill(&mut *key).and(aws_lc_rs::rand::fill(&mut nonce)).map_err(Error::invalid)?;
        let wrapped_key = call(&Uri::parse(uri)?, VERY_SLOW, move |session, uri| {
            let mut template = uri.template(ObjectClass::SECRET_KEY);
            template.extend(kept_inside());
            template
                .extend([Attribute::KeyType(KeyType::AES), Attribute::ValueLen((KEY_BYTES as u64).into())]);
            template.extend([Attribute::Encrypt(true), Attribute::Decrypt(true)]);
            template.extend([Attribute::Wrap(false), Attribute::Unwrap(false)]);
            let outer = match session.inner.find_objects(&uri.template(ObjectClass::SECRET_KEY))?.first() {
                Some(found) => *found,
                None => session.inner.generate_key(&Mechanism::AesKeyGen, &template)?,
            };
            // Some tokens write their own in its place.
            let mut nonce = nonce;
            let text = session.inner.encrypt(&gcm(&mut nonce)?, outer, &*key)?;
            Ok([&nonce, &text[..]].concat())
        })?;
        // Nothing is wrapped until the token has shown that it can undo that.
        Self::open(uri.trim(), wrapped_key)
    }

    /// `None` if the file is not wrapped.
    pub fn of(file: &[u8]) -> Result<Option<Arc<Self>>, Error> {
        Ok(Self::split(file)?.map(|(wrapper, _)| wrapper))
    }

    pub fn uri(&self) -> &str {
        &self.uri
    }

    /// What a file is to hold.
    pub fn wrap(&self, secret: &[u8]) -> Result<String, Error> {
        let mut text = Zeroizing::new(secret.to_vec());
        let (nonce, tag) =
            self.cipher.seal_in_place_separate_tag(Aad::empty(), &mut text).map_err(Error::invalid)?;
        let sealed = [nonce.as_ref(), &text[..], tag.as_ref()].concat();
        Ok(format!("{}\n{}\n{}\n", self.uri, hex::encode(&self.wrapped_key), hex::encode(sealed)))
    }

    /// Fails if the token could not open the file now.
    pub fn probe(&self) -> Result<(), Error> {
        unwrap_key(&self.uri, self.wrapped_key.clone(), QUICK).map(drop)
    }

    fn split(file: &[u8]) -> Result<Option<Parts>, Error> {
        let Some(text) = str::from_utf8(file).ok().filter(|text| is_uri(text)) else { return Ok(None) };
        let lines = Vec::from_iter(text.trim_start_matches('\u{feff}').trim().lines().map(str::trim));
        let (uri, key, sealed) = match lines[..] {
            [uri, key, sealed] => (uri, hex::decode(key), hex::decode(sealed)),
            [_] => {
                return Err(Error::invalid(
                    "a URI alone is no secret. `keybraid storage-key --wrap` writes this file",
                ));
            }
            _ => return Err(damaged()),
        };
        let (key, sealed) = key.ok().zip(sealed.ok()).ok_or_else(damaged)?;
        Ok(Some((Self::open(uri, key)?, sealed)))
    }

    fn open(uri: &str, wrapped_key: Vec<u8>) -> Result<Arc<Self>, Error> {
        if let Some(known) = lock(&OPENED).iter().find(|it| it.uri == uri && it.wrapped_key == wrapped_key) {
            return Ok(known.clone());
        }
        let key = unwrap_key(uri, wrapped_key.clone(), SLOW)?;
        let cipher = RandomizedNonceKey::new(&AES_256_GCM, &key).map_err(|_| damaged())?;
        let opened = Arc::new(Self { uri: uri.into(), wrapped_key, cipher });
        lock(&OPENED).push(opened.clone());
        Ok(opened)
    }
}

fn unwrap_key(uri: &str, wrapped: Vec<u8>, limit: Duration) -> Result<Zeroizing<Vec<u8>>, Error> {
    let (&nonce, text) = wrapped.split_first_chunk::<NONCE_LEN>().ok_or_else(damaged)?;
    let text = text.to_vec();
    call(&Uri::parse(uri)?, limit, move |session, uri| {
        // Of several with its name, only the right one passes GCM's check.
        let mut fault = "the token has no such secret key".to_owned();
        for outer in session.inner.find_objects(&uri.template(ObjectClass::SECRET_KEY))? {
            match session.inner.decrypt(&gcm(&mut { nonce })?, outer, &text) {
                Ok(key) => return Ok(Zeroizing::new(key)),
                Err(failure) => {
                    fault = format!("{}. Another key may have wrapped this file", Fault::from(failure))
                }
            }
        }
        Err(Fault::Passing(fault))
    })
}

fn gcm(nonce: &mut [u8]) -> Result<Mechanism<'_>, Fault> {
    Ok(Mechanism::AesGcm(GcmParams::new(nonce, PURPOSE, TAG_BITS.into())?))
}

fn damaged() -> Error {
    Error::invalid("this wrapped file is damaged")
}
