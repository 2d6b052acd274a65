//! Max-min fair shares of the scarce links.
//!
//! Without its scarce links a network falls into parts, inside which key is plentiful. The scarce
//! links between two parts form a bundle. Each flow crosses the fewest bundles that it can.

use std::collections::{BTreeMap, VecDeque};

use keybraid_core::{LinkEnds, NodeId};
use pathfinding::directed::bfs::bfs_reach;

pub(crate) struct Bundles {
    /// Each node's part, named after the first node in it.
    parts: BTreeMap<usize, usize>,
    /// For each part, its neighbours and the bundle to each.
    adjacent: BTreeMap<usize, Vec<(usize, usize)>>,
    pub capacities: Vec<f64>,
}

impl Bundles {
    pub fn new(nodes: usize, links: &[(LinkEnds, f64)], scarce: &[usize]) -> Self {
        let mut plentiful = vec![Vec::new(); nodes];
        for (index, (ends, capacity)) in links.iter().enumerate() {
            if *capacity > 0.0 && !scarce.contains(&index) {
                plentiful[ends.leader.index()].push(ends.follower.index());
                plentiful[ends.follower.index()].push(ends.leader.index());
            }
        }
        let mut parts = BTreeMap::new();
        for first in 0..nodes {
            if !parts.contains_key(&first) {
                parts.extend(bfs_reach(first, |&node| plentiful[node].clone()).map(|node| (node, first)));
            }
        }
        let mut joined = BTreeMap::<_, f64>::new();
        for (ends, capacity) in scarce.iter().map(|&index| links[index]) {
            let (a, b) = (parts[&ends.leader.index()], parts[&ends.follower.index()]);
            if a != b && capacity > 0.0 {
                *joined.entry((a.min(b), a.max(b))).or_default() += capacity;
            }
        }
        let mut adjacent = BTreeMap::<_, Vec<_>>::new();
        for (bundle, &(a, b)) in joined.keys().enumerate() {
            adjacent.entry(a).or_default().push((b, bundle));
            adjacent.entry(b).or_default().push((a, bundle));
        }
        Self { parts, adjacent, capacities: joined.into_values().collect() }
    }

    /// The bundles between two nodes. Empty if there are none, or no way at all.
    pub fn route(&self, from: NodeId, to: NodeId) -> Vec<usize> {
        let start = self.parts[&from.index()];
        let (mut routes, mut frontier) = (BTreeMap::from([(start, Vec::new())]), VecDeque::from([start]));
        while let Some(part) = frontier.pop_front() {
            for &(next, bundle) in self.adjacent.get(&part).into_iter().flatten() {
                if !routes.contains_key(&next) {
                    routes.insert(next, [&routes[&part][..], &[bundle]].concat());
                    frontier.push_back(next);
                }
            }
        }
        routes.remove(&self.parts[&to.index()]).unwrap_or_default()
    }
}

/// Raises all flows together, each until it has its demand or one of its bundles is full.
pub(crate) fn max_min(flows: &[(&[usize], f64)], mut left: Vec<f64>) -> Vec<f64> {
    let mut shares = vec![0.0; flows.len()];
    let mut rising: Vec<usize> = (0..flows.len()).collect();
    while !rising.is_empty() {
        let mut users = vec![0.0; left.len()];
        rising.iter().flat_map(|&flow| flows[flow].0).for_each(|&bundle| users[bundle] += 1.0);
        let room = |flow: usize| {
            let (route, demand) = flows[flow];
            route.iter().map(|&bundle| left[bundle] / users[bundle]).fold(demand - shares[flow], f64::min)
        };
        let rooms: Vec<f64> = rising.iter().map(|&flow| room(flow)).collect();
        let step = rooms.iter().copied().fold(f64::MAX, f64::min).max(0.0);
        rising.iter().for_each(|&flow| shares[flow] += step);
        left.iter_mut().zip(&users).for_each(|(left, users)| *left -= step * users);
        rising =
            rising.into_iter().zip(rooms).filter(|&(_, room)| room > step).map(|(flow, _)| flow).collect();
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_flows_are_filled_and_the_rest_share_their_tightest_bundle() {
        let flows: [(&[usize], f64); 4] = [(&[0], 1.0), (&[0], 50.0), (&[0, 1], 50.0), (&[1], 50.0)];
        assert_eq!(max_min(&flows, vec![11.0, 4.0]), [1.0, 8.0, 2.0, 2.0]);
    }
}
