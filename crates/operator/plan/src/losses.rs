//! The single links and nodes whose loss would cause a shortage, and how long reserves would last.

use std::sync::atomic::{AtomicUsize, Ordering};

use keybraid_core::{LinkEnds, NodeId};
use rayon::prelude::*;

use crate::flow::{Bound, Detours, Flow};
use crate::report::{Progress, STUDIED_LINKS};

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
    progress: Progress,
) -> Vec<Loss> {
    let parts: Vec<_> = (0..links.len()).map(Part::Link).chain(nodes.map(Part::Node)).collect();
    let (detours, count, begun) = (Detours::new(flow), parts.len(), AtomicUsize::new(0));
    let assess = |part: Part| {
        progress(format_args!("weighing loss {} of {count}", 1 + begun.fetch_add(1, Ordering::Relaxed)));
        let (lost, node) = match part {
            Part::Link(link) => (vec![link], None),
            Part::Node(node) => (links_of(links, node), Some(node)),
        };
        let (supply, without) = if links.len() > STUDIED_LINKS {
            detours.shortage(&lost, node, LOSS_GAP)?
        } else {
            solved_again(flow, &lost, node)
        };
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

fn links_of(links: &[(LinkEnds, f64)], node: NodeId) -> Vec<usize> {
    (0..links.len()).filter(|it| [links[*it].0.leader, links[*it].0.follower].contains(&node)).collect()
}

fn solved_again(flow: &Flow, lost: &[usize], node: Option<NodeId>) -> (Bound, Flow) {
    let mut without = flow.clone();
    without.scale_demands(|need| f64::from(node.is_none_or(|node| !need.ends.contains(&node))));
    without.change_capacities(|link, capacity| if lost.contains(&link) { 0.0 } else { capacity });
    (without.solve_to(LOSS_GAP, 1.0).bound, without)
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
        let spent = flow.spending(&solution.prices, &solution.costs);
        let next = if spent > made { held / (spent - made) } else { 4.0 * ride }.min(LONGEST_RIDE);
        if (next - ride).abs() <= 0.01 * ride {
            return next.max(at_least);
        }
        ride = next;
    }
    at_least
}

#[cfg(test)]
mod tests {
    use keybraid_model::Scenario;

    use super::*;

    #[test]
    fn detours_miss_no_shortage_and_their_bounds_hold() {
        let scenario = Scenario::load("steady").unwrap().with_load(1.2).unwrap();
        let phase = crate::phase::phases(&scenario).remove(0);
        let (mut flow, links) = (phase.flow(), &phase.capacities);
        flow.solve();
        let of_node = |node| (links_of(links, node), Some(node));
        let cases =
            (0..links.len()).map(|it| (vec![it], None)).chain(scenario.network.node_ids().map(of_node));
        let (detours, mut cleared, mut proven) = (Detours::new(&flow), 0, 0);
        for (lost, node) in cases.step_by(3) {
            let (truth, _) = solved_again(&flow, &lost, node);
            match detours.shortage(&lost, node, LOSS_GAP) {
                None => {
                    assert!(truth.upper >= 1.0, "{lost:?}: {truth:?}");
                    cleared += 1;
                }
                Some((bound, _)) => {
                    let (lower, upper) = (bound.lower.max(truth.lower), bound.upper.min(truth.upper));
                    assert!(lower <= upper + 1e-6, "{lost:?}: {bound:?}, {truth:?}");
                    proven += usize::from(bound.upper < 1.0);
                }
            }
        }
        assert!(cleared > 0 && proven > 0, "{cleared}, {proven}");
    }
}
