//! What only a stock's destination does: stores binds, and confirms them.

use super::context::Common;
use super::ledger::StoredKey;
use super::shared::Shared;
use crate::env::Env;
use crate::wire::{Binding, BindingMessage, LedgerMessage};
use crate::{KeyId, MILLISECOND, Micros};

/// The longest round trip at which a source can say in time that its calls [wait](BindingMessage::Awaited).
const URGED_IN_TIME: Micros = 25 * MILLISECOND;

pub(super) fn on_bind(env: &mut Env, common: &mut Common, shared: &mut Shared, binding: Binding) {
    let keys = shared.take_keys(&binding);
    enter(env, common, shared, keys);
}

pub(super) fn on_renumber(
    env: &mut Env,
    common: &mut Common,
    shared: &mut Shared,
    moves: Vec<(KeyId, KeyId)>,
) {
    let keys = moves.into_iter().map(|(old, new)| (new, common.ledger.unbind(env, shared.id, old))).collect();
    enter(env, common, shared, keys);
}

/// The source is told at once of any key that cannot be entered.
fn enter(env: &mut Env, common: &mut Common, shared: &mut Shared, offered: Vec<(KeyId, Option<StoredKey>)>) {
    let Some(&(last, _)) = offered.last() else { return };
    let mut keys = Vec::new();
    for (id, stored) in offered {
        match stored.filter(|_| common.ledger.accounts.is_vacant(shared.id, id)) {
            Some(stored) => keys.push((id, stored)),
            None => shared.send(LedgerMessage::Finished(vec![id])),
        }
    }
    _ = common.ledger.bind(env, shared.id, keys, ());
    shared.send(BindingMessage::Bound(last));
    if shared.round_trip() > URGED_IN_TIME {
        env.journal.urge_heir();
    }
}
