//! Decides what a retry gets of an earlier run's keys within the node that have no shares.
//!
//! Their second copy is the partner's, and one disk does not show whether a commit reached the other. So a call with a
//! token takes two. The first stores the keys with a memo, and they are issued only once it has ended on both disks.
//!
//! | This disk has | So                            | A retry gets                                            |
//! |---------------|-------------------------------|---------------------------------------------------------|
//! | Issued keys   | Both disks had them           | Those                                                   |
//! | Only the memo | It may have the only copy     | Those if the partner is in step, and otherwise new ones |
//!
//! A call whose partner fails under it starts again, and the partner's disk may never hear of that. So in either case
//! the later keys that keepers name come first.

use crate::env::Env;
use crate::journal::Pending;
use crate::stock::ledger::key::Call;
use crate::stock::ledger::{HeldKey, Ledger, State};
use crate::wire::{Memo, StockId};
use crate::{IssueRequest, KeyId};

impl Ledger {
    /// Whether a new key within the node would need them.
    pub fn needs_shares(env: &Env) -> bool {
        env.tenure.may_be_left_alone() && !env.config.topology.neighbours(env.me()).is_empty()
    }

    /// The first commit, for keys that have just been bound.
    pub fn store_own_memos(&mut self, env: &mut Env, stock: StockId, ids: &[KeyId], call: Call) -> Pending {
        for &id in ids {
            self.keep_memo(stock, id, Memo { id, call: Some(call), shares: 0, mask: None });
            self.store_alone(env, stock, id);
        }
        env.journal.once_durable(())
    }

    /// Unties the call from issued keys that it must not get. Returns whether that cannot be told yet.
    pub fn review_issued(&mut self, env: &mut Env, request: &IssueRequest) -> bool {
        let Some(call) = request.call() else { return false };
        let Some((stock, ids @ [.., last])) = self.retries.keys_of(call) else { return false };
        if !ids.iter().all(|id| self.is_loaded_without_shares(stock, id.untagged())) {
            return false;
        }
        if self.recalled(env, request).is_some_and(|(_, later)| later[0] > last.untagged()) {
            self.untie(env, call);
            return false;
        }
        self.on_servable(env, request);
        self.awaits_memos_of(env, request)
    }

    /// The same for keys that have only their memo. They are left to expire, not erased.
    pub fn review_unissued(&mut self, env: &mut Env, request: &IssueRequest) -> bool {
        let Some(call) = request.call() else { return false };
        while let Some((stock, mut ids)) = self.recalled(env, request) {
            let last = ids.last().copied();
            ids.retain(|id| self.is_loaded_without_shares(stock, *id));
            if ids.is_empty() {
                break;
            }
            if ids.last().copied() == last {
                self.on_servable(env, request);
                // An old disk may have missed the second commit and the reply.
                let may_be_issued = ids.iter().any(|id| env.tenure.may_have_lost_serial(id.serial()));
                if self.awaits_memos_of(env, request) || Self::needs_shares(env) && may_be_issued {
                    return true;
                }
                if !Self::needs_shares(env) {
                    break;
                }
            }
            for id in ids {
                self.memos.forget_call(stock, call, id);
                self.get_mut(stock, id).into_iter().for_each(|held| held.stored.memo = None);
                self.store_alone(env, stock, id);
            }
        }
        false
    }

    /// A key that a slave has asked for is left out, since its master has had it.
    fn is_loaded_without_shares(&self, stock: StockId, untagged: KeyId) -> bool {
        let is_waiting = |held: &HeldKey| held.state == State::Loaded && !held.stored.may_be_delivered();
        stock.source == stock.destination
            && self.get(stock, untagged).is_some_and(is_waiting)
            && self.shares_of(untagged).is_empty()
    }
}
