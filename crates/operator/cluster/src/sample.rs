//! A delta waits for a few machines, and for no slow one. Nodes pass it on, as they would have any that this directory
//! has missed. So the time until it is in force does not grow with the network, or with a machine that hangs.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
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
        &self,
        homes: &BTreeSet<NodeId>,
        needed: &BTreeSet<NodeId>,
    ) -> Result<Option<Survey>> {
        let Some(own) = self.layout.editions()?.in_force else { return Ok(None) };
        let concerned =
            self.map.machines().filter(|it| homes.contains(&it.node) || needed.contains(&it.node));
        let drawn = self.map.machines().choose_multiple(&mut rand::rng(), DRAWN);
        let (asked, mut survey) = (BTreeSet::from_iter(concerned.chain(drawn)), Survey::default());
        for (machine, report) in briefly(asked, needed.clone(), |it| self.machine_status(it)).await {
            let [id] = &report.revision.editions[..] else { return Ok(None) };
            if own.deltas_after(id).is_none() {
                return Ok(None);
            }
            survey.holders.entry(id.clone()).or_default().push(machine);
            survey.certificates.insert(machine, report.revision.certificate);
        }
        Ok((!survey.certificates.is_empty()).then_some(survey))
    }

    /// Gives the deltas to the machines that answered the survey. Returns how many have them in force.
    pub async fn seed_deltas(&self, survey: &Survey) -> Result<usize> {
        let Some(last) = &self.layout.editions()?.in_force else { return Ok(0) };
        let send = async |machine| {
            deliver_deltas(async |request| self.call_machine(machine, &request).await, last).await
        };
        let outcomes = briefly(survey.certificates.keys().copied().collect(), BTreeSet::new(), send).await;
        Ok(outcomes.iter().filter(|(_, is_in_force)| *is_in_force).count())
    }
}

/// Leaves out the calls that fail or are slow.
async fn briefly<T>(
    machines: BTreeSet<MachineId>,
    mut needed: BTreeSet<NodeId>,
    call: impl AsyncFn(MachineId) -> Result<T>,
) -> Vec<(MachineId, T)> {
    let call = &call;
    let mut calls =
        FuturesUnordered::from_iter(machines.iter().map(async |machine| (*machine, call(*machine).await)));
    let (mut answers, mut until) = (Vec::new(), Instant::now() + CALL_LIMIT);
    while let Ok(Some((machine, outcome))) = timeout_at(until, calls.next()).await {
        let Ok(answer) = outcome else { continue };
        needed.remove(&machine.node);
        answers.push((machine, answer));
        if needed.is_empty() && answers.len() >= calls.len() {
            until = until.min(Instant::now() + GRACE);
        }
    }
    answers
}
