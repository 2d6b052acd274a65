//! Maximum concurrent flow, by generating routes as prices call for them.
//!
//! A [`Flow`] carries all its demand, overloading links if it must. Its busiest link gives a lower
//! bound on λ. Any link prices give an upper bound: the worth of all link key over the cost of all
//! demand on its cheapest routes. Every answer comes with both, so its error is proven, whichever
//! of the two methods found the routes and prices.

mod balance;
mod detour;
mod exact;
mod fair;
mod graph;
mod prices;

use std::collections::BTreeMap;
use std::sync::Arc;

use keybraid_core::{LinkEnds, NodeId};
use rayon::prelude::*;

pub(crate) use detour::Detours;
pub use fair::{Shares, water_level};
use graph::Graph;
pub use prices::{Demand, Prices, Solver};

/// The linear program's cost grows with the cube of the links, so larger networks are approximated.
const MAX_EXACT_LINKS: usize = 400;
/// The relative gap between the bounds at which an approximation stops.
pub(crate) const FINE_GAP: f64 = 1e-3;
/// A link is scarce if its price is at least this share of the highest.
const SCARCE_PRICE: f64 = 0.01;

/// λ, the largest multiple of the demand that can be carried, lies between these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bound {
    /// A routing was found that carries this much.
    pub lower: f64,
    /// No routing can carry more.
    pub upper: f64,
}

impl Bound {
    fn exactly(value: f64) -> Self {
        Self { lower: value, upper: value }
    }

    /// The most by which λ may exceed `lower`.
    pub fn error(&self) -> f64 {
        if self.upper > self.lower { self.upper - self.lower } else { 0.0 }
    }

    fn is_within(&self, gap: f64) -> bool {
        self.error() <= gap * self.lower
    }
}

/// Bounds λ for `demands` between nodes, given each link's capacity in the same unit. It is
/// infinite if nothing needs a link. The two bounds agree to six figures on up to 400 links, and
/// usually to 0.1% on more.
pub fn bound(links: &[(LinkEnds, f64)], demands: &[(NodeId, NodeId, f64)]) -> Bound {
    let demands = demands.iter().map(|&(from, to, rate)| (Need::new(from, to, Routing::Path), rate));
    Flow::new(links, demands).solve().bound
}

/// What one unit of a demand must be carried on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Routing {
    Path,
    /// One unit on each of two paths with no link in common.
    LinkDisjoint,
    /// One unit on each of two paths with no relay in common.
    NodeDisjoint,
}

/// Links serve both directions alike, so `ends` are sorted and opposite demands merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Need {
    pub routing: Routing,
    pub ends: [NodeId; 2],
}

impl Need {
    pub fn new(a: NodeId, b: NodeId, routing: Routing) -> Self {
        Self { routing, ends: [a.min(b), a.max(b)] }
    }
}

#[derive(Clone)]
struct Commodity {
    need: Need,
    rate: f64,
    /// Their shares add up to 1. There are none if the ends cannot be joined.
    routes: Vec<Route>,
}

#[derive(Clone)]
struct Route {
    /// Sorted.
    links: Box<[u32]>,
    share: f64,
}

fn cost(links: &[u32], prices: &[f64]) -> f64 {
    links.iter().map(|link| prices[*link as usize]).sum()
}

/// A bound, and the prices that prove its upper side.
#[derive(Clone)]
pub(crate) struct Solution {
    pub bound: Bound,
    /// For each link. Only their ratios matter.
    pub prices: Vec<f64>,
    /// For each of [`Flow::needs`], the price of its cheapest route. Infinite if it has none.
    pub costs: Vec<f64>,
}

impl Solution {
    pub fn scarce_price(&self) -> f64 {
        (SCARCE_PRICE * self.prices.iter().copied().fold(0.0, f64::max)).max(f64::MIN_POSITIVE)
    }

    pub fn scarce_links(&self) -> Vec<usize> {
        let scarce_price = self.scarce_price();
        (0..self.prices.len()).filter(|link| self.prices[*link] >= scarce_price).collect()
    }

    /// Keeps the better of each side.
    fn absorb(&mut self, other: Solution) {
        let lower = self.bound.lower.max(other.bound.lower);
        if other.bound.upper <= self.bound.upper {
            *self = other;
        }
        self.bound.lower = lower;
    }
}

struct Map {
    links: Vec<LinkEnds>,
    plain: Graph,
    split: Graph,
}

/// Demands and their routes. After a change, solving again starts from the routes it has.
#[derive(Clone)]
pub(crate) struct Flow {
    map: Arc<Map>,
    capacities: Vec<f64>,
    /// What each link carries besides, on routes that may not move.
    fixed: Vec<f64>,
    /// Sorted by need, so those that share a search are neighbours.
    commodities: Vec<Commodity>,
}

impl Flow {
    pub fn new(links: &[(LinkEnds, f64)], demands: impl IntoIterator<Item = (Need, f64)>) -> Self {
        let mut rates = BTreeMap::new();
        for (need, rate) in demands {
            if rate > 0.0 && need.ends[0] != need.ends[1] {
                *rates.entry(need).or_insert(0.0) += rate;
            }
        }
        let (links, capacities): (Vec<_>, _) = links.iter().copied().unzip();
        let named = links.iter().map(|ends| ends.follower).chain(rates.keys().map(|need| need.ends[1]));
        let nodes = named.max().map_or(0, |last| last.index() + 1);
        let map = Map { plain: Graph::plain(nodes, &links), split: Graph::split(nodes, &links), links };
        let fixed = vec![0.0; map.links.len()];
        Self::of(map.into(), capacities, fixed, rates)
    }

    fn of(map: Arc<Map>, capacities: Vec<f64>, fixed: Vec<f64>, rates: BTreeMap<Need, f64>) -> Self {
        let commodities = rates.into_iter().map(|(need, rate)| Commodity { need, rate, routes: Vec::new() });
        let mut flow = Self { map, fixed, capacities, commodities: commodities.collect() };
        flow.reroute();
        flow
    }

    pub fn capacities(&self) -> &[f64] {
        &self.capacities
    }

    /// Each need and its rate, in order.
    pub fn needs(&self) -> impl Iterator<Item = (Need, f64)> {
        self.commodities.iter().map(|commodity| (commodity.need, commodity.rate))
    }

    /// The needs that no route can carry.
    pub fn stranded(&self) -> impl Iterator<Item = Need> {
        self.commodities
            .iter()
            .filter(|commodity| commodity.rate > 0.0 && commodity.routes.is_empty())
            .map(|commodity| commodity.need)
    }

    /// Gives each link the capacity `change(link, old)`.
    pub fn change_capacities(&mut self, change: impl Fn(usize, f64) -> f64) {
        self.capacities
            .iter_mut()
            .enumerate()
            .for_each(|(link, capacity)| *capacity = change(link, *capacity));
        for commodity in &mut self.commodities {
            commodity
                .routes
                .retain(|route| route.links.iter().all(|link| self.capacities[*link as usize] > 0.0));
            commodity.normalise();
        }
        self.reroute();
    }

    /// Multiplies each need's rate, in order, and drops those that reach 0.
    pub fn scale_demands(&mut self, mut factor: impl FnMut(Need) -> f64) {
        self.commodities.retain_mut(|commodity| {
            commodity.rate *= factor(commodity.need);
            commodity.rate > 0.0
        });
    }

    /// The best answer that the network's size allows.
    pub fn solve(&mut self) -> Solution {
        self.solve_to(FINE_GAP, f64::INFINITY)
    }

    /// Exact in a small network and within `gap` in a large one, but stops as soon as λ is shown to
    /// be at least `enough`.
    pub fn solve_to(&mut self, gap: f64, enough: f64) -> Solution {
        if self.capacities.len() > MAX_EXACT_LINKS {
            return self.approximate(gap, enough);
        }
        let rough = self.approximate(10.0 * FINE_GAP, enough);
        if rough.bound.lower == 0.0 || rough.bound.lower >= enough {
            rough
        } else {
            exact::refine(self, rough)
        }
    }

    /// Stops when the bounds are within `gap` of each other, or λ is shown to be at least `enough`.
    pub fn approximate(&mut self, gap: f64, enough: f64) -> Solution {
        if self.stranded().next().is_some() {
            self.severed()
        } else if self.commodities.is_empty() {
            self.unpriced()
        } else {
            balance::balance(self, gap, enough)
        }
    }

    /// What each link carries.
    pub fn loads(&self) -> Vec<f64> {
        let mut loads = self.fixed.clone();
        for Commodity { rate, routes, .. } in &self.commodities {
            for route in routes {
                route.links.iter().for_each(|link| loads[*link as usize] += rate * route.share);
            }
        }
        loads
    }

    /// What each link carries, as a share of its capacity.
    pub fn utilisations(&self) -> Vec<f64> {
        let share = |(load, capacity): (f64, &f64)| if *capacity > 0.0 { load / capacity } else { 0.0 };
        self.loads().into_iter().zip(&self.capacities).map(share).collect()
    }

    fn peak_utilisation(&self) -> f64 {
        self.utilisations().into_iter().fold(0.0, f64::max)
    }

    /// What the present routes prove, with no prices.
    fn unpriced(&self) -> Solution {
        let bound = Bound { lower: 1.0 / self.peak_utilisation(), upper: f64::INFINITY };
        Solution { bound, prices: vec![0.0; self.capacities.len()], costs: vec![0.0; self.commodities.len()] }
    }

    /// λ is 0, and no price can help.
    fn severed(&self) -> Solution {
        let cost = |commodity: &Commodity| if commodity.routes.is_empty() { f64::INFINITY } else { 0.0 };
        let costs = self.commodities.iter().map(cost).collect();
        Solution { bound: Bound::exactly(0.0), costs, ..self.unpriced() }
    }

    /// The dead links whose ends are otherwise joined only by scarce links, or not at all.
    pub fn dead_links_across(&self, solution: &Solution) -> Vec<usize> {
        let (lengths, scarce_price) = (self.lengths(|link| solution.prices[link]), solution.scarce_price());
        let is_across = |link: &usize| {
            let LinkEnds { leader, follower } = self.map.links[*link];
            let way_round = self.map.plain.tree(&lengths, leader, &[follower]).path(follower);
            way_round.is_none_or(|links| cost(&links, &lengths) >= scarce_price)
        };
        (0..lengths.len()).filter(|link| self.capacities[*link] <= 0.0).filter(is_across).collect()
    }

    fn lengths(&self, of_live: impl Fn(usize) -> f64) -> Vec<f64> {
        let length = |link| if self.capacities[link] > 0.0 { of_live(link) } else { f64::INFINITY };
        (0..self.capacities.len()).map(length).collect()
    }

    /// Gives a first route to each commodity that has none.
    fn reroute(&mut self) {
        let lengths = self.lengths(|link| 1.0 / self.capacities[link]);
        self.add_routes(&lengths, |commodity| commodity.routes.is_empty());
    }

    /// Offers each commodity its cheapest route at `prices`, and works out both bounds. Among routes
    /// of one price, it prefers links with room to spare.
    fn price(&mut self, prices: Vec<f64>) -> Solution {
        const TIE_BREAK: f64 = 1e-7;
        let utilisations = self.utilisations();
        let peak = utilisations.iter().copied().fold(0.0, f64::max);
        let worth = |prices: &[f64]| -> f64 {
            prices.iter().zip(&self.capacities).filter(|(_, c)| **c > 0.0).map(|(price, c)| price * c).sum()
        };
        let crowding =
            self.lengths(|link| 1.0 / (self.capacities[link] * (1.05 * peak - utilisations[link])));
        let weight = TIE_BREAK * worth(&prices) / worth(&crowding);
        let lengths = self.lengths(|link| prices[link] + weight * crowding[link]);
        let supply = worth(&lengths);

        // A commodity whose routes are all free needs no search, and counting it as free is safe.
        let pays = |Commodity { rate, routes, .. }: &Commodity| {
            *rate > 0.0 && routes.iter().any(|route| cost(&route.links, &prices) > 0.0)
        };
        let costs = self.add_routes(&lengths, pays);
        let demand = self.spending(&lengths, &costs);
        let upper = if demand > 0.0 { supply / demand } else { f64::INFINITY };
        Solution { bound: Bound { lower: 1.0 / peak, upper }, prices, costs }
    }

    /// What all the demand pays, given the links' prices and each need's cost.
    pub fn spending(&self, prices: &[f64], costs: &[f64]) -> f64 {
        let fixed = self.fixed.iter().copied().zip(prices).filter(|(_, price)| price.is_finite());
        self.needs().map(|(_, rate)| rate).zip(costs).chain(fixed).map(|(rate, cost)| rate * cost).sum()
    }

    /// Adds the shortest route to each `wanted` commodity. Returns its length, and 0 for the others.
    fn add_routes(&mut self, lengths: &[f64], wanted: impl Fn(&Commodity) -> bool + Sync) -> Vec<f64> {
        let map = &self.map;
        let extend = |group: &mut [Commodity]| {
            let Need { routing, ends: [from, _] } = group[0].need;
            let mut costs = vec![0.0; group.len()];
            let searched: Vec<_> =
                group.iter_mut().zip(&mut costs).filter(|(each, _)| wanted(each)).collect();
            if !searched.is_empty() {
                let targets: Vec<_> = searched.iter().map(|(commodity, _)| commodity.need.ends[1]).collect();
                let graph = if routing == Routing::NodeDisjoint { &map.split } else { &map.plain };
                let tree = graph.tree(lengths, from, &targets);
                for ((commodity, length), to) in searched.into_iter().zip(targets) {
                    let links = if routing == Routing::Path { tree.path(to) } else { tree.disjoint_pair(to) };
                    *length = links.as_ref().map_or(f64::INFINITY, |links| cost(links, lengths));
                    links.into_iter().for_each(|links| commodity.offer(links.into()));
                }
            }
            costs
        };
        let source = |commodity: &Commodity| (commodity.need.routing, commodity.need.ends[0]);
        let groups: Vec<_> = self.commodities.chunk_by_mut(|a, b| source(a) == source(b)).collect();
        // Small networks are quicker on the caller's thread.
        groups.into_par_iter().with_min_len(32).map(extend).collect::<Vec<_>>().concat()
    }
}

impl Commodity {
    fn offer(&mut self, links: Box<[u32]>) {
        if self.routes.iter().all(|route| route.links != links) {
            self.routes.push(Route { links, share: if self.routes.is_empty() { 1.0 } else { 0.0 } });
        }
    }

    fn normalise(&mut self) {
        let total: f64 = self.routes.iter().map(|route| route.share).sum();
        if total > 0.0 {
            self.routes.iter_mut().for_each(|route| route.share /= total);
        } else {
            self.routes.clear();
        }
    }
}
