//! The HMAC secrets that the two ends of a channel took from their shared key.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::Secret;
use crate::mac::mac;
use crate::wire::{SecretId, TAG_BYTES};

/// The one in use, and room for replacements that a crash left at only one end.
const KEPT: usize = 3;

/// Newest first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Keyring(Vec<(SecretId, Secret)>);

impl Keyring {
    pub fn install(&mut self, id: SecretId, secret: Secret, in_use: Option<SecretId>) {
        self.0.insert(0, (id, secret));
        if self.0.len() > KEPT {
            let spare = self.0.iter().rposition(|(id, _)| Some(*id) != in_use);
            self.0.remove(spare.unwrap_or(KEPT));
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = SecretId> {
        self.0.iter().map(|(id, _)| *id)
    }

    /// 0 for the newest secret.
    pub fn age(&self, id: SecretId) -> Option<usize> {
        self.ids().position(|held| held == id)
    }

    /// Appends the tag, unless that secret is not held.
    pub fn seal(&self, id: SecretId, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let tag = self.mac(id, &[&bytes])?;
        bytes.extend_from_slice(&tag[..TAG_BYTES]);
        Some(bytes)
    }

    /// Whether `sealed` ends in the right tag, or `None` if that secret is not held.
    pub fn verify(&self, id: SecretId, sealed: &[u8]) -> Option<bool> {
        let (text, tag) = sealed.split_at(sealed.len().saturating_sub(TAG_BYTES));
        Some(self.mac(id, &[text])?[..TAG_BYTES].ct_eq(tag).into())
    }

    pub fn mac(&self, id: SecretId, parts: &[&[u8]]) -> Option<[u8; 32]> {
        Some(mac(self.0[self.age(id)?].1.expose(), parts))
    }
}
