//! Cheapest paths, and pairs of paths that share no link or no relay.

mod dijkstra;
mod map;

use dijkstra::Next;
pub(super) use map::Map;

use crate::NodeId;
pub(super) use crate::topology::areas::Hop;

/// A hop's cost, or `None` if it must not be used. Its whole part is a penalty and the rest a price.
pub(super) trait Cost: Fn(Hop) -> Option<f64> {}
impl<F: Fn(Hop) -> Option<f64>> Cost for F {}

pub(super) fn cheapest<'a>(
    map: impl Into<Map<'a>>,
    from: NodeId,
    to: NodeId,
    cost: impl Cost,
) -> Option<Vec<NodeId>> {
    map.into().search(from, to, |hop, _| Some((cost(hop)?, Next::Anywhere)))
}

/// The cheapest path that shares no link with `first`, where each relay in common costs `shared_relay` more.
pub(super) fn beside<'a>(
    map: impl Into<Map<'a>>,
    first: &[NodeId],
    shared_relay: f64,
    cost: impl Cost,
) -> Option<Vec<NodeId>> {
    let (from, to) = (first[0], first[first.len() - 1]);
    cheapest(map, from, to, |hop: Hop| {
        if !first.contains(&hop.to) {
            return cost(hop);
        }
        if hop.to == from || has_hop(first, hop.from, hop.to) || has_hop(first, hop.to, hop.from) {
            return None;
        }
        Some(cost(hop)? + if hop.to == to { 0.0 } else { shared_relay })
    })
}

/// Two paths with no link in common, to replace `first`, which may block any other or make it dear. As in a
/// maximum flow, the search may undo hops of `first` by walking them backwards.
pub(super) fn disjoint_pair<'a>(
    map: impl Into<Map<'a>>,
    first: &[NodeId],
    may_share_relays: bool,
    cost: impl Cost,
) -> Option<[Vec<NodeId>; 2]> {
    let (from, to) = (first[0], first[first.len() - 1]);
    let second = map.into().search(from, to, |hop, allowed| {
        if has_hop(first, hop.to, hop.from) {
            return Some((0.0, Next::Anywhere));
        }
        if allowed == Next::OnlyBack || has_hop(first, hop.from, hop.to) {
            return None;
        }
        let must_undo = !may_share_relays && hop.to != to && first.contains(&hop.to);
        Some((cost(hop)?, if must_undo { Next::OnlyBack } else { Next::Anywhere }))
    })?;
    let mut hops: Vec<_> = not_undone(first, &second).chain(not_undone(&second, first)).collect();
    Some([take_path(&mut hops, from, to)?, take_path(&mut hops, from, to)?])
}

fn has_hop(path: &[NodeId], from: NodeId, to: NodeId) -> bool {
    path.windows(2).any(|hop| hop == [from, to])
}

/// The hops of `path` that `other` does not walk backwards.
fn not_undone<'a>(path: &'a [NodeId], other: &[NodeId]) -> impl Iterator<Item = &'a [NodeId]> {
    path.windows(2).filter(|hop| !has_hop(other, hop[1], hop[0]))
}

/// Removes the hops of one walk between two nodes, and returns it without its loops.
fn take_path(hops: &mut Vec<&[NodeId]>, from: NodeId, to: NodeId) -> Option<Vec<NodeId>> {
    let (mut path, mut at) = (vec![from], from);
    while at != to {
        let onward = hops.iter().position(|hop| hop[0] == at)?;
        at = hops.remove(onward)[1];
        if let Some(earlier_visit) = path.iter().position(|node| *node == at) {
            path.truncate(earlier_visit);
        }
        path.push(at);
    }
    Some(path)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LinkEnds, LinkSpec, Topology};
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    fn links_of(path: &[NodeId]) -> BTreeSet<LinkEnds> {
        path.windows(2).map(|hop| LinkEnds::new(hop[0], hop[1])).collect()
    }

    #[test]
    fn tiny_prices_still_choose_the_path_after_a_penalty() {
        let links = [(0, 1, 1.0), (1, 2, 9e-20), (2, 4, 9e-20), (1, 3, 1e-20), (3, 4, 1e-20)];
        let spec = |(a, b, _)| LinkSpec {
            ends: LinkEnds::new(NodeId(a), NodeId(b)),
            bytes_per_s: 1,
            burst_s: 0,
            generation: 0,
        };
        let topology = Topology::new(links.map(spec).into(), BTreeSet::new());
        let path = cheapest(&topology, NodeId(0), NodeId(4), |hop: Hop| Some(links[hop.link].2));
        assert_eq!(path.unwrap(), [0, 1, 3, 4].map(NodeId));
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
            let costs: Vec<f64> = edges.values().map(|cost| f64::from(*cost).powi(2)).collect();
            let topology = Topology::new(edges.keys().map(|&ends| LinkSpec { ends, bytes_per_s: 1, burst_s: 0, generation: 0 }).collect(), BTreeSet::new());
            let (from, to) = (NodeId(0), NodeId(8));
            let cost = |hop: Hop| Some(costs[hop.link]);
            let Some(first) = cheapest(&topology, from, to, cost) else { return Ok(()) };

            let survives_link = |cut| cheapest(&topology, from, to, |hop: Hop| (hop.link != cut).then_some(1.0)).is_some();
            let survives_relay = |cut| cheapest(&topology, from, to, |hop: Hop| (hop.to != NodeId(cut)).then_some(1.0)).is_some();
            let exist = (0..costs.len()).all(survives_link) && (share_relays || (1..8).all(survives_relay));
            let found = disjoint_pair(&topology, &first, share_relays, cost);
            prop_assert_eq!(found.is_some(), exist);
            let second = beside(&topology, &first, 1.0, cost).filter(|_| share_relays);
            for [a, b] in found.into_iter().chain(second.map(|second| [first, second])) {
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
