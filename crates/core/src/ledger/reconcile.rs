//! Compares two nodes' ledgers when a session opens.
//!
//! | This node      | The other node               | So                          |
//! |----------------|------------------------------|-----------------------------|
//! | holds the key  | has finished it              | finish it                   |
//! | holds the key  | lost it, or never entered it | send it again               |
//! | lacks the key  | holds it                     | wait for it                 |
//! | lacks the key  | lacks it too                 | it is gone with both disks  |

use std::collections::BTreeSet;

use super::{BoundKey, Ending, Ledger, TagKey};
use crate::KeyId;
use crate::env::Env;
use crate::wire::{StockId, StockMessage};

const IDS_PER_MESSAGE: usize = 16_384;

/// The other node's unfinished keys.
#[derive(Default)]
pub(crate) struct Listing {
    pub held: BTreeSet<KeyId>,
    pub missing: BTreeSet<KeyId>,
}

impl Ledger {
    /// The messages that open a session. They replace any reports that were still to be made.
    pub fn listing(&mut self, stock: StockId) -> Vec<StockMessage> {
        let account = self.account(stock);
        account.to_report.clear();
        let complete_to = Some(account.complete_to);
        let part = |keys: &[(KeyId, bool)]| {
            let ids = |held| keys.iter().filter(|key| key.1 == held).map(|key| key.0).collect();
            StockMessage::Ledger { held: ids(true), missing: ids(false), complete_to: None }
        };
        let last = StockMessage::Ledger { held: Vec::new(), missing: Vec::new(), complete_to };
        self.keys_of(stock).chunks(IDS_PER_MESSAGE).map(part).chain([last]).collect()
    }

    /// Returns the keys that this node must send again.
    pub fn reconcile(
        &mut self,
        env: &mut Env,
        stock: StockId,
        theirs: Listing,
        complete_to: KeyId,
    ) -> BTreeSet<KeyId> {
        let ours_complete_to = self.account(stock).complete_to;
        let mut owed = BTreeSet::new();
        for (id, held) in self.keys_of(stock).into_iter().filter(|(id, _)| !theirs.held.contains(id)) {
            if held && (id > complete_to || theirs.missing.contains(&id)) {
                owed.insert(id);
            } else {
                self.finish(env, id, Ending::Reported);
            }
        }
        let is_new = |id: &KeyId| ours_complete_to < *id && *id <= complete_to && self.is_vacant(stock, *id);
        for id in theirs.held.into_iter().filter(is_new).collect::<Vec<_>>() {
            let awaited =
                BoundKey { stock, key: None, tag_key: TagKey::default(), single_path: false, issued: None };
            self.restore(env, id, awaited);
        }
        self.store_watermark(env, stock, complete_to);
        self.account(stock).reconciled = true;
        owed
    }

    /// A stock's unfinished keys, and whether each one's bytes are here.
    fn keys_of(&mut self, stock: StockId) -> Vec<(KeyId, bool)> {
        let count = self.account(stock).keys;
        let entries = self.entries.iter().filter(|(_, entry)| entry.bound.stock == stock).take(count);
        entries.map(|(id, entry)| (*id, entry.bound.key.is_some())).collect()
    }
}
