//! What a stock can reach beyond its own state.

use super::blind::BlindSlaves;
use super::forwarding::Seeker;
use super::ledger::{Ledger, ReadyKey};
use crate::carrier::Carrier;
use crate::env::Env;
use crate::journal::Pending;
use crate::planted::{self, Bug};
use crate::serials::{Lender, Serials};
use crate::{IssueRequest, KeyId, Micros, Refusal, RequestId, Served};

/// An `enc_keys` request that the stock layer is to fill or refuse by its deadline.
pub(crate) struct Order {
    pub id: RequestId,
    pub request: IssueRequest,
    pub arrived: Micros,
    pub deadline: Micros,
}

impl Order {
    pub(super) fn spare_blind_slave(&mut self, blind: &BlindSlaves) {
        let request = &mut self.request;
        request.refuse_single_path |=
            !request.slave_accepts_single_path && blind.has(&request.slave, request.revoked[1]);
    }
}

/// How an order ended. Each gets exactly one.
pub(crate) enum StockEvent {
    /// With the keys' untagged IDs, in case they must be withdrawn unseen.
    Filled(Order, Vec<KeyId>, Pending<Served>),
    Refused(RequestId, Refusal),
    /// The pair's other orders have used the room that this one had, so it must be considered again.
    OverQuota(Order),
}

/// The state that all of a node's stocks have in common.
pub(crate) struct Common {
    pub ledger: Ledger,
    pub serials: Serials,
    pub lender: Lender,
    pub(super) seeker: Seeker,
    /// This node's own, and those that have moved.
    pub(super) blind: BlindSlaves,
    /// There is news of them, or of moves.
    pub(super) must_review_blind: bool,
    pub events: Vec<StockEvent>,
}

impl Common {
    /// The ID that the pair's next must come after, wherever the two have lived. `None` if a move or a
    /// revocation forbids any.
    pub fn last_id(&self, env: &Env, request: &IssueRequest) -> Option<KeyId> {
        let moves = &env.config.moves;
        if env.config.revocations.since(&request.master, &request.slave, request.revoked) {
            return None;
        }
        let mut floor = moves.floor((&request.master, env.me()), (&request.slave, request.slave_node))?;
        floor = floor.max(self.serials.rivals_ceiling);
        if moves.of(&request.slave).is_some() && !planted::has(Bug::LoanIgnoresMoves) {
            floor = floor.max(self.serials.floor_for_newcomer(request.slave_node, moves.count()));
        }
        Some(self.ledger.pairs.last_issued(request).max(KeyId::before(floor)))
    }

    pub fn fill(&mut self, env: &mut Env, order: Order, keys: Vec<ReadyKey>, bound: &Pending) {
        let ids = keys.iter().map(|key| key.id).collect();
        let served = self.ledger.issue(env, &order.request, keys, bound);
        self.events.push(StockEvent::Filled(order, ids, served));
    }

    pub fn refuse(&mut self, order: &Order, refusal: Refusal) {
        self.abandon(order);
        self.events.push(StockEvent::Refused(order.id, refusal));
    }

    pub fn return_over_quota(&mut self, order: Order) {
        self.abandon(&order);
        self.events.push(StockEvent::OverQuota(order));
    }

    fn abandon(&mut self, order: &Order) {
        if let Some(call) = order.request.call() {
            self.ledger.retries.abandon(call);
        }
    }
}

/// For the steps that may ship key.
pub(super) struct Context<'a> {
    pub env: &'a mut Env,
    pub carrier: &'a mut Carrier,
    pub common: &'a mut Common,
}
