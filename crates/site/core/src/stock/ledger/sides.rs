//! The parts into which the network would fall without this node. A pad can reach a recovery node only within one.

use crate::{NodeId, Topology};

/// For each node, one of this node's neighbours that it would still reach.
#[derive(Default, PartialEq)]
pub(crate) struct Sides(Vec<Option<NodeId>>);

impl Sides {
    pub fn without(me: NodeId, topology: &Topology) -> Self {
        let mut sides = vec![None; topology.node_slots()];
        for &(first, _) in topology.neighbours(me) {
            let mut frontier = vec![first];
            while let Some(node) = frontier.pop() {
                if node != me && sides[node.index()].is_none() {
                    sides[node.index()] = Some(first);
                    frontier.extend(topology.neighbours(node).iter().map(|(next, _)| *next));
                }
            }
        }
        Self(sides)
    }

    /// Whether a pad there would be of use to this recovery node, if there is one.
    pub fn suits(&self, keeper: NodeId, heir: Option<NodeId>) -> bool {
        let side = |node: NodeId| self.0.get(node.index()).copied().flatten();
        heir.is_none_or(|heir| side(heir).is_some() && side(heir) == side(keeper))
    }
}
