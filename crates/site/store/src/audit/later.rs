//! Finds the entries that the size limit would drop ahead of older ones.
//!
//! A machine stores its partner's old entries after the new ones that it gets while it copies them. The chain can only
//! lose its start, so those new ones are stored again at its end as they leave.

use std::ops::Range;

use super::Entry;
use super::rows::{Row, Rows};
use super::table::decode;

/// Older entries are looked for at places this many to the trail, so a short copy causes no repeats.
const PLACES: u64 = 128;
/// The search goes as far as the last copy, and to at least this many places, since a store from before format 6 does not
/// say where its copies are. It goes no further, where only a wrong clock can have made entries look old.
const LEAST_PROBES: u64 = 16;

impl Rows<'_> {
    /// Those of the `leaving` rows' entries that are later than a whole block among those from number `start` on, or that
    /// are within the machine's [own share](super::own), which begins at `own_ms.start`.
    ///
    /// None is from `own_ms.end` on, since a date that is far ahead would keep its entry for ever.
    pub fn later_entries(
        &self,
        leaving: &[Row],
        start: u64,
        own_ms: Range<u64>,
    ) -> rusqlite::Result<Vec<Entry>> {
        let (stride, mut older_ms, mut later) = ((self.head.end - start) / PLACES, u64::MAX, Vec::new());
        let probes = (self.head.copied_until.saturating_sub(start) / stride.max(1)).max(LEAST_PROBES);
        for probe in (1..=probes).filter(|_| stride > 0 && !leaving.is_empty()) {
            older_ms = self.holding(start + probe * stride)?.map_or(older_ms, |row| row.max_ms.min(older_ms));
        }
        // A gap from before the trail's new beginning says no more than that does.
        let is_own = |entry: &Entry| !entry.is_copy() && !entry.original().as_ref().unwrap_or(entry).is_gap();
        let is_kept = |entry: &Entry| {
            (older_ms.saturating_add(1)..own_ms.end).contains(&entry.unix_ms())
                || is_own(entry) && own_ms.contains(&entry.unix_ms())
        };
        for row in leaving.iter().filter(|row| row.max_ms > older_ms || row.max_ms >= own_ms.start) {
            let entries = self.body(row)?.map_or(Vec::new(), |body| decode(&body));
            later.extend(entries.into_iter().filter(is_kept));
        }
        Ok(later)
    }
}
