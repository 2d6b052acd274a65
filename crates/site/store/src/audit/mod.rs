//! The audit trail: which pair got which ID, when and over which paths, and who changed what. It
//! holds no key.
//!
//! Entries are numbered from 0 and kept in blocks. Each block's hash covers the one before it.

mod again;
mod attest;
mod census;
mod event;
mod later;
pub(crate) mod loss;
mod own;
mod reader;
mod recopy;
mod refusals;
pub(crate) mod rows;
mod search;
mod stored;
pub(crate) mod table;
mod tip;
mod verify;

use aws_lc_rs::digest;
use keybraid_core::AuditEntry;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

pub use attest::{Attestation, IN_PARTS, Signatures, Signed};
pub use census::{Census, Doubt};
pub use event::Event;
pub use reader::{AuditReader, ExportPage, ExportQuery};
pub use refusals::Caller;
pub(crate) use refusals::Refusals;
pub use search::{AuditPage, AuditQuery, Gap, GapCause};
pub(crate) use stored::Encoded;
pub use stored::Stored;
pub(crate) use tip::Beginning;
pub use tip::{Owner, Tip};
pub use verify::{Finding, Verifier};

/// The oldest entries are dropped as soon as either limit is passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    pub days: u32,
    pub megabytes: u32,
}

impl Default for Retention {
    fn default() -> Self {
        Self { days: 30, megabytes: 1000 }
    }
}

/// As it is read and exported. Hashes cover its stored form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Entry {
    Key(AuditEntry),
    /// The node started with an empty disk. Whatever it did before is in another trail.
    Created {
        unix_ms: u64,
    },
    /// The node started after a crash, which lost any entries that were not yet synced.
    Restarted {
        unix_ms: u64,
    },
    /// The last restart was from an old copy of the disk. What followed the copy is lost.
    RolledBack {
        unix_ms: u64,
    },
    Event(Event),
}

impl Entry {
    pub fn unix_ms(&self) -> u64 {
        match self {
            Self::Key(AuditEntry { unix_ms, .. })
            | Self::Event(Event { unix_ms, .. })
            | Self::Created { unix_ms }
            | Self::Restarted { unix_ms }
            | Self::RolledBack { unix_ms } => *unix_ms,
        }
    }

    /// Whether it is another node's.
    fn is_copy(&self) -> bool {
        matches!(self, Self::Key(key) if key.event.original().is_some())
    }

    /// Whether entries from before this one may be missing.
    pub fn is_gap(&self) -> bool {
        matches!(self, Self::Created { .. } | Self::Restarted { .. } | Self::RolledBack { .. })
    }
}

/// A SHA-256 digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

impl Hash {
    /// `body` is the block's entries in postcard form.
    fn of_block(trail: Uuid, first: u64, previous: Hash, body: &[u8]) -> Self {
        let mut context = digest::Context::new(&digest::SHA256);
        for part in [trail.as_bytes(), &first.to_be_bytes()[..], &previous.0, body] {
            context.update(part);
        }
        Self(context.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes"))
    }
}

impl std::fmt::Display for Hash {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// One line of an export.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Block {
    /// Drawn at random when the node starts with an empty disk.
    pub trail: Uuid,
    /// The number of the first entry.
    pub first: u64,
    pub previous: Hash,
    pub hash: Hash,
    pub entries: Vec<Entry>,
    /// The node that made the export. Release 0.1.0 wrote neither this nor the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
    /// On the last line of each part of an export.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attestation: Option<Attestation>,
}

impl Block {
    /// The number of the entry after the last.
    pub fn end(&self) -> u64 {
        self.first.saturating_add(self.entries.len() as u64)
    }

    pub fn latest_ms(&self) -> u64 {
        self.entries.iter().map(Entry::unix_ms).max().unwrap_or(0)
    }

    fn is_intact(&self) -> bool {
        Hash::of_block(self.trail, self.first, self.previous, &encode(&self.entries)) == self.hash
    }
}

fn encode(entries: &[Entry]) -> Vec<u8> {
    postcard::to_stdvec(&entries.iter().map(Stored::from).collect::<Vec<_>>()).expect("plain data serialises")
}
