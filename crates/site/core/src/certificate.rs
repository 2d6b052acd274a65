//! How the audit trail names a caller's certificate.

use std::fmt;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The start of a certificate's SHA-256 fingerprint. It tells one application's certificates apart, and admits nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortFingerprint(pub [u8; 8]);

impl ShortFingerprint {
    const DIGITS: usize = 2 * size_of::<Self>();

    /// `None` unless `fingerprint` begins with enough hex digits.
    pub fn of(fingerprint: &str) -> Option<Self> {
        hex::FromHex::from_hex(fingerprint.get(..Self::DIGITS)?).ok().map(Self)
    }
}

impl fmt::Display for ShortFingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Hex in JSON, and bytes between machines.
impl Serialize for ShortFingerprint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for ShortFingerprint {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        // No hash would cover any further digits.
        let text = String::deserialize(deserializer)?;
        let whole = Self::of(&text).filter(|_| text.len() == Self::DIGITS);
        whole
            .ok_or_else(|| D::Error::custom(format!("a certificate is named by {} hex digits", Self::DIGITS)))
    }
}
