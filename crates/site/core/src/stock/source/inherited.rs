//! The keys that the last run had [earmarked](crate::earmarks) for this one.
//!
//! They stay in the ledger as any loaded key does, taken as issued, until they are renumbered. So they cost a takeover
//! nothing before they are needed, and are given up by forgetting them.

use crate::earmarks::Earmarked;
use crate::stock::ledger::{HEIRS_SHARE, Ledger};
use crate::{KeyId, Micros, StockId};

#[derive(Default)]
pub(super) struct Inherited {
    list: Earmarked,
    /// Some may have ended.
    count: u32,
    stale_at: Micros,
}

impl Inherited {
    pub fn new(now: Micros, ledger: &Ledger, stock: StockId, mut list: Earmarked) -> Self {
        // An idle source tells of no key that has expired.
        while list.serials.pop_front_if(|run| !is_untouched(ledger, stock, run.end - 1)).is_some() {}
        let mut inherited = Self { list, count: 0, stale_at: now + HEIRS_SHARE };
        inherited.forget_from(u64::MAX);
        inherited
    }

    /// `None` if no key is left.
    pub fn key_bytes(&self) -> Option<u32> {
        (self.count > 0).then_some(self.list.key_bytes)
    }

    pub fn count(&self, key_bytes: u32) -> u32 {
        if key_bytes == self.list.key_bytes { self.count } else { 0 }
    }

    /// The oldest that are left in the ledger.
    pub fn take(&mut self, ledger: &Ledger, stock: StockId, most: u32) -> Vec<KeyId> {
        let mut ids = Vec::new();
        while ids.len() < most as usize
            && let Some(run) = self.list.serials.front_mut()
        {
            match run.next() {
                Some(serial) => {
                    self.count -= 1;
                    ids.extend(is_untouched(ledger, stock, serial).then(|| id_of(stock, serial)));
                }
                None => _ = self.list.serials.pop_front(),
            }
        }
        ids
    }

    pub fn forget_from(&mut self, serial: u64) {
        self.list.serials.iter_mut().for_each(|run| run.end = run.end.min(serial).max(run.start));
        self.count = self.list.serials.iter().map(|run| (run.end - run.start) as u32).sum();
    }

    pub fn expire(&mut self, now: Micros) {
        if now >= self.stale_at {
            *self = Self::default();
        }
    }
}

fn id_of(stock: StockId, serial: u64) -> KeyId {
    KeyId::new(serial, stock.source, stock.grade)
}

fn is_untouched(ledger: &Ledger, stock: StockId, serial: u64) -> bool {
    ledger.get(stock, id_of(stock, serial)).is_some_and(|it| it.is_left_over())
}
