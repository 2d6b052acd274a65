//! What upgrades would add to a phase's supply, and what the compulsory second path takes from it.

use std::collections::BTreeSet;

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
    let second = |need| Need { routing: Routing::LinkDisjoint, ..need };
    let plain = || phase.entries().filter(|traffic| !traffic.shielded);
    let probe = Flow::new(
        &phase.capacities,
        plain().flat_map(|traffic| phase.demands(traffic)).map(|(need, _)| (second(need), 1.0)),
    );
    let lone: BTreeSet<Need> = probe.stranded().collect();
    let demands = phase.entries().flat_map(|traffic| phase.demands(traffic)).flat_map(|(need, rate)| {
        let share = if need.routing == Routing::NodeDisjoint || lone.contains(&second(need)) {
            0.0
        } else {
            SECOND_PATH_SHARE
        };
        [(need, rate * (1.0 - 2.0 * share)), (second(need), rate * share)]
    });
    let lone_pairs = plain()
        .filter(|traffic| phase.demands(traffic).iter().any(|(need, _)| lone.contains(&second(*need))))
        .map(|traffic| traffic.pairs);
    (Flow::new(&phase.capacities, demands).solve().bound, lone_pairs.sum())
}
