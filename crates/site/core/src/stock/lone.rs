//! Takes a lone machine's orders through their two waits: for [shares](super::keepers), and for [memos](super::memos).

use std::collections::BTreeMap;

use super::Stocks;
use super::end::End;
use super::keepers::{SHARES, Step, Taken};
use super::ledger::{Ending, Ledger, StoredKey};
use super::memos::{Outcome, Waiting};
use super::order::Order;
use crate::env::Env;
use crate::policy::DEFAULT_KEY_BYTES;
use crate::wire::{Kept, MaskId, Memo, StockId};
use crate::{Grade, IssueRequest, KeyId, Micros, NodeId, Refusal, SECOND};

/// A destination that has issued keys is probed sooner than this.
const HEARD_WITHIN: Micros = 4 * SECOND;

impl Stocks {
    /// A request for a pair at this node is likely to follow.
    pub fn expect_within_node(&mut self, env: &mut Env, grade: Grade) {
        if Ledger::needs_shares(env) {
            let best = self.common.keepers.ranked(env, grade).into_iter().rev().take(SHARES);
            best.for_each(|stock| self.expect(env, stock));
        }
    }

    /// The key that is ready for such pairs. Without keepers only the quota limits it.
    pub fn bytes_within_node(&self, env: &Env, grade: Grade) -> u64 {
        let keepers = self.common.keepers.ranked(env, grade);
        if !Ledger::needs_shares(env) {
            return u64::from(env.config.limits.quota_keys) * u64::from(DEFAULT_KEY_BYTES);
        }
        let mut held =
            Vec::from_iter(keepers.into_iter().map(|stock| self.bytes(stock)).filter(|it| *it > 0));
        held.sort_unstable();
        held.into_iter().rev().take(SHARES).min().unwrap_or(0)
    }

    /// Whether a node may keep a share that this one has not heard of, from before `since`. It is asked.
    pub(super) fn may_be_kept(&mut self, env: &mut Env, grade: Grade, since: Micros) -> bool {
        let mut unheard = Ledger::possible_keepers(env, grade);
        unheard.retain(|&stock| {
            let has_session =
                |end: &End| end.ledger_sync.is_in_step() && !end.shared.channel.may_be_forgotten();
            match self.table.get(stock).is_some_and(has_session) {
                true => !self.table.activate(env, stock).is_current(env, since),
                false => !self.common.ledger.keeps_no_share(env, stock, since),
            }
        });
        !unheard.is_empty()
    }

    /// That node has said what memos it has. A session brings them back.
    pub fn on_kept(&mut self, env: &mut Env, from: NodeId, nonce: u64, kept: BTreeMap<Grade, Kept>) {
        for stock in self.common.ledger.on_kept(env, from, nonce, kept) {
            self.table.activate(env, stock).connect(env);
        }
    }

    /// These keys were issued on the strength of a partner's disk, which may never store them. Nobody has seen them.
    /// Returns whether the call must start again, for new keys with shares or to wait for its memos.
    pub fn on_cover_lost(&mut self, env: &mut Env, request: &IssueRequest, ids: &[KeyId]) -> bool {
        let (ledger, stock) = (&mut self.common.ledger, request.stock_at(env.me()));
        if stock.destination == env.me() {
            let is_exposed = Ledger::needs_shares(env) && ledger.shares_of(ids[0]).is_empty();
            request.call().into_iter().filter(|_| is_exposed).for_each(|call| ledger.untie(env, call));
            ids.iter().filter(|_| is_exposed).for_each(|id| ledger.finish(env, stock, *id, Ending::Expired));
            return is_exposed;
        }
        ledger.on_refused_unseen(env, ids);
        ids.iter().for_each(|&id| {
            self.send_late_memo(env, stock, Memo { id, call: request.call(), shares: 0, mask: None })
        });
        true
    }

    /// For a key that has been issued.
    fn send_late_memo(&mut self, env: &mut Env, stock: StockId, memo: Memo) {
        self.common.ledger.store_memo(env, stock, memo.id, memo);
        self.common.ledger.send_memo(stock, memo.id, memo);
        self.table.activate(env, stock).connect(env);
    }

    /// Returns whether there were any.
    fn send_late_memos(&mut self, env: &mut Env) -> bool {
        let is_answering = |end: &End| {
            end.ledger_sync.is_in_step() && end.shared.channel.liveness.is_answering(env.now, HEARD_WITHIN)
        };
        let memos = self
            .common
            .ledger
            .take_without_memos(env, |stock| self.table.get(stock).is_some_and(is_answering));
        memos.iter().for_each(|(stock, memo)| self.send_late_memo(env, *stock, *memo));
        !memos.is_empty()
    }

    /// Returns whether any order has moved on.
    pub(super) fn advance_orders(&mut self, env: &mut Env) -> bool {
        self.common.ledger.advance_census(env);
        let has_sent_memos = self.send_late_memos(env);
        let steps = self.common.keepers.advance(env, |env| self.common.ledger.masks.prepare(env));
        self.common.ledger.advance_masks(env);
        let has_stepped = !steps.is_empty();
        for step in steps {
            match step {
                Step::Ask(share) => self.order(env, share),
                Step::Gathered(order, shares) => self.send_memos(env, order, shares),
                Step::Refused(order, refusal) => self.common.refuse(&order, refusal),
                Step::GiveBack((stock, ids)) => {
                    if !self.table.activate(env, stock).give_back(env.now, &ids) {
                        self.common.discard(env, [(stock, ids)]);
                    }
                }
            }
        }
        let settled = self.common.queues.take_settled(env, &self.common.ledger, &self.common.keepers);
        let has_settled = !settled.is_empty();
        for (waiting, outcome) in settled {
            match outcome {
                Outcome::Stored if let Some(keys) = self.keys_for(env, &waiting) => {
                    self.issue_stored(env, waiting, keys);
                    continue;
                }
                Outcome::Straggler(keeper) => self.common.keepers.on_slow(env.now, keeper),
                Outcome::Stored | Outcome::Overdue | Outcome::Uncovered => {}
            }
            match waiting.order.request.retry {
                Some(_) => (waiting.taken.into_iter())
                    .for_each(|(stock, ids)| self.common.ledger.discard_once_witnessed(env, stock, ids)),
                None => self.common.discard(env, waiting.taken),
            }
            self.common.put_back(waiting.order);
        }
        has_sent_memos || has_stepped || has_settled
    }

    fn send_memos(&mut self, env: &mut Env, order: Order, shares: Vec<Taken>) {
        for (stock, ids) in &shares {
            self.table.activate(env, *stock).on_share_used(env.now, &order.request, ids);
        }
        let Some(ids) = self.common.number(env, &order) else {
            self.common.discard(env, shares);
            return self.common.refuse(&order, Refusal::CatchingUp);
        };
        let keepers = Vec::from_iter(shares.iter().map(|(stock, _)| stock.destination));
        let mask = self.common.ledger.masks.choose(env, &keepers);
        for (stock, share, memo) in memos(&order, &ids, &shares, mask) {
            self.common.ledger.send_memo(stock, share, memo);
        }
        self.common.queues.push(order, ids, shares, mask);
    }

    /// Its keys, if they are all still there and it can still have them.
    fn keys_for(
        &self,
        env: &Env,
        Waiting { order, ids, taken, mask, .. }: &Waiting,
    ) -> Option<Vec<(KeyId, StoredKey)>> {
        let (ledger, own) = (&self.common.ledger, order.request.stock_at(env.me()));
        self.common
            .last_id(env, order)
            .filter(|last| ids[0] > *last && !self.common.is_outdated(env, order))?;
        if are_shares(order, taken) && !ids.iter().all(|id| ledger.is_vacant(own, *id)) {
            return None;
        }
        let parts = |place: usize| Vec::from_iter(taken.iter().map(|(stock, keys)| (*stock, keys[place])));
        ids.iter()
            .enumerate()
            .map(|(place, id)| Some((*id, ledger.join_masked(env, *id, &parts(place), *mask)?)))
            .collect()
    }

    fn issue_stored(&mut self, env: &mut Env, waiting: Waiting, keys: Vec<(KeyId, StoredKey)>) {
        let Waiting { order, ids, taken, mask, .. } = waiting;
        if are_shares(&order, &taken) {
            _ = self.common.ledger.bind(env, order.request.stock_at(env.me()), keys, ());
        }
        for (stock, untagged, memo) in memos(&order, &ids, &taken, mask) {
            match memo {
                Memo { shares: 0, call: None, .. } => {}
                Memo { shares: 0, .. } => self.common.ledger.keep_memo(stock, untagged, memo),
                _ => self.common.ledger.store_memo(env, stock, untagged, memo),
            }
        }
        self.common.issue(env, order, ids);
    }
}

fn are_shares(order: &Order, taken: &[Taken]) -> bool {
    taken.iter().all(|(stock, _)| stock.destination != order.request.slave_node)
}

/// One for each key that is taken.
fn memos(order: &Order, ids: &[KeyId], taken: &[Taken], mask: Option<MaskId>) -> Vec<(StockId, KeyId, Memo)> {
    let (call, shares) = (order.request.call(), if are_shares(order, taken) { taken.len() as u8 } else { 0 });
    let of_stock = |(stock, keys): &Taken| {
        Vec::from_iter(keys.iter().zip(ids).map(|(key, &id)| (*stock, *key, Memo { id, call, shares, mask })))
    };
    taken.iter().flat_map(of_stock).collect()
}
