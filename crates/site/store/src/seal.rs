//! Encryption at rest. A sealed text is `MAGIC, length, salt, ciphertext, tag`.
//!
//! Each has an AES-256-GCM key of its own, the HMAC of its random salt. So no nonce can repeat,
//! however many texts are written and however often a disk is rolled back.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use zeroize::Zeroizing;

use crate::StoreError;

pub const MAGIC: &[u8; 8] = b"\xb7KBseal\x01";
const SALT_BYTES: usize = 24;
pub const HEADER_BYTES: usize = MAGIC.len() + size_of::<u32>() + SALT_BYTES;
pub const TAG_BYTES: usize = 16;
pub const NONCE: [u8; NONCE_LEN] = [0; NONCE_LEN];
const MIN_IDENTITY_BYTES: usize = 32;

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

#[derive(Clone)]
pub struct Sealer(hmac::Key);

impl Sealer {
    pub fn new(identity: &[u8]) -> Result<Self, StoreError> {
        if identity.len() < MIN_IDENTITY_BYTES {
            return Err(StoreError::ShortIdentity(identity.len()));
        }
        let root = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, identity), b"keybraid store at rest");
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, root.as_ref())))
    }

    /// Names the identity without revealing anything that opens a text.
    pub fn fingerprint(&self) -> hmac::Tag {
        hmac::sign(&self.0, b"fingerprint")
    }

    /// Vouches for a value that is stored in the clear.
    pub fn tag(&self, value: &impl serde::Serialize) -> [u8; TAG_BYTES] {
        let text = postcard::to_extend(value, b"tag".to_vec()).expect("plain data serialises");
        *hmac::sign(&self.0, &text).as_ref().first_chunk().expect("HMAC-SHA-256 gives 32 bytes")
    }

    pub fn text_key(&self, header: &[u8]) -> hmac::Tag {
        hmac::sign(&self.0, header)
    }

    fn cipher(&self, header: &[u8]) -> LessSafeKey {
        let key = UnboundKey::new(&AES_256_GCM, self.text_key(header).as_ref());
        LessSafeKey::new(key.expect("an HMAC-SHA-256 tag is as long as an AES-256 key"))
    }

    /// Serialises and encrypts in one buffer, so no plain copy is left.
    pub fn seal(&self, context: Context, value: &impl serde::Serialize) -> Vec<u8> {
        let length = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
        let length = length.expect("plain data serialises");
        let stated = u32::try_from(length).expect("a batch is under 4 GiB");
        let mut sealed = Vec::with_capacity(HEADER_BYTES + length + TAG_BYTES);
        sealed.extend(MAGIC);
        sealed.extend(stated.to_le_bytes());
        sealed.extend(rand::random::<[u8; SALT_BYTES]>());
        sealed.resize(HEADER_BYTES + length, 0);
        let (header, text) = sealed.split_at_mut(HEADER_BYTES);
        postcard::to_slice(value, text).expect("the text was sized to fit");
        let nonce = Nonce::assume_unique_for_key(NONCE);
        let tag = self.cipher(header).seal_in_place_separate_tag(nonce, context.aad(), text);
        sealed.extend(tag.expect("the text is within AES-GCM's limit").as_ref());
        sealed
    }

    /// Decrypts the text at the start of `bytes`, unless it is incomplete or altered.
    pub fn open(&self, context: Context, bytes: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (header, length, rest) = split_header(bytes)?;
        let (ciphertext, tag) = rest.get(..length.checked_add(TAG_BYTES)?)?.split_at(length);
        let mut text = Zeroizing::new(vec![0; length]);
        let nonce = Nonce::assume_unique_for_key(NONCE);
        self.cipher(header).open_separate_gather(nonce, context.aad(), ciphertext, tag, &mut text).ok()?;
        Some(text)
    }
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
