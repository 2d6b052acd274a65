//! Divides a large network into parts that are small enough to watch each second.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};
use keybraid_config::NetworkMap;
use keybraid_core::NodeId;

/// A city is a routing area of several nodes, with the trunk relays that are nearest to it.
/// It is named by its area's first node.
pub(crate) struct Cities {
    by_node: Vec<NodeId>,
    around: Option<NodeId>,
}

impl Cities {
    /// Only the city `around` a node is watched, if one is given.
    pub fn new(map: &NetworkMap, around: Option<NodeId>) -> Result<Self> {
        ensure!(around.is_none_or(|node| node.index() < map.nodes.len()), "the map has no such city");
        let (topology, ids) = (map.topology()?, map.ids()?);
        let mut neighbours = vec![Vec::new(); map.nodes.len()];
        let mut found = BTreeMap::new();
        for [a, b] in map.links.iter().map(|link| link.ends.each_ref().map(|end| ids[end])) {
            neighbours[a.index()].push(b);
            neighbours[b.index()].push(a);
            if topology.areas.of(a) == topology.areas.of(b) {
                found.extend([a, b].map(|end| (end, topology.areas.of(end).first())));
            }
        }
        let mut frontier = VecDeque::from_iter(found.clone());
        while let Some((node, city)) = frontier.pop_front() {
            for &next in &neighbours[node.index()] {
                found.entry(next).or_insert_with(|| {
                    frontier.push_back((next, city));
                    city
                });
            }
        }
        // No link leads to an arbiter, and it must be watched somewhere.
        let first = found.values().copied().min().unwrap_or(NodeId(0));
        let city = |id: u16| found.get(&NodeId(id)).copied().unwrap_or(first);
        Ok(Self { by_node: (0..).take(map.nodes.len()).map(city).collect(), around })
    }

    pub fn of(&self, node: NodeId) -> NodeId {
        self.by_node[node.index()]
    }

    pub fn is_watched(&self, node: NodeId) -> bool {
        self.around.is_none_or(|around| self.by_node.get(node.index()) == Some(&self.of(around)))
    }
}
