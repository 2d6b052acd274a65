//! Divides a large map into areas and a backbone.
//!
//! A mesh is full of short rings, and a trunk is on none. So an area is what short rings hold together, with the
//! sites that hang from it, and the backbone is every link between two areas. A relay on a trunk is an area by itself.
//! Nodes with the same map find the same areas, whatever the order of its links.

use std::collections::{BTreeMap, BTreeSet};

use crate::{LinkEnds, NodeId};

/// A map with no more linked nodes than this is one area.
const SMALL_NETWORK: usize = 300;
/// The most links in a ring that counts as short.
const SHORT_RING: usize = 6;

/// For each node, its neighbours and the index of the link to each.
type Adjacent = [Vec<(NodeId, usize)>];

/// An area is named by its lowest node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Area(pub(super) NodeId);

impl Area {
    pub fn first(self) -> NodeId {
        self.0
    }
}

/// One link, in one direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hop {
    pub from: NodeId,
    pub to: NodeId,
    /// Its index in the topology.
    pub link: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Areas {
    /// Empty if the map is one area.
    by_node: Vec<Area>,
    /// The hops out of each area that has more than one node.
    exits: BTreeMap<Area, Vec<Hop>>,
}

impl Areas {
    pub(crate) fn find(adjacent: &Adjacent) -> Self {
        if adjacent.iter().filter(|links| !links.is_empty()).count() <= SMALL_NETWORK {
            return Self::default();
        }
        let mut found = vec![None; adjacent.len()];
        for first in (0..adjacent.len() as u16).map(NodeId) {
            let mut frontier = Vec::from_iter(found[first.index()].is_none().then_some(first));
            found[first.index()].get_or_insert(Area(first));
            while let Some(node) = frontier.pop() {
                for &(next, _) in &adjacent[node.index()] {
                    if found[next.index()].is_none() && holds_together(adjacent, node, next) {
                        found[next.index()] = Some(Area(first));
                        frontier.push(next);
                    }
                }
            }
        }
        Self::new(found.into_iter().flatten().collect(), adjacent)
    }

    pub(super) fn new(by_node: Vec<Area>, adjacent: &Adjacent) -> Self {
        let linked = by_node.iter().zip(adjacent).filter(|(_, links)| !links.is_empty());
        if BTreeSet::from_iter(linked.map(|(area, _)| area)).len() <= 1 {
            return Self::default();
        }
        let nodes = || (0..).map(NodeId).zip(by_node.iter().copied());
        let shared = nodes().filter(|(node, area)| *node != area.first());
        let mut exits = BTreeMap::from_iter(shared.map(|(_, area)| (area, Vec::new())));
        for (from, area) in nodes() {
            let leaving = adjacent[from.index()].iter().filter(|(to, _)| by_node[to.index()] != area);
            exits.entry(area).and_modify(|it| it.extend(leaving.map(|&(to, link)| Hop { from, to, link })));
        }
        Self { by_node, exits }
    }

    /// `None` if the area is a single node.
    pub(crate) fn exits(&self, area: Area) -> Option<&[Hop]> {
        self.exits.get(&area).map(Vec::as_slice)
    }

    pub fn is_divided(&self) -> bool {
        !self.by_node.is_empty()
    }

    pub fn of(&self, node: NodeId) -> Area {
        let unlinked = Area(if self.is_divided() { node } else { NodeId(0) });
        self.by_node.get(node.index()).copied().unwrap_or(unlinked)
    }

    pub fn is_backbone(&self, link: LinkEnds) -> bool {
        self.of(link.leader) != self.of(link.follower)
    }

    /// Whether `node` takes reports of `link` and passes them on. It always does for a link of its own.
    pub fn hears(&self, node: NodeId, link: LinkEnds) -> bool {
        self.is_backbone(link) || self.of(link.leader) == self.of(node)
    }
}

/// Whether the link between these two is on a short ring, or is the only link of one of them.
fn holds_together(adjacent: &Adjacent, from: NodeId, to: NodeId) -> bool {
    let neighbours = |node: NodeId| adjacent[node.index()].iter().map(|(next, _)| *next);
    let mut layer = Vec::from_iter(neighbours(from).filter(|next| *next != to));
    if layer.is_empty() || neighbours(to).len() == 1 {
        return true;
    }
    let mut seen = BTreeSet::from_iter(layer.iter().copied().chain([from]));
    (2..SHORT_RING).any(|_| {
        layer = layer.iter().flat_map(|node| neighbours(*node)).filter(|next| seen.insert(*next)).collect();
        seen.contains(&to)
    })
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::{LinkSpec, Topology};

    /// The nodes of a city and of the trunk that leaves it.
    pub const BLOCK: u16 = 30;

    /// A ring of cities. In each block, nodes 0 to 24 are a square grid, 25 hangs from 12, and 26 to 29 are a trunk from 24.
    pub fn ring_of_cities(cities: u16) -> Topology {
        let across = (0..25).filter(|node| node % 5 < 4).map(|node| (node, node + 1));
        let others = [(12, 25), (24, 26), (26, 27), (27, 28), (28, 29), (29, 30)];
        let block = Vec::from_iter(across.chain((0..20).map(|node| (node, node + 5))).chain(others));
        let node = |city: u16, place: u16| (city * BLOCK + place) % (cities * BLOCK);
        map((0..cities).flat_map(|city| block.iter().map(move |&(a, b)| (node(city, a), node(city, b)))))
    }

    pub fn ends(a: u16, b: u16) -> LinkEnds {
        LinkEnds::new(NodeId(a), NodeId(b))
    }

    fn map(links: impl Iterator<Item = (u16, u16)>) -> Topology {
        let spec = |(a, b)| LinkSpec { ends: ends(a, b), bytes_per_s: 4000, burst_s: 0, generation: 0 };
        Topology::new(links.map(spec).collect(), BTreeSet::new())
    }

    fn heard(topology: &Topology, node: u16) -> usize {
        topology.links().iter().filter(|link| topology.areas.hears(NodeId(node), link.ends)).count()
    }

    #[test]
    fn a_node_hears_of_its_own_city_and_the_trunks() {
        let topology = ring_of_cities(20);
        assert_eq!(topology.links().len(), 20 * 46);
        assert_eq!([0, 24, 25, 26].map(|node| heard(&topology, node)), [141, 141, 141, 100]);
        for LinkSpec { ends, .. } in topology.links() {
            assert!(topology.areas.hears(ends.leader, *ends) && topology.areas.hears(ends.follower, *ends));
        }
    }

    #[test]
    fn all_is_heard_in_a_small_network_a_single_mesh_or_a_long_ring() {
        let mesh = map((0..400).flat_map(|node| [(node, node + 1), (node, node + 2)]));
        let ring = map((0..400).map(|node| (node, (node + 1) % 400)));
        assert!(!ring_of_cities(10).areas.is_divided() && !mesh.areas.is_divided());
        for topology in [ring_of_cities(10), mesh, ring] {
            assert_eq!(heard(&topology, 7), topology.links().len());
        }
    }

    #[test]
    fn the_order_of_links_does_not_matter() {
        let topology = ring_of_cities(12);
        let reversed = Topology::new(topology.links().iter().rev().copied().collect(), BTreeSet::new());
        assert_eq!(reversed.areas.by_node, topology.areas.by_node);
    }

    #[test]
    fn a_ring_of_six_is_in_an_area_and_one_of_seven_is_not() {
        for (length, is_backbone) in [(6, false), (7, true)] {
            let ring = (0..length).map(|node| (node, (node + 1) % length));
            let topology = map(ring.chain((length - 1..400).map(|node| (node, node + 1))));
            assert_eq!(topology.areas.is_backbone(ends(0, 1)), is_backbone);
        }
    }
}
