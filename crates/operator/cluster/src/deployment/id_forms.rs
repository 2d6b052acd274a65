//! A foreign application's `version_4_ids`. A change would give one key a second ID, so only a revocation ends it.
//! Release 0.4.0 had it in each gateway's settings and books, from where `finalise` takes it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use keybraid_config::admin_api::GatewayUpgrade;
use keybraid_core::MachineId;
use keybraid_core::wire::AFTER_0_4;
use keybraid_model::App;
use tokio::time::{Instant, sleep};

use super::Deployment;
use crate::Operator;

/// A machine that has just been upgraded may still be copying.
const READY_WITHIN: Duration = Duration::from_secs(10);

type Reports = Vec<(MachineId, GatewayUpgrade)>;

impl Deployment {
    pub(super) fn check_form(&self, app: &App) -> Result<()> {
        let name = &app.name;
        if app.version_4_ids {
            ensure!(app.behind.is_some(), "{name:?} is behind no gateway, so it cannot have `version_4_ids`");
            ensure!(
                self.map.formats.allows(AFTER_0_4),
                "{name:?} cannot have `version_4_ids` before `keybraid admin finalise`, which takes it from gateway.toml"
            );
        }
        if self.is_enrolled(name) {
            let now = self.applications[self.place(name)?].version_4_ids;
            ensure!(
                now == app.version_4_ids,
                "{name:?} is enrolled with `version_4_ids = {now}`, and a change would give its keys other IDs: make the \
                 file agree, or revoke it first"
            );
        }
        Ok(())
    }

    /// Another operator may be enrolling the same name with version 8 IDs. So a newcomer with version 4 also revokes it once,
    /// which holds whoever wins the race: no two forms then have the same count, and so none has another's keys or tokens.
    pub(super) fn shut_out_other_forms(&mut self, place: usize) {
        if self.applications[place].version_4_ids && self.edition().is_some() {
            let app = &mut self.applications[place];
            app.revoked_before = app.times_revoked().saturating_add(1);
        }
    }

    /// The foreign applications that have version 4 IDs, and are not yet enrolled so. It fails unless every gateway can go
    /// on after `finalise` as it does now.
    pub async fn forms_to_enrol(&self) -> Result<Vec<String>> {
        if self.applications.iter().all(|app| app.behind.is_none()) {
            return Ok(Vec::new());
        }
        let (operator, deadline) = (Operator::open(self.layout.root())?, Instant::now() + READY_WITHIN);
        loop {
            let statuses = operator.statuses().await.into_iter();
            let reports =
                statuses.filter_map(|(machine, it)| Some((machine, it.ok()?.gateway.upgrade?))).collect();
            match self.check_gateways_are_ready(&reports) {
                Ok(()) => return self.forms_in(&reports),
                Err(cause) if Instant::now() >= deadline => return Err(cause),
                Err(_) => sleep(Duration::from_millis(200)).await,
            }
        }
    }

    pub fn enrol_forms(&mut self, names: &[String]) -> Result<()> {
        for name in names {
            let place = self.place(name)?;
            self.applications[place].version_4_ids = true;
        }
        Ok(())
    }

    fn check_gateways_are_ready(&self, reports: &Reports) -> Result<()> {
        if let Some((machine, _)) = reports.iter().find(|(_, it)| !it.has_registers) {
            bail!(
                "the upgrade was not finalised, since {:?} has yet to copy the IDs that have crossed a gateway. Run it \
                 again once each gateway and its neighbours run, or have been replaced or retired",
                self.map.machine_name(*machine)
            );
        }
        for app in self.applications.iter().filter(|app| app.behind.is_some() && !app.revoked) {
            let said = Vec::from_iter(reports.iter().filter_map(|(_, it)| it.forms.get(&app.name)));
            ensure!(
                !said.is_empty() && said.iter().all(|forms| forms.is_some()),
                "the upgrade was not finalised, since the gateway {:?} cannot yet say which IDs {:?} has had. Run it \
                 again once that and the nodes of its partners serve",
                app.node,
                app.name
            );
        }
        Ok(())
    }

    fn forms_in(&self, reports: &Reports) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for app in self.applications.iter().filter(|app| app.behind.is_some() && !app.revoked) {
            let said = reports.iter().filter_map(|(_, it)| it.forms.get(&app.name));
            let forms = BTreeSet::<bool>::from_iter(said.flatten().flatten().copied());
            ensure!(
                forms.len() < 2,
                "the upgrade was not finalised, since the pairs of {:?} have IDs of both version 4 and version 8, and it \
                 can be enrolled for only one. Give each machine of {:?} the `version_4_ids` that its pairs began with. \
                 If they began differently, revoke it and enrol it again",
                app.name,
                app.node
            );
            names.extend((forms.contains(&true) && !app.version_4_ids).then(|| app.name.clone()));
        }
        Ok(names)
    }
}
