//! Skewed, mostly local traffic that fits its network.
//!
//! Traffic drawn blindly is limited by one unlucky site while most links idle, which tests little.
//! So each group of pairs is the best of several draws: the one whose path is least crowded so far.

use std::collections::BTreeMap;

use keybraid_core::{NodeId, Topology};
use keybraid_model::{Network, Traffic};
use pathfinding::directed::dijkstra::{dijkstra, dijkstra_all};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, Pareto};

use super::shape::{Layout, SPACING_KM};

const DRAWS: usize = 6;
/// The share of draws that may go to any region.
const ROAMING: f64 = 0.03;
/// Within a region, a site this much further away is e times less likely to be the peer.
const REACH_KM: f64 = 2.0 * SPACING_KM;
/// Between regions, one pair in this many is a lone one that starts cold, from far away.
const PAIRS_PER_FAR_PAIR: u32 = 500;
/// Far enough, in a network that has such distances.
const FAR_HOPS: usize = 36;

/// The traffic, and roughly how many pairs it puts on each link.
pub(crate) fn place(
    layout: &Layout,
    pairs: u32,
    duration_s: f64,
    rng: &mut ChaCha8Rng,
) -> (Vec<Traffic>, Vec<f64>) {
    let network = &layout.network;
    let sites =
        |nodes: &[NodeId]| nodes.iter().copied().filter(|node| !network.node(*node).relay_only).collect();
    let regions: Vec<Vec<NodeId>> = layout.regions.iter().map(|region| sites(region)).collect();
    let all = regions.concat();
    let size = LogNormal::new(0.0, 0.8).expect("a finite spread");
    let sizes: Vec<f64> = network.nodes.iter().map(|_| rng.sample(size)).collect();
    let mut roads = Roads::new(network);

    let far_pairs = if regions.len() > 2 { pairs.div_ceil(PAIRS_PER_FAR_PAIR) } else { 0 };
    let mut far = Vec::new();
    for _ in 0..far_pairs {
        let from = *all.choose(rng).expect("every shape has sites");
        let to = roads.far_from(from, &all, rng);
        roads.charge(&roads.route(from, to), 1);
        far.push(Traffic { start_s: (duration_s / 10.0).round(), ..Traffic::new(from, to, 1) });
    }

    let group_size = Pareto::new(1.0, 1.3).expect("a positive scale and shape");
    let (mut groups, mut left) = (BTreeMap::new(), pairs - far_pairs);
    while left > 0 {
        let group = (rng.sample::<f64, _>(group_size) as u32).min(left).min(40).min(pairs.div_ceil(100));
        let draw = |_| {
            let region = regions.choose(rng).expect("every shape has a region");
            let from = *region.choose_weighted(rng, |site| sizes[site.index()]).expect("sizes are positive");
            let (among, reach_km) =
                if rng.random_bool(ROAMING) { (&all, f64::INFINITY) } else { (region, REACH_KM) };
            let pull = |to: &NodeId| {
                f64::from(*to != from)
                    * sizes[to.index()]
                    * (-network.distance_km(from, *to) / reach_km).exp()
            };
            let to = *among.choose_weighted(rng, pull).expect("every region has two sites");
            let links = roads.route(from, to);
            (roads.peak_with(&links, group), from, to, links)
        };
        let (_, from, to, links) =
            (0..DRAWS).map(draw).min_by(|a, b| a.0.total_cmp(&b.0)).expect("some draws");
        roads.charge(&links, group);
        *groups.entry((from, to)).or_insert(0) += group;
        left -= group;
    }
    let steady = groups.into_iter().map(|((from, to), pairs)| Traffic::new(from, to, pairs));
    (steady.chain(far).collect(), roads.loads)
}

/// A rough routing of the pairs placed so far.
struct Roads<'a> {
    network: &'a Network,
    topology: Topology,
    loads: Vec<f64>,
    total_load: f64,
    total_kbps: f64,
}

impl<'a> Roads<'a> {
    fn new(network: &'a Network) -> Self {
        let (loads, total_kbps) =
            (vec![0.0; network.links.len()], network.links.iter().map(|link| link.kbps).sum());
        Self { network, topology: network.topology(), loads, total_load: 0.0, total_kbps }
    }

    fn crowding(&self, link: usize, more_pairs: u32) -> f64 {
        (self.loads[link] + f64::from(more_pairs)) / self.network.links[link].kbps
    }

    fn peak_with(&self, links: &[usize], more_pairs: u32) -> f64 {
        links.iter().map(|link| self.crowding(*link, more_pairs)).fold(0.0, f64::max)
    }

    fn charge(&mut self, links: &[usize], pairs: u32) {
        links.iter().for_each(|link| self.loads[*link] += f64::from(pairs));
        self.total_load += f64::from(pairs) * links.len() as f64;
    }

    /// A short path that steers round links more crowded than most.
    fn route(&self, from: NodeId, to: NodeId) -> Vec<usize> {
        let usual = (self.total_load + self.loads.len() as f64) / self.total_kbps;
        let toll = |link| (1000.0 * (1.0 + (self.crowding(link, 1) / usual).powi(4).min(1e6))) as u64;
        let steps =
            |node: &NodeId| self.topology.neighbours(*node).iter().map(|&(next, link)| (next, toll(link)));
        let (nodes, _) = dijkstra(&from, steps, |node| *node == to).expect("every shape is connected");
        nodes.windows(2).filter_map(|hop| self.topology.link_index(hop[0], hop[1])).collect()
    }

    /// One of the `sites` that are far from `from`, or else one of the furthest.
    fn far_from(&self, from: NodeId, sites: &[NodeId], rng: &mut ChaCha8Rng) -> NodeId {
        let reached =
            dijkstra_all(&from, |node| self.topology.neighbours(*node).iter().map(|(next, _)| (*next, 1)));
        let hops = |site: &NodeId| reached.get(site).map_or(0, |(_, hops)| *hops);
        let far_hops = sites.iter().map(hops).max().unwrap_or(0).min(FAR_HOPS);
        *sites.choose_weighted(rng, |site| u32::from(hops(site) >= far_hops)).expect("some site is furthest")
    }
}
