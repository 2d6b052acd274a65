//! Whether a machine that leaves holds a copy of a key that is still needed.
//!
//! A node's last machine may leave once each stock in which it has unfinished keys is in step with a node that stays. Both ends must name
//! the same session for that, since neither notices at once that the other has lost its disk.
//!
//! A key within a lost site is in parts: its wrap at the recovery node, and its pads at the keepers. Each is the only copy
//! until that site is back.
//!
//! A standby leaves for good once each key between its node's own applications is wrapped.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use keybraid_config::NetworkMap;
use keybraid_config::admin_api::{HOLDINGS_PATH, Holdings, LEAVE_PATH, STOCKS_ONLY};
use keybraid_core::{Holding, MachineId, NodeId, Role};
use keybraid_etsi::Request;
use tokio::time::{Instant, sleep};

use super::{Departure, Departures, Kind};
use crate::{Deployment, Operator};

/// A node that holds keys asks after a quiet peer within 8 s.
const COMPARING: Duration = Duration::from_secs(10);
/// A busy slave's keys are finished a minute after it has read them under a token.
const FINISHING: Duration = Duration::from_secs(120);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Marks a refusal that may pass by itself within [`COMPARING`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Unsettled(String);

impl Departure {
    /// For a node's last machine. One that is silent is [judged by others](super::custody).
    pub(super) async fn check_nothing_is_only_here(
        &self,
        deployment: &Deployment,
        all: &Departures,
    ) -> Result<()> {
        let node = self.machine.node;
        if self.role() != Some(Role::Active) {
            let is_checked = |it: &Departure| it.machine.node == node && it.role() == Some(Role::Active);
            // One that has been told is active no more.
            ensure!(
                self.report.is_none() || self.has_spread || all.all.iter().any(is_checked),
                "no active machine of its node answers, so nothing shows which keys it alone has. Start its \
                 partner, or run `keybraid admin take-over {}`",
                self.name()
            );
            return Ok(());
        }
        let mut open =
            deployment.open_stays().into_iter().filter(|_| self.kind == Kind::Retired && !self.is_signed);
        if let Some(stay) = open.find(|it| it.node == node && deployment.has_lived_at(&it.application, node))
        {
            bail!(
                "{:?} has yet to finish moving from it. Move it in one change, and retire the node in the next",
                stay.application
            );
        }
        let (operator, deadline) = (Operator::open(deployment.layout.root())?, Instant::now() + COMPARING);
        loop {
            match self.check_holdings(deployment, all, &operator).await {
                Err(cause) if cause.is::<Unsettled>() && Instant::now() < deadline => sleep(ASK_EVERY).await,
                outcome => return outcome,
            }
        }
    }

    /// For a standby whose partner serves alone, and so makes no more such keys. It waits while they get fewer.
    ///
    /// After the removal's own hand-over, a slave must read on for a minute before any is finished. So it then also waits
    /// while the node delivers keys.
    pub(super) async fn wait_for_wraps(&self, survivor: MachineId) -> Result<()> {
        let (started, mut fewest, mut delivered) = (Instant::now(), u64::MAX, 0);
        let mut deadline = started;
        loop {
            let stocks = self.former.holdings(survivor).await?.stocks;
            let count =
                stocks.context("its partner is active no longer")?.iter().map(|it| it.unwrapped).sum();
            self.awaits_keys.set(count > 0);
            if count == 0 {
                return Ok(());
            }
            let delivered_before = delivered;
            if self.role() == Some(Role::Active) {
                delivered = self.former.machine_status(survivor).await?.status.counters.keys_delivered;
            }
            if count < fewest || delivered != delivered_before {
                (fewest, deadline) =
                    (fewest.min(count), (Instant::now() + COMPARING).min(started + FINISHING));
            }
            ensure!(
                Instant::now() < deadline,
                "it has the second copy of {count} keys between its node's own applications, which cannot \
                 be wrapped for want of link key or a second keeper. Run this again once they are finished or expire"
            );
            sleep(ASK_EVERY).await;
        }
    }

    async fn check_holdings(
        &self,
        deployment: &Deployment,
        all: &Departures,
        staying: &Operator,
    ) -> Result<()> {
        let node = self.machine.node;
        ensure!(
            !self.former.machine_status(self.machine).await?.status.machine.awaits_admission,
            Unsettled(
                "it waits for its witnesses or its recorder, so it cannot tell which keys it alone has"
                    .into()
            )
        );
        let Holdings { stocks: Some(stocks), is_leaving, has_calls, .. } =
            self.former.holdings(self.machine).await?
        else {
            bail!("it is active no longer");
        };
        ensure!(!is_leaving || !has_calls, Unsettled("it is still answering calls".into()));
        let has_slaves = deployment.all_homes().contains(&node);
        let check = async |own: &Holding| {
            let other = if own.source == node { own.destination } else { own.source };
            let name = &self.former.map.nodes.get(other.index()).map_or("a new node", |it| &it.name);
            let leaving = all.last_machine_of(other);
            if other == node || is_retired(deployment, other) && leaving.is_none() {
                let count = own.issued + if has_left_no_keys(deployment, other) { 0 } else { own.unclaimed };
                ensure!(
                    count == 0,
                    "it has the only copy of up to {count} keys that {:?} issued. Keep it until they are finished \
                     or expire",
                    self.former.map.nodes.get(own.source.index()).map_or(*name, |it| &it.name)
                );
                return Ok(());
            }
            let operator = leaving.map_or(staying, |it| &it.former);
            let Some((theirs, is_leaving)) = operator.holdings_of(other).await else {
                bail!(
                    "it may have the only copy of keys that it shares with {name:?}, which is not serving. Bring that \
                     node back first, on its new machine if it was replaced"
                );
            };
            if own.source == own.destination {
                ensure!(
                    leaving.is_none() && !is_leaving,
                    "it has the wraps of keys within {name:?}, which is leaving too. Remove one node at a time"
                );
                return Ok(());
            }
            let is_same = |it: &&Holding| (it.source, it.destination, it.grade) == (other, node, own.grade);
            let pads: u64 = theirs.iter().filter(is_same).map(|it| it.pads).sum();
            ensure!(
                pads == 0 || self.kind != Kind::Retired || leaving.is_some(),
                Unsettled(format!(
                    "it keeps the second copy of {pads} keys between applications of {name:?}. Remove its link to that \
                     node so that it gets no more, and keep it until they are finished or expire"
                ))
            );
            let Some(twin) = twin(own, &theirs) else {
                bail!(Unsettled(format!(
                    "it may have the only copy of keys that {name:?} has lost. Keep it until the two have compared \
                     their keys, and `one-copy` clears"
                )));
            };
            ensure!(
                own.issued + twin.issued == 0 || leaving.is_none() && !is_leaving,
                "it has unfinished keys whose other copies {name:?} has, which is leaving too. Remove one node at a time"
            );
            // No new machine will be sent them, and they follow a slave that has moved only once it names them.
            let (waiting, name) = (
                if own.source == node { own.issued } else { twin.issued },
                &self.former.map.nodes.get(own.source.index()).map_or(*name, |it| &it.name),
            );
            ensure!(
                waiting == 0 || self.kind != Kind::Retired,
                Unsettled(format!(
                    "it has the second copy of {waiting} keys that {name:?} issued. Keep it until they are collected or expire"
                ))
            );
            Ok(())
        };
        // Only its neighbour knows which keys are pads.
        let neighbours = BTreeSet::from_iter(ever_linked_to(&self.former.map, node));
        let may_be_pads =
            |it: &Holding| neighbours.contains(&it.source) && !is_retired(deployment, it.source);
        let at_stake =
            stocks.iter().filter(|it| it.issued > 0 || it.unclaimed > 0 && (has_slaves || may_be_pads(it)));
        try_join_all(at_stake.map(check)).await?;
        let sources = BTreeSet::from_iter(stocks.iter().filter(|it| it.unclaimed > 0).map(|it| it.source));
        let lost = sources
            .into_iter()
            .filter(|it| is_retired(deployment, *it) && !has_left_no_keys(deployment, *it));
        try_join_all(lost.map(|lost| self.check_pads_of(lost, deployment, all, staying))).await.map(drop)
    }

    /// Only a retired node's recovery nodes know which keys are pads, and its applications have lived at each of those.
    pub(super) async fn check_pads_of(
        &self,
        lost: NodeId,
        deployment: &Deployment,
        all: &Departures,
        staying: &Operator,
    ) -> Result<()> {
        check_wraps_are_fetched(lost, deployment).await?;
        let check = async |home: NodeId| {
            let (name, lost_name) = (deployment.name(home), deployment.name(lost));
            // One that leaves with any wrap is refused itself.
            if is_retired(deployment, home)
                || all.all.iter().any(|it| it.machine.node == home && it.survivor.is_none())
            {
                return Ok(());
            }
            let (theirs, _) = staying.holdings_of(home).await.with_context(|| {
                format!("only {name:?} can say whether keys within {lost_name:?} need its pads. Bring that node back first")
            })?;
            let is_here = |it: &&Holding| (it.source, it.destination) == (lost, self.machine.node);
            let pads: u64 = theirs.iter().filter(is_here).map(|it| it.pads).sum();
            ensure!(
                pads == 0,
                "it has the only copy of the pads of {pads} keys that {lost_name:?} issued. Keep it until they are finished or expire"
            );
            Ok(())
        };
        try_join_all(deployment.homes_of_those_from(lost).into_iter().map(check)).await.map(drop)
    }
}

impl Departures {
    /// If it leaves, and is running.
    pub(super) fn last_machine_of(&self, node: NodeId) -> Option<&Departure> {
        self.all.iter().find(|it| it.machine.node == node && it.survivor.is_none() && it.report.is_some())
    }
}

/// Until a recovery node has a lost site's wraps, it knows neither those keys nor their pads.
pub(super) async fn check_wraps_are_fetched(lost: NodeId, deployment: &Deployment) -> Result<()> {
    let check = async |home: NodeId| {
        let report =
            Operator::open(deployment.layout.root())?.status(home).await.ok().filter(super::is_active);
        let report = report.with_context(|| {
            let (name, lost) = (deployment.name(home), deployment.name(lost));
            format!(
                "only {name:?} can say whether it has the keys within {lost:?}. Bring that node back first"
            )
        })?;
        let mut awaited = report.status.awaited_facts.into_iter();
        if let Some((_, recorder)) = awaited.find(|(of, from)| *of == lost && !is_retired(deployment, *from))
        {
            bail!(
                "{:?} has yet to fetch the wraps of keys within {:?} from {:?}. Bring that recorder back first, or retire it",
                deployment.name(home),
                deployment.name(lost),
                deployment.name(recorder)
            );
        }
        Ok(())
    };
    let homes = deployment.homes_of_those_from(lost).into_iter().filter(|it| !is_retired(deployment, *it));
    try_join_all(homes.map(check)).await.map(drop)
}

pub(crate) fn ever_linked_to(map: &NetworkMap, node: NodeId) -> impl Iterator<Item = NodeId> {
    let former = map.withdrawn.links.iter().chain(&map.withdrawn.pads).map(|(ends, _)| ends);
    let links = map.links.iter().map(|link| &link.ends).chain(former);
    let names =
        BTreeSet::from_iter(links.filter(|ends| ends.contains(&map.nodes[node.index()].name)).flatten());
    let linked = (0..).map(NodeId).zip(&map.nodes).filter(move |(_, other)| names.contains(&other.name));
    linked.map(|(id, _)| id).filter(move |id| *id != node)
}

pub(super) fn is_retired(deployment: &Deployment, node: NodeId) -> bool {
    deployment.map.nodes.get(node.index()).is_none_or(|it| it.retired)
}

pub(super) fn has_left_no_keys(deployment: &Deployment, node: NodeId) -> bool {
    deployment.inventory.nodes.get(node.index()).is_some_and(|it| it.left_no_keys)
}

/// The other end's record of the same stock, if the two are in step.
fn twin<'a>(own: &Holding, theirs: &'a [Holding]) -> Option<&'a Holding> {
    theirs.iter().find(|it| it.in_step.is_some() && it.in_step == own.in_step)
}

impl Operator {
    /// Whether none of the keys that `others` hold from this node can be waiting for its slave. The node's word counts
    /// only where the two are in step, since it may have lost its disk.
    pub(crate) async fn has_no_keys_out(&self, node: NodeId, others: &[NodeId]) -> bool {
        let held = join_all(others.iter().map(|other| self.holdings_of(*other))).await;
        let (Some((own, _)), Ok(report)) = (self.holdings_of(node).await, self.status(node).await) else {
            return false;
        };
        let is_known = |it: &Holding| it.source != node || it.unclaimed == 0 || twin(it, &own).is_some();
        report.status.uncollected_keys == 0
            && !report.has_applications
            && held.iter().all(|it| it.as_ref().is_some_and(|(stocks, _)| stocks.iter().all(is_known)))
    }

    /// Those of the node's active machine, and whether that is leaving.
    pub(super) async fn holdings_of(&self, node: NodeId) -> Option<(Vec<Holding>, bool)> {
        let answers = join_all(self.machines_of(node).map(|machine| self.holdings(machine))).await;
        answers.into_iter().flatten().find_map(|it| Some((it.stocks?, it.is_leaving)))
    }

    async fn holdings(&self, machine: MachineId) -> Result<Holdings> {
        Ok(self
            .call_patiently(machine, &Request::get(&format!("{HOLDINGS_PATH}?{STOCKS_ONLY}")))
            .await?
            .json()?)
    }

    pub(super) async fn holdings_and_custody(&self, machine: MachineId) -> Result<Holdings> {
        Ok(self.call_patiently(machine, &Request::get(HOLDINGS_PATH)).await?.json()?)
    }

    pub(super) async fn leave(&self, machine: MachineId, leaves: bool) -> Result<()> {
        self.call_machine(machine, &Request::post(LEAVE_PATH, serde_json::to_vec(&leaves)?)).await.map(drop)
    }
}
