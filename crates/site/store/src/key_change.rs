//! Moves an open folder to another storage key, while commits go on.
//!
//! The database first notes that it needs both keys. Then everything is sealed again, a little at a time, and last
//! the note is taken away. So after a crash, both keys open the folder, and the change begins again.

use std::path::Path;
use std::sync::Arc;

use parking_lot::MutexGuard;

use crate::StoreError;
use crate::audit::{AuditReader, Event};
use crate::database::Database;
use crate::folder::{Folder, JOURNALS};

/// It holds the folder's lock until it is dropped.
#[derive(Clone)]
pub struct KeyChanger(Arc<Folder>);

impl AuditReader {
    pub fn key_changer(&self) -> KeyChanger {
        KeyChanger(self.0.clone())
    }
}

impl KeyChanger {
    /// A failed sync of the next key's file fails the store, since a second could pass although the kernel has dropped it.
    pub fn on_synced(&self, path: &Path, outcome: std::io::Result<()>) -> Result<(), StoreError> {
        self.0.unless_failed(|| outcome.map_err(StoreError::io("sync", path)))
    }

    /// Returns once no other key opens anything in the folder. Until then, a start needs the old key too.
    pub fn change_to(&self, identity: &[u8]) -> Result<(), StoreError> {
        self.0.change_key(identity, || ())
    }
}

impl Folder {
    /// Calls `between` after each durable step.
    pub(crate) fn change_key(&self, identity: &[u8], mut between: impl FnMut()) -> Result<(), StoreError> {
        let Some(both) = self.sealer.keys().changing_to(identity, &self.dir)? else { return Ok(()) };
        self.with_database(|database| database.put_under(both.clone()))?;
        between();

        // A fold wipes one journal, and leaves it as the spare. Other folds may come between ours.
        for name in JOURNALS.into_iter().flat_map(|name| [name; 2]) {
            let mut back = self.fold()?;
            while back.spare.name != name {
                drop(back);
                back = self.fold()?;
            }
            let synced = back.database.folded();
            self.unless_failed(|| back.spare.renew_header(&self.sealer, synced))?;
            drop(back);
            between();
        }
        for reseal in [Database::reseal_packs, Database::reseal_trail] {
            let mut next = Some(0);
            while let Some(from) = next {
                next = self.with_database(|database| reseal(database, from))?;
                between();
            }
        }

        self.record([Event::by_the_node("changed").with("what", "the storage key")])?;
        between();
        self.with_database(|database| database.put_under(both.without_former()))?;
        between();
        Ok(())
    }

    fn with_database<T>(
        &self,
        work: impl FnOnce(&mut Database) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut back = self.back.lock();
        let done = self.unless_failed(|| work(&mut back.database));
        // A fold that waits goes next, since erasure is due.
        MutexGuard::unlock_fair(back);
        done
    }
}
