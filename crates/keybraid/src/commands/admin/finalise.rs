//! `admin finalise`: lets an upgraded network use the formats that all of its machines know. There is no way back from it.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use keybraid_cluster::{Begun, Deployment, Operator};
use keybraid_config::admin_api::{EDITIONS_PATH, Release};
use keybraid_config::{Edition, Formats, NetworkMap, SharedFile};
use keybraid_core::MachineId;
use keybraid_core::wire::AFTER_0_4;
use keybraid_etsi::{ApiError, Request, StatusCode};
use keybraid_model::first_lines;
use tokio::time::{sleep, timeout};

use super::Manner;
use super::publish::Publication;
use crate::commands::moves::Stopped;
use crate::commands::pull;

const MACHINES_AT_ONCE: usize = 128;
/// How long a machine is given to convert its data folder and answer.
const START_LIMIT: Duration = Duration::from_secs(60);

/// What the machines say of their releases.
struct Upgraded {
    /// All know these.
    newest: Formats,
    /// What each has in force, lowest first.
    in_force: Vec<Formats>,
    waiting: Vec<MachineId>,
}

impl Upgraded {
    /// The formats whose steps have been taken. An earlier release's `sync` may have signed later ones, which machines refuse.
    fn finalised(&self, map: &NetworkMap) -> Formats {
        match self.in_force.get(self.in_force.len() / 2) {
            Some(most) if !map.formats.can_be_finalised_by(map.finalised_by) => map.formats.min(*most),
            _ => map.formats,
        }
    }
}

/// Returns whether that is in force on every machine.
pub async fn run(dir: &Path, manner: Manner) -> Result<bool> {
    ensure!(!manner.offline, "`finalise` speaks to running nodes");
    let operator = Operator::open(dir)?;
    let upgraded @ Upgraded { waiting, .. } = &check_all_are_upgraded(&operator, manner.force).await?;
    if waiting.is_empty() {
        return put_in_force(dir, manner, upgraded).await;
    }
    check_knows_every_machine(&operator, waiting, manner.force).await?;
    println!("Machines that now convert their data folders: {}.", waiting.len());
    join_all(waiting.iter().map(|machine| timeout(START_LIMIT, start(&operator, *machine)))).await;
    put_in_force(dir, manner, upgraded).await.context(Begun)
}

/// For a proposal with these `files`. A machine may have gone back to an earlier release since it was made.
/// Returns whether it raises the formats.
pub async fn check_all_know_formats(
    dir: &Path,
    files: &BTreeMap<SharedFile, String>,
    force: bool,
) -> Result<bool> {
    let (operator, wanted) = (Operator::open(dir)?, NetworkMap::parse(&files[&SharedFile::Map])?.formats);
    if wanted != operator.map.formats {
        let known = check_all_are_upgraded(&operator, force).await?.newest;
        ensure!(known.max(wanted) == known, "nothing was changed, since the machines do not know {wanted}");
    }
    Ok(wanted != operator.map.formats)
}

async fn check_all_are_upgraded(operator: &Operator, force: bool) -> Result<Upgraded> {
    let ask = async |machine| {
        let reply = operator.call_machine(machine, &Request::get(&Release::path())).await;
        (machine, reply.and_then(|reply| Ok(reply.json::<Release>()?)))
    };
    let answers: Vec<_> =
        stream::iter(operator.map.machines()).map(ask).buffered(MACHINES_AT_ONCE).collect().await;
    let newest = answers.iter().flat_map(|(_, answer)| answer).map(|release| release.newest);
    let newest = newest.fold(operator.map.formats, Formats::max);
    let (mut earlier, mut silent, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
    for (machine, answer) in &answers {
        match answer {
            Ok(release) if release.newest == newest => waiting.extend(release.is_waiting.then_some(*machine)),
            Err(cause)
                if cause.downcast_ref().is_none_or(|it: &ApiError| it.status != StatusCode::NOT_FOUND) =>
            {
                silent.push(format!("{cause:#}"));
            }
            _ => earlier.push(operator.map.machine_name(*machine)),
        }
    }
    ensure!(
        earlier.is_empty(),
        "nothing was changed, since these run an earlier release:\n{}Upgrade them first",
        first_lines(&earlier, "  ")
    );
    ensure!(
        silent.is_empty() || force && 2 * silent.len() < answers.len(),
        "nothing was changed, since these may run an earlier release:\n{}If most machines answer, --force leaves these \
         out until they are upgraded",
        first_lines(&silent, "  ")
    );
    let mut in_force =
        Vec::from_iter(answers.iter().flat_map(|(_, answer)| answer).filter_map(|it| it.in_force));
    in_force.sort();
    Ok(Upgraded { newest, in_force, waiting })
}

/// A directory that has missed a change may not know of a machine that has yet to be upgraded.
async fn check_knows_every_machine(operator: &Operator, waiting: &[MachineId], force: bool) -> Result<()> {
    pull::check_has_missed_nothing(&operator.layout, &operator.survey(false).await?)?;
    let own = operator.layout.editions()?;
    let check = async |machine: &MachineId| {
        let held: Vec<Edition> =
            operator.call_machine(*machine, &Request::get(EDITIONS_PATH)).await?.json()?;
        match held.iter().find(|edition| own.is_news(edition)).filter(|_| !force) {
            Some(edition) => bail!(
                "nothing was changed, since this directory has missed {edition}, and may not know every machine. Use a \
                 copy that has it, or add --force if every machine is upgraded"
            ),
            None => Ok(()),
        }
    };
    stream::iter(waiting).map(check).buffered(MACHINES_AT_ONCE).try_collect().await
}

async fn start(operator: &Operator, machine: MachineId) {
    while operator.machine_status(machine).await.is_err() {
        let _ = operator.call_machine(machine, &Request::post(&Release::path(), Vec::new())).await;
        sleep(Duration::from_millis(200)).await;
    }
}

async fn put_in_force(dir: &Path, manner: Manner, upgraded: &Upgraded) -> Result<bool> {
    let (formats, mut is_done) = (upgraded.newest, true);
    // A directory from 0.2.0 notes in a second edition that every machine has had its first.
    for _ in 0..2 {
        let mut deployment = Deployment::open(dir)?;
        let survey = pull::check_is_current(&deployment, false).await?;
        deployment.take_renewals(&survey).await?.iter().for_each(|note| println!("{note}"));
        let mut publication = Publication::begin(&deployment, manner);
        // Tokens follow the masters that moved under an earlier protocol only now.
        publication.is_about_moves = true;
        if manner.force {
            publication.stopped = Stopped::left_out(&deployment, &survey)?;
        }
        let from = upgraded.finalised(&Operator::open(dir)?.map);
        let (routers, foreign) = match formats.allows(AFTER_0_4) && !from.allows(AFTER_0_4) {
            true => {
                (deployment.enrol_skip_callers(&survey, manner.force)?, deployment.forms_to_enrol().await?)
            }
            false => Default::default(),
        };
        deployment.enrol_forms(&foreign)?;
        let announce = |_: &Deployment| {
            routers.iter().for_each(|name| {
                println!("{name:?} has called by SKIP, so it is now enrolled with refuse_single_path.")
            });
            foreign.iter().for_each(|name| {
                println!("{name:?} is now enrolled with version_4_ids. Move that from gateway.toml to the network's file.")
            });
            Ok(())
        };
        // A machine that an earlier release's `finalise` left out needs the mark too.
        let is_needed = upgraded.in_force.iter().chain([&from]).any(|it| *it < formats);
        deployment.raise_formats(from, formats, is_needed.then_some(Formats::OF_THIS_RELEASE));
        is_done = publication.publish(&mut deployment, &survey, announce).await?;
        if !is_done || !Operator::open(dir)?.map.is_upgrading {
            break;
        }
    }
    if Operator::open(dir)?.map.formats == formats {
        println!("The network has {formats}. No machine can go back to a release that lacks them.");
    }
    Ok(is_done)
}
