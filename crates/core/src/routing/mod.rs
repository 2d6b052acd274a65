//! Chooses the paths and the size of a shipment.

pub(crate) mod admission;
mod paths;
mod prices;

pub(crate) use prices::Prices;

use crate::planted::{self, Bug};
use crate::wire::Claim;
use crate::{Micros, NodeId, Path, Refusal, SECOND};

/// An older level may since have risen, so it is no reason to refuse without trying.
const TRUSTED_FOR: Micros = SECOND;
/// A shipment takes at most this fraction of its thinnest link's spare key beyond what it must.
const SPARE_FRACTION: u32 = 8;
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
    pub avoid: &'a [NodeId],
}

pub(crate) struct Route {
    pub first: Path,
    pub second: Option<Path>,
    pub bytes: u32,
    /// The fraction of the bytes that the second path's price merits. It may be 0.
    pub second_share: f32,
    /// The least that any link of the first path holds, in seconds of its rate.
    pub seconds_held: u32,
}

struct Router<'a> {
    prices: &'a Prices,
    order: &'a Order<'a>,
    now: Micros,
}

pub(crate) fn route(prices: &Prices, from: NodeId, order: &Order, now: Micros) -> Result<Route, Refusal> {
    let router = Router { prices, order, now };
    let topology = &*prices.topology;
    let admitted = |link, next| router.cost(link, next, order.claim, order.least);
    let Some(mut first) = paths::cheapest(topology, from, order.to, admitted) else {
        let connected =
            paths::cheapest(topology, from, order.to, |link, _| prices.level(link, now).map(|_| 1.0));
        return Err(if connected.is_some() { Refusal::Shortage } else { Refusal::PeerUnreachable });
    };
    let affordable = |path: &[NodeId]| (router.spare(path) / SPARE_FRACTION).clamp(order.least, order.most);

    let (claim, bytes) = match order.shielded {
        true => (order.claim, order.least),
        false => (Claim::Essential, affordable(&first).div_ceil(32)),
    };
    let admitted = |link, next| router.cost(link, next, claim, bytes);
    let overlap = (!order.shielded).then(|| OVERLAP_COST * router.price(&first));
    let mut second = paths::beside(topology, &first, overlap, admitted);
    if second.is_none()
        && let Some(mut pair) = paths::untangle(topology, &first, !order.shielded, admitted)
    {
        pair.sort_by(|a, b| router.price(a).total_cmp(&router.price(b)));
        let [cheaper, dearer] = pair;
        (first, second) = (cheaper, Some(dearer));
    }
    if planted::has(Bug::UnmarkedSinglePath) && !order.shielded {
        second = None;
    }

    let mut bytes = affordable(&first);
    let mut second_share = 0.0;
    match &second {
        None if order.shielded => return Err(Refusal::Shortage),
        Some(second) if order.shielded => bytes = bytes.min(affordable(second)),
        Some(second) if router.spare(second) >= bytes => {
            second_share = (router.price(&first) / router.price(second)).min(1.0).powi(16) / 2.0;
        }
        _ => {}
    }
    let seconds =
        |(link, level): (usize, u32)| level / topology.links()[link].bytes_per_s.clamp(1, 128 << 10);
    let seconds_held = router.links(&first).map(seconds).min().unwrap_or(0);
    Ok(Route { first: first.into(), second: second.map(Path::from), bytes, second_share, seconds_held })
}

/// A link's price: the less key it has left, the dearer each byte.
fn price(level: u32) -> f32 {
    1.0 / (level as f32 + 64.0)
}

impl Router<'_> {
    fn cost(&self, link: usize, next: NodeId, claim: Claim, bytes: u32) -> Option<f32> {
        let (level, age) = self.prices.level(link, self.now)?;
        let spec = &self.prices.topology.links()[link];
        let left = level.checked_sub(bytes);
        let admitted = left.is_some_and(|left| {
            left >= admission::highest_floor(spec) || left >= admission::floor(spec, claim)
        });
        if !admitted && age < TRUSTED_FOR {
            return None;
        }
        let shunned = next != self.order.to
            && (self.order.avoid.contains(&next) || self.prices.topology.is_drained(next));
        Some(price(level) + if shunned { SHUNNED } else { 0.0 } + if admitted { 0.0 } else { 2.0 * SHUNNED })
    }

    fn links(&self, path: &[NodeId]) -> impl Iterator<Item = (usize, u32)> {
        let links = path.windows(2).filter_map(|hop| self.prices.topology.link_index(hop[0], hop[1]));
        links.map(|link| (link, self.prices.level(link, self.now).map_or(0, |(level, _)| level)))
    }

    fn price(&self, path: &[NodeId]) -> f32 {
        self.links(path).map(|(_, level)| price(level)).sum()
    }

    /// The most that this order's claim could take along `path`.
    fn spare(&self, path: &[NodeId]) -> u32 {
        let above_floor = |(link, level): (usize, u32)| {
            level.saturating_sub(admission::floor(&self.prices.topology.links()[link], self.order.claim))
        };
        self.links(path).map(above_floor).min().unwrap_or(0)
    }
}
