//! `enc_keys`: checks retries, quota and rate, and then orders the keys from the stocks.

use super::call::{Stage, Step};
use super::caps::Caps;
use super::overdue::Overdue;
use super::queues::Queues;
use super::replies::{are_entries_copied, for_second};
use crate::env::Env;
use crate::facts::{Fate, Ticket};
use crate::journal::{Pending, Stored};
use crate::planted::Bug;
use crate::stock::{Order, Quota, Replay, Stocks};
use crate::{Denied, Refusal, WaitingFor};

enum Obstacle {
    Passing(WaitingFor),
    Lasting(Refusal),
}

pub(super) fn look(
    env: &mut Env,
    stocks: &mut Stocks,
    caps: &mut Caps,
    (queues, overdue): (&mut Queues, &mut Overdue),
    mut order: Order,
    begun: Option<(Pending, Ticket)>,
) -> Step {
    order.request.refuse_single_path |= env.blind.must_spare_slave(&order.request);
    let request = &order.request;
    // The master has moved on while its call waited, and its new home may have answered the same token.
    if env.config.moves.home(&request.master).is_some_and(|home| home != env.me()) {
        return Step::refuse(Refusal::CatchingUp);
    }
    // The machine that admitted the caller has yet to hear of it.
    if env.config.revocations.since(&request.master, &request.slave, request.revoked) {
        return Step::refuse(Refusal::CatchingUp);
    }
    if begun.is_none()
        && !env.tenure.lacks_second()
        && let Some(stage) = overdue.resume(env, stocks, &order)
    {
        return Step::GoOn(stage);
    }
    let (answer, stored, after) = match stocks.replay(env, request) {
        Replay::New => return order_new_keys(env, stocks, caps, queues, order),
        Replay::Wait(what) => return Step::Wait(what, Stage::Issue(order, None)),
        Replay::Same(served, stored, after) => (Ok(served), stored, after),
        Replay::Gone => (Err(Denied::NotFound), None, Ticket::default()),
    };
    let begun =
        begun.filter(|(_, ticket)| *ticket > after && env.tenure.fate(&env.journal, *ticket) != Fate::Lost);
    let is_begun = begun.is_some();
    let ids = || answer.iter().flat_map(|served| &served.keys).map(|(id, _)| *id);
    let (commit, ticket) =
        begun.unwrap_or_else(|| (env.journal.once_at_members(()), stocks.tell_facts_again(env, ids())));
    let commit = stored.iter().fold(commit, Pending::and);
    // An earlier try may have drawn the ticket.
    let is_confirmed = !is_begun || env.tenure.confirm_since(order.arrived);
    let is_backed = are_entries_copied(env, ids())
        && env.tenure.fate(&env.journal, ticket) == Fate::Stored
        && is_confirmed;
    let stored = env
        .journal
        .release(commit.hold(()))
        .ok()
        .filter(|_| is_backed && env.journal.tokens.are_stored(ids()));
    let Some(stored) = stored.or(Stored::if_planted([Bug::ReplyUnconfirmed, Bug::RetryWithoutCommit])) else {
        return Step::Wait(for_second(env), Stage::Issue(order, Some((commit, ticket))));
    };
    stocks.common.ledger.on_seen(request);
    Step::Answer(answer.map(|served| stored.vouch_for(served)))
}

fn order_new_keys(
    env: &mut Env,
    stocks: &mut Stocks,
    caps: &mut Caps,
    queues: &mut Queues,
    mut order: Order,
) -> Step {
    match admit(env, stocks, caps, queues, &mut order) {
        Err(Obstacle::Passing(what)) => Step::Wait(what, Stage::Issue(order, None)),
        Err(Obstacle::Lasting(refusal)) => Step::refuse(refusal),
        Ok(()) => {
            stocks.order(env, order);
            Step::Ordered
        }
    }
}

fn admit(
    env: &mut Env,
    stocks: &mut Stocks,
    caps: &mut Caps,
    queues: &mut Queues,
    order: &mut Order,
) -> Result<(), Obstacle> {
    use Obstacle::*;
    let unless = |is_hopeless, what: WaitingFor| {
        Err(if is_hopeless { Lasting(what.refusal()) } else { Passing(what) })
    };
    let request = &order.request;
    let is_within_node = request.slave_node == env.me();
    if env.journal.is_stalled(env.now) {
        return unless(env.journal.has_hung(env.now), WaitingFor::Disk);
    }
    if request.retry.is_some() && stocks.common.ledger.pairs.is_paused(env, request) {
        return Err(Lasting(Refusal::Overloaded));
    }
    let floor = env.config.moves.floor((&request.master, env.me()), (&request.slave, request.slave_node));
    if stocks.common.serials.is_leased_below(floor.ok_or(Lasting(Refusal::CatchingUp))?) {
        return Err(Passing(WaitingFor::Witnesses));
    }
    if env.tenure.may_have_been_recovered() {
        return unless(true, WaitingFor::Witnesses);
    }
    match stocks.check_quota(env, order) {
        Quota::HasRoom => {}
        Quota::Recounting => return Err(Passing(WaitingFor::Answer)),
        Quota::Unanswered => return Err(Lasting(Refusal::PeerUnreachable)),
        // It may be the same call, made at both machines, whose client would take this refusal for the answer.
        Quota::Full if queues.is_filling_quota(request) => return Err(Passing(WaitingFor::Answer)),
        Quota::Full => return Err(Lasting(Refusal::Quota)),
    }
    if is_within_node && !stocks.common.serials.has(request.count) {
        return unless(stocks.common.serials.is_lease_overdue(env.now), WaitingFor::Witnesses);
    }
    if (request.rests_on_facts(env.me()) || env.tenure.is_fenced()) && env.tenure.lacks_second() {
        return unless(!env.tenure.may_grant(), WaitingFor::Witnesses);
    }
    if !queues.is_confirmed(env, order) {
        stocks.open(env, request);
        return Err(Passing(for_second(env)));
    }
    if let Some(round_trip) = env.tenure.full_line(env.now)
        && !queues.batches.admit(env, request)
    {
        return unless(env.now + 2 * round_trip > order.deadline, WaitingFor::Commit);
    }
    if !std::mem::replace(&mut order.is_charged, true) && !caps.admit(env, request) {
        return Err(Lasting(Refusal::RateLimit));
    }
    Ok(())
}
