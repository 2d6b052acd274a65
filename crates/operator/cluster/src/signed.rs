//! The directory's editions. Each step of a command needs them, and in a large directory they are slow to read.

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::SystemTime;

use anyhow::Result;
use keybraid_config::{ASIDE_FILE, DELTAS_FILE, EDITION_FILE, Editions};

use crate::Layout;
use crate::files::{Stamp, stamp};

type Source = (PathBuf, [Option<Stamp>; 3]);

static LAST_READ: Mutex<Option<(Source, Editions)>> = Mutex::new(None);

impl Layout {
    pub fn editions(&self) -> Result<Editions> {
        let (source, last) = (self.source(), LAST_READ.lock().expect("no holder panics").clone());
        match last {
            Some((known, editions)) if known == source => Ok(editions),
            _ => Editions::read(&source.0).inspect(|editions| remember(source, editions)),
        }
    }

    /// The caller has just written them, and holds the directory's lock.
    pub(crate) fn note_editions(&self, editions: &Editions) {
        remember(self.source(), editions);
    }

    /// Only a directory that changes by deltas has any.
    pub fn last_delta(&self) -> Option<SystemTime> {
        stamp(&self.edition_folder().join(DELTAS_FILE)).map(|(.., time)| time)
    }

    fn source(&self) -> Source {
        let folder = self.edition_folder();
        let stamps = [EDITION_FILE, ASIDE_FILE, DELTAS_FILE].map(|name| stamp(&folder.join(name)));
        (folder, stamps)
    }
}

fn remember(source: Source, editions: &Editions) {
    *LAST_READ.lock().expect("no holder panics") = Some((source, editions.clone()));
}
