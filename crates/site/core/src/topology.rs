//! The map of nodes and links that every node is given.

pub(crate) mod areas;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use areas::{Area, Areas};

use crate::{Guarantees, LinkEnds, NodeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkSpec {
    pub ends: LinkEnds,
    /// The nominal rate. It sizes pools and floors; routing follows the key really left.
    pub bytes_per_s: u32,
    /// The seconds between its bursts, if they are too rare to be learnt in time, as a satellite's are. Otherwise 0.
    pub burst_s: u32,
    /// Changes whenever a device leaves the link. No key is used that came from an earlier one.
    pub generation: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    links: Vec<LinkSpec>,
    /// For each node, its neighbours and the index of the link to each.
    adjacent: Vec<Vec<(NodeId, usize)>>,
    /// For each link, whether another path joins its ends.
    has_detour: Vec<bool>,
    typical_bytes_per_s: u32,
    drained: BTreeSet<NodeId>,
    /// The nodes that an operator has removed for good. One that only has no links may still hold keys.
    pub retired: BTreeSet<NodeId>,
    /// The nodes whose standby an operator has removed. One that only has none may have got one in a later map.
    pub removed_standbys: BTreeSet<NodeId>,
    /// Every list of witnesses that the operator has signed for a node which may be [recovered](crate::Recovery).
    pub witness_lists: BTreeMap<NodeId, Vec<Vec<NodeId>>>,
    /// The longest `key_lifetime_s` that the operator has signed for each node, unless that is the default.
    pub longest_lifetimes_s: BTreeMap<NodeId, u64>,
    /// The links that earlier maps had. Either end may still keep pads of the other's keys.
    pub former_links: BTreeSet<LinkEnds>,
    pub guarantees: Guarantees,
    pub areas: Areas,
    /// The last that every machine is known to speak. `None` for this release's.
    pub protocol: Option<u32>,
}

impl Topology {
    /// `drained` nodes relay for others only where there is no other way.
    pub fn new(links: Vec<LinkSpec>, drained: BTreeSet<NodeId>) -> Self {
        let nodes = links.iter().map(|link| link.ends.follower.index() + 1).max().unwrap_or(0);
        let mut adjacent = vec![Vec::new(); nodes];
        for (index, LinkSpec { ends, .. }) in links.iter().enumerate() {
            adjacent[ends.leader.index()].push((ends.follower, index));
            adjacent[ends.follower.index()].push((ends.leader, index));
        }
        let has_detour =
            links.iter().enumerate().map(|(link, it)| has_detour(&adjacent, link, it.ends)).collect();
        let areas = Areas::find(&adjacent);
        let mut rates = Vec::from_iter(links.iter().map(|link| link.bytes_per_s));
        rates.sort_unstable();
        let typical_bytes_per_s = rates.get(rates.len() / 2).copied().unwrap_or(0);
        Self { links, adjacent, has_detour, typical_bytes_per_s, drained, areas, ..Self::default() }
    }

    /// The same in all else.
    pub fn with_links(&self, links: Vec<LinkSpec>) -> Self {
        let Self { links, adjacent, has_detour, typical_bytes_per_s, areas, .. } =
            Self::new(links, BTreeSet::new());
        Self { links, adjacent, has_detour, typical_bytes_per_s, areas, ..self.clone() }
    }

    /// Replaces the areas, so that a test can have them on a small map. Nodes with the same label make one.
    pub fn divide(&mut self, label: impl Fn(NodeId) -> u16) {
        let nodes = || (0..self.node_slots() as u16).map(NodeId);
        let lowest = |node| nodes().find(|other| label(*other) == label(node)).unwrap_or(node);
        self.areas = Areas::new(nodes().map(lowest).map(Area).collect(), &self.adjacent);
    }

    /// Whether what came with this protocol may be sent and stored. After an upgrade that waits for `admin finalise`.
    pub fn allows(&self, protocol: u32) -> bool {
        self.protocol.is_none_or(|in_force| in_force >= protocol)
    }

    /// The median rate of all links.
    pub(crate) fn typical_bytes_per_s(&self) -> u32 {
        self.typical_bytes_per_s.max(1)
    }

    pub fn links(&self) -> &[LinkSpec] {
        &self.links
    }

    /// One more than the highest node number.
    pub fn node_slots(&self) -> usize {
        self.adjacent.len()
    }

    pub fn neighbours(&self, node: NodeId) -> &[(NodeId, usize)] {
        self.adjacent.get(node.index()).map_or(&[], Vec::as_slice)
    }

    pub fn link_index(&self, a: NodeId, b: NodeId) -> Option<usize> {
        self.neighbours(a).iter().find(|(peer, _)| *peer == b).map(|(_, index)| *index)
    }

    /// Its neighbours and its former ones, without those that are retired.
    pub fn ever_linked_to(&self, node: NodeId) -> BTreeSet<NodeId> {
        self.neighbours_so_far(node).into_iter().filter(|peer| !self.retired.contains(peer)).collect()
    }

    /// The same, with those that have retired.
    pub fn neighbours_so_far(&self, node: NodeId) -> BTreeSet<NodeId> {
        let former = self.former_links.iter().filter(|ends| ends.leader == node || ends.follower == node);
        let former = former.flat_map(|ends| [ends.leader, ends.follower]);
        let all = self.neighbours(node).iter().map(|(peer, _)| *peer).chain(former);
        all.filter(|peer| *peer != node).collect()
    }

    /// Whether the two have a link, and a path that avoids it.
    pub(crate) fn is_on_ring(&self, a: NodeId, b: NodeId) -> bool {
        self.link_index(a, b).is_some_and(|link| self.has_detour[link])
    }

    /// `None` if the two have no link.
    pub fn generation(&self, a: NodeId, b: NodeId) -> Option<u32> {
        Some(self.links[self.link_index(a, b)?].generation)
    }

    pub(crate) fn generations_along(&self, path: &[NodeId]) -> Vec<u32> {
        let mut all = Vec::from_iter(path.windows(2).map(|hop| self.generation(hop[0], hop[1]).unwrap_or(0)));
        while all.pop_if(|last| *last == 0).is_some() {}
        all
    }

    /// Of two neighbours that are as sound, the higher keeps the node's pads.
    pub(crate) fn merit_as_keeper(&self, node: NodeId, neighbour: NodeId) -> impl Ord + use<> {
        let rate = self.link_index(node, neighbour).map(|it| self.links[it].bytes_per_s);
        (!self.is_drained(neighbour), rate, Reverse(neighbour))
    }

    pub fn is_drained(&self, node: NodeId) -> bool {
        self.drained.contains(&node)
    }
}

fn has_detour(adjacent: &[Vec<(NodeId, usize)>], avoided: usize, ends: LinkEnds) -> bool {
    let (mut is_seen, mut frontier) = (vec![false; adjacent.len()], VecDeque::from([ends.leader]));
    while !is_seen[ends.follower.index()]
        && let Some(node) = frontier.pop_front()
    {
        for &(next, link) in &adjacent[node.index()] {
            if link != avoided && !std::mem::replace(&mut is_seen[next.index()], true) {
                frontier.push_back(next);
            }
        }
    }
    is_seen[ends.follower.index()]
}
