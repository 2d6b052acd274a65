//! One stock's part of the ledger. A peer's messages reach only the account that it shares.

use std::collections::BTreeMap;

use super::Entry;
use crate::KeyId;
use crate::env::Env;
use crate::journal::Record;
use crate::wire::StockId;

#[derive(Default)]
pub(crate) struct Account {
    /// The unfinished keys, by [slot](KeyId::slot).
    pub(super) entries: BTreeMap<KeyId, Entry>,
    /// Every key up to this one has been entered, so one that is not here now is finished.
    pub complete_to: KeyId,
    stored_complete_to: KeyId,
    /// How many of the keys this node has issued, or may have.
    pub issued: usize,
    /// How many of the keys this node has lost.
    pub missing: usize,
    /// Both nodes' ledgers have been compared since this one started.
    pub reconciled: bool,
    /// Finished here, which the other node has yet to be told.
    pub to_report: Vec<KeyId>,
}

impl Account {
    pub fn holds_keys(&self) -> bool {
        !self.entries.is_empty()
    }

    pub(super) fn insert(&mut self, slot: KeyId, entry: Entry, is_source: bool) {
        self.complete_to = self.complete_to.max(slot);
        self.issued += usize::from(is_source && entry.may_be_issued());
        self.missing += usize::from(entry.bound.key.is_none());
        self.entries.insert(slot, entry);
    }

    pub(super) fn remove(&mut self, slot: KeyId, is_source: bool) -> Option<Entry> {
        let entry = self.entries.remove(&slot)?;
        self.issued -= usize::from(is_source && entry.may_be_issued());
        self.missing -= usize::from(entry.bound.key.is_none());
        Some(entry)
    }

    pub fn load_watermark(&mut self, slot: KeyId) {
        self.stored_complete_to = slot;
        self.complete_to = self.complete_to.max(slot);
    }

    /// Keys on the disk show how far it is complete. Once one goes, a record must say so instead.
    pub(super) fn store_watermark(&mut self, env: &mut Env, stock: StockId, at_least: KeyId) {
        self.complete_to = self.complete_to.max(at_least);
        if at_least > self.stored_complete_to {
            self.stored_complete_to = self.complete_to;
            env.journal.put(Record::Watermark(stock), &self.complete_to);
        }
    }
}
