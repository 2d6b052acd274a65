//! Finds out which nodes keep [memos](super) that this one may have forgotten.
//!
//! Any node that has ever been a neighbour may keep a share, and any home of a slave its master's token. A session
//! would tell, but takes link key and, if it is shielded, two paths. So they are asked without one.

use std::collections::BTreeMap;

use crate::env::{Env, UNISSUED_LIFETIME};
use crate::journal::Pending;
use crate::stock::ledger::Ledger;
use crate::stock::ledger::retries::call_stocks;
use crate::wire::{Kept, Packet, StockId, WitnessMessage};
use crate::{Grade, IssueRequest, MILLISECOND, Micros, NodeId, SECOND};

const ASK_AGAIN_AFTER: Micros = 30 * MILLISECOND;
/// A node that has memos, and no session to tell them in, may yet let their keys expire.
const YES_LASTS: Micros = SECOND;
/// After a lost disk, a node that has been silent for this long holds up no call of which nothing is known.
const PATIENCE: Micros = SECOND;
/// It is still asked, since it may be back before the retry is.
const ASK_SILENT_EVERY: Micros = 200 * MILLISECOND;
/// An answer has the tokens of each stock's newest memos, and a session the rest. This keeps it within a message's limit.
const MAX_TOKENS: usize = 1 << 15;

/// Only the grades that have any memo.
type Answer = BTreeMap<Grade, Kept>;

#[derive(Default)]
struct Poll {
    /// The nonce of the open question, and when it was first put.
    question: Option<(u64, Micros)>,
    last_asked: Option<Micros>,
    /// When the last question to be answered was put.
    answered: Option<Micros>,
    /// With the tokens of the first answer, which has those of every earlier run.
    kept: Answer,
    /// Until then a call with a token may be waiting for its first answer. Each slave's home has its own wait.
    awaited_until: BTreeMap<NodeId, Micros>,
}

#[derive(Default)]
pub(super) struct Census {
    polls: BTreeMap<NodeId, Poll>,
    /// This node's own answers, with their nonces. A machine that has been replaced can finish no commit.
    answers: BTreeMap<NodeId, (u64, Pending<Answer>)>,
}

impl Poll {
    fn ask(&mut self, env: &mut Env, node: NodeId, spacing: Micros) {
        if self.last_asked.is_none_or(|at| env.now >= at + spacing) {
            let (nonce, _) = *self.question.get_or_insert_with(|| (env.random(), env.now));
            self.last_asked = Some(env.now);
            env.probed.insert(node);
            let wants_tokens = self.answered.is_none();
            env.send(node, &Packet::Witness(WitnessMessage::AskKept { nonce, wants_tokens }));
        }
    }

    fn ask_about(&mut self, env: &mut Env, stock: StockId) {
        let spacing = if self.kept.contains_key(&stock.grade) { YES_LASTS } else { ASK_AGAIN_AFTER };
        self.ask(env, stock.destination, spacing);
    }

    fn may_keep_share(&self, grade: Grade) -> bool {
        self.answered.is_none() || self.kept.get(&grade).is_some_and(|kept| kept.has_shares)
    }
}

impl Ledger {
    pub fn forget_lost_disk(env: &mut Env) {
        let lasts = env.config.limits.key_lifetime_s.saturating_mul(SECOND).saturating_add(UNISSUED_LIFETIME);
        env.tenure.forget_lost_history(&mut env.journal, env.now, lasts);
    }

    /// The stocks in which any run of this node may have left shares of that grade.
    pub fn possible_keepers(env: &Env, grade: Grade) -> Vec<StockId> {
        let nodes = env.config.topology.ever_linked_to(env.me()).into_iter();
        nodes.map(|destination| StockId { source: env.me(), destination, grade }).collect()
    }

    /// Whether the stock's other end has said so, to a question that was put no earlier than `since`. If not, it is asked.
    pub fn keeps_no_share(&mut self, env: &mut Env, stock: StockId, since: Micros) -> bool {
        let poll = self.memos.census.polls.entry(stock.destination).or_default();
        let is_known = poll.answered >= Some(since) && !poll.may_keep_share(stock.grade);
        if !is_known {
            poll.ask_about(env, stock);
        }
        is_known
    }

    /// Whether some node may keep a share from an earlier run that this one has yet to hear of. It is asked.
    pub fn has_unheard_keepers(&mut self, env: &mut Env, grade: Grade) -> bool {
        let mut stocks = Self::possible_keepers(env, grade);
        stocks.retain(|stock| !self.is_caught_up(*stock) && !self.keeps_no_share(env, *stock, 0));
        !stocks.is_empty()
    }

    /// Whether a call with a token that this node has no record of should wait for other nodes. They are asked.
    pub fn awaits_memos_of(&mut self, env: &mut Env, request: &IssueRequest) -> bool {
        let (keeping, is_cut_off) = (self.may_keep_call(env, request), self.is_cut_off(env, request));
        for stock in self.unheard_holders(env, request) {
            let poll = self.memos.census.polls.entry(stock.destination).or_default();
            if is_cut_off || keeping.contains(&stock) {
                poll.ask_about(env, stock);
            } else if poll.answered.is_none() {
                poll.ask(env, stock.destination, ASK_SILENT_EVERY);
            }
        }
        is_cut_off && env.tenure.may_have_lost_calls() || self.is_held_up(env, request)
    }

    /// The call could have keys now. Silence says nothing before that, so the wait for other nodes begins here.
    pub fn on_servable(&mut self, env: &Env, request: &IssueRequest) {
        if request.retry.is_none() || self.is_cut_off(env, request) {
            return;
        }
        for stock in self.unheard_holders(env, request) {
            let poll = self.memos.census.polls.entry(stock.destination).or_default();
            poll.awaited_until.entry(request.slave_node).or_insert(env.now + PATIENCE);
        }
    }

    /// Whether such a call must not have new keys yet, although it could.
    pub fn is_held_up(&self, env: &Env, request: &IssueRequest) -> bool {
        let Some(call) = request.call() else { return false };
        let silent = self.unheard_holders(env, request).into_iter();
        let mut silent = silent
            .map(|stock| self.memos.census.polls.get(&stock.destination))
            .filter(|poll| poll.is_none_or(|poll| poll.answered.is_none()));
        let recalled = self.recalled(env, request);
        let is_known =
            recalled.is_some() || self.retries.keys_of(call).is_some_and(|(_, ids)| !ids.is_empty());
        // Another node knows more of the call than this disk does, whatever the witnesses say of it.
        let is_forgotten = recalled.is_some_and(|(stock, ids)| {
            stock.destination != env.me() || ids.iter().any(|id| !self.shares_of(*id).is_empty())
        });
        // Any silent node may have a known retry's last attempt, so no timer ends its wait.
        let is_awaited = |poll: Option<&Poll>| {
            is_known || poll.and_then(|it| it.awaited_until.get(&request.slave_node)) > Some(&env.now)
        };
        !self.may_keep_call(env, request).is_empty()
            || (is_forgotten || env.tenure.may_have_lost_calls()) && silent.any(is_awaited)
    }

    /// Whether the call is within this node, and this run has heard from no neighbour that could keep its shares.
    fn is_cut_off(&self, env: &Env, request: &IssueRequest) -> bool {
        let is_silent = |destination: NodeId| {
            !self.is_caught_up(StockId { destination, ..request.stock_at(env.me()) })
                && self.memos.census.polls.get(&destination).is_none_or(|poll| poll.answered.is_none())
        };
        let neighbours = env.config.topology.neighbours(env.me());
        request.slave_node == env.me()
            && !env.tenure.has_standby()
            && !neighbours.is_empty()
            && neighbours.iter().all(|(node, _)| is_silent(*node))
    }

    /// The stocks that may have this call's memos, apart from the one that it would get new keys from.
    fn unheard_holders(&self, env: &Env, request: &IssueRequest) -> Vec<StockId> {
        let present = request.stock_at(env.me());
        let holders = call_stocks(env, request).into_iter().flat_map(|stock| match stock.destination {
            home if home == env.me() => Self::possible_keepers(env, stock.grade),
            home => Vec::from_iter((stock != present && !env.is_retired(home)).then_some(stock)),
        });
        holders.filter(|stock| !self.is_caught_up(*stock)).collect()
    }

    /// If another node has named this call, the stocks by which its keys may still come.
    fn may_keep_call(&self, env: &Env, request: &IssueRequest) -> Vec<StockId> {
        let Some(call) = request.call() else { return Vec::new() };
        let (mut holders, shared_in) = (self.unheard_holders(env, request), self.memos.grade_of_shares(call));
        holders.retain(|stock| {
            let poll = self.memos.census.polls.get(&stock.destination);
            let kept = poll.and_then(|poll| poll.kept.get(&stock.grade));
            let may_have_other_share =
                shared_in == Some(stock.grade) && poll.is_none_or(|poll| poll.may_keep_share(stock.grade));
            kept.is_some_and(|kept| kept.tokens.contains(&call.0)) || may_have_other_share
        });
        holders
    }

    pub fn on_asked_what_is_kept(&mut self, env: &mut Env, source: NodeId, nonce: u64, wants_tokens: bool) {
        if self.memos.census.answers.get(&source).is_some_and(|(waiting, _)| *waiting == nonce) {
            return;
        }
        let mut answer = Answer::new();
        for grade in Grade::all() {
            let account = self.find_account(StockId { source, destination: env.me(), grade });
            let keys = account.into_iter().flat_map(|account| account.entries.values().rev());
            for memo in keys.filter_map(|held| held.stored.memo) {
                let kept = answer.entry(grade).or_default();
                kept.has_shares |= memo.shares > 0;
                let call = memo.call.filter(|_| wants_tokens && kept.tokens.len() < MAX_TOKENS);
                kept.tokens.extend(call.map(|(token, _)| token));
            }
        }
        self.memos.census.answers.insert(source, (nonce, env.journal.once_durable(answer)));
    }

    pub fn advance_census(&mut self, env: &mut Env) {
        let Census { polls, answers, .. } = &mut self.memos.census;
        // A question may have been lost, and the next call may not come before the wait is over.
        for (node, poll) in polls.iter_mut().filter(|(_, poll)| poll.answered.is_none()) {
            if poll.awaited_until.values().any(|until| env.now < *until) {
                poll.ask(env, *node, ASK_AGAIN_AFTER);
            } else if !poll.awaited_until.is_empty()
                && env.tenure.may_have_lost_calls()
                && !env.is_retired(*node)
            {
                poll.ask(env, *node, ASK_SILENT_EVERY);
            }
        }
        for (to, (nonce, pending)) in std::mem::take(answers) {
            match env.journal.release(pending) {
                Ok(kept) => env.send(to, &Packet::Witness(WitnessMessage::Kept { nonce, kept })),
                Err(pending) => _ = answers.insert(to, (nonce, pending)),
            }
        }
    }

    /// If this answers the open question, returns the stocks in which a session would bring something back.
    pub fn on_kept(&mut self, env: &Env, from: NodeId, nonce: u64, mut answer: Answer) -> Vec<StockId> {
        let stock = |grade: &Grade| StockId { source: env.me(), destination: from, grade: *grade };
        let unheard = Vec::from_iter(answer.keys().map(stock).filter(|stock| !self.is_caught_up(*stock)));
        let Some(poll) = self.memos.census.polls.get_mut(&from) else { return Vec::new() };
        let Some((_, asked_at)) = poll.question.take_if(|(own, _)| *own == nonce) else { return Vec::new() };
        for (grade, kept) in &mut answer {
            kept.tokens.extend(poll.kept.remove(grade).into_iter().flat_map(|earlier| earlier.tokens));
            // Once it has caught up, the ledger has the earlier runs' calls, and these may be this run's.
            if !unheard.contains(&stock(grade)) {
                kept.tokens.clear();
            }
        }
        (poll.answered, poll.kept) = (Some(asked_at), answer);
        unheard
    }
}
