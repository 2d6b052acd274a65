//! Keeps a pair's replies in order while one waits for a destination or a keeper. Other replies all wait for the same things.

use std::collections::{BTreeMap, VecDeque};

use crate::stock::Order;
use crate::{AppName, RequestId};

#[derive(Default)]
pub(super) struct Queues {
    by_pair: BTreeMap<[AppName; 2], VecDeque<RequestId>>,
    pairs: BTreeMap<RequestId, [AppName; 2]>,
}

impl Queues {
    /// The order has just been filled.
    pub fn join(&mut self, Order { id, request, .. }: &Order, awaits_peer: bool) {
        self.leave(*id);
        let pair = || [request.master.clone(), request.slave.clone()];
        if awaits_peer || !self.pairs.is_empty() && self.by_pair.contains_key(&pair()) {
            self.by_pair.entry(pair()).or_default().push_back(*id);
            self.pairs.insert(*id, pair());
        }
    }

    pub fn is_behind(&self, id: RequestId) -> bool {
        self.pairs.get(&id).is_some_and(|pair| self.by_pair[pair].front() != Some(&id))
    }

    /// The call no longer holds keys.
    pub fn leave(&mut self, id: RequestId) {
        let Some(pair) = self.pairs.remove(&id) else { return };
        let queue = self.by_pair.get_mut(&pair).expect("it has joined one");
        queue.retain(|other| *other != id);
        if queue.is_empty() {
            self.by_pair.remove(&pair);
        }
    }
}
