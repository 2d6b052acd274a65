//! Compares two nodes' ledgers when a session opens.
//!
//! | This node      | The other node               | So                          |
//! |----------------|------------------------------|-----------------------------|
//! | holds the key  | has finished it              | finish it                   |
//! | holds the key  | lost it, or never entered it | send it again               |
//! | lacks the key  | holds it                     | wait for it                 |
//! | lacks the key  | lacks it too                 | it is gone with both disks  |

use std::collections::BTreeSet;

use super::{BoundKey, Ending, Entry, Ledger};
use crate::KeyId;
use crate::env::Env;
use crate::wire::{StockId, StockMessage};

const IDS_PER_MESSAGE: usize = 16_384;

/// The other node's unfinished keys.
#[derive(Default)]
pub(crate) struct Listing {
    pub held: BTreeSet<KeyId>,
    pub missing: BTreeSet<KeyId>,
    /// Any key up to this one that is in neither set is finished.
    pub complete_to: KeyId,
}

impl Ledger {
    /// The messages that open a session. They replace any reports that were still to be made.
    pub fn listing(&mut self, stock: StockId) -> Vec<StockMessage> {
        let account = self.account(stock);
        account.to_report.clear();
        let entries: Vec<_> = account.entries.iter().collect();
        let part = |entries: &[(&KeyId, &Entry)]| {
            let (mut held, mut missing) = (Vec::new(), Vec::new());
            for (slot, entry) in entries {
                if entry.bound.key.is_some() { &mut held } else { &mut missing }.push(**slot);
            }
            StockMessage::Ledger { held, missing, complete_to: None }
        };
        let complete_to = Some(account.complete_to);
        let last = StockMessage::Ledger { held: Vec::new(), missing: Vec::new(), complete_to };
        entries.chunks(IDS_PER_MESSAGE).map(part).chain([last]).collect()
    }

    /// Returns the keys that this node must send again.
    pub fn reconcile(&mut self, env: &mut Env, stock: StockId, theirs: Listing) -> BTreeSet<KeyId> {
        let account = self.account(stock);
        let ours_complete_to = account.complete_to;
        let (mut owed, mut finished) = (BTreeSet::new(), Vec::new());
        for (&slot, entry) in account.entries.iter().filter(|(slot, _)| !theirs.held.contains(slot)) {
            let they_lack_it = slot > theirs.complete_to || theirs.missing.contains(&slot);
            if they_lack_it && entry.bound.key.is_some() {
                owed.insert(slot);
            } else {
                finished.push(slot);
            }
        }
        for slot in finished {
            self.finish(env, stock, slot, Ending::Reported);
        }
        for slot in theirs.held {
            if ours_complete_to < slot && slot <= theirs.complete_to && self.is_vacant(stock, slot) {
                self.restore(env, stock, slot, BoundKey::default());
            }
        }
        let account = self.account(stock);
        account.store_watermark(env, stock, theirs.complete_to);
        account.reconciled = true;
        owed
    }
}
