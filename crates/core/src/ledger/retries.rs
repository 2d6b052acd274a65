//! Lets a master that lost a reply ask again and get the same keys.

use std::collections::BTreeMap;

use super::{BoundKey, Entry, Ledger, reply_with};
use crate::{KeyId, Micros, RetryToken, SECOND, Served};

/// How long after collection a key stays in memory for a retry. It is off the disk by then.
pub(crate) const LINGER: Micros = 3 * SECOND;

struct Issued {
    ids: Vec<KeyId>,
    /// How many of `ids` are still in the ledger or lingering.
    left: u32,
}

#[derive(Default)]
pub(super) struct Retries {
    issued: BTreeMap<RetryToken, Issued>,
    lingering: BTreeMap<KeyId, (BoundKey, Micros)>,
}

pub(crate) enum Replay {
    /// No request with this token is remembered.
    New,
    Same(Served),
    /// The keys are from before a restart, and the other node may not hold them.
    Unsure,
    /// Some of the keys were collected too long ago.
    Gone,
}

impl Retries {
    pub fn remember(&mut self, id: KeyId, bound: &BoundKey) {
        if let Some(token) = bound.retry {
            let issued = self.issued.entry(token).or_insert(Issued { ids: Vec::new(), left: 0 });
            issued.ids.insert(issued.ids.partition_point(|earlier| *earlier < id), id);
            issued.left += 1;
        }
    }

    pub fn finish(&mut self, now: Micros, id: KeyId, bound: BoundKey, collected: bool) {
        match bound.retry {
            Some(_) if collected => _ = self.lingering.insert(id, (bound, now + LINGER)),
            Some(token) => self.drop_one(token),
            None => {}
        }
    }

    pub fn expire(&mut self, now: Micros) {
        let expired: Vec<_> = self.lingering.extract_if(.., |_, (_, until)| now >= *until).collect();
        expired.into_iter().filter_map(|(_, (bound, _))| bound.retry).for_each(|token| self.drop_one(token));
    }

    fn drop_one(&mut self, token: RetryToken) {
        if let Some(issued) = self.issued.get_mut(&token) {
            issued.left -= 1;
            if issued.left == 0 {
                self.issued.remove(&token);
            }
        }
    }
}

impl Ledger {
    pub fn replay(&self, token: RetryToken, count: u32) -> Replay {
        let Some(issued) = self.retries.issued.get(&token) else { return Replay::New };
        let unconfirmed = |entry: &Entry| {
            let stock = entry.bound.stock;
            let compared = self.find_account(stock).is_some_and(|account| account.reconciled);
            entry.loaded && !compared && stock.source != stock.destination
        };
        if issued.ids.iter().filter_map(|id| self.get(*id)).any(unconfirmed) {
            return Replay::Unsure;
        }
        let lingering = |id| self.retries.lingering.get(&id).map(|(bound, _)| bound);
        let served = reply_with(&issued.ids, |id| self.get(id).map(|entry| &entry.bound).or(lingering(id)));
        served.filter(|served| served.keys.len() == count as usize).map_or(Replay::Gone, Replay::Same)
    }
}
