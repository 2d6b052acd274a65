//! Puts the [mask](crate::stock::masks) on a key that shares make up, and keeps each mask for as long as a share names it.

use crate::env::Env;
use crate::stock::ledger::{Ledger, StoredKey};
use crate::wire::{MaskId, MaskMessage, StockId};
use crate::{KeyId, NodeId};

impl Ledger {
    /// As [`join`](Self::join). It also has no bytes while its mask is lost.
    pub fn join_masked(
        &self,
        env: &Env,
        id: KeyId,
        shares: &[(StockId, KeyId)],
        mask: Option<MaskId>,
    ) -> Option<StoredKey> {
        let mut stored = StoredKey { is_hybrid: mask.is_some(), ..self.join(shares)? };
        match (&mut stored.key, mask.map(|mask| self.masks.mixer(env, mask))) {
            (Some(key), Some(Some(mixer))) => mixer.key_streams().mix(id, key.expose_mut()),
            (key, Some(None)) => *key = None,
            _ => {}
        }
        Some(stored)
    }

    /// An operator may have put that mask back since this key's shares came.
    pub fn rebuild_under_own_mask(&mut self, env: &mut Env, id: KeyId) {
        if let Some(&(stock, share)) = self.shares_of(id).first()
            && let Some(mask) = self.get(stock, share).and_then(|held| held.stored.memo?.mask)
            && mask.holder == env.me()
            && self.masks.mixer(env, mask).is_some()
        {
            self.rebuild(env, stock, share);
        }
    }

    pub fn on_mask_message(&mut self, env: &mut Env, from: NodeId, message: MaskMessage) {
        match message {
            MaskMessage::Hold(mixer) => self.held_masks.hold(env, from, mixer),
            MaskMessage::Ask(name) => self.held_masks.on_asked(env, from, name),
            MaskMessage::Release(name) => self.held_masks.release(env, from, name),
            MaskMessage::Held(name, unclaimed_for) => self.masks.on_held(env, from, name, unclaimed_for),
            MaskMessage::Answer(name, found) => {
                let is_settled = self.masks.on_answer(env, from, name, found);
                let shares = self.memos.masked.get(&name).filter(|_| is_settled).cloned();
                shares.into_iter().flatten().for_each(|(stock, share)| self.rebuild(env, stock, share));
            }
        }
    }

    pub fn advance_masks(&mut self, env: &mut Env) {
        self.masks.advance(env, |name| self.memos.masked.contains_key(&name));
        self.held_masks.advance(env);
    }
}
