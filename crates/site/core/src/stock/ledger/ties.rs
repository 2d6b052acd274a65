//! Puts a key's new token or pads in the [order of commits](crate::commit_order).

use super::key::Ties;
use super::{HeldKey, Ledger};
use crate::commit_order::{Level, Step};
use crate::env::Env;
use crate::facts::Fate;
use crate::journal::Record;
use crate::wire::Place;

impl HeldKey {
    /// Call as the key is stored, and before its deed is told.
    pub(super) fn order_ties(&mut self, env: &mut Env, place: Place) {
        let (ties, (stock, untagged)) = (Ties::of(&self.stored), place);
        let before = std::mem::replace(&mut self.last_ties, ties);
        if before != ties && stock.source == env.me() {
            let is_wrapped = stock.destination == env.me();
            let level = env.awaits(Step::Record, is_wrapped).site;
            env.journal.withhold(Record::Deed(stock, untagged), level);
            let is_new = ties.has_token() && !before.has_token();
            env.journal.tokens.awaits_standby |=
                is_new && env.awaits(Step::StoreToken, is_wrapped).site > Level::Nothing;
            if is_new && env.withholds_token(is_wrapped) {
                let ticket = env.journal.facts.draw_ticket();
                env.journal.tokens.withhold(place, ticket, env.journal.tokens.position);
            }
        }
    }

    pub(super) fn put_record(&mut self, env: &mut Env, (stock, untagged): Place) {
        let issued = self.stored.issued.as_mut().filter(|_| env.journal.tokens.is_withheld(untagged));
        let token = issued.and_then(|issued| issued.retry.take());
        env.journal.put(Record::Key(stock, untagged), &self.stored);
        self.stored.issued.iter_mut().for_each(|issued| issued.retry = issued.retry.or(token));
    }
}

impl Env {
    pub fn withholds_token(&self, is_wrapped: bool) -> bool {
        self.awaits(Step::StoreToken, is_wrapped).recorder > Level::Nothing
    }
}

impl Ledger {
    /// Call before each commit. Stores the tokens whose deeds the recorder has received.
    pub fn store_tokens(&mut self, env: &mut Env) {
        while let Some(ticket) = env.journal.tokens.oldest_ticket()
            && let fate = env.tenure.receipt(&env.journal, ticket)
            && fate != Fate::Awaited
            && let Some((place @ (stock, untagged), since)) = env.journal.tokens.take_oldest()
        {
            if fate == Fate::Lost {
                self.tell_deed(env, stock, untagged);
                let ticket = env.journal.facts.draw_ticket();
                env.journal.tokens.withhold(place, ticket, since);
            } else {
                env.journal.release_token(untagged);
                // The recorder has this very deed.
                let facts = std::mem::take(&mut env.journal.facts);
                self.store_alone(env, stock, untagged);
                env.journal.facts = facts;
            }
        }
    }
}
