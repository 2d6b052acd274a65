//! Every case in which a check is waived. Each use is counted, so that a broad excuse shows.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Excuse {
    /// An acknowledged key is gone: each of its nodes lost its disk before the other had the key back.
    LostWithBothDisks,
    /// An acknowledged key is gone, and one of its pair has been revoked since.
    Revoked,
    /// An acknowledged key is gone, and its lifetime is over.
    Expired,
    /// A key is uncollected when the run ends, and the slave's node is out or has only just come back.
    HeldUp,
    /// A call is unanswered at a node that is paused, without power or waiting for its disk.
    NodeSilent,
    /// A call is unanswered while its client tries one machine after the other. Each still has its own deadline.
    MachinesParted,
    /// One machine has refused a call, and its client waits for the other, which it asked later.
    RefusedByOneMachine,
    /// A retry got new keys, since every node that knew of the first lost its disk.
    RetryAfterLostDisks,
    /// A key was served again, as a marked repeat, since its node lost the record of its collection.
    CollectionUndone,
    /// A collected key is left with both of its nodes, since a fault just after the reading left neither with that record.
    ForgottenByBoth,
    /// A key may be stored past its lifetime, since its source has lost its disk, and so has every other record of its age.
    AgeLostWithDisks,
    /// A wrong "not found", new keys for a retry or two winners of a vote, while two copies of a machine ran.
    SecondCopy,
    /// An ID is below one that the pair got while the call was under way, from another machine.
    Overtaken,
}

impl std::fmt::Display for Excuse {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}
