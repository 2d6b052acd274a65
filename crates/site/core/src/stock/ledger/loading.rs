//! Enters stored keys in a ledger that no run has yet, and hands it to one.
//!
//! A standby [loads](super::preload) a key again whenever its records change, so `unload` must undo all that `load` does.
//! Anything that few keys need is left until the run starts.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use super::storage::decode_log;
use super::{Accounts, HeldKey, Ledger, Promise, State, StoredKey, pages};
use crate::env::Env;
use crate::journal::Record;
use crate::wire::StockId;
use crate::{KeyId, NodeId, Secret};

impl Accounts {
    /// Leaves a ready key of this source as a run that started from the disk would find it.
    pub fn take_as_issued(&mut self, stock: StockId, untagged: KeyId) {
        if let Some(held) = self.account(stock).remove(untagged) {
            self.account(stock).insert(untagged, HeldKey { state: State::Loaded, ..held });
        }
    }

    /// Those that this node shares with another.
    pub fn stocks_with_keys(&self, me: NodeId) -> impl Iterator<Item = StockId> {
        let holding = self.iter().filter(|(_, account)| account.holds_keys());
        holding.map(|(stock, _)| *stock).filter(move |stock| stock.peer_of(me).is_some())
    }
}

impl Ledger {
    pub(super) fn load(
        &mut self,
        me: NodeId,
        stock: StockId,
        untagged: KeyId,
        stored: StoredKey,
        has_own_record: bool,
    ) {
        self.latest_stamp = self.latest_stamp.max(stored.stamp.at);
        let is_unowned = stored.stage.is_read() && stored.issued.is_none();
        if stock.is_for_guests() || stored.promise == Promise::Withdrawn || is_unowned {
            self.unsettled.insert((stock, untagged));
        }
        if stock.is_for_guests() {
            return;
        }
        match &stored.issued {
            Some(issued) if !stored.stage.is_read() && stock.source == me => {
                self.pairs.load(0, issued, &stored.stage);
                if stored.promise == Promise::Unseen {
                    self.pairs.on_unseen(0, issued);
                }
            }
            Some(issued) if stored.stage.is_read() && stock.destination == me => self.read.add(issued),
            _ => {}
        }
        self.retries.remember(stock, &stored);
        self.mark_pads(&stored, Some(untagged));
        let is_pad = self.pads.contains_key(&(stock, untagged));
        let held = HeldKey { is_pad, ..HeldKey::new(0, stored, State::Loaded, has_own_record) };
        self.account(stock).insert(untagged, held);
    }

    /// Returns how many keys it holds, or `None` if it is damaged. Keys' own records come first.
    pub(super) fn load_page(
        &mut self,
        me: NodeId,
        stock: StockId,
        page: u64,
        record: &Arc<Secret>,
    ) -> Option<usize> {
        let first = pages::id_at(stock, page.checked_mul(pages::PAGE_KEYS)?);
        let keys = pages::decode(first, record.expose())?;
        let (count, mut has_others) = (keys.len(), false);
        for (untagged, stored) in keys {
            match self.get(stock, untagged) {
                None => self.load(me, stock, untagged, stored, false),
                Some(_) => has_others = true,
            }
        }
        if let Some(account) = self.accounts.find_account_mut(stock).filter(|_| !has_others) {
            account.entries.pack_if_settled(first, record, count);
        }
        Some(count)
    }

    /// Every log on the disk, by its number. They come last, and may be loaded again. Fails with one that is damaged.
    pub(super) fn load_logs(&mut self, me: NodeId, logs: BTreeMap<u64, &[u8]>) -> Result<(), u64> {
        let mut last_lines = BTreeMap::new();
        for (&number, value) in &logs {
            for (stock, lines) in decode_log(value).ok_or(number)? {
                last_lines.extend(
                    lines.into_iter().map(|(serial, line)| ((stock, pages::id_at(stock, serial)), line)),
                );
            }
        }
        let stale = last_lines.keys().map(|(stock, untagged)| (*stock, pages::page_of(*untagged))).collect();
        let numbers =
            logs.keys().next().zip(logs.keys().next_back()).map_or(0..0, |(first, last)| *first..last + 1);
        self.storage.load(numbers, stale);
        for ((stock, untagged), line) in last_lines {
            if self.get(stock, untagged).is_some_and(|held| !held.has_own_record) {
                self.unsettled.remove(&(stock, untagged));
                if let Some((HeldKey { stored, .. }, line)) = self.unload_key(stock, untagged).zip(line) {
                    self.load(
                        me,
                        stock,
                        untagged,
                        line.with(untagged, stored.key, stored.tag_key, stored.paths),
                        false,
                    );
                }
            }
        }
        Ok(())
    }

    /// Returns how many keys there were.
    pub(super) fn unload(&mut self, stock: StockId, ids: (Bound<KeyId>, Bound<KeyId>)) -> usize {
        let [first, last] = [ids.0, ids.1].map(|bound| bound.map(|id| (stock, id)));
        self.unsettled.extract_if((first, last), |_| true).for_each(drop);
        self.deposits.unload((first, last));
        let held = self.find_account(stock).into_iter().flat_map(|account| account.entries.range(ids));
        let held = Vec::from_iter(held.map(|(untagged, _)| *untagged));
        held.into_iter().filter_map(|untagged| self.unload_key(stock, untagged)).count()
    }

    fn unload_key(&mut self, stock: StockId, untagged: KeyId) -> Option<HeldKey> {
        let held = self.account(stock).remove(untagged)?;
        self.mark_pads(&held.stored, None);
        if let Some(issued) = &held.stored.issued {
            self.pairs.remove(issued, super::Ending::Expired);
            self.read.remove(issued);
            self.retries.unload(&held.stored);
        }
        Some(held)
    }

    /// A run starts, and has loaded its other records.
    pub fn on_loaded(&mut self, env: &mut Env) {
        env.running_time.resume(env.now, self.latest_stamp);
        self.apply_counts_at_upgrade(env.me());
        self.settle_terms(env);
        self.pairs.on_loaded(env.now);
        self.read.resume(env);
        self.strays.resume(env);
        self.partings.resume(env);
        for (stock, untagged) in std::mem::take(&mut self.unsettled) {
            let Some(held) = self.accounts.get(stock, untagged) else {
                // A guest's holders still have it, if it is unfinished.
                env.journal.delete(Record::Key(stock, untagged));
                continue;
            };
            if held.stored.promise == Promise::Withdrawn && stock.source == env.me() {
                self.on_loaded_withdrawn(env, stock, untagged);
            }
            self.note_if_unowned(env, (stock, untagged));
        }
        self.fix_floors(env);
        self.review_deeds(env, None);
        self.follow_strays(env);
    }

    pub(super) fn apply_counts_at_upgrade(&mut self, me: NodeId) {
        let old = self.accounts.iter().flat_map(|(stock, account)| {
            account
                .entries
                .iter()
                .take_while(|(untagged, _)| account.terms.precedes_upgrade(**untagged))
                .filter_map(|(untagged, held)| {
                    let key = held.stored.issued.as_ref()?;
                    Some((
                        *stock,
                        *untagged,
                        account.terms.counts_at_upgrade(key.id, &key.master, &key.slave)?,
                    ))
                })
        });
        for (stock, untagged, revoked) in Vec::from_iter(old) {
            if let Some(HeldKey { stored, has_own_record, .. }) = self.unload_key(stock, untagged) {
                self.load(me, stock, untagged, StoredKey { revoked, ..stored }, has_own_record);
            }
        }
    }
}
