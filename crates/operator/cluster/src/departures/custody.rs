//! What the machines that stay know of one that leaves, from the deeds that they store for each other.
//!
//! A retired node never comes back, so its disk is lost even if it was only stopped. It cannot say what that holds, but its
//! recorders and keepers can. Silence, theirs or an earlier release's, is not taken for an answer.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use keybraid_core::quorum::{self, Memory};
use keybraid_core::{Custody, Entrusted, MachineId, NodeId, Recorded, Recovery, Role, Tally};

use super::only_copies::{check_wraps_are_fetched, ever_linked_to, has_left_no_keys, is_retired};
use super::{Departure, Departures, Kind};
use crate::{Deployment, NODES_AT_ONCE, Operator};

/// Of each machine that answered, with whether it is active.
struct Answers(BTreeMap<MachineId, (Custody, bool)>);

impl Answers {
    async fn gather(operator: &Operator) -> Self {
        let ask = async |machine| {
            let held = operator.holdings_and_custody(machine).await.ok()?;
            Some((machine, (held.custody?, held.stocks.is_some())))
        };
        let all: Vec<_> =
            stream::iter(operator.map.machines()).map(ask).buffered(NODES_AT_ONCE).collect().await;
        Self(all.into_iter().flatten().collect())
    }

    fn of_active(&self, node: NodeId) -> Option<&Custody> {
        let own = [MachineId::first(node), MachineId::first(node).partner()];
        own.iter().filter_map(|it| self.0.get(it)).find(|(_, is_active)| *is_active).map(|(it, _)| it)
    }

    fn keys_within(&self) -> impl Iterator<Item = &(Entrusted, Tally)> {
        self.0.values().flat_map(|(it, _)| &it.deeds).filter(|(kind, _)| kind.is_within)
    }

    /// Whether the site was recovered, and its recorders have said all that it ever issued.
    fn is_closed(&self, site: NodeId) -> bool {
        let mut all = self.0.values().flat_map(|(it, _)| &it.closed).filter(|it| it.node == site);
        all.any(|recovery| {
            recovery
                .recorders
                .iter()
                .all(|it| self.0.get(it).is_some_and(|(it, _)| it.closed.contains(recovery)))
        })
    }

    fn recorded(&self, machine: MachineId, node: NodeId) -> Option<&Recorded> {
        self.0.get(&machine)?.0.recorded.iter().flatten().find(|it| it.node == node)
    }

    /// Those of the node's last view. `None` if only an earlier release may know of that.
    fn recorders_of(&self, node: NodeId) -> Option<&[MachineId]> {
        match self.last_view(node) {
            Some(last) => Some(&last.recorders),
            None => self.0.values().all(|(it, _)| it.recorded.is_some()).then_some(&[]),
        }
    }

    fn last_view(&self, node: NodeId) -> Option<&Recorded> {
        self.0.keys().filter_map(|it| self.recorded(*it, node)).max_by_key(|it| it.view)
    }

    /// The witnesses that could have chosen a later view than that, with another recorder.
    fn could_hide_successor(&self, node: NodeId) -> Vec<NodeId> {
        let machines = self.last_view(node).map_or(&[][..], |it| &it.witnesses);
        let memory = |witness| match machines
            .iter()
            .find(|it| it.node == witness)
            .and_then(|it| self.recorded(*it, node))
        {
            None => Memory::Blank,
            Some(noted) if noted.is_named => Memory::Unbroken,
            Some(_) => Memory::Stored,
        };
        quorum::could_hide_successor(&Vec::from_iter(machines.iter().map(|it| it.node)), memory)
    }

    /// How many keys within the site at least no heir has. Keepers may still have the deposits of a key's earlier wraps, so
    /// recorders that have said all are judged alone.
    fn stranded(&self, site: NodeId) -> Option<u64> {
        let is_closed = self.is_closed(site);
        let own = self.keys_within().filter(|(it, _)| it.source == site && (it.is_recorded || !is_closed));
        own.filter(|it| !self.is_inherited(it)).map(|(_, tally)| tally.count).max()
    }

    fn is_inherited(&self, (kind, tally): &(Entrusted, Tally)) -> bool {
        let covers = |it: &Recovery| it.node == kind.source && it.ceiling > tally.highest_serial;
        kind.heir.and_then(|heir| self.of_active(heir)).is_some_and(|it| it.inherited.iter().any(covers))
    }
}

impl Departure {
    /// For a node that is retired although none of its machines answers.
    pub(super) async fn check_its_disk_is_not_needed(
        &self,
        deployment: &Deployment,
        all: &Departures,
    ) -> Result<()> {
        let (node, operator) = (self.machine.node, Operator::open(deployment.layout.root())?);
        let answers = Answers::gather(&operator).await;
        let (homes, mut peers) = (deployment.all_homes(), BTreeMap::new());
        if homes.contains(&node) {
            check_wraps_are_fetched(node, deployment).await?;
            peers.extend(
                self.check_no_key_is_within(deployment, &answers)?.into_iter().map(|it| (it, &operator)),
            );
            for &other in homes.iter().filter(|other| **other != node) {
                let name = deployment.name(other);
                if !is_retired(deployment, other) {
                    ensure!(
                        answers.of_active(other).is_some(),
                        "it may have keys whose other copies {name:?} has, which is not serving or runs an earlier \
                         release. Bring either node back first"
                    );
                    peers.insert(other, &operator);
                } else if let Some(leaving) = all.last_machine_of(other) {
                    peers.insert(other, &leaving.former);
                } else {
                    ensure!(
                        has_left_no_keys(deployment, other),
                        "it may have the only copy of keys that it shared with {name:?}. Start it, so that it can say"
                    );
                }
            }
        }
        let pads = answers.keys_within().filter(|(kind, _)| kind.keepers.contains(&node));
        for (Entrusted { source, .. }, _) in pads {
            match is_retired(deployment, *source) {
                true => self.check_pads_of(*source, deployment, all, &operator).await?,
                false => _ = peers.insert(*source, &operator),
            }
        }
        try_join_all(peers.into_iter().map(|(peer, it)| it.check_has_its_keys(deployment, peer, node)))
            .await?;
        for heir in homes.into_iter().filter(|it| answers.of_active(*it).is_some()) {
            let awaited = operator.status(heir).await?.status.awaited_facts;
            if let Some((lost, _)) = awaited.into_iter().find(|(_, recorder)| *recorder == node) {
                bail!(
                    "{:?} has yet to fetch from it the tokens and wraps of {:?}. Start it first",
                    deployment.name(heir),
                    deployment.name(lost)
                );
            }
        }
        Ok(())
    }

    /// Returns the keepers on whose word that rests.
    fn check_no_key_is_within(&self, deployment: &Deployment, answers: &Answers) -> Result<Vec<NodeId>> {
        const REMEDY: &str = "Start or `replace` it, and keep it until they are finished or expire";
        let (node, map) = (self.machine.node, &self.former.map);
        if let Some(count) = answers.stranded(node) {
            bail!("only it can give out {count} or more keys between its own applications. {REMEDY}");
        }
        if answers.is_closed(node) {
            return Ok(Vec::new());
        }
        let keepers = Vec::from_iter(ever_linked_to(map, node).filter(|it| !is_retired(deployment, *it)));
        ensure!(
            self.has_witnesses && !keepers.is_empty() && map.nodes[node.index()].standby.is_none(),
            "no other node would know of keys between its own applications. {REMEDY}"
        );
        if let Some(&keeper) = keepers.iter().find(|it| answers.of_active(**it).is_none()) {
            bail!(
                "only {:?} may know of keys between its own applications, and that is not serving or runs an earlier \
                 release. Bring either node back first",
                deployment.name(keeper)
            );
        }
        // A keeper cannot tell that its disk is a recent copy.
        let recorders =
            answers.recorders_of(node).context("its witnesses run an earlier release. Upgrade them first")?;
        let is_unsure = |it: &&MachineId| {
            !deployment.map.nodes[it.node.index()].is_gone()
                && !answers.recorded(**it, node).is_some_and(|it| it.is_whole)
        };
        if let Some(&recorder) = recorders.iter().find(is_unsure) {
            bail!(
                "its recorder {:?} is silent or has restarted, or runs an earlier release. It may not know of keys \
                 between its own applications, or of their retries. {REMEDY}",
                map.machine_name(recorder)
            );
        }
        let hiding =
            Vec::from_iter(answers.could_hide_successor(node).into_iter().map(|it| deployment.name(it)));
        ensure!(
            hiding.is_empty(),
            "its witnesses {hiding:?} are silent or have restarted, so it may have had a later recorder than any that is \
             known. That may know of keys between its own applications, or of their retries. {REMEDY}"
        );
        Ok(keepers)
    }

    /// A home takes any token that it lacks for new, once the former home is retired.
    pub(super) async fn check_its_tokens_have_followed(&self, deployment: &Deployment) -> Result<()> {
        if self.kind != Kind::Retired || self.has_spread {
            return Ok(());
        }
        let (node, operator) = (self.machine.node, Operator::open(deployment.layout.root())?);
        let homes =
            deployment.homes_of_those_from(node).into_iter().filter(|it| !is_retired(deployment, *it));
        let machines = try_join_all(homes.map(|it| operator.active(it))).await;
        let fetched = async { operator.wait_for_tokens(machines?.into_iter(), |it| it == node).await };
        fetched.await.context("it may have the only record of its applications' retries")
    }

    /// For any running machine. A node that serves has its deeds on its own disk, and sends them to its next recorder.
    pub(super) async fn check_its_recordings_are_not_needed(
        &self,
        deployment: &Deployment,
        all: &Departures,
    ) -> Result<()> {
        let recorded = match self.former.holdings_and_custody(self.machine).await?.custody {
            Some(custody) => {
                custody.deeds.iter().filter(|it| it.0.is_recorded).map(|it| it.0.source).collect()
            }
            None => deployment.all_homes(),
        };
        let staying = Operator::open(deployment.layout.root())?;
        for source in recorded.into_iter().filter(|it| *it != self.machine.node) {
            let leaving = all.last_machine_of(source);
            if !is_retired(deployment, source) {
                let is_staying =
                    async || staying.holdings_of(source).await.is_some_and(|(_, leaves)| !leaves);
                ensure!(
                    leaving.is_none() && staying.is_admitted(source).await && is_staying().await,
                    "as the recorder of {:?}, which is leaving or not serving, it may have the only record of that \
                     node's retries. Bring that node back first, on its new machine if it was replaced",
                    deployment.name(source)
                );
            } else if leaving.is_none() {
                check_wraps_are_fetched(source, deployment).await?;
            }
        }
        Ok(())
    }

    /// For any running machine. Its partner, or a gateway's new machine, gets other operators' keys only from it.
    pub(super) fn check_its_book_is_copied(&self, all: &Departures) -> Result<()> {
        let stays = |machine: &&MachineId| all.all.iter().all(|it| it.machine != **machine);
        match all.awaited_books.get(&self.name()).into_iter().flatten().find(stays) {
            Some(it) => {
                bail!("{:?} has yet to copy other operators' keys from it", self.former.map.machine_name(*it))
            }
            None => Ok(()),
        }
    }
}

impl Operator {
    /// It has then fetched from its recorders all that its disk lacked.
    pub(super) async fn is_admitted(&self, node: NodeId) -> bool {
        let machine = self.status(node).await.map(|report| report.status.machine);
        machine.is_ok_and(|it| it.role == Role::Active && !it.awaits_admission)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// S3078.
    #[test]
    fn a_deposit_of_an_earlier_wrap_strands_no_key_once_the_recorders_have_said_all() {
        let [site, first, second] = [0, 1, 2].map(NodeId);
        let (recorders, view) = (vec![MachineId::first(second)], Default::default());
        let recovery = Recovery { node: site, up_to: 1, ceiling: 10, recorders, witnesses: Vec::new(), view };
        let deed = |is_recorded, heir| {
            let kind = Entrusted { source: site, is_within: true, is_recorded, keepers: Vec::new(), heir };
            (kind, Tally { count: 1, highest_serial: 5 })
        };
        let stranded = |latest_heir, closed| {
            let deeds = vec![deed(false, Some(first)), deed(true, latest_heir)];
            let custody = Custody { deeds, inherited: vec![recovery.clone()], closed, recorded: None };
            Answers([(MachineId::first(second), (custody, true))].into()).stranded(site)
        };
        assert_eq!(stranded(Some(second), vec![recovery.clone()]), None);
        assert_eq!(stranded(None, vec![recovery.clone()]), Some(1));
        assert_eq!(stranded(Some(second), Vec::new()), Some(1));
    }
}
