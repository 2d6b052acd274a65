//! A continent's traffic, and link rates that carry it.
//!
//! Solving for the bound would take minutes here, so it is built in. One routing is chosen, and each link is made fast
//! enough for it. The trunks out of the hub's city are made no faster, and no routing can avoid those.

use std::collections::BTreeMap;

use keybraid_core::NodeId;
use keybraid_model::{Network, Traffic};
use pathfinding::directed::dijkstra::dijkstra_all;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand_chacha::ChaCha8Rng;
use rand_distr::LogNormal;

use super::rounded;
use super::shape::{Layout, MIN_KBPS};

pub(super) const PAIRS_PER_NODE: u32 = 100;
/// Shares of all pairs. The hub's members are among the far ones, and no far pair is fast.
const FAST: f64 = 0.2;
const FAR: f64 = 0.1;
const MEMBERS: f64 = 0.022;
/// The periods of pairs that are not fast.
const SLOW_S: std::ops::RangeInclusive<u32> = 10..=120;

pub(super) struct Placed {
    pub traffic: Vec<Traffic>,
    /// The kbit/s on each link, by the chosen routing.
    pub loads: Vec<f64>,
    /// Whether the supply is as asked. It is higher if the hub's trunks would have had to be too slow.
    pub has_supply: bool,
}

/// Draws the traffic, and changes the links' rates to fit it.
pub(super) fn place(layout: &mut Layout, pairs: u32, supply: f64, rng: &mut ChaCha8Rng) -> Placed {
    let cities = Vec::from_iter(layout.regions.iter().map(|nodes| City::new(&layout.network, nodes, rng)));
    let middle = cities.len() / 2;
    let hub = cities[middle].sites[0];
    let traffic = draw(&layout.network, &cities, (middle, hub), pairs, rng);

    let is_inside = |node: NodeId| layout.regions[middle].contains(&node);
    let links = &layout.network.links;
    let is_exit = Vec::from_iter(links.iter().map(|link| is_inside(link.ends[0]) != is_inside(link.ends[1])));
    let loads = route(&layout.network, &traffic, hub, &is_exit);
    let mut has_supply = true;
    for ((link, load), is_exit) in layout.network.links.iter_mut().zip(&loads).zip(is_exit) {
        let needed = rounded(supply * load, 4);
        has_supply &= !is_exit || needed >= MIN_KBPS;
        link.kbps = needed.max(if is_exit { MIN_KBPS } else { link.kbps });
    }
    Placed { traffic, loads, has_supply }
}

struct City {
    sites: Vec<NodeId>,
    sizes: WeightedIndex<f64>,
}

impl City {
    fn new(network: &Network, nodes: &[NodeId], rng: &mut ChaCha8Rng) -> Self {
        let sites = Vec::from_iter(nodes.iter().copied().filter(|node| !network.node(*node).relay_only));
        let size = LogNormal::new(0.0, 0.5).expect("a finite spread");
        let sizes = WeightedIndex::new(sites.iter().map(|_| rng.sample(size))).expect("a city has sites");
        Self { sites, sizes }
    }

    fn site(&self, rng: &mut ChaCha8Rng) -> NodeId {
        self.sites[rng.sample(&self.sizes)]
    }
}

fn draw(
    network: &Network,
    cities: &[City],
    (hub_city, hub): (usize, NodeId),
    pairs: u32,
    rng: &mut ChaCha8Rng,
) -> Vec<Traffic> {
    let by_size = |pull: &dyn Fn(usize) -> f64| {
        let weights = cities.iter().enumerate().map(|(it, city)| city.sites.len() as f64 * pull(it));
        WeightedIndex::new(weights).expect("there are other cities")
    };
    let km = |a: usize, b: usize| network.distance_km(cities[a].sites[0], cities[b].sites[0]);
    let (any, not_hubs) = (by_size(&|_| 1.0), by_size(&|city| f64::from(city != hub_city)));
    let near = |from| by_size(&|to| if to == from { 0.0 } else { km(from, to).powi(-2) });
    let near = Vec::from_iter((0..cities.len()).map(near));

    let [fast, far, members] = [FAST, FAR, MEMBERS].map(|share| (share * f64::from(pairs)).ceil() as u32);
    let mut groups = BTreeMap::<_, u32>::new();
    for pair in 0..pairs {
        let city = rng.sample(&any);
        let from = cities[city].site(rng);
        let ends = if pair < members {
            (hub, cities[rng.sample(&not_hubs)].site(rng))
        } else if pair < far {
            (from, cities[rng.sample(&near[city])].site(rng))
        } else {
            let to = std::iter::repeat_with(|| cities[city].site(rng)).find(|to| *to != from);
            (from, to.expect("a city has two sites"))
        };
        *groups.entry((ends, pair >= pairs - fast)).or_default() += 1;
    }
    // The slow pairs of two sites share a period, or the file would have a line for each.
    let entry = |(((from, to), is_fast), pairs): (((NodeId, NodeId), bool), u32)| {
        let period_s = if is_fast { 1 } else { rng.random_range(SLOW_S) };
        Traffic { rekey_hz: rounded(1.0 / f64::from(period_s), 4), ..Traffic::new(from, to, pairs) }
    };
    groups.into_iter().map(entry).collect()
}

/// The kbit/s on each link, if each site in turn takes short paths that steer round crowded links.
fn route(network: &Network, traffic: &[Traffic], hub: NodeId, is_exit: &[bool]) -> Vec<f64> {
    /// Above the toll of any path, so that nothing passes through the hub's city and its exits fill evenly.
    const EXIT_TOLL: f64 = 1e10;
    let (topology, mut loads) = (network.topology(), vec![0.0_f64; network.links.len()]);
    let mut by_site = BTreeMap::<NodeId, Vec<(NodeId, f64)>>::new();
    for entry in traffic {
        // From the hub's own end, all its members would be reached through one exit.
        let (from, to) = if entry.from == hub { (entry.to, hub) } else { (entry.from, entry.to) };
        by_site.entry(from).or_default().push((to, entry.bits_per_s() / 1000.0));
    }
    for (from, demands) in by_site {
        let toll = |link: usize| match is_exit[link] {
            true => EXIT_TOLL * (1.0 + loads[link]),
            false => 1000.0 * (1.0 + (2.0 * loads[link] / network.links[link].kbps).powi(4).min(1000.0)),
        };
        let tree = dijkstra_all(&from, |node| {
            topology.neighbours(*node).iter().map(|&(next, link)| (next, toll(link) as u64))
        });
        for (mut at, kbps) in demands {
            while let Some(&(previous, _)) = tree.get(&at) {
                loads[topology.link_index(previous, at).expect("the tree is made of links")] += kbps;
                at = previous;
            }
        }
    }
    loads
}

#[cfg(test)]
mod tests;
