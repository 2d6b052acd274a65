//! Compares two nodes' ledgers when a session opens.
//!
//! | This node      | The other node               | So                          |
//! |----------------|------------------------------|-----------------------------|
//! | holds the key  | has finished it              | finish it                   |
//! | holds the key  | lost it, or never entered it | send it again               |
//! | lacks the key  | holds it                     | wait for it                 |
//! | lacks the key  | lacks it too                 | it is gone with both disks  |

use std::collections::BTreeSet;

use super::{Ending, HeldKey, Ledger, StoredKey};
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
        let part = |entries: &[(&KeyId, &HeldKey)]| {
            let (mut held, mut missing) = (Vec::new(), Vec::new());
            for (untagged, entry) in entries {
                if entry.stored.key.is_some() { &mut held } else { &mut missing }.push(**untagged);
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
        for (&untagged, entry) in
            account.entries.iter().filter(|(untagged, _)| !theirs.held.contains(untagged))
        {
            let they_lack_it = untagged > theirs.complete_to || theirs.missing.contains(&untagged);
            if they_lack_it && entry.stored.key.is_some() {
                owed.insert(untagged);
            } else {
                finished.push(untagged);
            }
        }
        for untagged in finished {
            self.finish(env, stock, untagged, Ending::Reported);
        }
        for untagged in theirs.held {
            if ours_complete_to < untagged
                && untagged <= theirs.complete_to
                && self.is_vacant(stock, untagged)
            {
                self.restore(env, stock, untagged, StoredKey::default());
            }
        }
        let account = self.account(stock);
        account.store_watermark(env, stock, theirs.complete_to);
        account.is_caught_up = true;
        owed
    }
}
