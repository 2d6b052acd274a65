//! Getting keys to a slave that has moved.

use serde::{Deserialize, Serialize};

use super::{Deed, Issued};
use crate::{AppName, KeyId, Micros, NodeId, RetryToken, Revoked, SECOND, Secret};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ForwardingMessage {
    /// A slave's new home, which knows of this many earlier stays, asks for a key from one of them.
    /// Only if it is true may a key that took two paths come over one.
    Seek(KeyClaim, u32, bool),
    /// Answers a `Seek`. A node that cannot say yet keeps silent.
    /// One that has the key names its destination. One that lacks it names itself, if it would have any of its own.
    Sighted(KeyClaim, Sighting, Option<NodeId>),
    /// What has become of a key that was sought for its slave, by a node that knows of this many earlier stays.
    Visited(KeyClaim, u32, Visit),
    /// Answers `Visited` once that is durable.
    Noted(KeyId, Visit),
    /// The sender's copy of a key that was sought for its slave ends in this many microseconds.
    Lasts(KeyId, u64),
    /// These keys of the sender's were read under a token, and their slaves have since moved to the receiver.
    Strays(Vec<KeyClaim>),
    /// How many moves of applications the sender knows of. From a destination, it asks for its `Strays` again.
    KnownMoves(u64),
    /// A recovery node asks for the key of a lost node's deed. Only if it is true may that come over one path.
    Salvage(#[serde(with = "super::deeds::without_rider")] Box<Deed>, bool),
    /// Answers that for a key that is finished. Any other comes in a `Restore`.
    Unsalvageable(KeyId),
    /// Answers a `Seek` in place of `Lacking`, or a `Salvage`, from a recovery node that has the key's wrap.
    HandedOn(KeyClaim, Box<Heirloom>, Visit),
    /// A recovery node asks, at this time by its own clock, what has become of these keys.
    AskFates(u64, Vec<KeyId>),
    Fates(Fates),
    /// Their source is about to end these keys or pads, so no recovery node is to be offered them.
    /// From a recovery node to a keeper, it says that the key under these pads is finished, and has no answer.
    Withdraw(Vec<KeyId>),
    /// Answers that once it is durable.
    Withdrawn(Vec<KeyId>),
    ReadOn(ReadOn),
}

/// A slave has moved from the sender to the receiver, and now has this many earlier stays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadOn {
    pub master: AppName,
    pub slave: AppName,
    pub stays: u32,
    /// Keys that are kept for his retries, each with the seconds for which he had gone on reading later ones.
    pub keys: Vec<(KeyId, u64)>,
}

/// It leaves out the keys of which the sender cannot say yet, and those that are about to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fates {
    pub asked_at: u64,
    pub held: Vec<KeyId>,
    pub gone: Vec<KeyId>,
    /// Those that are held, and have taken one path by now.
    pub marked: Vec<KeyId>,
}

impl Fates {
    /// A holder's answer is good for this long from the question.
    pub(crate) const GOOD_FOR: Micros = 3 * SECOND;
    /// So a holder offers only a key that has this long left, in which its slave can collect it too.
    pub(crate) const OFFER_NEEDS: Micros = Self::GOOD_FOR + SECOND;
}

/// All that an application's home needs to rebuild a key from within a lost node, apart from its pads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heirloom {
    #[serde(with = "super::deeds::without_rider")]
    pub deed: Deed,
    /// The wrap's text under its pads alone. It says nothing of the mask of any other key.
    pub unmasked: Secret,
}

/// What has become of a key at a home that fetched it for a slave that had moved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visit {
    /// Some copy has taken one path, or has been allowed to.
    pub single_path: bool,
    pub is_sent: bool,
    pub read_under: Vec<RetryToken>,
    pub is_finished: bool,
}

/// An ID as a slave has named it, with its tag.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyClaim {
    pub id: KeyId,
    pub master: AppName,
    pub slave: AppName,
    pub revoked: Revoked,
    pub retry: Option<RetryToken>,
    pub refuse_single_path: bool,
}

impl Deed {
    /// What its slave would ask for, with no token.
    pub(crate) fn claim(&self) -> Option<KeyClaim> {
        let (Issued { id, master, slave, .. }, revoked) = (self.facts.issued.clone()?, self.facts.revoked);
        Some(KeyClaim { id, master, slave, revoked, retry: None, refuse_single_path: false })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sighting {
    /// A `Restore` follows, whose tag key is blank.
    Coming,
    WrongPair,
    /// No node has it.
    Finished,
    /// Another node may.
    Lacking,
    /// Like `Coming`, but there is only one path, which the key takes if a `Seek` allows that.
    Narrow,
    /// Like `Coming`, and the key has taken one path before.
    Marked,
}
