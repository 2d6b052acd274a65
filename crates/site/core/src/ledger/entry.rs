//! One bound key, as it is stored and as it is kept in memory.

use serde::{Deserialize, Serialize};

use super::TagKey;
use crate::env::Env;
use crate::{AppName, AuditEntry, AuditEvent, KeyId, Micros, Path, RetryToken, Secret};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BoundKey {
    /// `None` if it was lost with a disk, until the other node has sent it again.
    pub key: Option<Secret>,
    pub tag_key: TagKey,
    pub single_path: bool,
    /// Known only at the master's node, and stored only if the request may be retried.
    pub issued: Option<Issued>,
}

impl BoundKey {
    pub fn new(key: Secret, tag_key: &TagKey, single_path: bool) -> Self {
        Self { key: Some(key), tag_key: tag_key.clone(), single_path, issued: None }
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
    pub fn audit(&self, env: &mut Env, event: AuditEvent, key: &Secret, paths: Vec<Path>) {
        env.journal.audit(AuditEntry {
            unix_ms: env.unix_ms,
            event,
            id: self.id,
            master: self.master.clone(),
            slave: self.slave.clone(),
            key_bits: 8 * key.len() as u32,
            paths,
        });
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

pub(crate) struct Entry {
    pub bound: BoundKey,
    pub arrival: Arrival,
    /// The slave may have had this key already.
    pub in_doubt: bool,
    /// A reply with this key is on its way to the slave.
    pub delivering: bool,
    pub(super) expires: Micros,
}

impl Entry {
    pub(super) fn new(bound: BoundKey, arrival: Arrival, expires: Micros) -> Self {
        Self { bound, arrival, in_doubt: arrival != Arrival::Bound, delivering: false, expires }
    }

    /// For the source. An earlier run may have issued any key that it bound.
    pub(super) fn may_be_issued(&self) -> bool {
        self.in_doubt || self.bound.issued.is_some()
    }
}
