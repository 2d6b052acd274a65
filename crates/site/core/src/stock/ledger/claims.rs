//! Decides whether a key is the one that a slave has named.

use super::{Accounts, HeldKey};
use crate::Denied;
use crate::env::Env;
use crate::wire::{KeyClaim, StockId};

/// The keys of this many of a name's earlier holders are known as such. Older ones pass for another pair's.
const EARLIER_HOLDERS: u32 = 7;

impl Accounts {
    /// Whether the key is whole, may have been issued, and has the tag of the present holders of this pair's names.
    pub fn check_claim(&self, env: &Env, stock: StockId, claim: &KeyClaim) -> Result<(), Denied> {
        let is_issued =
            |held: &&HeldKey| held.stored.key.is_some() && (stock.source != env.me() || held.may_be_issued());
        let held = self.get(stock, claim.id.untagged()).filter(is_issued).ok_or(Denied::WrongPair)?;
        let (KeyClaim { id, master, slave, revoked, .. }, tag_key) = (claim, &held.stored.tag_key);
        let down_from = |count: u32| (count.saturating_sub(EARLIER_HOLDERS)..=count).rev();
        let is_nameless = held.stored.issued.as_ref().is_some_and(|it| it.id == *id && it.slave.is_empty())
            && held.stored.stage.is_read();
        let issued_at = match self[&stock].terms.counts_at_upgrade(*id, master, slave) {
            // It has no pair or tag key, and is closed to all but one token. That names its caller, unless a peer sends it.
            Some(counts) if is_nameless && env.config.moves.of(slave).is_none() => Some(counts),
            Some(counts) => tag_key.confirms(claim, [0; 2]).then_some(counts),
            None => down_from(revoked[0])
                .flat_map(|master| down_from(revoked[1]).map(move |slave| [master, slave]))
                .find(|counts| tag_key.confirms(claim, *counts)),
        };
        let then = issued_at.ok_or(Denied::WrongPair)?;
        let is_dead =
            revoked[0] > then[0] || revoked[1] > then[1] || env.config.revocations.since(master, slave, then);
        if is_dead { Err(Denied::NotFound) } else { Ok(()) }
    }
}
