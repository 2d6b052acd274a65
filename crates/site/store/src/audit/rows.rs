//! Reads the trail's rows, and believes none that it has not checked.
//!
//! A seal vouches for a row's columns, and so for the hash of its body. Rows must also follow one another from
//! the trail's start to its end, which the sealed summary gives.

use std::ops::{ControlFlow, Range};

use rusqlite::{Connection, OptionalExtension};
use serde::Serialize;
use uuid::Uuid;

use super::table::{Head, clamp, decode, decompress};
use super::{Entry, Event, Hash};
use crate::error::is_bad_page;
use crate::seal::{Sealer, TAG_BYTES};

/// A table of its own, so that a migration need not rewrite the blocks.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS audit_seals (
        first INTEGER PRIMARY KEY, after INTEGER NOT NULL, stored_ms INTEGER NOT NULL, tag BLOB NOT NULL
    );";

const SELECT: &str = "
    SELECT audit.first, after, position, min_ms, max_ms, stored_ms, previous, hash, tag
    FROM audit CROSS JOIN audit_seals USING (first)
    WHERE audit.first >= coalesce((SELECT max(first) FROM audit WHERE first <= ?), 0)
    ORDER BY audit.first";

/// In entries. A search for the end of one bad page passes over no more sound ones than this, if another follows.
const LONGEST_STRIDE: u64 = 256;

/// All that is stored about a block but its entries.
#[derive(Clone, Copy, Serialize)]
pub struct Row {
    pub first: u64,
    /// The number of the entry after the last.
    pub end: u64,
    /// The size of all blocks before this one, dropped or not.
    pub position: u64,
    /// 0 in a block with a gap, since the entries that were lost may be of any age.
    pub min_ms: u64,
    pub max_ms: u64,
    /// The trail's running time when it was stored.
    pub stored_ms: u64,
    pub previous: Hash,
    pub hash: Hash,
}

impl Row {
    /// The columns are in the order of the fields.
    pub fn parse(columns: &rusqlite::Row) -> rusqlite::Result<Self> {
        let number = |index| columns.get::<_, i64>(index).map(|number| number as u64);
        Ok(Self {
            first: number(0)?,
            end: number(1)?,
            position: number(2)?,
            min_ms: number(3)?,
            max_ms: number(4)?,
            stored_ms: number(5)?,
            previous: Hash(columns.get(6)?),
            hash: Hash(columns.get(7)?),
        })
    }

    pub fn insert(&self, connection: &Connection, body: &[u8]) -> rusqlite::Result<()> {
        let [first, position, min_ms, max_ms] =
            [self.first, self.position, self.min_ms, self.max_ms].map(clamp);
        let mut insert = connection.prepare_cached("INSERT INTO audit VALUES (?, ?, ?, ?, ?, ?, ?)")?;
        insert.execute((first, position, min_ms, max_ms, self.previous.0, self.hash.0, body)).map(drop)
    }

    pub fn seal(&self, connection: &Connection, sealer: &Sealer, trail: Uuid) -> rusqlite::Result<()> {
        let seal = (clamp(self.first), clamp(self.end), clamp(self.stored_ms), sealer.tag(&(trail, self)));
        connection
            .prepare_cached("INSERT OR REPLACE INTO audit_seals VALUES (?, ?, ?, ?)")?
            .execute(seal)
            .map(drop)
    }

    /// The entries in postcard form, if `body` is this row's.
    pub fn open(&self, trail: Uuid, body: &[u8]) -> Option<Vec<u8>> {
        Some(decompress(body))
            .filter(|body| Hash::of_block(trail, self.first, self.previous, body) == self.hash)
    }
}

pub enum Piece {
    Row(Row),
    /// Entries whose rows are missing or altered.
    Damage(Range<u64>),
}

pub struct Rows<'a> {
    pub connection: &'a Connection,
    pub sealer: &'a Sealer,
    pub head: &'a Head,
}

impl Rows<'_> {
    /// Accounts for every entry from number `from` on, in order. Returns the first that it did not get to.
    pub fn walk(
        &self,
        from: u64,
        mut visit: impl FnMut(Piece) -> rusqlite::Result<ControlFlow<()>>,
    ) -> rusqlite::Result<u64> {
        let mut next = from.max(self.head.start);
        let mut seek = next;
        loop {
            match self.walk_from(seek, &mut next, &mut visit) {
                Ok(ControlFlow::Break(())) => return Ok(next),
                Ok(ControlFlow::Continue(())) => break,
                Err(error) if is_bad_page(&error) => match self.readable_after(seek.max(next))? {
                    Some(later) => seek = later,
                    None => break,
                },
                Err(error) => return Err(error),
            }
        }
        if next < self.head.end {
            let _ = visit(Piece::Damage(next..self.head.end))?;
        }
        Ok(self.head.end)
    }

    /// `next` is the first entry that has not been accounted for.
    fn walk_from(
        &self,
        seek: u64,
        next: &mut u64,
        visit: &mut impl FnMut(Piece) -> rusqlite::Result<ControlFlow<()>>,
    ) -> rusqlite::Result<ControlFlow<()>> {
        let mut select = self.connection.prepare_cached(SELECT)?;
        let mut found = select.query([clamp(seek)])?;
        while let Some(columns) = found.next()? {
            let tag = columns.get::<_, [u8; TAG_BYTES]>(8).ok();
            let is_next = |row: &Row| {
                row.end > *next && tag.is_some_and(|tag| self.sealer.vouches(tag, &(self.head.id, row)))
            };
            let Some(row) = Row::parse(columns).ok().filter(is_next) else { continue };
            let lost = std::mem::replace(next, row.first)..row.first;
            if !lost.is_empty() && visit(Piece::Damage(lost))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
            *next = row.end;
            if visit(Piece::Row(row))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The first entry number past a bad page.
    fn readable_after(&self, mut bad: u64) -> rusqlite::Result<Option<u64>> {
        let can_read = |number| match self.connection.prepare_cached(SELECT)?.exists([clamp(number)]) {
            Err(error) if is_bad_page(&error) => Ok(false),
            found => found.map(|_| true),
        };
        let mut stride = 1;
        while bad < self.head.end && !can_read(bad + stride)? {
            (bad, stride) = (bad + stride, (2 * stride).min(LONGEST_STRIDE));
        }
        if bad >= self.head.end {
            return Ok(None);
        }
        while stride > 1 {
            stride /= 2;
            bad += if can_read(bad + stride)? { 0 } else { stride };
        }
        Ok(Some(bad + 1))
    }

    /// The row that holds this entry, unless it is damaged or dropped.
    pub fn holding(&self, number: u64) -> rusqlite::Result<Option<Row>> {
        let mut found = None;
        self.walk(number, |piece| {
            if let Piece::Row(row) = piece {
                found = Some(row).filter(|row| row.first <= number);
            }
            Ok(ControlFlow::Break(()))
        })?;
        Ok(found)
    }

    /// The row's entries in postcard form, unless they are damaged.
    pub fn body(&self, row: &Row) -> rusqlite::Result<Option<Vec<u8>>> {
        Ok(self.stored_body(row)?.and_then(|body| row.open(self.head.id, &body)))
    }

    /// Unchecked, and still compressed.
    pub fn stored_body(&self, row: &Row) -> rusqlite::Result<Option<Vec<u8>>> {
        let mut select = self.connection.prepare_cached("SELECT body FROM audit WHERE first = ?")?;
        match select.query_row([clamp(row.first)], |columns| Ok(columns.get(0).ok())).optional() {
            Err(error) if is_bad_page(&error) => Ok(None),
            body => Ok(body?.flatten()),
        }
    }

    pub fn last(&self) -> rusqlite::Result<Option<Row>> {
        self.holding(self.head.end.saturating_sub(1))
    }

    /// Whether the last entry says that the node stopped in good order.
    pub fn ends_with_a_stop(&self) -> rusqlite::Result<bool> {
        let Some(row) = self.last()? else { return Ok(false) };
        let last = self.body(&row)?.and_then(|body| decode(&body).pop());
        Ok(matches!(last, Some(Entry::Event(event)) if event.kind == Event::STOPPED))
    }
}
