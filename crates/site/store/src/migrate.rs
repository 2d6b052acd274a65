//! Brings a folder that an earlier release wrote up to today's format.
//!
//! The journals are folded and wiped first. Then every step and the new format number are one
//! transaction, so a crash leaves the old format or the new, and nothing in between.

use std::io::ErrorKind;
use std::path::Path;

use keybraid_core::{Config, Revocations};
use rusqlite::Connection;
use serde_bytes::Bytes;

use crate::audit::table::{self, Head};
use crate::convert::Conversion;
use crate::error::{Failure, StoreError};
use crate::packs::Packs;

/// The format of release 0.1.0.
pub const OLDEST_FORMAT: i32 = 2;

/// The last that this release knows. Those past the last step only add kinds of record or entry.
pub const FORMAT: i32 = 8;

/// The first in which journals have headers, and the trail's rows have seals.
pub const SEALED_FORMAT: i32 = 5;

/// Makes the next format from one. It may change the tables, and rewrite records through [`Packs`].
pub type Step<'a> = &'a dyn Fn(&Connection, &mut Packs, &mut Head) -> Result<(), Failure>;

/// Add a step whenever the last release could not read what today's code writes: a new kind of
/// record or entry needs one that does nothing. That release then refuses the folder by its format,
/// and does not call it damaged. Released steps never change. These lead to format 5, and [`convert_records`] to 6.
pub const STEPS: &[Step] = &[
    // 3: events in the trail, and blocks with a gap are found by every search.
    &|connection, _, _| Ok(table::mark_gaps(connection)?),
    // 4: entries for keys that a crash has left in doubt, and records that hold many keys.
    &|_, _, _| Ok(()),
    // 5: the trail's rows gain seals.
    &|connection, packs, trail| Ok(trail.seal_rows(connection, &packs.sealer)?),
];

/// The last step. Without the node's configuration it fails, and so leaves the folder as it was.
pub fn convert_records(
    connection: &Connection,
    packs: &mut Packs,
    dir: &Path,
    config: Option<&Config>,
) -> Result<(), Failure> {
    let config = config.ok_or(Failure::Other(StoreError::Unconverted(dir.into())))?;
    let last_holders = noted_holders(dir).map_err(Failure::Other)?;
    let last_holders = last_holders.unwrap_or_else(|| config.revocations.of_last_holders());
    let records = packs.records(connection)?;
    let changes = Conversion { node: config.id, last_holders }
        .changes(records.iter().map(|(name, value)| (name, value)))
        .ok_or_else(|| Failure::Damage("a record of an earlier format cannot be read".into()))?;
    let changes = changes
        .iter()
        .map(|(name, value)| (Bytes::new(name), value.as_ref().map(|value| Bytes::new(value.expose()))));
    packs.apply(connection, &changes.collect())
}

/// The migration to format 5 noted them in a file, for a node that may not have run since.
fn noted_holders(dir: &Path) -> Result<Option<Revocations>, StoreError> {
    let path = dir.join("revocations-at-upgrade.json");
    let read = || match std::fs::read(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        noted => Ok(Some(serde_json::from_slice(&noted?)?)),
    };
    read().map_err(StoreError::io("read", &path))
}

pub fn latest_format(steps: &[Step]) -> i32 {
    OLDEST_FORMAT + steps.len() as i32
}
