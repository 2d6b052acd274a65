//! What the service layer asks of the stocks: keys for a master, and the same keys for its slave.

use super::ledger::{Arrival, Ending, HeldKey, Issued, ReadyKey, Replay, StoredKey, TagKey};
use super::{Order, Stocks};
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::wire::StockId;
use crate::{AuditEvent, CollectRequest, Denied, IssueRequest, KeyId, NodeId, Refusal, RetryToken, Served};

/// Whether a slave can have a key.
pub(crate) enum Finding {
    Ready,
    /// It may be here soon, or turn out to be finished.
    Unsure(Refusal),
    Denied(Denied),
}

/// For masters.
impl Stocks {
    pub fn replay(&self, token: RetryToken, count: u32) -> Replay {
        self.common.ledger.replay(token, count)
    }

    pub fn exceeds_quota(&self, env: &Env, request: &IssueRequest) -> bool {
        self.common.ledger.exceeds_quota(env, request)
    }

    /// Ends in a [`StockEvent`](super::StockEvent). If both applications are here, there must be serials for it.
    pub fn order(&mut self, env: &mut Env, order: Order) {
        let stock = order.request.stock_at(env.me());
        if stock.destination != stock.source {
            return self.table.activate(env, stock).order(env, &mut self.common, order);
        }
        let tag_key = TagKey::random(env);
        let make = |_| {
            let id = KeyId::new(self.common.serials.take(stock.destination), stock.source, stock.grade);
            let stored = StoredKey::new(env.random_secret(order.request.key_bytes as usize), &tag_key, false);
            ((id, stored), ReadyKey { id, single_path: false, paths: Vec::new(), bound_at: env.now })
        };
        let (stored, ready) = (0..order.request.count).map(make).unzip();
        let bound = self.common.ledger.bind(env, stock, stored, ());
        self.common.fill(env, order, ready, &bound);
    }

    pub fn finish(&mut self, env: &mut Env, stock: StockId, id: KeyId, ending: Ending) {
        self.common.ledger.finish(env, stock, id.untagged(), ending);
    }
}

/// For slaves.
impl Stocks {
    /// If the answer depends on the source, this opens a session with it.
    pub fn find(&mut self, env: &mut Env, request: &CollectRequest, id: KeyId) -> Finding {
        let Some(stock) = stock_of(id, env.me()) else { return Finding::Denied(Denied::NotFound) };
        let ledger = &self.common.ledger;
        let account = ledger.find_account(stock);
        let is_caught_up = stock.source == env.me() || account.is_some_and(|account| account.is_caught_up);
        let is_theirs = |key: &HeldKey| key.stored.tag_key.confirms(id, &request.master, &request.slave);
        let finding = match ledger.get(stock, id.untagged()) {
            Some(key) if key.stored.key.is_none() => Finding::Unsure(Refusal::CatchingUp),
            Some(key) if !is_theirs(key) && !planted::has(Bug::WrongPair) => {
                Finding::Denied(Denied::WrongPair)
            }
            Some(key) if key.delivering => Finding::Unsure(Refusal::Overloaded),
            Some(key) if key.arrival == Arrival::Loaded && env.disk_may_be_old && !is_caught_up => {
                Finding::Unsure(Refusal::CatchingUp)
            }
            Some(_) => Finding::Ready,
            // Its slave is at another node.
            None if stock.source == env.me() && ledger.has_from(stock.source, id.untagged()) => {
                Finding::Denied(Denied::WrongPair)
            }
            None => {
                let is_finished = account.is_some_and(|account| id.untagged() <= account.complete_to);
                let source_is_retired = env.config.topology.neighbours(stock.source).is_empty();
                match is_finished || source_is_retired || is_caught_up {
                    true => Finding::Denied(Denied::NotFound),
                    false => Finding::Unsure(Refusal::CatchingUp),
                }
            }
        };
        if matches!(finding, Finding::Unsure(_)) && !is_caught_up {
            self.table.activate(env, stock).connect(env);
        }
        finding
    }

    /// Every key must have just been found [`Ready`](Finding::Ready). Each stays in the ledger until
    /// [`on_collected`](Self::on_collected) or [`on_undelivered`](Self::on_undelivered).
    pub fn deliver(&mut self, env: &mut Env, request: &CollectRequest) -> Served {
        let mut served = Served::default();
        for &id in &request.ids {
            let held = self.held_for_slave(env, id).expect("the key was just found");
            let key = held.stored.key.clone().expect("the key was just found");
            held.delivering = true;
            served.single_path |= held.stored.single_path;
            served.possible_repeat |= held.in_doubt;
            let to = Issued { id, master: request.master.clone(), slave: request.slave.clone(), retry: None };
            to.audit(env, AuditEvent::Delivered, &key, Vec::new());
            served.keys.push((id, key));
        }
        served
    }

    pub fn on_undelivered(&mut self, env: &Env, id: KeyId) {
        if let Some(held) = self.held_for_slave(env, id) {
            (held.delivering, held.in_doubt) = (false, true);
        }
    }

    pub fn on_collected(&mut self, env: &mut Env, id: KeyId) {
        if let Some(stock) = stock_of(id, env.me()) {
            self.finish(env, stock, id, Ending::Collected);
        }
    }

    fn held_for_slave(&mut self, env: &Env, id: KeyId) -> Option<&mut HeldKey> {
        self.common.ledger.get_mut(stock_of(id, env.me())?, id.untagged())
    }
}

/// The stock from which this node would hold the key, if any node could have issued its ID.
fn stock_of(id: KeyId, me: NodeId) -> Option<StockId> {
    id.origin().map(|(source, grade)| StockId { source, destination: me, grade })
}
