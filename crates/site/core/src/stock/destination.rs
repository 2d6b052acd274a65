//! What only a stock's destination does, in one session: stores binds, and confirms them.

use std::collections::VecDeque;

use super::context::Common;
use super::ledger::StoredKey;
use super::shared::Shared;
use crate::KeyId;
use crate::env::Env;
use crate::journal::Pending;
use crate::wire::{Binding, StockMessage};

#[derive(Default)]
pub(super) struct Destination {
    /// Binds to confirm, each by its last key.
    unconfirmed: VecDeque<Pending<KeyId>>,
    /// As the source last said.
    pub known_moves: u64,
}

impl Destination {
    pub fn is_waiting(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn on_bind(&mut self, env: &mut Env, common: &mut Common, shared: &mut Shared, binding: Binding) {
        let Some(last) = binding.keys.last().map(|key| key.id) else { return };
        common.lender.on_bind(shared.id, last, self.known_moves);
        let (tag_key, mut keys) = (shared.tag_key(&binding), Vec::new());
        for (key, paths) in binding.keys_with_paths() {
            match shared.take_key(tag_key.as_ref(), key) {
                Some(stored) if common.ledger.is_vacant(shared.id, key.id) => {
                    keys.push((key.id, StoredKey { paths, ..stored }))
                }
                _ => shared.send(StockMessage::Finished(vec![key.id])),
            }
        }
        self.unconfirmed.push_back(common.ledger.bind(env, shared.id, keys, last));
    }

    pub fn on_renumber(
        &mut self,
        env: &mut Env,
        common: &mut Common,
        shared: &mut Shared,
        moves: Vec<(KeyId, KeyId)>,
    ) {
        let Some(&(_, last)) = moves.last() else { return };
        common.lender.on_bind(shared.id, last, self.known_moves);
        let mut keys = Vec::new();
        for (old, new) in moves {
            match common.ledger.unbind(env, shared.id, old) {
                Some(stored) if common.ledger.is_vacant(shared.id, new) => keys.push((new, stored)),
                _ => shared.send(StockMessage::Finished(vec![new])),
            }
        }
        self.unconfirmed.push_back(common.ledger.bind(env, shared.id, keys, last));
    }

    pub fn on_borrow(&self, common: &mut Common, shared: &mut Shared) {
        let highest = common.ledger.account(shared.id).complete_to;
        let first = common.lender.lend(shared.id, highest);
        shared.send(StockMessage::Lent(first, common.lender.known_moves(shared.id.source)));
    }

    pub fn confirm_durable(&mut self, env: &Env, shared: &mut Shared) {
        if let Some(last) = std::iter::from_fn(|| env.journal.release_next(&mut self.unconfirmed)).last() {
            shared.send(StockMessage::Bound(last));
        }
    }
}
