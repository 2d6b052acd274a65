//! `edition/lookup`: a large directory's [`Entry`]s in order, so that a command reads only those that it names.
//!
//! Its first line has the rest of the inventory. It is only a copy, and counts for nothing once a file that it was made
//! from has been touched.

use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::PathBuf;

use anyhow::{Context, Result};
use keybraid_config::{Application, EDITION_FILE};
use keybraid_model::normal_name;
use rayon::prelude::*;

use crate::deployment::last_stamp;
use crate::entry::Entry;
use crate::files::Stamp;
use crate::inventory::Inventory;
use crate::{Layout, files};

/// With fewer, a whole edition takes under half a second, and keeps every file and bundle up to date.
pub(crate) const LARGE: usize = 10_000;

pub(crate) struct Lookup {
    /// Without any application's notes.
    pub inventory: Inventory,
    /// The highest `recovery_since`.
    pub last_stamp: u64,
    made_from: [Option<Stamp>; 5],
    file: BufReader<File>,
    /// Of the first entry, and of the end.
    offsets: std::ops::Range<u64>,
}

fn path(layout: &Layout) -> PathBuf {
    layout.edition_folder().join("lookup")
}

pub(crate) fn sources(layout: &Layout) -> [Option<Stamp>; 5] {
    let edition = layout.edition_folder().join(EDITION_FILE);
    [layout.applications(), layout.inventory(), layout.map(), layout.ca(), edition]
        .map(|path| files::stamp(&path))
}

/// How each line for this name begins, or for one that reads the same.
fn key(name: &str) -> String {
    format!("{:?}\t", normal_name(name))
}

impl Lookup {
    /// The files are as they were last saved, with these contents.
    pub fn write(layout: &Layout, inventory: &Inventory, applications: &[Application]) -> Result<()> {
        if applications.len() < LARGE {
            return Ok(());
        }
        let mut inventory = inventory.clone();
        let entries = Vec::from_iter(applications.iter().map(|app| (app, inventory.take_notes(&app.name))));
        let line = |entry: (&Application, _)| Ok(key(&entry.0.name) + &serde_json::to_string(&entry)? + "\n");
        let mut lines: Vec<String> = entries.into_par_iter().map(line).collect::<Result<_>>()?;
        lines.par_sort_unstable();
        lines.insert(
            0,
            serde_json::to_string(&(sources(layout), inventory, last_stamp(applications)))? + "\n",
        );
        files::replace(&path(layout), lines.concat())
    }

    pub fn open(layout: &Layout) -> Option<Self> {
        Self::open_even_if_stale(layout).filter(|lookup| !lookup.is_stale(layout))
    }

    pub fn is_stale(&self, layout: &Layout) -> bool {
        self.made_from != sources(layout)
    }

    pub fn open_even_if_stale(layout: &Layout) -> Option<Self> {
        let (mut file, mut first) = (BufReader::new(File::open(path(layout)).ok()?), String::new());
        let offsets = file.read_line(&mut first).ok()? as u64..file.get_ref().metadata().ok()?.len();
        let (made_from, inventory, last_stamp) = serde_json::from_str(&first).ok()?;
        Some(Self { inventory, last_stamp, made_from, file, offsets })
    }

    /// Those whose names read the same as this.
    pub fn find(&mut self, name: &str) -> Result<Vec<Entry>> {
        let (key, mut range) = (key(name), self.offsets.clone());
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            match self.lines_from(middle)?.next().transpose()? {
                Some(line) if line < key => range.start = middle + 1,
                _ => range.end = middle,
            }
        }
        let mut found = Vec::new();
        for line in self.lines_from(range.start)? {
            let Some(entry) = line?.strip_prefix(&key).map(serde_json::from_str) else { break };
            found.push(entry.context("edition/lookup is damaged; delete it")?);
        }
        Ok(found)
    }

    /// Those that start at this offset or after it.
    fn lines_from(&mut self, offset: u64) -> Result<impl Iterator<Item = std::io::Result<String>>> {
        self.file.seek(SeekFrom::Start(offset - 1))?;
        self.file.skip_until(b'\n')?;
        Ok((&mut self.file).lines())
    }
}
