//! Sending keys again to an end that has lost them.

use serde::{Deserialize, Serialize};

use super::binding::Binding;
use super::ledger::Age;
use crate::{KeyId, RetryToken};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RestoringMessage {
    /// Keys that the receiver had lost, whose bytes have been shipped again, and the tokens that they were read under.
    /// It also says whether their slave may have been sent them, and how old they are if they are issued.
    Restore(Binding, Vec<RetryToken>, bool, Age),
    /// Asks for a lost key ahead of the rest, and says whether a slave that waits for it would take it over one path.
    Wanted(KeyId, bool),
    /// A stopped copy of the sender has these keys, and more below this serial. The sender has never had them.
    Found(Vec<KeyId>, u64),
    /// Answers `Found`. The sender has never had these either, and has stored their IDs.
    Awaited(Vec<KeyId>),
}
