//! A destination may have missed a rise of the lifetime, so its own clock does not finish a key.
//!
//! It **drops** the key: the bytes go, and all that is known of them stays. The source then sends the key again if it
//! has promised a longer lifetime, or a new one to a retry, and otherwise ends it as expired. Until then its slave is
//! told to try again.

use super::key::Dropped;
use super::{Accounts, HeldKey, Ledger, Promise};
use crate::KeyId;
use crate::env::Env;
use crate::wire::{Age, StockId};

impl Accounts {
    pub fn take_drops(&mut self, stock: StockId) -> Vec<(KeyId, u64, bool)> {
        let untold = std::mem::take(&mut self.account(stock).untold_drops);
        let word = |untagged| {
            let stored = &self.get(stock, untagged)?.stored;
            Some((untagged, stored.dropped?.after_s, stored.stage.may_be_delivered()))
        };
        untold.into_iter().filter_map(word).collect()
    }

    /// A key that is sent again must be kept for this long, or it would be dropped and sent over and over.
    pub fn longest_lifetime_s(&mut self, stock: StockId) -> u64 {
        self.account(stock).terms.longest_s()
    }
}

impl Ledger {
    pub(super) fn drop_bytes(&mut self, env: &mut Env, stock: StockId, untagged: KeyId) {
        let Some(mut held) = self.remove(stock, untagged) else { return };
        let account = self.account(stock);
        let key_bytes = held.stored.key.take().map_or(0, |key| key.len() as u32);
        held.stored.dropped = Some(Dropped { after_s: account.terms.lifetime_of(&held), key_bytes });
        let has_own_record = held.has_own_record;
        // If it is sent again, it comes with the age that its source goes by.
        held.stored.stamp = account.terms.stamp(env.now, Age::default());
        account.insert(untagged, held);
        account.untold_drops.push(untagged);
        if has_own_record {
            self.store_alone(env, stock, untagged);
        }
    }

    /// At the source, for a key that it holds. Returns whether that is to be sent again.
    pub fn on_dropped(&mut self, env: &mut Env, stock: StockId, untagged: KeyId, after_s: u64) -> bool {
        let lasts = |held: &HeldKey| match held.stored.promise {
            _ if held.is_pad => true,
            Promise::AsIssued | Promise::Unseen => {
                held.may_be_issued() && self.accounts[&stock].terms.lifetime_of(held) > after_s
            }
            Promise::Renewed => true,
            Promise::Withdrawn => false,
        };
        let lasts = self.get(stock, untagged).is_some_and(lasts);
        if !lasts {
            self.sweeps.expire_soon(env, stock, untagged);
        }
        lasts
    }
}
