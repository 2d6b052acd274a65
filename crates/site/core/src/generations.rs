//! The links' generations under which this node's key was gathered, which say what key must go when the map changes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::planted::{self, Bug};
use crate::{LinkEnds, NodeId, Topology};

/// A disk that has none dates from before links had generations, when every link was in its first.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Generations(BTreeMap<LinkEnds, u32>);

impl Generations {
    pub fn of(topology: &Topology) -> Self {
        Self(topology.links().iter().map(|link| (link.ends, link.generation)).collect())
    }

    /// Whether a link of this path has been retired, or a device has left it, since these were the generations.
    pub fn has_changed(&self, now: &Topology, path: &[NodeId]) -> bool {
        let then = |a, b| self.0.get(&LinkEnds::new(a, b)).copied().unwrap_or(0);
        path.windows(2).any(|hop| now.generation(hop[0], hop[1]) != Some(then(hop[0], hop[1])))
            && !planted::has(Bug::KeepOldDevicesKey)
    }
}
