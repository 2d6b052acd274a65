//! Keeping the ledgers at a stock's two ends in step.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{KeyClaim, StockId};
use crate::{KeyId, Micros, RetryToken};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LedgerMessage {
    /// Opens a session. Any key below this serial that the sender does not hold is finished.
    Opening(u64),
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
    /// The next of the keys that the receiver has never entered.
    Newer(Listing),
    /// The sender has entered one `Newer`.
    More,
    /// The sender's sum of these serials is not the receiver's.
    Ask(Range<u64>),
    /// Covers the range of an `Ask`. The first covers every serial, and is sent unasked.
    Answer(Option<Listing>, Vec<Sum>),
    /// The sender will ask no more.
    Compared,
    /// Whose these waiting keys are, so that a revocation erases them although their source is gone.
    /// It also answers `Whose`.
    Owners(Vec<KeyClaim>),
    /// The sender has entered these read keys, and lacks their owners.
    Whose(Vec<KeyId>),
    /// Comes before the first `Newer`. The sender has never had keys for these either.
    Skipped(Vec<Range<u64>>),
    /// The source has lost these keys, so it cannot yet check whose they are. But their deeds say that each has a token
    /// and may take one path. A false one can only add a mark.
    Laxer(Vec<KeyId>),
    /// A backlog has expired, and keys up to this one may be among those that the source has yet to finish. The default
    /// withdraws that.
    Expiring(KeyId),
    /// Calls wait to hear whether these have expired.
    AskExpired(Vec<KeyId>),
    /// Answers that for each.
    Expired(Vec<(KeyId, bool)>),
    /// The destination may have delivered keys with these serials from a disk that it has lost.
    Forgotten(Vec<Range<u64>>),
    /// Of issued keys and of their pads, by serial. It goes ahead of their owners.
    Ages(Vec<(u64, Age)>),
    /// The sender's disk is old, so it asks for the ages of its keys from this serial on.
    AskAges(u64),
    /// Follows the `Ages` that answer that, and says where to ask for more.
    AgesTold(Option<u64>),
}

/// How old a key is at least, and how long it was promised. No two nodes need agree on the time for that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age {
    /// If not, it counts from the bind, and the key may have been issued since.
    pub is_issued: bool,
    pub micros: Micros,
    pub lifetime_s: u64,
}

impl Age {
    /// Of a key that has been issued by now.
    pub(crate) fn issued(lifetime_s: u64) -> Self {
        Self { is_issued: true, micros: 0, lifetime_s }
    }

    /// Both are as of the same moment. A copy can only have missed some of the key's time, or a rise of its lifetime.
    pub(crate) fn merge(self, other: Self) -> Self {
        match (self.is_issued, other.is_issued) {
            (true, false) => self,
            (false, true) => other,
            _ => Self {
                is_issued: self.is_issued,
                micros: self.micros.max(other.micros),
                lifetime_s: self.lifetime_s.max(other.lifetime_s),
            },
        }
    }
}

/// Of the digests of the sender's unfinished keys in a range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sum {
    pub serials: Range<u64>,
    pub sum: u128,
}

/// All of the sender's unfinished keys in a range, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub serials: Range<u64>,
    pub keys: Vec<Listed>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Listed {
    /// From the serial before, or from the start of the range.
    pub step: u64,
    /// If not, its bytes were lost with a disk, or dropped.
    pub is_whole: bool,
    /// As in `Collected`, `Dropped` and `ReadUnder`.
    pub is_delivered: bool,
    pub dropped_after_s: Option<u64>,
    pub read_under: Vec<RetryToken>,
    /// The sender knows whose it is.
    pub has_owner: bool,
}

impl Listing {
    /// Each key with its [untagged](KeyId::untagged) ID.
    pub(crate) fn of(&self, stock: StockId) -> impl Iterator<Item = (KeyId, &Listed)> {
        self.keys.iter().scan(self.serials.start, move |serial, listed| {
            *serial = serial.checked_add(listed.step)?;
            Some((KeyId::new(*serial, stock.source, stock.grade), listed))
        })
    }
}
