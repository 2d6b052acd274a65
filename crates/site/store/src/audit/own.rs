//! Keeps a share of the size limit for the machine's own entries, since other nodes choose how many copies it gets.
//!
//! Its latest own entries are stored again as they leave, up to half of the limit before compression.

use super::rows::Rows;
use super::table::decode;
use super::{Entry, Stored};

/// The blocks that stand for the whole trail.
const SAMPLES: u64 = 32;
/// It samples this many times while the trail turns over.
const SAMPLINGS: u64 = 8;

#[derive(Clone, Copy, Default)]
pub struct OwnShare {
    /// Own entries from this time on are within it.
    pub since_ms: u64,
    /// The size of all blocks at which to sample again.
    due: u64,
}

impl OwnShare {
    pub fn renew(self, rows: &Rows, limit_bytes: u64) -> rusqlite::Result<Self> {
        let head = rows.head;
        if head.bytes < self.due {
            return Ok(self);
        }
        let (stride, mut own) = ((head.end - head.start).div_ceil(SAMPLES).max(1), Vec::new());
        for number in (head.start + stride / 2..head.end).step_by(stride as usize) {
            let Some(row) = rows.holding(number)? else { continue };
            let entries = rows.body(&row)?.map_or(Vec::new(), |body| decode(&body));
            let weigh = |entry| stored_bytes(entry) * stride as f64 / entries.len() as f64;
            own.extend(entries.iter().filter(|it| !it.is_copy()).map(|it| (it.unix_ms(), weigh(it))));
        }
        own.sort_unstable_by_key(|(unix_ms, _)| *unix_ms);
        let mut room = limit_bytes as f64 / 2.0;
        let first_without_room = own.iter().rev().find(|(_, bytes)| {
            room -= bytes;
            room < 0.0
        });
        let since_ms = first_without_room.map_or(0, |(unix_ms, _)| unix_ms.saturating_add(1));
        // It never goes back, or earlier entries would outlast later ones.
        Ok(Self { since_ms: since_ms.max(self.since_ms), due: head.bytes + limit_bytes / SAMPLINGS })
    }
}

fn stored_bytes(entry: &Entry) -> f64 {
    postcard::experimental::serialized_size(&Stored::from(entry)).expect("plain data serialises") as f64
}
