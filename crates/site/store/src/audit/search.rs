//! What a search finds in a block, whether that comes from a node's disk or from an export.

use std::ops::Range;

use keybraid_core::{AppName, AuditEntry, AuditEvent, KeyId};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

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
    /// Find events of these kinds in place of keys. An empty list means every kind. With none, it finds only those that
    /// give `id` as an [alias](Event::alias).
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
    /// The numbers of the entries in each gap that is [damage](GapCause::Damage).
    #[serde(default)]
    pub damaged: Vec<Range<u64>>,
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
            // The block before one that was stored again says nothing of it.
            let (entry, previous_ms) = entry.original().map_or((entry, previous_ms), |entry| (entry, 0));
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
            && self.master.as_ref().is_none_or(|master| is_one_name(master, &entry.master))
            && self.slave.as_ref().is_none_or(|slave| is_one_name(slave, &entry.slave))
    }

    fn wants_event(&self, event: &Event) -> bool {
        match &self.events {
            Some(kinds) => kinds.is_empty() || kinds.contains(&event.kind),
            None => event.alias().is_some_and(|(known_as, _)| Some(known_as) == self.id),
        }
    }

    /// Whether a block in postcard form is worth decoding.
    pub(super) fn may_match(&self, body: &[u8]) -> bool {
        let has = |bytes: &[u8]| memchr::memmem::find(body, bytes).is_some();
        let mut names = self.master.iter().chain(&self.slave).filter(|name| has_one_spelling(name));
        match self.id {
            _ if self.events.is_some() => true,
            Some(id) => has(&id.0.as_bytes()[..UNTAGGED_BYTES]) || has(id.0.to_string().as_bytes()),
            None => names.all(|name| has(name.as_bytes())),
        }
    }
}

fn is_one_name(first: &str, second: &str) -> bool {
    first == second || !(first.is_ascii() && second.is_ascii()) && first.nfc().eq(second.nfc())
}

/// Three ASCII characters have a twin outside it, such as the Kelvin sign.
fn has_one_spelling(name: &str) -> bool {
    name.is_ascii() && !name.contains(['K', ';', '`'])
}
