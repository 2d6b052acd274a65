//! Adds blocks to the trail and drops old ones.

use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Encoded, Entry, Hash, Retention, Stored};

/// `position` is the size of all blocks before this one, dropped or not. `body` is compressed.
/// `min_ms` is 0 in a block with a gap, since the entries that were lost may be of any age.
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
const DAY_MS: u64 = 86_400_000;

/// Where the trail ends.
#[derive(Serialize, Deserialize)]
pub struct Head {
    pub id: Uuid,
    /// The number of the next entry.
    pub end: u64,
    hash: Hash,
    bytes: u64,
}

impl Head {
    pub fn new() -> Self {
        let id = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        Self { id, end: 0, hash: Hash::default(), bytes: 0 }
    }

    /// Returns the bytes added.
    pub fn append(&mut self, connection: &Connection, entries: &[Encoded]) -> rusqlite::Result<u64> {
        let before = self.bytes;
        let mut insert = connection.prepare_cached("INSERT INTO audit VALUES (?, ?, ?, ?, ?, ?, ?)")?;
        for block in entries.chunks(MAX_BLOCK_ENTRIES) {
            let mut body = postcard::to_stdvec(&block.len()).expect("a number serialises");
            block.iter().for_each(|entry| body.extend_from_slice(entry.bytes));
            let hash = Hash::of_block(self.id, self.end, self.hash, &body);
            let body = zstd::bulk::compress(&body, ZSTD_LEVEL).expect("any bytes can be compressed");
            let times = block.iter().map(|entry| clamp(entry.unix_ms));
            let (min_ms, max_ms) = (
                if block.iter().any(|entry| entry.is_gap) { Some(0) } else { times.clone().min() },
                times.max(),
            );
            insert.execute((
                clamp(self.end),
                clamp(self.bytes),
                min_ms,
                max_ms,
                self.hash.0,
                hash.0,
                &body,
            ))?;
            self.end += block.len() as u64;
            self.bytes += body.len() as u64 + ROW_BYTES;
            self.hash = hash;
        }
        Ok(self.bytes - before)
    }

    /// Drops blocks from the start only, so what remains has no gap. It keeps pace with the `added`
    /// bytes, and works off anything more over several folds.
    pub fn trim(
        &self,
        connection: &Connection,
        keep: Retention,
        now_ms: u64,
        added: u64,
    ) -> rusqlite::Result<()> {
        let min_position = clamp(self.bytes.saturating_sub(u64::from(keep.megabytes) * 1_000_000));
        let min_ms = clamp(now_ms.saturating_sub(u64::from(keep.days) * DAY_MS));
        let mut oldest =
            connection.prepare_cached("SELECT first, position, max_ms FROM audit ORDER BY first LIMIT 1")?;
        let (mut start, mut extra) = (None, 0);
        while let Some((first, position, max_ms)) =
            oldest.query_row([], |row| <(i64, i64, i64)>::try_from(row)).optional()?
        {
            extra += usize::from(position - *start.get_or_insert(position) >= clamp(added));
            if (position >= min_position && max_ms >= min_ms) || extra > EXTRA_DROPS_PER_FOLD {
                break;
            }
            connection.prepare_cached("DELETE FROM audit WHERE first = ?")?.execute([first])?;
        }
        Ok(())
    }
}

pub fn last_entry(connection: &Connection) -> rusqlite::Result<Option<Entry>> {
    let last = "SELECT body FROM audit ORDER BY first DESC LIMIT 1";
    let body: Option<Vec<u8>> = connection.query_row(last, [], |row| row.get(0)).optional()?;
    Ok(body.and_then(|body| decode(&decompress(&body)).pop()))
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
