//! Stores other nodes' [deposits](crate::stock::local::deposits), and makes and takes back this node's.

use std::ops::Bound::{Included, Unbounded};

use super::Ledger;
use crate::env::Env;
use crate::journal::{self, Record};
use crate::wire::{Deed, Deposit, Place, StockId};
use crate::{Grade, KeyId, NodeId};

/// A deed has no more than this besides its wrap. It bounds what a lying source can cost.
const MOST_BYTES_BESIDE_WRAP: usize = 4 << 10;
const ANSWER_BYTES: usize = 8 << 10;

impl Ledger {
    pub fn keep_deposit(&mut self, env: &mut Env, beside @ (stock, id): Place, deposit: Deposit) {
        let Some(held) = self.get(stock, id) else { return };
        let key_bytes = held.stored.key.as_ref().map_or(crate::MAX_KEY_BYTES as usize, |key| key.len());
        if deposit.deed.len() <= key_bytes + MOST_BYTES_BESIDE_WRAP
            && self.deposits.get(&beside) != Some(&deposit)
        {
            env.journal.put(Record::Deposit(stock, id), &deposit);
            self.deposits.insert(beside, deposit);
        }
    }

    pub fn load_deposit(&mut self, beside: Place, value: &[u8]) -> Option<()> {
        self.deposits.insert(beside, journal::decode(value)?);
        Some(())
    }

    pub(super) fn erase_deposit(&mut self, env: &mut Env, beside @ (stock, id): Place) {
        if self.deposits.remove(&beside).is_some() {
            env.journal.delete(Record::Deposit(stock, id));
        }
    }

    /// As many as go in one message, and where the rest begin.
    pub fn deposits_of(
        &self,
        me: NodeId,
        source: NodeId,
        from: Option<Place>,
    ) -> (Vec<Deposit>, Option<Place>) {
        let first =
            Grade::all().map(|grade| (StockId { source, destination: me, grade }, KeyId::default())).min();
        let all = self.deposits.range((first.max(from).map_or(Unbounded, Included), Unbounded));
        let (mut deposits, mut bytes) = (Vec::new(), 0);
        for (beside, deposit) in all.take_while(|(beside, _)| beside.0.source == source) {
            if bytes >= ANSWER_BYTES {
                return (deposits, Some(*beside));
            }
            bytes += size_of::<Place>() + deposit.deed.len();
            deposits.push(deposit.clone());
        }
        (deposits, None)
    }

    /// A deposit is not kept up to date, so it counts only if neither the disk nor the recorder has said as much.
    pub fn reclaim(&mut self, env: &mut Env, place @ (stock, untagged): Place, deed: Deed) {
        let held = self.get(stock, untagged).map(|held| &held.stored);
        let is_news = match (deed.facts.wrap.as_deref(), self.parked.wrap_of(place)) {
            (Some(wrap), parked) => {
                held.is_none_or(|held| held.issued.is_none())
                    && parked.is_none_or(|parked| parked.former_pads.len() < wrap.former_pads.len())
                    && !wrap.pads.iter().any(|pad| self.is_gone(env, *pad))
            }
            (None, _) => {
                held.is_none_or(|held| held.call().is_none())
                    && !self.parked.has(place)
                    && !self.is_gone(env, place)
            }
        };
        if is_news {
            self.recall(env, place, deed);
        }
    }
}
