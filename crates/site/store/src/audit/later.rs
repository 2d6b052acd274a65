//! Finds the entries that the size limit would drop ahead of older ones.
//!
//! A machine stores its partner's old entries after the new ones that it gets while it copies them. The chain can only
//! lose its start, so those new ones are stored again at its end as they leave.

use super::rows::{Row, Rows};
use super::table::{DAY_MS, decode};
use super::{Entry, Event};

/// Older entries are looked for at places this many to the trail, so a short copy causes no repeats.
const PLACES: u64 = 128;
/// The search goes as far as the last copy, and to at least this many places, since a store from before format 6 does not
/// say where its copies are. It goes no further, where only a wrong clock can have made entries look old.
const LEAST_PROBES: u64 = 16;

impl Rows<'_> {
    /// Those of the `leaving` rows' entries that are later than a whole block among those from number `start` on.
    pub fn later_entries(&self, leaving: &[Row], start: u64, now_ms: u64) -> rusqlite::Result<Vec<Entry>> {
        let (stride, mut older_ms, mut later) = ((self.head.end - start) / PLACES, u64::MAX, Vec::new());
        let probes = (self.head.copied_until.saturating_sub(start) / stride.max(1)).max(LEAST_PROBES);
        for probe in (1..=probes).filter(|_| stride > 0 && !leaving.is_empty()) {
            older_ms = self.holding(start + probe * stride)?.map_or(older_ms, |row| row.max_ms.min(older_ms));
        }
        // A date that is further ahead would keep its entry for ever.
        let is_later = |entry: &Entry| entry.unix_ms() > older_ms && entry.unix_ms() < now_ms + DAY_MS;
        for row in leaving.iter().filter(|row| row.max_ms > older_ms) {
            let entries = self.body(row)?.map_or(Vec::new(), |body| decode(&body));
            later.extend(entries.into_iter().filter(|entry| is_later(entry) && can_move(entry)));
        }
        Ok(later)
    }
}

/// A start, a stop or a gap says something of the entries beside it.
fn can_move(entry: &Entry) -> bool {
    match entry {
        Entry::Event(event) => event.kind != Event::STARTED && event.kind != Event::STOPPED,
        other => !other.is_gap(),
    }
}
