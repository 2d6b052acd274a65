//! Whether a machine that gives the operator no answer is dead. The fault may be the operator's own.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{join_all, ready, try_join_all};
use futures_util::{StreamExt, stream};
use keybraid_config::Edition;
use keybraid_config::admin_api::{HEARS_PATH, IN_FORCE_PATH, StatusReport};
use keybraid_core::{MachineId, NodeId, Role};
use keybraid_etsi::{ApiError, Request};
use tokio::time::{Instant, sleep, timeout};

use crate::departures::ever_linked_to;
use crate::operator::CALL_LIMIT;
use crate::{NODES_AT_ONCE, Operator};

/// The others have missed a machine that has just died by then.
const NOTICED_WITHIN: Duration = Duration::from_secs(4);
/// A machine that another hears has usually taken a small edition from it by then.
const SPREADS_WITHIN: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(200);

impl Operator {
    /// Tests the operator's word that these machines, which have not answered, have stopped.
    pub async fn check_have_stopped(&self, silent: &[MachineId]) -> Result<()> {
        let check = async |&machine: &MachineId| {
            let partner = self.machines_of(machine.node).find(|it| !silent.contains(it));
            let checked = self.check_is_unheard(machine, partner).await;
            checked.with_context(|| format!("{:?} has not stopped", self.map.machine_name(machine)))
        };
        try_join_all(silent.iter().map(check)).await.map(drop)
    }

    /// Adds to the failure to send a machine this edition what the machines beside it know. It is still a failure: the
    /// word is second-hand, and says nothing of the machine's own files.
    pub(crate) async fn with_word_of(
        &self,
        machine: MachineId,
        edition: &Edition,
        cause: anyhow::Error,
    ) -> anyhow::Error {
        if cause.is::<ApiError>() {
            return cause;
        }
        let name = serde_json::to_vec(&self.map.machine_name(machine)).expect("a name is plain data");
        let (request, mut last) = (Request::post(IN_FORCE_PATH, name), None);
        let ask = async |other| {
            let id = self.call_machine(other, &request).await.ok()?.json::<Option<String>>().ok()??;
            Some((id == edition.id(), self.map.machine_name(other)))
        };
        let nodes = ever_linked_to(&self.map, machine.node).chain([machine.node]);
        let near = Vec::from_iter(nodes.flat_map(|it| self.machines_of(it)).filter(|it| *it != machine));
        let watch = async {
            while let Some(word) = stream::iter(near.clone())
                .map(ask)
                .buffer_unordered(NODES_AT_ONCE)
                .filter_map(ready)
                .next()
                .await
                && !last.insert(word).0
            {
                sleep(ASK_EVERY).await;
            }
        };
        let _ = timeout(SPREADS_WITHIN, watch).await;
        match last {
            Some((true, by)) => {
                anyhow!("{cause:#}. But {by:?} hears it, and says that it has this edition in force")
            }
            Some((false, by)) => anyhow!(
                "{cause:#}. {by:?} hears it, and says that it does not have this edition in force yet"
            ),
            None => cause,
        }
    }

    /// Fails if another machine hears it. If none can say, the operator must at least have had the time to dial it.
    pub(crate) async fn check_is_dead(&self, machine: MachineId, partner: Option<MachineId>) -> Result<()> {
        if self.check_is_unheard(machine, partner).await? {
            return Ok(());
        }
        let endpoint = self.machines[&machine].lock().await.endpoint.clone();
        ensure!(
            timeout(CALL_LIMIT / 2, endpoint.addresses()).await.is_ok_and(|found| found.is_ok()),
            "it may be running: DNS here is slow or lacks its name, and no other machine says that it is gone"
        );
        // The name may be known only from a look-up that outlasted the question.
        ensure!(self.certificate_of(machine).await.is_err(), "it is running, but answered late. Try again");
        Ok(())
    }

    /// Returns whether any machine could say.
    async fn check_is_unheard(&self, machine: MachineId, partner: Option<MachineId>) -> Result<bool> {
        let deadline = Instant::now() + NOTICED_WITHIN;
        loop {
            match self.is_heard(machine, partner).await {
                Some((true, _)) if Instant::now() < deadline => sleep(ASK_EVERY).await,
                Some((true, word)) => {
                    bail!("it does not answer here, but {word}. Mend the way to it, or switch it off")
                }
                word => return Ok(word.is_some()),
            }
        }
    }

    /// With who hears it. `None` if no machine that can tell answers.
    async fn is_heard(&self, machine: MachineId, partner: Option<MachineId>) -> Option<(bool, String)> {
        let (nearby, hearer) =
            tokio::join!(self.is_heard_nearby(machine.node, partner), self.any_that_hears(machine));
        match (nearby, hearer) {
            (None | Some((false, _)), Some(it)) => {
                Some((true, format!("{:?} hears it", self.map.machine_name(it))))
            }
            (nearby, _) => nearby,
        }
    }

    async fn any_that_hears(&self, machine: MachineId) -> Option<MachineId> {
        // The two sides of a race can give one number to different nodes.
        let request = Request::post(HEARS_PATH, serde_json::to_vec(&self.map.machine_name(machine)).ok()?);
        let ask = async |other| {
            self.call_machine(other, &request).await.ok()?.json::<bool>().ok()?.then_some(other)
        };
        let others = stream::iter(self.map.machines().filter(|it| *it != machine));
        others.map(ask).buffer_unordered(NODES_AT_ONCE).filter_map(ready).next().await
    }

    /// By the status of its partner or its neighbours, which every release gives.
    async fn is_heard_nearby(&self, node: NodeId, partner: Option<MachineId>) -> Option<(bool, String)> {
        if let Some(partner) = partner
            && let Ok(StatusReport { name, status, .. }) = self.machine_status(partner).await
            && let role @ (Role::Active | Role::Standby | Role::CatchingUp) = status.machine.role
        {
            return Some(match role {
                Role::Active => (status.machine.covered, format!("{name:?} hears it")),
                _ => (true, format!("{name:?} follows it")),
            });
        }
        // Neighbours hear whichever of a node's machines is active.
        let whom = if partner.is_some() { "it or its partner" } else { "it" };
        let ask = async |neighbour| {
            let StatusReport { name, status, .. } = self.machine_status(neighbour).await.ok()?;
            let link = status.links.iter().find(|link| link.peer == node)?;
            Some((link.usable, format!("{name:?} hears {whom}")))
        };
        let neighbours = ever_linked_to(&self.map, node).flat_map(|it| self.machines_of(it));
        join_all(neighbours.map(ask)).await.into_iter().flatten().max()
    }
}
