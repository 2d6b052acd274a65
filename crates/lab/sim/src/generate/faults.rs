//! Faults aimed at the busiest parts of a generated network.

use std::collections::{BTreeMap, BTreeSet};

use clap::ValueEnum;
use keybraid_core::NodeId;
use keybraid_model::{Disk, Fault, FaultKind, LinkFault, Scenario, Target};
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::shape::Layout;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Trouble {
    /// Cut the busiest link between regions, such as a chain of relays, or else the busiest link
    Cut,
    /// Slow the busiest link to a fifth
    Slow,
    /// Kill the busiest relay, or several at once in a large network
    Kill,
    /// Cut a city or half off from the rest, or else a few neighbouring nodes
    Isolate,
    /// Kill the active machine of the site that has the most destinations, which gets a standby
    Takeover,
}

/// Gives each trouble an equal part of the run after the first sixth. It lasts for half of that.
pub(crate) fn schedule(
    troubles: &[Trouble],
    layout: &Layout,
    loads: &[f64],
    scenario: &mut Scenario,
    rng: &mut ChaCha8Rng,
) {
    let duration_s = scenario.duration_s;
    let busiest =
        |links: &mut dyn Iterator<Item = usize>| links.max_by(|a, b| loads[*a].total_cmp(&loads[*b]));
    let link = busiest(&mut (0..loads.len())).expect("every shape has links");
    let trunk = busiest(&mut layout.trunks.iter().copied()).unwrap_or(link);
    let part_s = duration_s * 5.0 / 6.0 / troubles.len() as f64;
    for (index, trouble) in troubles.iter().enumerate() {
        let kinds = match trouble {
            Trouble::Cut => vec![FaultKind::Link { link: trunk, fault: LinkFault::Cut }],
            Trouble::Slow => vec![FaultKind::Link { link, fault: LinkFault::Slow(0.2) }],
            Trouble::Kill => busy_relays(layout, loads)
                .map(|node| FaultKind::NodeKill { node, disk: Disk::Kept, machine: Default::default() })
                .collect(),
            Trouble::Isolate => vec![FaultKind::Partition { nodes: island(layout, rng) }],
            Trouble::Takeover => {
                let node = hub(scenario);
                scenario.network.nodes[node.index()].standby = true;
                vec![FaultKind::NodeKill { node, disk: Disk::Kept, machine: Target::Active }]
            }
        };
        let (at_s, for_s) = ((duration_s / 6.0 + index as f64 * part_s).round(), Some((part_s / 2.0).ceil()));
        scenario.faults.extend(kinds.into_iter().map(|kind| Fault { at_s, for_s, kind }));
    }
}

fn hub(scenario: &Scenario) -> NodeId {
    let mut destinations = BTreeMap::<_, BTreeSet<_>>::new();
    scenario.traffic.iter().for_each(|it| _ = destinations.entry(it.from).or_default().insert(it.to));
    destinations.into_iter().max_by_key(|(_, all)| all.len()).expect("there is traffic").0
}

/// Sites stand in where a shape has no nodes that only relay.
fn busy_relays(layout: &Layout, loads: &[f64]) -> impl Iterator<Item = NodeId> {
    let (network, topology) = (&layout.network, layout.network.topology());
    let mut nodes: Vec<_> = network.node_ids().collect();
    nodes.sort_by_cached_key(|node| {
        let load: f64 = topology.neighbours(*node).iter().map(|(_, link)| loads[*link]).sum();
        (network.node(*node).relay_only, load as u64)
    });
    nodes.into_iter().rev().take(network.nodes.len().div_ceil(250))
}

fn island(layout: &Layout, rng: &mut ChaCha8Rng) -> Vec<NodeId> {
    let network = &layout.network;
    let mut nodes = layout.regions.choose(rng).expect("every shape has a region").clone();
    if layout.regions.len() == 1 {
        let centre = *nodes.choose(rng).expect("a region has nodes");
        nodes.sort_by(|a, b| network.distance_km(centre, *a).total_cmp(&network.distance_km(centre, *b)));
        nodes.truncate(3);
    }
    nodes
}
