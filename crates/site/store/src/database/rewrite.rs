//! SQLite can neither delete a bad page nor write beside it. So a fold that meets one in the trail moves all that is
//! sound to a new file. The entries that were lost still read as damage there.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use super::{Database, SETTINGS};
use crate::StoreError;
use crate::audit::rows::Piece;
use crate::folder::sync_dir;

impl Database {
    /// The records must be sound. A crash leaves the old file or the new.
    pub(super) fn rewrite(&mut self) -> Result<(), StoreError> {
        let (path, draft) = (self.path.clone(), draft_of(&self.path));
        tracing::error!("{} has a damaged page: moving the rest to a new file", path.display());
        self.last_loss.note();
        let copied = Self::create(&draft, &self.sealer, self.format).and_then(|()| {
            self.copy_to(&draft).map_err(StoreError::sqlite(&draft))?;
            File::open(&draft).and_then(|file| file.sync_all()).map_err(StoreError::io("sync", &draft))
        });
        copied.or_else(|error| erase_leftover(&path).and(Err(error)))?;

        let failed = StoreError::sqlite(&path);
        // The two files would share a rollback journal.
        self.connection = Connection::open_in_memory().map_err(&failed)?;
        let old = File::options().write(true).open(&path).map_err(StoreError::io("open", &path))?;
        fs::rename(&draft, &path).map_err(StoreError::io("replace", &path))?;
        path.parent().map(sync_dir).transpose()?;
        // The bad page may take no write, and the file has no name any more.
        if let Err(cause) = erase(old) {
            tracing::warn!("cannot overwrite the former {}: {cause}", path.display());
        }
        self.connection = Connection::open(&path).map_err(&failed)?;
        self.connection.execute_batch(SETTINGS).map_err(&failed)
    }

    fn copy_to(&self, draft: &Path) -> rusqlite::Result<()> {
        let (new, trail) = (Connection::open(draft)?, self.trail());
        new.execute_batch(
            "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; BEGIN",
        )?;
        self.summary.write(&new, &self.sealer)?;
        let mut packs = self.connection.prepare("SELECT id, sealed FROM packs")?;
        for pack in packs.query_map([], |row| <(i64, Vec<u8>)>::try_from(row))? {
            new.prepare_cached("INSERT INTO packs VALUES (?, ?)")?.execute(pack?)?;
        }
        trail.walk(0, |piece| {
            if let Piece::Row(row) = piece
                && let Some(body) = trail.stored_body(&row)?
            {
                row.insert(&new, &body)?;
                row.seal(&new, &self.sealer, trail.head.id)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        new.execute_batch("COMMIT")
    }
}

/// A draft holds records, and no fold would erase them.
pub fn erase_leftover(database: &Path) -> Result<(), StoreError> {
    let draft = draft_of(database);
    match File::options().write(true).open(&draft) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
        file => file
            .and_then(erase)
            .and_then(|()| fs::remove_file(&draft))
            .map_err(StoreError::io("erase", &draft)),
    }
}

fn draft_of(database: &Path) -> PathBuf {
    database.with_extension("mended")
}

fn erase(mut file: File) -> io::Result<()> {
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_data()
}
