//! Ships key ahead of need, so that requests find it in stock.

use super::supply::Supply;
use crate::env::Env;
use crate::policy::{MAX_LOT, Size};
use crate::stock::context::Context;
use crate::stock::shared::Shared;
use crate::stock::supply::shipping::Purpose;
use crate::{MILLISECOND, Micros, Priority, SECOND};

/// Large lots that left together would hold up requests at every node on their way.
const AFTER_LARGE_LOT: Micros = 10 * MILLISECOND;
/// Requests come in bursts, and shipments that the first ones set off would hold up the rest. So a stock
/// that can wait lets this long pass, and then ships at its next request or tick.
const LET_BURST_PASS: Micros = 50 * MILLISECOND;
/// It can wait if it holds this many seconds of its demand.
const CAN_WAIT_S: f64 = 0.5;
const RETRY_AFTER: Micros = 200 * MILLISECOND;
const STOCKING_EVERY: Micros = 20 * SECOND;

impl Supply {
    /// Whether a top-up is due with no request to prompt it.
    pub fn is_top_up_due(&self, now: Micros, announced_bytes: u64) -> bool {
        now >= self.next_top_up
            && (self.put_off_at_level.is_some()
                || self.lacks_next_key
                || self.demand.lacks_hinted(now, announced_bytes))
    }

    /// `bound_bytes` are those of the usual sizes, and `announced_bytes` those of the size that `status` counts.
    pub fn top_up(&mut self, cx: &mut Context, shared: &mut Shared, bound_bytes: u32, announced_bytes: u32) {
        let now = cx.env.now;
        if now < self.next_top_up || !shared.shipping.has_room(now) {
            return;
        }
        // A call with a token cannot be issued early, so on a slow disk a first request must show that more will come.
        if self.demand.is_young(now)
            && self.demand.per_second(now) > 0.0
            && super::may_issue_early(cx.env, shared)
            && !self.demand.is_predictable(now)
        {
            self.demand.hint(now, 0, true);
        }
        let unbound = self.lots.bytes() + shared.shipping.bytes_for(&Purpose::Working);
        let (held, announced) = (bound_bytes + unbound, announced_bytes + unbound);
        let put_off = self.put_off_at_level.take();
        let low_water = self.demand.low_water(cx.env.config.limits.tuning, now).max(put_off.unwrap_or(0));
        let lacking = low_water.saturating_sub(held);
        if put_off.is_none() && self.should_put_off(now, held, announced, lacking) {
            (self.put_off_at_level, self.next_top_up) = (Some(low_water), now + LET_BURST_PASS);
            return;
        }
        let tuning = cx.env.config.limits.tuning;
        let next_call = self.demand.for_next_call(tuning, now);
        self.lacks_next_key = shared.id.grade.priority == Priority::Normal && held < next_call;
        let next_key = self
            .lacks_next_key
            .then(|| (Purpose::Working, self.demand.for_next_key(tuning, now, next_call - held)));
        let Some((purpose, size)) = next_key.or_else(|| self.wish(cx.env, shared, announced, lacking)) else {
            return;
        };
        if let Ok(route) = self.route(cx, shared, size, None)
            && !self.second_path.holds_up_top_up(now)
            && (route.second.is_some() || purpose == Purpose::Working)
            && route.seconds_held >= size.rich_s as f32
        {
            if route.bytes > MAX_LOT / 4 {
                // Lots must still leave faster than they are used, or every request waits for one.
                let lasts = f64::from(route.bytes) / self.demand.per_second(now) * SECOND as f64;
                self.next_top_up = now + AFTER_LARGE_LOT.min((lasts / 2.0) as Micros);
            }
            if self.lacks_next_key {
                self.next_top_up = now + SECOND;
            }
            self.ship(cx, shared, route, purpose, 0);
        } else if lacking > 0 {
            self.next_top_up = now + RETRY_AFTER;
            self.draw_on_reserve(cx.env, shared, lacking);
        } else {
            self.next_top_up = now + SECOND;
        }
    }

    fn should_put_off(&self, now: Micros, held: u32, announced: u32, lacking: u32) -> bool {
        let has_wish =
            lacking > 0 || self.demand.lacks_hinted(now, announced.into()) || now >= self.next_stocking;
        let rate = self.demand.per_second(now);
        has_wish && rate > 0.0 && f64::from(held) >= CAN_WAIT_S * rate
    }

    /// The shipment that is most worth making. The reserve is looked at only now and then.
    fn wish(
        &mut self,
        env: &mut Env,
        shared: &Shared,
        announced: u32,
        lacking: u32,
    ) -> Option<(Purpose, Size)> {
        let (tuning, now) = (env.config.limits.tuning, env.now);
        if lacking > 0 {
            Some((Purpose::Working, self.demand.for_top_up(tuning, now, env.random() as u32)))
        } else if self.demand.lacks_hinted(now, announced.into()) {
            Some((Purpose::Working, self.demand.for_hints(tuning, now, announced, || env.random() as u32)))
        } else if now >= self.next_stocking {
            self.next_stocking = now + STOCKING_EVERY / 2 + env.random() % STOCKING_EVERY;
            let held = shared.pool.reserve_bytes() + u64::from(shared.shipping.bytes_for(&Purpose::Reserve));
            Some((Purpose::Reserve, self.demand.for_reserve(tuning, now, held)?))
        } else {
            None
        }
    }
}
