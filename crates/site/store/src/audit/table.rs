//! Adds blocks to the trail and drops old ones.

use std::ops::ControlFlow;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::own::OwnShare;
use super::rows::{self, Piece, Row, Rows};
use super::{Encoded, Entry, Hash, Retention, Stored};
use crate::seal::Sealer;

/// `body` is compressed, and [`Row`] describes the rest.
pub const SCHEMA: &str = "
    CREATE TABLE audit (
        first INTEGER PRIMARY KEY, position INTEGER NOT NULL, min_ms INTEGER NOT NULL,
        max_ms INTEGER NOT NULL, previous BLOB NOT NULL, hash BLOB NOT NULL, body BLOB NOT NULL
    );";

pub const MAX_BLOCK_ENTRIES: usize = 1000;
/// What a block costs besides its body: the other columns and SQLite's bookkeeping.
const ROW_BYTES: u64 = 128;
/// Dropping a backlog a little at a time keeps folds, and so erasure, prompt.
const EXTRA_DROPS_PER_FOLD: usize = 16;
/// The fastest. Names, paths and the leading digits of times and IDs repeat, and the rest is random.
const ZSTD_LEVEL: i32 = 1;
pub const DAY_MS: u64 = 86_400_000;

/// Where the trail begins and ends.
#[derive(Serialize, Deserialize)]
pub struct Head {
    pub id: Uuid,
    /// The number of the next entry.
    pub end: u64,
    pub hash: Hash,
    /// The size of all blocks, dropped or not.
    pub bytes: u64,
    /// The number of the first entry that retention has not dropped.
    pub start: u64,
    /// Advances with the monotonic clock, while the store is open.
    pub running_ms: u64,
    /// Where the last entries that were copied from a partner end. Until then, the trail is not in the order of its dates.
    pub copied_until: u64,
    #[serde(skip)]
    own: OwnShare,
}

impl Head {
    pub fn new() -> Self {
        let id = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        Self {
            id,
            end: 0,
            hash: Hash::default(),
            bytes: 0,
            start: 0,
            running_ms: 0,
            copied_until: 0,
            own: OwnShare::default(),
        }
    }

    /// Returns the new rows, which have yet to be sealed. The `max_ms` of each is at least `least_ms`.
    pub fn append(
        &mut self,
        connection: &Connection,
        entries: &[Encoded],
        least_ms: u64,
    ) -> rusqlite::Result<Vec<Row>> {
        let add = |block: &[Encoded]| {
            let mut body = postcard::to_stdvec(&block.len()).expect("a number serialises");
            block.iter().for_each(|entry| body.extend_from_slice(entry.bytes));
            let (min_ms, max_ms) = time_span(block.iter().map(|entry| (entry.unix_ms, entry.is_gap)));
            let max_ms = max_ms.max(least_ms);
            let row = Row {
                first: self.end,
                end: self.end + block.len() as u64,
                position: self.bytes,
                min_ms,
                max_ms,
                stored_ms: self.running_ms,
                previous: self.hash,
                hash: Hash::of_block(self.id, self.end, self.hash, &body),
            };
            let body = zstd::bulk::compress(&body, ZSTD_LEVEL).expect("any bytes can be compressed");
            row.insert(connection, &body)?;
            (self.end, self.hash) = (row.end, row.hash);
            self.bytes += body.len() as u64 + ROW_BYTES;
            Ok(row)
        };
        entries.chunks(MAX_BLOCK_ENTRIES).map(add).collect()
    }

    /// Drops blocks from the start only, so what remains has no gap, and returns whether there were any.
    /// It drops `pace` bytes and a few blocks at most, and works off anything more over several folds.
    ///
    /// A block is old only when the wall clock and the running time both say so, since the first can jump.
    /// [Later entries](super::later), and the latest of [its own](super::own), are stored again, unless the disk `needs_room` at once.
    pub fn trim(
        &mut self,
        connection: &Connection,
        sealer: &Sealer,
        keep: Retention,
        now_ms: u64,
        pace: u64,
        needs_room: bool,
    ) -> rusqlite::Result<bool> {
        let limit_bytes = u64::from(keep.megabytes) * 1_000_000;
        let min_position = self.bytes.saturating_sub(limit_bytes);
        let keep_ms = u64::from(keep.days) * DAY_MS;
        let (mut start, mut oldest, mut extra) = (self.start, None, 0);
        let (rows, mut early) = (Rows { connection, sealer, head: self }, Vec::new());
        rows.walk(self.start, |piece| {
            // Damage has no age, and goes with the block after it.
            let Piece::Row(row) = piece else { return Ok(ControlFlow::Continue(())) };
            let is_old = row.max_ms + keep_ms < now_ms && row.stored_ms + keep_ms <= self.running_ms;
            extra += usize::from(row.position - *oldest.get_or_insert(row.position) >= pace);
            if (row.position >= min_position && !is_old) || extra > EXTRA_DROPS_PER_FOLD {
                return Ok(ControlFlow::Break(()));
            }
            start = row.end;
            early.extend((!is_old && !needs_room).then_some(row));
            Ok(ControlFlow::Continue(()))
        })?;
        let own = if early.is_empty() { self.own } else { self.own.renew(&rows, limit_bytes)? };
        let own_ms = own.since_ms.max(now_ms.saturating_sub(keep_ms))..now_ms + DAY_MS;
        let later = rows.later_entries(&early, start, own_ms)?;
        // Anything after a stop would make it look like a crash.
        let must_wait = !later.is_empty() && rows.ends_with_a_stop()?;
        let last_ms = if later.is_empty() { 0 } else { rows.last()?.map_or(0, |row| row.max_ms) };
        self.own = own;
        if start == self.start || must_wait {
            return Ok(false);
        }
        self.store_again(connection, sealer, &later, last_ms)?;
        self.start = start;
        for delete in ["DELETE FROM audit WHERE first < ?", "DELETE FROM audit_seals WHERE first < ?"] {
            connection.prepare_cached(delete)?.execute([clamp(start)])?;
        }
        Ok(true)
    }

    /// Their rows take the date of the one before, or the rows ahead of them would in turn be stored again, for ever.
    fn store_again(
        &mut self,
        connection: &Connection,
        sealer: &Sealer,
        entries: &[Entry],
        last_ms: u64,
    ) -> rusqlite::Result<()> {
        let encode = |entry: &Entry| {
            postcard::to_stdvec(&Stored::from(&entry.to_store_again())).expect("plain data serialises")
        };
        let bytes = Vec::from_iter(entries.iter().map(encode));
        let encoded = entries.iter().zip(&bytes).map(|(it, bytes)| Encoded {
            bytes,
            unix_ms: it.unix_ms(),
            is_gap: it.original().as_ref().unwrap_or(it).is_gap(),
        });
        let added = self.append(connection, &Vec::from_iter(encoded), last_ms)?;
        added.iter().try_for_each(|row| row.seal(connection, sealer, self.id))
    }

    /// For a trail from before rows had seals. A row that its own block belies gets none, and reads as damage.
    pub fn seal_rows(&mut self, connection: &Connection, sealer: &Sealer) -> rusqlite::Result<()> {
        connection.execute_batch(rows::SCHEMA)?;
        let oldest = "SELECT coalesce(min(first), ?1) FROM audit WHERE first BETWEEN 0 AND ?1";
        self.start = connection.query_row(oldest, [clamp(self.end)], |row| row.get::<_, i64>(0))? as u64;
        let mut select = connection.prepare(
            "SELECT first, first, position, min_ms, max_ms, 0, previous, hash, body FROM audit ORDER BY first",
        )?;
        let (mut found, began_ms) = (select.query([])?, crate::unix_ms());
        while let Some(columns) = found.next()? {
            let (Ok(row), Ok(body)) = (Row::parse(columns), columns.get::<_, Vec<u8>>(8)) else { continue };
            let Some(entries) = row.open(self.id, &body).map(|body| decode(&body)) else { continue };
            if time_span(entries.iter().map(|it| (it.unix_ms(), it.is_gap()))) == (row.min_ms, row.max_ms) {
                // The node is taken to have run from each entry until its last.
                self.running_ms = self.running_ms.max(row.max_ms.min(began_ms));
                let end = row.first + entries.len() as u64;
                Row { end, stored_ms: self.running_ms, ..row }.seal(connection, sealer, self.id)?;
            }
        }
        Ok(())
    }
}

/// A row's `min_ms` and `max_ms`, from each entry's time and whether it is a gap.
fn time_span(entries: impl Iterator<Item = (u64, bool)>) -> (u64, u64) {
    entries.fold((u64::MAX, 0), |(min_ms, max_ms), (unix_ms, is_gap)| {
        let unix_ms = clamp(unix_ms) as u64;
        (if is_gap { 0 } else { min_ms.min(unix_ms) }, max_ms.max(unix_ms))
    })
}

/// For a trail from before `min_ms` showed gaps.
pub fn mark_gaps(connection: &Connection) -> rusqlite::Result<()> {
    let mut select = connection.prepare("SELECT first, body FROM audit")?;
    let (mut rows, mut marked) = (select.query([])?, Vec::<i64>::new());
    while let Some(row) = rows.next()? {
        if decode(&decompress(row.get_ref(1)?.as_blob()?)).iter().any(Entry::is_gap) {
            marked.push(row.get(0)?);
        }
    }
    let mut mark = connection.prepare("UPDATE audit SET min_ms = 0 WHERE first = ?")?;
    marked.into_iter().try_for_each(|first| mark.execute([first]).map(drop))
}

pub fn decode(body: &[u8]) -> Vec<Entry> {
    postcard::from_bytes::<Vec<Stored>>(body).unwrap_or_default().into_iter().map(Entry::from).collect()
}

/// A block's entries in postcard form. A damaged body reads as empty, and so fails its hash.
pub fn decompress(body: &[u8]) -> Vec<u8> {
    zstd::decode_all(body).unwrap_or_default()
}

/// SQLite's integers are signed.
pub fn clamp(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}
