//! Stores other nodes' [deposits](crate::stock::local::deposits), and makes and takes back this node's.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Included, Unbounded};

use super::{Ending, Ledger, StoredKey};
use crate::env::Env;
use crate::journal::Record;
use crate::wire::{Deed, Deposit, Place, StockId};
use crate::{Grade, KeyId, NodeId};

/// A deed has no more than this besides its wrap. It bounds what a lying source can cost.
const MOST_BYTES_BESIDE_WRAP: usize = 4 << 10;
/// The first answer, which is often repeated, and each later one.
const ANSWER_BYTES: [usize; 2] = [8 << 10, 64 << 10];
/// One answer passes over no more, which takes about a millisecond.
const PASSED_PER_ANSWER: usize = 1 << 17;

/// What sources have left beside their keys.
#[derive(Default)]
pub(crate) struct Deposits {
    beside: BTreeMap<Place, Deposit>,
    /// For each source, above the serial of every key that it has left one for.
    ends: BTreeMap<NodeId, u64>,
}

impl Deposits {
    pub fn insert(&mut self, beside: Place, deposit: Deposit) {
        let end = self.ends.entry(beside.0.source).or_default();
        *end = (*end).max(deposit.of.1.serial() + 1);
        self.beside.insert(beside, deposit);
    }

    pub fn unload(&mut self, places: (Bound<Place>, Bound<Place>)) {
        self.beside.extract_if(places, |_, _| true).for_each(drop);
    }

    pub fn into_scrap(self) -> impl Iterator<Item = ()> {
        self.beside.into_iter().map(drop)
    }

    pub fn has_deposit(&self, beside: Place) -> bool {
        self.beside.contains_key(&beside)
    }

    /// That of the key which is wrapped under this pad, as it was when that wrap was made.
    pub fn deed_beside(&self, pad: Place) -> Option<Deed> {
        Deed::decode(&self.beside.get(&pad)?.deed).filter(|deed| deed.facts.wrap.is_some())
    }

    /// Whether the key has been revoked, or is a pad of one that has. A keeper knows the owner only from the deposit.
    pub(super) fn is_dead(&self, env: &Env, place: Place, stored: &StoredKey) -> bool {
        let revocations = &env.config.revocations;
        stored.is_dead(env)
            || !revocations.counts.is_empty()
                && self.deed_beside(place).is_some_and(|deed| deed.record().is_dead(revocations))
    }

    pub(super) fn erase_deposit(&mut self, env: &mut Env, beside @ (stock, id): Place) {
        if self.beside.remove(&beside).is_some() {
            env.journal.delete(Record::Deposit(stock, id));
        }
    }

    /// As many as go in one message, and where the rest begin. Those of keys below the `floor` are left out.
    pub fn deposits_of(
        &self,
        me: NodeId,
        source: NodeId,
        from: Option<Place>,
        floor: u64,
    ) -> (Vec<Deposit>, Option<Place>) {
        if self.ends.get(&source).is_none_or(|end| *end <= floor) {
            return (Vec::new(), None);
        }
        let first =
            Grade::all().map(|grade| (StockId { source, destination: me, grade }, KeyId::default())).min();
        let all = self.beside.range((first.max(from).map_or(Unbounded, Included), Unbounded));
        let (mut deposits, mut bytes) = (Vec::new(), 0);
        for (seen, (beside, deposit)) in all.take_while(|(beside, _)| beside.0.source == source).enumerate() {
            if bytes >= ANSWER_BYTES[usize::from(from.is_some())] || seen >= PASSED_PER_ANSWER {
                return (deposits, Some(*beside));
            }
            if deposit.of.1.serial() >= floor {
                bytes += size_of::<Place>() + deposit.deed.len();
                deposits.push(deposit.clone());
            }
        }
        (deposits, None)
    }
}

impl Ledger {
    pub fn keep_deposit(&mut self, env: &mut Env, beside @ (stock, id): Place, deposit: Deposit) {
        let Some(held) = self.get(stock, id) else { return };
        let key_bytes = held.stored.key.as_ref().map_or(crate::MAX_KEY_BYTES as usize, |key| key.len());
        if deposit.deed.len() <= key_bytes + MOST_BYTES_BESIDE_WRAP
            && self.deposits.beside.get(&beside) != Some(&deposit)
        {
            env.journal.put(Record::Deposit(stock, id), &deposit);
            self.deposits.insert(beside, deposit);
        }
    }

    /// At a keeper: `from` has finished the key under this pad, whose source may never say so.
    /// It is believed if the key's slave has gone there from the source.
    pub fn on_pad_spent(&mut self, env: &mut Env, from: NodeId, pad: KeyId) -> Option<()> {
        let stock = StockId::holding(pad, env.me())?;
        let slave = self.deposits.deed_beside((stock, pad))?.facts.issued?.slave;
        let moves = env.config.moves.clone();
        let history = moves.of(&slave)?;
        let mut homes = history.former_homes().chain([history.home]).skip_while(|it| *it != stock.source);
        homes.any(|home| home == from).then(|| self.finish(env, stock, pad, Ending::Unused))
    }

    pub fn may_need_deposit(&self, pad: Place) -> bool {
        self.pads.contains_key(&pad) || self.parked.has_any_of(pad.0)
    }

    /// A deposit is not kept up to date, so it counts only if neither the disk nor the recorder has said as much.
    pub fn reclaim(&mut self, env: &mut Env, place @ (stock, untagged): Place, deed: Deed) {
        let held = self.get(stock, untagged).map(|held| &held.stored);
        let is_news = match (deed.facts.wrap.as_deref(), self.parked.wrap_of(place)) {
            (Some(wrap), parked) => {
                held.is_none_or(|held| held.issued.is_none())
                    && parked.is_none_or(|parked| parked.former_pads.len() < wrap.former_pads.len())
                    && !wrap.pads.iter().any(|pad| self.accounts.is_gone(env, *pad))
            }
            (None, _) => {
                held.is_none_or(|held| held.call().is_none())
                    && !self.parked.has(place)
                    && !self.accounts.is_gone(env, place)
            }
        };
        if is_news {
            self.recall(env, place, deed);
        }
    }
}
