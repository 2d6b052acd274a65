//! Proposes, checks and gives a thaw or a takeover, in a network that needs approvals.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use keybraid_config::admin_api::{ORDER_PATH, StatusReport};
use keybraid_config::{Act, Order, Terms};
use keybraid_core::{AlarmKind, MachineId};
use keybraid_etsi::Request;
use keybraid_tls::now_unix_s;

use crate::{Operator, Proposal};

pub(crate) const ORDER_LASTS_S: i64 = 15 * 60;

pub fn check_may_thaw(report: &StatusReport, discard: bool) -> Result<()> {
    ensure!(
        discard || report.status.alarms.iter().all(|alarm| alarm.kind != AlarmKind::RolledBack),
        "nothing was thawed: {:?} started from an old or empty disk, so others may be copies too. \
         `thaw --discard` is always safe",
        report.name
    );
    Ok(())
}

impl Operator {
    /// Returns what to tell the operator.
    pub async fn propose_order(&self, acts: impl IntoIterator<Item = (MachineId, Act)>) -> Result<String> {
        let ask = async |(machine, act)| {
            let ticket = self.call_machine(machine, &Request::get(ORDER_PATH)).await?.json()?;
            anyhow::Ok((self.map.machine_name(machine), (ticket, act)))
        };
        let machines = try_join_all(acts.into_iter().map(ask)).await?.into_iter().collect();
        let terms = Terms { until_unix_s: now_unix_s() + ORDER_LASTS_S, machines };
        let order = Order::sign(&self.layout.operator().read()?.credentials()?, &terms)?;
        Proposal::Order(order).put_forward(&self.layout)
    }

    /// Makes the checks of the command that proposed it, since its author may have skipped them, or they may be stale.
    pub async fn check_order(&self, order: &Order) -> Result<()> {
        let reports = self.statuses().await.into_iter();
        let reports = BTreeMap::from_iter(reports.filter_map(|(machine, it)| Some((machine, it.ok()?))));
        for (name, (_, act)) in order.open()?.0.machines {
            match act {
                Act::TakeOver => {
                    let machine = self.map.machine_named(&name)?;
                    ensure!(
                        !reports.contains_key(&machine.partner()),
                        "the partner of {name:?} is running; stop it first"
                    );
                    self.check_partner_has_stopped(machine).await?
                }
                Act::Thaw { discard, .. } => {
                    reports.values().try_for_each(|it| check_may_thaw(it, discard))?
                }
            }
        }
        Ok(())
    }

    /// It gives one outcome for each machine that the order names.
    pub async fn give_order(&self, order: &Order) -> Result<Vec<Result<()>>> {
        let request = Request::post(ORDER_PATH, serde_json::to_vec(order)?);
        let give =
            async |name: String| self.call_machine(self.map.machine_named(&name)?, &request).await.map(drop);
        Ok(join_all(order.open()?.0.machines.into_keys().map(give)).await)
    }
}
