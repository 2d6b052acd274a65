//! Keeping the ledgers at a stock's two ends in step.

use serde::{Deserialize, Serialize};

use crate::{KeyId, RetryToken};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LedgerMessage {
    /// Opens a session, in parts: the unfinished keys that the sender knows of.
    Ledger {
        held: Vec<KeyId>,
        /// Known of, but lost with a disk.
        missing: Vec<KeyId>,
        /// In the last part: any ID up to this one that was not listed is finished.
        complete_to: Option<KeyId>,
    },
    /// These were collected, discarded or have expired.
    Finished(Vec<KeyId>),
    /// These have been handed to their slaves, but may yet be asked for again.
    Collected(Vec<KeyId>),
    /// Each key has been read under that token, so only a call with it can have the key again.
    ReadUnder(Vec<(KeyId, RetryToken)>),
    /// A pair seems to be at its quota, so the source asks which keys have been collected.
    Recount,
    /// Ends the answer to a `Recount`.
    Recounted,
    /// The destination has erased each of these after a lifetime of so many seconds, and says whether its slave may
    /// have had it. It still lists them as missing, until the source has finished them or sent them again.
    Dropped(Vec<(KeyId, u64, bool)>),
}
