//! A moved master's retry may have [fetched](super::salvage) a key over one path, and then only the copy that it came from
//! was marked. That one's disk can be lost or go back, and the other copies never hear of it.
//!
//! So no node takes its own lack of a mark for proof. It asks nobody, and marks any such copy as it gives that out.

use crate::KeyId;
use crate::env::Env;
use crate::stock::ledger::{HeldKey, Ledger};
use crate::wire::{AFTER_0_4, StockId};

impl Ledger {
    /// Call before a copy of this master's key leaves. A pair that `refuses` one path may not have when it was issued.
    pub(in crate::stock) fn mark_if_in_doubt(
        &mut self,
        env: &mut Env,
        (stock, untagged): (StockId, KeyId),
        master: &str,
        refuses: bool,
    ) {
        let Some(history) = env.config.moves.of(master) else { return };
        let Some(held) = self.get(stock, untagged).filter(|held| held.stored.key.is_some()) else { return };
        let (stored, ends) = (&held.stored, [stock.source, stock.destination]);
        let has_no_token = stock.source == env.me() && stored.issued.is_some() && stored.call().is_none();
        let may_be_fetched = !has_no_token
            && (if refuses { was_laxer(env, stock, held) } else { !stored.refuses_single_path })
            && !stock.grade.shielded
            && history.homes_since(stock.source, untagged.serial()).any(|home| !ends.contains(&home));
        // A home asks the keepers of a wrap, and otherwise the destination. While the slave is away, it may ask the source.
        let has_heir = stored.wrap.as_ref().is_some_and(|wrap| wrap.heir.is_some());
        let may_have_been_away = self.accounts.predates_return(stock, untagged)
            && stored.issued.as_ref().is_none_or(|it| env.config.moves.of(&it.slave).is_some());
        let would_know = stock.destination == env.me() && held.is_own && !has_heir && !may_have_been_away;
        if may_be_fetched && !would_know {
            self.mark_single_path(env, stock, untagged);
        }
    }

    /// Call before a copy leaves for a moved slave whose pair refuses one path. His new home takes no such key to be in
    /// doubt, whoever is silent, and cannot know that this one is from before. Returns whether it is.
    pub(in crate::stock) fn mark_if_laxer(&mut self, env: &mut Env, untagged: KeyId) -> bool {
        let is_laxer =
            |stock: &StockId| self.get(*stock, untagged).is_some_and(|held| was_laxer(env, *stock, held));
        let stock = self.accounts.locate_own(env.me(), untagged).filter(is_laxer);
        stock.inspect(|stock| self.mark_single_path(env, *stock, untagged)).is_some()
    }
}

/// Whether the key is known to have been issued on terms that allowed one path. If its source cannot say, the present terms decide:
/// a mark would be false for every pair that has always refused one path (journal/bugs/W2144.md).
fn was_laxer(env: &Env, stock: StockId, HeldKey { stored, .. }: &HeldKey) -> bool {
    let allowed = if stock.source == env.me() {
        stored.issued.is_some() && !stored.refuses_single_path
    } else {
        stored.allows_single_path
    };
    allowed && !stock.grade.shielded && env.config.topology.allows(AFTER_0_4)
}
