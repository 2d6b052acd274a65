//! Each pair's keys that have been written to its slave, and are not finished.
//!
//! The slave has **moved on** from one if, since it last asked for it, it has been handed two later keys at
//! least a minute apart. Time alone finishes nothing, so a pause, a restart or a second copy needs no rule.

use std::collections::BTreeMap;

use super::{ByName, Ending, Issued};
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::{AppName, KeyId, Micros, SECOND};

const MOVED_ON_AFTER: Micros = 60 * SECOND;

struct Waiting {
    untagged: KeyId,
    /// When the slave was first handed a later key.
    followed_at: Option<Micros>,
}

/// Each key takes the next turn when it is asked for, and when a reply with it is written.
#[derive(Default)]
struct Pair {
    by_turn: BTreeMap<u64, Waiting>,
    turns: BTreeMap<KeyId, u64>,
    next_turn: u64,
    first_unfollowed: u64,
}

#[derive(Default)]
pub(crate) struct Unconfirmed(ByName<(AppName, AppName), Pair>);

impl Unconfirmed {
    pub fn add(&mut self, key: &Issued) {
        self.0.entry(key.pair()).or_default().add(key.id.untagged());
    }

    pub fn renew(&mut self, key: &Issued) {
        let pair = self.0.get_mut(&key.pair()).filter(|pair| pair.turns.contains_key(&key.id.untagged()));
        pair.into_iter().for_each(|pair| pair.add(key.id.untagged()));
    }

    pub fn remove(&mut self, key: &Issued) {
        if let Some(pair) = self.0.get_mut(&key.pair()) {
            pair.turns.remove(&key.id.untagged()).map(|turn| pair.by_turn.remove(&turn));
        }
    }

    /// Takes one reply's keys, of which `newest` is the highest that is news to a caller that waited for it.
    /// Returns those that it finishes.
    pub fn on_written(&mut self, env: &Env, keys: &[Issued], newest: Option<KeyId>) -> Vec<(KeyId, Ending)> {
        let Some(first) = keys.first() else { return Vec::new() };
        let pair = self.0.entry(first.pair()).or_default();
        let is_earlier = |key: &Waiting| Some(key.untagged) < newest;
        for (turn, key) in
            pair.by_turn.range_mut(pair.first_unfollowed..).take_while(|(_, key)| is_earlier(key))
        {
            (key.followed_at, pair.first_unfollowed) = (Some(env.now), turn + 1);
        }
        keys.iter().for_each(|key| pair.add(key.id.untagged()));

        let wait = if planted::has(Bug::MoveOnAtOnce) { 0 } else { MOVED_ON_AFTER };
        let mut finished = Vec::new();
        while let Some(oldest) = pair.by_turn.first_entry() {
            let has_moved_on =
                is_earlier(oldest.get()) && oldest.get().followed_at.is_some_and(|at| env.now >= at + wait);
            if !has_moved_on && pair.turns.len() <= env.config.limits.quota_keys as usize {
                break;
            }
            let untagged = oldest.remove().untagged;
            pair.turns.remove(&untagged);
            finished.push((untagged, if has_moved_on { Ending::Collected } else { Ending::Crowded }));
        }
        finished
    }

    /// Keys are loaded stock by stock, and only their IDs still say which are the oldest.
    pub fn sort_by_id(&mut self) {
        for pair in self.0.values_mut() {
            std::mem::take(pair).turns.into_keys().for_each(|untagged| pair.add(untagged));
        }
    }

    pub fn forget_later_keys(&mut self) {
        for pair in self.0.values_mut() {
            pair.first_unfollowed = 0;
            pair.by_turn.values_mut().for_each(|key| key.followed_at = None);
        }
    }

    pub fn forget_idle_pairs(&mut self) {
        self.0.retain(|_, pair| !pair.turns.is_empty());
    }
}

impl Pair {
    fn add(&mut self, untagged: KeyId) {
        self.turns.insert(untagged, self.next_turn).map(|turn| self.by_turn.remove(&turn));
        self.by_turn.insert(self.next_turn, Waiting { untagged, followed_at: None });
        self.next_turn += 1;
    }
}
