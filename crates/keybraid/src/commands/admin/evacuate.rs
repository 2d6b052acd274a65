//! `admin evacuate`: moves all of a node's applications in one change, and brings them back in another.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use keybraid_cluster::{Deployment, Operator};

use super::Manner;
use super::change::check_keeps_operator_in;
use super::publish::Publication;
use crate::commands::pull;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The applications' home
    node: String,
    /// The node that they are to call meanwhile. Those of a lost site that have a recovery node go there instead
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
    deployment.take_revocations(&survey)?;
    let notes = deployment.take_renewals(&survey).await?;
    let mut publication = Publication::begin(&deployment, manner);
    publication.is_about_moves = true;
    publication.stopped.node = args.stopped.then_some(home);
    publication.stopped.check(&deployment, &survey).await?;
    let is_lost = args.stopped && !operator.machines_of(home).any(|it| survey.has_heard(it));
    let standing_in = if is_lost { survey.ready.clone() } else { BTreeSet::new() };
    let mut lodged =
        if args.back { deployment.bring_back(home) } else { deployment.evacuate(home, to, &standing_in) }?;
    let count = lodged.remove(&operator.map.nodes[to.index()].name).unwrap_or(0);
    // A node knows of its own recovery before it is ready.
    ensure!(
        survey.ready.contains(&to) || count == 0 && !args.back,
        "nothing was changed, since {destination:?} is not ready to serve. `keybraid status` says why"
    );
    check_keeps_operator_in(&deployment, deployment.edition().is_some_and(|it| survey.lacks(it)), manner)?;
    let announce = |_: &Deployment| {
        notes.iter().for_each(|note| println!("{note}"));
        println!("Applications to move to {destination:?}: {count}.");
        for (node, count) in &lodged {
            println!("Applications to be served at their recovery node, {node:?}: {count}.");
        }
        Ok(())
    };
    publication.publish(&mut deployment, &survey, announce).await
}
