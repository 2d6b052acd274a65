//! What `enc_keys` asks of the stocks.

use super::ledger::{Replay, StoredKey, TagKey};
use super::{Order, Stocks, keepers};
use crate::env::Env;
use crate::wire::StockId;
use crate::{Grade, IssueRequest, KeyId, Micros, Refusal, SECOND};

/// After a lost disk, a neighbour that has been silent for this long holds up no call with a token.
const KEEPER_PATIENCE: Micros = SECOND;
/// Nor does one that no link key has reached this long into the run, while others have been reached.
const LINKS_BACK_WITHIN: Micros = 10 * SECOND;

pub(crate) enum Quota {
    HasRoom,
    /// The slave's node is being asked which keys have been collected.
    Recounting,
    /// It has not answered, so nobody knows.
    Unanswered,
    Full,
}

impl Stocks {
    /// Reports of collected keys come late, so a pair is refused only on a count made since it asked.
    pub fn check_quota(&mut self, env: &mut Env, order: &Order) -> Quota {
        let (ledger, stock) = (&mut self.common.ledger, order.request.stock_at(env.me()));
        if ledger.is_full(stock) {
            return Quota::Full;
        }
        ledger.pairs.follow_slave(&order.request);
        if !ledger.pairs.exceeds_quota(env, &order.request) {
            return Quota::HasRoom;
        }
        let grades = ledger.pairs.grades(&order.request);
        let stocks = grades.iter().map(|&grade| StockId { grade, ..stock });
        stocks.clone().for_each(|stock| ledger.count_replies_under_way(env, stock));
        if !ledger.pairs.exceeds_quota(env, &order.request) {
            return Quota::HasRoom;
        }
        let mut awaited = None;
        for stock in stocks.filter(|stock| stock.destination != stock.source) {
            let end = self.table.activate(env, stock);
            if !end.is_current(env, order.arrived) {
                awaited = awaited.max(Some(end.ledger_sync.is_answer_due(env.now, order.arrived)));
            }
        }
        match awaited {
            Some(true) => Quota::Recounting,
            Some(false) => Quota::Unanswered,
            None if ledger.is_finishing_reported() => Quota::Recounting,
            None => {
                ledger.pairs.on_refused(env, &order.request);
                Quota::Full
            }
        }
    }

    /// What an earlier call with the same token got.
    pub fn replay(&mut self, env: &mut Env, request: &IssueRequest) -> Replay {
        let Some(call) = request.call() else { return Replay::New };
        let (ledger, stock) = (&mut self.common.ledger, request.stock_at(env.me()));
        let (replay, ids) = (ledger.replay(env, call, request.count), ledger.recalled(stock, request));
        if !matches!(replay, Replay::New) {
            return replay;
        }
        if ids.is_empty() {
            // Any other stock serves nobody before its ledgers have been compared.
            let may_be_kept = stock.destination == stock.source && env.disk_may_be_old;
            return if may_be_kept && self.awaits_keepers(env, stock.grade) {
                Replay::Lost
            } else {
                Replay::New
            };
        }
        let is_lost = |id: &&KeyId| ledger.get(stock, **id).is_none_or(|held| held.stored.key.is_none());
        let lost = Vec::from_iter(ids.iter().filter(is_lost));
        if ids.len() < request.count as usize {
            Replay::Gone
        } else if lost.is_empty() {
            ledger.issue_again(env, request, call, ids);
            Replay::Unsettled
        } else {
            lost.into_iter().for_each(|id| self.ask_for(env, stock, *id, !request.refuse_single_path));
            Replay::Lost
        }
    }

    /// Whether a neighbour that may be running has yet to say which shares it keeps. It is asked.
    fn awaits_keepers(&mut self, env: &mut Env, grade: Grade) -> bool {
        let (stocks, mut awaits) = (keepers::stocks(env, grade), false);
        if env.is_alone && !stocks.iter().any(|stock| self.common.ledger.is_caught_up(*stock)) {
            self.common.keepers.cut_off_at = env.now;
        }
        if env.now
            >= (env.started_at + LINKS_BACK_WITHIN).max(self.common.keepers.cut_off_at + KEEPER_PATIENCE)
        {
            return false;
        }
        for stock in stocks {
            if !self.common.ledger.is_caught_up(stock) {
                let end = self.table.activate(env, stock);
                end.connect(env);
                awaits |= env.now < end.shared.channel.liveness.last_sign() + KEEPER_PATIENCE;
            }
        }
        awaits
    }

    /// Ends in a [`StockEvent`](super::StockEvent). If both applications are here, there must be serials for it.
    pub fn order(&mut self, env: &mut Env, order: Order) {
        let stock = order.request.stock_at(env.me());
        let is_within_node = stock.destination == stock.source;
        if let Some(call) = order.request.call() {
            self.common.ledger.retries.begin(stock, call);
        }
        if !is_within_node {
            self.table.activate(env, stock).order(env, &mut self.common, order);
        } else if env.is_alone && !env.config.topology.neighbours(env.me()).is_empty() {
            self.common.keepers.gather(env, order);
        } else if let Some(ids) = self.common.number(env, &order) {
            let tag_key = TagKey::random(env);
            let mut make =
                || StoredKey::new(env.random_secret(order.request.key_bytes as usize), &tag_key, false);
            let keys = ids.iter().map(|id| (*id, make())).collect();
            _ = self.common.ledger.bind(env, stock, keys, ());
            self.common.fill(env, order, ids);
        } else {
            self.common.refuse(&order, Refusal::CatchingUp);
        }
    }
}
