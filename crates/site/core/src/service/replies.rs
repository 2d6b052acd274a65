//! Sends keys once their audit entries are durable. Each waits for the next commit, so a pair's leave in order.

use super::call::{Caller, Reply, Stage, Step};
use crate::env::{Env, STARVED_SLACK};
use crate::stock::Stocks;
use crate::{Micros, Progress, WaitingFor};

impl Reply {
    pub fn look(mut self, env: &mut Env, stocks: &mut Stocks, deadline: Micros) -> Step {
        if let Caller::UncheckedSlave(made_at) = self.to {
            match stocks.may_be_delivered_by_copy(env, &self.ids, made_at) {
                None if env.now < deadline => return Step::Wait(WaitingFor::Answer, Stage::Reply(self)),
                verdict => self.to = Caller::Slave { is_repeat: verdict.unwrap_or(true) },
            }
        }
        let mut served = match env.journal.release(self.served) {
            Ok(served) => served,
            Err(served) => return Step::Wait(WaitingFor::Commit, Stage::Reply(Self { served, ..self })),
        };
        if let Caller::Slave { is_repeat } = self.to {
            served.possible_repeat |= is_repeat;
        } else {
            env.counters.keys_issued += served.keys.len() as u64;
            env.counters.single_path_keys += if served.single_path { served.keys.len() as u64 } else { 0 };
        }
        Step::Answer(Ok(served))
    }

    /// A slave's key is spent already, so a machine that is short of CPU answers it late rather than refuse it.
    pub fn may_be_late(&self, env: &Env) -> bool {
        !matches!(self.to, Caller::Master) && env.slack >= STARVED_SLACK && !env.journal.has_hung(env.now)
    }

    pub fn withdraw(&self, env: &mut Env, stocks: &mut Stocks) {
        stocks.on_replied(env, &self.ids, Progress::Unsent);
        stocks.common.ledger.on_refused_unseen(env, &self.ids);
    }
}
