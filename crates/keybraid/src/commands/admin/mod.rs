mod approve;
mod batch;
mod change;
mod evacuate;
mod finalise;
mod publish;
mod roles;
mod trails;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use keybraid_cluster::{Begun, Deployment, Verdict, backup};

use super::{certificates, help, pull};
use change::Change;
use publish::Publication;

/// How `--help` groups the commands.
const HEADINGS: &[(&str, &str)] = &[
    ("The whole network", "apply approve export sync pull finalise"),
    ("Applications", "enrol move revoke restrict unrestrict cap uncap batch"),
    ("Nodes and links", "add-node retire-node drain undrain add-link retire-link"),
    ("Standbys", "add-standby remove-standby set-balancer hand-over take-over"),
    ("Certificates", "certs renew install-cert sign revoke-cert add-auditor"),
    ("CAs", "add-ca trust-ca drop-old-cas"),
    ("Recovery", "evacuate replace replace-witnesses retire-simulator thaw backup restore"),
];

/// Change a network while it runs
///
/// Each change is signed and saved in the directory, and then sent to every node and link simulator.
/// The exit code is 1 if any of them did not take it; `sync` sends it again.
#[derive(clap::Args)]
#[command(help_template = help::template::<Action>(HEADINGS))]
pub struct Args {
    /// The network's directory, from `up` or `bundle`
    #[arg(long, global = true, env = "KEYBRAID_DIR")]
    dir: Option<PathBuf>,

    #[command(flatten)]
    manner: Manner,

    #[command(subcommand)]
    action: Action,
}

#[derive(Clone, Copy, clap::Args)]
struct Manner {
    /// Only change the directory, because the network is not running
    #[arg(long, global = true)]
    offline: bool,

    /// Remove a machine although its site may stop or lose keys, settle a race without the silent nodes, change CA offline,
    /// or install a backdated certificate
    #[arg(long, global = true)]
    force: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Change(Change),
    /// Show what another operator has proposed, sign it, and put it in force
    Approve(approve::Args),
    /// Make many changes to applications, one to a line, such as `enrol carol --node east`
    ///
    /// Up to 1,000 lines are made together, all or none. From a pipe, lines are made as they come.
    Batch {
        /// A file, or - for standard input
        file: PathBuf,
    },
    /// Move all of a node's applications to another for the time being, or bring them back
    Evacuate(evacuate::Args),
    /// Let an upgraded network use its new formats. After this, no machine can go back
    ///
    /// It changes nothing unless every machine runs the same release. --force leaves out those that do not answer.
    Finalise,
    /// Bring the directory up to date from the nodes, and settle a race with another operator
    Pull {
        /// Whether to `keep` or `drop` what an operator who is now revoked has signed
        ///
        /// Dropping it undoes its revocations too. Keeping it makes them final.
        #[arg(long, value_name = "WORD", value_parser = pull::parse_verdict)]
        revoked_operator: Option<Verdict>,
    },
    /// Swap the roles of a node's two machines, and wait until both are in step again
    HandOver {
        node: String,
        /// The machine that is to be active, NODE or NODE.standby [default: the one that is not]
        #[arg(long, value_name = "MACHINE")]
        to: Option<String>,
    },
    /// Vouch that a machine's partner has stopped, so that it serves without the witnesses' vote
    ///
    /// Switch the other machine off first. If it is in fact serving, IDs can fall and keys can be lost.
    /// It also lets a machine with no standby serve without its recorder. No copy of that machine may be running.
    TakeOver {
        /// The one that is to serve: NODE, or NODE.standby
        #[arg(required_unless_present = "all")]
        machine: Option<String>,
        /// Do so for every machine that waits and whose partner does not answer, as after a blackout
        #[arg(long, conflicts_with = "machine")]
        all: bool,
    },
    /// Print the network as a file for `apply`. It holds no secret
    Export,
    /// Release key that is frozen because the nodes cannot tell their disks from restored copies
    ///
    /// Without --discard, you vouch that no node's disk is a restored copy. If one is, key is used twice.
    Thaw {
        /// Drop the frozen key instead. This is always safe: use it after a restore, or if unsure
        #[arg(long)]
        discard: bool,
    },
    /// List the directory's certificates. Exits with 1 if one expires soon, is invalid or is awaited
    Certs {
        /// Print one JSON array
        #[arg(long)]
        json: bool,
    },
    /// Save the configuration and identities, without key material or storage keys, in a tar file
    Backup { file: PathBuf },
    /// Recreate the directory, which must be empty, from a backup. Nothing is sent to the nodes
    Restore { file: PathBuf },
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let Args { dir, manner, action } = args;
    let dir = dir.context("name the network's directory with --dir or KEYBRAID_DIR")?;
    perform(action, &dir, manner).await
}

async fn perform(action: Action, dir: &Path, manner: Manner) -> Result<ExitCode> {
    let (offline, mut is_done) = (manner.offline, true);
    match action {
        Action::Change(change) => is_done = change::make(change, dir, manner).await?,
        Action::Approve(args) => is_done = approve::run(args, dir, manner).await?,
        Action::Batch { file } => is_done = batch::run(&file, dir, manner).await?,
        Action::Evacuate(args) => is_done = evacuate::run(args, dir, manner).await?,
        Action::Finalise => is_done = finalise::run(dir, manner).await?,
        Action::Pull { revoked_operator } => {
            ensure!(!offline, "`pull` takes the configuration from running nodes");
            let (mut deployment, survey) = pull::run(dir, manner.force, revoked_operator).await?;
            let announce = |deployment: &Deployment| {
                deployment.edition().into_iter().for_each(|edition| println!("The directory has {edition}."));
                Ok(())
            };
            let publication = Publication::begin(&deployment, manner);
            is_done = publication.publish(&mut deployment, &survey, announce).await.context(Begun)?;
        }
        Action::HandOver { node, to } => roles::hand_over(dir, &node, to.as_deref()).await?,
        Action::TakeOver { machine: None, .. } => is_done = roles::take_over_all(dir).await?,
        Action::TakeOver { machine: Some(machine), .. } => roles::take_over(dir, &machine).await?,
        Action::Export => {
            let mut deployment = Deployment::open(dir)?;
            let survey = pull::check_is_current(&deployment, offline).await?;
            deployment.take_revocations(&survey)?;
            let text = deployment.export()?.to_toml();
            // Its reader may stop for as long as it likes, and others need the directory's lock.
            drop(deployment);
            print!("{text}");
            is_done = pull::has_been_told(&survey);
        }
        Action::Thaw { discard } => {
            ensure!(!offline, "`thaw` speaks to running nodes");
            return super::thaw::run(dir, discard).await;
        }
        Action::Certs { json } => return certificates::list(dir, json),
        Action::Backup { file } => {
            let count = backup::back_up(&Deployment::open(dir)?, &file)?;
            println!("Saved {count} files in {}. It holds secrets, so keep it safe.", file.display());
        }
        Action::Restore { file } => {
            backup::restore(&file, dir)?;
            println!("Restored {}.", dir.display());
        }
    }
    Ok(ExitCode::from(u8::from(!is_done)))
}
