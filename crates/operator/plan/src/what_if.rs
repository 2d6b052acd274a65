//! What upgrades would add to a phase's supply, and what the compulsory second path takes from it.

use std::collections::BTreeSet;

use keybraid_core::{LinkEnds, NodeId};
use rayon::prelude::*;

use crate::flow::{Bound, Flow, Need, Routing, Solution};
use crate::phase::Phase;
use crate::report::STUDIED_LINKS;

/// The least share of each key that takes a second path.
const SECOND_PATH_SHARE: f64 = 1.0 / 32.0;
const UPGRADES_TRIED: usize = 64;
const UPGRADES_SHOWN: usize = 5;
/// Smaller gains are within the solver's error.
const LEAST_GAIN: f64 = 1e-4;

/// The links whose doubling would add most, best first, and the supply after each on its own.
pub(crate) fn upgrades(flow: &Flow, solution: &Solution) -> Vec<(usize, Bound)> {
    // No upgrade can add more than the worth of the extra key at today's prices.
    let worth = |link: &usize| solution.prices[*link] * flow.capacities()[*link];
    let mut links = solution.scarce_links();
    links.sort_by(|a, b| worth(b).total_cmp(&worth(a)));
    links.truncate(if flow.capacities().len() > STUDIED_LINKS { UPGRADES_SHOWN } else { UPGRADES_TRIED });
    let double = |doubled| {
        let mut flow = flow.clone();
        flow.change_capacities(|link, capacity| if link == doubled { 2.0 * capacity } else { capacity });
        (doubled, flow.solve().bound)
    };
    let mut upgrades: Vec<_> = links.into_par_iter().map(double).collect();
    upgrades.retain(|(_, supply)| supply.lower > solution.bound.upper * (1.0 + LEAST_GAIN));
    upgrades.sort_by(|a, b| b.1.lower.total_cmp(&a.1.lower));
    upgrades.truncate(UPGRADES_SHOWN);
    upgrades
}

/// The supply when no link may carry more than 31 of each 32 bytes of a key, and how many pairs are
/// let off because they have only one path.
///
/// Such a flow is always one share on each of two disjoint paths, and the rest on any path.
pub(crate) fn with_second_path(phase: &Phase) -> (Bound, u32) {
    let demands = Vec::from_iter(phase.entries().flat_map(|traffic| phase.demands(traffic)));
    let (bound, lone) = braided(&phase.capacities, &demands);
    let lone_pairs =
        phase.entries().filter(|traffic| phase.needs_any(traffic, &lone)).map(|traffic| traffic.pairs);
    (bound, lone_pairs.sum())
}

/// The [`bound`](crate::bound) when one byte in 32 of each key takes another path, wherever there is one.
pub fn bound_with_second_lanes(links: &[(LinkEnds, f64)], demands: &[(NodeId, NodeId, f64)]) -> Bound {
    let demands = demands.iter().map(|&(from, to, rate)| (Need::new(from, to, Routing::Path), rate));
    braided(links, &Vec::from_iter(demands)).0
}

/// Also returns the needs that have only one path.
fn braided(links: &[(LinkEnds, f64)], demands: &[(Need, f64)]) -> (Bound, BTreeSet<Need>) {
    let second = |need| Need { routing: Routing::LinkDisjoint, ..need };
    let plain = demands.iter().filter(|(need, _)| need.routing == Routing::Path);
    let probe = Flow::new(links, plain.map(|(need, _)| (second(*need), 1.0)));
    let lone = BTreeSet::from_iter(probe.stranded().map(|need| Need { routing: Routing::Path, ..need }));
    let demands = demands.iter().flat_map(|&(need, rate)| {
        let share =
            if need.routing == Routing::Path && !lone.contains(&need) { SECOND_PATH_SHARE } else { 0.0 };
        [(need, rate * (1.0 - 2.0 * share)), (second(need), rate * share)]
    });
    (Flow::new(links, demands).solve().bound, lone)
}
