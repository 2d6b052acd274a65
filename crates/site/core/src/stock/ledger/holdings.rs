//! Counts the unfinished keys, for an operator who is about to remove a machine.

use super::Ledger;
use crate::Holding;
use crate::env::Env;
use crate::wire::StockId;

impl Ledger {
    /// These have nothing but `masks`.
    pub fn mask_holdings(&self, env: &Env) -> impl Iterator<Item = Holding> {
        self.held_masks.counts().map(|(source, masks)| {
            let destination = env.me();
            let (grade, issued, unclaimed, shares, unshared, in_step) = Default::default();
            Holding { source, destination, grade, issued, unclaimed, shares, unshared, masks, in_step }
        })
    }

    /// None says whether its stock is in step.
    pub fn holdings(&self, env: &Env) -> impl Iterator<Item = (StockId, Holding)> {
        let has_link = !env.config.topology.neighbours(env.me()).is_empty();
        self.accounts.iter().filter(|(stock, _)| !stock.is_for_guests()).map(move |(&stock, account)| {
            let StockId { source, destination, grade } = stock;
            let (mut issued, mut unclaimed, mut shares, mut unshared) = (0, 0, 0, 0);
            for (&untagged, held) in account.entries.iter().filter(|(_, held)| held.stored.key.is_some()) {
                let key = &held.stored;
                match source == env.me() {
                    true => issued += u64::from(held.may_be_issued()),
                    false if key.is_share() => shares += 1,
                    false if key.issued.is_some() || key.is_handed_over => issued += 1,
                    false => unclaimed += 1,
                }
                unshared +=
                    u64::from(source == destination && has_link && self.shares_of(untagged).is_empty());
            }
            (
                stock,
                Holding {
                    source,
                    destination,
                    grade,
                    issued,
                    unclaimed,
                    shares,
                    unshared,
                    masks: 0,
                    in_step: None,
                },
            )
        })
    }
}
