//! Network shapes. Each survives the loss of any one node or link in one piece, but for a continent's sites with one link.

mod continent;

use std::collections::HashSet;
use std::f64::consts::TAU;

use clap::ValueEnum;
use keybraid_core::{LinkEnds, NodeId};
use keybraid_model::{Link, Network, Node};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::rounded;

pub(crate) const MIN_KBPS: f64 = 2.0;
const MAX_KBPS: f64 = 40.0;
const SWING: f64 = 0.15;
/// The usual distance between neighbours in a city.
pub(crate) const SPACING_KM: f64 = 4.0;
const LINKS_PER_NODE: f64 = 2.2;
const NODES_PER_CITY: usize = 50;
/// Of a network of cities, the share of nodes that are relays between them.
const BACKBONE_SHARE: f64 = 0.24;
const BACKBONE_SPACING_KM: f64 = 15.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Shape {
    /// One city, each node linked to those nearest
    Mesh,
    /// A plain ring
    Ring,
    /// Rings inside one another, joined by spokes
    Rings,
    /// A square grid
    Grid,
    /// A core of hubs, with every other node linked to two of them
    Hub,
    /// Two meshes joined by three links
    Halves,
    /// City meshes joined by long chains of relays
    Cities,
    /// Cities on a grid of trunks and overseas, with a hub and mostly slow pairs
    Continent,
}

pub(crate) struct Layout {
    pub network: Network,
    /// Groups of nodes within which most traffic stays.
    pub regions: Vec<Vec<NodeId>>,
    /// The links between regions.
    pub trunks: Vec<usize>,
}

impl Shape {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub(crate) fn lay_out(self, nodes: usize, rng: &mut ChaCha8Rng) -> Layout {
        let layout = Layout { network: Network::default(), regions: Vec::new(), trunks: Vec::new() };
        let mut draft = Draft { layout, joined: HashSet::new(), digits: nodes.to_string().len(), rng };
        match self {
            Self::Mesh => drop(draft.mesh([0.0; 2], nodes)),
            Self::Ring => draft.plain_ring(nodes),
            Self::Rings => draft.rings(nodes),
            Self::Grid => draft.grid(nodes),
            Self::Hub => draft.hub(nodes),
            Self::Halves => draft.halves(nodes),
            Self::Cities => draft.cities(nodes),
            Self::Continent => draft.continent(nodes),
        }
        if draft.layout.regions.is_empty() {
            draft.layout.regions.push(draft.layout.network.node_ids().collect());
        }
        if matches!(self, Self::Mesh | Self::Halves | Self::Cities) {
            draft.thicken((LINKS_PER_NODE * nodes as f64).round() as usize);
        }
        draft.layout
    }
}

struct Draft<'a> {
    layout: Layout,
    joined: HashSet<LinkEnds>,
    digits: usize,
    rng: &'a mut ChaCha8Rng,
}

impl Draft<'_> {
    /// Grows outwards on a spiral. Each node links to the two nearest before it.
    fn mesh(&mut self, centre: [f64; 2], count: usize) -> Vec<NodeId> {
        const GOLDEN_TURN: f64 = 0.381966;
        let mut nodes = Vec::new();
        for index in 0..count {
            let at = polar(centre, 0.56 * SPACING_KM * (index as f64).sqrt(), GOLDEN_TURN * index as f64);
            let at = at.map(|km| km + SPACING_KM * self.rng.random_range(-0.3..0.3));
            let node = self.node(at, index % 5 == 4);
            self.nearest(at, &nodes, 2).into_iter().for_each(|near| self.link(near, node));
            nodes.push(node);
        }
        self.layout.regions.push(nodes.clone());
        nodes
    }

    /// Adds the shortest links that regions lack, until there are `links` in all.
    fn thicken(&mut self, links: usize) {
        let mut options = Vec::new();
        for region in &self.layout.regions {
            for &node in region {
                options.extend(self.nearest(self.at(node), region, 10).into_iter().map(|near| (node, near)));
            }
        }
        let km = |&(a, b): &(NodeId, NodeId)| self.layout.network.distance_km(a, b);
        options.sort_by(|a, b| km(a).total_cmp(&km(b)));
        for (a, b) in options {
            if self.joined.len() < links {
                self.link(a, b);
            }
        }
    }

    fn ring(&mut self, count: usize) -> Vec<NodeId> {
        let radius = count as f64 * SPACING_KM / TAU;
        let place = |index| self.node(polar([0.0; 2], radius, index as f64 / count as f64), false);
        let ring: Vec<_> = (0..count).map(place).collect();
        (0..count).for_each(|index| self.link(ring[index], ring[(index + 1) % count]));
        ring
    }

    /// Every key's second path goes the long way round, so one poor link would throttle them all.
    fn plain_ring(&mut self, count: usize) {
        self.ring(count);
        self.layout.network.links.iter_mut().for_each(|link| link.kbps = link.kbps.max(MAX_KBPS / 2.0));
    }

    fn rings(&mut self, mut left: usize) {
        let mut inner = Vec::new();
        while left > 0 {
            // The last ring takes what would be too few for another.
            let usual = inner.len() + 6;
            let ring = self.ring(if left < 2 * usual { left } else { usual });
            for &node in ring.iter().step_by(2) {
                self.nearest(self.at(node), &inner, 1).into_iter().for_each(|near| self.link(near, node));
            }
            left -= ring.len();
            inner = ring;
        }
    }

    fn grid(&mut self, count: usize) {
        let width = count.isqrt();
        let mut nodes = Vec::new();
        for index in 0..count {
            let (column, row) = (index % width, index / width);
            let node = self.node([column, row].map(|step| step as f64 * SPACING_KM), false);
            let left = (column > 0).then(|| index - 1);
            // A node alone in the last row would hang by one link.
            let diagonal = (column == 0 && index + 1 == count).then(|| index + 1 - width);
            [left, index.checked_sub(width), diagonal]
                .into_iter()
                .flatten()
                .for_each(|i| self.link(nodes[i], node));
            nodes.push(node);
        }
    }

    fn hub(&mut self, count: usize) {
        let hubs = self.ring((count / 10).max(3));
        for (index, &hub) in hubs.iter().enumerate() {
            [2, hubs.len() / 2]
                .into_iter()
                .for_each(|skip| self.link(hub, hubs[(index + skip) % hubs.len()]));
        }
        self.layout.network.links.iter_mut().for_each(|link| link.kbps = MAX_KBPS);
        for index in hubs.len()..count {
            let km = SPACING_KM * self.rng.random_range(0.5..2.0);
            let at = polar(self.at(hubs[index % hubs.len()]), km, self.rng.random());
            let spoke = self.node(at, false);
            self.nearest(at, &hubs, 2).into_iter().for_each(|hub| self.link(hub, spoke));
        }
    }

    fn halves(&mut self, count: usize) {
        let apart = 1.3 * SPACING_KM * (count as f64 / 2.0).sqrt();
        let (west, east) = (self.mesh([0.0; 2], count / 2), self.mesh([apart, 0.0], count - count / 2));
        let [west, east] = [west, east].map(|half| self.nearest([apart / 2.0, 0.0], &half, 3));
        west.into_iter().zip(east).for_each(|(a, b)| self.trunk(a, b));
    }

    /// Cities on a ring of chains, with a few chains that skip a city or two.
    fn cities(&mut self, count: usize) {
        let cities = (count / NODES_PER_CITY).max(3);
        let skips = (0..cities / 5).map(|skip| (5 * skip, 5 * skip + 3));
        let chains: Vec<_> = (0..cities).map(|city| (city, (city + 1) % cities)).chain(skips).collect();
        let chain_relays = ((BACKBONE_SHARE * count as f64) as usize / chains.len()).max(1);
        let in_cities = count - chain_relays * chains.len();

        let radius = (cities * (chain_relays + 3)) as f64 * BACKBONE_SPACING_KM / TAU;
        let centre = |city: usize| polar([0.0; 2], radius, city as f64 / cities as f64);
        let mut spare: Vec<_> =
            (0..cities).map(|city| self.mesh(centre(city), (in_cities + city) / cities)).collect();
        for (from, to) in chains {
            // Each chain has its own gateway, so that no one node cuts a city off.
            let [start, end] = [(from, to), (to, from)].map(|(city, other)| {
                let gateway = self.nearest(centre(other), &spare[city], 1)[0];
                spare[city].retain(|node| *node != gateway);
                gateway
            });
            self.chain([start, end], chain_relays);
        }
    }

    fn chain(&mut self, [start, end]: [NodeId; 2], relays: usize) {
        let (a, b, mut last) = (self.at(start), self.at(end), start);
        for step in 1..=relays {
            let along = step as f64 / (relays + 1) as f64;
            let relay = self.node([0, 1].map(|axis| a[axis] + along * (b[axis] - a[axis])), true);
            self.trunk(last, relay);
            last = relay;
        }
        self.trunk(last, end);
    }

    fn node(&mut self, at_km: [f64; 2], relay_only: bool) -> NodeId {
        let nodes = &mut self.layout.network.nodes;
        let name = format!("{}{:02$}", if relay_only { 'r' } else { 's' }, nodes.len() + 1, self.digits);
        nodes.push(Node {
            name,
            at_km: at_km.map(|km| (km * 10.0).round() / 10.0),
            relay_only,
            ..Node::default()
        });
        NodeId(nodes.len() as u16 - 1)
    }

    /// The rate falls with distance, and one link in twelve is on poor fibre.
    fn link(&mut self, a: NodeId, b: NodeId) {
        let quality =
            [(0.15, 1), (1.0, 11)].choose_weighted(self.rng, |(_, odds)| *odds).map_or(1.0, |q| q.0);
        let fading = (-self.layout.network.distance_km(a, b) / (5.0 * SPACING_KM)).exp();
        let kbps = quality * fading * self.rng.random_range(25.0..55.0);
        self.join(a, b, kbps);
    }

    fn trunk(&mut self, a: NodeId, b: NodeId) {
        self.layout.trunks.push(self.joined.len());
        let kbps = self.rng.random_range(30.0..45.0);
        self.join(a, b, kbps);
    }

    fn join(&mut self, a: NodeId, b: NodeId, kbps: f64) {
        if a != b && self.joined.insert(LinkEnds::new(a, b)) {
            let kbps = rounded(kbps.clamp(MIN_KBPS, MAX_KBPS), 3);
            self.layout.network.links.push(Link::simulated(a, b, kbps, SWING));
        }
    }

    fn at(&self, node: NodeId) -> [f64; 2] {
        self.layout.network.node(node).at_km
    }

    fn nearest(&self, to: [f64; 2], among: &[NodeId], count: usize) -> Vec<NodeId> {
        let squared_km = |node| (0..2).map(|axis| (self.at(node)[axis] - to[axis]).powi(2)).sum::<f64>();
        // The bits of a positive float sort as it does.
        let mut nodes: Vec<_> = among.iter().map(|node| (squared_km(*node).to_bits(), *node)).collect();
        if count < nodes.len() {
            nodes.select_nth_unstable(count);
            nodes.truncate(count);
        }
        nodes.sort_unstable();
        nodes.into_iter().map(|(_, node)| node).collect()
    }
}

fn polar(centre: [f64; 2], km: f64, turns: f64) -> [f64; 2] {
    let (sin, cos) = (turns * TAU).sin_cos();
    [centre[0] + km * cos, centre[1] + km * sin]
}
