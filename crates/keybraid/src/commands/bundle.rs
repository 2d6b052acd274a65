use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use keybraid_cluster::{Deployment, Options, Placement, kubernetes};
use keybraid_model::Node;

use super::setup::Setup;
use super::waiting::waiting;

/// Make a bundle for each node, to run a network on separate machines
///
/// The bundles are the nodes/* and links/* folders of --dir. The rest stays with the operator.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    setup: Setup,

    /// Machines for the nodes that have no `host`, which are split evenly in the file's order. A standby
    /// with no `standby_host` goes on the machine after its node's
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    hosts: Vec<String>,

    /// Like --hosts, for the nodes whose `at_km` is nearer to this place than to another region's. May be repeated
    #[arg(long = "region", value_name = "X,Y=HOST,...", value_parser = parse_region)]
    #[arg(conflicts_with = "hosts", allow_hyphen_values = true)]
    regions: Vec<Region>,

    /// Machines to spread simulated links over [default: each on the host of its first end]
    #[arg(long, value_delimiter = ',', value_name = "HOST,...")]
    link_hosts: Vec<String>,

    /// Each machine's ports start here: three for a node or a standby, one for a link simulator
    #[arg(long, default_value_t = 14014, value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,

    /// Where metrics and health checks listen. They ask for no certificate
    #[arg(long, default_value_t = Ipv4Addr::LOCALHOST.into(), value_name = "IP")]
    monitor_ip: IpAddr,

    /// Make a pod of each machine that has no `host`, and write manifests for `kubectl apply --server-side --force-conflicts -k DIR`.
    /// Metrics then listen on every address [default: default]
    #[arg(long, value_name = "NAMESPACE", num_args = 0..=1, default_missing_value = "default")]
    #[arg(conflicts_with_all = ["hosts", "regions", "monitor_ip"])]
    kubernetes: Option<String>,
}

#[derive(Clone)]
struct Region {
    at_km: [f64; 2],
    hosts: Vec<String>,
}

fn parse_region(text: &str) -> Result<Region> {
    let parts = text.split_once('=').and_then(|(place, hosts)| Some((place.split_once(',')?, hosts)));
    let ((x, y), hosts) = parts.context("it must look like 0,500=a.example,b.example")?;
    let km = super::scenario::within(-1e6, 1e6);
    Ok(Region { at_km: [km(x)?, km(y)?], hosts: hosts.split(',').map(Into::into).collect() })
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { setup, hosts, regions, mut link_hosts, base_port, mut monitor_ip, kubernetes } = args;
    let (mut network, options) = setup.load()?;
    if let Some(namespace) = &kubernetes {
        kubernetes::check_room_for_manifests(&setup.dir)?;
        let simulator = kubernetes::place_in_pods(&mut network, namespace)?;
        link_hosts.extend(link_hosts.is_empty().then_some(simulator));
        monitor_ip = Ipv6Addr::UNSPECIFIED.into();
    }
    if regions.is_empty() {
        spread(network.nodes.iter_mut().collect(), &hosts)?;
    } else {
        // Relays have less work than sites, so each host gets its share of both.
        let mut groups = BTreeMap::<(usize, bool), Vec<&mut Node>>::new();
        for node in &mut network.nodes {
            groups.entry((nearest(&regions, node)?, node.relay_only)).or_default().push(node);
        }
        groups.into_iter().try_for_each(|((region, _), nodes)| spread(nodes, &regions[region].hosts))?;
    }
    let placement = Placement::Hosts { base_port, monitor_ip, simulator_hosts: link_hosts };
    let line = waiting(format!("making certificates and bundles for {} nodes", network.nodes.len()));
    let deployment = Deployment::create(&setup.dir, &network, Options { placement, ..options })?;
    drop(line);
    let list = deployment.layout().bundle_list();
    println!(
        "Made bundles for {} nodes. {} says which machine gets each.",
        network.nodes.len(),
        list.display()
    );
    if kubernetes.is_some() {
        let pods =
            kubernetes::write_manifests(deployment.layout().root()).context(keybraid_cluster::Begun)?;
        let apply = format!("kubectl apply --server-side -k {}", setup.dir.display());
        println!(
            "Wrote manifests for {pods} pods. Run `{apply}` now, and after each renewal or new machine."
        );
    }
    println!("The rest of {} holds private keys, and stays with the operator.", setup.dir.display());
    network.exposure().and_then(|it| it.warning_of_hosts()).into_iter().for_each(|line| println!("{line}"));
    super::certificates::mention_requests(&deployment);
    Ok(ExitCode::SUCCESS)
}

/// Splits those with no host evenly, in order. A standby goes on the host after its node's.
fn spread(mut nodes: Vec<&mut Node>, hosts: &[String]) -> Result<()> {
    let homeless: Vec<_> = nodes.iter_mut().filter(|node| node.host.is_none()).collect();
    let count = homeless.len();
    if let ([first, ..], []) = (&homeless[..], hosts) {
        bail!("node {:?} needs a host: give --hosts, or a `host` in the network file", first.name);
    }
    for (place, node) in homeless.into_iter().enumerate() {
        node.host = hosts.get(place * hosts.len() / count).cloned();
    }
    for node in nodes.iter_mut().filter(|node| node.standby && node.standby_host.is_none()) {
        let own = hosts.iter().position(|host| Some(host) == node.host.as_ref());
        let mut after = hosts.iter().cycle().skip(own.unwrap_or(0)).take(hosts.len());
        node.standby_host = after.find(|host| Some(*host) != node.host.as_ref()).cloned();
        ensure!(
            node.standby_host.is_some(),
            "the standby of {:?} needs a machine of its own: give more --hosts, or a `standby_host` in the network file",
            node.name
        );
    }
    Ok(())
}

fn nearest(regions: &[Region], node: &Node) -> Result<usize> {
    let [x, y] = node.at_km;
    let km = |region: &usize| (regions[*region].at_km[0] - x).hypot(regions[*region].at_km[1] - y);
    (0..regions.len()).min_by(|a, b| km(a).total_cmp(&km(b))).context("there is no region")
}
