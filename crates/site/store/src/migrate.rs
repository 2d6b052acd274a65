//! Brings a folder that an earlier release wrote up to today's format.
//!
//! The journals are folded and wiped first. Then every step and the new format number are one
//! transaction, so a crash leaves the old format or the new, and nothing in between.

use rusqlite::Connection;

use crate::audit::table::{self, Head};
use crate::error::Failure;
use crate::packs::Packs;

/// The format of release 0.1.0.
pub const OLDEST_FORMAT: i32 = 2;

/// The first in which journals have headers, and the trail's rows have seals.
pub const SEALED_FORMAT: i32 = 5;

/// Makes the next format from one. It may change the tables, and rewrite records through [`Packs`].
pub type Step = fn(&Connection, &mut Packs, &mut Head) -> Result<(), Failure>;

/// Add a step whenever the last release could not read what today's code writes: a new kind of
/// record or entry needs one that does nothing. That release then refuses the folder by its format,
/// and does not call it damaged. Released steps never change.
pub const STEPS: &[Step] = &[
    // 3: events in the trail, and blocks with a gap are found by every search.
    |connection, _, _| Ok(table::mark_gaps(connection)?),
    // 4: entries for keys that a crash has left in doubt, and records that hold many keys.
    |_, _, _| Ok(()),
    // 5: records gain facts that only the node's configuration can supply. Each is an `Option`, which
    // an older record reads as `None`. The core fills it in as it loads the record, and stores it again.
    // The trail's rows gain seals.
    |connection, packs, trail| Ok(trail.seal_rows(connection, &packs.sealer)?),
];

pub fn latest_format(steps: &[Step]) -> i32 {
    OLDEST_FORMAT + steps.len() as i32
}
