//! Reads the trail a bounded page at a time. It never touches what a commit needs.

use std::sync::Arc;

use keybraid_core::{AppName, AuditEntry, KeyId};
use rusqlite::Row;
use serde::{Deserialize, Serialize};

use super::table::{clamp, decode, decompress};
use super::{Block, Entry, Event, Hash};
use crate::StoreError;
use crate::folder::Folder;

/// A page ends with the block that reaches this many entries.
const PAGE_ENTRIES: usize = 5000;
/// A page also ends after looking through this many entries, so a search cannot hold up erasure.
const SCAN_ENTRIES: u64 = 200_000;

/// Blocks from the one that holds entry ?1 up to entry ?2, in a time range.
const SELECT: &str = "
    SELECT first, previous, hash, body FROM audit
    WHERE first >= coalesce((SELECT max(first) FROM audit WHERE first <= ?1), 0) AND first < ?2
        AND max_ms >= ?3 AND min_ms < ?4
    ORDER BY first";

/// Entries about keys that match every field given.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AuditQuery {
    pub id: Option<KeyId>,
    pub master: Option<AppName>,
    pub slave: Option<AppName>,
    pub since_ms: Option<u64>,
    /// Exclusive.
    pub until_ms: Option<u64>,
    /// The first entry number to consider.
    pub from: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditPage {
    /// Oldest first, with their numbers. A page may be empty and still have a next one.
    pub entries: Vec<(u64, AuditEntry)>,
    /// The `from` of the next page, if there is one.
    pub next: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExportQuery {
    /// Start with the block that holds this entry, or else the oldest.
    pub from: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExportPage {
    pub blocks: Vec<Block>,
    pub next: Option<u64>,
}

/// Its calls block. They see every commit that has returned.
#[derive(Clone)]
pub struct AuditReader(pub(crate) Arc<Folder>);

impl AuditReader {
    /// Adds these to the trail, all or none, and returns once they are durable.
    pub fn record(&self, events: impl IntoIterator<Item = Event>) -> Result<(), StoreError> {
        self.0.commit(&[], events.into_iter().map(Entry::Event).collect())
    }

    pub fn query(&self, query: &AuditQuery) -> Result<AuditPage, StoreError> {
        let mut entries = Vec::new();
        let next = self.scan(query, |block| {
            entries.extend((block.first..).zip(block.entries).filter_map(|(number, entry)| match entry {
                Entry::Key(key) if number >= query.from && query.matches(&key) => Some((number, key)),
                _ => None,
            }));
            entries.len()
        })?;
        Ok(AuditPage { entries, next })
    }

    pub fn export(&self, query: &ExportQuery) -> Result<ExportPage, StoreError> {
        let (mut blocks, mut entries) = (Vec::new(), 0);
        let next = self.scan(&AuditQuery { from: query.from, ..AuditQuery::default() }, |block| {
            entries += block.entries.len();
            blocks.push(block);
            entries
        })?;
        Ok(ExportPage { blocks, next })
    }

    /// Gives `take` each block that may match; it returns how many entries the page now has.
    /// Returns where the next page starts.
    fn scan(
        &self,
        query: &AuditQuery,
        mut take: impl FnMut(Block) -> usize,
    ) -> Result<Option<u64>, StoreError> {
        let back = self.0.fold()?;
        let (connection, trail) = (&back.database.connection, back.database.trail());
        let read = |row: &Row| {
            let body = decompress(row.get_ref(3)?.as_blob()?);
            if query.needle().is_some_and(|needle| memchr::memmem::find(&body, needle).is_none()) {
                return Ok(None);
            }
            Ok(Some(Block {
                trail: trail.id,
                first: row.get::<_, i64>(0)? as u64,
                previous: Hash(row.get(1)?),
                hash: Hash(row.get(2)?),
                entries: decode(&body),
            }))
        };
        let mut scan_page = || {
            let first_from = "SELECT coalesce(min(first), ?2) FROM audit WHERE first >= ?1";
            let block_from =
                |from: i64| connection.query_row(first_from, (from, clamp(trail.end)), |row| row.get(0));
            let from = clamp(query.from);
            let stop: i64 = block_from(i64::saturating_add(block_from(from)?, clamp(SCAN_ENTRIES)))?;
            let times = (query.since_ms.map_or(0, clamp), query.until_ms.map_or(i64::MAX, clamp));
            let mut select = connection.prepare_cached(SELECT)?;
            for block in select.query_map((from, stop, times.0, times.1), read)? {
                let Some(block) = block? else { continue };
                let after = clamp(block.first).saturating_add(1);
                if take(block) >= PAGE_ENTRIES {
                    return block_from(after);
                }
            }
            Ok(stop)
        };
        if query.from >= trail.end {
            return Ok(None);
        }
        let next = scan_page().map_err(StoreError::sqlite(&back.database.path))? as u64;
        Ok((next < trail.end).then_some(next))
    }
}

impl AuditQuery {
    fn matches(&self, entry: &AuditEntry) -> bool {
        self.id.is_none_or(|id| id == entry.id)
            && self.master.as_ref().is_none_or(|master| *master == entry.master)
            && self.slave.as_ref().is_none_or(|slave| *slave == entry.slave)
            && self.since_ms.is_none_or(|since| entry.unix_ms >= since)
            && self.until_ms.is_none_or(|until| entry.unix_ms < until)
    }

    /// Bytes that a matching block must contain, which saves decoding the others.
    fn needle(&self) -> Option<&[u8]> {
        let name = self.master.as_ref().or(self.slave.as_ref()).map(|name| name.as_bytes());
        self.id.as_ref().map(|id| &id.0.as_bytes()[..]).or(name)
    }
}
