//! Adds events to the trail, and reads it a bounded page at a time. Reading holds up no commit.

use std::collections::HashSet;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use keybraid_core::{AuditEntry, AuditEvent};
use serde::{Deserialize, Serialize};

use super::rows::Piece;
use super::table::decode;
use super::{AuditPage, AuditQuery, Block, Caller, Entry, Event, Gap, GapCause};
use crate::StoreError;
use crate::folder::Folder;

/// A page ends with the block that reaches this many entries.
const PAGE_ENTRIES: usize = 5000;
/// A page also ends after looking through this many entries, so a search cannot hold up erasure.
const SCAN_ENTRIES: u64 = 200_000;
/// And after checking this many rows, each of which may hold only one entry.
const SCAN_ROWS: usize = 20_000;
const EVENTS_PER_PART: usize = 4000;
const RUN_GAP_MS: u64 = 600_000;

enum Found {
    /// With the latest time in the block before, as [`AuditQuery::search`] wants it.
    Block(Box<Block>, u64),
    Damage(Range<u64>),
}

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
    /// The entries that it leaves out, since they cannot be read.
    #[serde(default)]
    pub damaged: Vec<Range<u64>>,
}

/// Its calls block. They see every commit that has returned.
#[derive(Clone)]
pub struct AuditReader(pub(crate) Arc<Folder>);

impl AuditReader {
    /// Adds these to the trail, all or none, and returns once they are durable.
    pub fn record(&self, events: impl IntoIterator<Item = Event>) -> Result<(), StoreError> {
        self.0.record(events)
    }

    /// The same for any number, in bounded memory. A crash or a failure may leave only the first few thousand.
    pub fn record_in_parts(&self, events: impl IntoIterator<Item = Event>) -> Result<(), StoreError> {
        let mut events = events.into_iter().peekable();
        loop {
            self.record(events.by_ref().take(EVENTS_PER_PART))?;
            if events.peek().is_none() {
                return Ok(());
            }
            // A fold holds the whole journal in memory.
            drop(self.0.fold()?);
        }
    }

    /// From now on, `hear` is called each time that events have become durable.
    pub fn on_events(&self, hear: impl Fn() + Send + 'static) {
        *self.0.hears_events.lock() = Some(Box::new(hear));
    }

    /// Counts a caller that was refused access, for the trail. It does not wait for the disk.
    pub fn refused(&self, caller: Caller, reason: impl ToString) {
        self.0.refusals.lock().add(caller, reason.to_string());
    }

    pub fn query(&self, query: &AuditQuery) -> Result<AuditPage, StoreError> {
        let mut page = AuditPage::default();
        page.next = self.scan(query, |found| {
            match found {
                Found::Block(block, previous_ms) => query.search(*block, previous_ms, &mut page),
                Found::Damage(lost) => {
                    page.gaps.push(Gap { cause: GapCause::Damage, before_ms: crate::unix_ms() });
                    page.damaged.push(lost);
                }
            }
            page.len()
        })?;
        // After the scan, so that it also covers what retention dropped meanwhile.
        let database = &self.0.back.lock().database;
        let first = database.trail().head.start;
        let oldest = database.trail().holding(first).map_err(StoreError::sqlite(&database.path))?;
        let unix_ms = oldest.map_or_else(crate::unix_ms, |row| row.max_ms);
        page.gaps.splice(..0, query.gap(GapCause::Beginning, unix_ms).filter(|_| query.from < first));
        Ok(page)
    }

    /// Every entry about a key in this time, from entry number `from`, and where the next page starts.
    /// It leaves out what it keeps as a recorder, and what is damaged, so that no copy gives that a good hash.
    pub fn keys(&self, time_ms: Range<u64>, from: u64) -> Result<(Vec<AuditEntry>, Option<u64>), StoreError> {
        self.keys_where(time_ms, from, |event| event.original().is_none())
    }

    pub(super) fn keys_where(
        &self,
        time_ms: Range<u64>,
        from: u64,
        is_wanted: impl Fn(AuditEvent) -> bool,
    ) -> Result<(Vec<AuditEntry>, Option<u64>), StoreError> {
        let (since_ms, until_ms, mut keys) = (Some(time_ms.start), Some(time_ms.end), Vec::new());
        let next = self.scan(&AuditQuery { since_ms, until_ms, from, ..AuditQuery::default() }, |found| {
            let Found::Block(block, _) = found else { return keys.len() };
            keys.extend(block.entries.into_iter().filter_map(|entry| match entry {
                Entry::Key(key) if time_ms.contains(&key.unix_ms) && is_wanted(key.event) => Some(key),
                _ => None,
            }));
            keys.len()
        })?;
        Ok((keys, next))
    }

    /// Those of the trail's latest entries about keys that are from this time on, and that a start after a crash follows.
    pub fn keys_before_crash(&self, since_ms: u64) -> Result<Vec<AuditEntry>, StoreError> {
        let (mut keys, mut before_crash) = (Vec::new(), 0);
        let mut next = Some(self.end().saturating_sub(SCAN_ENTRIES));
        while let Some(from) = next {
            let query = AuditQuery { since_ms: Some(since_ms), from, ..AuditQuery::default() };
            next = self.scan(&query, |found| {
                let Found::Block(block, _) = found else { return 0 };
                for entry in block.entries {
                    match entry {
                        Entry::Key(key) if key.unix_ms >= since_ms => keys.push(key),
                        Entry::Restarted { .. } => before_crash = keys.len(),
                        _ => {}
                    }
                }
                0
            })?;
        }
        keys.truncate(before_crash);
        Ok(keys)
    }

    /// Every entry that is added from now on has at least this number.
    pub fn end(&self) -> u64 {
        self.0.back.lock().database.trail().head.end
    }

    /// Adds those of these entries that the trail lacks, and returns how many that was.
    pub fn merge(&self, mut keys: Vec<AuditEntry>) -> Result<usize, StoreError> {
        let name = |key: &AuditEntry| (key.unix_ms, key.id, key.event as u8);
        // No clock gives a later time, and the index could not find it again.
        keys.retain(|key| key.unix_ms < i64::MAX as u64);
        keys.sort_by_key(name);
        let mut lacking: HashSet<_> = keys.iter().map(name).collect();
        for time_ms in runs(&keys, |key| key.unix_ms) {
            let mut next = Some(0);
            while let Some(from) = next {
                let held;
                (held, next) = self.keys(time_ms.clone(), from)?;
                held.iter().for_each(|key| _ = lacking.remove(&name(key)));
            }
        }
        keys.retain(|key| lacking.remove(&name(key)));
        self.add_out_of_order(&keys).map(|()| keys.len())
    }

    pub(super) fn add_out_of_order(&self, keys: &[AuditEntry]) -> Result<(), StoreError> {
        if !keys.is_empty() {
            self.0.fold()?.database.expect_copies(keys.len() as u64)?;
            self.0.commit(&[], keys.iter().map(Into::into).collect())?;
        }
        Ok(())
    }

    /// The page has yet to be [attested](ExportPage::attest).
    pub fn export(&self, query: &ExportQuery) -> Result<ExportPage, StoreError> {
        let (mut page, mut entries) = (ExportPage::default(), 0);
        let from = query.since_ms.map_or(Ok(0), |since_ms| self.first_since(since_ms))?.max(query.from);
        page.next = self.scan(&AuditQuery { from, ..AuditQuery::default() }, |found| {
            match found {
                Found::Block(block, _) => {
                    entries += block.entries.len();
                    page.blocks.push(*block);
                }
                Found::Damage(lost) => page.damaged.push(lost),
            }
            entries
        })?;
        Ok(page)
    }

    /// Where the first block that may have an entry this late starts, or else the last block.
    fn first_since(&self, since_ms: u64) -> Result<u64, StoreError> {
        let mut query = AuditQuery { since_ms: Some(since_ms), ..AuditQuery::default() };
        loop {
            let mut first = None;
            let next = self.scan(&query, |found| {
                first.get_or_insert(match found {
                    Found::Block(block, _) => block.first,
                    Found::Damage(lost) => lost.start,
                });
                PAGE_ENTRIES
            })?;
            match (first, next) {
                (Some(first), _) => return Ok(first),
                (None, Some(next)) => query.from = next,
                (None, None) => return Ok(self.end().saturating_sub(1)),
            }
        }
    }

    /// Gives `take` each block that may match. That returns how many entries the page now has.
    /// Returns where the next page starts.
    fn scan(
        &self,
        query: &AuditQuery,
        mut take: impl FnMut(Found) -> usize,
    ) -> Result<Option<u64>, StoreError> {
        let database = &self.0.fold()?.database;
        let rows = database.trail();
        let read = |piece: Piece| -> rusqlite::Result<Option<Found>> {
            let row = match piece {
                Piece::Row(row) => row,
                Piece::Damage(lost) => return Ok(Some(Found::Damage(lost))),
            };
            if row.max_ms < query.since_ms.unwrap_or(0) || row.min_ms >= query.until_ms.unwrap_or(u64::MAX) {
                return Ok(None);
            }
            let Some(body) = rows.body(&row)? else { return Ok(Some(Found::Damage(row.first..row.end))) };
            let has_gap = row.min_ms == 0;
            if !has_gap && !query.may_match(&body) {
                return Ok(None);
            }
            let before =
                row.first.checked_sub(1).filter(|_| has_gap).map_or(Ok(None), |at| rows.holding(at))?;
            let (trail, first, previous, hash) = (rows.head.id, row.first, row.previous, row.hash);
            let block = Block { trail, first, previous, hash, entries: decode(&body), ..Block::default() };
            Ok(Some(Found::Block(block.into(), before.map_or(0, |before| before.max_ms))))
        };
        let (stop, mut checked) = (query.from.max(rows.head.start).saturating_add(SCAN_ENTRIES), 0);
        let next = rows.walk(query.from, |piece| {
            checked += 1;
            let is_far = checked >= SCAN_ROWS || matches!(&piece, Piece::Row(row) if row.end >= stop);
            let found = read(piece)?;
            if let Some(Found::Damage(Range { start, end })) = found {
                tracing::error!(
                    "{}: audit entries {start} to {} are damaged",
                    database.path.display(),
                    end - 1
                );
                self.0.last_loss.note();
                // No page ends here, so the next one's reader knows whether it follows a hole.
                take(Found::Damage(start..end));
                return Ok(ControlFlow::Continue(()));
            }
            let is_full = found.map(&mut take).is_some_and(|entries| entries >= PAGE_ENTRIES);
            Ok(if is_full || is_far { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        });
        Ok(Some(next.map_err(StoreError::sqlite(&database.path))?).filter(|next| *next < rows.head.end))
    }
}

/// The times that these span, without the long gaps. Entries that were merged lie beside much later ones, and all between
/// need not be read.
pub(super) fn runs<T>(sorted: &[T], unix_ms: fn(&T) -> u64) -> impl Iterator<Item = Range<u64>> {
    let runs = sorted.chunk_by(move |earlier, later| unix_ms(later) - unix_ms(earlier) < RUN_GAP_MS);
    runs.map(move |run| unix_ms(&run[0])..unix_ms(&run[run.len() - 1]).saturating_add(1))
}
