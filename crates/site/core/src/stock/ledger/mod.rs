//! The keys that both of a stock's nodes hold durably, from their bind until they are finished.
//!
//! A bind spends a key: it is issued at most once, by the run of the source that bound it. After a
//! restart the source takes every key here as issued, and keeps it until it is collected or expires.

mod account;
mod finishing;
mod key;
mod moved;
mod pages;
mod pairs;
mod reconcile;
mod retries;
mod tag;
mod unconfirmed;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use account::Account;
pub(crate) use key::{HeldKey, Issued, ReadyKey, State, StoredKey};
use pages::Pages;
use pairs::Pairs;
pub(crate) use reconcile::Listing;
pub(crate) use retries::Replay;
use retries::Retries;
pub(crate) use tag::TagKey;
use unconfirmed::Unconfirmed;

use crate::env::{Env, UNISSUED_LIFETIME};
use crate::journal::Pending;
use crate::planted::{self, Bug};
use crate::wire::StockId;
use crate::{AuditEvent, IssueRequest, KeyId, Micros, SECOND, Secret, Served};

/// Every call looks up several names. The hasher is fixed so that a run can be repeated, and only an
/// operator chooses names.
pub(super) type ByName<Name, Value> = std::collections::HashMap<Name, Value, foldhash::fast::FixedState>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Collected,
    /// It was handed over, and its pair holds too many such keys.
    Crowded,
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
    pages: Pages,
    pub pairs: Pairs,
    pub retries: Retries,
    /// The stocks that need a session, since a key is sought that only their other ends may know of.
    pub to_compare: BTreeSet<StockId>,
    pub unconfirmed: Unconfirmed,
    /// Handed over since the last tick. Most are read so soon that they need no record of that.
    unstored: Vec<(StockId, KeyId)>,
}

impl Ledger {
    pub fn get(&self, stock: StockId, untagged: KeyId) -> Option<&HeldKey> {
        self.accounts.get(&stock)?.entries.get(&untagged).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, stock: StockId, untagged: KeyId) -> Option<&mut HeldKey> {
        self.accounts.get_mut(&stock)?.entries.get_mut(&untagged).map(Box::as_mut)
    }

    /// Whether a peer may enter this key in `stock`.
    pub fn is_vacant(&self, stock: StockId, untagged: KeyId) -> bool {
        untagged.origin() == Some((stock.source, stock.grade)) && self.get(stock, untagged).is_none()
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
        self.accounts.values().map(|account| account.uncollected as u64).sum()
    }

    /// Whether this node knows of every key of the stock that its source does.
    pub fn is_caught_up(&self, stock: StockId) -> bool {
        stock.source == stock.destination
            || self.find_account(stock).is_some_and(|account| account.is_caught_up)
    }

    /// A loaded key gets a whole lifetime again, since no clock is trusted across a restart.
    pub fn load(
        &mut self,
        env: &Env,
        stock: StockId,
        untagged: KeyId,
        stored: StoredKey,
        has_own_record: bool,
    ) {
        // A source that has not noticed the restart may yet issue it.
        let unissued = if stock.source == env.me() { 0 } else { UNISSUED_LIFETIME };
        let expires = expiry(env).saturating_add(unissued);
        self.insert(env, stock, untagged, HeldKey { stored, state: State::Loaded, expires, has_own_record });
    }

    /// Names every key that an earlier run could have given out and lost the entry for. A key is durable
    /// before it is given out, and is erased no sooner than its entry is durable, so it is still here.
    pub fn record_doubt(&self, env: &mut Env) {
        for (&id, held) in self.accounts.values().flat_map(|account| &account.entries) {
            let (nobody, stored) =
                (Issued { id, master: "".into(), slave: "".into(), retry: None }, &held.stored);
            nobody.audit(
                env,
                AuditEvent::InDoubt,
                stored.key.as_ref().unwrap_or(&Secret::default()),
                &stored.paths,
            );
        }
        env.journal.hurry();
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
                let has_own_record = !self.pages.can_hold(stock, untagged, &stored);
                self.insert(
                    env,
                    stock,
                    untagged,
                    HeldKey { stored, state: State::Fresh, expires, has_own_record },
                );
                match has_own_record {
                    true => self.store_alone(env, stock, untagged),
                    false => self.pages.touch(stock, untagged),
                }
            }
        }
        self.store_pages(env);
        env.journal.once_durable(value)
    }

    /// Takes out a key that its source knows it never issued, so that it can be bound under a new ID.
    pub fn unbind(&mut self, env: &mut Env, stock: StockId, untagged: KeyId) -> Option<StoredKey> {
        self.get(stock, untagged).filter(|held| held.stored.key.is_some() && held.stored.issued.is_none())?;
        self.account(stock).store_watermark(env, stock, untagged);
        self.remove(env, stock, untagged).map(|held| held.stored)
    }

    /// Enters a key, or just its ID, that this node had lost.
    pub fn restore(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, stored: StoredKey) {
        self.remove(env, stock, untagged);
        let held =
            HeldKey { stored, state: State::InDoubt(None), expires: expiry(env), has_own_record: true };
        self.insert(env, stock, untagged, held);
        self.store_alone(env, stock, untagged);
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
        let (mut served, mut last) = (Served::default(), self.pairs.last_issued(request));
        for key in keys {
            assert!(key.id > last, "a pair's IDs increase");
            last = key.id;
            served.single_path |= key.single_path;
            served.keys.push(self.issue_one(env, request, key.id));
        }
        if planted::has(Bug::RepeatId) && last.serial().is_multiple_of(16) {
            served.keys[0].0 = KeyId::new(0, env.me(), request.grade);
        }
        let Some(token) = request.retry else { return bound.hold(served) };
        let served = env.journal.once_durable(served);
        self.retries.await_write(request.stock_at(env.me()), token, served.hold(()));
        served
    }

    fn issue_one(&mut self, env: &mut Env, request: &IssueRequest, untagged: KeyId) -> (KeyId, Secret) {
        let IssueRequest { master, slave, retry, .. } = request;
        let stock = request.stock_at(env.me());
        let account = self.accounts.entry(stock).or_default();
        let entry = account.entries.get_mut(&untagged).expect("a finished key is never issued");
        assert!(!entry.may_be_issued(), "a key is issued once");
        let key = entry.stored.key.clone().expect("a key is whole in the run that bound it");
        let id = entry.stored.tag_key.id_for(untagged, master, slave);
        let issued = Issued { id, master: master.clone(), slave: slave.clone(), retry: *retry };
        issued.audit(env, AuditEvent::Issued, &key, &entry.stored.paths);
        self.retries.remember(stock, &issued);
        self.pairs.add(env.now, &issued);
        account.issued += 1;
        entry.stored.issued = Some(issued);
        entry.expires = expiry(env);
        account.uncollected += usize::from(entry.is_uncollected());
        account.first_expiry = account.first_expiry.min(entry.expires);
        if retry.is_some() {
            self.store_alone(env, stock, untagged);
        }
        (id, key)
    }

    pub fn finish(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, ending: Ending) {
        let Some(HeldKey { stored, .. }) = self.remove(env, stock, untagged) else { return };
        let account = self.account(stock);
        account.store_watermark(env, stock, untagged);
        if ending != Ending::Reported && stock.peer_of(env.me()).is_some() {
            account.finished.push(untagged);
        }
        if let Some(issued) = &stored.issued {
            self.unconfirmed.remove(issued);
            let was_uncollected = self.pairs.remove(issued, ending);
            if let Some(key) = stored.key.as_ref().filter(|_| was_uncollected && ending == Ending::Expired) {
                env.counters.keys_expired += 1;
                issued.audit(env, AuditEvent::Expired, key, &stored.paths);
            }
        }
        self.retries.finish(env.now, stored, ending);
    }

    /// Whether the key came from a disk that may be old, and so may have been finished long ago.
    pub fn may_be_stale(&self, env: &Env, stock: StockId, untagged: KeyId) -> bool {
        env.disk_may_be_old
            && !self.is_caught_up(stock)
            && self.get(stock, untagged).is_some_and(|held| held.state == State::Loaded)
    }

    /// Erases the keys that this node has issued to an application, or for it.
    pub fn withdraw(&mut self, env: &mut Env, application: &str) {
        let is_theirs = |issued: &Issued| *issued.master == *application || *issued.slave == *application;
        for account in self.accounts.values_mut() {
            let keys = account.entries.values_mut();
            for held in keys.filter(|held| held.stored.issued.as_ref().is_some_and(is_theirs)) {
                (held.expires, account.first_expiry) = (0, 0);
            }
        }
        self.expire(env);
    }

    pub fn tick(&mut self, env: &mut Env) {
        self.store_changes(env);
        self.retries.expire(env);
    }

    pub fn expire(&mut self, env: &mut Env) {
        let mut expired = Vec::new();
        for (stock, account) in
            self.accounts.iter_mut().filter(|(_, account)| env.now >= account.first_expiry)
        {
            account.first_expiry = Micros::MAX;
            for (untagged, held) in &account.entries {
                match env.now >= held.expires {
                    true => expired.push((*stock, *untagged)),
                    false => account.first_expiry = account.first_expiry.min(held.expires),
                }
            }
        }
        for (stock, untagged) in expired {
            self.finish(env, stock, untagged, Ending::Expired);
        }
        self.unconfirmed.forget_idle_pairs();
        self.pairs.expire(env);
    }

    fn insert(&mut self, env: &Env, stock: StockId, untagged: KeyId, entry: HeldKey) {
        if let Some(issued) = &entry.stored.issued {
            if entry.stored.is_handed_over {
                self.unconfirmed.add(issued);
            } else if stock.source == env.me() {
                self.pairs.add(env.now, issued);
            }
            self.retries.remember(stock, issued);
        }
        self.account(stock).insert(untagged, entry, stock.source == env.me());
    }

    fn remove(&mut self, env: &Env, stock: StockId, untagged: KeyId) -> Option<HeldKey> {
        let held = self.accounts.get_mut(&stock)?.remove(untagged, stock.source == env.me())?;
        self.pages.erase(stock, untagged, &held);
        Some(held)
    }
}

fn expiry(env: &Env) -> Micros {
    env.now.saturating_add(env.config.limits.key_lifetime_s.saturating_mul(SECOND))
}
