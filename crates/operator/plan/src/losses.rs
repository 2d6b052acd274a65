//! The single links and nodes whose loss would cause a shortage, and how long reserves would last.

use keybraid_core::{LinkEnds, NodeId};
use rayon::prelude::*;

use crate::flow::{Bound, Flow};

/// There are thousands of cases in a large network, so each is solved less finely.
const LOSS_GAP: f64 = 0.005;
/// Reserves that last this many times their size are as good as endless.
const LONGEST_RIDE: f64 = 1000.0;
const MAX_RIDE_STEPS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Part {
    Link(usize),
    Node(NodeId),
}

pub(crate) struct Loss {
    pub part: Part,
    pub supply: Bound,
    /// How long full reserves would cover the deficit, as a multiple of their size in seconds.
    pub ride: f64,
}

/// Worst first. `flow` must meet its demand. A lost node's own pairs are left out, as they are excused.
pub(crate) fn losses(
    flow: &Flow,
    links: &[(LinkEnds, f64)],
    nodes: impl Iterator<Item = NodeId>,
) -> Vec<Loss> {
    let parts: Vec<_> = (0..links.len()).map(Part::Link).chain(nodes.map(Part::Node)).collect();
    let assess = |part: Part| {
        let mut without = flow.clone();
        if let Part::Node(node) = part {
            without.scale_demands(|need| f64::from(!need.ends.contains(&node)));
        }
        let is_lost = |link: usize| match part {
            Part::Link(lost) => link == lost,
            Part::Node(node) => links[link].0.leader == node || links[link].0.follower == node,
        };
        without.change_capacities(|link, capacity| if is_lost(link) { 0.0 } else { capacity });
        let supply = without.solve_to(LOSS_GAP, 1.0).bound;
        (supply.lower < 1.0).then(|| {
            // For a time T and reserves R, each link gives its rate times T + R, so λ(T + R) = T.
            let ride = supply.lower / (1.0 - supply.lower);
            let ride =
                if let Part::Link(lost) = part { ride_with_link(without, lost, flow, ride) } else { ride };
            Loss { part, supply, ride }
        })
    };
    let mut losses: Vec<_> = parts.into_par_iter().filter_map(assess).collect();
    losses.sort_by(|a, b| a.supply.lower.total_cmp(&b.supply.lower));
    losses
}

/// A cut link's own reserve stays good, which lengthens the ride from `at_least`. Any prices say
/// when the key will have run out, and the prices for that time say it better (Dinkelbach's method).
fn ride_with_link(mut flow: Flow, lost: usize, whole: &Flow, at_least: f64) -> f64 {
    let rates = whole.capacities();
    let mut ride = (4.0 * at_least + 4.0).min(LONGEST_RIDE);
    for _ in 0..MAX_RIDE_STEPS {
        flow.change_capacities(|link, _| rates[link] * (f64::from(link != lost) + 1.0 / ride));
        let solution = flow.approximate(LOSS_GAP, f64::INFINITY);
        let held: f64 = solution.prices.iter().zip(rates).map(|(price, rate)| price * rate).sum();
        let made = held - solution.prices[lost] * rates[lost];
        let spent: f64 = flow.needs().zip(&solution.costs).map(|((_, rate), cost)| rate * cost).sum();
        let next = if spent > made { held / (spent - made) } else { 4.0 * ride }.min(LONGEST_RIDE);
        if (next - ride).abs() <= 0.01 * ride {
            return next.max(at_least);
        }
        ride = next;
    }
    at_least
}
