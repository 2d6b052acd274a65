//! A file in the data folder that may hold a private key, and so is encrypted under the storage key like the rest.

use std::path::PathBuf;

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM, Aad, Nonce, RandomizedNonceKey};
use aws_lc_rs::hmac;
use zeroize::Zeroizing;

use crate::{StorageKey, StorageKeyFile};

#[derive(Clone)]
pub(super) struct SealedFile {
    pub path: PathBuf,
    pub key: StorageKeyFile,
}

fn cipher(key: &StorageKey) -> Result<RandomizedNonceKey> {
    let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.secret), b"Keybraid configuration");
    Ok(RandomizedNonceKey::new(&AES_256_GCM, key.as_ref())?)
}

impl SealedFile {
    /// What the file is to hold.
    pub fn seal(&self, plain: &[u8]) -> Result<Vec<u8>> {
        let mut bytes = Zeroizing::new(plain.to_vec());
        let (nonce, tag) =
            cipher(&self.key.latest()?)?.seal_in_place_separate_tag(Aad::empty(), &mut bytes)?;
        Ok([nonce.as_ref(), &bytes[..], tag.as_ref()].concat())
    }

    pub fn read(&self) -> Result<Zeroizing<Vec<u8>>> {
        self.read_with(&self.key.read()?)
            .or_else(|cause| self.read_with(&self.key.read_next()?.ok_or(cause)?))
    }

    fn read_with(&self, key: &StorageKey) -> Result<Zeroizing<Vec<u8>>> {
        let (cipher, mut file) = (cipher(key)?, Zeroizing::new(std::fs::read(&self.path)?));
        let plain = file.split_first_chunk_mut().and_then(|(nonce, rest)| {
            cipher.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), rest).ok()
        });
        Ok(plain.context("it is damaged, or was written under another storage key")?.to_vec().into())
    }
}
