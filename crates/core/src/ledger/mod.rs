//! The keys that both of a stock's nodes hold durably, from their bind until they are finished.
//!
//! A bind spends a key: it is issued at most once, by the run of the source that bound it. After a
//! restart the source takes every key here as issued, and keeps it until it is collected or expires.

mod reconcile;
mod retries;
mod tag;

use std::collections::BTreeMap;

pub(crate) use reconcile::Listing;
use retries::Retries;
pub(crate) use retries::{LINGER, Replay};
use serde::{Deserialize, Serialize};
pub(crate) use tag::TagKey;

use crate::env::Env;
use crate::journal::Record;
use crate::wire::StockId;
use crate::{AppName, AuditEntry, AuditEvent, KeyId, Micros, Path, RetryToken, SECOND, Secret};

/// A key that no pair has asked for in this long is discarded.
pub(crate) const UNISSUED_LIFETIME: Micros = 600 * SECOND;

#[derive(Serialize, Deserialize)]
pub(crate) struct BoundKey {
    pub stock: StockId,
    /// `None` if it was lost with a disk, until the other node has sent it again.
    pub key: Option<Secret>,
    pub tag_key: TagKey,
    pub single_path: bool,
    /// Known only at the master's node, and stored only if the request may be retried.
    pub issued: Option<Issued>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Issued {
    pub id: KeyId,
    pub master: AppName,
    pub slave: AppName,
    pub retry: Option<RetryToken>,
}

pub(crate) struct Entry {
    pub bound: BoundKey,
    /// It was read from the disk, so it is only as current as the disk is.
    pub loaded: bool,
    /// The slave may have had this key already.
    pub in_doubt: bool,
    /// A reply with this key is on its way to the slave.
    pub delivering: bool,
    expires: Micros,
}

/// What the ledger knows of one stock's keys as a whole.
#[derive(Default)]
pub(crate) struct Account {
    /// Every key up to this one has been entered, so one that is not here now is finished.
    pub complete_to: KeyId,
    stored_complete_to: KeyId,
    pub keys: usize,
    /// Those of `keys` that this node has issued, or may have.
    pub issued: usize,
    /// Those of `keys` that this node has lost.
    pub missing: usize,
    /// Both nodes' ledgers have been compared since this one started.
    pub reconciled: bool,
    /// Finished here, which the other node has yet to be told.
    pub to_report: Vec<KeyId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Collected,
    /// It was never issued.
    Unused,
    Expired,
    /// The other node says that it is finished.
    Reported,
}

/// Keys are found by their [slot](KeyId::slot).
#[derive(Default)]
pub(crate) struct Ledger {
    entries: BTreeMap<KeyId, Entry>,
    accounts: BTreeMap<StockId, Account>,
    uncollected: BTreeMap<AppName, u32>,
    retries: Retries,
}

impl Ledger {
    pub fn get(&self, slot: KeyId) -> Option<&Entry> {
        self.entries.get(&slot)
    }

    pub fn get_mut(&mut self, slot: KeyId) -> Option<&mut Entry> {
        self.entries.get_mut(&slot)
    }

    /// Whether a peer may enter this slot in `stock`. It must not touch another stock's keys.
    pub fn is_vacant(&self, stock: StockId, slot: KeyId) -> bool {
        slot.origin() == Some((stock.source, stock.grade)) && self.get(slot).is_none()
    }

    pub fn account(&mut self, stock: StockId) -> &mut Account {
        self.accounts.entry(stock).or_default()
    }

    pub fn find_account(&self, stock: StockId) -> Option<&Account> {
        self.accounts.get(&stock)
    }

    pub fn uncollected(&self) -> u64 {
        self.accounts.values().map(|account| account.issued as u64).sum()
    }

    pub fn uncollected_by(&self, master: &str) -> u32 {
        self.uncollected.get(master).copied().unwrap_or(0)
    }

    pub fn load_watermark(&mut self, stock: StockId, slot: KeyId) {
        let account = self.account(stock);
        account.stored_complete_to = slot;
        account.complete_to = account.complete_to.max(slot);
    }

    /// A loaded key gets a whole lifetime again, since no clock is trusted across a restart.
    pub fn load(&mut self, env: &Env, slot: KeyId, bound: BoundKey) {
        // A source that has not noticed the restart may yet issue it.
        let unissued = if bound.stock.source == env.me() { 0 } else { UNISSUED_LIFETIME };
        let expires = expiry(env).saturating_add(unissued);
        self.insert(env, slot, Entry { bound, loaded: true, in_doubt: true, delivering: false, expires });
    }

    /// Enters a newly bound key. The caller fences the write.
    pub fn bind(&mut self, env: &mut Env, slot: KeyId, bound: BoundKey) {
        env.journal.put(Record::Key(slot), &bound);
        let expires = expiry(env).saturating_add(UNISSUED_LIFETIME);
        self.insert(env, slot, Entry { bound, loaded: false, in_doubt: false, delivering: false, expires });
    }

    /// Enters a key, or just its slot, that this node had lost.
    pub fn restore(&mut self, env: &mut Env, slot: KeyId, bound: BoundKey) {
        env.journal.put(Record::Key(slot), &bound);
        self.remove(env, slot);
        let entry = Entry { bound, loaded: false, in_doubt: true, delivering: false, expires: expiry(env) };
        self.insert(env, slot, entry);
    }

    /// Gives a bound key to a pair. If `retry` is set, the caller fences the write.
    pub fn issue(
        &mut self,
        env: &mut Env,
        slot: KeyId,
        (master, slave): (&AppName, &AppName),
        retry: Option<RetryToken>,
        paths: Vec<Path>,
    ) -> Option<(KeyId, Secret)> {
        let entry = self.entries.get_mut(&slot)?;
        assert!(!entry.in_doubt && entry.bound.issued.is_none(), "a key is issued once");
        let key = entry.bound.key.clone()?;
        let id = entry.bound.tag_key.id_for(slot, master, slave);
        let issued = Issued { id, master: master.clone(), slave: slave.clone(), retry };
        audit(env, AuditEvent::Issued, &issued, &key, paths);
        self.retries.remember(&issued);
        *self.uncollected.entry(master.clone()).or_default() += 1;
        self.accounts.entry(entry.bound.stock).or_default().issued += 1;
        entry.bound.issued = Some(issued);
        entry.expires = expiry(env);
        if retry.is_some() {
            env.journal.put(Record::Key(slot), &entry.bound);
        }
        Some((id, key))
    }

    pub fn finish(&mut self, env: &mut Env, slot: KeyId, ending: Ending) {
        let Some(Entry { bound, .. }) = self.remove(env, slot) else { return };
        env.journal.delete(Record::Key(slot));
        self.store_watermark(env, bound.stock, slot);
        if ending != Ending::Reported && bound.stock.source != bound.stock.destination {
            self.account(bound.stock).to_report.push(slot);
        }
        if let (Ending::Expired, Some(issued), Some(key)) = (ending, &bound.issued, &bound.key) {
            env.counters.keys_expired += 1;
            audit(env, AuditEvent::Expired, issued, key, Vec::new());
        }
        self.retries.finish(env.now, bound, ending != Ending::Expired);
    }

    pub fn expire(&mut self, env: &mut Env) {
        let expired = self.entries.iter().filter(|(_, entry)| env.now >= entry.expires && !entry.delivering);
        for slot in expired.map(|(slot, _)| *slot).collect::<Vec<_>>() {
            self.finish(env, slot, Ending::Expired);
        }
        self.retries.expire(env.now);
    }

    /// Keys on the disk show how far it is complete. Once one goes, a record must say so instead.
    fn store_watermark(&mut self, env: &mut Env, stock: StockId, at_least: KeyId) {
        let account = self.account(stock);
        account.complete_to = account.complete_to.max(at_least);
        if at_least > account.stored_complete_to {
            account.stored_complete_to = account.complete_to;
            env.journal.put(Record::Watermark(stock), &account.complete_to);
        }
    }

    fn insert(&mut self, env: &Env, slot: KeyId, entry: Entry) {
        let account = self.account(entry.bound.stock);
        account.complete_to = account.complete_to.max(slot);
        account.keys += 1;
        account.issued += usize::from(entry.counts_as_issued(env));
        account.missing += usize::from(entry.bound.key.is_none());
        if let Some(issued) = &entry.bound.issued {
            *self.uncollected.entry(issued.master.clone()).or_default() += 1;
            self.retries.remember(issued);
        }
        self.entries.insert(slot, entry);
    }

    fn remove(&mut self, env: &Env, slot: KeyId) -> Option<Entry> {
        let entry = self.entries.remove(&slot)?;
        let account = self.account(entry.bound.stock);
        account.keys -= 1;
        account.issued -= usize::from(entry.counts_as_issued(env));
        account.missing -= usize::from(entry.bound.key.is_none());
        if let Some(count) =
            entry.bound.issued.as_ref().and_then(|issued| self.uncollected.get_mut(&issued.master))
        {
            *count -= 1;
        }
        Some(entry)
    }
}

impl Entry {
    fn counts_as_issued(&self, env: &Env) -> bool {
        self.bound.stock.source == env.me() && (self.in_doubt || self.bound.issued.is_some())
    }
}

fn expiry(env: &Env) -> Micros {
    env.now.saturating_add(env.config.limits.key_lifetime_s.saturating_mul(SECOND))
}

pub(crate) fn audit(env: &mut Env, event: AuditEvent, to: &Issued, key: &Secret, paths: Vec<Path>) {
    let (id, master, slave, key_bits) = (to.id, to.master.clone(), to.slave.clone(), 8 * key.len() as u32);
    env.journal.audit(AuditEntry { unix_ms: env.unix_ms, event, id, master, slave, key_bits, paths });
}
