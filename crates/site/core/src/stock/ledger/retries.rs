//! Lets a master that lost a reply ask again and get the same keys.

use std::collections::BTreeMap;

use super::{Ending, Issued, Ledger, StoredKey};
use crate::wire::StockId;
use crate::{KeyId, Micros, RetryToken, SECOND, Served};

/// How long after collection a key is kept for a retry. The master's node keeps it only in memory.
pub(crate) const LINGER: Micros = 3 * SECOND;

struct Reply {
    stock: StockId,
    ids: Vec<KeyId>,
    /// How many of `ids` are still in the ledger or lingering.
    left: u32,
}

#[derive(Default)]
pub(super) struct Retries {
    replies: BTreeMap<RetryToken, Reply>,
    lingering: BTreeMap<KeyId, (StoredKey, Micros)>,
}

pub(crate) enum Replay {
    /// No request with this token is remembered.
    New,
    Same(Served),
    /// Some of the keys were collected too long ago.
    Gone,
}

impl Retries {
    pub fn remember(&mut self, stock: StockId, issued: &Issued) {
        if let Some(token) = issued.retry {
            let reply = self.replies.entry(token).or_insert(Reply { stock, ids: Vec::new(), left: 0 });
            reply.ids.insert(reply.ids.partition_point(|earlier| *earlier < issued.id), issued.id);
            reply.left += 1;
        }
    }

    pub fn finish(&mut self, now: Micros, stored: StoredKey, ending: Ending) {
        match stored.issued {
            Some(Issued { id, retry: Some(_), .. }) if ending != Ending::Expired => {
                self.lingering.insert(id, (stored, now + LINGER));
            }
            _ => self.release(&stored),
        }
    }

    pub fn expire(&mut self, now: Micros) {
        let expired: Vec<_> = self.lingering.extract_if(.., |_, (_, until)| now >= *until).collect();
        expired.iter().for_each(|(_, (stored, _))| self.release(stored));
    }

    fn release(&mut self, stored: &StoredKey) {
        if let Some(token) = stored.issued.as_ref().and_then(|issued| issued.retry)
            && let Some(reply) = self.replies.get_mut(&token)
        {
            reply.left -= 1;
            if reply.left == 0 {
                self.replies.remove(&token);
            }
        }
    }
}

impl Ledger {
    pub fn replay(&self, token: RetryToken, count: u32) -> Replay {
        let Some(reply) = self.retries.replies.get(&token) else { return Replay::New };
        let mut served = Served::default();
        for &id in &reply.ids {
            let lingering = || self.retries.lingering.get(&id).map(|(stored, _)| stored);
            if let Some(stored) =
                self.get(reply.stock, id.untagged()).map(|entry| &entry.stored).or_else(lingering)
            {
                served.keys.extend(stored.key.clone().map(|key| (id, key)));
                served.single_path |= stored.single_path;
            }
        }
        if served.keys.len() == count as usize { Replay::Same(served) } else { Replay::Gone }
    }
}
