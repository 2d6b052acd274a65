//! Cheapest paths, and pairs of paths that share no link or no relay.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::{NodeId, Topology};

/// A link's cost to enter a node, or `None` if it must not be used.
pub(super) trait Cost: Fn(usize, NodeId) -> Option<f32> {}
impl<F: Fn(usize, NodeId) -> Option<f32>> Cost for F {}

pub(super) fn cheapest(
    topology: &Topology,
    from: NodeId,
    to: NodeId,
    cost: impl Cost,
) -> Option<Vec<NodeId>> {
    search(topology, from, to, |_, _, link, next| Some((cost(link, next)?, false)))
}

/// The cheapest path that shares no link with `first`. Passing one of its relays costs `overlap`
/// extra, or is ruled out if that is `None`.
pub(super) fn beside(
    topology: &Topology,
    first: &[NodeId],
    overlap: Option<f32>,
    cost: impl Cost,
) -> Option<Vec<NodeId>> {
    let (from, to) = (first[0], first[first.len() - 1]);
    search(topology, from, to, |at, _, link, next| match first.iter().position(|node| *node == next) {
        None => Some((cost(link, next)?, false)),
        Some(index) if index == 0 || first[index - 1] == at || first.get(index + 1) == Some(&at) => None,
        Some(_) => Some((cost(link, next)? + if next == to { 0.0 } else { overlap? }, false)),
    })
}

/// Two disjoint paths where `first` itself blocks every second one. As in a maximum flow, the
/// search may undo hops of `first` by walking them backwards.
pub(super) fn untangle(
    topology: &Topology,
    first: &[NodeId],
    share_relays: bool,
    cost: impl Cost,
) -> Option<[Vec<NodeId>; 2]> {
    let (from, to) = (first[0], first[first.len() - 1]);
    let uses = |path: &[NodeId], a: NodeId, b: NodeId| path.windows(2).any(|hop| hop == [a, b]);
    let second = search(topology, from, to, |at, must_undo, link, next| {
        if uses(first, next, at) {
            return Some((0.0, false));
        }
        let joins_first = !share_relays && next != to && first.contains(&next);
        (!must_undo && !uses(first, at, next)).then_some((cost(link, next)?, joins_first))
    })?;
    let kept = |path: &[NodeId], other: &[NodeId]| -> Vec<(NodeId, NodeId)> {
        path.windows(2).map(|hop| (hop[0], hop[1])).filter(|&(a, b)| !uses(other, b, a)).collect()
    };
    let mut hops = [kept(first, &second), kept(&second, first)].concat();
    let mut walk = || {
        let mut path = vec![from];
        while let Some(&at) = path.last().filter(|at| **at != to) {
            let (_, next) = hops.remove(hops.iter().position(|(start, _)| *start == at)?);
            path.truncate(path.iter().position(|node| *node == next).unwrap_or(path.len()));
            path.push(next);
        }
        Some(path)
    };
    Some([walk()?, walk()?])
}

/// Dijkstra's search over nodes that each carry a flag. `step` takes the node and flag, a link and
/// the next node, and gives the cost and the next flag.
fn search(
    topology: &Topology,
    from: NodeId,
    to: NodeId,
    step: impl Fn(NodeId, bool, usize, NodeId) -> Option<(f32, bool)>,
) -> Option<Vec<NodeId>> {
    let node_of = |state: u32| NodeId((state / 2) as u16);
    let mut best = vec![(f32::INFINITY, 0u32); 2 * topology.node_slots()];
    let start = 2 * u32::from(from.0);
    *best.get_mut(start as usize)? = (0.0, start);
    // Costs are never negative, so their bits sort as they do.
    let mut frontier = BinaryHeap::with_capacity(64);
    frontier.push(Reverse((0, start)));
    while let Some(Reverse((cost, state))) = frontier.pop() {
        let (cost, at) = (f32::from_bits(cost), node_of(state));
        if at == to {
            let back =
                std::iter::successors(Some(state), |&state| (state != start).then(|| best[state as usize].1));
            let mut path: Vec<_> = back.map(node_of).collect();
            path.reverse();
            return Some(path);
        }
        if cost > best[state as usize].0 {
            continue;
        }
        for &(next, link) in topology.neighbours(at) {
            if let Some((extra, flag)) = step(at, state % 2 == 1, link, next) {
                let next_state = 2 * u32::from(next.0) + u32::from(flag);
                if cost + extra < best[next_state as usize].0 {
                    best[next_state as usize] = (cost + extra, state);
                    frontier.push(Reverse(((cost + extra).to_bits(), next_state)));
                }
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkEnds, LinkSpec};
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    fn links_of(path: &[NodeId]) -> BTreeSet<LinkEnds> {
        path.windows(2).map(|hop| LinkEnds::new(hop[0], hop[1])).collect()
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// By Menger's theorem, two disjoint paths exist unless one link or relay parts the ends.
        #[test]
        fn finds_two_disjoint_paths_whenever_there_are_two(
            edges in prop::collection::btree_map((0..9u16, 0..9u16), 1..50u8, 8..18), share_relays: bool,
        ) {
            let edges: Vec<_> = edges.into_iter().map(|((a, b), cost)| (LinkEnds::new(NodeId(a), NodeId(b)), cost)).collect();
            let edges: std::collections::BTreeMap<_, _> = edges.into_iter().filter(|(ends, _)| ends.leader != ends.follower).collect();
            let costs: Vec<f32> = edges.values().map(|cost| f32::from(*cost).powi(2)).collect();
            let topology = Topology::new(edges.keys().map(|&ends| LinkSpec { ends, bytes_per_s: 1 }).collect(), BTreeSet::new());
            let (from, to) = (NodeId(0), NodeId(8));
            let cost = |link: usize, _| Some(costs[link]);
            let Some(first) = cheapest(&topology, from, to, cost) else { return Ok(()) };

            let survives_link = |cut| cheapest(&topology, from, to, |link, _| (link != cut).then_some(1.0)).is_some();
            let survives_relay = |cut| cheapest(&topology, from, to, |_, node| (node != NodeId(cut)).then_some(1.0)).is_some();
            let exist = (0..costs.len()).all(survives_link) && (share_relays || (1..8).all(survives_relay));
            let found = beside(&topology, &first, share_relays.then_some(1.0), cost)
                .map(|second| [first.clone(), second])
                .or_else(|| untangle(&topology, &first, share_relays, cost));
            prop_assert_eq!(found.is_some(), exist);
            if let Some([a, b]) = found {
                prop_assert!(links_of(&a).is_disjoint(&links_of(&b)));
                prop_assert!(share_relays || a[1..a.len() - 1].iter().all(|relay| !b.contains(relay)));
                for path in [a, b] {
                    prop_assert_eq!((path[0], path[path.len() - 1]), (from, to));
                    prop_assert_eq!(BTreeSet::from_iter(&path).len(), path.len());
                    prop_assert!(links_of(&path).iter().all(|ends| edges.contains_key(ends)));
                }
            }
        }
    }
}
