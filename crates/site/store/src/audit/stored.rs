//! The form in which entries are stored and hashed.

use std::borrow::Cow;

use keybraid_core::{AppName, AuditEntry, AuditEvent, KeyId, Path};
use serde::{Deserialize, Serialize};

use super::{Entry, Event};

/// Hashes cover the postcard form of these, so no variant or field may ever change or move. To
/// record something more, use an [`Event`], or add a variant at the end.
#[derive(Serialize, Deserialize)]
pub enum Stored<'a> {
    Key(Key<'a>),
    Created(u64),
    Restarted(u64),
    RolledBack(u64),
    Event(Cow<'a, Event>),
    /// With the bits on each path.
    SharedKey(Key<'a>, Cow<'a, [u32]>),
}

#[derive(Serialize, Deserialize)]
pub struct Key<'a> {
    unix_ms: u64,
    event: AuditEvent,
    id: KeyId,
    master: Cow<'a, AppName>,
    slave: Cow<'a, AppName>,
    key_bits: u32,
    paths: Cow<'a, [Path]>,
}

impl<'a> From<&'a AuditEntry> for Stored<'a> {
    fn from(entry: &'a AuditEntry) -> Self {
        let &AuditEntry { unix_ms, event, id, ref master, ref slave, key_bits, ref paths, ref path_bits } =
            entry;
        let (master, slave) = (Cow::Borrowed(master), Cow::Borrowed(slave));
        let key = Key { unix_ms, event, id, master, slave, key_bits, paths: paths.into() };
        if path_bits.is_empty() { Self::Key(key) } else { Self::SharedKey(key, path_bits.into()) }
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
        let (Key { unix_ms, event, id, master, slave, key_bits, paths }, path_bits) = match stored {
            Stored::Key(key) => (key, Vec::new()),
            Stored::SharedKey(key, path_bits) => (key, path_bits.into()),
            Stored::Created(unix_ms) => return Self::Created { unix_ms },
            Stored::Restarted(unix_ms) => return Self::Restarted { unix_ms },
            Stored::RolledBack(unix_ms) => return Self::RolledBack { unix_ms },
            Stored::Event(event) => return Self::Event(event.into_owned()),
        };
        let (master, slave) = (master.into_owned(), slave.into_owned());
        Self::Key(AuditEntry { unix_ms, event, id, master, slave, key_bits, paths: paths.into(), path_bits })
    }
}
