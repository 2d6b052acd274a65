//! Keeps orders back until other nodes, or the partner, have stored their [memos](crate::wire::Memo).
//!
//! Keys are issued only after that, so whatever this disk says of them, another does too. A pair's IDs increase, so its
//! later orders wait behind.

use std::collections::{BTreeMap, VecDeque};

use super::keepers::{Keepers, LEAST_WAIT, Taken, least_shares};
use super::ledger::Ledger;
use super::order::Order;
use crate::env::Env;
use crate::journal::Pending;
use crate::wire::MaskId;
use crate::{AppName, IssueRequest, KeyId, MILLISECOND, Micros, NodeId};

/// A keeper that takes this much longer than the other is replaced, if it can be.
const STRAGGLES_AFTER: Micros = 50 * MILLISECOND;
/// Otherwise it is waited for, until a call has only this long to start again without it.
const LEFT_TO_START_AGAIN: Micros = 50 * MILLISECOND;

pub(super) struct Waiting {
    pub order: Order,
    /// The untagged IDs that its master is to get.
    pub ids: Vec<KeyId>,
    /// Those keys themselves, or their shares.
    pub taken: Vec<Taken>,
    pub mask: Option<MaskId>,
    pub first_stored_at: Option<Micros>,
    /// The commit that takes them to the partner.
    commit: Pending,
}

pub(super) enum Outcome {
    Stored,
    Straggler(NodeId),
    Overdue,
    /// Its keys have no shares, and this machine has become alone.
    Uncovered,
}

#[derive(Default)]
pub(super) struct Queues(BTreeMap<(AppName, AppName), VecDeque<Waiting>>);

impl Queues {
    pub fn has_any_of(&self, request: &IssueRequest) -> bool {
        !self.0.is_empty() && self.0.contains_key(&pair(request))
    }

    pub fn push(&mut self, order: Order, ids: Vec<KeyId>, taken: Vec<Taken>, mask: Option<MaskId>) {
        self.enter(Waiting { order, ids, taken, mask, first_stored_at: None, commit: Pending::default() });
    }

    pub fn push_after(&mut self, commit: Pending, order: Order, ids: Vec<KeyId>, taken: Vec<Taken>) {
        self.enter(Waiting { order, ids, taken, mask: None, first_stored_at: None, commit });
    }

    fn enter(&mut self, waiting: Waiting) {
        self.0.entry(pair(&waiting.order.request)).or_default().push_back(waiting);
    }

    /// Each pair's stored orders come in their order.
    pub fn take_settled(
        &mut self,
        env: &mut Env,
        ledger: &Ledger,
        keepers: &Keepers,
    ) -> Vec<(Waiting, Outcome)> {
        let mut settled = Vec::new();
        self.0.retain(|_, queue| {
            // An order that has started again waits behind later ones.
            let soonest = queue.iter().map(|it| it.order.deadline).min().unwrap_or_default();
            for mut waiting in std::mem::take(queue) {
                match waiting.outcome(env, (ledger, keepers), queue.is_empty(), soonest) {
                    Some(outcome) => settled.push((waiting, outcome)),
                    None => queue.push_back(waiting),
                }
            }
            !queue.is_empty()
        });
        settled
    }

    /// Ends the run. Returns the keys that it had taken, but for those that a retry could get.
    pub fn stop(&mut self) -> Vec<Taken> {
        std::mem::take(&mut self.0)
            .into_values()
            .flatten()
            .filter(|it| it.order.request.retry.is_none())
            .flat_map(|it| it.taken)
            .collect()
    }
}

impl Waiting {
    fn outcome(
        &mut self,
        env: &mut Env,
        (ledger, keepers): (&Ledger, &Keepers),
        is_first: bool,
        soonest_deadline: Micros,
    ) -> Option<Outcome> {
        let lacking = self.taken.iter().filter(|(stock, ids)| ledger.awaits_memos(*stock, ids));
        match Vec::from_iter(lacking.map(|(stock, _)| *stock))[..] {
            _ if env.reached(self.order.deadline) => Some(Outcome::Overdue),
            [] if self.taken[0].0.destination == env.me() && Ledger::needs_shares(env) => {
                Some(Outcome::Uncovered)
            }
            [] => (is_first && env.journal.is_done(&self.commit)).then_some(Outcome::Stored),
            [keeper] if self.taken.len() > 1 => {
                let since = *self.first_stored_at.get_or_insert(env.now);
                let last_chance =
                    soonest_deadline.saturating_sub(LEFT_TO_START_AGAIN).max(since + LEAST_WAIT);
                let is_late = match keepers.can_replace(env, keeper) {
                    true => env.reached(last_chance.min(since + STRAGGLES_AFTER)),
                    false => least_shares(&self.order.request) == 1 && env.reached(last_chance),
                };
                is_late.then_some(Outcome::Straggler(keeper.destination))
            }
            _ => None,
        }
    }
}

fn pair(request: &IssueRequest) -> (AppName, AppName) {
    (request.master.clone(), request.slave.clone())
}
