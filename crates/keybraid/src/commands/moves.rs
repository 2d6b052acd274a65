//! The second half of a move: lets each application that has changed node have keys again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures_util::future::join_all;
use keybraid_cluster::{Begun, Deployment, Finding, Layout, OpenStay, Operator, Survey};
use keybraid_config::Application;
use keybraid_core::{MachineId, NodeId, Unsettled};
use keybraid_model::first_few;

const NAMES_SHOWN: usize = 3;

/// What has stopped issuing keys, on the operator's word.
#[derive(Default)]
pub struct Stopped {
    /// The old nodes of these.
    pub applications: BTreeSet<String>,
    pub node: Option<NodeId>,
    /// Those of all these nodes' machines that have not answered. The word is about no other, and they are not waited for again.
    pub machines: Vec<MachineId>,
    /// They are only being done without, as by `finalise --force`. That says nothing of their IDs.
    pub are_left_out: bool,
}

impl Stopped {
    pub fn left_out(deployment: &Deployment, survey: &Survey) -> Result<Self> {
        let operator = Operator::shared(deployment.layout())?;
        let machines = operator.map.machines().filter(|it| !survey.has_heard(*it)).collect();
        Ok(Self { machines, are_left_out: true, ..Self::default() })
    }

    fn covers(&self, stay: &OpenStay) -> bool {
        self.node == Some(stay.node) || self.applications.contains(&stay.application)
    }

    /// The stays that were settled earlier, and for whose nodes the recorders must now stand in.
    pub fn lost_homes(&self, deployment: &Deployment) -> Result<Vec<OpenStay>> {
        if self.machines.is_empty() {
            return Ok(Vec::new());
        }
        let (operator, mut stays) =
            (Operator::shared(deployment.layout())?, deployment.stays_without_recorders());
        let is_off = |node| operator.machines_of(node).all(|it| self.machines.contains(&it));
        stays.retain(|stay| (self.are_left_out || self.covers(stay)) && is_off(stay.node));
        Ok(stays)
    }

    /// Adds them to an edit, so that they are part of what is approved. [`settle`] reports any that cannot be found.
    pub async fn name_recorders(&self, deployment: &mut Deployment) -> Result<()> {
        let lost = self.lost_homes(deployment)?;
        if lost.is_empty() {
            return Ok(());
        }
        let findings =
            Operator::shared(deployment.layout())?.inquire(&lost, |_| true, &self.machines, true).await?;
        for (stay, finding) in lost.iter().zip(&findings) {
            if let Ok(ceiling) = finding.ceiling {
                deployment.close_stay(stay, ceiling, finding)?;
            }
        }
        Ok(())
    }

    /// Finds the machines once the moves have been made, and fails if another machine hears one.
    pub async fn check(&mut self, deployment: &Deployment, survey: &Survey) -> Result<()> {
        let stays = deployment.open_stays().into_iter().chain(deployment.stays_without_recorders());
        let stays = stays.filter(|it| self.covers(it) && !it.is_shut_out);
        let nodes = BTreeSet::from_iter(stays.map(|it| it.node).chain(self.node));
        let operator = Operator::shared(deployment.layout())?;
        // A large directory's survey asks only a few.
        let is_silent = async |it: MachineId| {
            !survey.has_heard(it)
                && (!deployment.saves_deltas() || operator.machine_status(it).await.is_err())
        };
        let machines = nodes.into_iter().flat_map(|node| operator.machines_of(node));
        let silent = join_all(machines.map(async |it| is_silent(it).await.then_some(it))).await;
        self.machines = silent.into_iter().flatten().collect();
        operator.check_have_stopped(&self.machines).await.context("nothing was changed")
    }
}

/// Saves the ceilings that can be found, and returns whether all were.
pub async fn settle(deployment: &mut Deployment, offline: bool, stopped: &Stopped) -> Result<bool> {
    let mut has_homes = true;
    for Application { name, node, .. } in deployment.homeless() {
        eprintln!(
            "not finished: {name:?} is at {node:?}, which is retired, and gets no key until you `move` it"
        );
        has_homes = false;
    }
    let mut stays = deployment.open_stays();
    let lost = stopped.lost_homes(deployment)?;
    stays.extend(lost.iter().cloned());
    if stays.is_empty() {
        return Ok(has_homes);
    } else if offline {
        println!("{}: no key as a master until `admin sync` has reached the running nodes.", names(&stays));
        return Ok(has_homes);
    }
    let operator = Operator::shared(deployment.layout())?;
    let lost = BTreeSet::from_iter(lost.iter().map(|stay| (&stay.application, stay.place)));
    let has_stopped =
        |stay: &OpenStay| stopped.covers(stay) || lost.contains(&(&stay.application, stay.place));
    let findings = operator.inquire(&stays, has_stopped, &stopped.machines, true).await?;
    Ok(conclude(deployment, stays.iter().zip(&findings))? && has_homes)
}

/// The last step, once every machine has the move. Returns whether no former home is needed for tokens any more.
pub async fn see_tokens_follow(layout: &Layout, is_running: impl Fn(&MachineId) -> bool) -> Result<bool> {
    let operator = Operator::shared(layout).context(Begun)?;
    let followed = operator.wait_for_tokens(operator.map.machines().filter(is_running), |_| true).await;
    Ok(followed
        .map_err(|cause| eprintln!("not finished: {cause:#}. Keep both running, and run `admin sync`"))
        .is_ok())
}

/// Saves the ceilings that were found, and returns whether all were.
pub fn conclude<'a>(
    deployment: &mut Deployment,
    findings: impl Iterator<Item = (&'a OpenStay, &'a Finding)>,
) -> Result<bool> {
    let operator = Operator::shared(deployment.layout())?;
    let name = |node: &NodeId| &operator.map.nodes[node.index()].name;
    // Each sentence is said once, of all that it is true of.
    let [mut done, mut unfinished, mut remarks]: [BTreeMap<String, Vec<&OpenStay>>; 3] = Default::default();
    for (stay, finding) in findings {
        let (old, new) = (name(&stay.node), &stay.home);
        let waits = format!("at {new:?}, but with no key as a master");
        match &finding.ceiling {
            Ok(ceiling) => {
                deployment.close_stay(stay, *ceiling, finding)?;
                done.entry(format!("at {new:?}, where IDs carry on above those from {old:?}."))
            }
            Err(Unsettled::MayBeIssuing) => unfinished.entry(format!(
                "{waits} while {old:?} may still issue them. Run `admin sync` when all of {old:?} answers, or stop \
                 it and run `admin move` or `admin evacuate` with --stopped"
            )),
            Err(Unsettled::SilentWitnesses(silent)) => unfinished.entry(format!(
                "{waits} until most witnesses of {old:?} say how high its IDs got, and {:?} do not answer. \
                 Bring them back or retire them, and run the command again",
                Vec::from_iter(silent.iter().map(name))
            )),
        }
        .or_default()
        .push(stay);
        if finding.ceiling.is_ok() && finding.recorders.as_ref().is_some_and(Vec::is_empty) {
            let remark = format!(
                "{old:?} had no recorder, so `enc_keys` with an Idempotency-Key gets catching_up until that node is \
                 back or retired, or for key_lifetime_s."
            );
            remarks.entry(remark).or_default().push(stay);
        }
        let remark = match finding.sole_copies {
            _ if stay.is_shut_out || stay.node == stay.next_home => continue,
            Some(0) => continue,
            Some(_) => format!(
                "{old:?} may have the only copy of some keys: keep it running until they are collected."
            ),
            None => format!(
                "keys that only {old:?} and other lost nodes held cannot be collected unless one comes back. \
                 Once those are retired, each that is asked for is recorded in the audit trail of {new:?}."
            ),
        };
        remarks.entry(remark).or_default().push(stay);
    }
    if !done.is_empty() {
        deployment.save()?;
    }
    done.into_iter().chain(remarks).for_each(|(text, stays)| println!("{}: {text}", names(stays)));
    let is_finished = unfinished.is_empty();
    unfinished.into_iter().for_each(|(text, stays)| eprintln!("not finished: {}: {text}", names(stays)));
    Ok(is_finished)
}

fn names<'a>(stays: impl IntoIterator<Item = &'a OpenStay>) -> String {
    let mut names = Vec::from_iter(stays.into_iter().map(|stay| format!("{:?}", stay.application)));
    names.dedup();
    first_few(&names, NAMES_SHOWN)
}
