//! What the service layer asks of the stocks: keys for a master, and the same keys for its slave.

use std::collections::BTreeSet;

use super::ledger::{Ending, HeldKey, ReadyKey, Replay, StoredKey, TagKey};
use super::{Order, Stocks};
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::wire::StockId;
use crate::{AppName, CollectRequest, Denied, FullQuota, KeyId, Progress, Refusal, RetryToken, Served};

/// Whether a slave can have a key.
pub(crate) enum Finding {
    Ready,
    /// The slave has been sent it, and there is no evidence yet that it read that reply.
    Unconfirmed,
    /// It may be here soon, or turn out to be finished.
    Unsure(Refusal),
    Denied(Denied),
}

pub(crate) enum Quota {
    HasRoom,
    /// The slave's node is being asked which keys have been collected.
    Recounting,
    Full,
}

/// For masters.
impl Stocks {
    pub fn replay(&self, env: &Env, token: RetryToken, count: u32) -> Replay {
        self.common.ledger.replay(env, token, count)
    }

    /// Reports of collected keys come late, so a pair is refused only on a count made since it asked.
    pub fn check_quota(&mut self, env: &mut Env, order: &Order) -> Quota {
        let (pairs, stock) = (&mut self.common.ledger.pairs, order.request.stock_at(env.me()));
        if !pairs.exceeds_quota(env, &order.request) {
            Quota::HasRoom
        } else if stock.destination != stock.source
            && self.table.activate(env, stock).recount(env.now, order.arrived())
        {
            Quota::Recounting
        } else {
            pairs.on_refused(env, &order.request);
            Quota::Full
        }
    }

    pub fn full_quotas(&self) -> Vec<FullQuota> {
        self.common.ledger.pairs.full_quotas().collect()
    }

    pub fn owed_applications(&self) -> BTreeSet<AppName> {
        self.common.ledger.pairs.owed().cloned().collect()
    }

    pub fn withdraw(&mut self, env: &mut Env, application: &str) {
        self.common.ledger.withdraw(env, application);
    }

    /// Ends in a [`StockEvent`](super::StockEvent). If both applications are here, there must be serials for it.
    pub fn order(&mut self, env: &mut Env, order: Order) {
        let stock = order.request.stock_at(env.me());
        if stock.destination != stock.source {
            if let Some(token) = order.request.retry {
                self.common.ledger.retries.begin(stock, token);
            }
            return self.table.activate(env, stock).order(env, &mut self.common, order);
        }
        let tag_key = TagKey::random(env);
        let make = |_| {
            let id = KeyId::new(self.common.serials.take(stock.destination), stock.source, stock.grade);
            let stored = StoredKey::new(env.random_secret(order.request.key_bytes as usize), &tag_key, false);
            ((id, stored), ReadyKey { id, single_path: false, bound_at: env.now })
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
        let Some(stock) = StockId::holding(id, env.me()) else { return Finding::Denied(Denied::NotFound) };
        let ledger = &self.common.ledger;
        let account = ledger.find_account(stock);
        let is_caught_up = ledger.is_caught_up(stock);
        let is_theirs = |key: &HeldKey| key.stored.tag_key.confirms(id, &request.master, &request.slave);
        let finding = match ledger.get(stock, id.untagged()) {
            Some(key) if key.stored.key.is_none() => Finding::Unsure(Refusal::CatchingUp),
            Some(key) if !is_theirs(key) && !planted::has(Bug::WrongPair) => {
                Finding::Denied(Denied::WrongPair)
            }
            Some(key) if key.handover.is_read && !key.handover.is_retried_by(request) => {
                Finding::Denied(Denied::NotFound)
            }
            Some(key) if key.handover.is_sending => Finding::Unsure(Refusal::Overloaded),
            Some(_) if ledger.may_be_stale(env, stock, id.untagged()) => Finding::Unsure(Refusal::CatchingUp),
            Some(key) if key.handover.was_written && !key.handover.is_retried_by(request) => {
                Finding::Unconfirmed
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

    /// Every key must have just been found [`Ready`](Finding::Ready) or [`Unconfirmed`](Finding::Unconfirmed).
    pub fn hand_over(&mut self, env: &mut Env, request: &CollectRequest) -> Served {
        self.common.ledger.hand_over(env, request)
    }

    pub fn on_replied(&mut self, env: &mut Env, ids: &[KeyId], progress: Progress) {
        for &id in ids {
            if let Some(stock) = StockId::holding(id, env.me()) {
                self.common.ledger.on_progress(env, stock, id.untagged(), progress);
            }
        }
    }

    /// The reply to this request that release 0.1.0 had stored, if any.
    pub fn replay_delivered(&self, env: &Env, request: &CollectRequest) -> Option<Served> {
        let Replay::Same(mut served) = self.replay(env, request.retry?, request.ids.len() as u32) else {
            return None;
        };
        served.keys.sort_by_key(|(id, _)| request.ids.iter().position(|asked| asked == id));
        let is_as_asked = served.keys.iter().map(|(id, _)| id).eq(&request.ids);
        is_as_asked.then_some(Served { possible_repeat: true, ..served })
    }
}
