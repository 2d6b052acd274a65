//! `admin evacuate`: moves all of a node's applications in one change, and brings them back in another.

use std::path::Path;

use anyhow::{Result, ensure};
use keybraid_cluster::{Deployment, Operator, Survey};
use keybraid_core::{NodeId, NodeStatus};

use super::Manner;
use super::change::check_keeps_operator_in;
use super::publish::Publication;
use crate::commands::pull;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The applications' home
    node: String,
    /// The node that they are to call meanwhile
    #[arg(long, value_name = "NODE", required_unless_present = "back")]
    to: Option<String>,
    /// Vouch that the node's machines that do not answer have stopped. If one still serves, IDs can go back
    #[arg(long)]
    stopped: bool,
    /// Bring them home, from there or from their recovery nodes
    #[arg(long, conflicts_with_all = ["to", "stopped"])]
    back: bool,
}

/// Returns whether the applications can all get keys, and every machine that may be running knows where.
pub async fn run(args: Args, dir: &Path, manner: Manner) -> Result<bool> {
    ensure!(!manner.offline, "`evacuate` speaks to running nodes");
    let (mut deployment, operator) = (Deployment::open(dir)?, Operator::open(dir)?);
    let destination = args.to.as_ref().unwrap_or(&args.node);
    let (home, to) = (deployment.node_id(&args.node)?, deployment.node_id(destination)?);
    let survey = pull::check_is_current(&deployment, false).await?;
    let notes = deployment.take_renewals(&survey).await?;
    let mut publication = Publication::begin(&deployment, manner);
    if args.stopped {
        let silent = operator.machines_of(home).filter(|it| !survey.has_heard(*it));
        (publication.stopped.node, publication.stopped.machines) = (Some(home), silent.collect());
    }
    let ready = ready_status(&operator, &survey, to).await;
    // A node knows of its own recovery before it is ready.
    let recovery = ready.iter().flat_map(|status| &status.recoveries).find(|it| it.node == home);
    let count =
        if args.back { deployment.bring_back(home, recovery) } else { deployment.evacuate(home, to) }?;
    ensure!(
        ready.is_some() || count == 0 && !args.back,
        "nothing was changed, since {destination:?} is not ready to serve. `keybraid status` says why"
    );
    check_keeps_operator_in(&deployment, deployment.edition().is_some_and(|it| survey.lacks(it)), manner)?;
    let announce = |_: &Deployment| {
        notes.iter().for_each(|note| println!("{note}"));
        println!("Applications to move to {destination:?}: {count}.");
        Ok(())
    };
    publication.publish(&mut deployment, &survey, announce).await
}

async fn ready_status(operator: &Operator, survey: &Survey, node: NodeId) -> Option<NodeStatus> {
    for machine in operator.machines_of(node).filter(|it| survey.has_heard(*it)) {
        if let Ok(report) = operator.machine_status(machine).await
            && report.status.ready
        {
            return Some(report.status);
        }
    }
    None
}
