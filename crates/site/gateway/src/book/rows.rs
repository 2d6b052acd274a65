//! What books tell each other. A member with a default may be missing, as in the errands of an earlier release.

use keybraid_types::Secret;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use crate::host::Revoked;
use crate::messages::encode_key;

pub const ROWS_IN_A_PAGE: usize = 256;

/// 32 bits of a digest of a peer's key, which tell whether a repeat has the same bytes once the pad has ended. It is
/// computed from key, so only the gateway's own machines have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Print(pub(super) u32);

impl Print {
    pub fn of(id: Uuid, key: &Secret) -> Self {
        let digest = Sha256::new().chain_update(id).chain_update(key.expose()).finalize();
        Self(u32::from_le_bytes(*digest.first_chunk().expect("a digest is longer")))
    }
}

/// A key that has crossed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: Uuid,
    /// The ID of our own key of the pair: the one that hides a peer's key, or the one that was exported.
    pub pad: Uuid,
    /// A peer's key under its pad. An exported key has none.
    #[serde(default, skip_serializing_if = "Secret::is_empty")]
    #[serde(serialize_with = "encode_key", deserialize_with = "keybraid_etsi::decode_key")]
    pub hidden: Secret,
    /// Its pad waits for at least this long.
    pub expires_unix_s: i64,
    /// Another book may have the key under another pad, so the slave could get it twice.
    pub has_twin: bool,
    /// When its pad was issued.
    #[serde(default)]
    pub revoked: Option<Revoked>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub print: Option<Print>,
    /// What the peer sent with the key, as the slave gets it: a JSON object, or nothing.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub extension: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Held,
    /// A reply to the slave has been made with it, so only its pad or a revocation can end it.
    Claimed,
    Voided,
    /// Voided before this book had it, or another pair's.
    Barred,
    /// Voided, but it may have been claimed first.
    Dropped,
    /// Held since an earlier run. The disk may be an old copy, which lacks a claim or a void.
    Stale,
    /// Known only from another book, so it is no second opinion.
    Copied,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub id: Uuid,
    pub fate: Fate,
    /// Unless it has been voided.
    pub entry: Option<Entry>,
    /// Even if it has.
    #[serde(default)]
    pub pad: Option<Uuid>,
    /// In its book. Later rows have higher ones.
    pub place: i64,
    /// How much longer it is remembered, at the least.
    pub keep_s: u32,
}

/// Each is answered, once it is durable, with the rows that then exist for its IDs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Look(Vec<Uuid>),
    /// The first entry for an ID stands, whichever pair's it is.
    Put {
        entries: Vec<Entry>,
        keep_s: u32,
    },
    /// A stale row is claimed only once it `is_checked` against other books.
    Claim {
        ids: Vec<Uuid>,
        is_checked: bool,
        /// It gets the same answer, and changes nothing.
        #[serde(default)]
        is_trial: bool,
    },
    Void {
        ids: Vec<Uuid>,
        keep_s: u32,
    },
    /// The keys that are neither void nor claimed, with the highest pads up to this one, as many as a void may name.
    /// They come without entries.
    Unvoided {
        up_to: Uuid,
    },
    /// Remembers a value under a name, as the pad of a row with no key. The first stands.
    Bind {
        id: Uuid,
        pad: Uuid,
        keep_s: u32,
    },
    /// The pair's last [`ROWS_IN_A_PAGE`] before this place, the latest first.
    Page {
        before: i64,
    },
    /// Takes in another book's rows, and is answered with none. A claim outranks a void that knew nothing of it, and a
    /// [withdrawn](Row::is_withdrawn) row outranks both.
    Merge(Vec<Row>),
}

impl Change {
    /// For a machine that is not the gateway's.
    pub fn drop_prints(&mut self) {
        match self {
            Self::Put { entries, .. } => entries.iter_mut().for_each(|entry| entry.print = None),
            Self::Merge(rows) => rows.iter_mut().for_each(Row::drop_print),
            Self::Look(_)
            | Self::Claim { .. }
            | Self::Void { .. }
            | Self::Unvoided { .. }
            | Self::Bind { .. }
            | Self::Page { .. } => {}
        }
    }
}

impl Row {
    /// A revocation has ended the key after its slave was sent it, so not even a retry may have it.
    pub fn is_withdrawn(&self) -> bool {
        self.fate == Fate::Claimed && self.entry.is_none()
    }

    pub fn drop_print(&mut self) {
        self.entry.iter_mut().for_each(|entry| entry.print = None);
    }
}
