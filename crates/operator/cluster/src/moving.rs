//! Finds out how high an application's IDs got at the nodes that it has left.

use std::collections::BTreeSet;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use keybraid_config::admin_api::TESTIMONY_PATH;
use keybraid_core::{Debt, Inquiry, MachineId, NodeId, Testimony, Unsettled};
use keybraid_etsi::Request;

use crate::{NODES_AT_ONCE, OpenStay, Operator};

/// What became of one stay.
pub struct Finding {
    pub ceiling: Result<u64, Unsettled>,
    /// That rests on the operator's word.
    pub is_vouched: bool,
    pub debt: Option<Debt>,
    pub recorders: Option<Vec<MachineId>>,
    /// Keys that only the old node has, or `None` if it did not answer.
    pub sole_copies: Option<u64>,
}

/// Each machine that answered, with a testimony for each stay.
type Answers = Vec<(NodeId, Vec<Testimony>)>;

impl Operator {
    /// Tells the old nodes of the moves and asks them. If they know their ceilings, other nodes are asked only until
    /// most witnesses have answered, so that one which is slow does not hold the applications up.
    ///
    /// `has_stopped` is the operator's word that the machines of a stay's node that are in `off`, and any copies, issue no more
    /// keys. Those are not asked, and the rest must speak for themselves.
    /// Only a caller that `has_lock` on the directory knows what a whole edition there would do, and may send one.
    pub async fn inquire(
        &self,
        stays: &[OpenStay],
        has_stopped: impl Fn(&OpenStay) -> bool,
        off: &[MachineId],
        has_lock: bool,
    ) -> Result<Vec<Finding>> {
        let left: BTreeSet<_> = stays.iter().map(|stay| stay.node).collect();
        let (old, others): (Vec<_>, Vec<_>) = self
            .map
            .machines()
            .filter(|it| !off.contains(it))
            .partition(|machine| left.contains(&machine.node));
        let running =
            self.each(&old, async |machine| self.machine_status(machine).await.map(|_| machine)).await;
        // One that refuses the change shows as much in its testimony.
        match has_lock {
            true => drop(self.sync_machines(&running).await?),
            false => drop(self.send_deltas(&running).await?),
        }

        let mut answers = self.ask(&running, stays).await?;
        let knows_its_ceiling = |(index, stay): (usize, &OpenStay)| {
            answers.iter().any(|(node, said)| {
                *node == stay.node
                    && said[index].is_leased
                    && said[index].knows_of_move(stay.place, stay.next_home)
            })
        };
        let needs_all = !stays.iter().enumerate().all(knows_its_ceiling);
        let lacks_witnesses = |answers: &Answers| {
            let findings = self.judge(stays, answers, &has_stopped, off);
            findings.iter().any(|it| matches!(it.ceiling, Err(Unsettled::SilentWitnesses(_))))
        };
        let is_first =
            |it: &MachineId| needs_all || stays.iter().any(|stay| stay.witnesses.contains(&it.node));
        for machines in <[Vec<_>; 2]>::from(others.into_iter().partition(is_first)) {
            let calls = stream::iter(machines.chunks(1)).map(|machine| self.ask(machine, stays));
            let mut calls = calls.buffer_unordered(NODES_AT_ONCE);
            while (needs_all || lacks_witnesses(&answers))
                && let Some(answer) = calls.next().await
            {
                answers.extend(answer?);
            }
        }
        Ok(self.judge(stays, &answers, &has_stopped, off))
    }

    async fn ask(&self, machines: &[MachineId], stays: &[OpenStay]) -> Result<Answers> {
        let questions = Vec::from_iter(stays.iter().map(|stay| (&stay.application, stay.node)));
        let request = Request::post(TESTIMONY_PATH, serde_json::to_vec(&questions)?);
        let ask = async |machine: MachineId| {
            let said: Vec<Testimony> = self.call_machine(machine, &request).await?.json()?;
            ensure!(said.len() == stays.len(), "a testimony is missing");
            Ok((machine.node, said))
        };
        Ok(self.each(machines, ask).await)
    }

    /// Leaves out the machines for which `call` fails.
    async fn each<T>(&self, machines: &[MachineId], call: impl AsyncFn(MachineId) -> Result<T>) -> Vec<T> {
        let calls = stream::iter(machines).map(|machine| call(*machine)).buffered(NODES_AT_ONCE);
        calls.filter_map(async |outcome| outcome.ok()).collect().await
    }

    fn judge(
        &self,
        stays: &[OpenStay],
        answers: &Answers,
        has_stopped: impl Fn(&OpenStay) -> bool,
        off: &[MachineId],
    ) -> Vec<Finding> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let retired = self.map.nodes.iter().zip(0..).filter(|(node, _)| node.retired);
        let retired = BTreeSet::from_iter(retired.map(|(_, id)| NodeId(id)));
        let judge = |(index, stay): (usize, &OpenStay)| {
            let mut heard = Vec::from_iter(answers.iter().map(|(node, said)| (*node, said[index].clone())));
            // The two sides of a race can have the same stays, and yet different recovery nodes.
            for (_, said) in
                heard.iter_mut().filter(|(_, it)| it.refuge.zip(stay.refuge).is_some_and(|(a, b)| a != b))
            {
                said.next_homes.clear();
            }
            let own = heard.iter().find(|(node, said)| *node == stay.node && said.ceiling.is_some());
            let told = heard
                .iter()
                .filter(|(node, said)| *node == stay.node && said.knows_of_move(stay.place, stay.next_home));
            let running = self.machines_of(stay.node).filter(|it| !off.contains(it));
            let has_word = has_stopped(stay) && told.count() >= running.count();
            let inquiry = Inquiry {
                node: stay.node,
                place: stay.place,
                next_home: stay.next_home,
                machines: self.machines_of(stay.node).count(),
                witnesses: &stay.witnesses,
                retired: &retired,
                heard: &heard,
                has_stopped: stay.is_shut_out || has_word,
                unix_ms,
            };
            Finding {
                ceiling: inquiry.ceiling(),
                is_vouched: has_word
                    && Inquiry { has_stopped: stay.is_shut_out, ..inquiry }.ceiling().is_err(),
                debt: inquiry.debt(),
                recorders: inquiry.recorders(),
                sole_copies: own.map(|(_, said)| said.sole_copies),
            }
        };
        stays.iter().enumerate().map(judge).collect()
    }
}
