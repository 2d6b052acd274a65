//! Gathers writes into batches, and knows which are durable.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::planted::{self, Bug};
use crate::wire::{ChannelId, Span, StockId};
use crate::{AuditEntry, Batch, KeyId, MILLISECOND, Micros, NodeId, RecordKey, RetryToken, Secret};

/// How long a write that nothing waits for may stay in memory. Erasures are among them.
const LAZY_DELAY: Micros = 400 * MILLISECOND;

/// Every kind of stored record. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    OwnNote,
    WitnessNote(NodeId),
    Secrets(ChannelId),
    Reserve(ChannelId, Span),
    Intake { peer: NodeId, slot: u8 },
    Key(StockId, KeyId),
    Watermark(StockId),
    Delivered(RetryToken),
}

impl Record {
    fn key(self) -> RecordKey {
        postcard::to_extend(&self, Vec::with_capacity(24)).expect("writing to a Vec cannot fail")
    }
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// Sizes the buffer first, since one that grew would leave copies of key behind.
fn encode(value: &impl Serialize) -> Secret {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let mut bytes = Secret::zeroed(size.expect("counting cannot fail"));
    postcard::to_slice(value, bytes.expose_mut()).expect("the buffer was sized to fit");
    bytes
}

/// Stands for every write made up to some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fence(u64);

#[derive(Default)]
pub(crate) struct Journal {
    open: Batch,
    /// When the open batch was first seen to hold anything.
    open_since: Option<Micros>,
    committed: u64,
    committed_at: Micros,
    durable: u64,
    wanted: Fence,
    /// Writes up to here are known to a quorum of witnesses, so no old disk can undo them unseen.
    pub witnessed: Fence,
    pub wanted_witnessed: Fence,
}

impl Journal {
    pub fn put(&mut self, record: Record, value: &impl Serialize) {
        self.open.writes.push((record.key(), Some(encode(value))));
    }

    pub fn delete(&mut self, record: Record) {
        self.open.writes.push((record.key(), None));
    }

    pub fn audit(&mut self, entry: AuditEntry) {
        self.open.audit.push(entry);
    }

    /// Asks for everything written so far to be synced at once.
    pub fn fence(&mut self) -> Fence {
        self.wanted = Fence(self.committed + 1);
        self.wanted
    }

    /// As [`fence`](Self::fence), and then to be noted by the witnesses.
    pub fn witnessed_fence(&mut self) -> Fence {
        self.wanted_witnessed = self.fence();
        self.wanted_witnessed
    }

    pub fn awaits_witnesses(&self) -> bool {
        self.wanted_witnessed > self.witnessed
    }

    pub fn is_durable(&self, fence: Fence) -> bool {
        fence.0 <= self.durable || planted::has(Bug::SendBeforeSync)
    }

    /// Whether a sync has been outstanding for long enough to hold up requests.
    pub fn is_stalled(&self, now: Micros) -> bool {
        self.durable < self.committed && now >= self.committed_at + 100 * MILLISECOND
    }

    pub fn synced(&mut self) {
        self.durable = self.committed;
    }

    pub fn into_batch(self) -> Batch {
        self.open
    }

    /// The next batch, if one is due and the last has been synced.
    pub fn take_batch(&mut self, now: Micros) -> Option<Batch> {
        if !self.open.writes.is_empty() || !self.open.audit.is_empty() {
            self.open_since.get_or_insert(now);
        }
        let overdue = self.open_since.is_some_and(|since| now >= since + LAZY_DELAY);
        if self.durable < self.committed || !(overdue || self.wanted.0 > self.committed) {
            return None;
        }
        self.committed += 1;
        self.committed_at = now;
        self.open_since = None;
        Some(std::mem::take(&mut self.open))
    }
}
