//! A retry at a master's later home may have [fetched](super::salvage) a key over one path, unknown to its source.
//!
//! The destination marked its own copy, but may have lost that before any session. So the source sends no such key
//! unmarked until each of those homes has told its [visits](super::visits) since the session began.

use std::collections::BTreeMap;

use super::ledger::StoredKey;
use crate::env::Env;
use crate::wire::StockId;
use crate::{Micros, SECOND};

/// By then a home that runs has opened a session, and answered.
const ANSWERS_WITHIN: Micros = 2 * SECOND;

/// Whether a key may have taken one path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Doubt {
    None,
    Passing,
    /// A home is silent. The key goes as if there were only one path.
    Lasting,
}

#[derive(Default)]
pub(super) struct LaterHomes {
    /// When each stock's latest session began.
    opened_at: BTreeMap<StockId, Micros>,
    /// By the stock with each home, when the last question that it has answered was put.
    heard_as_of: BTreeMap<StockId, Micros>,
    /// Likewise, since when it has been awaited.
    awaited: BTreeMap<StockId, Micros>,
    /// It rises whenever a doubt may have ended.
    pub answers: u64,
}

impl LaterHomes {
    pub fn on_session(&mut self, now: Micros, stock: StockId) {
        self.opened_at.insert(stock, now);
    }

    pub fn on_heard(&mut self, home: StockId, as_of: Micros) {
        self.heard_as_of.insert(home, as_of);
        self.answers += u64::from(self.awaited.remove(&home).is_some());
    }

    /// For a key of this stock. The homes that could end it are asked.
    pub fn doubt(&mut self, env: &Env, stock: StockId, key: &StoredKey) -> Doubt {
        let may_be_fetched = stock.peer_of(env.me()) == Some(stock.destination) && key.call().is_some();
        let may_narrow = !key.single_path && !key.refuses_single_path && !stock.grade.shielded;
        let issued = key.issued.as_ref().filter(|_| may_be_fetched && may_narrow);
        let Some((issued, history)) = issued.and_then(|it| Some((it, env.config.moves.of(&it.master)?)))
        else {
            return Doubt::None;
        };
        let homes = history.homes_since(env.me(), issued.id.serial());
        let since = self.opened_at.get(&stock).copied().unwrap_or(0);
        homes
            .filter(|home| ![env.me(), stock.destination].contains(home) && !env.is_retired(*home))
            .map(|destination| StockId { destination, ..stock })
            .filter(|home| self.heard_as_of.get(home) < Some(&since))
            .map(|home| match env.now < *self.awaited.entry(home).or_insert(env.now) + ANSWERS_WITHIN {
                true => Doubt::Passing,
                false => Doubt::Lasting,
            })
            .max()
            .unwrap_or(Doubt::None)
    }

    /// The stocks in whose sessions to ask for a recount, and as of when.
    pub fn questions(&mut self, env: &Env) -> Vec<(StockId, Micros)> {
        self.answers +=
            self.awaited.extract_if(.., |home, _| env.is_retired(home.destination)).count() as u64;
        self.awaited.iter().map(|(home, since)| (*home, *since)).collect()
    }

    /// No key is to be sent.
    pub fn await_none(&mut self) {
        self.awaited.clear();
    }
}
