//! What a recovery node makes of a holder's word on a key, and how a holder gives that word.

use crate::env::Env;
use crate::stock::context::Common;
use crate::stock::deeds::fetches::{ANSWER_LASTS, Fetch, Salvaged, copy_of, is_sealed};
use crate::stock::ledger::{Presence, StoredKey};
use crate::wire::{Deed, Fates, ForwardingMessage, Heirloom, Issued, StockId};
use crate::{KeyId, Micros, NodeId};

impl Common {
    pub(in crate::stock) fn on_fates(&mut self, env: &mut Env, from: NodeId, fates: Fates) {
        let Fates { asked_at, held, gone, marked } = fates;
        for untagged in held {
            if let Some(fetch) = self.salvage.fetches.get_mut(&(from, untagged)) {
                fetch.good_until = fetch.good_until.max(asked_at.min(env.now) + ANSWER_LASTS);
            }
        }
        for untagged in marked {
            if let Some(Fetch { outcome: Salvaged::Here(key), .. }) =
                self.salvage.fetches.get_mut(&(from, untagged))
            {
                key.single_path = true;
            }
        }
        gone.into_iter().for_each(|untagged| self.on_gone(env, from, untagged));
    }

    pub(in crate::stock) fn on_gone(&mut self, env: &mut Env, from: NodeId, untagged: KeyId) {
        if let Some(fetch) = self.salvage.fetches.get_mut(&(from, untagged)) {
            (fetch.outcome, fetch.good_until) = (Salvaged::Gone, env.now + ANSWER_LASTS);
        }
        // Once the source has retired, a keeper says the same of a pad that it has lost. So a guest keeps its token.
        let key = self.estates.key_of(untagged);
        let is_guest = StockId::of_guest(key).is_some_and(|guests| self.ledger.get(guests, key).is_some());
        if !is_guest || !key.origin().is_some_and(|(source, _)| env.is_retired(source)) {
            self.estates.on_gone(env, from, untagged);
        }
    }
}

impl Common {
    pub(in crate::stock) fn fates(&mut self, env: &mut Env, asked_at: Micros, ids: Vec<KeyId>) -> Fates {
        let mut fates = Fates { asked_at, held: Vec::new(), gone: Vec::new(), marked: Vec::new() };
        for untagged in ids {
            match self.offer(env, untagged, |_| true) {
                Salvaged::Here(key) => {
                    fates.held.push(untagged);
                    fates.marked.extend(key.single_path.then_some(untagged));
                }
                Salvaged::Gone => fates.gone.push(untagged),
                Salvaged::Awaited => {}
            }
        }
        fates
    }

    /// The answer to `asker`. `None` if that has no right to the key.
    pub(in crate::stock) fn sight(
        &mut self,
        env: &mut Env,
        asker: StockId,
        deed: &Deed,
    ) -> Option<(KeyId, Salvaged)> {
        let issued = deed.facts.issued.as_ref()?;
        let untagged = issued.id.untagged();
        // A pad's own deed names the slave of the key under it, and the deposit beside it the master.
        let is_for_retry = || {
            let deposit = StockId::holding(untagged, env.me())
                .and_then(|it| self.ledger.deposits.deed_beside((it, untagged)));
            deposit
                .and_then(|it| it.facts.issued)
                .is_some_and(|it| it.retry.is_some() && has_moved_to(env, &it, asker))
        };
        untagged.origin().filter(|(_, grade)| *grade == asker.grade)?;
        (has_moved_to(env, issued, asker) || is_for_retry()).then_some(())?;
        self.ledger.on_sought(env, untagged);
        if let Some(stock) = self.ledger.accounts.locate_own(env.me(), untagged)
            && self.ledger.get(stock, untagged).is_some_and(|held| is_sealed(deed, untagged, &held.stored))
            && deed.call().is_some()
            && !deed.facts.refuses_single_path
        {
            self.ledger.mark_if_in_doubt(env, (stock, untagged), &issued.master, false);
        }
        Some((untagged, self.offer(env, untagged, |key| is_sealed(deed, untagged, key))))
    }

    /// A recovery node's answer to a master's home, if it has the wrap of the key that the same call was given.
    pub(in crate::stock) fn hand_on(
        &self,
        env: &Env,
        asker: StockId,
        asked: &Deed,
    ) -> Option<ForwardingMessage> {
        let claim = asked.claim()?;
        let deed = self
            .estates
            .heirloom(env, &claim)
            .filter(|own| own.call().is_some() && own.call() == asked.call())?;
        deed.facts.issued.as_ref().filter(|issued| has_moved_to(env, issued, asker))?;
        let heirloom = Heirloom { deed: deed.clone(), unmasked: self.estates.unmask(deed)? };
        let visit = self.seeker.visits.get(claim.id.untagged()).cloned().unwrap_or_default();
        Some(ForwardingMessage::HandedOn(claim, heirloom.into(), visit))
    }

    fn offer(&mut self, env: &mut Env, untagged: KeyId, is_meant: impl Fn(&StoredKey) -> bool) -> Salvaged {
        if self.estates.can_rebuild(env, untagged) {
            return Salvaged::Awaited;
        }
        let Self { ledger, serials, .. } = self;
        let stock = ledger.accounts.locate_own(env.me(), untagged).or(StockId::holding(untagged, env.me()));
        let Some(stock) = stock else { return Salvaged::Gone };
        match (ledger.presence(env, serials, (stock, untagged)), ledger.get(stock, untagged)) {
            (Presence::Held, Some(held)) if !is_meant(&held.stored) => Salvaged::Gone,
            (Presence::Held, _) if ledger.accounts.is_withdrawn((stock, untagged)) => Salvaged::Awaited,
            (Presence::Held, Some(held))
                if ledger.accounts.time_left(env, untagged) > Some(Fates::OFFER_NEEDS) =>
            {
                let copy = copy_of(&held.stored);
                ledger.on_offered(env, stock);
                copy
            }
            (Presence::Held | Presence::Unknown, _) => Salvaged::Awaited,
            (Presence::Finished | Presence::Lacking, _) => Salvaged::Gone,
        }
    }
}

/// Whether the key's master has lived at its source, and now lives at the asker.
fn has_moved_to(env: &Env, issued: &Issued, asker: StockId) -> bool {
    env.config.moves.of(&issued.master).zip(issued.id.origin()).is_some_and(|(history, (source, _))| {
        history.home == asker.destination && history.former_homes().any(|home| home == source)
    })
}
