//! What a search finds in a block, whether that comes from a node's disk or from an export.

use keybraid_core::{AppName, AuditEntry, AuditEvent, KeyId};
use serde::{Deserialize, Serialize};

use super::{Block, Entry, Event};

/// The start of an ID, which its tag leaves alone.
const UNTAGGED_BYTES: usize = 10;

/// Entries that match every field given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuditQuery {
    pub id: Option<KeyId>,
    pub master: Option<AppName>,
    pub slave: Option<AppName>,
    /// Find events of these kinds in place of keys. An empty list means every kind.
    pub events: Option<Vec<String>>,
    pub since_ms: Option<u64>,
    /// Exclusive.
    pub until_ms: Option<u64>,
    /// The first entry number to consider.
    pub from: u64,
}

/// Each list is oldest first, with entry numbers. A page may be empty and still have a next one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditPage {
    pub entries: Vec<(u64, AuditEntry)>,
    pub events: Vec<(u64, Event)>,
    /// Where entries that would have matched may be missing.
    pub gaps: Vec<Gap>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub cause: GapCause,
    /// What is missing is from before this.
    pub before_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum GapCause {
    /// The disk was new, or what came earlier is past retention or was not exported.
    Beginning,
    Crash,
    OldDisk,
    /// Part of the stored trail is not as it was written, and was not searched.
    Damage,
}

impl AuditPage {
    pub fn len(&self) -> usize {
        self.entries.len() + self.events.len() + self.gaps.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl AuditQuery {
    /// `previous_ms` is the latest time in the block before, or 0 if that is not known.
    pub fn search(&self, block: Block, previous_ms: u64, page: &mut AuditPage) {
        let numbered = (block.first..block.end()).zip(block.entries);
        for (number, entry) in numbered.filter(|(number, _)| *number >= self.from) {
            let (unix_ms, until_ms) = (entry.unix_ms(), self.until_ms.unwrap_or(u64::MAX));
            let is_in_time = (self.since_ms.unwrap_or(0)..until_ms).contains(&unix_ms);
            match entry {
                Entry::Key(key) if is_in_time && self.wants_key(&key) => page.entries.push((number, key)),
                Entry::Event(event) if is_in_time && self.wants_event(&event) => {
                    page.events.push((number, event));
                }
                Entry::Created { .. } => page.gaps.extend(self.gap(GapCause::Beginning, unix_ms)),
                // A crash loses only what followed the last entry that was synced.
                Entry::Restarted { .. } if previous_ms < until_ms => {
                    page.gaps.extend(self.gap(GapCause::Crash, unix_ms));
                }
                Entry::RolledBack { .. } => page.gaps.extend(self.gap(GapCause::OldDisk, unix_ms)),
                Entry::Key(_) | Entry::Event(_) | Entry::Restarted { .. } => {}
            }
        }
    }

    /// `None` if this search is about later times only.
    pub fn gap(&self, cause: GapCause, before_ms: u64) -> Option<Gap> {
        (self.since_ms.unwrap_or(0) <= before_ms).then_some(Gap { cause, before_ms })
    }

    fn wants_key(&self, entry: &AuditEntry) -> bool {
        let has_no_pair = matches!(entry.event, AuditEvent::Resent | AuditEvent::InDoubt);
        self.events.is_none()
            && (self.id.is_some() || !has_no_pair)
            && self.id.is_none_or(|id| id == entry.id || (has_no_pair && id.untagged() == entry.id))
            && self.master.as_ref().is_none_or(|master| *master == entry.master)
            && self.slave.as_ref().is_none_or(|slave| *slave == entry.slave)
    }

    fn wants_event(&self, event: &Event) -> bool {
        self.events.as_ref().is_some_and(|kinds| kinds.is_empty() || kinds.contains(&event.kind))
    }

    /// Bytes that a block with a matching key must contain, which saves decoding the others.
    pub(super) fn needle(&self) -> Option<&[u8]> {
        let name = self.master.as_ref().or(self.slave.as_ref()).map(|name| name.as_bytes());
        self.id
            .as_ref()
            .map(|id| &id.0.as_bytes()[..UNTAGGED_BYTES])
            .or(name)
            .filter(|_| self.events.is_none())
    }
}
