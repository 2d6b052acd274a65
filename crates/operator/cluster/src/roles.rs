//! Changing which of a node's two machines is the active one.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use keybraid_core::{MachineId, NodeId, NodeStatus, Role, Voters};
use keybraid_etsi::Request;
use keybraid_model::Exposure;
use keybraid_node::admin_api::{HAND_OVER_PATH, STOP_PATH, TAKE_OVER_PATH};
use tokio::time::{Instant, sleep};

use crate::Operator;
use crate::operator::NODES_AT_ONCE;

/// A change of role takes a fraction of a second, and a standby that is catching up a little longer.
const PATIENCE: Duration = Duration::from_secs(10);
/// A machine tries its missing connections once a minute.
const CONNECTING: Duration = Duration::from_secs(80);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

impl Operator {
    /// Makes this machine the active one, with its partner's consent. Returns once both are in step again.
    pub async fn hand_over(&self, to: MachineId) -> Result<()> {
        self.require_standby(to.node)?;
        if self.machine_status(to).await?.status.machine.role == Role::Active {
            return Ok(());
        }
        self.wait_for(to, "in step", |status| status.machine.role == Role::Standby).await?;
        self.wait_until_connected(to).await?;
        // The active machine ignores the order until it, too, knows that they are in step.
        let deadline = Instant::now() + PATIENCE;
        while self.machine_status(to.partner()).await?.status.machine.role == Role::Active {
            ensure!(Instant::now() < deadline, "{} has not given way", self.describe(to.partner()));
            self.order(to.partner(), HAND_OVER_PATH).await?;
            sleep(10 * POLL_INTERVAL).await;
        }
        self.wait_for(to, "active", is_serving).await?;
        self.wait_for(to.partner(), "in step", |status| status.machine.role == Role::Standby).await
    }

    /// The operator's word that this machine's partner has stopped, and will stay so or start afresh.
    pub async fn take_over(&self, machine: MachineId) -> Result<()> {
        self.require_standby(machine.node)?;
        let [name, partner] = [machine, machine.partner()].map(|it| self.map.machine_name(it));
        match tokio::join!(self.machine_status(machine), self.machine_status(machine.partner())) {
            (Ok(_), Ok(_)) => bail!("{partner:?} is running; stop it first"),
            (Err(_), Ok(other)) if other.status.machine.role == Role::Active => {
                bail!("{name:?} does not answer, and {partner:?} is serving already")
            }
            (Err(_), Ok(_)) => bail!(
                "{name:?} does not answer, but {partner:?} does. If {name:?} is off, run `keybraid admin take-over {partner}`"
            ),
            (own, Err(_)) => own?,
        };
        self.vouch_for(machine).await
    }

    /// The same for every machine that waits and whose partner does not answer. Returns how each fared.
    pub async fn take_over_all(&self) -> Vec<(MachineId, Result<()>)> {
        let reports = self.statuses().await.into_iter();
        let roles: BTreeMap<_, _> =
            reports.filter_map(|(machine, report)| Some((machine, report.ok()?.status.machine))).collect();
        let waiting = roles.iter().filter(|(machine, status)| {
            status.has_standby && status.role == Role::Waiting && !roles.contains_key(&machine.partner())
        });
        join_all(waiting.map(async |(machine, _)| (*machine, self.vouch_for(*machine).await))).await
    }

    /// What it would take to stop a site, with the voters that are in force. Also the sites that have yet
    /// to move to their configured ones.
    pub async fn exposure(&self) -> (Option<Exposure>, Vec<String>) {
        let has_standby = |node: NodeId| self.map.nodes[node.index()].standby.is_some();
        let name = |node: NodeId| self.map.nodes[node.index()].name.clone();
        let sites = self.node_ids().filter(|node| has_standby(*node));
        let (mut lists, mut changing) = (BTreeMap::new(), Vec::new());
        let asked = stream::iter(sites).map(async |site| (site, self.status(site).await));
        for (site, report) in asked.buffered(NODES_AT_ONCE).collect::<Vec<_>>().await {
            let Some(Voters { mut in_force, is_changing }) = report.ok().and_then(|it| it.status.voters)
            else {
                continue;
            };
            in_force.retain(|voter| voter.index() < self.map.nodes.len());
            lists.insert(site, in_force);
            changing.extend(is_changing.then(|| name(site)));
        }
        (Exposure::of(&lists, has_standby, name), changing)
    }

    async fn vouch_for(&self, machine: MachineId) -> Result<()> {
        self.order(machine, TAKE_OVER_PATH).await?;
        self.wait_for(machine, "active", |status| status.machine.role == Role::Active).await
    }

    /// Returns once the first machine serves on its own. Were the second still running when the first
    /// forgot it, each would take the other for dead.
    pub async fn stop_standby(&self, node: NodeId) -> Result<()> {
        let (first, second) = (MachineId::first(node), MachineId::first(node).partner());
        let name = self.map.machine_name(first);
        self.machine_status(first)
            .await
            .with_context(|| format!("{name:?} must run, so `replace` it first"))?;
        if self.machine_status(second).await.is_ok() {
            self.hand_over(first).await?;
            self.order(second, STOP_PATH).await?;
        }
        let is_alone = |status: &NodeStatus| status.machine.role == Role::Active && !status.machine.covered;
        self.wait_for(first, "serving on its own", is_alone).await?;
        let deadline = Instant::now() + PATIENCE;
        while self.machine_status(second).await.is_ok() {
            ensure!(Instant::now() < deadline, "{} has not stopped", self.describe(second));
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn require_standby(&self, node: NodeId) -> Result<()> {
        let node = &self.map.nodes[node.index()];
        node.standby.as_ref().map(drop).with_context(|| format!("{:?} has no standby", node.name))
    }

    /// A machine that has just returned would keep requests waiting while it dialled their nodes.
    async fn wait_until_connected(&self, machine: MachineId) -> Result<()> {
        let deadline = Instant::now() + CONNECTING;
        loop {
            let out_of_reach = self.machine_status(machine.partner()).await?.unconnected;
            let mut unconnected = self.machine_status(machine).await?.unconnected.into_iter();
            let Some(peer) = unconnected.find(|peer| !out_of_reach.contains(peer)) else { return Ok(()) };
            let name = self.map.machine_name(peer);
            ensure!(
                Instant::now() < deadline,
                "{} cannot reach {name:?}, as its partner can",
                self.describe(machine)
            );
            sleep(10 * POLL_INTERVAL).await;
        }
    }

    async fn order(&self, machine: MachineId, path: &str) -> Result<()> {
        self.call_machine(machine, &Request::post(path, Vec::new())).await.map(drop)
    }

    async fn wait_for(&self, machine: MachineId, state: &str, holds: fn(&NodeStatus) -> bool) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !holds(&self.machine_status(machine).await?.status) {
            ensure!(
                Instant::now() < deadline,
                "{} is not {state} after {PATIENCE:?}",
                self.describe(machine)
            );
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

fn is_serving(status: &NodeStatus) -> bool {
    status.machine.role == Role::Active && status.ready
}
