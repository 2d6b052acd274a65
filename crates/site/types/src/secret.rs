//! The one home of secret bytes.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroize;

/// Bytes that are wiped when dropped and never printed.
#[derive(Clone, Default)]
pub struct Secret(Box<[u8]>);

impl Secret {
    pub fn zeroed(len: usize) -> Self {
        Self(vec![0; len].into())
    }

    pub fn copy_of(bytes: &[u8]) -> Self {
        if bytes.is_empty() { Self::default() } else { Self(bytes.into()) }
    }

    pub fn concat(parts: &[&[u8]]) -> Self {
        Self(parts.concat().into())
    }

    pub fn expose(&self) -> &[u8] {
        &self.0
    }

    pub fn expose_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// XORs `other`, which must be as long, into these bytes.
    pub fn xor(&mut self, other: &[u8]) {
        assert_eq!(self.len(), other.len(), "a pad must be as long as its text");
        self.0.iter_mut().zip(other).for_each(|(a, b)| *a ^= b);
    }
}

impl From<Vec<u8>> for Secret {
    fn from(mut bytes: Vec<u8>) -> Self {
        if bytes.len() == bytes.capacity() {
            return Self(bytes.into());
        }
        // Shrinking may move the bytes and leave a copy behind.
        let secret = Self::copy_of(&bytes);
        bytes.zeroize();
        secret
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        wipe(&mut self.0);
    }
}

/// `zeroize` writes a byte at a time, which is slow for the blocks of a fast link.
pub fn wipe(bytes: &mut [u8]) {
    // An empty slice has no real address, and even a store of no bytes there is slow with AVX-512.
    if !bytes.is_empty() {
        bytes.fill(0);
        zeroize::optimization_barrier(bytes);
    }
}

impl PartialEq for Secret {
    /// In constant time. `subtle` compares a byte at a time, which is too slow for a whole reserve.
    fn eq(&self, other: &Self) -> bool {
        constant_time_eq::constant_time_eq(&self.0, &other.0)
    }
}

impl Eq for Secret {}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Secret({} bytes)", self.len())
    }
}

impl Serialize for Secret {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::copy_of)
    }
}
