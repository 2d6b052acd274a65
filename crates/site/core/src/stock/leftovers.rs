//! Takes in the keys that only a [stopped copy](crate::machine), or one machine's own records, still have.
//!
//! A key is taken only if both of its ends have [skipped](super::ledger) its serial, so neither has finished it. A retired end has no say.
//! The other end stores its ID first, or the next comparison would take it for finished. This end then enters the
//! key, and [ships](super::sync::restoring) it as any that the other has lost. The copy keeps it meanwhile, and offers it again.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Stocks;
use super::context::Common;
use super::ledger::{LEFTOVERS_AT_ONCE, StoredKey};
use super::shared::Shared;
use super::sync::restoring::Restoring;
use crate::env::Env;
use crate::journal;
use crate::wire::{RestoringMessage, StockId};
use crate::{KeyId, Secret};

impl Stocks {
    /// The parts of a copy's serials that this node has never had keys for.
    pub fn skipped_within(&self, stock: StockId, serials: &Range<u64>) -> Vec<Range<u64>> {
        let account = self.common.ledger.find_account(stock);
        account.map_or_else(|| vec![serials.clone()], |it| it.skipped_within(serials))
    }

    pub fn on_leftovers(&mut self, env: &mut Env, stock: StockId, records: Vec<(KeyId, Secret)>, below: u64) {
        let Common { ledger, serials, .. } = &mut self.common;
        let is_within = (stock.source, stock.destination) == (env.me(), env.me());
        if stock.is_for_guests() || !is_within && stock.peer_of(env.me()).is_none() {
            return;
        }
        records
            .iter()
            .take(1)
            .for_each(|(first, _)| ledger.accounts.on_offered(env, stock, first.serial()..below));
        if !serials.is_leased() {
            return;
        }
        let peer = stock.peer_of(env.me()).filter(|peer| !env.is_retired(*peer));
        let mut end = peer.map(|_| self.table.activate(env, stock));
        if let Some(end) = &mut end {
            end.connect(env);
            let sync = &end.ledger_sync;
            if !sync.is_in_step() || !sync.is_peer_in_step || !sync.restoring.offered.is_empty() {
                return;
            }
        }
        let mut offered = BTreeMap::new();
        for (untagged, record) in records.into_iter().take(LEFTOVERS_AT_ONCE) {
            let stored = journal::decode::<StoredKey>(record.expose()).filter(|it| it.key.is_some());
            let Some(stored) = stored else { break };
            let Some(has_ended) = ledger.has_leftover_ended(env, (stock, untagged), &stored) else { break };
            let has_room = ledger.accounts.make_room(env, serials, (stock, untagged));
            if has_ended || !has_room {
                // Lower keys that are yet to be entered need their range.
                if offered.is_empty() {
                    ledger.account(stock).unskip(env, stock, untagged);
                    // Everything above the highest ID counts as skipped, so the copy would send it again.
                    if has_room {
                        ledger.accounts.on_entered_below(env, stock, untagged.serial() + 1);
                    }
                }
            } else if peer.is_none() {
                ledger.enter_leftover(env, stock, untagged, stored);
            } else {
                offered.insert(untagged, stored);
            }
        }
        if let Some(end) = end.filter(|_| !offered.is_empty()) {
            end.shared.send(RestoringMessage::Found(offered.keys().copied().collect(), below));
            end.ledger_sync.restoring.offered = offered;
        }
    }
}

/// At the other end. If both have named a key at once, only the destination awaits it.
pub(super) fn on_found(
    env: &mut Env,
    common: &mut Common,
    shared: &mut Shared,
    restoring: &Restoring,
    mut ids: Vec<KeyId>,
    below: u64,
) {
    let Common { ledger, serials, .. } = common;
    ids.iter().take(1).for_each(|first| ledger.accounts.on_offered(env, shared.id, first.serial()..below));
    ids.truncate(LEFTOVERS_AT_ONCE);
    ids.retain(|untagged| shared.id.source != env.me() || !restoring.offered.contains_key(untagged));
    ids.retain(|&untagged| {
        let has_room = ledger.accounts.has_room_to_await(shared.id)
            && ledger.accounts.make_room(env, serials, (shared.id, untagged));
        if has_room {
            ledger.restore(env, shared.id, untagged, StoredKey::default());
        }
        has_room
    });
    shared.send(RestoringMessage::Awaited(ids));
}

pub(super) fn on_awaited(
    env: &mut Env,
    Common { ledger, serials, .. }: &mut Common,
    restoring: &mut Restoring,
    stock: StockId,
    ids: &[KeyId],
) {
    for (untagged, stored) in std::mem::take(&mut restoring.offered) {
        if ids.contains(&untagged) && ledger.accounts.make_room(env, serials, (stock, untagged)) {
            restoring.owe(untagged, stored.stage.is_handed_over());
            ledger.enter_leftover(env, stock, untagged, stored);
        } else {
            ledger.account(stock).unskip(env, stock, untagged);
        }
    }
    restoring.entering = Some(env.journal.once_durable(()));
}
