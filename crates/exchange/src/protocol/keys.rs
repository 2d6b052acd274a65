//! What both ends derive from a node's key.

use hmac::{Hmac, Mac};
use keybraid_client::{Secret, Uuid};
use rand::Rng;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use subtle::ConstantTimeEq;
use zeroize::ZeroizeOnDrop;

use super::Terms;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce(#[serde(with = "hex")] [u8; 16]);

impl Nonce {
    pub fn random(rng: &mut impl Rng) -> Self {
        Self(rng.random())
    }
}

/// Shows that its sender has the node's key, in this round.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct Proof(#[serde(with = "hex")] [u8; 32]);

impl PartialEq for Proof {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

/// A name for a [`Key`], which gives nothing away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(#[serde(with = "hex")] [u8; 8]);

impl Mark {
    pub fn of(secret: &[u8]) -> Self {
        Self(*derive(secret, &[b"mark"]).first_chunk().expect("a digest is longer"))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(bytes)
    }
}

impl std::fmt::Display for Mark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// What a device is given.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Key(#[serde(with = "hex")] [u8; 32]);

impl Key {
    pub fn random(rng: &mut impl Rng) -> Self {
        Self(rng.random())
    }

    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn is_mark(text: &str) -> bool {
        hex::decode(text).is_ok_and(|bytes| bytes.len() == size_of::<Mark>())
    }

    pub fn mark(&self) -> Mark {
        Mark::of(&self.0)
    }
}

impl std::fmt::Debug for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Key({})", self.mark())
    }
}

pub(super) struct Derived {
    pub id: Uuid,
    pub key: Key,
    pub masters_proof: Proof,
    pub slaves_proof: Proof,
}

impl Derived {
    pub fn new(terms: &Terms, round: Nonce, nonce: Nonce, id: Uuid, secret: &Secret) -> Self {
        let [name, master, slave] = [&terms.name, &terms.master, &terms.slave].map(String::as_bytes);
        let labelled = |label: &[u8]| {
            let context =
                [b"keybraid tunnel 1", label, name, master, slave, &round.0, &nonce.0, id.as_bytes()];
            derive(secret.expose(), &context)
        };
        Self {
            id,
            key: Key(labelled(b"key")),
            masters_proof: Proof(labelled(b"master")),
            slaves_proof: Proof(labelled(b"slave")),
        }
    }
}

fn derive(secret: &[u8], context: &[&[u8]]) -> [u8; 32] {
    let mut mac = Hmac::<Sha256>::new_from_slice(secret).expect("HMAC takes a key of any length");
    for part in context {
        mac.update(&(part.len() as u64).to_be_bytes());
        mac.update(part);
    }
    mac.finalize().into_bytes().into()
}
