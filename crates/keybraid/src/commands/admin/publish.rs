//! The one way in which an edited directory is saved and sent. Up to the save, a failure changes nothing.
//! From there on, every step is tried whatever has failed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keybraid_cluster::{Begun, Departures, Deployment, Layout, Operator, Staged, Survey, Unfinished};
use keybraid_config::Edition;

use super::Manner;
use super::trails::Trails;
use crate::commands::{moves, pull};

/// How things stood before an edit, to tell what it adds.
pub struct Publication {
    guarantees: Vec<keybraid_core::Guarantee>,
    manner: Manner,
    machines: BTreeSet<(String, u32)>,
    /// Even a new machine is to be sent the change.
    pub reaches_newcomers: bool,
    simulators: BTreeSet<PathBuf>,
    /// Whether `--force` is the operator's word on removals. In other commands it means something else.
    pub is_about_removals: bool,
    /// It is not finished while a master awaits its tokens.
    pub is_about_moves: bool,
    pub stopped: moves::Stopped,
}

impl Publication {
    pub fn begin(deployment: &Deployment, manner: Manner) -> Self {
        let (machines, simulators) = (deployment.machines(), deployment.simulator_folders());
        Self {
            guarantees: deployment.guarantees().to_vec(),
            manner,
            machines,
            reaches_newcomers: false,
            is_about_removals: false,
            is_about_moves: false,
            simulators,
            stopped: moves::Stopped::default(),
        }
    }

    /// Fails if [`publish`](Self::publish) would refuse the edit as things stand. It changes nothing.
    pub async fn rehearse(&self, deployment: &mut Deployment, survey: &Survey) -> Result<()> {
        let (_, staged) = self.prepare(deployment, survey).await?;
        self.departures(deployment, &staged, survey).await?.check(deployment, self.manner.force).await
    }

    /// The first is a line for each change of witnesses.
    async fn prepare(&self, deployment: &mut Deployment, survey: &Survey) -> Result<(Vec<String>, Staged)> {
        deployment.check_rule_reaches_all(survey)?;
        deployment.check_formats()?;
        deployment.note_entered(survey);
        let witnesses = deployment.review_witnesses()?;
        // A note would make a proposal of what only sends an approved edition.
        if !deployment.needs_approval()? || deployment.stage()?.proposal.is_some() {
            deployment.note_keys_left_behind(survey).await?;
            deployment.note_upgraded(survey)?;
            deployment.note_holders();
            deployment.note_lifetimes(survey);
        }
        if deployment.revokes_an_application() {
            // A revocation does not wait a second time for a machine that is silent.
            deployment.ask_what_is_in_use(Some(survey)).await?;
        }
        Ok((witnesses, deployment.stage()?))
    }

    async fn departures(
        &self,
        deployment: &Deployment,
        staged: &Staged,
        survey: &Survey,
    ) -> Result<Departures> {
        match self.manner.offline {
            true => Ok(Departures::default()),
            false => Departures::find(deployment, Some(staged), survey).await,
        }
    }

    /// Returns whether the change is whole, and in force everywhere. `announce` runs once it is saved.
    pub async fn publish(
        &self,
        deployment: &mut Deployment,
        survey: &Survey,
        announce: impl FnOnce(&Deployment) -> Result<()>,
    ) -> Result<bool> {
        if deployment.saves_deltas() {
            return self.publish_delta(deployment, survey, announce).await;
        }
        if !self.manner.offline && deployment.needs_approval()? {
            self.stopped.name_recorders(deployment).await?;
        }
        let (witnesses, staged) = self.prepare(deployment, survey).await?;
        let announce = |deployment: &Deployment| {
            witnesses.iter().for_each(|line| println!("{line}"));
            announce(deployment)
        };
        self.put_in_force(deployment, staged, survey, announce).await
    }

    /// The same for a whole edition that is staged. One that needs approval is only proposed.
    pub async fn put_in_force(
        &self,
        deployment: &mut Deployment,
        staged: Staged,
        survey: &Survey,
        announce: impl FnOnce(&Deployment) -> Result<()>,
    ) -> Result<bool> {
        let (offline, force) = (self.manner.offline, self.manner.force && self.is_about_removals);
        let own = deployment.layout().operator().cert;
        let asked_as = std::fs::read(&own).ok();
        let departures = self.departures(deployment, &staged, survey).await?;
        if let Some(proposal) = &staged.proposal {
            if departures.are_all_among(&self.machines) {
                departures.check(deployment, force).await?;
            }
            deployment.save_own_certificate()?;
            announce(deployment)?;
            for key in deployment.keys_left_out() {
                println!(
                    "Not saved, so first put it in that place on the node's machines: {}",
                    key.display()
                );
            }
            println!("{}", proposal.put_forward(deployment.layout())?);
            return Ok(false);
        }
        let ahead = match departures.are_all_among(&self.machines) {
            true => None,
            false => departures.revoke_ahead(deployment, survey).await?,
        };
        let (warnings, trails) = match ahead {
            None => save(deployment, staged, &departures, force).await?,
            Some(outcomes) => {
                let saved = async {
                    let staged = deployment.stage()?;
                    save(deployment, staged, &departures, force).await
                };
                saved.await.map_err(|cause| report_revocations(&outcomes, cause))?
            }
        };

        let mut failures = Vec::new();
        let number = deployment.edition().map_or(0, Edition::number);
        match trails.keep(deployment.layout(), number) {
            Ok(kept) => kept.iter().for_each(|path| println!("Audit trail: {}", path.display())),
            Err(cause) => failures.push(cause),
        }
        for name in departures.silent() {
            println!(
                "No audit trail was exported from {name:?}, which does not answer. Keep its disk if you need that."
            );
        }
        failures.extend(departures.dismiss().await);
        failures.extend(announce(deployment).err());
        for change in deployment.guarantee_changes(&self.guarantees) {
            println!("Guarantees: {}", change.text);
        }
        // Nodes that refused the old certificate have shown nothing, so no check has seen what they would be sent.
        if survey.is_unanswered() && std::fs::read(&own).ok() != asked_as {
            let again = async {
                let survey = pull::check_is_current(deployment, offline).await?;
                let none: fn(&Deployment) -> Result<()> = |_| Ok(());
                Box::pin(self.publish(deployment, &survey, none)).await
            };
            let again = again.await.context("the operator's new certificate is saved, but could not be sent");
            failures.iter().for_each(|failure| eprintln!("not finished: {failure:#}"));
            return Ok(again.context(Begun)? && failures.is_empty());
        }
        let mut absent = self.mention_bundles(deployment);
        let is_off =
            |name: &String| deployment.machine_id(name).is_ok_and(|it| self.stopped.machines.contains(&it));
        if self.stopped.node.is_some() {
            absent.extend(self.machines.iter().map(|(name, _)| name.clone()).filter(is_off));
        }
        let is_about_moves = !offline && (self.is_about_moves || !deployment.open_stays().is_empty());
        let settled = moves::settle(deployment, offline, &self.stopped).await;
        let is_settled = settled.map_err(|cause| failures.push(cause)).unwrap_or(false);
        let sent = if offline { Ok(true) } else { send(deployment, &absent, survey).await };
        if let Some(edition) = deployment.edition() {
            departures.release(edition).await;
        }
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        failures.iter().for_each(|failure| eprintln!("not finished: {failure:#}"));
        let is_done =
            sent.context(Begun)? && is_settled && failures.is_empty() && (force || warnings.is_empty());
        let absent = Vec::from_iter(absent.iter().flat_map(|name| deployment.machine_id(name)));
        let is_running = |it: &_| survey.has_heard(*it) && !absent.contains(it);
        Ok(is_done && (!is_about_moves || moves::see_tokens_follow(deployment.layout(), is_running).await?))
    }

    /// A delta adds and removes no machine.
    async fn publish_delta(
        &self,
        deployment: &mut Deployment,
        survey: &Survey,
        announce: impl FnOnce(&Deployment) -> Result<()>,
    ) -> Result<bool> {
        // A revocation does not wait for the second half of a move.
        begin_delta(deployment, survey, Deployment::save).await?;
        let announced = announce(deployment);
        let settled = moves::settle(deployment, false, &self.stopped).await;
        let is_sent = send_deltas(deployment.layout()).await?;
        Ok(announced.and(settled).context(Begun)?
            && is_sent
            && (!self.is_about_moves || moves::see_tokens_follow(deployment.layout(), |_| true).await?))
    }

    /// Returns the names of the machines that are yet to be installed.
    fn mention_bundles(&self, deployment: &Deployment) -> Vec<String> {
        let is_new = |machine: &_| !self.reaches_newcomers && !self.machines.contains(machine);
        let newcomers =
            Vec::from_iter(deployment.machines().into_iter().filter(is_new).map(|(name, _)| name));
        for name in &newcomers {
            println!("Bundle: {}", deployment.layout().node(name).folder.display());
        }
        if deployment.is_changing_authority() && !newcomers.is_empty() {
            println!(
                "A new machine has its certificate from the new CA, so its applications need the new ca.pem."
            );
        }
        for folder in deployment.simulator_folders().difference(&self.simulators) {
            println!("Bundle of a new link simulator: {}", folder.display());
        }
        newcomers
    }
}

/// Saves the edit once no machine that leaves is needed. Returns any warnings, and the trails to keep.
async fn save(
    deployment: &mut Deployment,
    staged: Staged,
    departures: &Departures,
    force: bool,
) -> Result<(Vec<String>, Trails)> {
    let warnings = departures.make_safe(deployment, force).await?;
    let saved = async {
        let trails = match force {
            true => Trails::default(),
            false => {
                let export = Trails::export(departures, deployment.layout());
                departures
                    .while_still(deployment, async { export.await.context("--force gives the trail up") })
                    .await?
            }
        };
        let has_stopped_any = departures.stop_those_in_place().await?;
        let saved = deployment.commit(staged);
        if has_stopped_any { saved.context(Begun) } else { saved }.map(|()| trails)
    };
    match saved.await {
        Err(cause) if cause.is::<Unfinished>() => Err(cause),
        Err(cause) => Err(departures.call_off(cause).await),
        Ok(trails) => Ok((warnings, trails)),
    }
}

/// For a change of which only the revocations were made. Returns the error to report.
fn report_revocations(outcomes: &[Result<()>], cause: anyhow::Error) -> anyhow::Error {
    let failures = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()));
    failures.iter().for_each(|failure| eprintln!("not updated: {failure:#}"));
    println!(
        "Revocations are saved, and in force on {} processes. Nodes pass them on, and raise `config-conflict` until the next whole change.",
        outcomes.len() - failures.len()
    );
    cause.context("all but the revocations must be made again").context(Begun)
}

/// Whether every process now agrees with the directory. `newcomers` are not running yet.
pub async fn send(deployment: &Deployment, newcomers: &[String], survey: &Survey) -> Result<bool> {
    Ok(report_sent(
        deployment.layout().root(),
        &Operator::open(deployment.layout().root())?.sync(newcomers, survey).await?,
    ))
}

/// The same, after an edit that was made as a delta. A whole edition may have made it already, or have followed it.
pub async fn send_deltas(layout: &Layout) -> Result<bool> {
    let operator = Operator::shared(layout).context(Begun)?;
    let sent = operator.send_deltas(&Vec::from_iter(operator.map.machines())).await.context(Begun)?;
    Ok(report_sent(operator.layout.root(), &sent))
}

/// Has a delta saved, and gives it to some machines, which pass it on. Returns how many have it.
pub async fn begin_delta(
    deployment: &mut Deployment,
    survey: &Survey,
    save: impl FnOnce(&mut Deployment) -> Result<()>,
) -> Result<usize> {
    if deployment.revokes_an_application() {
        deployment.ask_what_is_in_use(Some(survey)).await?;
    }
    save(deployment)?;
    Operator::shared(deployment.layout()).context(Begun)?.seed_deltas(survey).await.context(Begun)
}

fn report_sent(root: &Path, outcomes: &[Result<()>]) -> bool {
    report(outcomes, &format!("Run `keybraid admin --dir {} sync` when the rest are back.", root.display()))
}

/// Whether all are successes.
pub fn report(outcomes: &[Result<()>], remedy: &str) -> bool {
    let failures: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    for failure in &failures {
        eprintln!("not updated: {failure:#}");
    }
    println!("In force on {} of {} processes.", outcomes.len() - failures.len(), outcomes.len());
    if !failures.is_empty() {
        println!("{remedy}");
    }
    failures.is_empty()
}
