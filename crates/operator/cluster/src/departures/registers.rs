//! The IDs that have crossed a gateway are kept by most of a few nodes, and pass to others as those retire.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use keybraid_config::NetworkMap;
use keybraid_core::NodeId;
use keybraid_core::wire::AFTER_0_4;
use keybraid_gateway::Register;
use tokio::time::{Instant, sleep};

use super::{Departure, ever_linked_to};
use crate::Deployment;

/// The keepers may be copying after the change before this one.
const COPIED_WITHIN: Duration = Duration::from_secs(5);

fn is_retired(map: &NetworkMap, node: &NodeId) -> bool {
    map.nodes.get(node.index()).is_none_or(|it| it.retired)
}

impl Departure {
    /// For a node that retires. Some ID might be known only to those that leave together, or to keepers of an earlier map.
    pub(super) async fn check_a_keeper_of_its_ids_stays(&self, deployment: &Deployment) -> Result<()> {
        let (gateways, former, node) = (deployment.all_gateways(), &self.former.map, self.machine.node);
        for &gateway in gateways.iter().filter(|it| it.index() < former.nodes.len()) {
            let [before, after]: [BTreeSet<NodeId>; 2] = [former, &deployment.map].map(|map| {
                // A link that this change retires is noted only when it is saved.
                let neighbours = ever_linked_to(former, gateway).chain(ever_linked_to(map, gateway));
                Register::keepers(gateway, neighbours, &gateways, |it| is_retired(map, it))
            });
            if !is_retired(&deployment.map, &node) {
                continue;
            }
            if after.is_empty() {
                if before.contains(&node) && former.formats.allows(AFTER_0_4) {
                    self.check_its_ids_have_lapsed(deployment.name(gateway)).await?;
                }
                continue;
            }
            let leaving = Vec::from_iter(before.iter().filter(|it| is_retired(&deployment.map, it)));
            ensure!(
                !leaving.contains(&&node) || leaving.len() < Register::to_store(before.len()).max(2),
                "only {:?} may know some IDs that have crossed the gateway {:?}. Retire them one at a time",
                Vec::from_iter(leaving.into_iter().map(|it| deployment.name(*it))),
                deployment.name(gateway)
            );
            if former.formats.allows(AFTER_0_4) {
                self.check_keepers_have_copied(deployment, gateway, &gateways).await?;
            }
        }
        Ok(())
    }

    /// No node is left to take the register over, and a later gateway would give its IDs to other pairs.
    async fn check_its_ids_have_lapsed(&self, gateway: &str) -> Result<()> {
        let status = self.former.machine_status(self.machine).await.ok();
        let last = format!("no other node can keep the IDs that have crossed the gateway {gateway:?}");
        match status.and_then(|it| it.gateway.ids_kept_s) {
            Some(0) => Ok(()),
            Some(kept_s) => bail!("{last}. It must remember them for {} more minutes", kept_s.div_ceil(60)),
            None => bail!("{last}, and it has not said whether it still has any"),
        }
    }

    /// A register that no book has ever had whole has taken in no key, so nothing waits for it.
    async fn check_keepers_have_copied(
        &self,
        deployment: &Deployment,
        gateway: NodeId,
        gateways: &BTreeSet<NodeId>,
    ) -> Result<()> {
        let (map, name) = (&self.former.map, deployment.name(gateway));
        let (neighbours, has_gone) = (|| ever_linked_to(map, gateway), |it: &NodeId| is_retired(map, it));
        let candidates = Register::candidates(neighbours(), gateways, has_gone);
        if !candidates.contains(&self.machine.node) {
            return Ok(());
        }
        let keepers = Register::keepers(gateway, neighbours(), gateways, has_gone);
        let keepers = BTreeSet::from_iter(keepers.into_iter().map(|it| &map.nodes[it.index()].name));
        let has_retired = |it: &NodeId| map.nodes.get(it.index()).is_some_and(|it| it.retired);
        let retired = Register::retirements(neighbours(), gateways, has_retired);
        let deadline = Instant::now() + COPIED_WITHIN;
        loop {
            let machines = map.machines().filter(|it| candidates.contains(&it.node));
            let notes = join_all(machines.map(async |machine| {
                let (noted, then) =
                    self.former.machine_status(machine).await.ok()?.gateway.keepers_noted.remove(name)?;
                let is_current = then == retired && noted.iter().eq(keepers.iter().copied());
                Some(is_current && !is_retired(&deployment.map, &machine.node))
            }));
            if notes.await.into_iter().flatten().max() != Some(false) {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "it may have IDs that have crossed the gateway {name:?}, and that {keepers:?} have yet to copy. Start \
                 those, and every node that has been linked to {name:?}"
            );
            sleep(Duration::from_millis(200)).await;
        }
    }
}
