//! Adds events to the trail, and reads it a bounded page at a time. Reading holds up no commit.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use keybraid_core::AuditEntry;
use rusqlite::{OptionalExtension, Row};
use serde::{Deserialize, Serialize};

use super::table::{clamp, decode, decompress};
use super::{AuditPage, AuditQuery, Block, Caller, Entry, Event, GapCause, Hash};
use crate::StoreError;
use crate::folder::Folder;

/// A page ends with the block that reaches this many entries.
const PAGE_ENTRIES: usize = 5000;
/// A page also ends after looking through this many entries, so a search cannot hold up erasure.
const SCAN_ENTRIES: u64 = 200_000;
const RUN_GAP_MS: u64 = 600_000;

/// Blocks from the one that holds entry ?1 up to entry ?2, in a time range. One with a gap comes
/// with the latest time in the block before it.
const SELECT: &str = "
    SELECT first, previous, hash, body, iif(min_ms = 0,
        coalesce((SELECT max_ms FROM audit WHERE first < this.first ORDER BY first DESC LIMIT 1), 0), NULL)
    FROM audit AS this
    WHERE first >= coalesce((SELECT max(first) FROM audit WHERE first <= ?1), 0) AND first < ?2
        AND max_ms >= ?3 AND min_ms < ?4
    ORDER BY first";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExportQuery {
    /// Start with the block that holds this entry, or else the oldest.
    pub from: u64,
    /// For each page but the first: where the first began, which the signature covers.
    pub start: Option<u64>,
    /// For the first page: skip the blocks before the first that has an entry this late.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since_ms: Option<u64>,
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
        self.0.record(events)
    }

    /// Counts a caller that was refused access, for the trail. It does not wait for the disk.
    pub fn refused(&self, caller: Caller, reason: impl ToString) {
        self.0.refusals.lock().add(caller, reason.to_string());
    }

    pub fn query(&self, query: &AuditQuery) -> Result<AuditPage, StoreError> {
        let mut page = AuditPage::default();
        page.next = self.scan(query, |block, previous_ms| {
            query.search(block, previous_ms, &mut page);
            page.len()
        })?;
        // After the scan, so that it also covers what retention dropped meanwhile.
        let back = self.0.back.lock();
        let oldest = "SELECT first, max_ms FROM audit ORDER BY first LIMIT 1";
        let oldest = back.database.connection.query_row(oldest, [], |row| <(i64, i64)>::try_from(row));
        let oldest = oldest.optional().map_err(StoreError::sqlite(&back.database.path))?;
        let (first, unix_ms) = oldest
            .map_or((back.database.trail().end, crate::unix_ms()), |(first, ms)| (first as u64, ms as u64));
        page.gaps.splice(..0, query.gap(GapCause::Beginning, unix_ms).filter(|_| query.from < first));
        Ok(page)
    }

    /// Every entry about a key in this time, from entry number `from`, and where the next page starts.
    pub fn keys(&self, time_ms: Range<u64>, from: u64) -> Result<(Vec<AuditEntry>, Option<u64>), StoreError> {
        let (since_ms, until_ms, mut keys) = (Some(time_ms.start), Some(time_ms.end), Vec::new());
        let next =
            self.scan(&AuditQuery { since_ms, until_ms, from, ..AuditQuery::default() }, |block, _| {
                keys.extend(block.entries.into_iter().filter_map(|entry| match entry {
                    Entry::Key(key) if time_ms.contains(&key.unix_ms) => Some(key),
                    _ => None,
                }));
                keys.len()
            })?;
        Ok((keys, next))
    }

    /// Adds those of these entries that the trail lacks, and returns how many that was.
    pub fn merge(&self, mut keys: Vec<AuditEntry>) -> Result<usize, StoreError> {
        let name = |key: &AuditEntry| (key.unix_ms, key.id, key.event as u8);
        // No clock gives a later time, and the index could not find it again.
        keys.retain(|key| key.unix_ms < i64::MAX as u64);
        keys.sort_by_key(name);
        let mut lacking: HashSet<_> = keys.iter().map(name).collect();
        // Entries that were merged before lie beside much later ones, and all between need not be read.
        for run in keys.chunk_by(|earlier, later| later.unix_ms - earlier.unix_ms < RUN_GAP_MS) {
            let (time_ms, mut next) = (run[0].unix_ms..run[run.len() - 1].unix_ms.saturating_add(1), Some(0));
            while let Some(from) = next {
                let held;
                (held, next) = self.keys(time_ms.clone(), from)?;
                held.iter().for_each(|key| _ = lacking.remove(&name(key)));
            }
        }
        keys.retain(|key| lacking.remove(&name(key)));
        if !keys.is_empty() {
            self.0.commit(&[], keys.iter().map(Into::into).collect())?;
        }
        Ok(keys.len())
    }

    /// The page has yet to be [attested](ExportPage::attest).
    pub fn export(&self, query: &ExportQuery) -> Result<ExportPage, StoreError> {
        let (mut blocks, mut entries) = (Vec::new(), 0);
        let from = query.since_ms.map_or(Ok(0), |since_ms| self.first_since(since_ms))?.max(query.from);
        let next = self.scan(&AuditQuery { from, ..AuditQuery::default() }, |block, _| {
            entries += block.entries.len();
            blocks.push(block);
            entries
        })?;
        Ok(ExportPage { blocks, next })
    }

    /// Where the first block with an entry this late starts, or else the last block.
    fn first_since(&self, since_ms: u64) -> Result<u64, StoreError> {
        let database = &self.0.fold()?.database;
        let first = "SELECT coalesce((SELECT first FROM audit WHERE max_ms >= ? ORDER BY first LIMIT 1),
            (SELECT max(first) FROM audit), 0)";
        let first = database.connection.query_row(first, [clamp(since_ms)], |row| row.get::<_, i64>(0));
        Ok(first.map_err(StoreError::sqlite(&database.path))? as u64)
    }

    /// Gives `take` each block that may match, as [`AuditQuery::search`] wants it. That returns how
    /// many entries the page now has. Returns where the next page starts.
    fn scan(
        &self,
        query: &AuditQuery,
        mut take: impl FnMut(Block, u64) -> usize,
    ) -> Result<Option<u64>, StoreError> {
        let back = self.0.fold()?;
        let (connection, trail) = (&back.database.connection, back.database.trail());
        let read = |row: &Row| {
            let body = decompress(row.get_ref(3)?.as_blob()?);
            let before_gap_ms: Option<i64> = row.get(4)?;
            let lacks = |needle| memchr::memmem::find(&body, needle).is_none();
            if before_gap_ms.is_none() && query.needle().is_some_and(lacks) {
                return Ok(None);
            }
            let block = Block {
                trail: trail.id,
                first: row.get::<_, i64>(0)? as u64,
                previous: Hash(row.get(1)?),
                hash: Hash(row.get(2)?),
                entries: decode(&body),
                node: None,
                attestation: None,
            };
            Ok(Some((block, before_gap_ms.unwrap_or(0) as u64)))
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
                let Some((block, previous_ms)) = block? else { continue };
                let after = clamp(block.first).saturating_add(1);
                if take(block, previous_ms) >= PAGE_ENTRIES {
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
