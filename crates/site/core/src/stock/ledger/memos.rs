//! What a source has its destinations remember of their keys, and what it makes of that after a lost disk: which call
//! each key was for, and which [shares](crate::stock::keepers) make up a key for a slave at its own node.
//!
//! Such a key is in the node's account with itself. Its shares stay in their stocks, and are finished with it.

mod census;
mod masked;
mod unshared;

use std::collections::{BTreeMap, BTreeSet};

use super::key::Call;
use super::{Ending, HeldKey, Ledger, State, StoredKey};
use crate::env::Env;
use crate::wire::{MaskName, Memo, StockId};
use crate::{Grade, KeyId};

/// What the memos at their source say, from the other side.
#[derive(Default)]
pub(super) struct Memos {
    /// By the key that they make up, and then by their stocks.
    shares: BTreeMap<KeyId, BTreeMap<StockId, KeyId>>,
    /// The keys whose shares name each call.
    called: BTreeSet<(Call, KeyId)>,
    /// The keys of each call that only a memo tells of.
    recalled: BTreeMap<(StockId, Call), BTreeSet<KeyId>>,
    /// The shares that name each mask.
    masked: BTreeMap<MaskName, BTreeSet<(StockId, KeyId)>>,
    census: census::Census,
}

impl Memos {
    pub fn add(&mut self, stock: StockId, untagged: KeyId, stored: &StoredKey) {
        match stored.memo {
            Some(Memo { id, call, shares: 1.., mask }) => {
                if let Some(mask) = mask {
                    self.masked.entry(mask.name).or_default().insert((stock, untagged));
                }
                self.shares.entry(id).or_default().insert(stock, untagged);
                self.called.extend(call.map(|call| (call, id)));
            }
            Some(Memo { call: Some(call), .. })
                if stored.issued.as_ref().is_none_or(|it| it.retry.is_none()) =>
            {
                self.recalled.entry((stock, call)).or_default().insert(untagged);
            }
            _ => {}
        }
    }

    /// If any share is for this call, unless the last key that they make up has been recalled.
    pub fn grade_of_shares(&self, call: Call) -> Option<Grade> {
        let (_, id) =
            self.called.range((call, KeyId::default())..).take_while(|(it, _)| *it == call).last()?;
        let (source, grade) = id.origin()?;
        let recalled = self.recalled.get(&(StockId { source, destination: source, grade }, call));
        recalled.is_none_or(|ids| !ids.contains(id)).then_some(grade)
    }

    /// Oldest first.
    pub fn recalled(&self, stock: StockId, call: Call) -> Vec<KeyId> {
        self.recalled.get(&(stock, call)).into_iter().flatten().copied().collect()
    }

    pub fn forget_call(&mut self, stock: StockId, call: Call, untagged: KeyId) {
        if self.recalled.get_mut(&(stock, call)).is_some_and(|ids| ids.remove(&untagged) && ids.is_empty()) {
            self.recalled.remove(&(stock, call));
        }
    }
}

impl Ledger {
    /// Has the destination store this, for a key that is about to be issued.
    pub fn send_memo(&mut self, stock: StockId, untagged: KeyId, memo: Memo) {
        let account = self.account(stock);
        if account.entries.contains_key(&untagged) {
            account.new_memos.insert(untagged, memo);
            account.unsent_memos.push(untagged);
        }
    }

    pub fn awaits_memos(&self, stock: StockId, ids: &[KeyId]) -> bool {
        self.find_account(stock).is_some_and(|it| ids.iter().any(|id| it.new_memos.contains_key(id)))
    }

    /// For a key that is about to be issued under a token, and is stored then.
    pub fn keep_memo(&mut self, stock: StockId, untagged: KeyId, memo: Memo) {
        self.get_mut(stock, untagged).into_iter().for_each(|held| held.stored.memo = Some(memo));
    }

    /// At either end.
    pub fn store_memo(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, memo: Memo) {
        let (account, is_source) = (self.accounts.entry(stock).or_default(), stock.source == env.me());
        if account.entries.get(&untagged).is_some_and(|held| held.stored.memo != Some(memo))
            && let Some(mut held) = account.remove(untagged, is_source)
        {
            held.stored.memo = Some(memo);
            if is_source {
                self.memos.add(stock, untagged, &held.stored);
            }
            account.insert(untagged, held, is_source);
            self.store_alone(env, stock, untagged);
        }
    }

    /// The other end has listed it. A source believes that only of a key which an earlier run may have issued.
    pub(super) fn on_listed_memo(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, mut memo: Memo) {
        if stock.source != env.me() {
            return self.store_memo(env, stock, untagged, memo);
        }
        let is_unknown = self
            .get(stock, untagged)
            .is_some_and(|held| held.state != State::Fresh && held.stored.memo.is_none());
        let is_possible = match memo.shares {
            0 => memo.id == untagged,
            shares => {
                memo.id == KeyId::new(memo.id.serial(), stock.source, stock.grade)
                    && (shares > 1 || !stock.grade.shielded)
            }
        };
        // A token can be guessed, so only a node that could be a keeper may say what a master at this one gets for it.
        if memo.shares > 0 && !env.config.topology.ever_linked_to(stock.source).contains(&stock.destination) {
            memo.call = None;
        }
        if is_unknown && is_possible {
            self.store_memo(env, stock, untagged, memo);
            self.rebuild(env, stock, untagged);
        }
    }

    /// Where the shares of this key are, if it has any.
    pub fn shares_of(&self, untagged: KeyId) -> Vec<(StockId, KeyId)> {
        self.memos.shares.get(&untagged).into_iter().flatten().map(|(stock, id)| (*stock, *id)).collect()
    }

    /// The key that these make up. It has no bytes if one of them is yet to be sent again.
    pub fn join(&self, shares: &[(StockId, KeyId)]) -> Option<StoredKey> {
        let shares = shares.iter().map(|(stock, id)| Some(&self.get(*stock, *id)?.stored));
        let shares = shares.collect::<Option<Vec<_>>>()?;
        let (first, rest) = shares.split_first()?;
        let (mut key, mut tag_key) = (first.key.clone(), first.tag_key.clone());
        for share in rest {
            match (&mut key, &share.key) {
                (Some(key), Some(other)) if key.len() == other.len() => key.xor(other.expose()),
                _ => key = None,
            }
            tag_key.0.iter_mut().zip(&share.tag_key.0).for_each(|(sum, byte)| *sum ^= byte);
        }
        let tokens = BTreeSet::from_iter(shares.iter().flat_map(|share| &share.read_under));
        Some(StoredKey {
            key,
            tag_key,
            single_path: rest.is_empty() || shares.iter().any(|share| share.single_path),
            paths: shares.iter().flat_map(|share| share.paths.iter().cloned()).collect(),
            read_under: tokens.into_iter().copied().collect(),
            ..StoredKey::default()
        })
    }

    /// If this is a share, enters the key that it is part of, as far as that is back.
    pub(super) fn rebuild(&mut self, env: &mut Env, stock: StockId, share: KeyId) {
        let memo_of = |(stock, id): (StockId, KeyId)| self.get(stock, id)?.stored.memo;
        let Some(Memo { id, shares: count @ 1.., mask, .. }) = memo_of((stock, share)) else { return };
        let (own, shares) = (StockId { destination: stock.source, ..stock }, self.shares_of(id));
        let is_lost = self.get(own, id).is_none_or(|held| held.stored.key.is_none());
        let call = shares.iter().find_map(|share| memo_of(*share)?.call);
        if stock.source == env.me()
            && is_lost
            && shares.len() == usize::from(count)
            && let Some(key) = self.join_masked(env, id, &shares, mask)
        {
            self.restore(env, own, id, key);
            self.store_memo(env, own, id, Memo { id, call, shares: 0, mask: None });
            // It went with this node's disk and its holder's.
            if mask.is_some_and(|mask| !self.masks.seek(env, mask)) {
                self.finish(env, own, id, Ending::Reported);
            }
        }
    }

    /// This node's key has been finished. Shares end with their key, and a key that was lost with any of its shares.
    /// So does one from an old disk, if a keeper says that its share is finished.
    pub(super) fn finish_memo(
        &mut self,
        env: &mut Env,
        stock: StockId,
        untagged: KeyId,
        memo: Option<Memo>,
        ending: Ending,
    ) {
        if let Some(name) = memo.and_then(|memo| Some(memo.mask?.name))
            && self
                .memos
                .masked
                .get_mut(&name)
                .is_some_and(|it| it.remove(&(stock, untagged)) && it.is_empty())
        {
            self.memos.masked.remove(&name);
        }
        if let Some(Memo { id, call: Some(call), shares: 1.., .. }) = memo {
            self.memos.called.remove(&(call, id));
        }
        let own = StockId { destination: stock.source, ..stock };
        let is_outdated = ending == Ending::Reported && self.may_be_old(env, stock);
        let ends = |it: &HeldKey| it.stored.issued.is_none() || is_outdated && it.state == State::Loaded;
        match memo {
            Some(Memo { id, shares: 1.., .. }) if self.get(own, id).is_none_or(ends) => {
                self.on_outdated(own, id);
                self.finish(env, own, id, Ending::Reported);
                self.finish_shares(env, id);
            }
            Some(Memo { call: Some(call), shares: 0, .. }) => self.memos.forget_call(stock, call, untagged),
            _ => {}
        }
        if stock == own {
            self.finish_shares(env, untagged);
        }
    }

    fn finish_shares(&mut self, env: &mut Env, untagged: KeyId) {
        for (stock, share) in self.memos.shares.remove(&untagged).into_iter().flatten() {
            self.finish(env, stock, share, Ending::Unused);
        }
    }
}
