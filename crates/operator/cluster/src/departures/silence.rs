//! Whether a machine that gives the operator no answer is dead. The fault may be the operator's own.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use keybraid_core::{MachineId, NodeStatus, Role};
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
        // Neighbours hear a node, and cannot tell its machines apart.
        let others: Vec<MachineId> = match self.survivor {
            Some(partner) => vec![partner],
            None => ever_linked_to(&operator.map, self.machine.node)
                .flat_map(|it| operator.machines_of(it))
                .collect(),
        };
        loop {
            let ask = async |other: &MachineId| {
                let report = operator.machine_status(*other).await.ok()?;
                Some((self.is_heard_in(&report.status)?, report.name))
            };
            match join_all(others.iter().map(ask)).await.into_iter().flatten().max() {
                Some((false, _)) => return Ok(()),
                Some((true, _)) if Instant::now() < deadline => sleep(ASK_EVERY).await,
                Some((true, other)) => {
                    bail!(
                        "it does not answer here, but {other:?} hears it. Mend the way to it, or switch it off"
                    )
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

    /// `None` if that machine cannot tell.
    fn is_heard_in(&self, status: &NodeStatus) -> Option<bool> {
        match self.survivor {
            Some(_) => Some(status.machine.role == Role::Active && status.machine.covered),
            None => status.links.iter().find(|link| link.peer == self.machine.node).map(|link| link.usable),
        }
    }
}
