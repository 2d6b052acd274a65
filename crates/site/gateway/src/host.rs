//! What a gateway needs of its node.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use keybraid_etsi::{ApiError, ClientError, Endpoint};
use keybraid_tls::Identity;
use keybraid_types::{Refusal, Secret};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{Crossing, Pads, Register};

/// How often the master's name has been revoked, and the slave's.
pub type Revoked = [u32; 2];

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Pair {
    pub master: String,
    pub slave: String,
}

/// One of our own network's.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    pub name: String,
    pub url: String,
    pub is_this_one: bool,
}

/// Where a pair with one foreign application is served.
#[derive(Clone, Debug)]
pub struct Route {
    pub pair: Pair,
    /// The peer that the foreign one lives behind.
    pub peer: String,
    /// The master is the foreign one.
    pub is_inward: bool,
    pub gateway: Vec<Machine>,
    /// The machines of our application's node.
    pub home: Vec<Machine>,
    /// Where those are one node, two neighbours, so that its disk is not the only one.
    pub keepers: Vec<Machine>,
    /// The other machines that have been any of those.
    pub former: Vec<Machine>,
    /// Changes if either application is revoked or served elsewhere, or the machines change.
    pub terms: u64,
    pub revoked: Revoked,
    pub key_lifetime_s: u64,
    /// The foreign application is enrolled to have our IDs labelled as version 4 UUIDs.
    pub version_4_ids: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// It may succeed later.
    #[error("{}", ApiError::from(*.0).message)]
    Refused(Refusal),
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    Invalid(String),
    #[error("a key is unknown, collected, voided or expired")]
    NotFound,
}

impl Failure {
    pub(crate) const UNREACHABLE: Self = Self::Refused(Refusal::PeerUnreachable);
    pub(crate) const OVERLOADED: Self = Self::Refused(Refusal::Overloaded);
    pub(crate) const UNSURE: Self = Self::Refused(Refusal::CatchingUp);
}

/// Which runs can have answered this node's applications lately.
#[derive(Clone, Copy, Debug)]
pub struct Company {
    pub run: u64,
    /// The run of the node's other machine, if this one is in session with it.
    pub partner: Option<u64>,
    /// The node has given no key to any other run since then.
    pub since: std::time::Instant,
    /// It serves with no partner, which cannot take over before the two have had a new session.
    pub is_alone: bool,
    /// It rises whenever the node may have gone on without this machine.
    pub absences: u64,
}

pub trait Host: Send + Sync {
    /// Fails unless exactly one of the two is foreign, and they may share keys through a gateway.
    fn route(&self, pair: Pair) -> Result<Route, Failure>;

    /// The same, whether or not they may. Their earlier keys must be kept and voided all the same.
    fn whereabouts(&self, pair: Pair) -> Option<Route>;

    /// Every machine that may have had a book of these two names, under any of their holders.
    fn haunts(&self, pair: &Pair) -> Vec<Machine>;

    /// One for each node that has ever been a gateway, in the same order at every machine.
    fn registers(&self) -> Vec<Register>;

    /// The peer whose pair this was, if either name is revoked now.
    fn peer_of_revoked(&self, pair: &Pair) -> Option<String>;

    /// Whether either of the pair has been revoked since it had these counts.
    fn is_revoked(&self, pair: &Pair, then: Revoked) -> bool;

    /// Whether `admin finalise` has shut release 0.4.0 out. Till then, it must be able to read every errand and file.
    fn is_finalised(&self) -> bool;

    /// `None` while this machine has no role.
    fn company(&self) -> Option<Company>;

    fn endpoint(&self, machine: &Machine) -> Result<Endpoint, ClientError>;

    /// Whether a certificate that once passed a handshake is that machine's now.
    fn is_machine(&self, server: &Identity, machine: &Machine) -> bool;

    /// New keys, as the foreign master. A peer's call may take several, and all but the first are continued.
    fn issue(
        self: Arc<Self>,
        pair: Pair,
        count: u32,
        key_bytes: u32,
        is_continued: bool,
    ) -> BoxFuture<'static, Result<Vec<(Uuid, Secret)>, Failure>>;

    /// As the foreign slave. With `may_repeat`, the same call gets them again.
    fn collect(
        self: Arc<Self>,
        pair: Pair,
        ids: Vec<Uuid>,
        may_repeat: bool,
    ) -> BoxFuture<'static, Result<Vec<(Uuid, Secret)>, Failure>>;

    /// `None` unless this machine is its node's active one.
    fn pads(self: Arc<Self>, pair: Pair, ids: Vec<Uuid>) -> BoxFuture<'static, Option<Pads>>;

    /// Erases those that this node issued and no slave may have had, if this machine is the active one.
    fn give_up(&self, pair: Pair, pads: Vec<Uuid>);

    /// Finishes the exported keys that were collected to be repeated, and that no retry has wanted for a minute. It counts
    /// from the first such call after their collection.
    fn move_on(&self, pair: &Pair);

    /// They can still be collected, but leave their pair's quota.
    fn pass(&self, pads: Vec<Uuid>);

    /// Ends once they are durable.
    fn record(&self, route: &Route, crossings: Vec<Crossing>) -> BoxFuture<'static, Result<(), Failure>>;

    fn note_refused(&self, caller: String, why: &str);
}
