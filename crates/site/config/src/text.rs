//! What the configuration's files have in common.

use anyhow::{Result, bail};
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};

/// Names a certificate, or its key, by a SHA-256 in lower-case hex.
pub type Fingerprint = String;

pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// How an [`Edition`](super::Edition) names the contents of a file.
pub fn sha256_hex(text: &str) -> String {
    hex::encode(Sha256::digest(text))
}

pub(super) fn without_bom(text: &str) -> &str {
    text.strip_prefix('\u{feff}').unwrap_or(text)
}

/// Refuses a member that this release does not know: a slip of the hand, or a later release's.
pub(super) fn parse_known<T: DeserializeOwned>(json: &str) -> Result<T> {
    let (mut reader, mut unknown) = (serde_json::Deserializer::from_str(json), None);
    let value = serde_ignored::deserialize(&mut reader, |path| {
        unknown.get_or_insert_with(|| path.to_string());
    })?;
    reader.end()?;
    match unknown {
        Some(path) => bail!("unknown field `{path}`"),
        None => Ok(value),
    }
}
