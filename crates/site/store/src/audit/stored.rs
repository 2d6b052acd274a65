//! The form in which entries are stored and hashed.

use std::borrow::Cow;
use std::marker::PhantomData;

use keybraid_core::{AuditEntry, AuditEvent, AuditPaths, KeyId, NodeId, PathBits, ShortFingerprint};
use serde::{Deserialize, Deserializer, Serialize};

use super::{Entry, Event};

/// Hashes cover the postcard form of these, so no variant or field may ever change or move. To
/// record something more, use an [`Event`], or add a variant at the end.
#[derive(Serialize, Deserialize)]
pub enum Stored<'a, Paths = Cow<'a, AuditPaths>, Bits = Cow<'a, PathBits>> {
    Key(#[serde(borrow)] Key<'a, Paths>),
    Created(u64),
    Restarted(u64),
    RolledBack(u64),
    Event(Cow<'a, Event>),
    /// With the bits on each path.
    SharedKey(Key<'a, Paths>, Bits),
    /// The same, of a key that is hybrid.
    HybridKey(Key<'a, Paths>, Bits),
    /// With whether it is hybrid, and its caller's certificate.
    CalledKey(Key<'a, Paths>, Bits, bool, [u8; 8]),
}

#[derive(Serialize, Deserialize)]
pub struct Key<'a, Paths> {
    unix_ms: u64,
    event: AuditEvent,
    id: KeyId,
    master: &'a str,
    slave: &'a str,
    key_bits: u32,
    paths: Paths,
}

impl<'a> From<&'a AuditEntry> for Stored<'a> {
    fn from(entry: &'a AuditEntry) -> Self {
        let &AuditEntry {
            unix_ms,
            event,
            id,
            ref master,
            ref slave,
            key_bits,
            ref paths,
            ref path_bits,
            hybrid,
            certificate,
        } = entry;
        let key = Key { unix_ms, event, id, master, slave, key_bits, paths: Cow::Borrowed(paths) };
        let path_bits = Cow::Borrowed(path_bits);
        match (certificate, hybrid) {
            (Some(certificate), _) => Self::CalledKey(key, path_bits, hybrid, certificate.0),
            (None, true) => Self::HybridKey(key, path_bits),
            (None, false) if path_bits.is_empty() => Self::Key(key),
            (None, false) => Self::SharedKey(key, path_bits),
        }
    }
}

impl<'a> From<&'a Entry> for Stored<'a> {
    fn from(entry: &'a Entry) -> Self {
        match entry {
            Entry::Key(key) => key.into(),
            Entry::Created { unix_ms } => Self::Created(*unix_ms),
            Entry::Restarted { unix_ms } => Self::Restarted(*unix_ms),
            Entry::RolledBack { unix_ms } => Self::RolledBack(*unix_ms),
            Entry::Event(event) => Self::Event(Cow::Borrowed(event)),
        }
    }
}

impl From<Stored<'_>> for Entry {
    fn from(stored: Stored) -> Self {
        let (hybrid, certificate) = match stored {
            Stored::CalledKey(_, _, hybrid, certificate) => (hybrid, Some(ShortFingerprint(certificate))),
            _ => (matches!(stored, Stored::HybridKey(..)), None),
        };
        let (Key { unix_ms, event, id, master, slave, key_bits, paths }, path_bits) = match stored {
            Stored::Key(key) => (key, PathBits::default()),
            Stored::SharedKey(key, path_bits)
            | Stored::HybridKey(key, path_bits)
            | Stored::CalledKey(key, path_bits, ..) => (key, path_bits.into_owned()),
            Stored::Created(unix_ms) => return Self::Created { unix_ms },
            Stored::Restarted(unix_ms) => return Self::Restarted { unix_ms },
            Stored::RolledBack(unix_ms) => return Self::RolledBack { unix_ms },
            Stored::Event(event) => return Self::Event(event.into_owned()),
        };
        let (master, slave) = (master.into(), slave.into());
        Self::Key(AuditEntry {
            unix_ms,
            event,
            id,
            master,
            slave,
            key_bits,
            paths: paths.into_owned(),
            path_bits,
            hybrid,
            certificate,
        })
    }
}

/// An entry that is still in its stored form, which is all that a fold needs.
#[derive(Clone, Copy)]
pub struct Encoded<'a> {
    pub bytes: &'a [u8],
    pub unix_ms: u64,
    /// Entries from before this one may be missing.
    pub is_gap: bool,
}

impl<'a> Encoded<'a> {
    /// Takes one from the start of `bytes`.
    pub fn take(bytes: &mut &'a [u8]) -> postcard::Result<Self> {
        type Skimmed<'a> = Stored<'a, Vec<Skipped<Vec<Skipped<NodeId>>>>, Vec<Skipped<u32>>>;
        let (stored, rest): (Skimmed, _) = postcard::take_from_bytes(bytes)?;
        let (unix_ms, is_gap) = match stored {
            Stored::Key(key)
            | Stored::SharedKey(key, _)
            | Stored::HybridKey(key, _)
            | Stored::CalledKey(key, ..) => (key.unix_ms, false),
            Stored::Event(event) => (event.unix_ms, false),
            Stored::Created(unix_ms) | Stored::Restarted(unix_ms) | Stored::RolledBack(unix_ms) => {
                (unix_ms, true)
            }
        };
        let whole = std::mem::replace(bytes, rest);
        Ok(Self { bytes: &whole[..whole.len() - rest.len()], unix_ms, is_gap })
    }
}

/// Reads a value and keeps nothing, so a list of these allocates nothing.
struct Skipped<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Skipped<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(|_| Self(PhantomData))
    }
}
