//! The rows on disk. SQLite checks nothing outside its log, so each has a checksum.

use std::cell::Cell;

use rusqlite::types::{FromSql, Value};
use rusqlite::{Connection, Error, OptionalExtension, Params, Result, ffi, params_from_iter};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::rows::{Entry, Fate, Row};
use crate::host::Pair;
use crate::planted::{self, Bug};

/// Rows go by `clock`, which counts the seconds that the book has been open with anything in it, so no jump of the
/// machine's clock can end one early.
///
/// Release 0.3.0 must be able to take the file back, so `keys` cannot grow, and a row's further columns are in
/// `notes`, which that release does not keep up. A row with no note is unchecked.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    BEGIN;
    CREATE TABLE IF NOT EXISTS keys (
        master TEXT, slave TEXT, id BLOB, fate INTEGER NOT NULL, until INTEGER NOT NULL,
        pad BLOB, hidden BLOB, expires INTEGER, has_twin INTEGER, print BLOB, run INTEGER, was_copied INTEGER,
        UNIQUE (master, slave, id)
    );
    CREATE INDEX IF NOT EXISTS keys_by_end ON keys (until);
    CREATE INDEX IF NOT EXISTS keys_by_pair ON keys (master, slave);
    CREATE INDEX IF NOT EXISTS keys_by_id ON keys (id);
    CREATE INDEX IF NOT EXISTS keys_by_pad ON keys (master, slave, pad) WHERE hidden NOT NULL;
    CREATE TABLE IF NOT EXISTS notes (place INTEGER PRIMARY KEY, master_revoked, slave_revoked, sum);
    CREATE TABLE IF NOT EXISTS tenants (
        master, slave, peer, master_revoked, slave_revoked,
        PRIMARY KEY (master, slave, peer, master_revoked, slave_revoked)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS duties (place INTEGER PRIMARY KEY AUTOINCREMENT, queue, id, until, duty, sum);
    CREATE INDEX IF NOT EXISTS duties_by_queue ON duties (queue);
    CREATE INDEX IF NOT EXISTS duties_by_id ON duties (id);
    CREATE INDEX IF NOT EXISTS duties_by_end ON duties (until);
    CREATE TABLE IF NOT EXISTS clock AS SELECT 0 AS now, 0 AS run;
    CREATE TABLE IF NOT EXISTS noted AS SELECT 0 AS run;
    COMMIT;";

/// By their numbers on disk.
const FATES: [Fate; 5] = [Fate::Held, Fate::Claimed, Fate::Voided, Fate::Barred, Fate::Dropped];
/// Those of `keys`, and then the two counts in `notes`.
const COLUMNS: usize = 14;
const FATE: usize = 3;
const HAS_TWIN: usize = 8;
const WAS_COPIED: usize = 11;

pub(super) struct Stored {
    pub place: Option<i64>,
    pub pair: Pair,
    pub id: Uuid,
    /// One of [`FATES`].
    pub fate: Fate,
    pub until: i64,
    pub pad: Option<Uuid>,
    pub entry: Option<Entry>,
    /// The run that was sent it, unless it came by a copy.
    pub run: Option<i64>,
    /// Another book had it before this one had caught up.
    pub was_copied: bool,
}

impl Stored {
    fn values(&self) -> [Value; COLUMNS] {
        let (blob, entry) = (|bytes: &[u8]| bytes.to_vec(), self.entry.as_ref());
        let revoked = |which: usize| entry.and_then(|entry| Some(entry.revoked?[which])).into();
        [
            self.pair.master.clone().into(),
            self.pair.slave.clone().into(),
            blob(self.id.as_bytes()).into(),
            (0..).zip(FATES).find_map(|(number, fate): (u8, _)| (fate == self.fate).then_some(number)).into(),
            self.until.into(),
            self.pad.map(|pad| blob(pad.as_bytes())).into(),
            entry.map(|entry| blob(entry.hidden.expose())).into(),
            entry.map(|entry| entry.expires_unix_s).into(),
            entry.map(|entry| entry.has_twin).into(),
            entry.map(|entry| blob(&entry.print)).into(),
            self.run.into(),
            self.was_copied.into(),
            revoked(0),
            revoked(1),
        ]
    }

    fn of(place: i64, values: &[Value]) -> Option<Self> {
        fn get<T: FromSql>(values: &[Value], column: usize) -> Option<T> {
            T::column_result((&values[column]).into()).ok()
        }
        let (id, pad) =
            (Uuid::from_bytes(get(values, 2)?), get::<Option<_>>(values, 5)?.map(Uuid::from_bytes));
        let entry = match get::<Option<Vec<u8>>>(values, 6)? {
            None => None,
            Some(hidden) => Some(Entry {
                id,
                pad: pad?,
                hidden: hidden.into(),
                expires_unix_s: get(values, 7)?,
                has_twin: get(values, HAS_TWIN)?,
                print: get(values, 9)?,
                revoked: get(values, 12).zip(get(values, 13)).map(Into::into),
            }),
        };
        Some(Self {
            place: Some(place),
            pair: Pair { master: get(values, 0)?, slave: get(values, 1)? },
            id,
            fate: *FATES.get(usize::from(get::<u8>(values, FATE)?))?,
            until: get(values, 4)?,
            pad,
            entry,
            run: get(values, 10)?,
            was_copied: get(values, WAS_COPIED).unwrap_or_default(),
        })
    }
}

pub(super) fn checksum(values: &[Value]) -> Value {
    let mut digest = Sha256::new();
    for value in values {
        let (kind, bytes): (u8, &[u8]) = match value {
            Value::Null => (0, &[]),
            Value::Integer(number) => (1, &number.to_le_bytes()),
            Value::Real(number) => (2, &number.to_le_bytes()),
            Value::Text(text) => (3, text.as_bytes()),
            Value::Blob(bytes) => (4, bytes),
        };
        digest =
            digest.chain_update([kind]).chain_update((bytes.len() as u64).to_le_bytes()).chain_update(bytes);
    }
    digest.finalize()[..8].to_vec().into()
}

/// The book, within one transaction.
pub struct Table<'a> {
    pub(super) database: &'a Connection,
    pub(super) now: i64,
    pub(super) run: i64,
    /// A damaged row has been dropped, so what was just read may lack something.
    pub(super) has_lost_a_row: Cell<bool>,
}

impl<'a> Table<'a> {
    /// Begins a run.
    pub(super) fn prepare(database: &Connection) -> Result<()> {
        database.set_prepared_statement_cache_capacity(32);
        database.execute_batch(SCHEMA)?;
        let transaction = database.unchecked_transaction()?;
        if database.query_row("SELECT noted.run != clock.run FROM noted, clock", [], |row| row.get(0))? {
            Table::of(database)?.review_notes()?;
        }
        database.execute_batch(
            "UPDATE clock SET run = run + 1; UPDATE noted SET run = (SELECT run FROM clock)",
        )?;
        transaction.commit()
    }

    /// After a run of release 0.3.0. It may have claimed a row, marked it as a twin or as copied, or put another in its place.
    fn review_notes(&self) -> Result<()> {
        self.execute("DELETE FROM notes WHERE place NOT IN (SELECT rowid FROM keys)", [])?;
        let mut select = self.database.prepare("SELECT place FROM notes")?;
        for place in select.query_map([], |row| row.get(0))?.collect::<Result<Vec<i64>>>()? {
            let (values, sum) = self.values_at(place)?;
            let was = |changes: u8| {
                let mut earlier = values.clone();
                let changed = [FATE, HAS_TWIN, WAS_COPIED]
                    .into_iter()
                    .enumerate()
                    .filter(|(bit, _)| changes >> bit & 1 == 1);
                changed.for_each(|(_, column)| earlier[column] = Value::Integer(0));
                checksum(&earlier) == sum
            };
            match (0..8).any(was) {
                true => {
                    self.execute("UPDATE notes SET sum = ? WHERE place = ?", (checksum(&values), place))?
                }
                false => self.execute("DELETE FROM notes WHERE place = ?", [place])?,
            }
        }
        Ok(())
    }

    pub(super) fn of(database: &'a Connection) -> Result<Self> {
        let (now, run) =
            database.prepare_cached("SELECT now, run FROM clock")?.query_row([], |row| row.try_into())?;
        Ok(Self { database, now, run, has_lost_a_row: false.into() })
    }

    /// Counts a second.
    pub(super) fn tick(&self) -> Result<()> {
        let has_any = "EXISTS (SELECT 1 FROM keys) OR EXISTS (SELECT 1 FROM duties)";
        self.execute(&format!("UPDATE clock SET now = now + 1 WHERE {has_any}"), [])?;
        self.execute("DELETE FROM duties WHERE until < ?", [self.now])
    }

    pub(super) fn execute(&self, statement: &str, values: impl Params) -> Result<()> {
        self.database.prepare_cached(statement)?.execute(values).map(drop)
    }

    /// The sound rows that `condition` finds. If one is not as `expected`, an index is damaged.
    pub(super) fn select(
        &self,
        condition: &str,
        values: impl Params,
        expected: impl Fn(&Stored) -> bool,
    ) -> Result<Vec<Stored>> {
        let mut select = self.database.prepare_cached(&format!("SELECT keys.rowid FROM keys {condition}"))?;
        let places: Vec<i64> = select.query_map(values, |row| row.get(0))?.collect::<Result<_>>()?;
        let rows: Vec<Stored> =
            places.into_iter().filter_map(|place| self.read(place).transpose()).collect::<Result<_>>()?;
        Some(rows).filter(|rows| rows.iter().all(expected)).ok_or_else(damaged_index)
    }

    /// With the checksum in its note.
    fn values_at(&self, place: i64) -> Result<(Vec<Value>, Value)> {
        let mut select = self.database.prepare_cached(
            "SELECT keys.*, master_revoked, slave_revoked, sum
             FROM keys LEFT JOIN notes ON place = keys.rowid WHERE keys.rowid = ?",
        )?;
        let values = select.query_row([place], |row| Ok(values_of(row, COLUMNS + 1))).optional()?;
        let mut values = values.ok_or_else(damaged_index)?;
        let sum = values.remove(COLUMNS);
        Ok((values, sum))
    }

    fn read(&self, place: i64) -> Result<Option<Stored>> {
        let (values, sum) = self.values_at(place)?;
        let is_sound = sum == Value::Null || sum == checksum(&values) || planted::has(Bug::NoChecksum);
        let stored = Stored::of(place, &values).filter(|_| is_sound);
        if stored.is_none() {
            tracing::error!("a row of crossings.db is damaged, and will be copied from other machines");
            self.has_lost_a_row.set(true);
            self.delete(place)?;
        }
        Ok(stored)
    }

    pub(super) fn write(&self, stored: &mut Stored) -> Result<()> {
        let values = stored.values();
        let [own @ .., master_revoked, slave_revoked] = &values;
        let statement = match stored.place {
            None => "INSERT INTO keys VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
            Some(_) => {
                "UPDATE keys SET (fate, until, pad, hidden, expires, has_twin, print, run, was_copied)
                 = (?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ?12) WHERE rowid = ?13"
            }
        };
        self.execute(statement, params_from_iter(own.iter().chain(&stored.place.map(Value::from))))?;
        let place = *stored.place.get_or_insert(self.database.last_insert_rowid());
        self.execute(
            "REPLACE INTO notes VALUES (?, ?, ?, ?)",
            (place, master_revoked, slave_revoked, checksum(&values)),
        )
    }

    pub(super) fn delete(&self, place: i64) -> Result<()> {
        self.execute("DELETE FROM keys WHERE rowid = ?", [place])?;
        self.execute("DELETE FROM notes WHERE place = ?", [place])
    }

    pub(super) fn row(&self, stored: Stored) -> Row {
        let fate = match (stored.fate, stored.run) {
            (Fate::Held, None) => Fate::Copied,
            (Fate::Held, Some(run)) if run != self.run => Fate::Stale,
            (fate, _) => fate,
        };
        let keep_s = stored.until.saturating_sub(self.now).clamp(0, u32::MAX.into()) as u32;
        let Stored { id, entry, pad, place, .. } = stored;
        Row { id, fate, entry, pad, place: place.unwrap_or_default(), keep_s }
    }
}

/// Text that damage has made invalid is read as null.
pub(super) fn values_of(row: &rusqlite::Row, columns: usize) -> Vec<Value> {
    Vec::from_iter((0..columns).map(|column| row.get(column).unwrap_or(Value::Null)))
}

fn damaged_index() -> Error {
    Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), Some("an index is damaged".into()))
}
