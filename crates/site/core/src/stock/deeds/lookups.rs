//! Asks a master's former homes about one token, so that its call need not wait until all of that master's have been fetched.
//!
//! Only the answer that a home has never heard of the token is used. A retry still waits for the fetch, which brings its deeds.

use std::collections::BTreeMap;

use crate::wire::{Reached, TokenLookup};
use crate::{MILLISECOND, Micros, NodeId, SECOND};

const ASK_AGAIN_AFTER: Micros = 40 * MILLISECOND;
/// Long enough for a call, and for its retry if a far home's answer came too late.
const KEPT_FOR: Micros = 2 * SECOND;
/// Further calls wait for the fetch.
const MOST: usize = 1 << 16;

struct Lookup {
    since: Micros,
    asked_at: Option<Micros>,
    /// The stay there, by its place in the master's history, up to whose end the token was not used.
    is_new_after: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Lookups {
    all: BTreeMap<(NodeId, TokenLookup), Lookup>,
    to_ask: Vec<(NodeId, TokenLookup)>,
}

impl Lookups {
    /// Whether the token was not used in the stay at `home` that has this `place`. If that is unknown, the home is asked.
    pub(super) fn is_new(&mut self, now: Micros, (place, home): (u32, NodeId), token: &TokenLookup) -> bool {
        let name = (home, token.clone());
        if self.all.len() >= MOST && !self.all.contains_key(&name) {
            return false;
        }
        let lookup =
            self.all.entry(name).or_insert(Lookup { since: now, asked_at: None, is_new_after: None });
        let is_new = lookup.is_new_after == Some(place);
        if !is_new && lookup.asked_at.is_none_or(|at| now >= at + ASK_AGAIN_AFTER) {
            lookup.asked_at = Some(now);
            self.to_ask.push((home, token.clone()));
        }
        is_new
    }

    pub fn take_questions(&mut self) -> Vec<(NodeId, TokenLookup)> {
        std::mem::take(&mut self.to_ask)
    }

    /// The home has no deed with this token among those that it has `reached`.
    pub fn on_unknown(&mut self, home: NodeId, token: TokenLookup, reached: &[Reached]) {
        let is_its_own =
            |(master, node, reach): &&Reached| (master, *node) == (&token.master, home) && reach.is_from_home;
        let place = reached.iter().find(is_its_own).map(|(.., reach)| reach.place);
        if let Some(lookup) = self.all.get_mut(&(home, token)) {
            lookup.is_new_after = place;
        }
    }

    pub(super) fn expire(&mut self, now: Micros) {
        self.all.retain(|_, lookup| now < lookup.since + KEPT_FOR);
    }
}
