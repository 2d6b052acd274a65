//! How rows end with no word from the peer: by a revocation, or with time.

use rusqlite::Result;

use super::duties::Duty;
use super::rows::{Fate, Row};
use super::table::Table;
use crate::host::{Pair, Revoked};
use crate::messages::MAX_IDS;

/// Some peers take no more.
const IDS_IN_A_VOID: usize = 128;

/// The holders of a pair's two names between two revocations, of whose keys the book has some.
#[derive(Clone, Debug)]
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

    /// Drops the latest keys of one that has been revoked, and owes the peer their voids. Returns whether there are more.
    pub fn evict(&self, Tenant { pair, peer, revoked }: &Tenant, keep_s: u32) -> Result<bool> {
        let values = (&pair.master, &pair.slave, revoked[0], revoked[1]);
        let mut rows = self.select(
            &format!(
                "CROSS JOIN notes ON place = keys.rowid WHERE master = ? AND slave = ? AND hidden NOT NULL
                 AND master_revoked = ? AND slave_revoked = ? ORDER BY pad DESC LIMIT {MAX_IDS}"
            ),
            values,
            |row| row.pair == *pair && row.entry.is_some(),
        )?;
        for row in &mut rows {
            (row.entry, row.fate) = (None, if row.fate == Fate::Held { Fate::Dropped } else { row.fate });
            self.write(row)?;
        }
        for some in rows.chunks(IDS_IN_A_VOID) {
            let longest =
                some.iter().filter_map(|row| u32::try_from(row.until - self.now).ok()).fold(keep_s, u32::max);
            self.owe(pair, peer, &Duty::Void(some.iter().map(|row| row.id).collect()), longest)?;
        }
        let has_more = !rows.is_empty() || self.has_lost_a_row.get();
        if !has_more {
            self.execute(
                "DELETE FROM tenants WHERE (master, slave, master_revoked, slave_revoked) = (?, ?, ?, ?)",
                values,
            )?;
        }
        Ok(has_more)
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
