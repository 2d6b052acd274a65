//! Whether a node's last machine holds a key that nobody else could hand over.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use keybraid_core::{MachineId, NodeId, Role, Testimony};
use keybraid_etsi::Request;
use keybraid_node::admin_api::{StatusReport, TESTIMONY_PATH};

use super::{Departure, Departures, Kind};
use crate::{Deployment, Operator};

impl Departure {
    /// For a node's last machine. One that is silent is dead, on the operator's word.
    pub(super) async fn check_nothing_is_only_here(
        &self,
        deployment: &Deployment,
        all: &Departures,
    ) -> Result<()> {
        let Some(report) = self.report.as_ref().filter(|it| it.status.machine.role == Role::Active) else {
            let is_checked =
                |it: &Departure| it.machine.node == self.machine.node && it.role() == Some(Role::Active);
            // One that has been told is active no more.
            ensure!(
                self.report.is_none() || self.has_spread || all.all.iter().any(is_checked),
                "no active machine of its node answers, so nothing shows which keys it alone has. Start its \
                 partner, or run `keybraid admin take-over {}`",
                self.name()
            );
            return Ok(());
        };
        let node: NodeId = self.machine.node;
        if self.kind == Kind::Retired && !self.is_signed {
            let open = deployment.open_stays().into_iter().find(|stay| stay.node == node);
            if let Some(name) =
                open.map(|stay| stay.application).filter(|name| deployment.has_lived_at(name, node))
            {
                bail!(
                    "{name:?} has yet to finish moving from it. Move it in one change, and retire the node in the next"
                );
            }
        }
        if let Some(owed) = report.status.owed_nodes.first() {
            let owed = self.former.map.machine_name(MachineId::first(*owed));
            bail!("it has the only copy of keys that {owed:?} has lost. Keep it until `one-copy` clears");
        }
        let slaves_at =
            |node| deployment.applications.iter().filter(move |app| deployment.has_lived_at(&app.name, node));
        let has_other_copies = |it: &&Departure| {
            it.survivor.is_none() && it.machine.node != node && slaves_at(it.machine.node).next().is_some()
        };
        if let Some(other) =
            all.all.iter().find(has_other_copies).filter(|_| report.status.uncollected_keys > 0)
        {
            bail!(
                "it has uncollected keys, whose other copies {:?} may have. Remove one node at a time",
                other.name()
            );
        }
        // A slave's node cannot tell which of its keys were issued, so it waits only for a node that was replaced.
        let may_share = |other: &NodeId| {
            let was_replaced =
                |it: MachineId| it.node == *other && deployment.inventory.machine(it).replacements > 0;
            let is_leaving =
                |it: &Departure| it.machine.node == *other && it.survivor.is_none() && it.report.is_some();
            (report.status.uncollected_keys > 0
                || slaves_at(node).next().is_some() && deployment.map.machines().any(was_replaced))
                && *other != node
                && !all.all.iter().any(is_leaving)
                && slaves_at(*other).next().is_some()
        };
        let others = BTreeSet::from_iter(deployment.map.machines().map(|it| it.node));
        check_keep_their_keys(deployment, others.into_iter().filter(may_share)).await?;
        // Any key that is only here was issued here, or by a node that has retired.
        let mut records = deployment.map.nodes.iter().zip(&deployment.inventory.nodes).enumerate();
        if report.status.uncollected_keys == 0
            && records
                .all(|(place, (it, record))| !it.retired || record.left_no_keys || place == node.index())
        {
            return Ok(());
        }
        // A master's node has the last copy for a slave that has left a retired one.
        let slaves = deployment.applications.iter().filter(|app| {
            !app.revoked && (deployment.has_lived_at(&app.name, node) || !app.moved_from.is_empty())
        });
        let questions = Vec::from_iter(slaves.map(|app| (&app.name, node)));
        let request = Request::post(TESTIMONY_PATH, serde_json::to_vec(&questions)?);
        let said: Vec<Testimony> = self.former.call_machine(self.machine, &request).await?.json()?;
        for ((slave, _), Testimony { sole_copies, .. }) in questions.iter().zip(said) {
            ensure!(
                sole_copies == 0,
                "it has the only copy of up to {sole_copies} keys of {slave:?}. Keep it until they are collected or expire"
            );
        }
        Ok(())
    }
}

/// A node learns that it has the only copy of a key only once the other node's new disk has connected.
async fn check_keep_their_keys(deployment: &Deployment, nodes: impl Iterator<Item = NodeId>) -> Result<()> {
    let operator = Operator::open(deployment.layout.root())?;
    let is_settled =
        |it: StatusReport| it.status.machine.role == Role::Active && (it.status.ready || !it.has_new_disk);
    let check = async |node: NodeId| {
        let machines = operator.map.machines().filter(|it| it.node == node);
        let reports = join_all(machines.map(|it| operator.machine_status(it))).await;
        ensure!(
            reports.is_empty() || reports.into_iter().flatten().any(is_settled),
            "it may have the only copy of keys that it shares with {:?}, which is not serving. Bring that node \
             back first, on its new machine if it was replaced",
            deployment.map.nodes[node.index()].name
        );
        Ok(())
    };
    try_join_all(nodes.map(check)).await.map(drop)
}
