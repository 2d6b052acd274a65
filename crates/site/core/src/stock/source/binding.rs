//! Turns stock into bound keys: for the requests that wait, and ahead of those to come.

use std::collections::{BTreeMap, BTreeSet};

use super::ready::ReadyKeys;
use super::second_path::patience_ends;
use super::supply::{Need, TRY_RELAY_AGAIN_AFTER};
use super::{BUSY_START, LONG_QUEUE, Source};
use crate::channel::Channel;
use crate::env::Env;
use crate::policy::DEFAULT_KEY_BYTES;
use crate::stock::context::Context;
use crate::stock::order::Order;
use crate::stock::shared::Shared;
use crate::stock::supply::shipping::is_settling;
use crate::{KeyId, MILLISECOND, Micros, Priority, Refusal, SECOND};

/// The most keys that are bound ahead, and the most in one message.
const MAX_AHEAD: u32 = 32_768;
const BATCH: u32 = 512;
pub(super) const MOST_BOUND: u32 = MAX_AHEAD - BATCH;
/// Follows a whole batch, so that requests are not held up at either node while a large lot is bound.
const PAUSE: Micros = 3 * MILLISECOND;
/// So many seconds of demand are renumbered at a time, for pairs that have overtaken the ready keys.
const RENUMBERED_S: f64 = 0.02;
/// Keeps sums of bytes far from overflowing.
const MAX_NEED_BYTES: u32 = 1 << 30;
/// With no path for key, a destination that spoke this recently is taken to be up.
const JUST_HEARD: Micros = 200 * MILLISECOND;
/// Otherwise it is asked, and gets this long to answer.
const ANSWER_WITHIN: Micros = 40 * MILLISECOND;
const ROUTE_AGAIN_AFTER: Micros = 2 * MILLISECOND;
/// A call can wait for round trips that take this long in all.
pub(super) const QUICK_FETCH: Micros = 130 * MILLISECOND;

impl Source {
    /// Binds keys for the waiting requests, orders what is lacking, and refuses those that
    /// nothing is coming for.
    pub(super) fn provide_for_waiting(&mut self, cx: &mut Context, shared: &mut Shared, is_in_step: bool) {
        if is_in_step && self.ready.bytes() > 0 {
            self.renumber_for_waiting(cx, shared);
        }
        let mut lacking = self.bind_for_waiting(cx, shared, is_in_step);
        let outcomes = self.order_lacking(cx, shared, &lacking, is_in_step);
        let only_one_path = self.supply.second_path.is_given_up(cx.env.now);
        if only_one_path || self.is_pressed(cx.env) {
            lacking = self.bind_for_waiting(cx, shared, is_in_step);
        }
        let mut expected = self.supply.expected(cx.env, shared);
        let mut place = 0;
        for (keys, outcome) in lacking.into_iter().zip(outcomes) {
            let (order, _) = &self.waiting[place];
            let bytes = keys * order.request.key_bytes;
            // Keys that were bound under a secret which the destination has lost are no use.
            let is_unprovided = bytes > expected || shared.lacks_secret(cx.env.now);
            let refusal = match outcome {
                _ if keys > 0 && only_one_path && order.request.refuse_single_path => Some(Refusal::Shortage),
                Err(_)
                    if is_settling(cx.env, &shared.channel)
                        || self.supply.awaited_link_at == Some(cx.env.now) =>
                {
                    cx.env.wake_at(cx.env.now + ROUTE_AGAIN_AFTER);
                    None
                }
                Err(_) if cx.env.now < shared.shipping.relay_settles_at => {
                    cx.env.wake_at(cx.env.now + TRY_RELAY_AGAIN_AFTER);
                    None
                }
                Err(Refusal::PeerUnreachable) if is_unprovided => {
                    explain_no_path(cx.env, &mut shared.channel, order.arrived)
                }
                Err(refusal) if is_unprovided => {
                    // A large call that is refused says nothing of what others can have.
                    if refusal == Refusal::Shortage && order.request.count == 1 {
                        self.ration.on_lack(cx.env.now);
                        self.ration.on_unserved();
                    }
                    Some(refusal)
                }
                _ => None,
            };
            match refusal {
                Some(refusal) => {
                    let tuning = cx.env.config.limits.tuning;
                    // No guaranteed call gives way to another.
                    if refusal == Refusal::Shortage
                        && shared.id.grade.priority != Priority::Guaranteed
                        && self.supply.demand.is_in_lasting_shortage(tuning, cx.env.now)
                    {
                        let between_bursts_s = cx.carrier.levels().longest_period() as f32 / SECOND as f32;
                        self.fairness.on_lasting_shortage(cx.env.now, tuning.light_s + between_bursts_s);
                    }
                    let waiting = self.waiting.remove(place).expect("it has just been looked at");
                    self.refuse(cx.env, cx.common, waiting, refusal)
                }
                None => {
                    expected = expected.saturating_sub(bytes);
                    place += 1;
                }
            }
        }
    }

    /// Whether a request has waited long enough for a second lane that has not come.
    pub(super) fn is_pressed(&self, env: &mut Env) -> bool {
        let Some(since) = self.one_path_since else { return false };
        let willing = self.waiting.iter().filter(|(order, _)| !order.request.refuse_single_path);
        willing.map(|(order, _)| patience_ends(order, since)).min().is_some_and(|at| env.reached(at))
    }

    /// Gets key on its way, first for modest pairs on their own claims and then for everyone on the
    /// stock's. Returns, for each waiting request, why none can come for it.
    fn order_lacking(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        lacking: &[u32],
        is_in_step: bool,
    ) -> Vec<Result<(), Refusal>> {
        let deadline = self.waiting.iter().map(|(order, _)| order.deadline).min();
        let (mut need, mut outcomes) = (Need { deadline, ..Need::default() }, Vec::new());
        for (place, ((order, rank), keys)) in self.waiting.iter().zip(lacking).enumerate() {
            need.bytes = (need.bytes + keys * order.request.key_bytes).min(MAX_NEED_BYTES);
            need.keys += keys;
            let ends_tier = self.waiting.get(place + 1).is_none_or(|(_, next)| next.tier() > rank.tier());
            if ends_tier && let modesty @ Some(_) = self.fairness.modesty(cx.env.now, *rank) {
                let need = Need { modesty, ..need };
                outcomes.resize(place + 1, self.supply.meet(cx, shared, need, is_in_step));
            }
        }
        if outcomes.len() < lacking.len() || lacking.is_empty() {
            outcomes.resize(lacking.len(), self.supply.meet(cx, shared, need, is_in_step));
        }
        outcomes
    }

    /// Lots are bound as soon as they arrive, shared between the usual sizes as their requests are.
    pub(super) fn provide_ahead(&mut self, cx: &mut Context, shared: &mut Shared) {
        let (now, demand) = (cx.env.now, &self.supply.demand);
        let window = |key_bytes: u32| {
            ((demand.per_second(now) * RENUMBERED_S) as u32 / key_bytes).clamp(BATCH / 4, BATCH)
        };
        self.ready.renumber_ahead(cx, shared, window);

        let sizes = demand.sizes.usual();
        let bound = |ready: &ReadyKeys| sizes.iter().map(|&(size, _)| size * ready.count(size)).sum::<u32>();
        if self.supply.lots.bytes() > 0 && demand.is_predictable(now) {
            // What `status` calls have earned must not be cut to a size that they do not count.
            if sizes.iter().any(|&(size, _)| size != DEFAULT_KEY_BYTES) {
                self.bind_ahead(
                    cx,
                    shared,
                    DEFAULT_KEY_BYTES,
                    demand.earned_by_hints(now) / DEFAULT_KEY_BYTES,
                );
            }
            let stock = f64::from(self.supply.lots.bytes() + bound(&self.ready));
            for &(key_bytes, share) in &sizes {
                self.bind_ahead(cx, shared, key_bytes, (share * stock) as u32 / key_bytes);
            }
        }
        // The stock is as low as the size that will run out first.
        let lasts =
            |&(size, share): &(u32, f64)| (f64::from(size * (self.ready.count(size) + 1)) / share) as u32;
        let bound_bytes = sizes.iter().map(lasts).fold(bound(&self.ready), u32::min);
        // A far stock's regulars have been seen to, so only its reserve is left.
        let [bound_bytes, announced_bytes] = match shared.is_far(now) {
            true => [MAX_NEED_BYTES; 2],
            false => [bound_bytes, self.announced_bytes()],
        };
        self.supply.top_up(cx, shared, bound_bytes, announced_bytes);
    }

    pub(super) fn can_bind_ahead(&self, cx: &Context) -> bool {
        self.bind_paused_until.is_none() && cx.common.serials.has(BATCH)
    }

    pub(super) fn bind_ahead(&mut self, cx: &mut Context, shared: &mut Shared, key_bytes: u32, target: u32) {
        let (now, count) = (cx.env.now, self.ready.count(key_bytes));
        if !self.can_bind_ahead(cx) || count > MOST_BOUND {
            return;
        }
        let mut single_path_room = match self.single_path_keys(key_bytes) {
            _ if !self.supply.second_path.is_given_up(now) => 0,
            Some((held, wanted)) => wanted.saturating_sub(held),
            None if now < self.picky_until => 0,
            None => BATCH,
        };
        let next = || {
            let key = self.supply.lots.cut(key_bytes, single_path_room > 0)?;
            single_path_room -= u32::from(key.single_path);
            Some(key)
        };
        let keys: Vec<_> =
            std::iter::from_fn(next).take(target.saturating_sub(count).min(BATCH) as usize).collect();
        if keys.len() == BATCH as usize {
            // Keys must still be bound faster than they are taken, or every request waits for a sync.
            let lasts = f64::from(BATCH * key_bytes) / self.supply.demand.per_second(now) * SECOND as f64;
            let until = now + PAUSE.min((lasts / 3.0) as Micros);
            self.bind_paused_until = Some(until);
            cx.env.wake_at(until);
        }
        if !keys.is_empty() {
            self.ready.bind(cx.env, cx.common, shared, key_bytes, keys);
        }
    }

    pub(super) fn renumber_carried(&mut self, cx: &mut Context, shared: &mut Shared) {
        // Half of a far stock's stay at hand meanwhile. An only key does not if a call cannot take it as it is.
        let is_far = shared.is_far(cx.env.now);
        let least = u32::from(can_wait_for_renumbering(shared) || !self.waiting.is_empty());
        let most = |ready: u32| if is_far { (ready / 2).clamp(least, BATCH) } else { BATCH };
        if self.bind_paused_until.is_none()
            && self.is_renumbering_due(cx.env, is_far)
            && (self.ready.renumber_carried(cx, shared, most)
                | self.ready.renumber_inherited(cx, shared, BATCH))
        {
            self.bind_paused_until = Some(cx.env.now + PAUSE);
            cx.env.wake_at(cx.env.now + PAUSE);
        }
    }

    /// A takeover at either end leaves a backlog of calls, and a second of keys to renumber. Only those that are about to
    /// be needed go ahead of that. Of the rest one batch is in flight at a time, so that no request waits behind them all
    /// on a slow line.
    fn is_renumbering_due(&mut self, env: &Env, is_far: bool) -> bool {
        let lead = BATCH + self.waiting.len() as u32;
        let fewest = self.ready.fewest_renumbered(lead).filter(|_| !is_far);
        let is_unasked = self.last_asked == 0 && env.now < env.started_at + BUSY_START;
        let is_needed = !is_unasked && fewest.is_some_and(|keys| keys < lead);
        self.has_put_off_renumbering =
            fewest.is_some() && !is_needed && (is_unasked || env.are_calls_queueing());
        is_needed || !self.has_put_off_renumbering && !self.ready.is_binding()
    }

    /// Makes the keys that waiting requests have overtaken fit for them again.
    fn renumber_for_waiting(&mut self, cx: &mut Context, shared: &mut Shared) {
        // Each message rewrites pages at both nodes, so the requests for one size share it.
        let mut by_size: BTreeMap<u32, (KeyId, u32)> = BTreeMap::new();
        for (order @ Order { request, .. }, _) in &self.waiting {
            let last = cx.common.last_id(cx.env, order).unwrap_or_default();
            if self.ready.is_overtaken(request.key_bytes, last) {
                let (latest, wanted) = by_size.entry(request.key_bytes).or_default();
                (*latest, *wanted) = (last.max(*latest), (*wanted + request.count).min(BATCH));
            }
        }
        for (key_bytes, (last, wanted)) in by_size {
            self.ready.renumber_past(cx, shared, key_bytes, last, wanted);
        }
    }

    /// Returns, for each waiting request, how many of its keys could not be bound.
    fn bind_for_waiting(&mut self, cx: &mut Context, shared: &mut Shared, is_in_step: bool) -> Vec<u32> {
        let only_one_path = self.supply.second_path.is_given_up(cx.env.now) || self.is_pressed(cx.env);
        let keeps_single_path = self.keeps_single_path(cx.env.now, shared);
        let mut unclaimed_by_size = BTreeMap::new();
        let mut sizes_kept = BTreeSet::new();
        // Each bind rewrites its page at both nodes. So in a long queue, like requests that follow each other share one.
        let shares_binds = self.waiting.len() >= LONG_QUEUE;
        let (mut gathered, mut last_kind) = (Vec::new(), (0, false));
        let mut bind = |ready: &mut ReadyKeys, cx: &mut Context, key_bytes, keys: Vec<_>| {
            if !keys.is_empty() {
                ready.bind(cx.env, cx.common, shared, key_bytes, keys);
            }
        };
        let provide = |(Order { request, .. }, rank): &(Order, _)| {
            // The first that must leave keys asks for those too.
            let kept = self.fairness.kept_from(cx.env.now, *rank, request.key_bytes);
            let is_first = kept > 0 && sizes_kept.insert(request.key_bytes);
            let count = request.count + if is_first { kept } else { 0 };
            let is_picky = request.refuse_single_path && keeps_single_path;
            let kind = (request.key_bytes, is_picky);
            if !shares_binds || kind != last_kind || gathered.len() as u32 + count > BATCH {
                bind(&mut self.ready, cx, last_kind.0, std::mem::take(&mut gathered));
            }
            last_kind = kind;
            let unclaimed = unclaimed_by_size.entry(kind).or_insert_with(|| match is_picky {
                true => self.ready.count(request.key_bytes) - self.ready.count_on_one_path(request.key_bytes),
                false => self.ready.count(request.key_bytes),
            });
            let lacking = count.saturating_sub(*unclaimed);
            *unclaimed = unclaimed.saturating_sub(count);
            let allow_single = only_one_path && !request.refuse_single_path;
            if lacking > 0
                && is_in_step
                && cx.common.serials.has(gathered.len() as u32 + lacking)
                && let Some(keys) = self.supply.lots.cut_batch(lacking, request.key_bytes, allow_single)
            {
                gathered.extend(keys);
                return 0;
            }
            if lacking > 0 && self.supply.lots.bytes() >= lacking * request.key_bytes {
                self.one_path_since.get_or_insert(cx.env.now);
            }
            lacking
        };
        let lacking = self.waiting.iter().map(provide).collect();
        bind(&mut self.ready, cx, last_kind.0, gathered);
        lacking
    }
}

/// Why a request that came at `arrived` must be refused, now that routing has found no path. A
/// destination that is up is short of key. Returns `None` while it is being asked if it is.
fn explain_no_path(env: &mut Env, channel: &mut Channel, arrived: Micros) -> Option<Refusal> {
    let has_spoken = channel.is_open() || channel.liveness.greeted.is_some();
    if channel.liveness.is_suspect(env.now) || channel.liveness.is_cut_off() {
        Some(Refusal::PeerUnreachable)
    } else if has_spoken && arrived < channel.liveness.last_sign() + JUST_HEARD {
        Some(Refusal::Shortage)
    } else {
        let due = channel.liveness.expect_answer(env.now, ANSWER_WITHIN);
        env.wake_at(due);
        channel.probe(env);
        None
    }
}

/// That takes a round trip, after one for the session.
pub(super) fn can_wait_for_renumbering(shared: &Shared) -> bool {
    2 * shared.round_trip() <= QUICK_FETCH
}
