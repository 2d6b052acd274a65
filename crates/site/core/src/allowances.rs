//! Tells which calls are within a guaranteed rate. The rest are served in their master's own class.

use std::collections::BTreeMap;

use crate::{AppName, Guarantees, IssueRequest, Micros, NodeId, RequestId, SECOND};

/// A pair may be this far ahead of its rate, and one key more. Links hold more than that for it.
const BURST: Micros = 2 * SECOND;
/// Every call has ended by then.
const REFUNDED_WITHIN: Micros = 2 * SECOND;

type Pair = (AppName, AppName);

#[derive(Default)]
pub struct Allowances {
    /// When each pair's rate will have paid for the keys that it has had.
    paid_at: BTreeMap<Pair, Micros>,
    /// When each recent call came, and how long it takes to pay for.
    charges: BTreeMap<RequestId, (Micros, Pair, Micros)>,
    /// What is out of date is forgotten whenever there are more charges than this.
    room: usize,
}

impl Allowances {
    /// Counts a call at `node` against its pair's guarantee, if there is one and it covers the whole call.
    pub fn cover(
        &mut self,
        guarantees: &Guarantees,
        (node, now): (NodeId, Micros),
        id: RequestId,
        request: &IssueRequest,
    ) -> bool {
        let IssueRequest { master, slave, slave_node, grade, count, key_bytes, .. } = request;
        let Some(rate) = guarantees.rate([master, slave], [node, *slave_node], grade.shielded) else {
            return false;
        };
        if self.charges.len() > self.room {
            self.charges.retain(|_, (at, ..)| now < *at + REFUNDED_WITHIN);
            self.paid_at.retain(|_, at| now < *at);
            self.room = 2 * self.charges.len();
        }
        let (pair, per_key) =
            ((master.clone(), slave.clone()), u64::from(*key_bytes) * 8 * SECOND / u64::from(rate));
        let cost = u64::from(*count) * per_key;
        let paid_at = self.paid_at.get(&pair).map_or(now, |at| now.max(*at)) + cost;
        let is_covered = paid_at <= now + BURST + per_key;
        if is_covered {
            self.paid_at.insert(pair.clone(), paid_at);
            self.charges.insert(id, (now, pair, cost));
        }
        is_covered
    }

    /// The call has ended with no new keys, so its retry is covered too.
    pub fn refund(&mut self, id: RequestId) {
        if let Some((_, pair, cost)) = self.charges.remove(&id)
            && let Some(paid_at) = self.paid_at.get_mut(&pair)
        {
            *paid_at = paid_at.saturating_sub(cost);
        }
    }
}
