use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use keybraid_cluster::{Deployment, Operator, Unfinished, backup};
use keybraid_core::Priority;
use keybraid_model::{App, Device, Link, Node};

use super::{apply, certificates, help, moves, pull};

/// How `--help` groups the commands.
const HEADINGS: &[(&str, &str)] = &[
    ("The whole network", "apply export sync pull"),
    ("Applications", "enrol move revoke restrict unrestrict cap uncap"),
    ("Nodes and links", "add-node retire-node drain undrain add-link retire-link"),
    ("Standbys", "add-standby remove-standby set-balancer hand-over take-over"),
    ("Certificates", "certs renew install-cert sign revoke-cert add-auditor"),
    ("CAs", "add-ca trust-ca drop-old-cas"),
    ("Recovery", "replace replace-witnesses retire-simulator thaw backup restore"),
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

    /// Only change the directory, because the network is not running
    #[arg(long, global = true)]
    offline: bool,

    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    #[command(flatten)]
    Change(Change),
    /// Bring the directory up to date from the nodes, and settle a race with another operator
    Pull,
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

#[derive(clap::Subcommand)]
enum Change {
    /// Make the network what a network file says, in one change
    Apply(apply::Args),
    /// Give an application an identity at a node
    Enrol {
        /// Its SAE ID
        name: String,
        /// The only node that it may call
        #[arg(long)]
        node: String,
        /// critical, normal or bulk
        #[arg(long, default_value = "normal", value_parser = parse_priority)]
        priority: Priority,
        /// Give it only keys that no single relay sees
        #[arg(long)]
        shielded: bool,
        /// Refuse it rather than give it a key that took one path
        #[arg(long)]
        refuse_single_path: bool,
        /// Give it such a key even by SKIP, whose replies cannot say so
        #[arg(long, conflicts_with = "refuse_single_path")]
        accept_single_path: bool,
        /// Let it ask for keys of under 128 bits
        #[arg(long)]
        short_keys: bool,
        /// The most key that it may ask for, over all of its pairs [default: no limit]
        #[arg(long, value_name = "BITS")]
        max_bits_per_s: Option<NonZeroU32>,
        /// An application that it may pair with; repeat for each [default: any]
        #[arg(long = "peer", value_name = "NAME")]
        peers: Option<Vec<String>>,
    },
    /// Move an application to another node. It keeps its certificate, its keys and the order of its IDs
    Move {
        /// Its SAE ID
        name: String,
        /// The node that it is to call from now on
        #[arg(long)]
        node: String,
        /// Vouch that the old node, which does not answer, has stopped serving it. If not, its IDs can go back
        #[arg(long, conflicts_with = "offline")]
        stopped: bool,
    },
    /// Refuse an application from now on, and close its connections
    Revoke { name: String },
    /// Let an application pair only with those named
    Restrict {
        name: String,
        #[arg(required = true)]
        peers: Vec<String>,
    },
    /// Let an application pair with any other
    Unrestrict { name: String },
    /// Limit the key that an application may ask for, in bits a second over all of its pairs
    Cap { name: String, max_bits_per_s: NonZeroU32 },
    /// Let an application ask for key at any rate
    Uncap { name: String },
    /// Join two nodes, or add a further pair of devices to their link
    AddLink {
        /// The node at one end
        a: String,
        /// The node at the other end
        b: String,
        /// The mean rate, in kbit/s
        #[arg(long)]
        kbps: f64,
        /// How far a simulated rate wanders, as a share of the mean
        #[arg(long, default_value_t = 0.0)]
        swing: f64,
        /// A TOML file with the keys of a link's `device` table [default: a simulated link]
        #[arg(long, value_name = "FILE")]
        device: Option<PathBuf>,
    },
    /// Remove a link with all its devices, and with it the key that its ends hold
    RetireLink { a: String, b: String },
    /// Make a bundle for a new node, which with no link is an arbiter. `up` starts it by itself
    AddNode {
        /// A name that no node has had
        name: String,
        /// A simulated link to another node; repeat for each
        #[arg(long = "link", value_name = "NODE=KBPS", value_parser = parse_link)]
        links: Vec<(String, f64)>,
        /// Its machine, in a network made by `bundle`
        #[arg(long)]
        host: Option<String>,
        /// Its place on the map
        #[arg(long, num_args = 2, value_names = ["X", "Y"], allow_negative_numbers = true)]
        at_km: Vec<f64>,
        /// It has no applications
        #[arg(long)]
        relay_only: bool,
    },
    /// Make a bundle for a node's second machine, NODE.standby. `up` starts it by itself
    AddStandby {
        node: String,
        /// Its machine, in a network made by `bundle`
        #[arg(long)]
        host: Option<String>,
    },
    /// Put a load balancer's name or address in the certificates of a node's machines
    SetBalancer { node: String, host: String },
    /// Hand over to a node's first machine, then stop its second and shut that out
    RemoveStandby { node: String },
    /// Remove a node and its links for good
    RetireNode { name: String },
    /// Revoke and forget the link simulator on a dead machine. Its links go to others
    RetireSimulator { host: String },
    /// Give nodes new witnesses in place of retired ones, of those named, and of those with standbys
    ///
    /// Only a node that has a standby avoids witnesses that have one, and only where there are others. It thaws nothing.
    ReplaceWitnesses {
        /// Nodes that have stopped and will not come back
        gone: Vec<String>,
    },
    /// Route around a node, ahead of maintenance
    Drain { node: String },
    /// Route through a drained node again
    Undrain { node: String },
    /// Shut out a node's dead machine, and remake its bundle for a new one. `up` starts it by itself
    Replace {
        /// NODE, or NODE.standby for its second machine
        node: String,
        /// The new machine [default: the same address]
        #[arg(long)]
        host: Option<String>,
    },
    #[command(flatten)]
    Certificates(certificates::Change),
    /// Bring every node and link simulator into line with the directory
    Sync,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<ExitCode> {
    let Args { dir, offline, action } = args;
    let dir = dir.context("name the network's directory with --dir or KEYBRAID_DIR")?;
    match action {
        Action::Change(change) => return make(change, &dir, offline).await,
        Action::Pull => {
            ensure!(!offline, "`pull` takes the configuration from running nodes");
            let deployment = pull::run(&dir).await?;
            return Ok(ExitCode::from(u8::from(!send(&deployment, &[]).await?)));
        }
        Action::HandOver { node, to } => {
            let operator = Operator::open(&dir)?;
            let node = operator.node_id(&node)?;
            let to = match to {
                Some(name) => operator.map.machine_named(&name)?,
                None => operator.active(node).await?.partner(),
            };
            ensure!(to.node == node, "--to must name one of that node's own machines");
            operator.hand_over(to).await?;
            println!("{:?} is active.", operator.map.machine_name(to));
        }
        Action::TakeOver { machine: None, .. } => {
            let operator = Operator::open(&dir)?;
            let outcomes = operator.take_over_all().await;
            for (machine, outcome) in &outcomes {
                match outcome {
                    Ok(()) => println!("{:?} is active.", operator.map.machine_name(*machine)),
                    Err(cause) => eprintln!("not taken over: {cause:#}"),
                }
            }
            if outcomes.is_empty() {
                println!("No machine waits for a partner that does not answer.");
            }
            return Ok(ExitCode::from(u8::from(outcomes.iter().any(|(_, outcome)| outcome.is_err()))));
        }
        Action::TakeOver { machine: Some(machine), .. } => {
            let operator = Operator::open(&dir)?;
            operator.take_over(operator.map.machine_named(&machine)?).await?;
            println!("{machine:?} is active.");
        }
        Action::Export => {
            let deployment = Deployment::open(&dir)?;
            pull::check_is_current(&deployment, offline).await?;
            print!("{}", deployment.export()?.to_toml());
        }
        Action::Thaw { discard } => {
            ensure!(!offline, "`thaw` speaks to running nodes");
            return super::thaw::run(&dir, discard).await;
        }
        Action::Certs { json } => return certificates::list(&dir, json),
        Action::Backup { file } => {
            let count = backup::back_up(&Deployment::open(&dir)?, &file)?;
            println!("Saved {count} files in {}. It holds the CA's key, so keep it safe.", file.display());
        }
        Action::Restore { file } => {
            backup::restore(&file, &dir)?;
            println!("Restored {}.", dir.display());
        }
    }
    Ok(ExitCode::SUCCESS)
}

async fn make(change: Change, dir: &Path, offline: bool) -> Result<ExitCode> {
    let mut deployment = Deployment::open(dir)?;
    let survey = pull::check_is_current(&deployment, offline).await?;
    if let Change::Apply(args @ apply::Args { dry_run: true, .. }) = &change {
        args.edit(&mut deployment)?;
        return deployment.check_moves(&survey).map(|()| ExitCode::SUCCESS);
    }
    let mut notes = deployment.take_renewals(&survey).await?;
    if !offline && matches!(&change, Change::Certificates(change) if change.may_cut_off()) {
        deployment.ask_what_is_in_use().await?;
    }
    if !offline && matches!(&change, Change::Certificates(change) if change.needs_every_node(&deployment)) {
        ensure!(
            send(&deployment, &[]).await?,
            "nothing was changed, since a change of CA must reach every node"
        );
    }
    // Installing a certificate may start a node under `up`, and that one must be sent it too.
    let machines = (!matches!(change, Change::Certificates(_))).then(|| deployment.machines());
    let applied = if let Change::Apply(args) = &change { Some(args.network.clone()) } else { None };
    let enrolled = if let Change::Enrol { name, .. } = &change {
        Some(deployment.layout().application(name))
    } else {
        None
    };

    let stopped =
        if let Change::Move { name, stopped: true, .. } = &change { Some(name.clone()) } else { None };

    let (simulators, paired) = (deployment.simulator_folders(), deployment.paired_nodes());
    let nodes = deployment.next_node_id();
    let may_move = matches!(change, Change::Apply(_) | Change::Move { .. });
    notes.extend(edit(&mut deployment, change)?);
    if may_move {
        deployment.check_moves(&survey)?;
    }
    if (nodes, &paired) != (deployment.next_node_id(), &deployment.paired_nodes()) {
        notes.extend(deployment.improve_voters()?);
    }
    for node in deployment.unpaired(&paired).into_iter().filter(|_| !offline) {
        Operator::open(dir)?.stop_standby(node).await.context("nothing was changed")?;
    }
    match deployment.save() {
        Err(error) if error.is::<Unfinished>() => {
            eprintln!("not updated: {error:#}");
            return Ok(ExitCode::FAILURE);
        }
        saved => saved?,
    }
    applied.iter().try_for_each(|file| deployment.remember_applied(file))?;
    notes.iter().for_each(|note| println!("{note}"));
    certificates::mention_requests(&deployment);
    if let Some(files) = enrolled.filter(|files| files.cert.exists()) {
        println!("Certificate: {}\nPrivate key: {}", files.cert.display(), files.key.display());
    }
    let is_new = |machine: &_| machines.as_ref().is_some_and(|before| !before.contains(machine));
    let newcomers: Vec<String> =
        deployment.machines().into_iter().filter(is_new).map(|(name, _)| name).collect();
    for name in &newcomers {
        println!("Bundle: {}", deployment.layout().node(name).folder.display());
    }
    for folder in deployment.simulator_folders().difference(&simulators) {
        println!("Bundle of a new link simulator: {}", folder.display());
    }
    let is_settled = moves::settle(&mut deployment, offline, stopped.as_deref()).await?;
    let everywhere = offline || send(&deployment, &newcomers).await?;
    Ok(if everywhere && is_settled { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns what to tell the operator once the change is saved.
fn edit(deployment: &mut Deployment, change: Change) -> Result<Vec<String>> {
    match change {
        Change::Enrol {
            name,
            node,
            priority,
            shielded,
            refuse_single_path,
            accept_single_path,
            short_keys,
            max_bits_per_s,
            peers,
        } => deployment.enrol(
            deployment.node_id(&node)?,
            App {
                name,
                priority,
                shielded,
                refuse_single_path,
                accept_single_path,
                short_keys,
                max_bits_per_s,
                peers,
            },
        ),
        Change::Move { name, node, .. } => deployment.move_application(&name, deployment.node_id(&node)?),
        Change::Revoke { name } => deployment.revoke(&name),
        Change::Restrict { name, peers } => deployment.restrict(&name, Some(peers)),
        Change::Cap { name, max_bits_per_s } => deployment.cap(&name, Some(max_bits_per_s)),
        Change::Uncap { name } => deployment.cap(&name, None),
        Change::Unrestrict { name } => deployment.restrict(&name, None),
        Change::AddLink { a, b, kbps, swing, device } => {
            let ends = [deployment.node_id(&a)?, deployment.node_id(&b)?];
            let device = device.as_deref().map(Device::load).transpose()?;
            deployment.add_link(&Link { ends, kbps, swing, device, parts: Vec::new() })
        }
        Change::RetireLink { a, b } => {
            deployment.withdraw_link(deployment.node_id(&a)?, deployment.node_id(&b)?)
        }
        Change::AddNode { name, links, host, at_km, relay_only } => {
            let new = deployment.next_node_id();
            let link = |(peer, kbps): &(String, f64)| {
                Ok(Link::simulated(deployment.node_id(peer)?, new, *kbps, 0.0))
            };
            let links: Vec<Link> = links.iter().map(link).collect::<Result<_>>()?;
            let at_km = at_km.try_into().unwrap_or_default();
            deployment.add_node(&Node { name, at_km, relay_only, host, ..Node::default() }, &links)
        }
        Change::AddStandby { node, host } => {
            deployment.add_standby(deployment.node_id(&node)?, host.as_deref())
        }
        Change::SetBalancer { node, host } => deployment.set_balancer(deployment.node_id(&node)?, Some(host)),
        Change::RemoveStandby { node } => deployment.remove_standby(deployment.node_id(&node)?),
        Change::RetireNode { name } => deployment.retire_node(deployment.node_id(&name)?),
        Change::RetireSimulator { host } => deployment.retire_simulator(&host),
        Change::Apply(args) => args.edit(deployment),
        Change::ReplaceWitnesses { gone } => return deployment.replace_witnesses(&gone),
        Change::Drain { node } => deployment.set_drained(&node, true),
        Change::Undrain { node } => deployment.set_drained(&node, false),
        Change::Replace { node, host } => {
            let remade = deployment.replace_machine(deployment.machine_id(&node)?, host)?;
            let note = |folder: PathBuf| {
                format!("Bundle of that machine's link simulator, which is revoked too: {}", folder.display())
            };
            return Ok(remade.into_iter().map(note).collect());
        }
        Change::Certificates(change) => return change.make(deployment),
        Change::Sync => Ok(()),
    }?;
    Ok(Vec::new())
}

/// Whether every process now agrees with the directory. `newcomers` are not running yet.
async fn send(deployment: &Deployment, newcomers: &[String]) -> Result<bool> {
    let outcomes = Operator::open(deployment.layout().root())?.sync(newcomers).await?;
    let failures: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    for failure in &failures {
        eprintln!("not updated: {failure:#}");
    }
    println!("In force on {} of {} processes.", outcomes.len() - failures.len(), outcomes.len());
    if !failures.is_empty() {
        println!(
            "Run `keybraid admin --dir {} sync` when the rest are back.",
            deployment.layout().root().display()
        );
    }
    Ok(failures.is_empty())
}

fn parse_priority(text: &str) -> Result<Priority> {
    Ok(serde_json::from_value(text.into())?)
}

fn parse_link(text: &str) -> Result<(String, f64)> {
    let (node, kbps) = text.rsplit_once('=').context("expected NODE=KBPS")?;
    Ok((node.into(), kbps.parse()?))
}
