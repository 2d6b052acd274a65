//! The bytes of a shipment: how its source packs them into lanes, and its destination opens them.
//!
//! ```text
//! check value | receipt, if shielded | HMAC secret, now and then | key
//! ```

use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::Secret;
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::wire::{BlockId, HMAC_SECRET_BYTES, Manifest, Receipt, Span, StockId};

const KEY_BYTES_PER_CHECK_BYTE: u32 = 128;
const MAX_CHECK_BYTES: u32 = 8;
/// A full check value and a receipt, since a shielded key's relays are not trusted.
const SHIELDED_CHECK_BYTES: u8 = 16;

/// The lanes do not make up the payload that their manifest describes.
pub(super) struct Spoilt;

pub(super) struct Payload {
    id: BlockId,
    manifest: Manifest,
    bytes: Secret,
}

/// The most that a payload adds to its key.
pub(super) fn overhead(stock: StockId, has_secret: bool) -> u32 {
    u32::from(check_bytes(stock, u32::MAX, has_secret)) + if has_secret { HMAC_SECRET_BYTES } else { 0 }
}

/// How many bytes the check value and the receipt take together. A wrong secret costs far more than a wrong key.
pub(super) fn check_bytes(stock: StockId, key_bytes: u32, has_secret: bool) -> u8 {
    match stock.grade.shielded {
        true => SHIELDED_CHECK_BYTES,
        false if has_secret => MAX_CHECK_BYTES as u8,
        false => (key_bytes / KEY_BYTES_PER_CHECK_BYTE).clamp(1, MAX_CHECK_BYTES) as u8,
    }
}

impl Manifest {
    pub(super) fn header_bytes(&self) -> u32 {
        u32::from(self.check_bytes) + if self.has_secret { HMAC_SECRET_BYTES } else { 0 }
    }

    /// The part of `check_bytes` that is not the receipt.
    fn check_value_bytes(&self) -> usize {
        if self.stock.grade.shielded { MAX_CHECK_BYTES as usize } else { self.check_bytes.into() }
    }
}

impl Payload {
    /// Draws the receipt and the secret, and puts them before `key` under a check value.
    pub fn pack(env: &mut Env, id: BlockId, manifest: Manifest, key: &Secret) -> Self {
        let header = env.random_secret(manifest.header_bytes() as usize);
        let mut payload = Self { id, manifest, bytes: Secret::concat(&[header.expose(), key.expose()]) };
        let (digest, len) = (payload.digest(), manifest.check_value_bytes());
        payload.bytes.expose_mut()[..len].copy_from_slice(&digest[..len]);
        payload
    }

    /// A plain payload is cut after `first_bytes`. A shielded one is the XOR of its lanes.
    pub fn into_lanes(mut self, env: &mut Env, first_bytes: u32) -> [Secret; 2] {
        if self.manifest.stock.grade.shielded {
            let mask = env.random_secret(self.bytes.len());
            self.bytes.xor(mask.expose());
            return [self.bytes, mask];
        }
        let (first, second) = self.bytes.expose().split_at(first_bytes as usize);
        [Secret::copy_of(first), Secret::copy_of(second)]
    }

    /// Joins the lanes and verifies the check value.
    pub fn open(
        id: BlockId,
        manifest: Manifest,
        first: Secret,
        second: Option<Secret>,
    ) -> Result<Self, Spoilt> {
        let (shielded, mut bytes) = (manifest.stock.grade.shielded, first);
        match second {
            None => {}
            Some(second) if !shielded => bytes = Secret::concat(&[bytes.expose(), second.expose()]),
            Some(second) if second.len() == bytes.len() => bytes.xor(second.expose()),
            Some(_) => return Err(Spoilt),
        }
        let has_enough_check = match shielded {
            true => manifest.check_bytes == SHIELDED_CHECK_BYTES,
            false => manifest.check_bytes > 0,
        };
        if !has_enough_check || bytes.len() < manifest.header_bytes() as usize {
            return Err(Spoilt);
        }
        let (payload, len) = (Self { id, manifest, bytes }, manifest.check_value_bytes());
        let check_value = &payload.bytes.expose()[..len];
        let matches = payload.digest().get(..len).is_some_and(|expected| expected.ct_eq(check_value).into());
        if matches || planted::has(Bug::SkipAuthentication) { Ok(payload) } else { Err(Spoilt) }
    }

    pub fn receipt(&self) -> Receipt {
        self.bytes.expose()[self.manifest.check_value_bytes()..self.manifest.check_bytes.into()]
            .try_into()
            .ok()
    }

    pub fn secret(&self) -> Option<&[u8]> {
        let range = self.manifest.check_bytes.into()..self.manifest.header_bytes() as usize;
        self.manifest.has_secret.then(|| &self.bytes.expose()[range])
    }

    /// The key, and where in the payload it lies.
    pub fn key(&self) -> (Span, Secret) {
        let offset = self.manifest.header_bytes();
        let key = Secret::copy_of(&self.bytes.expose()[offset as usize..]);
        (Span { block: self.id, offset, len: key.len() as u32 }, key)
    }

    /// Catches a fault in a relay or in pad. It stops only a forger who cannot read the payload.
    fn digest(&self) -> [u8; 32] {
        let rest = &self.bytes.expose()[self.manifest.check_value_bytes()..];
        Sha256::new().chain_update(self.id.to_le_bytes()).chain_update(rest).finalize().into()
    }
}
