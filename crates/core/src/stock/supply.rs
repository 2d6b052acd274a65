//! Decides when a stock orders key, and how much.

use super::Shared;
use super::demand::{Demand, MAX_HINTED_BYTES, MAX_LOT};
use super::lots::Lots;
use super::shipping::{self, Cargo, Purpose};
use crate::node::Site;
use crate::routing::{self, Order, Route};
use crate::wire::Claim;
use crate::{MILLISECOND, Micros, Refusal, SECOND};

/// Each decline corrects this node's view of a link, so a few tries find a path if there is one.
const MAX_DECLINES: u32 = 6;
const TOP_UP_RETRY: Micros = 200 * MILLISECOND;
/// Large lots that left together would hold up requests at every node on their way.
const AFTER_LARGE_LOT: Micros = 10 * MILLISECOND;
const STOCKING_EVERY: Micros = 20 * SECOND;
/// Key is shipped on a mere hint, or for the reserve, only while every link on its path holds this
/// many seconds of its rate.
const FIRST_HINT_SECONDS: u32 = 4;
const MORE_HINT_SECONDS: u32 = 10;
const RESERVE_RICH_SECONDS: u32 = 30;
/// Every expected pair gets one key before any gets more. Then each gets a number in this range,
/// so that stocks which start together run low at different times.
const HINTED_KEYS: std::ops::Range<u32> = 4..20;
const MAX_LIVE_SHIPMENTS: usize = 32;
/// Bounds the key that is burnt on replacements while shipments are not arriving.
const MAX_STALLED_SHIPMENTS: usize = 16;
/// A large request is met by several shipments, so that it can use several paths.
const LARGEST_MINIMUM: u32 = 1024;
/// How long a request waits for the reserve before key is shipped as well.
const GRANT_PATIENCE: Micros = 40 * MILLISECOND;
/// A second path is often missing for just a moment, as while a node's links come back up.
const URGENT_SINGLE_PATH_WAIT: Micros = 80 * MILLISECOND;
const ROUTINE_SINGLE_PATH_WAIT: Micros = SECOND;
const SINGLE_PATH_RECHECK: Micros = 250 * MILLISECOND;
/// A secret is replaced after this long, once its cost is small beside the key shipped under it.
const SECRET_LIFETIME: Micros = 600 * SECOND;
const SECRET_BYTES_SHIPPED: u64 = 8 << 10;

/// The requests that are waiting for key.
#[derive(Clone, Copy, Default)]
pub(super) struct Need {
    pub bytes: u32,
    pub keys: u32,
}

#[derive(Default)]
pub(super) struct Supply {
    pub demand: Demand,
    pub lots: Lots,
    declines: u32,
    next_top_up: Micros,
    next_stocking: Micros,
    grant_started: Micros,
    /// When routing first found only one path, and when it last did.
    single_path: Option<(Micros, Micros)>,
    secret_born: Micros,
    shipped_under_secret: u64,
}

impl Supply {
    pub fn on_declined(&mut self) {
        self.declines += 1;
    }

    pub fn on_arrived(&mut self) {
        self.declines = 0;
    }

    /// Whether routing has just confirmed that there is no second path.
    pub fn only_one_path(&self, now: Micros) -> bool {
        self.single_path.is_some_and(|(since, checked)| {
            now >= since + URGENT_SINGLE_PATH_WAIT && now < checked + SINGLE_PATH_RECHECK
        })
    }

    /// Whether routing found a second path when it last looked.
    pub fn has_two_paths(&self) -> bool {
        self.single_path.is_none()
    }

    /// The bytes that will be in hand once those on their way are here, or 0 if none are.
    pub fn expected(&self, shared: &Shared) -> u32 {
        let coming = incoming(shared, false) + shared.pool.granting_bytes() as u32;
        if coming > 0 { coming + self.lots.bytes() } else { 0 }
    }

    /// Gets key on its way for waiting requests, or says why none can come.
    pub fn meet(
        &mut self,
        site: &mut Site,
        shared: &mut Shared,
        need: Need,
        can_bind: bool,
    ) -> Result<(), Refusal> {
        loop {
            let now = site.env.now;
            let granting = shared.pool.granting_bytes() as u32;
            let granting = if granting > 0 && !site.env.reached(self.grant_started + GRANT_PATIENCE) {
                granting
            } else {
                0
            };
            let coming = granting + incoming(shared, false);
            let seeded = !shared.channel.needs_seed(now) || secret_is_coming(shared);
            let short = need.bytes.saturating_sub(self.lots.bytes() + coming);
            if seeded && short == 0 && (coming > 0 || !can_bind) {
                return Ok(());
            }
            if self.draw_on_reserve(site, shared, short) {
                continue;
            }
            if !has_room(shared, site.env.now) {
                return Ok(());
            }
            // With enough bytes in hand, what is missing is a second lane: a byte or two a key.
            let least = if short > 0 { short } else { 2 * need.keys };
            let (worthwhile, lot) = self.demand.lot(now);
            let least = least.min(LARGEST_MINIMUM.max(lot));
            let most = short.clamp(lot, MAX_LOT).max(least);
            let route = match self.route(site, shared, (least.max(worthwhile), most), false) {
                Err(_) if least < worthwhile && self.declines == 0 => {
                    self.route(site, shared, (least, least), false)
                }
                route => route,
            };
            let route =
                route.inspect_err(|_| self.single_path = self.single_path.map(|(since, _)| (since, now)))?;
            if let Some((since, _)) = self.single_path
                && (!site.env.reached(since + URGENT_SINGLE_PATH_WAIT) || (short == 0 && seeded))
            {
                return Ok(());
            }
            site.env.counters.urgent_shipments += 1;
            self.ship(site, shared, route, Purpose::Working, need.keys);
        }
    }

    /// Ships ahead of need. The reserve is filled only while key is cheap.
    pub fn top_up(&mut self, site: &mut Site, shared: &mut Shared, bound_bytes: u32) {
        let now = site.env.now;
        if now < self.next_top_up || !has_room(shared, site.env.now) {
            return;
        }
        let held = bound_bytes + self.lots.bytes() + incoming(shared, false);
        let (low, hinted) = (self.demand.low_water(now), self.demand.hinted_bytes(now));
        let (purpose, least, most, rich_seconds) = if held < low {
            let (least, most) = self.demand.lot(now);
            // Stocks that start together must not go on shipping in step.
            let spread = site.env.random() as u32 % (most / 2 + 1);
            (Purpose::Working, least, most - spread, 0)
        } else if held < hinted {
            (Purpose::Working, hinted - held, hinted - held, FIRST_HINT_SECONDS)
        } else if held < HINTED_KEYS.start * hinted {
            let keys = HINTED_KEYS.start + site.env.random() as u32 % HINTED_KEYS.len() as u32;
            let largest = if hinted > MAX_HINTED_BYTES { MAX_LOT } else { 2 * LARGEST_MINIMUM };
            let most = (keys * hinted - held).min(largest);
            (Purpose::Working, most, most, MORE_HINT_SECONDS)
        } else if now >= self.next_stocking {
            self.next_stocking = now + STOCKING_EVERY / 2 + site.env.random() % STOCKING_EVERY;
            let (wanted, reserved) = (self.demand.reserve(now), shared.pool.reserve_bytes());
            if wanted < 64 || 2 * (reserved + u64::from(incoming(shared, true))) >= wanted {
                return;
            }
            (Purpose::Reserve, 64, wanted as u32, RESERVE_RICH_SECONDS)
        } else {
            return;
        };
        let route = self.route(site, shared, (least, most), true).ok().filter(|route| {
            let settled = self.single_path.is_none_or(|(since, _)| now >= since + ROUTINE_SINGLE_PATH_WAIT);
            let storable = route.second.is_some() || matches!(purpose, Purpose::Working);
            settled && storable && route.seconds_held >= rich_seconds
        });
        match route {
            Some(route) => {
                if route.bytes > MAX_LOT / 4 {
                    self.next_top_up = now + AFTER_LARGE_LOT;
                }
                self.ship(site, shared, route, purpose, 0)
            }
            None => {
                self.next_top_up = now + if held < low { TOP_UP_RETRY } else { SECOND };
                if held < low {
                    self.draw_on_reserve(site, shared, low - held);
                }
            }
        }
    }

    /// Whether a top-up on the strength of `status` calls alone is due.
    pub fn has_hint(&self, now: Micros, bound_bytes: u64) -> bool {
        now >= self.next_top_up && bound_bytes < u64::from(HINTED_KEYS.start * self.demand.hinted_bytes(now))
    }

    /// Ships nothing but a secret, so that a session can open.
    pub fn seed(&mut self, site: &mut Site, shared: &mut Shared) {
        if site.env.now >= self.next_top_up && !secret_is_coming(shared) && has_room(shared, site.env.now) {
            self.next_top_up = site.env.now + TOP_UP_RETRY;
            if let Ok(route) = self.route(site, shared, (0, 0), false) {
                self.ship(site, shared, route, Purpose::Working, 0);
            }
        }
    }

    fn draw_on_reserve(&mut self, site: &mut Site, shared: &mut Shared, bytes: u32) -> bool {
        if shared.pool.granting_bytes() > 0 {
            return false;
        }
        self.grant_started = site.env.now;
        shared.pool.grant(&mut site.env, &shared.channel, bytes.max(1).into());
        shared.pool.granting_bytes() > 0
    }

    fn claim(&self, site: &Site, shared: &Shared) -> Claim {
        let holds_keys = site.ledger.find_account(shared.id).is_some_and(|account| account.keys > 0);
        match shared.channel.needs_seed(site.env.now) && holds_keys {
            // Acknowledged keys cannot be restored without a session.
            true => Claim::Essential,
            false => Claim::Share {
                priority: shared.id.grade.priority,
                bytes_per_s: self.demand.served_per_second(site.env.now),
                is_detour: false,
            },
        }
    }

    fn wants_secret(&self, shared: &Shared, now: Micros) -> bool {
        let worn =
            now >= self.secret_born + SECRET_LIFETIME && self.shipped_under_secret >= SECRET_BYTES_SHIPPED;
        (worn || shared.channel.needs_seed(now)) && !secret_is_coming(shared)
    }

    /// A route for between `least` and `most` bytes of key. Its `bytes` leaves out the overhead.
    fn route(
        &mut self,
        site: &Site,
        shared: &Shared,
        (least, most): (u32, u32),
        is_ahead: bool,
    ) -> Result<Route, Refusal> {
        let now = site.env.now;
        if self.declines >= MAX_DECLINES {
            self.declines = 0;
            return Err(Refusal::Shortage);
        }
        let overhead = shipping::overhead(shared.id, self.wants_secret(shared, now));
        let order = Order {
            to: shared.id.destination,
            claim: self.claim(site, shared),
            shielded: shared.id.grade.shielded,
            least: least + overhead,
            most: most.max(least) + overhead,
            // Anything more than the usual lot, or with no request yet, is not a guess from demand.
            demand: (most <= self.demand.lot(now).1).then(|| self.demand.per_second(now) as f32),
            is_ahead,
            avoid: &shared.shipping.suspects(now),
        };
        let mut route = routing::route(&site.relay.prices, site.env.me(), &order, now)?;
        route.bytes -= overhead;
        // Whole keys, so that no scrap is left to wait for the next shipment.
        route.bytes = (route.bytes - route.bytes % self.demand.usual_key_bytes(now)).max(least);
        let since = self.single_path.map_or(now, |(since, _)| since);
        self.single_path = route.second.is_none().then_some((since, now));
        Ok(route)
    }

    fn ship(
        &mut self,
        site: &mut Site,
        shared: &mut Shared,
        route: Route,
        purpose: Purpose,
        keys_waiting: u32,
    ) {
        let now = site.env.now;
        let bytes = if route.bytes == 1 { 2 } else { route.bytes };
        // One byte for each key that this lot will serve, and more if the second path is cheap.
        let floor = bytes.div_ceil(self.demand.usual_key_bytes(now).min(32));
        let floor = if bytes <= 2 * keys_waiting { bytes / 2 } else { floor };
        let second_bytes = floor.max((bytes as f32 * route.second_share) as u32).min(bytes / 2);
        let has_secret = self.wants_secret(shared, now);
        if has_secret {
            (self.secret_born, self.shipped_under_secret) = (now, 0);
        }
        self.shipped_under_secret += u64::from(bytes);
        let (key, is_first) =
            (site.env.random_secret(bytes as usize), keys_waiting > 0 && !shared.channel.is_open());
        let cargo = Cargo { key, second_bytes, has_secret, is_first, purpose };
        shared.shipping.start(site, (shared.id, &mut shared.channel), route, cargo);
    }
}

/// Bytes that are expected soon, for the reserve or for the working pool.
fn incoming(shared: &Shared, for_reserve: bool) -> u32 {
    let wanted = |purpose: &Purpose| match purpose {
        Purpose::Working => !for_reserve,
        Purpose::Reserve => for_reserve,
        Purpose::Restore(_) => false,
    };
    shared
        .shipping
        .live()
        .filter(|shipment| wanted(&shipment.cargo.purpose))
        .map(|shipment| shipment.span().len)
        .sum()
}

fn secret_is_coming(shared: &Shared) -> bool {
    shared.shipping.live().any(|shipment| shipment.cargo.has_secret)
}

fn has_room(shared: &Shared, now: Micros) -> bool {
    let live = shared.shipping.live().count();
    live < MAX_LIVE_SHIPMENTS && shared.shipping.recently_stalled(now).count() < MAX_STALLED_SHIPMENTS
}
