//! Tells a destination whose its waiting keys are, so that a revocation erases them even if the source has forgotten.
//! It must also know whose its [read](super::read) keys are, to see the slave move on.

use super::{HeldKey, Issued, Ledger};
use crate::env::Env;
use crate::wire::{KeyClaim, StockId};
use crate::{KeyId, Micros, SECOND};

/// By then the source has heard that most keys are finished.
const TOLD_AFTER: Micros = 2 * SECOND;
/// Bounds what a lying peer can cost.
const MAX_NAME_BYTES: usize = 1024;

impl Ledger {
    /// The key has just been issued.
    pub fn tell_owner(&mut self, now: Micros, stock: StockId, untagged: KeyId) {
        if stock.source != stock.destination {
            self.account(stock).untold_owners.push_back((now + TOLD_AFTER, untagged));
        }
    }

    /// The destination does not know whose the key is. Returns whether it is to be told.
    pub fn tell_owner_again(&mut self, stock: StockId, untagged: KeyId) -> bool {
        let is_known = self.get(stock, untagged).is_some_and(|HeldKey { stored, .. }| {
            (!stored.stage.is_handed_over() || stored.stage.is_read()) && stored.issued.is_some()
        });
        if is_known {
            self.account(stock).untold_owners.push_front((0, untagged));
        }
        is_known
    }

    pub fn take_owners_due(&mut self, now: Micros, stock: StockId) -> Vec<KeyClaim> {
        let mut claims = Vec::new();
        while let Some((_, untagged)) = self.account(stock).untold_owners.pop_front_if(|(due, _)| *due <= now)
        {
            claims.extend(self.owner(stock, untagged));
        }
        claims
    }

    pub fn owner(&self, stock: StockId, untagged: KeyId) -> Option<KeyClaim> {
        let key = &self.get(stock, untagged)?.stored;
        let (Issued { id, master, slave, .. }, revoked) = (key.issued.clone()?, key.revoked);
        Some(KeyClaim { id, master, slave, revoked, retry: None, refuse_single_path: false })
    }

    /// At the destination.
    pub fn on_owner(&mut self, env: &Env, stock: StockId, claim: KeyClaim) {
        let KeyClaim { id, master, slave, revoked, .. } = claim;
        let account = self.accounts.entry(stock).or_default();
        let held = account.entries.get_mut(&id.untagged()).filter(|held| held.stored.issued.is_none());
        let Some(held) = held.filter(|_| master.len().max(slave.len()) <= MAX_NAME_BYTES) else { return };
        (held.stored.issued, held.stored.revoked) =
            (Some(Issued { id, master, slave, retry: None }), revoked);
        if held.stored.is_revoked(env) {
            account.first_expiry = 0;
        }
        match held.has_own_record {
            true => self.unstored.push((stock, id.untagged())),
            false => self.pages.touch(stock, id.untagged()),
        }
    }
}
