//! The database's part in a [change of storage key](crate::key_change). Each function is one short transaction.

use std::ops::ControlFlow;

use super::{Database, STEP_BYTES};
use crate::StoreError;
use crate::audit::rows::Piece;
use crate::audit::table::clamp;
use crate::error::Failure;
use crate::seal::{Keys, Sealer};

/// A row may hold 1,000 entries, whose pages are read with it.
const ROWS_IN_A_STEP: usize = if cfg!(test) { 8 } else { 2000 };

impl Database {
    /// Nothing else is sealed under these keys until the file says that it needs them.
    pub fn put_under(&mut self, keys: Keys) -> Result<(), StoreError> {
        let mut write = || {
            let transaction = self.connection.transaction()?;
            self.summary.write(&transaction, &Sealer::of(keys.clone()))?;
            transaction.execute("UPDATE summary SET identity = ?", [keys.fingerprints()])?;
            transaction.commit()
        };
        write().map_err(StoreError::sqlite(&self.path))?;
        self.sealer.set(keys);
        Ok(())
    }

    /// Some packs, from this ID on. Returns where to go on, unless that was all.
    pub fn reseal_packs(&mut self, from: u64) -> Result<Option<u64>, StoreError> {
        let mut write = || {
            let transaction = self.connection.transaction()?;
            let next = self.packs.reseal(&transaction, clamp(from), STEP_BYTES as usize)?;
            self.summary.packs_digest = self.packs.digest;
            self.summary.write(&transaction, &self.sealer)?;
            transaction.commit()?;
            Ok::<_, Failure>(next.map(|id| id as u64))
        };
        write().map_err(|failure| failure.at(&self.path))
    }

    /// The same for the trail's rows, from this entry on. One that is damaged or forged gets no new seal.
    pub fn reseal_trail(&mut self, from: u64) -> Result<Option<u64>, StoreError> {
        self.past_bad_pages(|this| {
            let mut rows = Vec::new();
            let next = this.trail().walk(from, |piece| {
                if let Piece::Row(row) = piece {
                    rows.push(row);
                }
                Ok(if rows.len() < ROWS_IN_A_STEP {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                })
            })?;
            let transaction = this.connection.transaction()?;
            rows.iter().try_for_each(|row| row.seal(&transaction, &this.sealer, this.summary.trail.id))?;
            transaction.commit()?;
            Ok((rows.len() == ROWS_IN_A_STEP).then_some(next))
        })
    }
}
