//! The stocks' [chores](crate::chores). Each step takes one part of each kind, so that no kind starves another.

use super::Stocks;
use super::ledger::ForHome;
use crate::chores::STEP_SPACING;
use crate::env::Env;
use crate::wire::{ForwardingMessage, StockId};

impl Stocks {
    /// Takes a step if one is due. Call it before the stocks run, since they send its parts.
    pub(super) fn do_chores(&mut self, env: &mut Env) {
        self.common.ledger.commit_in_parts(env);
        self.common.ledger.scan(env);
        for stock in self.common.ledger.take_stocks_with_word_of_expiry() {
            self.table.activate(env, stock);
        }
        if !self.has_chores(env) {
            return;
        }
        if env.chores.begin_step(env.now) {
            env.journal.facts.begin_part();
            self.sweep(env);
            self.name_strays(env);
            self.tell_withdrawals(env);
            self.tell_visits(env);
            env.journal.facts.end_part();
        }
        if self.has_chores(env) {
            env.wake_at(env.now + STEP_SPACING);
        }
    }

    fn has_chores(&self, env: &mut Env) -> bool {
        let ledger = &self.common.ledger;
        ledger.is_sweep_due(env)
            || ledger.has_strays_to_see_to()
            || env.journal.facts.has_postponed()
            || self.next_to_withdraw(env).is_some()
            || self.next_behind_on_visits(env).is_some()
    }

    fn sweep(&mut self, env: &mut Env) {
        for stock in self.common.ledger.sweep(env) {
            if stock.peer_of(env.me()).is_some() {
                self.table.activate(env, stock).shared.channel.end_part();
            }
        }
    }

    fn name_strays(&mut self, env: &mut Env) {
        for (stock, word) in self.common.ledger.take_strays(env) {
            if stock.destination == env.me() {
                self.common.ledger.on_strays(env, stock, word);
                continue;
            }
            let shared = &mut self.table.activate(env, stock).shared;
            if !shared.channel.takes_parts(env) {
                shared.channel.probe(env);
                self.common.ledger.strays.on_unsent(stock, &word.strays);
                continue;
            }
            let ForHome { strays, partings } = word;
            if !strays.is_empty() {
                shared.send(ForwardingMessage::Strays(strays));
            }
            partings.into_iter().for_each(|parting| shared.send(ForwardingMessage::ReadOn(parting)));
            shared.channel.end_part();
        }
    }

    /// The other end must know of a key to store that it is withdrawn.
    fn next_to_withdraw(&self, env: &Env) -> Option<StockId> {
        self.common.ledger.withdrawals.stocks_with_unsent().find(|stock| {
            let end = self.table.get(*stock);
            end.is_some_and(|end| end.ledger_sync.is_in_step() && end.shared.channel.takes_parts(env))
        })
    }

    fn tell_withdrawals(&mut self, env: &mut Env) {
        let Some(stock) = self.next_to_withdraw(env) else { return };
        let shared = &mut self.table.activate(env, stock).shared;
        shared.send(ForwardingMessage::Withdraw(self.common.ledger.withdrawals.take_part(stock)));
        shared.channel.end_part();
    }

    fn next_behind_on_visits(&self, env: &Env) -> Option<StockId> {
        let takes_parts =
            |stock: &StockId| self.table.get(*stock).is_some_and(|it| it.shared.channel.takes_parts(env));
        self.common.seeker.visits.stocks_behind().find(takes_parts)
    }

    /// Strays are finished no faster than their holders hear of it.
    fn tell_visits(&mut self, env: &mut Env) {
        match self.next_behind_on_visits(env) {
            Some(stock) => {
                let shared = &mut self.table.activate(env, stock).shared;
                self.common.seeker.visits.tell_part(env, shared)
            }
            None => self.common.seeker.finish_strays(env, &mut self.common.ledger),
        }
    }
}
