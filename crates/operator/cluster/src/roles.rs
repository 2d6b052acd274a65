//! Changing which of a node's two machines is the active one.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use keybraid_config::admin_api::{HAND_OVER_PATH, STAND_ALONE_PATH, STOP_PATH, StatusReport, TAKE_OVER_PATH};
use keybraid_core::{HAND_OVER_WITHIN, MachineId, NodeId, NodeStatus, Role, Side, Voters};
use keybraid_etsi::{ApiError, Request};
use keybraid_model::Exposure;
use tokio::time::{Instant, sleep};

use crate::inventory::hosts_of;
use crate::operator::NODES_AT_ONCE;
use crate::{Begun, Operator};

/// A change of role takes a fraction of a second, and a standby that is catching up a little longer.
const PATIENCE: Duration = Duration::from_secs(10);
/// One machine gives way, the other takes over, and the first catches up.
const HANDING_OVER: Duration = PATIENCE.saturating_mul(3);
/// A machine tries its missing connections once a minute.
const CONNECTING: Duration = Duration::from_secs(80);
/// A long trail takes more, and the command is then run again.
const COPYING: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

impl Operator {
    /// Makes this machine the active one, with its partner's consent. Returns once both are in step again.
    pub async fn hand_over(&self, to: MachineId) -> Result<()> {
        self.require_standby(to.node)?;
        if self.machine_status(to).await?.status.machine.role == Role::Active {
            return Ok(());
        }
        self.wait_for(to, "in step", |report| report.status.machine.role == Role::Standby).await?;
        self.wait_until_connected(to).await?;
        self.begin(to.partner(), HAND_OVER_PATH).await?;
        match self.finish_hand_over(to).await.context(Begun)? {
            Some(reason) => bail!("{} serves on, since {reason}", self.describe(to.partner())),
            None => Ok(()),
        }
    }

    /// The active machine ignores the order until it, too, knows that they are in step. And it takes the
    /// role back if the other stalls just then. So the order is repeated until it has had its effect.
    /// Returns the reason if it has had none, and can have none any more.
    async fn finish_hand_over(&self, to: MachineId) -> Result<Option<&'static str>> {
        let (from, deadline, mut has_given_way) = (to.partner(), Instant::now() + HANDING_OVER, false);
        loop {
            let is_last = Instant::now() >= deadline;
            sleep(if is_last { Duration::from_micros(HAND_OVER_WITHIN) } else { 10 * POLL_INTERVAL }).await;
            let has_arrived = is_serving(&self.machine_status(to).await?);
            let status = self.machine_status(from).await?.status;
            let (role, reason) = (status.machine.role, reason_to_serve_on(&status));
            has_given_way |= role != Role::Active;
            let (late, state) = match (role, has_arrived) {
                (Role::Standby, true) => return Ok(None),
                (Role::Active, false) if is_last && !has_given_way => return Ok(Some(reason)),
                (Role::Active, _) => (from, format!("given way, since {reason},")),
                (_, false) => (to, "become active".into()),
                (_, true) => (from, "got in step".into()),
            };
            ensure!(!is_last, "{} has not {state} in {HANDING_OVER:?}", self.describe(late));
            if role == Role::Active {
                self.order(from, HAND_OVER_PATH).await?;
            }
        }
    }

    /// The operator's word that this machine's partner has stopped, and will stay so or start afresh. For a node's sole
    /// machine that waits for its recorder, the word is that no copy of it runs.
    pub async fn take_over(&self, machine: MachineId) -> Result<()> {
        if let Err(cause) = self.require_standby(machine.node) {
            let report = self.machine_status(machine).await;
            let waits = report.is_ok_and(|report| report.status.machine.awaited_recorder.is_some());
            return if waits { self.vouch_for(machine).await } else { Err(cause) };
        }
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

    /// The same for every machine that waits and whose partner or recorder does not answer. Returns how each fared,
    /// with a failure for each site of which neither machine answers.
    pub async fn take_over_all(&self) -> Vec<(MachineId, Result<()>)> {
        let reports = self.statuses().await.into_iter();
        let roles: BTreeMap<_, _> =
            reports.filter_map(|(machine, report)| Some((machine, report.ok()?.status.machine))).collect();
        let waiting = roles.iter().filter(|(machine, status)| {
            let waits =
                status.has_standby && status.role == Role::Waiting || status.awaited_recorder.is_some();
            waits && !roles.contains_key(&machine.partner())
        });
        let mut outcomes = join_all(waiting.map(async |(it, _)| (*it, self.vouch_for(*it).await))).await;
        for standby in self.map.machines().filter(|machine| machine.side == Side::Second) {
            if !roles.contains_key(&standby) && !roles.contains_key(&standby.partner()) {
                let name = self.map.machine_name(standby.partner());
                outcomes.push((standby.partner(), Err(anyhow!("neither machine of {name:?} answers"))));
            }
        }
        outcomes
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
            // A retired voter is a lost vote, which leaves the margin of a list that is two shorter.
            let listed = in_force.len();
            in_force.retain(|voter| !self.map.nodes[voter.index()].retired);
            in_force.truncate((2 * in_force.len()).saturating_sub(listed));
            lists.insert(site, in_force);
            changing.extend(is_changing.then(|| name(site)));
        }
        let hosts = Vec::from_iter(self.map.nodes.iter().map(hosts_of));
        (Exposure::of(&lists, has_standby, |node| &hosts[node.index()], name), changing)
    }

    pub(crate) async fn check_partner_has_stopped(&self, machine: MachineId) -> Result<()> {
        self.check_have_stopped(&Vec::from_iter(self.machines_of(machine.node).filter(|it| *it != machine)))
            .await
    }

    async fn vouch_for(&self, machine: MachineId) -> Result<()> {
        self.check_partner_has_stopped(machine).await?;
        if self.map.approvals.is_some() {
            let proposed = self.propose_order([(machine, keybraid_config::Act::TakeOver)]).await?;
            return Err(anyhow!(proposed).context(Begun));
        }
        self.begin(machine, TAKE_OVER_PATH).await?;
        let serves: Test =
            |it| it.status.machine.role == Role::Active && it.status.machine.awaited_recorder.is_none();
        self.wait_for(machine, "active", serves).await.context(Begun)
    }

    /// Returns once this active machine holds the vote, which it keeps for a while although its partner follows.
    pub(crate) async fn win_vote(&self, machine: MachineId) -> Result<()> {
        self.stand_alone(machine, true).await?;
        self.wait_for(machine, "backed by most of its voters", |report| report.status.machine.is_alone).await
    }

    pub(crate) async fn stand_alone(&self, machine: MachineId, stands: bool) -> Result<()> {
        self.call_machine(machine, &Request::post(STAND_ALONE_PATH, serde_json::to_vec(&stands)?))
            .await
            .map(drop)
    }

    /// Returns once the machine has copied every audit entry that only its partner had.
    pub(crate) async fn wait_for_trail(&self, machine: MachineId) -> Result<()> {
        let is_whole = |report: &StatusReport| !report.is_copying_trail;
        self.wait_up_to(COPYING, machine, "done copying its partner's audit trail", is_whole).await
    }

    /// Returns once a second machine no longer answers.
    pub(crate) async fn stop(&self, second: MachineId) -> Result<()> {
        self.order(second, STOP_PATH).await?;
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

    /// A first order, to a machine that has just answered. It may obey one that it does not answer.
    async fn begin(&self, machine: MachineId, path: &str) -> Result<()> {
        let outcome = self.order(machine, path).await;
        outcome.map_err(|cause| if cause.is::<ApiError>() { cause } else { cause.context(Begun) })
    }

    async fn order(&self, machine: MachineId, path: &str) -> Result<()> {
        self.call_machine(machine, &Request::post(path, Vec::new())).await.map(drop)
    }

    pub(crate) async fn wait_for(&self, machine: MachineId, state: &str, holds: Test) -> Result<()> {
        self.wait_up_to(PATIENCE, machine, state, holds).await
    }

    async fn wait_up_to(&self, limit: Duration, machine: MachineId, state: &str, holds: Test) -> Result<()> {
        let deadline = Instant::now() + limit;
        while !holds(&self.machine_status(machine).await?) {
            ensure!(Instant::now() < deadline, "{} is not {state} after {limit:?}", self.describe(machine));
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

type Test = fn(&StatusReport) -> bool;

fn is_serving(report: &StatusReport) -> bool {
    report.status.machine.role == Role::Active && report.status.ready
}

/// Why an active machine ignores an order to hand over to a partner that follows it.
fn reason_to_serve_on(status: &NodeStatus) -> &'static str {
    let voters = status.voters.as_ref().map_or(&[][..], |it| &it.in_force);
    let silent = voters.iter().filter(|it| status.silent_witnesses.contains(it)).count();
    if status.machine.is_alone && 2 * silent < voters.len() {
        "it leaves its partner out while that takes over 60 ms to answer, or has a much slower disk"
    } else {
        "it gives way only if most of its witnesses answer"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W4020.
    #[test]
    fn a_refused_hand_over_blames_the_witnesses_only_if_they_are_the_cause() {
        let blames_witnesses = |is_alone, silent| {
            let voters = Some(Voters { in_force: Vec::from_iter((1..=3).map(NodeId)), is_changing: false });
            let mut status = NodeStatus { voters, ..NodeStatus::default() };
            (status.machine.is_alone, status.silent_witnesses) =
                (is_alone, (1..=silent).map(NodeId).collect());
            reason_to_serve_on(&status).contains("witnesses")
        };
        assert!(!blames_witnesses(true, 0) && !blames_witnesses(true, 1));
        assert!(blames_witnesses(true, 2) && blames_witnesses(false, 2));
    }
}
