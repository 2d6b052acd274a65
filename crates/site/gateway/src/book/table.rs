//! The rows on disk. SQLite checks nothing outside its log, so each has a [seal](super::seal).

use std::cell::Cell;

use rusqlite::types::{FromSql, Value};
use rusqlite::{Connection, Error, OptionalExtension, Params, Result, ffi, params_from_iter};
use sha2::{Digest, Sha256};
use uuid::Uuid;

use super::ids::{Listing, Owner};
use super::rows::{Entry, Fate, Row};
use super::seal::{Seal, Sealing, feed};
use crate::host::Pair;
use crate::planted::{self, Bug};

/// Rows go by `clock`, which counts the seconds that the book has been open with anything in it, so no jump of the
/// machine's clock can end one early.
///
/// The release before must be able to take the file back, so no table can grow. A row's further columns are in `notes`,
/// which release 0.3.0 did not keep up, and in `seals`, which release 0.4.0 does not. That one goes by a note's `sum`.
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
    CREATE TABLE IF NOT EXISTS sealing (wrapped, run);
    CREATE TABLE IF NOT EXISTS seals (place INTEGER PRIMARY KEY, extension, seal);
    CREATE TABLE IF NOT EXISTS ids (place INTEGER PRIMARY KEY AUTOINCREMENT, id, owner, until, seal, UNIQUE (id, owner));
    CREATE INDEX IF NOT EXISTS ids_by_owner ON ids (owner);
    CREATE INDEX IF NOT EXISTS ids_by_end ON ids (until);
    CREATE TABLE IF NOT EXISTS keepers (gateway PRIMARY KEY, nodes, seal);
    COMMIT;";

/// By their numbers on disk.
const FATES: [Fate; 5] = [Fate::Held, Fate::Claimed, Fate::Voided, Fate::Barred, Fate::Dropped];
/// Those of `keys`, the two counts in `notes`, and the extension.
const COLUMNS: usize = 15;
const FATE: usize = 3;
const HAS_TWIN: usize = 8;
const WAS_COPIED: usize = 11;
/// A checksum covers those before it.
const EXTENSION: usize = 14;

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
    fn values(&self, seal: &Seal) -> [Value; COLUMNS] {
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
            entry.map(|entry| blob(&seal.hide(self.id, entry.print))).into(),
            self.run.into(),
            self.was_copied.into(),
            revoked(0),
            revoked(1),
            entry.map(|entry| entry.extension.clone()).filter(|it| !it.is_empty()).into(),
        ]
    }

    fn of(place: i64, values: &[Value], seal: &Seal) -> Option<Self> {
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
                print: seal.reveal(id, get(values, 9)?),
                extension: get(values, EXTENSION).unwrap_or_default(),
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
    feed(values, |bytes| digest.update(bytes));
    digest.finalize()[..8].to_vec().into()
}

/// The book, within one transaction.
pub struct Table<'a> {
    pub(super) database: &'a Connection,
    pub(super) seal: &'a Seal,
    pub(super) now: i64,
    pub(super) run: i64,
    /// A damaged row has been dropped, so what was just read may lack something.
    pub(super) has_lost_a_row: Cell<bool>,
}

impl<'a> Table<'a> {
    /// Begins a run.
    pub(super) fn prepare(database: &Connection, sealing: &Sealing) -> Result<Seal> {
        database.set_prepared_statement_cache_capacity(64);
        database.execute_batch(SCHEMA)?;
        let transaction = database.unchecked_transaction()?;
        let (seal, is_new) = match sealing.unwrap(database)? {
            Some(seal) => (seal, false),
            None => (sealing.renew(database)?, true),
        };
        let (table, lags) = (Table::of(database, &seal)?, |name: &str| {
            database.query_row(&format!("SELECT {name}.run IS NOT clock.run FROM {name}, clock"), [], |row| {
                row.get(0)
            })
        });
        if sealing.trusts_unsealed {
            if lags("noted")? {
                table.review_notes()?;
            }
            if lags("sealing")? {
                table.seal_all()?;
            }
        } else if is_new && database.execute("DELETE FROM keys", [])? > 0 {
            tracing::error!(
                "crossings.db is not sealed under this storage key, and will be copied from other machines"
            );
            table.execute("DELETE FROM notes", [])?;
        }
        database.execute_batch(
            "UPDATE clock SET run = run + 1; UPDATE noted SET run = (SELECT run FROM clock);
             UPDATE sealing SET run = (SELECT run FROM clock)",
        )?;
        transaction.commit().map(|()| seal)
    }

    /// After a run of an earlier release, which also kept no register. A row of release 0.3.0 has no checksum.
    fn seal_all(&self) -> Result<()> {
        self.execute("DELETE FROM seals", [])?;
        for place in self.places("", [])? {
            let (values, [sum, _]) = self.values_at(place)?;
            let is_sound = sum == Value::Null || sum == checksum(&values[..EXTENSION]);
            let Some(mut row) = self.admit(place, &values, is_sound)? else { continue };
            self.write(&mut row)?;
            if row.fate != Fate::Barred {
                let owner = Owner::of(&row.pair, row.entry.and_then(|entry| entry.revoked));
                self.list_id(Listing(row.id, owner, self.time_left_s(row.until)))?;
            }
        }
        Ok(())
    }

    /// After a run of release 0.3.0. It may have claimed a row, marked it as a twin or as copied, or put another in its place.
    fn review_notes(&self) -> Result<()> {
        self.execute("DELETE FROM notes WHERE place NOT IN (SELECT rowid FROM keys)", [])?;
        let mut select = self.database.prepare("SELECT place FROM notes")?;
        for place in select.query_map([], |row| row.get(0))?.collect::<Result<Vec<i64>>>()? {
            let (mut values, [sum, _]) = self.values_at(place)?;
            values.truncate(EXTENSION);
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

    pub(super) fn of(database: &'a Connection, seal: &'a Seal) -> Result<Self> {
        let (now, run) =
            database.prepare_cached("SELECT now, run FROM clock")?.query_row([], |row| row.try_into())?;
        Ok(Self { database, seal, now, run, has_lost_a_row: false.into() })
    }

    /// Counts a second.
    pub(super) fn tick(&self) -> Result<()> {
        let has_any =
            "EXISTS (SELECT 1 FROM keys) OR EXISTS (SELECT 1 FROM duties) OR EXISTS (SELECT 1 FROM ids)";
        self.execute(&format!("UPDATE clock SET now = now + 1 WHERE {has_any}"), [])?;
        self.execute("DELETE FROM ids WHERE until < ?", [self.now])?;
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
        let rows =
            self.places(condition, values)?.into_iter().filter_map(|place| self.read(place).transpose());
        Some(rows.collect::<Result<Vec<_>>>()?)
            .filter(|rows| rows.iter().all(expected))
            .ok_or_else(damaged_index)
    }

    fn places(&self, condition: &str, values: impl Params) -> Result<Vec<i64>> {
        let mut select = self.database.prepare_cached(&format!("SELECT keys.rowid FROM keys {condition}"))?;
        select.query_map(values, |row| row.get(0))?.collect()
    }

    /// With its checksum and its seal.
    fn values_at(&self, place: i64) -> Result<(Vec<Value>, [Value; 2])> {
        let mut select = self.database.prepare_cached(
            "SELECT keys.*, master_revoked, slave_revoked, extension, sum, seal FROM keys
             LEFT JOIN notes ON notes.place = keys.rowid LEFT JOIN seals ON seals.place = keys.rowid
             WHERE keys.rowid = ?",
        )?;
        let values = select.query_row([place], |row| Ok(values_of(row, COLUMNS + 2))).optional()?;
        let mut values = values.ok_or_else(damaged_index)?;
        let checks = [(); 2].map(|()| values.remove(COLUMNS));
        Ok((values, checks))
    }

    fn read(&self, place: i64) -> Result<Option<Stored>> {
        let (values, [_, seal]) = self.values_at(place)?;
        let is_sound = seal == self.seal.of("keys", &values).to_vec().into()
            || planted::has(Bug::NoChecksum)
            || planted::has(Bug::TrustUnsealed) && seal == Value::Null;
        self.admit(place, &values, is_sound)
    }

    /// Drops one that is not sound.
    fn admit(&self, place: i64, values: &[Value], is_sound: bool) -> Result<Option<Stored>> {
        let stored = Stored::of(place, values, self.seal).filter(|_| is_sound);
        if stored.is_none() {
            self.note_damage();
            self.delete(place)?;
        }
        Ok(stored)
    }

    pub(super) fn note_damage(&self) {
        tracing::error!("a row of crossings.db is damaged, and will be copied from other machines");
        self.has_lost_a_row.set(true);
    }

    pub(super) fn write(&self, stored: &mut Stored) -> Result<()> {
        let values = stored.values(self.seal);
        let [own @ .., master_revoked, slave_revoked, extension] = &values;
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
            (place, master_revoked, slave_revoked, checksum(&values[..EXTENSION])),
        )?;
        self.execute("REPLACE INTO seals VALUES (?, ?, ?)", (place, extension, self.seal.of("keys", &values)))
    }

    pub(super) fn delete(&self, place: i64) -> Result<()> {
        self.execute("DELETE FROM keys WHERE rowid = ?", [place])?;
        self.execute("DELETE FROM notes WHERE place = ?", [place])?;
        self.execute("DELETE FROM seals WHERE place = ?", [place])
    }

    pub(super) fn time_left_s(&self, until: i64) -> u32 {
        until.saturating_sub(self.now).clamp(0, u32::MAX.into()) as u32
    }

    pub(super) fn row(&self, stored: Stored) -> Row {
        let fate = match (stored.fate, stored.run) {
            (Fate::Held, None) => Fate::Copied,
            (Fate::Held, Some(run)) if run != self.run => Fate::Stale,
            (fate, _) => fate,
        };
        let keep_s = self.time_left_s(stored.until);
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
