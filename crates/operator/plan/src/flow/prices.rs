//! Prices that prove that a supply of link key cannot meet a demand.

use keybraid_core::{LinkEnds, NodeId};

use super::{Bound, FINE_GAP, Flow, Need, Routing, Solution, cost};

/// Two nodes that want key.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub ends: [NodeId; 2],
    /// Each bit takes two paths with no relay in common.
    pub shielded: bool,
}

/// A price for a bit of each link's key, and for each demand no more than its cheapest route costs.
///
/// Serving a bit spends link key worth at least its cost. So whatever the prices, a demand that costs
/// more than a supply is worth cannot be met from it. A cut is the case of prices that are 0 or 1.
#[derive(Clone, Debug, PartialEq)]
pub struct Prices {
    pub links: Vec<f64>,
    pub demands: Vec<f64>,
}

impl Prices {
    pub fn worth(&self, supply: &[f64]) -> f64 {
        self.links.iter().zip(supply).map(|(price, bits)| price * bits).sum()
    }

    pub fn cost(&self, demand: &[f64]) -> f64 {
        self.demands.iter().zip(demand).map(|(cost, bits)| cost * bits).sum()
    }
}

/// Bounds many supplies and demands on one network, starting each from the routes of the last.
pub struct Solver {
    flow: Flow,
    /// For each demand, its place in the flow. None if it needs no link or has no route.
    places: Vec<Option<usize>>,
    /// The demands that have no route even if every link has key.
    hopeless: Vec<usize>,
}

impl Solver {
    pub fn new(links: &[LinkEnds], demands: &[Demand]) -> Self {
        let need = |&Demand { ends: [a, b], shielded }: &Demand| {
            Need::new(a, b, if shielded { Routing::NodeDisjoint } else { Routing::Path })
        };
        let links: Vec<_> = links.iter().map(|&ends| (ends, 1.0)).collect();
        let mut flow = Flow::new(&links, demands.iter().map(|demand| (need(demand), 1.0)));
        flow.commodities.retain(|commodity| !commodity.routes.is_empty());
        let place = |demand| flow.commodities.binary_search_by_key(&need(demand), |each| each.need).ok();
        let places: Vec<_> = demands.iter().map(place).collect();
        let is_hopeless = |&at: &usize| places[at].is_none() && demands[at].ends[0] != demands[at].ends[1];
        Self { hopeless: (0..demands.len()).filter(is_hopeless).collect(), flow, places }
    }

    /// `None` if `supply` can carry `enough` times `demand`. Otherwise the prices that show best that it
    /// cannot, to six figures on up to 400 links and usually to 0.1% on more.
    pub fn solve(&mut self, supply: &[f64], demand: &[f64], enough: f64) -> Option<(Bound, Prices)> {
        self.solve_with(supply, demand, enough, |flow| flow.solve_to(FINE_GAP, enough))
    }

    /// The same, sooner, with bounds that are within `gap` of each other.
    pub fn estimate(
        &mut self,
        supply: &[f64],
        demand: &[f64],
        enough: f64,
        gap: f64,
    ) -> Option<(Bound, Prices)> {
        self.solve_with(supply, demand, enough, |flow| flow.approximate(gap, enough))
    }

    fn solve_with(
        &mut self,
        supply: &[f64],
        demand: &[f64],
        enough: f64,
        method: impl FnOnce(&mut Flow) -> Solution,
    ) -> Option<(Bound, Prices)> {
        if self.hopeless.iter().any(|&at| demand[at] > 0.0) {
            let mut prices = Prices { links: vec![0.0; supply.len()], demands: vec![0.0; demand.len()] };
            self.hopeless.iter().for_each(|&at| prices.demands[at] = 1.0);
            return Some((Bound::exactly(0.0), prices));
        }
        self.flow.commodities.iter_mut().for_each(|commodity| commodity.rate = 0.0);
        for (place, bits) in self.places.iter().zip(demand) {
            place.iter().for_each(|&place| self.flow.commodities[place].rate += bits);
        }
        self.flow.change_capacities(|link, _| supply[link]);
        let solution = method(&mut self.flow);
        if solution.bound.lower >= enough {
            return None;
        }
        let stranded = self.flow.stranded().next();
        let links = stranded.map_or_else(|| self.flow.plain_prices(&solution), |need| self.flow.moat(need));
        // A copy, so that routes over links without key are not kept.
        let costs = self.flow.clone().add_routes(&links, |_| true);
        let demands = self.places.iter().map(|place| place.map_or(0.0, |place| costs[place])).collect();
        Some((solution.bound, Prices { links, demands }))
    }
}

impl Flow {
    /// A solution's prices, with nothing on links that are not scarce. A link without key costs as
    /// much as the way round it.
    fn plain_prices(&self, solution: &Solution) -> Vec<f64> {
        let scarce_price = solution.scarce_price();
        let lengths =
            self.lengths(|link| Some(solution.prices[link]).filter(|p| *p >= scarce_price).unwrap_or(0.0));
        let dearest_route: f64 = lengths.iter().filter(|length| length.is_finite()).sum();
        let way_round = |&LinkEnds { leader, follower }: &LinkEnds| {
            let path = self.map.plain.tree(&lengths, leader, &[follower]).path(follower);
            path.map_or(dearest_route, |links| cost(&links, &lengths))
        };
        let price = |(&length, ends): (&f64, _)| if length.is_finite() { length } else { way_round(ends) };
        lengths.iter().zip(&self.map.links).map(price).collect()
    }

    /// Prices of 1 on the links without key that leave this need no route.
    fn moat(&self, Need { ends: [a, b], .. }: Need) -> Vec<f64> {
        let lengths = self.lengths(|_| 0.0);
        let sides = [self.map.plain.tree(&lengths, a, &[b]), self.map.plain.tree(&lengths, b, &[a])];
        // A need for two paths can be stranded although its ends are joined.
        let is_joined = sides[0].reaches(b);
        let inner =
            sides.iter().min_by_key(|side| self.map.links.iter().filter(|l| side.reaches(l.leader)).count());
        let leaves = |ends: &LinkEnds| {
            inner.is_some_and(|side| side.reaches(ends.leader) != side.reaches(ends.follower))
        };
        let price =
            |(length, ends): (&f64, _)| f64::from(length.is_infinite() && (is_joined || leaves(ends)));
        lengths.iter().zip(&self.map.links).map(price).collect()
    }
}
