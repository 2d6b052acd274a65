//! The keys that both of a stock's nodes hold durably, from their bind until they are finished.
//!
//! A bind spends a key: it is issued at most once, by the run of the source that bound it. After a
//! restart the source takes every key here as issued, and keeps it until it is collected or expires.

mod account;
mod entry;
mod reconcile;
mod retries;
mod tag;

use std::collections::BTreeMap;

pub(crate) use account::Account;
pub(crate) use entry::{Arrival, BoundKey, Entry, Issued};
pub(crate) use reconcile::Listing;
use retries::Retries;
pub(crate) use retries::{LINGER, Replay};
pub(crate) use tag::TagKey;

use crate::env::Env;
use crate::journal::Record;
use crate::wire::StockId;
use crate::{AppName, AuditEvent, IssueRequest, KeyId, Micros, NodeId, Path, SECOND, Secret};

/// A key that no pair has asked for in this long is discarded.
pub(crate) const UNISSUED_LIFETIME: Micros = 600 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Collected,
    /// It was never issued.
    Unused,
    Expired,
    /// The other node says that it is finished.
    Reported,
}

/// Keys are found by their stock and their [slot](KeyId::slot).
#[derive(Default)]
pub(crate) struct Ledger {
    accounts: BTreeMap<StockId, Account>,
    /// By master, for the quota.
    uncollected: BTreeMap<AppName, u32>,
    retries: Retries,
}

impl Ledger {
    pub fn get(&self, stock: StockId, slot: KeyId) -> Option<&Entry> {
        self.accounts.get(&stock)?.entries.get(&slot)
    }

    pub fn get_mut(&mut self, stock: StockId, slot: KeyId) -> Option<&mut Entry> {
        self.accounts.get_mut(&stock)?.entries.get_mut(&slot)
    }

    /// Whether a peer may enter this slot in `stock`.
    pub fn is_vacant(&self, stock: StockId, slot: KeyId) -> bool {
        slot.origin() == Some((stock.source, stock.grade)) && self.get(stock, slot).is_none()
    }

    /// Whether this slot is in any of `source`'s stocks.
    pub fn has_from(&self, source: NodeId, slot: KeyId) -> bool {
        self.accounts_from(source).any(|account| account.entries.contains_key(&slot))
    }

    pub fn account(&mut self, stock: StockId) -> &mut Account {
        self.accounts.entry(stock).or_default()
    }

    pub fn find_account(&self, stock: StockId) -> Option<&Account> {
        self.accounts.get(&stock)
    }

    pub fn holds_keys(&self, stock: StockId) -> bool {
        self.find_account(stock).is_some_and(Account::holds_keys)
    }

    pub fn uncollected(&self) -> u64 {
        self.accounts.values().map(|account| account.issued as u64).sum()
    }

    pub fn uncollected_by(&self, master: &str) -> u32 {
        self.uncollected.get(master).copied().unwrap_or(0)
    }

    /// A loaded key gets a whole lifetime again, since no clock is trusted across a restart.
    pub fn load(&mut self, env: &Env, stock: StockId, slot: KeyId, bound: BoundKey) {
        // A source that has not noticed the restart may yet issue it.
        let unissued = if stock.source == env.me() { 0 } else { UNISSUED_LIFETIME };
        let expires = expiry(env).saturating_add(unissued);
        self.insert(env, stock, slot, Entry::new(bound, Arrival::Loaded, expires));
    }

    /// Enters a newly bound key. The caller fences the write.
    pub fn bind(&mut self, env: &mut Env, stock: StockId, slot: KeyId, bound: BoundKey) {
        env.journal.put(Record::Key(stock, slot), &bound);
        let expires = expiry(env).saturating_add(UNISSUED_LIFETIME);
        self.insert(env, stock, slot, Entry::new(bound, Arrival::Bound, expires));
    }

    /// Enters a key, or just its slot, that this node had lost.
    pub fn restore(&mut self, env: &mut Env, stock: StockId, slot: KeyId, bound: BoundKey) {
        env.journal.put(Record::Key(stock, slot), &bound);
        self.remove(env, stock, slot);
        self.insert(env, stock, slot, Entry::new(bound, Arrival::Restored, expiry(env)));
    }

    /// Gives a key that this run bound to a pair. If the request may be retried, the caller fences
    /// the write.
    pub fn issue(
        &mut self,
        env: &mut Env,
        request: &IssueRequest,
        slot: KeyId,
        paths: Vec<Path>,
    ) -> (KeyId, Secret) {
        let IssueRequest { master, slave, retry, .. } = request;
        let stock = request.stock_at(env.me());
        let account = self.accounts.entry(stock).or_default();
        let entry = account.entries.get_mut(&slot).expect("a finished key's slot is never taken");
        assert!(!entry.may_be_issued(), "a key is issued once");
        let key = entry.bound.key.clone().expect("a key is whole in the run that bound it");
        let id = entry.bound.tag_key.id_for(slot, master, slave);
        let issued = Issued { id, master: master.clone(), slave: slave.clone(), retry: *retry };
        issued.audit(env, AuditEvent::Issued, &key, paths);
        self.retries.remember(stock, &issued);
        *self.uncollected.entry(master.clone()).or_default() += 1;
        account.issued += 1;
        entry.bound.issued = Some(issued);
        entry.expires = expiry(env);
        if retry.is_some() {
            env.journal.put(Record::Key(stock, slot), &entry.bound);
        }
        (id, key)
    }

    pub fn finish(&mut self, env: &mut Env, stock: StockId, slot: KeyId, ending: Ending) {
        let Some(Entry { bound, .. }) = self.remove(env, stock, slot) else { return };
        env.journal.delete(Record::Key(stock, slot));
        let account = self.account(stock);
        account.store_watermark(env, stock, slot);
        if ending != Ending::Reported && stock.source != stock.destination {
            account.to_report.push(slot);
        }
        if let (Ending::Expired, Some(issued), Some(key)) = (ending, &bound.issued, &bound.key) {
            env.counters.keys_expired += 1;
            issued.audit(env, AuditEvent::Expired, key, Vec::new());
        }
        self.retries.finish(env.now, bound, ending);
    }

    pub fn expire(&mut self, env: &mut Env) {
        let mut expired = Vec::new();
        for (stock, account) in &self.accounts {
            let due =
                account.entries.iter().filter(|(_, entry)| env.now >= entry.expires && !entry.delivering);
            expired.extend(due.map(|(slot, _)| (*stock, *slot)));
        }
        for (stock, slot) in expired {
            self.finish(env, stock, slot, Ending::Expired);
        }
        self.retries.expire(env.now);
    }

    fn accounts_from(&self, source: NodeId) -> impl Iterator<Item = &Account> {
        self.accounts.iter().filter(move |(stock, _)| stock.source == source).map(|(_, account)| account)
    }

    fn insert(&mut self, env: &Env, stock: StockId, slot: KeyId, entry: Entry) {
        if let Some(issued) = &entry.bound.issued {
            *self.uncollected.entry(issued.master.clone()).or_default() += 1;
            self.retries.remember(stock, issued);
        }
        self.account(stock).insert(slot, entry, stock.source == env.me());
    }

    fn remove(&mut self, env: &Env, stock: StockId, slot: KeyId) -> Option<Entry> {
        let entry = self.accounts.get_mut(&stock)?.remove(slot, stock.source == env.me())?;
        if let Some(issued) = &entry.bound.issued
            && let Some(count) = self.uncollected.get_mut(&issued.master)
        {
            *count -= 1;
        }
        Some(entry)
    }
}

fn expiry(env: &Env) -> Micros {
    env.now.saturating_add(env.config.limits.key_lifetime_s.saturating_mul(SECOND))
}
