//! The `admin` commands that edit the directory.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keybraid_cluster::{Departures, Deployment, Operator};
use keybraid_core::{MachineId, Priority, Side};
use keybraid_model::{App, Device, Link, Node};
use keybraid_tls::{file_to_replace, replace_file};

use super::Manner;
use super::publish::{Publication, send};
use crate::commands::{apply, certificates, pull};

#[derive(clap::Subcommand)]
pub enum Change {
    /// Make the network what a network file says, in one change
    Apply(apply::Args),
    /// Give an application an identity at a node
    Enrol {
        /// Its SAE ID
        name: String,
        /// The only node that it may call
        #[arg(long)]
        node: String,
        /// The node that takes it over if that one is lost
        #[arg(long, value_name = "NODE")]
        recovery: Option<String>,
        /// critical, normal or bulk
        #[arg(long, default_value = "normal", value_parser = parse_priority)]
        priority: Priority,
        /// Give it only keys that no single relay sees
        #[arg(long)]
        shielded: bool,
        /// Refuse it rather than give it a key that took one path
        #[arg(long)]
        refuse_single_path: bool,
        /// Give it such a key even by SKIP, whose replies cannot say so. SKIP needs one of these two
        #[arg(long, conflicts_with = "refuse_single_path")]
        accept_single_path: bool,
        /// Let it ask for keys of under 128 bits
        #[arg(long)]
        short_keys: bool,
        /// It is another operator's, and lives behind this peer in the node's gateway.toml
        #[arg(long, value_name = "PEER", requires = "peers", conflicts_with_all = ["shielded", "refuse_single_path", "recovery"])]
        behind: Option<String>,
        /// That peer takes only version 4 UUIDs as key IDs
        #[arg(long, requires = "behind")]
        version_4_ids: bool,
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
    /// Reserve a rate for a pair, which outranks every class and survives the loss of any one link
    Guarantee {
        master: String,
        slave: String,
        /// 0 ends it
        bits_per_s: u32,
    },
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
        /// The seconds between its bursts, if they are rare, as a satellite's passes are
        #[arg(long, value_name = "SECONDS")]
        burst_s: Option<f64>,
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

impl Change {
    /// The applications that it names, if it concerns nothing else.
    pub(super) fn names(&mut self) -> Option<Vec<String>> {
        let known = Vec::from_iter(self.applications().into_iter().map(|name| name.clone()));
        match self {
            Self::Enrol { name, .. } => Some([vec![name.clone()], known].concat()),
            Self::Certificates(_) | Self::Guarantee { .. } => None,
            _ => Some(known).filter(|known| !known.is_empty()),
        }
    }

    /// Those that it names and that must be known. A name to enrol is the holder's own spelling.
    pub(super) fn applications(&mut self) -> Vec<&mut String> {
        match self {
            Self::Enrol { peers, .. } => peers.iter_mut().flatten().collect(),
            Self::Guarantee { master, slave, .. } => vec![master, slave],
            Self::Restrict { name, peers } => peers.iter_mut().chain([name]).collect(),
            Self::Move { name, .. }
            | Self::Revoke { name }
            | Self::Unrestrict { name }
            | Self::Cap { name, .. }
            | Self::Uncap { name } => vec![name],
            Self::Certificates(certificates::Change::Renew { applications, .. }) => {
                applications.iter_mut().collect()
            }
            _ => Vec::new(),
        }
    }
}

/// Returns whether the change is whole, and in force everywhere.
pub async fn make(mut change: Change, dir: &Path, manner: Manner) -> Result<bool> {
    if change.names().is_some() {
        return super::batch::make(vec![(None, change)], dir, manner).await;
    }
    if let Change::Apply(args) = &mut change {
        args.ask(dir)?;
    }
    let (mut deployment, offline) = (Deployment::open(dir)?, manner.offline);
    change.applications().into_iter().for_each(|name| deployment.respell(name));
    let survey = pull::check_is_current(&deployment, offline).await?;
    // Or it would need approval to send what has been approved.
    if !matches!(change, Change::Sync) {
        deployment.take_revocations(&survey)?;
    }
    deployment.take_sent_ahead()?;
    if let Change::Apply(args @ apply::Args { dry_run: true, .. }) = &change {
        let publication = Publication::begin(&deployment, manner);
        let differences = args.plan(&mut deployment)?;
        let rehearsed = async {
            deployment.check_moves(&survey)?;
            publication.rehearse(&mut deployment, &survey).await
        };
        let rehearsed = rehearsed.await;
        // A revocation must not wait for a pager.
        drop(deployment);
        apply::show(&differences)?;
        return rehearsed.map(|()| pull::has_been_told(&survey));
    }
    let mut notes = deployment.take_renewals(&survey).await?;
    if !offline && matches!(&change, Change::Certificates(change) if change.may_cut_off()) {
        deployment.ask_what_is_in_use(None).await?;
    }
    let mut is_unsent = deployment.edition().is_some_and(|edition| survey.lacks(edition));
    if !offline && matches!(&change, Change::Certificates(change) if change.needs_every_node(&deployment)) {
        let is_calm = Departures::find(&deployment, None, &survey).await?.is_empty();
        ensure!(is_calm, "nothing was changed, since a machine has yet to leave. Run `sync` first");
        ensure!(
            send(&deployment, &deployment.machines_without_certificates()?, &survey).await?,
            "nothing was changed, since a change of CA must reach every node"
        );
        is_unsent = false;
    }
    let mut publication = Publication::begin(&deployment, manner);
    publication.is_about_removals = matches!(
        change,
        Change::Sync
            | Change::Apply(_)
            | Change::Replace { .. }
            | Change::RemoveStandby { .. }
            | Change::RetireNode { .. }
    );
    publication.is_about_moves = matches!(change, Change::Sync) && survey.awaits_tokens;
    let (mut applied, mut signed) = (None, None);
    match &change {
        Change::Apply(args) => applied = args.lasting_file(),
        // Installing a certificate may start a node under `up`, and that one must be sent it too.
        Change::Certificates(_) => publication.reaches_newcomers = true,
        _ => {}
    }
    if let (Change::ReplaceWitnesses { gone }, false) = (&change, offline) {
        let (operator, mut silent) = (Operator::open(dir)?, Vec::new());
        for name in gone {
            silent
                .extend(operator.machines_of(deployment.node_id(name)?).filter(|it| !survey.has_heard(*it)));
        }
        operator.check_have_stopped(&silent).await.context("nothing was changed")?;
    }
    let may_move = matches!(change, Change::Apply(_));
    notes.extend(edit(&mut deployment, change, &mut signed, manner.force)?);
    if may_move {
        deployment.check_moves(&survey)?;
    }
    check_keeps_operator_in(&deployment, is_unsent, manner)?;
    let announce = |deployment: &Deployment| {
        notes.iter().for_each(|note| println!("{note}"));
        certificates::mention_requests(deployment);
        signed.iter().try_for_each(|(path, cert): &(PathBuf, String)| {
            let target = file_to_replace(path).with_context(|| format!("cannot write {}", path.display()))?;
            anyhow::Ok(replace_file(&target, cert)?)
        })?;
        applied.iter().try_for_each(|file| deployment.remember_applied(file))
    };
    publication.publish(&mut deployment, &survey, announce).await
}

/// `is_unsent` is whether some node lacks the last edition.
pub(super) fn check_keeps_operator_in(
    deployment: &Deployment,
    is_unsent: bool,
    manner: Manner,
) -> Result<()> {
    ensure!(
        !manner.offline || manner.force || !deployment.could_lock_operator_out()?,
        "nothing was changed, since a node that has missed a step in a change of CA could not be reached again. Run \
         this with every node answering, or add --force and install every bundle by hand"
    );
    ensure!(
        !is_unsent || manner.force || !deployment.could_lock_operator_out()?,
        "nothing was changed, since some nodes lack an earlier change, and could refuse the operator's new \
         certificate. Run `sync` first"
    );
    Ok(())
}

/// Returns what to tell the operator once the change is saved. `signed` gets a certificate to write then.
pub(super) fn edit(
    deployment: &mut Deployment,
    change: Change,
    signed: &mut Option<(PathBuf, String)>,
    force: bool,
) -> Result<Vec<String>> {
    match change {
        Change::Enrol {
            name,
            node,
            priority,
            shielded,
            refuse_single_path,
            accept_single_path,
            short_keys,
            behind,
            version_4_ids,
            recovery,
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
                behind,
                version_4_ids,
                recovery,
                max_bits_per_s,
                peers,
            },
        ),
        Change::Move { name, node, .. } => deployment.move_application(&name, deployment.node_id(&node)?),
        Change::Revoke { name } => deployment.revoke(&name),
        Change::Restrict { name, peers } => deployment.restrict(&name, Some(peers)),
        Change::Cap { name, max_bits_per_s } => deployment.cap(&name, Some(max_bits_per_s)),
        Change::Guarantee { master, slave, bits_per_s } => deployment.guarantee([master, slave], bits_per_s),
        Change::Uncap { name } => deployment.cap(&name, None),
        Change::Unrestrict { name } => deployment.restrict(&name, None),
        Change::AddLink { a, b, kbps, swing, burst_s, device } => {
            let ends = [deployment.node_id(&a)?, deployment.node_id(&b)?];
            let device = device.as_deref().map(Device::load).transpose()?;
            deployment.add_link(&Link { ends, kbps, swing, burst_s, device, parts: Vec::new() })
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
        Change::SetBalancer { node, host } => {
            deployment.set_balancer(deployment.node_id(&node)?, Some(host))?;
            let note = format!(
                "Once this is approved, have each machine of {node:?} run `keybraid request`, and `sign` or `install-cert` its key."
            );
            return Ok(deployment.needs_approval()?.then_some(note).into_iter().collect());
        }
        Change::RemoveStandby { node } => {
            let node = deployment.node_id(&node)?;
            if force && deployment.has_standby(node) {
                deployment.distrust(MachineId { node, side: Side::Second })?;
            }
            deployment.remove_standby(node)
        }
        Change::RetireNode { name } => deployment.retire_node(deployment.node_id(&name)?),
        Change::RetireSimulator { host } => deployment.retire_simulator(&host),
        Change::Apply(args) => args.edit(deployment),
        Change::ReplaceWitnesses { gone } => return deployment.replace_witnesses(&gone),
        Change::Drain { node } => deployment.set_drained(&node, true),
        Change::Undrain { node } => deployment.set_drained(&node, false),
        Change::Replace { node, host } => {
            let machine = deployment.machine_id(&node)?;
            if force {
                deployment.distrust(machine)?;
            }
            let remade = deployment.replace_machine(machine, host)?;
            let note = |folder: PathBuf| {
                format!("Bundle of that machine's link simulator, which is revoked too: {}", folder.display())
            };
            return Ok(remade.into_iter().map(note).collect());
        }
        Change::Certificates(change) => return change.make(deployment, signed, force),
        Change::Sync => Ok(()),
    }?;
    Ok(Vec::new())
}

fn parse_priority(text: &str) -> Result<Priority> {
    Ok(Priority::of_application(serde_json::Value::from(text))?)
}

fn parse_link(text: &str) -> Result<(String, f64)> {
    let (node, kbps) = text.rsplit_once('=').context("expected NODE=KBPS")?;
    Ok((node.into(), kbps.parse()?))
}
