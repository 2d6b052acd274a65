//! A delta waits for a few machines, and for no slow one. Nodes pass it on, as they would have any that this directory
//! has missed. So the time until it is in force does not grow with the network, or with a machine that hangs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keybraid_config::admin_api::CONFIGURATION_PATH;
use keybraid_config::{Edition, Update};
use keybraid_core::{MachineId, NodeId};
use keybraid_etsi::{Request, StatusCode};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout_at};

use crate::delivery::{deliver_deltas, has_status};
use crate::operator::CALL_LIMIT;
use crate::urgent::Urgent;
use crate::{Operator, Survey};

const DRAWN: usize = 64;
/// The rest have this long, once half have answered.
const GRACE: Duration = Duration::from_millis(250);

impl Operator {
    /// Asks some machines, with those of the `homes`, and waits for an answer from each node that is `needed`.
    /// `None` unless all that answer have just this directory's last whole edition and its deltas.
    pub(crate) async fn glance(
        self: &Arc<Self>,
        homes: &BTreeSet<NodeId>,
        needed: &BTreeSet<NodeId>,
    ) -> Result<Option<Survey>> {
        let Some(own) = self.layout.editions()?.in_force else { return Ok(None) };
        let (asked, mut survey) = (self.draw_beside(&(homes | needed)), Survey::default());
        let ask = |this: Arc<Self>, machine| async move { this.machine_status(machine).await };
        let reports = self.briefly(asked, needed.clone(), GRACE, ask).await;
        let sent_ahead = Urgent::read(&self.layout)?.ids;
        for (machine, mut report) in reports {
            report.revision.editions.retain(|id| !sent_ahead.contains(id));
            let [id] = &report.revision.editions[..] else { return Ok(None) };
            if own.deltas_after(id).is_none() {
                return Ok(None);
            }
            survey.holders.entry(id.clone()).or_default().push(machine);
            survey.recoveries.hear(machine.node, &report.status.recoveries);
            survey.certificates.insert(machine, report.revision.certificate);
        }
        Ok((!survey.certificates.is_empty()).then_some(survey))
    }

    /// Gives the deltas to the machines that answered the survey. Returns how many have them in force once half have answered.
    pub async fn seed_deltas(self: &Arc<Self>, survey: &Survey) -> Result<usize> {
        let Some(last) = self.layout.editions()?.in_force else { return Ok(0) };
        let send = |this: Arc<Self>, machine| {
            let last = last.clone();
            async move {
                deliver_deltas(async move |request| this.call_machine(machine, &request).await, &last).await
            }
        };
        let machines = survey.certificates.keys().copied().collect();
        let outcomes = self.briefly(machines, BTreeSet::new(), Duration::ZERO, send).await;
        Ok(outcomes.iter().filter(|(_, is_in_force)| *is_in_force).count())
    }

    /// The same for an edition of revocations alone, whose applications may call the `homes`.
    pub(crate) async fn seed_revocations(
        self: &Arc<Self>,
        homes: &BTreeSet<NodeId>,
        edition: Edition,
    ) -> usize {
        let body = serde_json::to_vec(&Update::shared(vec![edition], [])).expect("an edition is plain data");
        let send = |this: Arc<Self>, machine| {
            let request = Request::post(CONFIGURATION_PATH, body.clone());
            async move {
                // It follows no edition, and holds all the same.
                let sent = this.call_machine(machine, &request).await.map(drop);
                sent.or_else(
                    |cause| if has_status(&cause, StatusCode::CONFLICT) { Ok(()) } else { Err(cause) },
                )
            }
        };
        self.briefly(self.draw_beside(homes), BTreeSet::new(), GRACE, send).await.len()
    }

    /// The machines of these nodes, and some others.
    fn draw_beside(&self, nodes: &BTreeSet<NodeId>) -> BTreeSet<MachineId> {
        let drawn = self.map.machines().choose_multiple(&mut rand::rng(), DRAWN);
        self.map.machines().filter(|it| nodes.contains(&it.node)).chain(drawn).collect()
    }

    /// Leaves out the calls that fail or are slow. Those go on, since giving one up would close its connection.
    async fn briefly<T: Send + 'static, Call: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        machines: BTreeSet<MachineId>,
        mut needed: BTreeSet<NodeId>,
        grace: Duration,
        call: impl Fn(Arc<Self>, MachineId) -> Call,
    ) -> Vec<(MachineId, T)> {
        let begin =
            |machine| tokio::spawn(call(self.clone(), machine)).map(move |outcome| (machine, outcome));
        let mut calls = FuturesUnordered::from_iter(machines.into_iter().map(begin));
        let (mut answers, mut until) = (Vec::new(), Instant::now() + CALL_LIMIT);
        while let Ok(Some((machine, outcome))) = timeout_at(until, calls.next()).await {
            let Ok(Ok(answer)) = outcome else { continue };
            needed.remove(&machine.node);
            answers.push((machine, answer));
            if needed.is_empty() && answers.len() >= calls.len() {
                until = until.min(Instant::now() + grace);
            }
        }
        answers
    }
}
