//! Sends masters their keys once any write that they depend on is durable, each pair's in order.

use std::collections::BTreeMap;

use crate::env::Env;
use crate::journal::Pending;
use crate::stock::{Order, Stocks};
use crate::{AppName, IssueRequest, KeyId, Output, Progress, Refusal, Served};

struct Held {
    order: Order,
    ids: Vec<KeyId>,
    served: Pending<Served>,
}

#[derive(Default)]
pub(super) struct Replies {
    held: Vec<Held>,
    /// The write that a pair's last reply waits for. Its next one must too.
    unsynced: BTreeMap<(AppName, AppName), Pending>,
}

impl Replies {
    pub fn send(&mut self, env: &mut Env, order: Order, ids: Vec<KeyId>, mut served: Pending<Served>) {
        if let Some(earlier) = self.unsynced.get(&pair(&order.request)) {
            served = served.and(earlier);
        }
        match env.journal.release(served) {
            Ok(served) => reply(env, &order, served),
            Err(served) => {
                env.wake_at(order.deadline);
                self.unsynced.insert(pair(&order.request), served.hold(()));
                self.held.push(Held { order, ids, served });
            }
        }
    }

    /// Must run after a sync and before any further [`send`](Self::send).
    pub fn advance(&mut self, env: &mut Env, stocks: &mut Stocks) {
        self.unsynced.retain(|_, write| !env.journal.is_done(write));
        for Held { order, ids, served } in std::mem::take(&mut self.held) {
            match env.journal.release(served) {
                Ok(served) => reply(env, &order, served),
                Err(served) if !env.reached(order.deadline) => self.held.push(Held { order, ids, served }),
                Err(_) => {
                    stocks.common.ledger.on_replied(env, &ids, Progress::Unsent);
                    env.refuse(order.id, Refusal::Overloaded);
                }
            }
        }
    }
}

fn pair(request: &IssueRequest) -> (AppName, AppName) {
    (request.master.clone(), request.slave.clone())
}

fn reply(env: &mut Env, order: &Order, served: Served) {
    env.counters.keys_issued += served.keys.len() as u64;
    env.counters.single_path_keys += if served.single_path { served.keys.len() as u64 } else { 0 };
    env.out.push(Output::Reply(order.id, Ok(served)));
}
