//! The IDs that have crossed a gateway are kept by most of a few nodes, and pass to others as those retire.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use keybraid_config::NetworkMap;
use keybraid_core::NodeId;
use keybraid_gateway::Register;

use super::{Departure, ever_linked_to};
use crate::Deployment;

impl Departure {
    /// For a node that retires. Some ID might be known only to those that leave together.
    pub(super) fn check_a_keeper_of_its_ids_stays(&self, deployment: &Deployment) -> Result<()> {
        let gateways = deployment.all_gateways();
        let is_retired =
            |map: &NetworkMap, node: &NodeId| map.nodes.get(node.index()).is_none_or(|it| it.retired);
        for &gateway in gateways.iter().filter(|it| it.index() < self.former.map.nodes.len()) {
            let [before, after]: [BTreeSet<NodeId>; 2] = [&self.former.map, &deployment.map].map(|map| {
                // A link that this change retires is noted only when it is saved.
                let neighbours =
                    ever_linked_to(&self.former.map, gateway).chain(ever_linked_to(map, gateway));
                Register::keepers(gateway, neighbours, &gateways, |it| is_retired(map, it))
            });
            let leaving = Vec::from_iter(before.iter().filter(|it| is_retired(&deployment.map, it)));
            ensure!(
                after.is_empty()
                    || !leaving.contains(&&self.machine.node)
                    || leaving.len() < Register::to_store(before.len()).max(2),
                "only {:?} may know some IDs that have crossed the gateway {:?}. Retire them one at a time",
                Vec::from_iter(leaving.into_iter().map(|it| deployment.name(*it))),
                deployment.name(gateway)
            );
        }
        Ok(())
    }
}
