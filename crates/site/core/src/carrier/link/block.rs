//! A block of a device's key: first the mask for its digest, then perhaps an HMAC secret, then pad.

use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::wire::{BlockId, DIGEST_BYTES, HMAC_SECRET_BYTES, Offer, Span};
use crate::{DeviceKey, DeviceKeyId, Secret};

/// The smallest block: a digest's mask and a secret.
pub(super) const HEADER_BYTES: u32 = DIGEST_BYTES + HMAC_SECRET_BYTES;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// Offered in a session, to become pad.
    Pad,
    /// Offered outside any session, only to give the link an HMAC secret.
    Seed,
}

pub(super) struct Block {
    pub kind: Kind,
    pub offer: Offer,
    pub bytes: Secret,
}

/// Key that both ends have confirmed.
pub(super) struct Pad {
    pub span: Span,
    pub bytes: Secret,
}

impl Block {
    /// The leader's copy of a block, with an offer that describes it. `None` if the keys are too few.
    pub fn new(kind: Kind, id: BlockId, device: u8, keys: &[DeviceKey]) -> Option<Self> {
        if bytes_in(keys) < HEADER_BYTES as usize {
            return None;
        }
        let bytes = Secret::concat(&Vec::from_iter(keys.iter().map(|key| key.bytes.expose())));
        let (hidden_digest, has_secret) = (hidden_digest(kind, id, &bytes), kind == Kind::Seed);
        let offer = Offer { block: id, device_ids: ids_of(keys), hidden_digest, has_secret, device };
        Some(Self { kind, offer, bytes })
    }

    pub fn id(&self) -> BlockId {
        self.offer.block
    }

    pub fn matches_offer(&self) -> bool {
        hidden_digest(self.kind, self.id(), &self.bytes).ct_eq(&self.offer.hidden_digest).into()
    }

    pub fn secret(&self) -> &[u8] {
        &self.bytes.expose()[DIGEST_BYTES as usize..HEADER_BYTES as usize]
    }

    pub fn pad(&self) -> Pad {
        let offset = if self.offer.has_secret { HEADER_BYTES } else { DIGEST_BYTES };
        let bytes = Secret::copy_of(&self.bytes.expose()[offset as usize..]);
        Pad { span: Span { block: self.id(), offset, len: bytes.len() as u32 }, bytes }
    }
}

pub(super) fn bytes_in(keys: &[DeviceKey]) -> usize {
    keys.iter().map(|key| key.bytes.len()).sum()
}

pub(super) fn ids_of(keys: &[DeviceKey]) -> Vec<DeviceKeyId> {
    keys.iter().map(|key| key.id.clone()).collect()
}

/// A digest of the block, under its own first bytes as a one-time pad. It covers `kind`, so that
/// an offer of pad cannot be replayed as a seed.
fn hidden_digest(kind: Kind, id: BlockId, bytes: &Secret) -> [u8; DIGEST_BYTES as usize] {
    let (mask, rest) = bytes.expose().split_at(DIGEST_BYTES as usize);
    let digest = Sha256::new()
        .chain_update(id.to_le_bytes())
        .chain_update([u8::from(kind == Kind::Seed)])
        .chain_update(rest)
        .finalize();
    std::array::from_fn(|index| digest[index] ^ mask[index])
}
