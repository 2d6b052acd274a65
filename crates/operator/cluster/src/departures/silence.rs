//! Whether a machine that gives the operator no answer is dead. The fault may be the operator's own.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use keybraid_config::admin_api::StatusReport;
use keybraid_core::Role;
use tokio::time::{Instant, sleep, timeout};

use super::Departure;
use super::only_copies::ever_linked_to;
use crate::operator::CALL_LIMIT;

/// The others have missed a machine that has just died by then.
const NOTICED_WITHIN: Duration = Duration::from_secs(4);
const ASK_EVERY: Duration = Duration::from_millis(200);

impl Departure {
    /// Fails if another machine hears it. If none can say, the operator must at least have had the time to dial it.
    pub(super) async fn check_is_dead(&self) -> Result<()> {
        let (operator, deadline) = (&self.former, Instant::now() + NOTICED_WITHIN);
        loop {
            match self.is_heard().await {
                Some((false, _)) => return Ok(()),
                Some((true, _)) if Instant::now() < deadline => sleep(ASK_EVERY).await,
                Some((true, word)) => {
                    bail!("it does not answer here, but {word}. Mend the way to it, or switch it off")
                }
                None => break,
            }
        }
        let endpoint = operator.machines[&self.machine].lock().await.endpoint.clone();
        ensure!(
            timeout(CALL_LIMIT / 2, endpoint.addresses()).await.is_ok_and(|found| found.is_ok()),
            "it may be running: DNS here is slow or lacks its name, and no other machine says that it is gone"
        );
        Ok(())
    }

    /// With who hears it. `None` if no machine that can tell answers.
    async fn is_heard(&self) -> Option<(bool, String)> {
        let (operator, node) = (&self.former, self.machine.node);
        if let Some(partner) = self.survivor
            && let Ok(StatusReport { name, status, .. }) = operator.machine_status(partner).await
            && let role @ (Role::Active | Role::Standby | Role::CatchingUp) = status.machine.role
        {
            // One that still follows it is given the time to take over, and is then asked again.
            return Some((role == Role::Active && status.machine.covered, format!("{name:?} hears it")));
        }
        // Neighbours hear whichever of a node's machines is active.
        let whom = if self.survivor.is_some() { "it or its partner" } else { "it" };
        let ask = async |neighbour| {
            let StatusReport { name, status, .. } = operator.machine_status(neighbour).await.ok()?;
            let link = status.links.iter().find(|link| link.peer == node)?;
            Some((link.usable, format!("{name:?} hears {whom}")))
        };
        let neighbours = ever_linked_to(&operator.map, node).flat_map(|it| operator.machines_of(it));
        join_all(neighbours.map(ask)).await.into_iter().flatten().max()
    }
}
