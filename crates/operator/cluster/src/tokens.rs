//! A moved master's tokens follow it from its former homes, which must run until they have.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use keybraid_core::{MachineId, NodeId};
use tokio::time::{Instant, sleep};

use crate::{NODES_AT_ONCE, Operator};

const FETCHING: Duration = Duration::from_secs(20);
const ASK_EVERY: Duration = Duration::from_millis(50);

impl Operator {
    /// Returns once none of these machines awaits tokens from a node that `is_former_home`.
    pub async fn wait_for_tokens(
        &self,
        machines: impl Iterator<Item = MachineId>,
        is_former_home: impl Fn(NodeId) -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + FETCHING;
        let wait = async |machine| loop {
            let report = self.machine_status(machine).await?;
            let Some(home) = report.status.awaited_tokens.into_iter().find(|it| is_former_home(*it)) else {
                return Ok(());
            };
            ensure!(
                Instant::now() < deadline,
                "{:?} has yet to fetch its masters' tokens from {:?}, or from its recorders after --stopped",
                report.name,
                self.map.nodes.get(home.index()).map_or("a new node", |it| &it.name)
            );
            sleep(ASK_EVERY).await;
        };
        stream::iter(machines).map(wait).buffer_unordered(NODES_AT_ONCE).try_collect().await
    }
}
