//! One bound key, as it is stored and as it is kept in memory.

use serde::{Deserialize, Serialize};

use super::TagKey;
use crate::env::{Env, UNISSUED_LIFETIME};
use crate::wire::Shares;
use crate::{AppName, AuditEntry, AuditEvent, CollectRequest, KeyId, Micros, Path, RetryToken, Secret};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredKey {
    /// `None` if it was lost with a disk, until the other node has sent it again.
    pub key: Option<Secret>,
    pub tag_key: TagKey,
    pub single_path: bool,
    /// Known only at the master's node, and stored only if the request may be retried.
    pub issued: Option<Issued>,
    /// A reply with it has been written to its slave.
    pub is_handed_over: bool,
    /// Kept at both nodes, so that either's trail can name the relays.
    pub paths: Shares,
    /// Only at the source: its slave has asked at a new home, so the destination's timer must not finish it.
    pub is_sought_elsewhere: bool,
}

impl StoredKey {
    pub fn new(key: Secret, tag_key: &TagKey, single_path: bool) -> Self {
        Self { key: Some(key), tag_key: tag_key.clone(), single_path, ..Self::default() }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Issued {
    pub id: KeyId,
    pub master: AppName,
    pub slave: AppName,
    pub retry: Option<RetryToken>,
}

impl Issued {
    pub fn audit(&self, env: &mut Env, event: AuditEvent, key: &Secret, paths: &[(Path, u32)]) {
        if event == AuditEvent::Issued
            && (self.id.origin().is_some_and(|(_, grade)| grade.shielded)
                || 2 * most_seen(paths) <= key.len() as u32)
        {
            env.counters.spread_keys += 1;
        }
        env.journal.audit(AuditEntry {
            unix_ms: env.unix_ms,
            event,
            id: self.id,
            master: self.master.clone(),
            slave: self.slave.clone(),
            key_bits: 8 * key.len() as u32,
            paths: paths.iter().map(|(path, _)| path.clone()).collect(),
            path_bits: paths.iter().map(|(_, bytes)| 8 * bytes).collect(),
        });
    }
}

/// The most bytes that pass through any one relay.
fn most_seen(paths: &[(Path, u32)]) -> u32 {
    let seen_by = |relay| paths.iter().filter(|(path, _)| path.contains(relay)).map(|(_, bytes)| bytes).sum();
    let relays =
        paths.iter().flat_map(|(path, _)| path.get(1..path.len().saturating_sub(1)).unwrap_or_default());
    relays.map(seen_by).max().unwrap_or(0)
}

/// What the source needs to issue a key that is bound at both nodes, and belongs to no pair yet.
pub(crate) struct ReadyKey {
    pub id: KeyId,
    pub single_path: bool,
    pub bound_at: Micros,
}

impl ReadyKey {
    /// The destination would not keep it for a whole lifetime if it were issued now.
    pub fn is_stale(&self, now: Micros) -> bool {
        now >= self.bound_at + UNISSUED_LIFETIME
    }
}

/// How a key came to be in this run's ledger.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    Bound,
    /// From the disk, so it is only as current as the disk is.
    Loaded,
    /// From the other node, after this one had lost it.
    Restored,
}

/// What this run knows of the replies that held one key.
#[derive(Default)]
pub(crate) struct Handover {
    /// The driver is writing one.
    pub is_sending: bool,
    pub was_written: bool,
    /// When the slave's time to ask again began.
    pub since: Option<Micros>,
    pub is_read: bool,
    pub(super) token: Option<RetryToken>,
}

impl Handover {
    pub fn is_retried_by(&self, request: &CollectRequest) -> bool {
        self.token.is_some() && self.token == request.retry
    }
}

pub(crate) struct HeldKey {
    pub stored: StoredKey,
    pub arrival: Arrival,
    /// The slave may have had this key already.
    pub in_doubt: bool,
    pub handover: Handover,
    /// The destination has heard that it is sought elsewhere, so its reports count again.
    pub(super) is_called_off: bool,
    /// It counts against its pair's quota.
    pub(super) is_counted: bool,
    pub(super) expires: Micros,
}

impl HeldKey {
    pub(super) fn new(stored: StoredKey, arrival: Arrival, expires: Micros) -> Self {
        let (in_doubt, is_counted) =
            (arrival != Arrival::Bound, stored.issued.is_some() && !stored.is_handed_over);
        Self {
            stored,
            arrival,
            in_doubt,
            handover: Handover::default(),
            is_called_off: false,
            is_counted,
            expires,
        }
    }

    /// For the source. An earlier run may have issued any key that it stored.
    pub(super) fn may_be_issued(&self) -> bool {
        self.in_doubt || self.stored.issued.is_some()
    }
}
