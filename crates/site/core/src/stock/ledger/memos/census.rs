//! Finds out which nodes keep [memos](super) that this one may have forgotten.
//!
//! Any node that has ever been a neighbour may keep a share, and any former home of a slave its master's token. A session
//! would tell, but takes link key and, if it is shielded, two paths. So they are asked without one.

use std::collections::{BTreeMap, BTreeSet};

use crate::env::Env;
use crate::journal::Pending;
use crate::stock::ledger::Ledger;
use crate::stock::ledger::retries::call_stocks;
use crate::wire::{Kept, Packet, StockId, WitnessMessage};
use crate::{Grade, IssueRequest, MILLISECOND, Micros, RetryToken, SECOND};

const ASK_AGAIN_AFTER: Micros = 30 * MILLISECOND;
/// A node that has memos, and no session to tell them in, may yet let their keys expire.
const YES_LASTS: Micros = SECOND;
/// After a lost disk, a node that has been silent for this long holds up no call that no other has named.
const PATIENCE: Micros = SECOND;
/// An answer has the tokens of the newest memos, and a session the rest. This keeps it within a message's limit.
const MAX_TOKENS: usize = 1 << 17;

#[derive(Default)]
struct Poll {
    /// The nonce of the open question, and when it was first put.
    question: Option<(u64, Micros)>,
    next_ask: Micros,
    /// When the last question to be answered was put, and whether the node kept any share.
    answer: Option<(Micros, bool)>,
    /// Of earlier runs' calls.
    tokens: BTreeSet<RetryToken>,
    /// When a call with a token first wanted an answer, or last found this node cut off.
    wanted_at: Option<Micros>,
}

#[derive(Default)]
pub(super) struct Census {
    polls: BTreeMap<StockId, Poll>,
    /// This node's own answers that it keeps no share, with their nonces. A machine that has been replaced can finish no commit.
    denials: BTreeMap<StockId, (u64, Pending<Kept>)>,
}

/// The stocks that may have this call's memos, apart from the one that it would get new keys from.
fn possible_holders(env: &Env, request: &IssueRequest) -> Vec<StockId> {
    let holders = call_stocks(env, request).into_iter().flat_map(|stock| match stock.destination {
        home if home == env.me() => Ledger::possible_keepers(env, stock.grade),
        home => Vec::from_iter((home != request.slave_node && !env.is_retired(home)).then_some(stock)),
    });
    holders.collect()
}

fn answer(env: &mut Env, stock: StockId, nonce: u64, kept: Kept) {
    env.send(stock.source, &Packet::Witness(WitnessMessage::Kept { nonce, grade: stock.grade, kept }));
}

impl Poll {
    fn ask(&mut self, env: &mut Env, StockId { destination, grade, .. }: StockId) {
        if env.now >= self.next_ask {
            let (nonce, _) = *self.question.get_or_insert_with(|| (env.random(), env.now));
            self.next_ask = env.now + ASK_AGAIN_AFTER;
            env.probed.insert(destination);
            env.send(destination, &Packet::Witness(WitnessMessage::AskKept { nonce, grade }));
        }
    }

    fn is_awaited(&self, now: Micros) -> bool {
        self.answer.is_none() && self.wanted_at.is_some_and(|at| now < at + PATIENCE)
    }
}

impl Ledger {
    /// The stocks in which any run of this node may have left shares of that grade.
    pub fn possible_keepers(env: &Env, grade: Grade) -> Vec<StockId> {
        let nodes = env.config.topology.ever_linked_to(env.me()).into_iter();
        nodes.map(|destination| StockId { source: env.me(), destination, grade }).collect()
    }

    /// Whether the stock's other end has said so, to a question that was put no earlier than `since`. If not, it is asked.
    pub fn keeps_no_share(&mut self, env: &mut Env, stock: StockId, since: Micros) -> bool {
        let poll = self.memos.census.polls.entry(stock).or_default();
        let is_known = poll.answer.is_some_and(|(asked_at, keeps_any)| !keeps_any && asked_at >= since);
        if !is_known {
            poll.ask(env, stock);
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
        let (mut holders, keeping) = (possible_holders(env, request), self.may_keep_call(env, request));
        let has_spoken = |stock: &StockId| {
            self.is_caught_up(*stock)
                || self.memos.census.polls.get(stock).is_some_and(|it| it.answer.is_some())
        };
        // Such a call could get no new keys either.
        let is_cut_off = request.slave_node == env.me()
            && env.is_alone
            && !env.config.topology.neighbours(env.me()).is_empty()
            && !holders.iter().any(has_spoken);
        holders.retain(|stock| !self.is_caught_up(*stock));
        let mut is_awaited = false;
        for stock in holders {
            let poll = self.memos.census.polls.entry(stock).or_default();
            if is_cut_off || poll.wanted_at.is_none() {
                poll.wanted_at = Some(env.now);
            }
            is_awaited |= poll.is_awaited(env.now);
            if poll.is_awaited(env.now) || keeping.contains(&stock) {
                poll.ask(env, stock);
            }
        }
        !keeping.is_empty() || is_awaited && env.disk_may_be_old
    }

    /// If another node has named this call, the stocks by which its keys may still come.
    pub fn may_keep_call(&self, env: &Env, request: &IssueRequest) -> Vec<StockId> {
        let Some(call) = request.call() else { return Vec::new() };
        let mut holders = possible_holders(env, request);
        holders.retain(|stock| {
            let poll = self.memos.census.polls.get(stock);
            let names_call = poll.is_some_and(|poll| poll.tokens.contains(&call.0));
            let may_keep_share = poll.and_then(|poll| poll.answer).is_none_or(|(_, keeps_any)| keeps_any);
            !self.is_caught_up(*stock) && (names_call || may_keep_share && self.memos.has_share_for(call))
        });
        holders
    }

    /// At the stock's destination.
    pub fn on_asked_what_is_kept(&mut self, env: &mut Env, stock: StockId, nonce: u64) {
        if self.memos.census.denials.get(&stock).is_some_and(|(waiting, _)| *waiting == nonce) {
            return;
        }
        let keys = self.find_account(stock).into_iter().flat_map(|account| account.entries.values().rev());
        let mut memos = keys.filter_map(|held| held.stored.memo);
        let tokens = memos.clone().filter_map(|memo| Some(memo.call?.0)).take(MAX_TOKENS).collect();
        let kept = Kept { has_shares: memos.any(|memo| memo.shares > 0), tokens };
        match kept.has_shares {
            true => answer(env, stock, nonce, kept),
            false => _ = self.memos.census.denials.insert(stock, (nonce, env.journal.once_durable(kept))),
        }
    }

    pub fn advance_census(&mut self, env: &mut Env) {
        // A question may have been lost, and the next call may not come before the wait is over.
        for (stock, poll) in &mut self.memos.census.polls {
            if poll.is_awaited(env.now) {
                poll.ask(env, *stock);
            }
        }
        for (stock, (nonce, pending)) in std::mem::take(&mut self.memos.census.denials) {
            match env.journal.release(pending) {
                Ok(kept) => answer(env, stock, nonce, kept),
                Err(pending) => _ = self.memos.census.denials.insert(stock, (nonce, pending)),
            }
        }
    }

    /// At the stock's source. Returns whether this answers the open question, and a session would bring something back.
    pub fn on_kept(&mut self, now: Micros, stock: StockId, nonce: u64, kept: Kept) -> bool {
        let is_caught_up = self.is_caught_up(stock);
        let Some(poll) = self.memos.census.polls.get_mut(&stock) else { return false };
        let Some((_, asked_at)) = poll.question.take_if(|(own, _)| *own == nonce) else { return false };
        let has_memos = kept.has_shares || !kept.tokens.is_empty();
        poll.answer = Some((asked_at, kept.has_shares));
        poll.next_ask = if has_memos { now + YES_LASTS } else { 0 };
        // From then on the ledger has the earlier runs' calls, and these may be this run's.
        poll.tokens = if is_caught_up { BTreeSet::new() } else { kept.tokens };
        has_memos
    }
}
