//! `admin approve`: shows what another operator's proposal does, signs it, and puts it in force.

use std::io::{IsTerminal, Write, stdin, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use keybraid_cluster::{Deployment, Operator, Proposal, stage_approved};
use keybraid_dashboard::printable;

use super::publish::{Publication, report};
use super::{Manner, finalise};
use crate::commands::moves::Stopped;
use crate::commands::pull;

#[derive(clap::Args)]
pub struct Args {
    /// The file that the other operator's command wrote
    proposal: PathBuf,
    /// Show what it does, and sign nothing
    #[arg(long)]
    dry_run: bool,
    /// Sign without asking
    #[arg(long, conflicts_with = "dry_run")]
    yes: bool,
}

/// Returns whether it is in force everywhere.
pub async fn run(args: Args, dir: &Path, manner: Manner) -> Result<bool> {
    let proposal = Proposal::read(&args.proposal)?;
    let review = async || {
        let deployment = Deployment::open(dir)?;
        let survey = pull::check_is_current(&deployment, manner.offline).await?;
        anyhow::Ok((proposal.effects(&deployment, &survey)?, deployment, survey))
    };
    let check_machines = async || match &proposal {
        Proposal::Order(order) => Operator::open(dir)?.check_order(order).await.map(|()| false),
        Proposal::Change { files, .. } => finalise::check_all_know_formats(dir, files, manner.force).await,
    };
    let (effects, mut deployment, mut survey) = review().await?;
    let show = async || {
        for signer in proposal.signers()? {
            println!("Signed by {}, key {}", printable(&signer.to_string()), signer.key_id);
        }
        effects.iter().for_each(|line| println!("  {}", printable(line)));
        check_machines().await
    };
    let finalises;
    if args.yes {
        finalises = show().await?;
    } else {
        let may_approve = if args.dry_run { Ok(()) } else { proposal.approved_in(&deployment).map(drop) };
        // A revocation must not wait for a reader or an answer, so the directory's lock goes, and all is checked again.
        drop(deployment);
        show().await?;
        if args.dry_run {
            return Ok(pull::has_been_told(&survey));
        }
        may_approve?;
        ensure!(stdin().is_terminal(), "nothing was signed; to approve this, add --yes");
        write!(stdout(), "Approve? [y/N] ").and_then(|()| stdout().flush())?;
        let answer = stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "nothing was signed");
        let later;
        (later, deployment, survey) = review().await?;
        ensure!(later == effects, "nothing was signed, since what it does has changed meanwhile");
        finalises = check_machines().await?;
    }
    let (approved, lacking) = proposal.approved_in(&deployment)?;
    if lacking > 0 {
        println!("{}", approved.put_forward(deployment.layout())?);
        return Ok(false);
    }
    match approved {
        Proposal::Order(order) => {
            let outcomes = Operator::open(dir)?.give_order(&order).await?;
            Ok(report(&outcomes, "Give the order again for the rest."))
        }
        Proposal::Change { edition, files } => {
            let mut publication = Publication::begin(&deployment, manner);
            publication.is_about_removals = true;
            publication.is_about_moves = finalises || survey.awaits_tokens;
            let (staged, pulled) = stage_approved(&mut deployment, edition, &files)?;
            if finalises
                && let Some(name) = deployment.skip_callers_without_terms(&survey, manner.force)?.first()
            {
                bail!(
                    "nothing was changed, since {name:?} could no longer call by SKIP. Propose `finalise` again"
                );
            }
            if finalises && let Some(name) = deployment.forms_to_enrol().await?.first() {
                bail!(
                    "nothing was changed, since {name:?} would lose its version 4 IDs. Propose `finalise` again"
                );
            }
            if finalises
                && let Some(stay) = Stopped::left_out(&deployment, &survey)?.lost_homes(&deployment)?.first()
            {
                bail!(
                    "nothing was changed, since {:?} would await its tokens from a former home that does not answer. \
                     Start that, or propose `finalise --force` again",
                    stay.application
                );
            }
            let announce = |_: &Deployment| {
                pull::mention_files_set_aside(&pulled);
                Ok(())
            };
            publication.put_in_force(&mut deployment, staged, &survey, announce).await
        }
    }
}
