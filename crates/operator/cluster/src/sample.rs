//! A delta waits for a few machines, and for no slow one. Nodes pass it on, as they would have any that this directory
//! has missed. So the time until it is in force does not grow with the network, or with a machine that hangs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use keybraid_core::{MachineId, NodeId};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout_at};

use crate::delivery::deliver_deltas;
use crate::operator::CALL_LIMIT;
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
        let concerned =
            self.map.machines().filter(|it| homes.contains(&it.node) || needed.contains(&it.node));
        let drawn = self.map.machines().choose_multiple(&mut rand::rng(), DRAWN);
        let (asked, mut survey) = (BTreeSet::from_iter(concerned.chain(drawn)), Survey::default());
        let ask = |this: Arc<Self>, machine| async move { this.machine_status(machine).await };
        for (machine, report) in self.briefly(asked, needed.clone(), GRACE, ask).await {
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
