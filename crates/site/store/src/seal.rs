//! Encryption at rest. A sealed text is `MAGIC, length, salt, ciphertext, tag`.
//!
//! Each has an AES-256-GCM key of its own, the HMAC of its random salt. So no nonce can repeat,
//! however many texts are written and however often a disk is rolled back.

use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use keybraid_core::Secret;
use parking_lot::RwLock;

use crate::StoreError;

pub const MAGIC: &[u8; 8] = b"\xb7KBseal\x01";
const SALT_BYTES: usize = 24;
pub const HEADER_BYTES: usize = MAGIC.len() + size_of::<u32>() + SALT_BYTES;
pub const TAG_BYTES: usize = 16;
pub const NONCE: [u8; NONCE_LEN] = [0; NONCE_LEN];
const MIN_IDENTITY_BYTES: usize = 32;

/// An opened text. It is wiped as a secret is, which is many times quicker than a byte at a time.
pub struct Text(Secret);

impl std::ops::Deref for Text {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.expose()
    }
}

/// What a text is. It opens only as the same thing.
#[derive(Clone, Copy)]
pub enum Context {
    Commit,
    Summary,
    Pack,
    JournalHeader,
}

impl Context {
    fn aad(self) -> Aad<[u8; 1]> {
        Aad::from([self as u8])
    }
}

/// What is derived from a storage key. While that [changes](crate::key_change), there are two.
#[derive(Clone)]
pub struct Keys {
    current: hmac::Key,
    /// It seals nothing, but still opens.
    former: Option<hmac::Key>,
}

impl Keys {
    pub fn new(identity: &[u8]) -> Result<Self, StoreError> {
        if identity.len() < MIN_IDENTITY_BYTES {
            return Err(StoreError::ShortIdentity(identity.len()));
        }
        let root = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, identity), b"keybraid store at rest");
        Ok(Self { current: hmac::Key::new(hmac::HMAC_SHA256, root.as_ref()), former: None })
    }

    /// Each way in which a folder may be sealed, if it is to go from `identity` to `next`. A new one takes the first.
    pub fn candidates(identity: &[u8], next: Option<&[u8]>) -> Result<Vec<Self>, StoreError> {
        let old = Self::new(identity)?;
        let Some(new) = next.map(Self::new).transpose()? else { return Ok(vec![old]) };
        let both = Self { former: Some(old.current.clone()), ..new.clone() };
        Ok(vec![old, both, new])
    }

    /// `None` if that is the only key already.
    pub fn changing_to(&self, identity: &[u8], dir: &Path) -> Result<Option<Self>, StoreError> {
        let new = Self::new(identity)?;
        match (new.fingerprints() == self.without_former().fingerprints(), &self.former) {
            (true, former) => Ok(former.is_some().then(|| self.clone())),
            (false, None) => Ok(Some(Self { former: Some(self.current.clone()), ..new })),
            (false, Some(_)) => Err(StoreError::Changing(dir.into())),
        }
    }

    pub fn without_former(&self) -> Self {
        Self { former: None, ..self.clone() }
    }

    /// Names the keys without revealing anything that opens a text.
    pub fn fingerprints(&self) -> Vec<u8> {
        self.all().flat_map(|key| hmac::sign(key, b"fingerprint").as_ref().to_vec()).collect()
    }

    fn all(&self) -> impl Iterator<Item = &hmac::Key> {
        [&self.current].into_iter().chain(&self.former)
    }
}

/// Its clones share their keys.
#[derive(Clone)]
pub struct Sealer(Arc<RwLock<Keys>>);

impl Sealer {
    pub fn new(identity: &[u8]) -> Result<Self, StoreError> {
        Keys::new(identity).map(Self::of)
    }

    pub fn of(keys: Keys) -> Self {
        Self(Arc::new(RwLock::new(keys)))
    }

    pub fn keys(&self) -> Keys {
        self.0.read().clone()
    }

    pub fn set(&self, keys: Keys) {
        *self.0.write() = keys;
    }

    /// Vouches for a value that is stored in the clear.
    pub fn tag(&self, value: &impl serde::Serialize) -> [u8; TAG_BYTES] {
        tag_under(&self.0.read().current, value)
    }

    pub fn vouches(&self, tag: [u8; TAG_BYTES], value: &impl serde::Serialize) -> bool {
        self.0.read().all().any(|key| tag_under(key, value) == tag)
    }

    pub fn text_key(&self, header: &[u8]) -> hmac::Tag {
        hmac::sign(&self.0.read().current, header)
    }

    /// Serialises and encrypts in one buffer, so no plain copy is left.
    pub fn seal(&self, context: Context, value: &impl serde::Serialize) -> Vec<u8> {
        let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
        let write = |text: &mut [u8]| _ = postcard::to_slice(value, text).expect("the text was sized to fit");
        self.seal_text(context, length.expect("plain data serialises"), write)
    }

    /// The same text, under the current key.
    pub fn reseal(&self, context: Context, bytes: &[u8]) -> Option<Vec<u8>> {
        let plain = self.open(context, bytes)?;
        Some(self.seal_text(context, plain.len(), |text| text.copy_from_slice(&plain)))
    }

    fn seal_text(&self, context: Context, length: usize, write: impl FnOnce(&mut [u8])) -> Vec<u8> {
        let stated = u32::try_from(length).expect("a batch is under 4 GiB");
        let mut sealed = Vec::with_capacity(HEADER_BYTES + length + TAG_BYTES);
        sealed.extend(MAGIC);
        sealed.extend(stated.to_le_bytes());
        sealed.extend(rand::random::<[u8; SALT_BYTES]>());
        sealed.resize(HEADER_BYTES + length, 0);
        let (header, text) = sealed.split_at_mut(HEADER_BYTES);
        write(text);
        let nonce = Nonce::assume_unique_for_key(NONCE);
        let tag = cipher(&self.text_key(header)).seal_in_place_separate_tag(nonce, context.aad(), text);
        sealed.extend(tag.expect("the text is within AES-GCM's limit").as_ref());
        sealed
    }

    /// Decrypts the text at the start of `bytes`, unless it is incomplete or altered.
    pub fn open(&self, context: Context, bytes: &[u8]) -> Option<Text> {
        let (header, length, rest) = split_header(bytes)?;
        let (ciphertext, tag) = rest.get(..length.checked_add(TAG_BYTES)?)?.split_at(length);
        let mut text = Text(Secret::zeroed(length));
        let opens = |key| {
            let (nonce, cipher) = (Nonce::assume_unique_for_key(NONCE), cipher(&hmac::sign(key, header)));
            cipher.open_separate_gather(nonce, context.aad(), ciphertext, tag, text.0.expose_mut()).is_ok()
        };
        self.0.read().all().any(opens).then_some(text)
    }
}

fn cipher(text_key: &hmac::Tag) -> LessSafeKey {
    let key = UnboundKey::new(&AES_256_GCM, text_key.as_ref());
    LessSafeKey::new(key.expect("an HMAC-SHA-256 tag is as long as an AES-256 key"))
}

fn tag_under(key: &hmac::Key, value: &impl serde::Serialize) -> [u8; TAG_BYTES] {
    let text = postcard::to_extend(value, b"tag".to_vec()).expect("plain data serialises");
    *hmac::sign(key, &text).as_ref().first_chunk().expect("HMAC-SHA-256 gives 32 bytes")
}

/// The header, the length that it states, and all that follows it.
pub fn split_header(bytes: &[u8]) -> Option<(&[u8], usize, &[u8])> {
    let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
    let length = u32::from_le_bytes(*header.strip_prefix(MAGIC)?.first_chunk()?);
    Some((header, length as usize, rest))
}

/// Each tail of `bytes` that starts like a sealed text.
pub fn candidates(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    memchr::memmem::find_iter(bytes, MAGIC).map(|start| &bytes[start..])
}
