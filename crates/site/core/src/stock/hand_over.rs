//! What the service layer asks of the stocks: keys for a master, and the same keys for its slave.

use std::collections::BTreeSet;

use super::context::Common;
use super::ledger::{Ending, ReadyKey, Replay, StoredKey, TagKey};
use super::{Order, Stocks};
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::wire::{KeyClaim, StockId};
use crate::{
    AppName, CollectRequest, Denied, FullQuota, KeyId, Micros, Progress, Refusal, RetryToken, Served,
};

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
    /// If the answer depends on another node, this opens a session with it.
    pub fn find(&mut self, env: &mut Env, request: &CollectRequest, asked_at: Micros, id: KeyId) -> Finding {
        let Some(stock) = StockId::holding(id, env.me()) else { return Finding::Denied(Denied::NotFound) };
        let claim = KeyClaim { id, master: request.master.clone(), slave: request.slave.clone() };
        let Common { ledger, seeker, .. } = &mut self.common;
        let is_caught_up = ledger.is_caught_up(stock);
        let (finding, may_be_inbound) = match ledger.locate(env.me(), id.untagged()) {
            Some(place) => (self.examine(env, request, place, &claim), place == stock),
            None => {
                let has_moved_here =
                    env.config.moves.of(&request.slave).is_some_and(|history| history.home == env.me());
                let elsewhere = match has_moved_here {
                    true => seeker.seek(
                        env,
                        |env, to, ask| self.table.activate(env, to).tell(env, ask),
                        ledger,
                        claim,
                    ),
                    false => Denied::NotFound,
                };
                // A later key may have been bound with a second copy of this node, which only the source knows.
                let is_absent = stock.source == env.me()
                    || ledger.find_account(stock).is_some_and(|account| id.untagged() <= account.complete_to)
                    || env.is_retired(stock.source)
                    || is_caught_up && self.table.activate(env, stock).is_in_step_since(env, asked_at);
                match elsewhere {
                    Denied::NotFound if !is_absent => (Finding::Unsure(Refusal::CatchingUp), true),
                    Denied::Refused(refusal) => (Finding::Unsure(refusal), !is_absent),
                    denied => (Finding::Denied(denied), false),
                }
            }
        };
        if matches!(finding, Finding::Unsure(_)) && may_be_inbound && !is_caught_up {
            self.table.activate(env, stock).connect(env);
        }
        finding
    }

    /// For a key that the ledger has, in `place`.
    fn examine(&self, env: &Env, request: &CollectRequest, place: StockId, claim: &KeyClaim) -> Finding {
        let (ledger, untagged) = (&self.common.ledger, claim.id.untagged());
        let key = ledger.get(place, untagged).expect("the key was just located");
        let has_lived_at = |node| {
            let history = env.config.moves.of(&claim.slave);
            history.is_some_and(|history| history.former_homes().any(|home| home == node))
        };
        let is_for_slaves_home = place.destination == env.me() || has_lived_at(place.destination);
        let is_theirs = || match place.is_for_guests() {
            true => self.common.seeker.is_promised(claim),
            false => ledger.is_claimed_rightly(env, place, claim) || planted::has(Bug::WrongPair),
        };
        let is_retried = key.handover.is_retried_by(request);
        if !is_for_slaves_home && !place.is_for_guests() {
            Finding::Denied(Denied::WrongPair)
        } else if key.stored.key.is_none() {
            Finding::Unsure(Refusal::CatchingUp)
        } else if !is_theirs() {
            Finding::Denied(Denied::WrongPair)
        } else if key.handover.is_read && !is_retried {
            Finding::Denied(Denied::NotFound)
        } else if key.handover.is_sending {
            Finding::Unsure(Refusal::Overloaded)
        } else if ledger.may_be_stale(env, place, untagged) {
            Finding::Unsure(Refusal::CatchingUp)
        } else if key.handover.was_written && !is_retried {
            Finding::Unconfirmed
        } else {
            Finding::Ready
        }
    }

    /// Every key must have just been found [`Ready`](Finding::Ready) or [`Unconfirmed`](Finding::Unconfirmed).
    pub fn hand_over(&mut self, env: &mut Env, request: &CollectRequest) -> Served {
        self.common.ledger.hand_over(env, request)
    }

    pub fn on_replied(&mut self, env: &mut Env, ids: &[KeyId], progress: Progress) {
        for &id in ids {
            if let Some(stock) = self.common.ledger.locate(env.me(), id.untagged()) {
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
