//! The two sides of one key's [salvage](super::salvage): what a recovery node has asked for, and what a holder answers.

use std::collections::BTreeMap;

use subtle::ConstantTimeEq;

use super::ledger::{Ledger, StoredKey, TagKey};
use crate::env::Env;
use crate::wire::{Deed, StockId};
use crate::{KeyId, Micros, NodeId, SECOND};

/// A holder's answer is good for this long. A token outlives its keys by as much.
pub(super) const ANSWER_LASTS: Micros = 3 * SECOND;

#[derive(Default)]
pub(super) enum Salvaged {
    /// It has nothing but its bytes, marks and paths.
    Here(Box<StoredKey>),
    #[default]
    Awaited,
    /// It is finished, or its deed is false.
    Gone,
}

pub(super) struct Fetch {
    pub next_ask: Micros,
    pub outcome: Salvaged,
}

/// The keys that have lately been asked for, by holder and untagged ID. They are only in memory.
#[derive(Default)]
pub(super) struct Salvage {
    pub fetches: BTreeMap<(NodeId, KeyId), Fetch>,
    /// Those that a retry has just put in the trail, each until when that counts.
    pub trailed: BTreeMap<KeyId, Micros>,
}

pub(super) fn copy_of(stored: &StoredKey) -> Salvaged {
    let Some(key) = stored.key.clone() else { return Salvaged::Awaited };
    let (paths, is_hybrid) = (stored.paths.clone(), stored.is_hybrid);
    Salvaged::Here(
        StoredKey { paths, is_hybrid, ..StoredKey::new(key, &TagKey::default(), stored.single_path) }.into(),
    )
}

impl Salvage {
    /// `from` has shipped this key, or said that it is gone.
    pub fn on_answer(&mut self, from: NodeId, untagged: KeyId, key: Option<&StoredKey>) {
        if let Some(fetch) = self.fetches.get_mut(&(from, untagged)) {
            fetch.outcome = key.map_or(Salvaged::Gone, copy_of);
        }
    }
}

/// A holder's answer to `asker`.
pub(super) fn sight(env: &Env, ledger: &Ledger, asker: StockId, deed: &Deed) -> Option<(KeyId, Salvaged)> {
    let issued = deed.facts.issued.as_ref()?;
    let (untagged, stock) = (issued.id.untagged(), StockId::holding(issued.id, env.me())?);
    let history = env.config.moves.of(&issued.master).filter(|history| history.home == asker.destination)?;
    history.former_homes().find(|home| *home == stock.source && stock.grade == asker.grade)?;
    let outcome = match ledger.get(stock, untagged).map(|held| &held.stored) {
        None if ledger.would_hold(stock, untagged) && !ledger.awaits_pads((stock, untagged)) => {
            Salvaged::Gone
        }
        Some(stored) if stored.key.is_some() && !ledger.may_be_stale(env, stock, untagged) => {
            if is_sealed(deed, untagged, stored) { copy_of(stored) } else { Salvaged::Gone }
        }
        _ => Salvaged::Awaited,
    };
    ledger
        .time_left(env, untagged)
        .is_none_or(|left| left > ANSWER_LASTS + SECOND)
        .then_some((untagged, outcome))
}

pub(super) fn is_sealed(deed: &Deed, untagged: KeyId, key: &StoredKey) -> bool {
    deed.seal.ct_eq(&deed.facts.seal(untagged, &key.tag_key.0)).into()
}
