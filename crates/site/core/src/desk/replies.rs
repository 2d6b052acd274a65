//! Gives bound keys to pairs, and keeps each pair's IDs increasing in the order of its replies.

use std::collections::{BTreeMap, VecDeque};

use super::Asking;
use crate::env::Env;
use crate::journal::Fence;
use crate::ledger::{Ending, Ledger, UNISSUED_LIFETIME};
use crate::planted::{self, Bug};
use crate::{AppName, IssueRequest, KeyId, Micros, Output, Path, Refusal, Served};

/// A key that is bound at both nodes and belongs to no pair yet.
pub(crate) struct Slot {
    pub id: KeyId,
    pub single_path: bool,
    pub paths: Vec<Path>,
    pub bound_at: Micros,
}

impl Slot {
    /// The destination would not keep it for a whole lifetime if it were issued now.
    pub fn is_stale(&self, now: Micros) -> bool {
        now >= self.bound_at + UNISSUED_LIFETIME
    }
}

#[derive(Clone, Copy, Default)]
struct Latest {
    slot: KeyId,
    /// The pair's last reply waits for this, so its next one must too.
    held_for: Fence,
    at: Micros,
}

#[derive(Default)]
pub(crate) struct Replies {
    latest: BTreeMap<(AppName, AppName), Latest>,
    held: VecDeque<(Fence, Asking, Served)>,
}

impl Replies {
    /// The pair's next key must have a higher slot than this.
    pub fn last_slot(&self, request: &IssueRequest) -> KeyId {
        self.latest_for(request).slot
    }

    /// Whether none of the pair's replies still depends on a write.
    pub fn is_settled(&self, env: &Env, request: &IssueRequest) -> bool {
        env.journal.is_durable(self.latest_for(request).held_for)
    }

    fn latest_for(&self, request: &IssueRequest) -> Latest {
        self.latest.get(&(request.master.clone(), request.slave.clone())).copied().unwrap_or_default()
    }

    /// Replies with these keys once `bound`, the write that bound them, is durable.
    pub fn issue(
        &mut self,
        env: &mut Env,
        ledger: &mut Ledger,
        asking: Asking,
        slots: Vec<Slot>,
        bound: Fence,
    ) {
        let IssueRequest { master, slave, retry, .. } = &asking.request;
        let latest = self.latest.entry((master.clone(), slave.clone())).or_default();
        let mut served = Served::default();
        for slot in slots {
            assert!(slot.id > latest.slot, "a pair's IDs increase");
            latest.slot = slot.id;
            served.single_path |= slot.single_path;
            served.keys.push(ledger.issue(env, &asking.request, slot.id, slot.paths));
        }
        if planted::has(Bug::RepeatId) && latest.slot.serial().is_multiple_of(16) {
            served.keys[0].0 = KeyId::new(0, env.me(), asking.request.grade);
        }
        latest.at = env.now;
        latest.held_for = if retry.is_some() { env.journal.fence() } else { latest.held_for.max(bound) };
        match env.journal.is_durable(latest.held_for) {
            true => send(env, &asking, served),
            false => {
                env.wake_at(asking.deadline);
                self.held.push_back((latest.held_for, asking, served));
            }
        }
    }

    /// Must run after a sync and before any further [`issue`](Self::issue).
    pub fn advance(&mut self, env: &mut Env, ledger: &mut Ledger) {
        for (fence, asking, served) in std::mem::take(&mut self.held) {
            if env.journal.is_durable(fence) {
                send(env, &asking, served);
            } else if env.reached(asking.deadline) {
                // Only a retry could ever learn these IDs, and until they end they fill the quota.
                if asking.request.retry.is_none() {
                    let stock = asking.request.stock_at(env.me());
                    for (id, _) in &served.keys {
                        ledger.finish(env, stock, id.slot(), Ending::Expired);
                    }
                }
                env.refuse(asking.id, Refusal::Overloaded);
            } else {
                self.held.push_back((fence, asking, served));
            }
        }
    }

    /// Forgets pairs whose last key is older than any slot that is left.
    pub fn expire(&mut self, now: Micros) {
        self.latest.retain(|_, latest| now < latest.at + 2 * UNISSUED_LIFETIME);
    }
}

fn send(env: &mut Env, asking: &Asking, served: Served) {
    env.counters.keys_issued += served.keys.len() as u64;
    env.counters.single_path_keys += if served.single_path { served.keys.len() as u64 } else { 0 };
    env.out.push(Output::Reply(asking.id, Ok(served)));
}
