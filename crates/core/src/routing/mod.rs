//! Chooses the paths and the size of a shipment.

pub(crate) mod admission;
mod paths;
mod prices;

pub(crate) use prices::Prices;

use crate::planted::{self, Bug};
use crate::wire::Claim;
use crate::{LinkSpec, Micros, NodeId, Path, Refusal, SECOND};

/// An older level may since have risen, so it is no reason to refuse without trying.
const TRUSTED_FOR: Micros = SECOND;
/// A shipment takes at most this fraction of its thinnest link's spare key beyond what it must.
const SPARE_FRACTION: u32 = 8;
/// Over a path that holds this many seconds of key, a lot is one second of demand. Lots grow with
/// the square of the holding, so that stocks do not hoard while pools are thin.
const THIN_SECONDS: f32 = 10.0;
/// Pools of fast links are capped in bytes, so their seconds are counted at this rate.
const FAST_BYTES_PER_S: u32 = 128 << 10;
/// The second lane avoids the first one's relays unless that costs this fraction more.
const OVERLAP_COST: f32 = 0.1;
/// Far above any price, so that a drained or stalled relay is the last resort.
const SHUNNED: f32 = 1.0;

/// What a stock asks of the router.
pub(crate) struct Order<'a> {
    pub to: NodeId,
    pub claim: Claim,
    pub shielded: bool,
    pub least: u32,
    pub most: u32,
    /// Bytes a second, if `most` is only a guess at what will be needed.
    pub demand: Option<f32>,
    /// No request is waiting for it.
    pub is_ahead: bool,
    pub avoid: &'a [NodeId],
}

pub(crate) struct Route {
    pub first: Path,
    pub second: Option<Path>,
    /// The order's claim, marked if the route is a detour.
    pub claim: Claim,
    pub bytes: u32,
    /// The fraction of the bytes that the second path's price merits. It may be 0.
    pub second_share: f32,
    /// The least that any link of the first path holds, in seconds of its rate.
    pub seconds_held: u32,
}

struct Router<'a> {
    prices: &'a Prices,
    order: &'a Order<'a>,
    from: NodeId,
    now: Micros,
}

pub(crate) fn route(prices: &Prices, from: NodeId, order: &Order, now: Micros) -> Result<Route, Refusal> {
    let router = Router { prices, order, from, now };
    let (first, claim) = router.first_path()?;
    let (first, second) = router.add_second_path(first, claim);
    let mut bytes = router.affordable(&first, claim);
    let mut second_share = 0.0;
    match &second {
        None if order.shielded => return Err(Refusal::Shortage),
        Some(second) if order.shielded => bytes = bytes.min(router.affordable(second, claim)),
        // Only a path of nearly the same price is worth more than a byte a key.
        Some(second) if router.spare(second, claim) >= bytes => {
            second_share = (router.price(&first) / router.price(second)).min(1.0).powi(32) / 2.0;
        }
        _ => {}
    }
    let seconds_held = router.seconds_held(&first);
    Ok(Route {
        first: first.into(),
        second: second.map(Path::from),
        claim,
        bytes,
        second_share,
        seconds_held,
    })
}

impl Router<'_> {
    /// The cheapest path if the claim is good for it, or else a detour, on a detour's terms.
    fn first_path(&self) -> Result<(Vec<NodeId>, Claim), Refusal> {
        let Order { to, claim, least, .. } = *self.order;
        let cheapest = |cost: &dyn Fn(usize, NodeId) -> Option<f32>| {
            paths::cheapest(&self.prices.topology, self.from, to, cost)
        };
        let not_empty = |link, next| {
            let (level, _) = self.prices.level(link, self.now)?;
            (level >= least + admission::empty(self.spec(link))).then(|| self.cost(link, level, next))
        };
        if let Some(path) = cheapest(&not_empty)
            && self.links(&path).all(|(link, _)| self.admitted(link, to, claim, least).is_some())
        {
            return Ok((path, claim));
        }
        let claim = match claim {
            Claim::Share { priority, bytes_per_s, .. } => {
                Claim::Share { priority, bytes_per_s, is_detour: true }
            }
            Claim::Essential => claim,
        };
        match cheapest(&|link, next| self.admitted(link, next, claim, least)) {
            Some(path) => Ok((path, claim)),
            None if cheapest(&|link, _| self.prices.level(link, self.now).map(|_| 1.0)).is_some() => {
                Err(Refusal::Shortage)
            }
            None => Err(Refusal::PeerUnreachable),
        }
    }

    fn add_second_path(&self, first: Vec<NodeId>, claim: Claim) -> (Vec<NodeId>, Option<Vec<NodeId>>) {
        let (topology, shielded) = (&*self.prices.topology, self.order.shielded);
        if planted::has(Bug::UnmarkedSinglePath) && !shielded {
            return (first, None);
        }
        let (claim, bytes) = match shielded {
            true => (claim, self.order.least),
            false => (Claim::Essential, self.affordable(&first, claim).div_ceil(32)),
        };
        let admitted = |link, next| self.admitted(link, next, claim, bytes);
        let overlap = (!shielded).then(|| OVERLAP_COST * self.price(&first));
        if let Some(second) = paths::beside(topology, &first, overlap, admitted) {
            return (first, Some(second));
        }
        match paths::untangle(topology, &first, !shielded, admitted) {
            Some([a, b]) if self.price(&a) <= self.price(&b) => (a, Some(b)),
            Some([a, b]) => (b, Some(a)),
            None => (first, None),
        }
    }

    /// The cost of a link that would, or for all this node knows might, take these bytes.
    fn admitted(&self, link: usize, next: NodeId, claim: Claim, bytes: u32) -> Option<f32> {
        let (level, age) = self.prices.level(link, self.now)?;
        let fits = |left| {
            left >= admission::plenty(self.spec(link)).saturating_add(self.prices.bridge(link))
                || left >= self.floor(link, claim)
        };
        match level.checked_sub(bytes).is_some_and(fits) {
            true => Some(self.cost(link, level, next)),
            false => (age >= TRUSTED_FOR).then(|| self.cost(link, level, next) + 2.0 * SHUNNED),
        }
    }

    fn cost(&self, link: usize, level: u32, next: NodeId) -> f32 {
        let shunned = self.order.avoid.contains(&next) || self.prices.topology.is_drained(next);
        self.prices.price(link, level) + if shunned && next != self.order.to { SHUNNED } else { 0.0 }
    }

    fn floor(&self, link: usize, claim: Claim) -> u32 {
        let yields = self.order.is_ahead && claim != Claim::Essential;
        let is_detour = matches!(claim, Claim::Share { is_detour: true, .. });
        admission::floor(self.spec(link), claim)
            + if yields { admission::headroom(self.spec(link)) } else { 0 }
            + if is_detour { self.prices.bridge(link) } else { 0 }
    }

    fn spec(&self, link: usize) -> &LinkSpec {
        &self.prices.topology.links()[link]
    }

    /// Each link of a path, with its level.
    fn links(&self, path: &[NodeId]) -> impl Iterator<Item = (usize, u32)> {
        let links = path.windows(2).filter_map(|hop| self.prices.topology.link_index(hop[0], hop[1]));
        links.map(|link| (link, self.prices.level(link, self.now).map_or(0, |(level, _)| level)))
    }

    fn price(&self, path: &[NodeId]) -> f32 {
        self.links(path).map(|(link, level)| self.prices.price(link, level)).sum()
    }

    fn seconds_held(&self, path: &[NodeId]) -> u32 {
        let seconds = |(link, level): (usize, u32)| {
            level.saturating_sub(self.prices.bridge(link))
                / self.spec(link).bytes_per_s.clamp(1, FAST_BYTES_PER_S)
        };
        self.links(path).map(seconds).min().unwrap_or(0)
    }

    /// The most that `claim` could take along `path`.
    fn spare(&self, path: &[NodeId], claim: Claim) -> u32 {
        self.links(path).map(|(link, level)| level.saturating_sub(self.floor(link, claim))).min().unwrap_or(0)
    }

    fn affordable(&self, path: &[NodeId], claim: Claim) -> u32 {
        let lot_seconds = (self.seconds_held(path) as f32 / THIN_SECONDS).powi(2);
        let prudent = self.order.demand.map_or(u32::MAX, |demand| (demand * lot_seconds) as u32);
        (self.spare(path, claim) / SPARE_FRACTION).min(prudent).clamp(self.order.least, self.order.most)
    }
}
