//! The deeds that a node serves without, while its machine fetches them from the recorder that it has sealed.

use std::sync::Arc;

use super::{Record, decode};
use crate::wire::TokenDigests;
use crate::{KeyId, RecordKey};

#[derive(Clone)]
pub(crate) struct Unfetched {
    /// The name from which they were left out.
    pub first: RecordKey,
    /// The run's own keys have this serial or a later one.
    pub first_serial: u64,
    /// Of all their tokens.
    pub digests: Arc<TokenDigests>,
}

impl Unfetched {
    /// Whether the fact of this name may be one of them.
    pub fn has(&self, name: &[u8]) -> bool {
        *name >= *self.first && can_wait(name).is_some_and(|id| id.serial() < self.first_serial)
    }
}

/// The key's ID, if this names the deed of one that another node has too. A key within the node has only its deed.
pub(crate) fn can_wait(name: &[u8]) -> Option<KeyId> {
    let Record::Deed(stock, id) = decode(name)? else { return None };
    (stock.source != stock.destination).then_some(id)
}
