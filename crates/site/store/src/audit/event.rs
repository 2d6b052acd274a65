//! Everything in the trail that is not about a key: changes, refused callers, starts and stops.

use std::collections::BTreeMap;
use std::fmt::Display;

use keybraid_core::KeyId;
use serde::{Deserialize, Serialize};

/// Longer texts are cut, since a refused caller chooses some of them.
const MAX_TEXT_BYTES: usize = 1024;

/// Kinds and details are plain text, so a new one needs no new format, and any release can show it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    pub unix_ms: u64,
    /// In lower case with hyphens, such as `enrolled`.
    pub kind: String,
    /// Who did it, such as `operator "ann"`.
    pub by: String,
    pub details: BTreeMap<String, String>,
}

impl Event {
    /// What a search may ask for. The last three are reported as gaps.
    pub const KINDS: &[&str] = &[
        "enrolled",
        "revoked",
        "added",
        "retired",
        "changed",
        "lost-a-race",
        "approved",
        "refused",
        "thawed",
        "discarded-frozen-key",
        "hand-over",
        "take-over",
        "stand-alone",
        "stand-down",
        "stop",
        "refilled",
        "role",
        "exported",
        "imported",
        "voided",
        Self::REPLACED,
        Self::STARTED,
        Self::STOPPED,
        Self::UNWITNESSED,
        Self::WITNESSED,
        "created",
        "restarted",
        "rolled-back",
    ];
    /// The witnesses knew another trail, of a machine that an operator has replaced with this one.
    pub(crate) const REPLACED: &str = "replaced";
    pub(crate) const STARTED: &str = "started";
    pub(crate) const STOPPED: &str = "stopped";
    /// The trail was read before this run's witnesses had checked it, so it may lack its end or its beginning.
    pub const UNWITNESSED: &str = "unwitnessed";
    /// They have since.
    pub const WITNESSED: &str = "witnessed";

    /// Dated now. Nothing in an event may be secret.
    pub fn new(kind: &str, by: impl Display) -> Self {
        Self { unix_ms: crate::unix_ms(), kind: kind.into(), by: clip(by), details: BTreeMap::new() }
    }

    pub(crate) fn by_the_node(kind: &str) -> Self {
        Self::new(kind, "the node")
    }

    /// For a key that crossed a gateway under another ID: the one that its applications know, and that of its entries.
    pub fn alias(&self) -> Option<(KeyId, KeyId)> {
        let id = |name| self.details.get(name)?.parse().ok().map(KeyId);
        id("id").zip(id("own_id")).filter(|(known_as, own)| known_as != own)
    }

    pub fn with(mut self, name: &str, value: impl Display) -> Self {
        self.details.insert(name.into(), clip(value));
        self
    }
}

fn clip(text: impl Display) -> String {
    let mut text = text.to_string();
    if text.len() > MAX_TEXT_BYTES {
        text.truncate(text.floor_char_boundary(MAX_TEXT_BYTES));
        text.push('…');
    }
    text
}
