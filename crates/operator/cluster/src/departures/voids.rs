//! No machine takes over a retired gateway's voids, and none asks it about them. So it stays until it and each other
//! holder of its keys has heard of every revocation, and has been told that the peer has carried that out.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use keybraid_config::admin_api::EDITIONS_PATH;
use keybraid_config::{Application, Edition};
use keybraid_core::{MachineId, NodeId};
use keybraid_etsi::Request;
use keybraid_model::normal_name;
use tokio::time::{Instant, sleep};

use super::{Departure, Kind};
use crate::Deployment;

/// With a sound peer, every holder has heard by then.
const PATIENCE: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(100);

impl Departure {
    pub(super) async fn check_no_void_is_owed(&self, deployment: &Deployment) -> Result<()> {
        if self.kind != Kind::Retired || self.has_spread {
            return Ok(());
        }
        let nodes_of = |app: &Application| {
            let names = app.moved_from.iter().map(|stay| &stay.node).chain([&app.node]).chain(&app.recovery);
            Vec::from_iter(names.filter_map(|name| self.former.node_id(name).ok()))
        };
        let is_behind_it = |app: &&Application| {
            (app.behind.is_some() || app.was_foreign) && nodes_of(app).contains(&self.machine.node)
        };
        let foreign = Vec::from_iter(deployment.applications.iter().filter(is_behind_it));
        // The directory forgets pairs, so any application may have had keys with those.
        let partners = deployment.applications.iter().filter(|_| !foreign.is_empty());
        let holders: BTreeSet<NodeId> = partners.flat_map(nodes_of).collect();
        let holders = deployment.map.machines().filter(|it| holders.contains(&it.node));
        let holders = holders.filter(|it| self.former.map.machines().any(|former| former == *it));
        let machines = self.report.iter().map(|_| self.machine).chain(holders);
        try_join_all(machines.map(|machine| self.check_awaits_no_void(machine, &foreign))).await.map(drop)
    }

    /// `foreign` are the applications that live or have lived behind the gateway.
    async fn check_awaits_no_void(&self, machine: MachineId, foreign: &[&Application]) -> Result<()> {
        let name = self.former.map.machine_name(machine);
        let silent =
            || format!("only {name:?} knows whether the keys that it had from this gateway have been voided");
        let revoked = Vec::from_iter(foreign.iter().filter(|app| app.times_revoked() > 0));
        if !revoked.is_empty() {
            let held = self.former.call_machine(machine, &Request::get(EDITIONS_PATH)).await;
            let held: Vec<Edition> = held.with_context(silent)?.json()?;
            let is_known = |app: &Application| {
                held.iter().any(|it| it.revocations.applications.get(&app.name) >= Some(&app.times_revoked()))
            };
            if let Some(Application { name: app, .. }) = revoked.into_iter().find(|app| !is_known(app)) {
                bail!(
                    "the keys of {app:?} must be voided abroad first, and {name:?} has not heard that it is revoked. \
                     Run `keybraid admin revoke` for it, or `sync`, and then this again"
                );
            }
        }
        let is_its_own = |peer: &&String| {
            machine == self.machine
                || foreign.iter().any(|app| app.was_foreign)
                || foreign.iter().flat_map(|app| &app.behind).any(|it| normal_name(it) == normal_name(peer))
        };
        let deadline = Instant::now() + PATIENCE;
        loop {
            let report = self.former.machine_status(machine).await.with_context(silent)?.gateway;
            let owing = report.peers_owing.iter().find(is_its_own);
            if owing.is_none() && !report.is_book_unread {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let peer =
                    owing.with_context(|| format!("{}, and it cannot read its crossings.db", silent()))?;
                bail!("the gateway {peer:?} has yet to tell {name:?} that it has voided some keys");
            }
            sleep(ASK_EVERY).await;
        }
    }
}
