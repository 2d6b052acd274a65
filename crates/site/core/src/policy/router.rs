//! Turns one query into a route.

use super::paths::{self, Cost, Hop, Pair, SharedRelay};
use super::{admission, lots::Size};
use crate::env::Env;
use crate::levels::{Levels, Quote};
use crate::planted::{self, Bug};
use crate::wire::Claim;
use crate::{MIN_KEY_BYTES, Micros, NodeId, Path, Refusal, SECOND, Tuning};

/// An older level may since have risen, so it is no reason to refuse without trying.
const TRUSTED_FOR: Micros = SECOND;
/// Far above any price, so that a drained or stalled relay is the last resort.
const SHUNNED: f32 = 1.0;
/// Worse still is a link that was too low when it was last heard of.
const PROBABLY_TOO_LOW: f32 = 2.0 * SHUNNED;
/// The second lane carries at least one byte in this many.
pub(crate) const THIN_LANE: u32 = 32;
/// Its share falls with this power of its price, so only a near tie earns it more than that.
const SECOND_SHARE_FALLOFF: i32 = 32;
/// A shipment takes at most this fraction of its thinnest link's spare key beyond what it must.
const SPARE_FRACTION: u32 = 8;
/// Pools of fast links are capped in bytes, so their seconds are counted at this rate.
const FAST_BYTES_PER_S: u32 = 128 << 10;

/// What a stock asks of the router.
pub(crate) struct Query<'a> {
    pub to: NodeId,
    pub claim: Claim,
    pub shielded: bool,
    pub size: Size,
    /// The bytes that go with the key.
    pub overhead: u32,
    /// The usual size of a key.
    pub key_bytes: u32,
    /// The keys that requests are waiting for, or `None` if it goes ahead of need.
    pub awaited: Option<u32>,
    pub avoid: &'a [NodeId],
}

pub(crate) struct Route {
    pub first: Path,
    pub second: Option<Path>,
    /// The query's claim, marked if the route is a detour.
    pub claim: Claim,
    /// Of key, and how many of those take the second path.
    pub bytes: u32,
    pub second_bytes: u32,
    /// The least that any link of the first path holds, in seconds of its rate.
    pub seconds_held: u32,
}

pub(crate) fn route(env: &Env, levels: &Levels, query: &Query) -> Result<Route, Refusal> {
    Router { tuning: &env.config.limits.tuning, levels, query, from: env.me(), now: env.now }.route()
}

struct Router<'a> {
    tuning: &'a Tuning,
    levels: &'a Levels,
    query: &'a Query<'a>,
    from: NodeId,
    now: Micros,
}

impl Router<'_> {
    fn route(&self) -> Result<Route, Refusal> {
        let (first, claim) = self.first_path()?;
        let (first, second) = self.add_second_path(first, claim);
        let mut bytes = self.affordable(&first, claim);
        let mut second_share = 0.0;
        match &second {
            None if self.query.shielded => return Err(Refusal::Shortage),
            Some(second) if self.query.shielded => bytes = bytes.min(self.affordable(second, claim)),
            Some(second) if self.spare(second, claim) >= bytes => {
                let closeness = (self.price(&first) / self.price(second)).min(1.0);
                second_share = closeness.powi(SECOND_SHARE_FALLOFF) / 2.0;
            }
            _ => {}
        }
        let Query { size, overhead, key_bytes, awaited, .. } = *self.query;
        // Whole keys, so that no scrap is left to wait for the next shipment, and a byte for each lane.
        let bytes = ((bytes - overhead) / key_bytes * key_bytes).max(size.least);
        let bytes = if bytes == 1 { MIN_KEY_BYTES } else { bytes };
        // One byte for each key that this lot will serve, and more if the second path is cheap.
        let thin = match bytes <= 2 * awaited.unwrap_or(0) {
            true => bytes / 2,
            false => bytes.div_ceil(key_bytes.min(THIN_LANE)),
        };
        let second_bytes = thin.max((bytes as f32 * second_share) as u32).min(bytes / 2);
        let seconds_held = self.seconds_held(&first);
        Ok(Route {
            first: first.into(),
            second: second.map(Path::from),
            claim,
            bytes,
            second_bytes,
            seconds_held,
        })
    }

    fn least(&self) -> u32 {
        self.query.size.least + self.query.overhead
    }

    /// The cheapest path if the claim is good for it, or else a detour, on a detour's terms.
    fn first_path(&self) -> Result<(Vec<NodeId>, Claim), Refusal> {
        let (claim, least) = (self.query.claim, self.least());
        if let Some(path) = self.cheapest(|hop| self.cost_unless_exhausted(hop))
            && self.hops(&path).all(|hop| self.cost_if_admitted(hop, claim, least).is_some())
        {
            return Ok((path, claim));
        }
        // Only a waiting request is worth the extra key that a detour burns.
        if self.query.awaited.is_none() {
            return Err(Refusal::Shortage);
        }
        let claim = admission::as_detour(claim);
        match self.cheapest(|hop| self.cost_if_admitted(hop, claim, least)) {
            Some(path) => Ok((path, claim)),
            None if self.is_connected() => Err(Refusal::Shortage),
            None => Err(Refusal::PeerUnreachable),
        }
    }

    fn add_second_path(&self, first: Vec<NodeId>, claim: Claim) -> (Vec<NodeId>, Option<Vec<NodeId>>) {
        if planted::has(Bug::UnmarkedSinglePath) && !self.query.shielded {
            return (first, None);
        }
        let (claim, bytes, shared_relay) = if self.query.shielded {
            (claim, self.least(), SharedRelay::Forbidden)
        } else {
            let bytes = self.affordable(&first, claim).div_ceil(THIN_LANE);
            (Claim::Essential, bytes, SharedRelay::Costs(self.tuning.overlap_cost * self.price(&first)))
        };
        let cost = |hop| self.cost_if_admitted(hop, claim, bytes);
        match paths::disjoint_pair(&self.levels.topology, &first, shared_relay, cost) {
            Some(Pair::Beside(second)) => (first, Some(second)),
            Some(Pair::Instead([a, b])) if self.price(&a) <= self.price(&b) => (a, Some(b)),
            Some(Pair::Instead([a, b])) => (b, Some(a)),
            None => (first, None),
        }
    }

    fn cheapest(&self, cost: impl Cost) -> Option<Vec<NodeId>> {
        paths::cheapest(&self.levels.topology, self.from, self.query.to, cost)
    }

    fn is_connected(&self) -> bool {
        self.cheapest(|hop| self.quote(hop).map(|_| 1.0)).is_some()
    }
}

/// Judging one hop.
impl Router<'_> {
    fn quote(&self, hop: Hop) -> Option<Quote<'_>> {
        self.levels.quote(hop.link, self.now)
    }

    fn cost(&self, hop: Hop, quote: Quote) -> f32 {
        let is_shunned = self.query.avoid.contains(&hop.to) || self.levels.topology.is_drained(hop.to);
        quote.price() + if is_shunned && hop.to != self.query.to { SHUNNED } else { 0.0 }
    }

    /// Avoiding a link that is empty and expects no key is no detour. Avoiding one that is only
    /// between bursts is, or every dry spell would drain the links around it.
    fn cost_unless_exhausted(&self, hop: Hop) -> Option<f32> {
        let quote = self.quote(hop)?;
        let is_empty = quote.level < self.least() + admission::empty(quote.spec);
        let expects_key = quote.burst.bridge > 0;
        (!is_empty || expects_key).then(|| self.cost(hop, quote))
    }

    /// The cost of a link that would, or for all this node knows might, take these bytes.
    fn cost_if_admitted(&self, hop: Hop, claim: Claim, bytes: u32) -> Option<f32> {
        let quote = self.quote(hop)?;
        // The first test saves working out a floor for most links.
        let is_enough = |left| {
            left >= admission::plenty(quote.spec).saturating_add(quote.burst.bridge)
                || left >= self.floor(quote, claim)
        };
        match quote.level.checked_sub(bytes).is_some_and(is_enough) {
            true => Some(self.cost(hop, quote)),
            false => (quote.age >= TRUSTED_FOR).then(|| self.cost(hop, quote) + PROBABLY_TOO_LOW),
        }
    }

    /// The link's own floor, and what a source leaves beyond that of its own accord.
    fn floor(&self, quote: Quote, claim: Claim) -> u32 {
        let Claim::Share { is_detour, .. } = claim else { return 0 };
        let headroom = if self.query.awaited.is_none() {
            admission::seconds(quote.spec, self.tuning.headroom_s)
        } else {
            0
        };
        let bridge = if is_detour { quote.burst.bridge } else { 0 };
        (admission::floor(quote.spec, claim) + headroom).saturating_add(bridge)
    }
}

/// Judging a whole path.
impl Router<'_> {
    fn hops(&self, path: &[NodeId]) -> impl Iterator<Item = Hop> {
        path.array_windows().filter_map(|&[from, to]| {
            Some(Hop { from, to, link: self.levels.topology.link_index(from, to)? })
        })
    }

    fn quotes(&self, path: &[NodeId]) -> impl Iterator<Item = Quote<'_>> {
        self.hops(path).filter_map(|hop| self.quote(hop))
    }

    fn price(&self, path: &[NodeId]) -> f32 {
        self.quotes(path).map(|quote| quote.price()).sum()
    }

    fn seconds_held(&self, path: &[NodeId]) -> u32 {
        let seconds = |quote: Quote| {
            quote.level.saturating_sub(quote.burst.bridge) / quote.spec.bytes_per_s.clamp(1, FAST_BYTES_PER_S)
        };
        self.quotes(path).map(seconds).min().unwrap_or(0)
    }

    /// The most that `claim` could take.
    fn spare(&self, path: &[NodeId], claim: Claim) -> u32 {
        self.quotes(path).map(|quote| quote.level.saturating_sub(self.floor(quote, claim))).min().unwrap_or(0)
    }

    /// The most that the query should take.
    fn affordable(&self, path: &[NodeId], claim: Claim) -> u32 {
        let lot_seconds = (self.seconds_held(path) as f32 / self.tuning.thin_s).powi(2);
        let prudent = self.query.size.guessed_from.map_or(u32::MAX, |demand| (demand * lot_seconds) as u32);
        (self.spare(path, claim) / SPARE_FRACTION)
            .min(prudent)
            .min(self.query.size.most + self.query.overhead)
            .max(self.least())
    }
}
