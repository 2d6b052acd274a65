//! What a key's holder does with the [visits](crate::stock::forwarding::visits) that its slave's homes tell it of.

use crate::env::Env;
use crate::stock::context::Common;
use crate::stock::ledger::{Ending, Presence};
use crate::stock::shared::Shared;
use crate::wire::{ForwardingMessage, KeyClaim, StockId, Visit};
use crate::{History, KeyId, NodeId};

/// Bounds what a lying home can cost.
const MOST_EARLY: usize = 1 << 16;

impl Common {
    /// The sender knows of `stays`, and is believed if the slave has ever lived there.
    pub(in crate::stock) fn on_visited(
        &mut self,
        env: &mut Env,
        shared: &mut Shared,
        (claim, stays, visit): (KeyClaim, u32, Visit),
    ) {
        let (moves, untagged) = (env.config.moves.clone(), claim.id.untagged());
        if moves.of(&claim.slave).map_or(0, |history| history.earlier.len()) < stays as usize {
            return;
        }
        let history = moves.of(&claim.slave).filter(|history| has_lived_at(history, shared.id.destination));
        if history.is_some_and(|history| !self.take_visit(env, history, &claim, &visit)) {
            let early = &mut self.seeker.visits.early;
            if early.len() < MOST_EARLY || early.contains_key(&(untagged, shared.id.destination)) {
                early.insert((untagged, shared.id.destination), (claim, visit));
            }
            return;
        }
        shared.send(ForwardingMessage::Noted(untagged, visit));
    }

    /// Call before this key is served or shipped. It may have come back since its visit was told of.
    pub(in crate::stock) fn take_early_visits(&mut self, env: &mut Env, untagged: KeyId) {
        let of_key = (untagged, NodeId(0))..=(untagged, NodeId(u16::MAX));
        for (name, (claim, visit)) in Vec::from_iter(self.seeker.visits.early.extract_if(of_key, |_, _| true))
        {
            let moves = env.config.moves.clone();
            if moves.of(&claim.slave).is_some_and(|history| !self.take_visit(env, history, &claim, &visit)) {
                self.seeker.visits.early.insert(name, (claim, visit));
            }
        }
    }

    /// Runs about once a second.
    pub(in crate::stock) fn review_visits(&mut self, env: &mut Env) {
        self.seeker.visits.expire(env, &self.estates);
        // Their guests may have gone with an earlier run, and their sources be lost.
        self.ledger.strays.take_in(env, self.seeker.visits.read().cloned());
        for (untagged, _) in Vec::from_iter(self.seeker.visits.early.keys().copied()) {
            self.take_early_visits(env, untagged);
        }
    }

    /// Returns false if the key was lost with a disk, or may have been. The claim can be checked once it is back.
    fn take_visit(&mut self, env: &mut Env, history: &History, claim: &KeyClaim, visit: &Visit) -> bool {
        let (Self { ledger, serials, estates, seeker, .. }, untagged) = (self, claim.id.untagged());
        match ledger
            .accounts
            .locate_own(env.me(), untagged)
            .filter(|stock| has_lived_at(history, stock.destination))
        {
            Some(stock) if ledger.get(stock, untagged).is_some_and(|held| held.stored.key.is_none()) => {
                return false;
            }
            Some(stock) if ledger.accounts.check_claim(env, stock, claim).is_ok() => {
                if visit.single_path {
                    ledger.mark_single_path(env, stock, untagged);
                }
                if visit.is_sent {
                    ledger.on_sent_elsewhere(stock, untagged);
                }
                visit.read_under.iter().for_each(|token| ledger.keep_for(env, stock, untagged, *token));
                if visit.is_finished {
                    ledger.finish(env, stock, untagged, Ending::Collected);
                }
                ledger.store_changes(env);
            }
            Some(_) => {}
            None => {
                let homes = history.former_homes().filter_map(|home| StockId::holding(untagged, home));
                for stock in homes {
                    if stock.source == env.me()
                        && ledger.presence(env, serials, (stock, untagged)) == Presence::Unknown
                    {
                        return false;
                    }
                }
            }
        }
        if estates.heirloom(env, claim).is_some() {
            seeker.visits.merge(env, claim, visit.record());
        }
        true
    }
}

fn has_lived_at(history: &History, node: NodeId) -> bool {
    history.home == node || history.former_homes().any(|home| home == node)
}
