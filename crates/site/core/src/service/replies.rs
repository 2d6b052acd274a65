//! Sends keys once their audit entries are durable here and at the second member, which has confirmed that this run still leads.
//!
//! The two go on side by side. Each reply waits for the next of both, so a pair's leave in order.

use super::call::{Backing, Caller, Reply, Stage, Step};
use crate::env::{Env, STARVED_SLACK};
use crate::facts::Fate;
use crate::planted::{self, Bug};
use crate::stock::{Order, Stocks};
use crate::{KeyId, Micros, Progress, Served, WaitingFor};

impl Backing {
    /// For keys that have just been issued.
    pub fn of(env: &mut Env, order: Order) -> Self {
        match order.request.rests_on_facts(env.me()) {
            true => Self::Stored(env.journal.facts.draw_ticket()),
            false if env.tenure.lacks_second() && !planted::has(Bug::SkipCheck) => {
                Self::Destination(order.into())
            }
            false if env.tenure.is_alone() => Self::None,
            false => Self::confirmed(env, order.into()),
        }
    }

    fn confirmed(env: &Env, order: Box<Order>) -> Self {
        Self::Confirmed { order, since: env.now, after: env.journal.facts.last_ticket() }
    }
}

/// A call that waits for the second member.
pub(super) fn for_second(env: &Env) -> WaitingFor {
    if env.tenure.lacks_second() { WaitingFor::Witnesses } else { WaitingFor::Commit }
}

/// Whether the record of who got these keys would outlive this disk. A node that is alone copies it afterwards.
pub(super) fn are_entries_copied(env: &mut Env, ids: impl IntoIterator<Item = KeyId>) -> bool {
    env.tenure.is_alone() || env.journal.copies.let_reply_go(ids)
}

impl Reply {
    pub fn look(
        mut self,
        env: &mut Env,
        stocks: &mut Stocks,
        deadline: Micros,
        is_behind: impl FnOnce() -> bool,
    ) -> Step {
        if let (Caller::Master(Backing::Destination(order)), false) = (&self.to, env.tenure.is_alone()) {
            stocks.common.ledger.tell_deeds_of(env, self.ids.iter().copied());
            self.to = Caller::Master(Backing::confirmed(env, order.clone()));
        }
        let is_backed = match &mut self.to {
            Caller::Master(Backing::Destination(order))
                if !stocks.are_owners_stored(env, order.request.stock_at(env.me()), &self.ids) =>
            {
                return Step::Wait(WaitingFor::Answer, Stage::Reply(self));
            }
            Caller::UncheckedSlave(made_at) => {
                match stocks.may_be_delivered_by_copy(env, &self.ids, *made_at) {
                    None if !env.reached(deadline) || env.tenure.is_fenced() => false,
                    verdict => {
                        self.to = Caller::Slave { is_repeat: verdict.unwrap_or(true) };
                        true
                    }
                }
            }
            Caller::Slave { .. } | Caller::Master(Backing::None | Backing::Destination(_)) => true,
            Caller::Master(Backing::Confirmed { since, after, .. }) => {
                let is_next = env.tenure.is_alone() || env.tenure.fate(&env.journal, *after) != Fate::Awaited;
                env.tenure.confirm_since(*since) && is_next
            }
            Caller::Master(Backing::Stored(ticket)) => {
                if env.tenure.fate(&env.journal, *ticket) == Fate::Lost {
                    *ticket = stocks.tell_facts_again(env, self.ids.iter().copied());
                }
                env.tenure.fate(&env.journal, *ticket) == Fate::Stored
                    && env.journal.tokens.are_stored(self.ids.iter().copied())
            }
        };
        let is_deposited =
            !matches!(self.to, Caller::Master(Backing::Stored(_))) || stocks.are_deposited(env, &self.ids);
        // An earlier try may have done all the rest.
        let is_confirmed = matches!(self.to, Caller::Master(Backing::None | Backing::Destination(_)))
            || self.watched.as_ref().is_none_or(|order| env.tenure.confirm_since(order.arrived));
        let is_backed = is_backed && is_confirmed;
        // Most looks find the second member still awaited, and each entry is a few cache misses away.
        let round = (!env.tenure.is_alone()).then(|| env.journal.copies.round());
        let has_asked = std::mem::replace(&mut self.asked_in, round) == round;
        let are_copied = (is_backed || !has_asked) && are_entries_copied(env, self.ids.iter().copied());
        if !(is_backed && are_copied || planted::has(Bug::ReplyUnconfirmed)) {
            return self.wait_for_second(env, stocks);
        }
        // A bind can be undone until it is durable here too, so the look that sends the keys must check it.
        if let Some(order) = &self.unbound {
            match stocks.are_bound(order.request.stock_at(env.me()), &self.ids) {
                Some(true) => {}
                Some(false) => return Step::Wait(WaitingFor::Answer, Stage::Reply(self)),
                None => {
                    stocks.on_replied(env, &self.ids, Progress::Unsent);
                    return Step::GoOn(Stage::Issue(Order::clone(order), None));
                }
            }
        }
        if env.journal.is_done(&self.served) && (!is_deposited || is_behind()) {
            return Step::Wait(WaitingFor::Answer, Stage::Reply(self));
        }
        let mut served = match env.journal.release(self.served) {
            Ok(served) => served,
            Err(served) => return Step::Wait(WaitingFor::Commit, Stage::Reply(Self { served, ..self })),
        };
        if let Caller::Slave { is_repeat } = self.to {
            served = served.map(|it| Served { possible_repeat: it.possible_repeat || is_repeat, ..it });
        } else {
            env.counters.keys_issued += served.keys.len() as u64;
            env.counters.single_path_keys += if served.single_path { served.keys.len() as u64 } else { 0 };
        }
        Step::Answer(Ok(served))
    }

    /// If there is none any more, a call that its destination can answer for starts again.
    fn wait_for_second(self, env: &mut Env, stocks: &mut Stocks) -> Step {
        match self.to {
            Caller::Master(Backing::Confirmed { order, .. }) if env.tenure.is_alone() => {
                stocks.on_replied(env, &self.ids, Progress::Unsent);
                Step::GoOn(Stage::Issue(*order, None))
            }
            _ => Step::Wait(for_second(env), Stage::Reply(self)),
        }
    }

    /// A slave's key is spent already, so a machine that is short of CPU answers it late rather than refuse it.
    pub fn may_be_late(&self, env: &Env) -> bool {
        !matches!(self.to, Caller::Master(_)) && env.slack >= STARVED_SLACK && !env.journal.has_hung(env.now)
    }
}

impl Stage {
    /// The call ends with no keys, so whatever it has stored of having them is undone.
    pub fn withdraw(&self, env: &mut Env, stocks: &mut Stocks) {
        match self {
            Self::Issue(order, _) => stocks.common.ledger.on_retry_refused(env, &order.request),
            Self::Collect(..) => {}
            Self::Reply(Reply { ids, .. }) => {
                stocks.on_replied(env, ids, Progress::Unsent);
                stocks.common.ledger.on_refused_unseen(env, ids);
            }
        }
    }
}
