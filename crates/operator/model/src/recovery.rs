//! One entry of a scenario's list of recovery sites.

use keybraid_core::NodeId;
use serde::{Deserialize, Serialize};

use crate::network::{Names, Network};
use crate::source::{Mistake, require};

/// Gives every application at a node a recovery node. `N` is how nodes are named: by number, or in a file by name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoverySites<N = NodeId> {
    pub node: N,
    /// Its pairs take these in turn.
    pub at: Vec<N>,
}

impl RecoverySites<String> {
    pub(crate) fn of(sites: &RecoverySites, network: &Network) -> Self {
        let name = |node: &NodeId| network.node(*node).name.clone();
        Self { node: name(&sites.node), at: sites.at.iter().map(name).collect() }
    }

    pub(crate) fn resolve(&self, network: &Network, names: &Names) -> Result<RecoverySites, Mistake> {
        let node = names.id("node", &self.node)?;
        let at = self.at.iter().map(|name| names.id("at", name)).collect::<Result<Vec<_>, _>>()?;
        let is_fit = !at.is_empty() && at.iter().all(|it| *it != node && !network.node(*it).relay_only);
        require(is_fit, "at", || "`at` must name other nodes, which are not `relay_only`".into())?;
        Ok(RecoverySites { node, at })
    }
}
