//! The keys that a destination may have delivered from a disk that it has since lost.
//!
//! Its word that it has not delivered a key counts only if its disk is whole for that key's life. So it stores the serials
//! that an old disk held, that it is sent again, that it takes back from a keeper or that its recorder has seen delivered,
//! and tells its source in each session. If such a key ends with no word of a delivery, either node records it as unknown.

use std::ops::Range;

use super::{Account, Accounts, Ledger};
use crate::env::Env;
use crate::wire::{LedgerMessage, Place, StockId};
use crate::{KeyId, NodeId};

/// More are merged into one.
const MOST_RANGES: usize = 32;

impl Account {
    /// They are stored with the terms, and so no later than any key that is sent again.
    pub fn add_forgotten(&mut self, serials: Range<u64>) {
        if serials.is_empty() || self.terms.forgotten.contains(&serials) {
            return;
        }
        let mut ranges = std::mem::take(&mut self.terms.forgotten);
        ranges.retain(|range| self.in_range(range.clone()).next().is_some());
        ranges.push(serials);
        if ranges.len() > MOST_RANGES {
            let hull = ranges.drain(..).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end));
            ranges.extend(hull);
        }
        (self.terms.forgotten, self.has_told_forgotten) = (ranges, false);
    }

    /// At the destination, if this session has yet to say so.
    pub fn take_forgotten(&mut self) -> Option<LedgerMessage> {
        let is_news =
            !std::mem::replace(&mut self.has_told_forgotten, true) && !self.terms.forgotten.is_empty();
        is_news.then(|| LedgerMessage::Forgotten(self.terms.forgotten.clone()))
    }
}

impl Ledger {
    /// Whether it has the key's deed, or the key as an issued one.
    pub(super) fn knows(&self, place @ (stock, untagged): Place) -> bool {
        self.parked.has(place) || self.get(stock, untagged).is_some_and(|held| held.stored.issued.is_some())
    }
}

impl Accounts {
    /// The node that has been `heard` to know of no delivery of this key, unless it may have forgotten one.
    pub(super) fn unless_forgotten(&self, heard: NodeId, stock: StockId, untagged: KeyId) -> Option<NodeId> {
        let mut forgotten = self.find_account(stock).into_iter().flat_map(|it| &it.terms.forgotten);
        (!forgotten.any(|serials| serials.contains(&untagged.serial()))).then_some(heard)
    }

    /// By a recorder's word. Keys that are bound later are not in doubt.
    pub fn on_delivered_unseen(&mut self, env: &mut Env, serials: Range<u64>) {
        for (stock, account) in self.iter_mut() {
            if stock.destination == env.me() && account.in_range(serials.clone()).next().is_some() {
                account.add_forgotten(serials.start..serials.end.min(account.end()));
                account.terms.store(env, *stock);
            }
        }
    }

    /// A keeper's deposit does not say whether a key within this site was delivered. The key may not be in the account
    /// yet, so the last range grows to cover it.
    pub(super) fn on_reclaimed(&mut self, env: &mut Env, (stock, untagged): Place) {
        if stock.destination == env.me() {
            let (terms, serial) = (&mut self.account(stock).terms, untagged.serial());
            let last = terms.forgotten.pop().unwrap_or(serial..serial);
            terms.forgotten.push(last.start.min(serial)..last.end.max(serial + 1));
            terms.store(env, stock);
        }
    }

    pub fn on_forgotten(&mut self, env: &mut Env, stock: StockId, ranges: Vec<Range<u64>>) {
        let account = self.account(stock);
        ranges.into_iter().take(MOST_RANGES).for_each(|serials| account.add_forgotten(serials));
        account.review_terms(env, stock);
    }
}
