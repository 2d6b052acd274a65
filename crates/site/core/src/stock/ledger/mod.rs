//! The keys that both of a stock's nodes hold durably, from their bind until they are finished.
//!
//! A bind spends a key: it is issued at most once, by the run of the source that bound it. After a
//! restart the source takes every key here as issued, and keeps it until it is collected or expires.

mod account;
mod key;
mod reconcile;
mod retries;
mod tag;

use std::collections::BTreeMap;

pub(crate) use account::Account;
pub(crate) use key::{Arrival, HeldKey, Issued, ReadyKey, StoredKey};
pub(crate) use reconcile::Listing;
use retries::Retries;
pub(crate) use retries::{LINGER, Replay};
pub(crate) use tag::TagKey;

use crate::env::{Env, UNISSUED_LIFETIME};
use crate::journal::{Pending, Record};
use crate::planted::{self, Bug};
use crate::wire::StockId;
use crate::{AppName, AuditEvent, IssueRequest, KeyId, Micros, NodeId, Path, SECOND, Secret, Served};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Collected,
    /// It was never issued.
    Unused,
    Expired,
    /// The other node says that it is finished.
    Reported,
}

/// Keys are found by their stock and their [untagged](KeyId::untagged) IDs.
#[derive(Default)]
pub(crate) struct Ledger {
    accounts: BTreeMap<StockId, Account>,
    /// By master, for the quota.
    uncollected: BTreeMap<AppName, u32>,
    /// Each pair's last key, and when it was issued.
    last_issued: BTreeMap<(AppName, AppName), (KeyId, Micros)>,
    retries: Retries,
}

impl Ledger {
    pub fn get(&self, stock: StockId, untagged: KeyId) -> Option<&HeldKey> {
        self.accounts.get(&stock)?.entries.get(&untagged)
    }

    pub fn get_mut(&mut self, stock: StockId, untagged: KeyId) -> Option<&mut HeldKey> {
        self.accounts.get_mut(&stock)?.entries.get_mut(&untagged)
    }

    /// Whether a peer may enter this key in `stock`.
    pub fn is_vacant(&self, stock: StockId, untagged: KeyId) -> bool {
        untagged.origin() == Some((stock.source, stock.grade)) && self.get(stock, untagged).is_none()
    }

    /// Whether this key is in any of `source`'s stocks.
    pub fn has_from(&self, source: NodeId, untagged: KeyId) -> bool {
        self.accounts_from(source).any(|account| account.entries.contains_key(&untagged))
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

    pub fn exceeds_quota(&self, env: &Env, request: &IssueRequest) -> bool {
        let uncollected = self.uncollected.get(&request.master).copied().unwrap_or(0);
        uncollected.saturating_add(request.count) > env.config.limits.quota_keys
    }

    /// A loaded key gets a whole lifetime again, since no clock is trusted across a restart.
    pub fn load(&mut self, env: &Env, stock: StockId, untagged: KeyId, stored: StoredKey) {
        // A source that has not noticed the restart may yet issue it.
        let unissued = if stock.source == env.me() { 0 } else { UNISSUED_LIFETIME };
        let expires = expiry(env).saturating_add(unissued);
        self.insert(env, stock, untagged, HeldKey::new(stored, Arrival::Loaded, expires));
    }

    /// Enters newly bound keys, and holds `value` until they are durable.
    pub fn bind<T>(
        &mut self,
        env: &mut Env,
        stock: StockId,
        keys: Vec<(KeyId, StoredKey)>,
        value: T,
    ) -> Pending<T> {
        let expires = expiry(env).saturating_add(UNISSUED_LIFETIME);
        for (untagged, stored) in keys {
            if self.is_vacant(stock, untagged) {
                env.journal.put(Record::Key(stock, untagged), &stored);
                self.insert(env, stock, untagged, HeldKey::new(stored, Arrival::Bound, expires));
            }
        }
        env.journal.once_durable(value)
    }

    /// Enters a key, or just its ID, that this node had lost.
    pub fn restore(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, stored: StoredKey) {
        env.journal.put(Record::Key(stock, untagged), &stored);
        self.remove(env, stock, untagged);
        self.insert(env, stock, untagged, HeldKey::new(stored, Arrival::Restored, expiry(env)));
    }

    /// The pair's next key must have a higher ID than this.
    pub fn last_issued(&self, request: &IssueRequest) -> KeyId {
        let last = self.last_issued.get(&(request.master.clone(), request.slave.clone()));
        last.map_or_else(KeyId::default, |(untagged, _)| *untagged)
    }

    /// Gives keys that this run bound to a pair. The reply waits for `bound`, the write that
    /// entered them, and for one of its own if it may be retried.
    pub fn issue(
        &mut self,
        env: &mut Env,
        request: &IssueRequest,
        keys: Vec<ReadyKey>,
        bound: &Pending,
    ) -> Pending<Served> {
        let (mut served, mut last) = (Served::default(), self.last_issued(request));
        for key in keys {
            assert!(key.id > last, "a pair's IDs increase");
            last = key.id;
            served.single_path |= key.single_path;
            served.keys.push(self.issue_one(env, request, key.id, key.paths));
        }
        if planted::has(Bug::RepeatId) && last.serial().is_multiple_of(16) {
            served.keys[0].0 = KeyId::new(0, env.me(), request.grade);
        }
        self.last_issued.insert((request.master.clone(), request.slave.clone()), (last, env.now));
        match request.retry {
            Some(_) => env.journal.once_durable(served),
            None => bound.hold(served),
        }
    }

    fn issue_one(
        &mut self,
        env: &mut Env,
        request: &IssueRequest,
        untagged: KeyId,
        paths: Vec<Path>,
    ) -> (KeyId, Secret) {
        let IssueRequest { master, slave, retry, .. } = request;
        let stock = request.stock_at(env.me());
        let account = self.accounts.entry(stock).or_default();
        let entry = account.entries.get_mut(&untagged).expect("a finished key is never issued");
        assert!(!entry.may_be_issued(), "a key is issued once");
        let key = entry.stored.key.clone().expect("a key is whole in the run that bound it");
        let id = entry.stored.tag_key.id_for(untagged, master, slave);
        let issued = Issued { id, master: master.clone(), slave: slave.clone(), retry: *retry };
        issued.audit(env, AuditEvent::Issued, &key, paths);
        self.retries.remember(stock, &issued);
        *self.uncollected.entry(master.clone()).or_default() += 1;
        account.issued += 1;
        entry.stored.issued = Some(issued);
        entry.expires = expiry(env);
        if retry.is_some() {
            env.journal.put(Record::Key(stock, untagged), &entry.stored);
        }
        (id, key)
    }

    pub fn finish(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, ending: Ending) {
        let Some(HeldKey { stored, .. }) = self.remove(env, stock, untagged) else { return };
        env.journal.delete(Record::Key(stock, untagged));
        let account = self.account(stock);
        account.store_watermark(env, stock, untagged);
        if ending != Ending::Reported && stock.source != stock.destination {
            account.to_report.push(untagged);
        }
        if let (Ending::Expired, Some(issued), Some(key)) = (ending, &stored.issued, &stored.key) {
            env.counters.keys_expired += 1;
            issued.audit(env, AuditEvent::Expired, key, Vec::new());
        }
        self.retries.finish(env.now, stored, ending);
    }

    pub fn expire(&mut self, env: &mut Env) {
        let mut expired = Vec::new();
        for (stock, account) in &self.accounts {
            let due =
                account.entries.iter().filter(|(_, entry)| env.now >= entry.expires && !entry.delivering);
            expired.extend(due.map(|(untagged, _)| (*stock, *untagged)));
        }
        for (stock, untagged) in expired {
            self.finish(env, stock, untagged, Ending::Expired);
        }
        self.retries.expire(env.now);
        // By then every key that was bound before the pair's last has been discarded.
        self.last_issued.retain(|_, (_, at)| env.now < *at + 2 * UNISSUED_LIFETIME);
    }

    fn accounts_from(&self, source: NodeId) -> impl Iterator<Item = &Account> {
        self.accounts.iter().filter(move |(stock, _)| stock.source == source).map(|(_, account)| account)
    }

    fn insert(&mut self, env: &Env, stock: StockId, untagged: KeyId, entry: HeldKey) {
        if let Some(issued) = &entry.stored.issued {
            *self.uncollected.entry(issued.master.clone()).or_default() += 1;
            self.retries.remember(stock, issued);
        }
        self.account(stock).insert(untagged, entry, stock.source == env.me());
    }

    fn remove(&mut self, env: &Env, stock: StockId, untagged: KeyId) -> Option<HeldKey> {
        let entry = self.accounts.get_mut(&stock)?.remove(untagged, stock.source == env.me())?;
        if let Some(issued) = &entry.stored.issued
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
