//! Ships key ahead of need, so that requests find it in stock.

use super::supply::{LARGEST_MINIMUM, Supply, Urgency};
use crate::env::Env;
use crate::policy::demand::{MAX_HINTED_BYTES, MAX_LOT, Size};
use crate::stock::context::Context;
use crate::stock::shared::Shared;
use crate::stock::shipping::Purpose;
use crate::{MILLISECOND, Micros, SECOND};

/// Large lots that left together would hold up requests at every node on their way.
const AFTER_LARGE_LOT: Micros = 10 * MILLISECOND;
const RETRY_AFTER: Micros = 200 * MILLISECOND;
const STOCKING_EVERY: Micros = 20 * SECOND;
const SMALLEST_RESERVE_LOT: u32 = 64;
/// Key is shipped on a mere hint, or for the reserve, only while every link on its path holds this
/// many seconds of its rate.
const FIRST_HINT_SECONDS: u32 = 4;
const MORE_HINT_SECONDS: u32 = 10;
const RESERVE_RICH_SECONDS: u32 = 30;
/// Every expected pair gets one key before any gets more. Then each gets a number in this range,
/// so that stocks which start together run low at different times.
const HINTED_KEYS: std::ops::Range<u32> = 4..20;

/// A shipment that would be worth making, if every link on its path holds `rich_seconds` of key.
struct Wish {
    purpose: Purpose,
    size: Size,
    rich_seconds: u32,
}

impl Supply {
    /// Whether a top-up on the strength of `status` calls alone is due.
    pub fn has_hint(&self, now: Micros, bound_bytes: u64) -> bool {
        now >= self.next_top_up && bound_bytes < u64::from(HINTED_KEYS.start * self.demand.hinted_bytes(now))
    }

    pub fn top_up(&mut self, cx: &mut Context, shared: &mut Shared, bound_bytes: u32) {
        let now = cx.env.now;
        if now < self.next_top_up || !shared.shipping.has_room(now) {
            return;
        }
        let held = bound_bytes + self.lots.bytes() + shared.shipping.bytes_for(&Purpose::Working);
        let lacking = self.demand.low_water(now).saturating_sub(held);
        let wish = match lacking {
            0 => self.for_hints(cx.env, held).or_else(|| self.for_reserve(cx.env, shared)),
            _ => Some(self.for_demand(cx.env)),
        };
        let Some(Wish { purpose, size, rich_seconds }) = wish else { return };
        if let Ok(route) = self.route(cx, shared, size, Urgency::Ahead)
            && !self.second_path.holds_up_top_up(now)
            && (route.second.is_some() || purpose == Purpose::Working)
            && route.seconds_held >= rich_seconds
        {
            if route.bytes > MAX_LOT / 4 {
                // Lots must still leave faster than they are used, or every request waits for one.
                let lasts = f64::from(route.bytes) / self.demand.per_second(now) * SECOND as f64;
                self.next_top_up = now + AFTER_LARGE_LOT.min((lasts / 2.0) as Micros);
            }
            self.ship(cx, shared, route, purpose, 0);
        } else if lacking > 0 {
            self.next_top_up = now + RETRY_AFTER;
            self.draw_on_reserve(cx.env, shared, lacking);
        } else {
            self.next_top_up = now + SECOND;
        }
    }

    fn for_demand(&self, env: &mut Env) -> Wish {
        let Size { least, most } = self.demand.lot(env.now);
        // Stocks that start together must not go on shipping in step.
        let spread = env.random() as u32 % (most / 2 + 1);
        Wish { purpose: Purpose::Working, size: Size { least, most: most - spread }, rich_seconds: 0 }
    }

    fn for_hints(&self, env: &mut Env, held: u32) -> Option<Wish> {
        let hinted = self.demand.hinted_bytes(env.now);
        let (bytes, rich_seconds) = if held < hinted {
            (hinted - held, FIRST_HINT_SECONDS)
        } else if held < HINTED_KEYS.start * hinted {
            let keys = HINTED_KEYS.start + env.random() as u32 % HINTED_KEYS.len() as u32;
            let largest = if hinted > MAX_HINTED_BYTES { MAX_LOT } else { 2 * LARGEST_MINIMUM };
            ((keys * hinted - held).min(largest), MORE_HINT_SECONDS)
        } else {
            return None;
        };
        Some(Wish { purpose: Purpose::Working, size: Size::exactly(bytes), rich_seconds })
    }

    /// Now and then, fills a reserve that is under half full.
    fn for_reserve(&mut self, env: &mut Env, shared: &Shared) -> Option<Wish> {
        if env.now < self.next_stocking {
            return None;
        }
        self.next_stocking = env.now + STOCKING_EVERY / 2 + env.random() % STOCKING_EVERY;
        let wanted = self.demand.reserve(env.now);
        let held = shared.pool.reserve_bytes() + u64::from(shared.shipping.bytes_for(&Purpose::Reserve));
        (wanted >= SMALLEST_RESERVE_LOT && 2 * held < u64::from(wanted)).then_some(Wish {
            purpose: Purpose::Reserve,
            size: Size { least: SMALLEST_RESERVE_LOT, most: wanted },
            rich_seconds: RESERVE_RICH_SECONDS,
        })
    }
}
