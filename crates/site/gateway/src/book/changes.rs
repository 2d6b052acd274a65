//! What each [`Change`] does to a pair's rows.

use rusqlite::Result;
use uuid::Uuid;

use super::rows::{Change, Entry, Fate, ROWS_IN_A_PAGE, Row};
use super::table::{Stored, Table};
use crate::host::Pair;
use crate::messages::MAX_IDS;
use crate::planted::{self, Bug};

/// One pair's part of the book.
pub(super) struct Chapter<'a> {
    pub table: &'a Table<'a>,
    pub pair: &'a Pair,
    pub peer: &'a str,
    pub has_caught_up: bool,
}

impl Chapter<'_> {
    pub fn apply(&self, change: Change) -> Result<Vec<Row>> {
        let rows: Vec<Stored> = match change {
            Change::Look(ids) => ids.into_iter().filter_map(|id| self.find(id).transpose()).collect(),
            Change::Put { entries, keep_s } => entries.into_iter().map(|entry| self.put(entry, keep_s)).collect(),
            Change::Claim { ids, is_checked, is_trial } => {
                ids.into_iter().filter_map(|id| self.claim(id, is_checked, is_trial).transpose()).collect()
            }
            Change::Void { ids, keep_s } => {
                let void = |id| self.void(self.find(id)?.unwrap_or_else(|| self.barred(id)), keep_s);
                ids.into_iter().map(void).collect()
            }
            Change::Bind { id, pad, keep_s } => match self.find(id)? {
                None => self.keep(Stored { pad: Some(pad), ..self.barred(id) }, keep_s).map(|row| vec![row]),
                Some(row) => Ok(vec![row]),
            },
            Change::Unvoided { up_to } => {
                let rows = self.unvoided(up_to, MAX_IDS as i64)?;
                Ok(rows.into_iter().map(|row| Stored { entry: None, ..row }).collect())
            }
            Change::Page { before } => self.table.select(
                "INDEXED BY keys_by_pair WHERE master = ? AND slave = ? AND rowid < ? ORDER BY rowid DESC LIMIT ?",
                (&self.pair.master, &self.pair.slave, before, ROWS_IN_A_PAGE as i64),
                |row| row.pair == *self.pair,
            ),
            Change::Merge(rows) => rows.into_iter().try_for_each(|row| self.merge(row)).map(|()| Vec::new()),
        }?;
        Ok(rows.into_iter().map(|row| self.table.row(row)).collect())
    }

    /// An ID that another pair's key has is barred to this one.
    pub fn find(&self, id: Uuid) -> Result<Option<Stored>> {
        let rows = self.table.with_id(id)?;
        let is_taken = rows.iter().any(|row| row.bars(self.pair));
        Ok(rows.into_iter().find(|row| row.pair == *self.pair).or_else(|| is_taken.then(|| self.barred(id))))
    }

    pub fn barred(&self, id: Uuid) -> Stored {
        let (place, pad, entry, run, was_copied) = Default::default();
        Stored {
            pair: self.pair.clone(),
            id,
            fate: Fate::Barred,
            until: self.table.now,
            place,
            pad,
            entry,
            run,
            was_copied,
        }
    }

    fn unvoided(&self, up_to: Uuid, limit: i64) -> Result<Vec<Stored>> {
        self.table.select(
            "WHERE master = ? AND slave = ? AND hidden NOT NULL AND fate = 0 AND pad <= ?
             ORDER BY pad DESC LIMIT ?",
            (&self.pair.master, &self.pair.slave, up_to.as_bytes(), limit),
            |row| row.pair == *self.pair && row.entry.as_ref().is_some_and(|entry| entry.pad <= up_to),
        )
    }

    pub fn keep(&self, mut row: Stored, keep_s: u32) -> Result<Stored> {
        if let (None, Some(revoked)) = (row.place, row.entry.as_ref().and_then(|entry| entry.revoked)) {
            self.table.add_tenant(self.pair, self.peer, revoked)?;
        }
        row.until = row.until.max(self.table.now.saturating_add(keep_s.into()));
        self.table.write(&mut row).map(|()| row)
    }

    fn put(&self, entry: Entry, keep_s: u32) -> Result<Stored> {
        let Some(mut row) = self.find(entry.id)? else {
            let (blank, run) = (self.barred(entry.id), Some(self.table.run));
            return self.keep(
                Stored { fate: Fate::Held, pad: Some(entry.pad), entry: Some(entry), run, ..blank },
                keep_s,
            );
        };
        match entry.hidden.is_empty() {
            // No pad of ours says how long an exported key lives.
            true => self.keep(row, keep_s),
            false if row.learns_from(&entry) => self.keep(row, 0),
            false => Ok(row),
        }
    }

    fn claim(&self, id: Uuid, is_checked: bool, is_trial: bool) -> Result<Option<Stored>> {
        match self.find(id)? {
            Some(row) if row.fate == Fate::Held && (is_checked || row.run == Some(self.table.run)) => {
                let row = Stored { fate: Fate::Claimed, ..row };
                if is_trial { Ok(row) } else { self.keep(row, 0) }.map(Some)
            }
            row => Ok(row),
        }
    }

    /// A book vouches that it never gave a key out only if it has seen that key's whole life.
    pub fn void(&self, mut row: Stored, keep_s: u32) -> Result<Stored> {
        let may_drop = row.fate != Fate::Claimed || planted::has(Bug::VoidClaimed);
        let Some(entry) = row.entry.take_if(|_| may_drop) else {
            return if row.place.is_some() { Ok(row) } else { self.keep(row, keep_s) };
        };
        let has_seen_all = self.has_caught_up && row.run == Some(self.table.run) && !row.was_copied;
        row.fate = if has_seen_all && !entry.has_twin { Fate::Voided } else { Fate::Dropped };
        self.keep(row, keep_s)
    }

    fn merge(&self, theirs: Row) -> Result<()> {
        let fate = match theirs.fate {
            Fate::Stale | Fate::Copied => Fate::Held,
            Fate::Voided => Fate::Dropped,
            fate => fate,
        };
        let Some(mut row) = self.find(theirs.id)?.filter(|row| row.place.is_some()) else {
            let Row { id, pad, entry, keep_s, .. } = theirs;
            let pad = entry.as_ref().map(|entry| entry.pad).or(pad);
            return self
                .keep(Stored { fate, pad, entry, was_copied: true, ..self.barred(id) }, keep_s)
                .map(drop);
        };
        if theirs.is_withdrawn() {
            let pad = row.pad.or(theirs.pad);
            return self.keep(Stored { fate, pad, entry: None, was_copied: true, ..row }, 0).map(drop);
        }
        // The slave's token closes only the pad that was claimed, so no other may hide the key any longer. A claim names
        // no pad, so a row that one has marked has yet to hear which: every book is then sent that, the claimant's too.
        if let (Fate::Claimed, Some(entry)) = (fate, &theirs.entry)
            && (row.fate != Fate::Claimed || !row.was_copied)
            && row.entry.as_ref().is_none_or(|own| own.pad != entry.pad)
        {
            let entry = Entry { has_twin: entry.has_twin || row.entry.is_some(), ..entry.clone() };
            let was_copied = row.was_copied || row.entry.is_some();
            let row = Stored { fate, pad: Some(entry.pad), entry: Some(entry), was_copied, ..row };
            return self.keep(row, theirs.keep_s).map(drop);
        }
        let is_news = match &theirs.entry {
            // One of the two is damaged, and a row with no counts has not always had a checksum.
            Some(entry)
                if row
                    .entry
                    .take_if(|own| {
                        own.revoked.is_none() && own.pad == entry.pad && own.hidden != entry.hidden
                    })
                    .is_some() =>
            {
                tracing::error!("two machines' crossings.db differ about key {}, so it is dropped", row.id);
                return self.keep(Stored { fate: Fate::Dropped, ..row }, 0).map(drop);
            }
            Some(entry) => row.learns_from(entry),
            None => row.entry.take_if(|_| row.fate != Fate::Claimed).is_some(),
        };
        let fate = match (row.fate, fate) {
            (Fate::Held, Fate::Held | Fate::Claimed) | (Fate::Barred, Fate::Barred) => fate,
            (Fate::Held | Fate::Barred, _) => Fate::Dropped,
            (own, _) => own,
        };
        if is_news || fate != row.fate || !row.was_copied {
            self.keep(Stored { fate, pad: row.pad.or(theirs.pad), was_copied: true, ..row }, 0)?;
        }
        Ok(())
    }
}

impl Table<'_> {
    /// Those of these IDs that another pair's key has.
    pub fn taken(&self, pair: &Pair, ids: Vec<Uuid>) -> Result<Vec<Uuid>> {
        let rows: Vec<_> = ids.into_iter().map(|id| self.with_id(id)).collect::<Result<_>>()?;
        Ok(rows.iter().flatten().filter(|row| row.bars(pair)).map(|row| row.id).collect())
    }

    fn with_id(&self, id: Uuid) -> Result<Vec<Stored>> {
        self.select("WHERE id = ?", [id.as_bytes()], |row| row.id == id)
    }
}

impl Stored {
    fn bars(&self, pair: &Pair) -> bool {
        self.pair != *pair && self.fate != Fate::Barred && !planted::has(Bug::IdsByPair)
    }

    /// Returns whether `other` is the first sign of a twin, or has the print that this lacks.
    fn learns_from(&mut self, other: &Entry) -> bool {
        let Some(own) = &mut self.entry else { return false };
        let before = (own.has_twin, own.print);
        own.has_twin |= other.has_twin || other.pad != own.pad;
        own.print = own.print.or(other.print.filter(|_| other.pad == own.pad));
        before != (own.has_twin, own.print)
    }
}
