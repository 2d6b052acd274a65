//! Weighs a loss in a large network without solving all of it again.
//!
//! Only the stretches of routes that lie on a few **freed** links may move, and stretches with the same ends are one
//! demand. The lost links are freed first, and then whichever are scarce. That gives a routing, and so a lower bound.
//! Its prices, charged to the whole routes, give an upper one.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::{LinkEnds, NodeId};

use super::{Bound, Commodity, Flow, Need, Routing};

const MAX_WIDENINGS: usize = 8;
/// Enough to tell which links are scarce.
const WIDENING_GAP: f64 = 0.05;

pub(crate) struct Detours<'a> {
    whole: &'a Flow,
    loads: Vec<f64>,
    /// For each link, the commodities that it carries.
    users: Vec<Vec<usize>>,
    /// For each link, those that it meets at nodes with no other.
    chained: Vec<Vec<usize>>,
}

impl<'a> Detours<'a> {
    pub fn new(whole: &'a Flow) -> Self {
        let mut users = vec![Vec::new(); whole.capacities.len()];
        for (index, commodity) in whole.commodities.iter().enumerate() {
            let links = BTreeSet::from_iter(commodity.routes.iter().flat_map(|route| &route.links));
            links.into_iter().for_each(|link| users[*link as usize].push(index));
        }
        let (mut at_nodes, mut chained) =
            (BTreeMap::<NodeId, Vec<usize>>::new(), vec![Vec::new(); users.len()]);
        for (link, ends) in whole.map.links.iter().enumerate() {
            [ends.leader, ends.follower]
                .into_iter()
                .for_each(|end| at_nodes.entry(end).or_default().push(link));
        }
        for [a, b] in at_nodes.into_values().flat_map(<[usize; 2]>::try_from) {
            chained[a].push(b);
            chained[b].push(a);
        }
        Self { whole, loads: whole.loads(), users, chained }
    }

    /// `None` if the demand can be met without these links, leaving out that of `node`. Otherwise it bounds the supply,
    /// and gives the flow of the stretches.
    pub fn shortage(&self, lost: &[usize], node: Option<NodeId>, gap: f64) -> Option<(Bound, Flow)> {
        let mut freed = BTreeSet::new();
        self.free(&mut freed, lost.into());
        let mut local = self.stretches(lost, node, &freed);
        for _ in 0..MAX_WIDENINGS {
            let (rough, before) = (local.approximate(WIDENING_GAP, 1.0), freed.len());
            self.free(&mut freed, rough.scarce_links());
            if rough.bound.lower >= 1.0 || freed.len() == before {
                break;
            }
            local = self.stretches(lost, node, &freed);
        }
        let solution = Some(local.approximate(gap, 1.0)).filter(|it| it.bound.lower < 1.0)?;
        if solution.bound.upper == 0.0 {
            return Some((solution.bound, local));
        }
        let scarce_price = solution.scarce_price();
        let prices =
            local.lengths(|link| Some(solution.prices[link]).filter(|it| *it >= scarce_price).unwrap_or(0.0));
        let scarce = solution.scarce_links();
        let payers =
            self.users_of(&scarce).filter(|it| node.is_none_or(|node| !it.need.ends.contains(&node)));
        let mut payers = Flow { commodities: payers.cloned().collect(), ..local.clone() };
        let costs = payers.add_routes(&prices, |_| true);
        let spent: f64 = payers.needs().zip(costs).map(|((_, rate), cost)| rate * cost).sum();
        let worth: f64 = scarce.iter().map(|link| prices[*link] * local.capacities[*link]).sum();
        Some((Bound { upper: worth / spent, ..solution.bound }, local))
    }

    /// With their chains of relays, since freeing part of one lets nothing move.
    fn free(&self, freed: &mut BTreeSet<usize>, mut links: Vec<usize>) {
        while let Some(link) = links.pop() {
            if freed.insert(link) {
                links.extend(&self.chained[link]);
            }
        }
    }

    /// In the order of their needs.
    fn users_of<'b>(&self, links: impl IntoIterator<Item = &'b usize>) -> impl Iterator<Item = &Commodity> {
        let users = BTreeSet::from_iter(links.into_iter().flat_map(|link| &self.users[*link]));
        users.into_iter().map(|index| &self.whole.commodities[*index])
    }

    fn stretches(&self, lost: &[usize], node: Option<NodeId>, freed: &BTreeSet<usize>) -> Flow {
        let (map, mut capacities) = (self.whole.map.clone(), self.whole.capacities.clone());
        let (mut fixed, mut rates) = (self.loads.clone(), BTreeMap::<Need, f64>::new());
        let mut is_freed = vec![false; fixed.len()];
        freed.iter().for_each(|link| is_freed[*link] = true);
        lost.iter().for_each(|link| capacities[*link] = 0.0);
        for Commodity { need, rate, routes } in self.users_of(freed) {
            let is_excused = node.is_some_and(|node| need.ends.contains(&node));
            // Two paths stay disjoint only if they move together.
            let moves_whole = is_excused || need.routing != Routing::Path;
            for route in routes {
                let (load, mut stretches) = (rate * route.share, Vec::new());
                for link in
                    route.links.iter().map(|it| *it as usize).filter(|it| moves_whole || is_freed[*it])
                {
                    fixed[link] = (fixed[link] - load).max(0.0);
                    join(&mut stretches, map.links[link]);
                }
                let needs = match moves_whole {
                    true => Vec::from_iter((!is_excused).then_some(*need)),
                    false => stretches.iter().map(|[a, b]| Need::new(*a, *b, Routing::Path)).collect(),
                };
                needs.into_iter().for_each(|need| *rates.entry(need).or_default() += load);
            }
        }
        Flow::of(map, capacities, fixed, rates)
    }
}

/// Adds a link of one path to its stretches, which are given by their ends.
fn join(stretches: &mut Vec<[NodeId; 2]>, link: LinkEnds) {
    let joined = [link.leader, link.follower].map(|end| {
        let met = stretches.iter().position(|ends| ends.contains(&end)).map(|at| stretches.swap_remove(at));
        met.map_or(end, |[a, b]| if a == end { b } else { a })
    });
    stretches.push(joined);
}
