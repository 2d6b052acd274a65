//! The entries that say who got a key, for a machine that has lost its copies of them.
//!
//! Each machine dates a copy by its own clock. So two entries are the same if they name one key, event and certificate
//! at about the same time.

use std::ops::Range;

use hashbrown::HashMap;
use keybraid_core::{AuditEntry, AuditEvent};

use super::AuditReader;
use crate::StoreError;

/// An entry whose dates differ by more is only kept twice.
const CLOCK_SLACK_MS: u64 = 2000;
/// The places at which a full trail's oldest entries are looked for.
const PROBES: u64 = 16;

impl AuditReader {
    /// As [`keys`](Self::keys), for the events that a recorder copies, with the copies.
    pub fn handovers(
        &self,
        time_ms: Range<u64>,
        from: u64,
    ) -> Result<(Vec<AuditEntry>, Option<u64>), StoreError> {
        self.keys_where(time_ms, from, |event| as_copy(event).is_some())
    }

    /// Whether the trail has each of these, as an original or as a copy.
    pub fn has_each(&self, entries: &[AuditEntry]) -> Result<Vec<bool>, StoreError> {
        let name = |it: &AuditEntry| {
            (it.id, as_copy(it.event).map(|copy| copy as u8), it.certificate.map(|it| it.0))
        };
        let mut held: HashMap<_, usize> = entries.iter().map(|entry| (name(entry), 0)).collect();
        let mut times = Vec::from_iter(entries.iter().map(|entry| entry.unix_ms));
        times.sort_unstable();
        for run in super::reader::runs(&times, |unix_ms| *unix_ms) {
            let time_ms = run.start.saturating_sub(CLOCK_SLACK_MS)..run.end.saturating_add(CLOCK_SLACK_MS);
            let mut next = Some(0);
            while let Some(from) = next {
                let page;
                (page, next) = self.handovers(time_ms.clone(), from)?;
                for entry in &page {
                    held.get_mut(&name(entry)).into_iter().for_each(|count| *count += 1);
                }
            }
        }
        // A key can be delivered more than once.
        let take_one = |entry| {
            let count = held.get_mut(&name(entry)).expect("each has a count");
            std::mem::replace(count, count.saturating_sub(1)) > 0
        };
        Ok(entries.iter().map(take_one).collect())
    }

    /// The time after which retention has dropped nothing, if it is a size of `megabytes` that drops entries.
    pub fn full_since_ms(&self, megabytes: u32) -> Result<Option<u64>, StoreError> {
        let database = &self.0.fold()?.database;
        let rows = database.trail();
        let oldest = rows.holding(rows.head.start).map_err(StoreError::sqlite(&database.path))?;
        // A trail that loses entries only by their age may have much room.
        let is_half_used = |position| rows.head.bytes - position >= u64::from(megabytes) * 500_000;
        let Some(first) = oldest.filter(|row| rows.head.start > 0 && is_half_used(row.position)) else {
            return Ok(None);
        };
        // Entries that were fetched are older than those ahead of them.
        let (stride, mut oldest_ms) = ((rows.head.end - rows.head.start).div_ceil(PROBES), first.max_ms);
        for probe in 1..PROBES {
            let row =
                rows.holding(rows.head.start + probe * stride).map_err(StoreError::sqlite(&database.path))?;
            oldest_ms = row.map_or(oldest_ms, |row| row.max_ms.min(oldest_ms));
        }
        Ok(Some(oldest_ms.saturating_add(CLOCK_SLACK_MS)))
    }

    /// No other node's entry is added as if it were this node's own.
    pub fn add_as_copies(&self, entries: Vec<AuditEntry>) -> Result<(), StoreError> {
        let copy = |entry: AuditEntry| Some(AuditEntry { event: as_copy(entry.event)?, ..entry });
        self.add_out_of_order(&Vec::from_iter(entries.into_iter().filter_map(copy)))
    }

    /// Whether this run has found its disk to be old.
    pub fn is_rolled_back(&self) -> bool {
        self.0.has_noted_rollback()
    }
}

fn as_copy(event: AuditEvent) -> Option<AuditEvent> {
    event.original().unwrap_or(event).copy()
}
