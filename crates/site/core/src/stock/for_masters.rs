//! What `enc_keys` asks of the stocks.

use super::ledger::{Ledger, Replay};
use super::{Order, Stocks};
use crate::env::{DEED_BYTES, Env};
use crate::facts::Ticket;
use crate::wire::StockId;
use crate::{IssueRequest, KeyId, NodeId, WaitingFor};

pub(crate) enum Quota {
    HasRoom,
    /// The slave's node is being asked which keys have been collected.
    Recounting,
    /// It has not answered, so nobody knows.
    Unanswered,
    Full,
}

impl IssueRequest {
    /// Whether its reply needs a second member to have stored its facts, since no other node has them.
    pub fn rests_on_facts(&self, source: NodeId) -> bool {
        self.retry.is_some() || self.slave_node == source
    }
}

impl Stocks {
    /// Reports of collected keys come late, so a pair is refused only on a count made since it asked.
    pub fn check_quota(&mut self, env: &mut Env, order: &Order) -> Quota {
        let (ledger, stock) = (&mut self.common.ledger, order.request.stock_at(env.me()));
        if ledger.accounts.is_full(stock) || env.deed_bytes >= DEED_BYTES[1] {
            return Quota::Full;
        }
        ledger.pairs.follow_moves(env, &order.request);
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
                awaited = awaited.max(Some(
                    end.ledger_sync.is_answer_due(env.now, order.arrived + end.shared.round_trip()),
                ));
            }
        }
        match awaited {
            Some(true) => Quota::Recounting,
            Some(false) => Quota::Unanswered,
            None if ledger.sweeps.is_finishing_reported(env) => Quota::Recounting,
            None => {
                ledger.pairs.on_refused(env, &order.request);
                Quota::Full
            }
        }
    }

    /// What an earlier call with the same token got. No call takes a key that would be lost with this site.
    pub fn replay(&mut self, env: &mut Env, request: &IssueRequest) -> Replay {
        match self.look_up(env, request) {
            Replay::New
                if request.slave_node == env.me() && self.common.ledger.awaits_heir(env, &request.slave) =>
            {
                Replay::Wait(WaitingFor::Recovery)
            }
            found => found,
        }
    }

    fn look_up(&mut self, env: &mut Env, request: &IssueRequest) -> Replay {
        let Some(call) = request.call() else { return Replay::New };
        if env.journal.unfetched.as_ref().is_some_and(|it| it.digests.may_have(&call.0)) {
            return Replay::Wait(WaitingFor::Recovery);
        }
        if let Some(inherited) = self.replay_inherited(env, request) {
            return inherited;
        }
        self.common.ledger.name_memos(env, request, call);
        let awaited = self.common.ledger.awaited_by(call);
        awaited.iter().for_each(|(stock, id)| self.ask_for(env, *stock, *id, !request.refuse_single_path));
        if !awaited.is_empty() {
            return Replay::Wait(WaitingFor::Recovery);
        }
        let ledger = &mut self.common.ledger;
        if !ledger.untie_if_foreign(env, request, call) || !ledger.untie_if_partial(env, request, call) {
            return Replay::Wait(WaitingFor::Recovery);
        }
        match self.common.ledger.unfinished_of(call) {
            Some((stock, ids)) if self.awaits_word_of(env, request, stock, &ids) => {
                Replay::Wait(WaitingFor::Recovery)
            }
            Some((stock, ids)) if self.awaits_wraps(env, request, stock, &ids) => {
                Replay::Wait(WaitingFor::Key)
            }
            Some((_, ids)) if !self.are_deposited(env, &ids) => Replay::Wait(WaitingFor::Answer),
            None if let Some(what) = self.common.ledger.reclaiming.obstacle(env, request) => {
                Replay::Wait(what)
            }
            unfinished => {
                for (stock, ids) in unfinished.iter() {
                    let ledger = &mut self.common.ledger;
                    ids.iter().for_each(|id| {
                        ledger.mark_if_in_doubt(
                            env,
                            (*stock, *id),
                            &request.master,
                            request.refuse_single_path,
                        )
                    });
                }
                self.common.ledger.replay(env, call, request)
            }
        }
    }

    /// Has the second member store these keys' facts, which it may not have been sent.
    pub fn tell_facts_again(&mut self, env: &mut Env, ids: impl IntoIterator<Item = KeyId>) -> Ticket {
        env.journal.facts.is_repeating = true;
        self.common.ledger.tell_deeds_of(env, ids);
        env.journal.facts.is_repeating = false;
        env.journal.hurry();
        env.journal.facts.draw_ticket()
    }

    /// Whether the destination has stored these keys, which were issued early. `None` if it never will.
    pub fn are_bound(&self, stock: StockId, ids: &[KeyId]) -> Option<bool> {
        ids.iter().try_for_each(|id| self.common.ledger.get(stock, *id)?.stored.issued.as_ref().map(drop))?;
        Some(self.table.get(stock)?.are_bound(ids))
    }

    /// Whether the destination has stored whose these keys are. If not, it is asked to.
    pub fn are_owners_stored(&mut self, env: &mut Env, stock: StockId, ids: &[KeyId]) -> bool {
        self.table.activate(env, stock).are_owners_stored(env, &self.common.ledger, ids)
    }

    /// Whether another node must first send any of these keys, or say that it has not erased them. It is asked.
    fn awaits_word_of(
        &mut self,
        env: &mut Env,
        request: &IssueRequest,
        stock: StockId,
        ids: &[KeyId],
    ) -> bool {
        let ledger = &self.common.ledger;
        let is_unsure = |id: &KeyId| {
            ledger.get(stock, *id).is_none_or(|held| held.stored.key.is_none())
                || ledger.may_be_stale(env, stock, *id)
        };
        let unsure = Vec::from_iter(ids.iter().copied().filter(is_unsure));
        unsure.iter().for_each(|id| self.ask_for(env, stock, *id, !request.refuse_single_path));
        !unsure.is_empty()
    }

    /// An order is about to come. Its destination then counts as a peer in the choice of a recorder.
    pub fn open(&mut self, env: &mut Env, request: &IssueRequest) {
        if request.slave_node != env.me() {
            self.table.activate(env, request.stock_at(env.me()));
        }
    }

    /// Ends in a [`StockEvent`](super::StockEvent). If both applications are here, there must be serials for it.
    pub fn order(&mut self, env: &mut Env, order: Order) {
        let stock = order.request.stock_at(env.me());
        let is_within_node = stock.destination == stock.source;
        if let Some(call) = order.request.call() {
            self.common.ledger.retries.begin(stock, call);
        }
        if is_within_node {
            self.common.regulars.forget(env, &order);
        }
        if !is_within_node {
            self.table.activate(env, stock).order(env, &mut self.common, order);
        } else if Ledger::wants_wraps(env) {
            self.common.keepers.gather(env, &self.common.ledger, order, Vec::new());
        } else {
            self.issue_within_node(env, order, Vec::new());
        }
    }
}
