//! The terms on which a stock's two ends hold its keys.

use serde::{Deserialize, Serialize};

use crate::{AppName, KeyId, Micros};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TermsMessage {
    /// The source's `key_lifetime_s`, as a session opens and when it changes. The destination says the last that it heard,
    /// as a session opens. Beside it is the source's running time when it said so, or 0.
    Lifetime(u64, Micros),
    /// The longest lifetime of the sender's keys, in seconds, as a session opens.
    LongestLifetime(u64),
    /// From the destination: as [`LinkMessage::Blind`](super::LinkMessage::Blind), of an application that has called there.
    Blind(AppName, u32),
    /// Precedes a `Ledger`, in parts: the keys up to this one date from store format 4, and these were the
    /// names' revocation counts at the upgrade.
    Upgraded(KeyId, Vec<(AppName, u32)>),
}
