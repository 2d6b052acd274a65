//! The keys that are bound to a pair and not yet collected. Both of a pair's nodes hold each one.

mod reconcile;
mod retries;

use std::collections::BTreeMap;

pub(crate) use reconcile::Listing;
use retries::Retries;
pub(crate) use retries::{LINGER, Replay};
use serde::{Deserialize, Serialize};

use crate::env::Env;
use crate::journal::Record;
use crate::wire::StockId;
use crate::{AppName, AuditEntry, AuditEvent, KeyId, Micros, Path, RetryToken, SECOND, Secret, Served};

#[derive(Serialize, Deserialize)]
pub(crate) struct BoundKey {
    pub stock: StockId,
    pub master: AppName,
    pub slave: AppName,
    /// `None` if it was lost with a disk, until the other node has sent it again.
    pub key: Option<Secret>,
    pub single_path: bool,
    /// The slave may have had this key already.
    pub in_doubt: bool,
    /// The request that issued it.
    pub retry: Option<RetryToken>,
}

pub(crate) struct Entry {
    pub bound: BoundKey,
    /// It was read from the disk, so it is only as current as the disk is.
    pub loaded: bool,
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
    /// Both nodes' ledgers have been compared since this one started.
    pub reconciled: bool,
    /// Finished here, which the other node has yet to be told.
    pub to_report: Vec<KeyId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Collected,
    Aborted,
    Expired,
    /// The other node says that it is finished.
    Reported,
}

#[derive(Default)]
pub(crate) struct Ledger {
    entries: BTreeMap<KeyId, Entry>,
    accounts: BTreeMap<StockId, Account>,
    uncollected: BTreeMap<AppName, u32>,
    retries: Retries,
}

impl Ledger {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, id: KeyId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    /// A reply with these keys, if all of them are here.
    pub fn served(&self, ids: &[KeyId]) -> Option<Served> {
        reply_with(ids, |id| self.get(id).map(|entry| &entry.bound))
    }

    pub fn account(&mut self, stock: StockId) -> &mut Account {
        self.accounts.entry(stock).or_default()
    }

    pub fn find_account(&self, stock: StockId) -> Option<&Account> {
        self.accounts.get(&stock)
    }

    pub fn uncollected_by(&self, master: &str) -> u32 {
        self.uncollected.get(master).copied().unwrap_or(0)
    }

    pub fn load_watermark(&mut self, stock: StockId, id: KeyId) {
        let account = self.account(stock);
        account.stored_complete_to = id;
        account.complete_to = account.complete_to.max(id);
    }

    /// A loaded key gets a whole lifetime again, since no clock is trusted across a restart.
    pub fn load(&mut self, env: &Env, id: KeyId, bound: BoundKey) {
        self.remember(env, id, bound, true);
    }

    /// Enters a key, or fills in one that was lost. The caller fences the write.
    pub fn enter(&mut self, env: &mut Env, id: KeyId, bound: BoundKey) {
        env.journal.put(Record::Key(id), &bound);
        self.remember(env, id, bound, false);
    }

    /// Enters a new key at the master's node.
    pub fn issue(&mut self, env: &mut Env, id: KeyId, bound: BoundKey, paths: Vec<Path>) {
        audit(env, AuditEvent::Issued, id, &bound, paths);
        self.enter(env, id, bound);
    }

    /// Records that the slave is about to get this key. Returns whether it may have had it before.
    pub fn start_delivery(&mut self, env: &mut Env, id: KeyId) -> bool {
        let Some(entry) = self.entries.get_mut(&id) else { return false };
        entry.delivering = true;
        let was_in_doubt = std::mem::replace(&mut entry.bound.in_doubt, true);
        env.journal.put(Record::Key(id), &entry.bound);
        audit(env, AuditEvent::Delivered, id, &entry.bound, Vec::new());
        was_in_doubt
    }

    pub fn abandon_delivery(&mut self, id: KeyId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.delivering = false;
        }
    }

    /// The disk was old, so any key on it may since have been delivered.
    pub fn doubt_loaded_keys(&mut self, env: &mut Env) {
        for (id, entry) in self.entries.iter_mut().filter(|(_, entry)| entry.loaded && !entry.bound.in_doubt)
        {
            entry.bound.in_doubt = true;
            env.journal.put(Record::Key(*id), &entry.bound);
        }
    }

    pub fn finish(&mut self, env: &mut Env, id: KeyId, ending: Ending) {
        let Some(Entry { bound, loaded, .. }) = self.forget(env, id) else { return };
        let confirmed = !loaded || self.account(bound.stock).reconciled;
        env.journal.delete(Record::Key(id));
        self.store_watermark(env, bound.stock, id);
        if ending != Ending::Reported && bound.stock.source != bound.stock.destination {
            self.account(bound.stock).to_report.push(id);
        }
        match ending {
            Ending::Aborted => audit(env, AuditEvent::Aborted, id, &bound, Vec::new()),
            Ending::Expired => {
                env.counters.keys_expired += 1;
                audit(env, AuditEvent::Expired, id, &bound, Vec::new());
            }
            Ending::Collected | Ending::Reported => {}
        }
        // A loaded key that the other node reports finished may be one whose abort a crash undid.
        let collected = ending == Ending::Collected || (ending == Ending::Reported && confirmed);
        self.retries.finish(env.now, id, bound, collected);
    }

    pub fn expire(&mut self, env: &mut Env) {
        let expired = self.entries.iter().filter(|(_, entry)| env.now >= entry.expires && !entry.delivering);
        for id in expired.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.finish(env, id, Ending::Expired);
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

    fn remember(&mut self, env: &Env, id: KeyId, bound: BoundKey, loaded: bool) {
        self.forget(env, id);
        let account = self.account(bound.stock);
        account.keys += 1;
        account.complete_to = account.complete_to.max(id);
        if bound.stock.source == env.me() {
            *self.uncollected.entry(bound.master.clone()).or_default() += 1;
        }
        self.retries.remember(id, &bound);
        let expires = env.now.saturating_add(env.config.limits.key_lifetime_s.saturating_mul(SECOND));
        self.entries.insert(id, Entry { bound, loaded, delivering: false, expires });
    }

    fn forget(&mut self, env: &Env, id: KeyId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.account(entry.bound.stock).keys -= 1;
        if entry.bound.stock.source == env.me()
            && let Some(count) = self.uncollected.get_mut(&entry.bound.master)
        {
            *count -= 1;
        }
        Some(entry)
    }
}

fn reply_with<'a>(ids: &[KeyId], find: impl Fn(KeyId) -> Option<&'a BoundKey>) -> Option<Served> {
    let mut served =
        Served { keys: Vec::with_capacity(ids.len()), single_path: false, possible_repeat: false };
    for &id in ids {
        let bound = find(id)?;
        served.keys.push((id, bound.key.clone()?));
        served.single_path |= bound.single_path;
    }
    Some(served)
}

fn audit(env: &mut Env, event: AuditEvent, id: KeyId, bound: &BoundKey, paths: Vec<Path>) {
    if let Some(key) = &bound.key {
        let (master, slave, key_bits) = (bound.master.clone(), bound.slave.clone(), 8 * key.len() as u32);
        env.journal.audit(AuditEntry { unix_ms: env.unix_ms, event, id, master, slave, key_bits, paths });
    }
}
