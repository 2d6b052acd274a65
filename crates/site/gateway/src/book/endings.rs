//! How rows end with no word from the peer: by a revocation, or with time.

use rusqlite::Result;
use uuid::Uuid;

use super::changes::Chapter;
use super::duties::{Duty, Queue};
use super::rows::{Fate, Row};
use super::table::{Stored, Table};
use crate::host::{Pair, Revoked};
use crate::messages::MAX_IDS;

/// Some peers take no more.
pub const IDS_IN_A_VOID: usize = 128;

/// The holders of a pair's two names between two revocations, of whose keys the book has some.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tenant {
    pub pair: Pair,
    pub peer: String,
    pub revoked: Revoked,
}

impl Table<'_> {
    pub(super) fn add_tenant(&self, pair: &Pair, peer: &str, revoked: Revoked) -> Result<()> {
        let values = (&pair.master, &pair.slave, peer, revoked[0], revoked[1]);
        self.execute("INSERT OR IGNORE INTO tenants VALUES (?, ?, ?, ?, ?)", values)
    }

    pub fn tenants(&self) -> Result<Vec<Tenant>> {
        let tenant = |row: &rusqlite::Row| {
            let (master, slave, peer, masters, slaves) = row.try_into().ok()?;
            Some(Tenant { pair: Pair { master, slave }, peer, revoked: [masters, slaves] })
        };
        let mut select = self.database.prepare_cached("SELECT * FROM tenants")?;
        select.query_map([], |row| Ok(tenant(row)))?.filter_map(Result::transpose).collect()
    }

    /// All that have rows.
    pub fn pairs(&self) -> Result<Vec<Pair>> {
        let pair =
            |row: &rusqlite::Row| Ok(row.try_into().ok().map(|(master, slave)| Pair { master, slave }));
        let mut select = self.database.prepare("SELECT DISTINCT master, slave FROM keys")?;
        select.query_map([], pair)?.filter_map(Result::transpose).collect()
    }

    /// The next of the pair's keys after this place that have no counts, as release 0.3.0 stored them.
    pub fn uncounted(&self, pair: &Pair, after: i64) -> Result<Vec<Row>> {
        let rows = self.select(
            "INDEXED BY keys_by_pair LEFT JOIN notes ON place = keys.rowid WHERE master = ? AND slave = ?
             AND keys.rowid > ? AND hidden NOT NULL AND master_revoked IS NULL ORDER BY keys.rowid LIMIT ?",
            (&pair.master, &pair.slave, after, MAX_IDS as i64),
            |row| row.pair == *pair,
        )?;
        Ok(rows.into_iter().map(|row| self.row(row)).collect())
    }

    /// Those of these keys that are still alive are this one's.
    pub fn count(&self, Tenant { pair, peer, revoked }: &Tenant, ids: &[Uuid]) -> Result<()> {
        let chapter = Chapter { table: self, pair, peer, has_caught_up: false };
        for id in ids {
            if let Some(mut row) = chapter.find(*id)?
                && let Some(entry) = &mut row.entry
            {
                entry.revoked = Some(*revoked);
                self.add_tenant(pair, peer, *revoked)?;
                self.write(&mut row)?;
            }
        }
        Ok(())
    }

    /// The IDs of its latest `count` keys. One that has none is forgotten.
    pub fn keys_of(&self, Tenant { pair, revoked, .. }: &Tenant, count: usize) -> Result<Vec<Uuid>> {
        let values = (&pair.master, &pair.slave, revoked[0], revoked[1]);
        let rows = self.select(
            &format!(
                "CROSS JOIN notes ON place = keys.rowid WHERE master = ? AND slave = ? AND hidden NOT NULL
                 AND master_revoked = ? AND slave_revoked = ? ORDER BY pad DESC LIMIT {count}"
            ),
            values,
            |row| row.pair == *pair && row.entry.is_some(),
        )?;
        if rows.is_empty() && !self.has_lost_a_row.get() {
            self.execute(
                "DELETE FROM tenants WHERE (master, slave, master_revoked, slave_revoked) = (?, ?, ?, ?)",
                values,
            )?;
        }
        Ok(rows.iter().map(|row| row.id).collect())
    }

    /// Drops these keys of one that has been revoked. Returns those that this book had not dropped by itself before, each
    /// with how long it is remembered.
    pub fn evict(&self, tenant: &Tenant, ids: &[Uuid], keep_s: u32) -> Result<Vec<(Uuid, u32)>> {
        let chapter = Chapter { table: self, pair: &tenant.pair, peer: &tenant.peer, has_caught_up: false };
        let mut evicted = Vec::new();
        for id in ids {
            let row =
                chapter.find(*id)?.unwrap_or_else(|| Stored { fate: Fate::Dropped, ..chapter.barred(*id) });
            let is_due = match &row.entry {
                Some(entry) => entry.revoked == Some(tenant.revoked),
                None => row.place.is_none() || row.was_copied,
            };
            if is_due {
                let fate = if row.fate == Fate::Held { Fate::Dropped } else { row.fate };
                let row = chapter.keep(Stored { entry: None, fate, was_copied: false, ..row }, keep_s)?;
                evicted.push((*id, self.row(row).keep_s));
            }
        }
        Ok(evicted)
    }

    /// The same at a gateway, which then owes the peer their voids. Returns whether it owes any for that pair.
    pub fn evict_abroad(&self, tenant: &Tenant, ids: &[Uuid], keep_s: u32) -> Result<bool> {
        let Tenant { pair, peer, .. } = tenant;
        for some in self.evict(tenant, ids, keep_s)?.chunks(IDS_IN_A_VOID) {
            let longest = some.iter().map(|(_, keep_s)| *keep_s).fold(keep_s, u32::max);
            let ids = Vec::from_iter(some.iter().map(|(id, _)| *id));
            // Failed exports may have left a void for each, and those would all stand ahead.
            self.settle_voids(pair, peer, &ids)?;
            self.owe(pair, peer, &Duty::Void(ids), longest)?;
        }
        Ok(!self.duties(&Queue { pair: pair.clone(), peer: peer.clone(), calls_peer: true }, 0)?.is_empty())
    }

    /// Bars those of these IDs that are new. Only an eviction drops a revoked pair's keys.
    pub fn bar(&self, pair: &Pair, peer: &str, ids: &[Uuid], keep_s: u32) -> Result<()> {
        let chapter = Chapter { table: self, pair, peer, has_caught_up: false };
        for id in ids {
            if chapter.find(*id)?.is_none() {
                chapter.keep(chapter.barred(*id), keep_s)?;
            }
        }
        Ok(())
    }

    /// Some of the rows that have been kept for their time.
    pub fn due(&self) -> Result<Vec<(Pair, Row)>> {
        let rows =
            self.select("WHERE until < ? LIMIT ?", [self.now, MAX_IDS as i64], |row| row.until < self.now)?;
        Ok(rows.into_iter().map(|row| (row.pair.clone(), self.row(row))).collect())
    }

    /// These rows are not due again for `keep_s`.
    pub fn prolong(&self, rows: &[Row], keep_s: u32) -> Result<()> {
        for due in rows {
            for mut row in self.select("WHERE rowid = ?", [due.place], |_| true)? {
                row.until = row.until.max(self.now.saturating_add(keep_s.into()));
                self.write(&mut row)?;
            }
        }
        Ok(())
    }

    /// Those of these rows that are still due.
    pub fn forget(&self, pair: &Pair, rows: &[Row]) -> Result<()> {
        for due in rows {
            if !self.select("WHERE rowid = ? AND until < ?", [due.place, self.now], |_| true)?.is_empty() {
                self.delete(due.place)?;
            }
        }
        const OF_PAIR: &str = "WHERE master = ?1 AND slave = ?2";
        let statement =
            format!("DELETE FROM tenants {OF_PAIR} AND NOT EXISTS (SELECT 1 FROM keys {OF_PAIR})");
        self.execute(&statement, (&pair.master, &pair.slave))
    }
}
