//! The map of a continent: cities on a grid of trunks, and a few more overseas.

use keybraid_core::NodeId;
use rand::Rng;
use rand_distr::LogNormal;

use super::{Draft, LINKS_PER_NODE, MIN_KBPS, NODES_PER_CITY, SPACING_KM, polar, rounded};

const RELAY_SHARE: f64 = 0.14;
const RELAY_SPACING_KM: f64 = 70.0;
/// The mainland is this many times as wide as it is high. A hundred cities then span a round trip of 60 ms.
const ASPECT: f64 = 3.0;
/// From the far end of the mainland, for a round trip of 150 ms.
const OVERSEAS_KM: f64 = 14_850.0;
const MOST_OVERSEAS: usize = 3;
/// Of a city's nodes, one in this many is a site with one link.
const NODES_PER_SPUR: usize = 20;
const SMALLEST_CITY: usize = 3;

/// In kbit/s, but for the spread, which is that of the rate's logarithm.
struct Rates {
    median: f64,
    spread: f64,
    most: f64,
}

const IN_CITIES: Rates = Rates { median: 29.0, spread: 0.85, most: 500.0 };
const ON_TRUNKS: Rates = Rates { median: 19.0, spread: 0.75, most: 150.0 };

impl Draft<'_> {
    /// The regions are the cities, with the mainland's first.
    pub(super) fn continent(&mut self, count: usize) {
        let cities = (count / NODES_PER_CITY).max(3);
        let overseas = (cities / 10).min(MOST_OVERSEAS);
        let mainland = cities - overseas;
        let rows = ((mainland as f64 / ASPECT).sqrt().round() as usize).max(2);
        let chains = grid_chains(mainland, rows);
        let relays = ((RELAY_SHARE * count as f64).round() as usize).max(chains.len());

        let apart_km = RELAY_SPACING_KM * (relays as f64 / chains.len() as f64 + 1.0);
        let centre = |city: usize| match city.checked_sub(mainland) {
            None => [city / rows, city % rows].map(|step| step as f64 * apart_km),
            Some(place) => polar([0.0; 2], OVERSEAS_KM, place as f64 / 100.0),
        };
        let sizes = self.city_sizes(cities, count - relays);
        let spurs = Vec::from_iter(sizes.iter().map(|size| size / NODES_PER_SPUR));
        let mut spare =
            Vec::from_iter((0..cities).map(|city| self.city(centre(city), sizes[city] - spurs[city])));

        // An overseas city has two long links with no relay, to two cities of the nearest coast.
        let crossings = (0..2 * overseas).map(|it| (mainland + it / 2, mainland - 1 - it % rows, 0));
        let by_land = chains.iter().zip(0..).map(|(&(a, b), it)| (a, b, (relays + it) / chains.len()));
        for (from, to, relays) in by_land.chain(crossings) {
            // Each trunk has its own gateway, so that no one node cuts a city off.
            let ends = [(from, to), (to, from)].map(|(city, other)| {
                let gateway = self.nearest(centre(other), &spare[city], 1)[0];
                spare[city].retain(|node| *node != gateway);
                gateway
            });
            self.chain(ends, relays);
        }
        self.thicken((LINKS_PER_NODE * count as f64).round() as usize - spurs.iter().sum::<usize>());
        for (city, &spurs) in spurs.iter().enumerate() {
            self.add_spurs(city, centre(city), spurs);
        }
        self.draw_rates();
    }

    fn city_sizes(&mut self, cities: usize, nodes: usize) -> Vec<usize> {
        let weights = Vec::from_iter((0..cities).map(|_| self.rng.random_range(50..150)));
        let (shared, total) = (nodes - SMALLEST_CITY * cities, weights.iter().sum::<usize>());
        let before = |city: usize| shared * weights[..city].iter().sum::<usize>() / total;
        (0..cities).map(|city| SMALLEST_CITY + before(city + 1) - before(city)).collect()
    }

    /// A mesh with half the usual relays.
    fn city(&mut self, centre: [f64; 2], count: usize) -> Vec<NodeId> {
        let city = self.mesh(centre, count);
        for id in city.iter().skip(9).step_by(10) {
            let node = &mut self.layout.network.nodes[id.index()];
            node.relay_only = false;
            node.name.replace_range(..1, "s");
        }
        city
    }

    fn add_spurs(&mut self, city: usize, centre: [f64; 2], count: usize) {
        let mesh = self.layout.regions[city].clone();
        for _ in 0..count {
            let at = polar(centre, SPACING_KM * (0.56 * (mesh.len() as f64).sqrt() + 1.0), self.rng.random());
            let spur = self.node(at, false);
            self.link(self.nearest(at, &mesh, 1)[0], spur);
            self.layout.regions[city].push(spur);
        }
    }

    fn draw_rates(&mut self) {
        for (index, link) in self.layout.network.links.iter_mut().enumerate() {
            let rates = if self.layout.trunks.binary_search(&index).is_ok() { ON_TRUNKS } else { IN_CITIES };
            let kbps = LogNormal::new(rates.median.ln(), rates.spread).expect("a finite spread");
            link.kbps = rounded(self.rng.sample(kbps).clamp(MIN_KBPS, rates.most), 3);
        }
    }
}

/// The neighbours in a grid that is filled column by column.
fn grid_chains(cities: usize, rows: usize) -> Vec<(usize, usize)> {
    let earlier = |city: usize| {
        let is_first_row = city.is_multiple_of(rows);
        // A city alone in the last column would hang by one trunk.
        let diagonal = (is_first_row && city + 1 == cities).then(|| city + 1 - rows);
        let all = [(!is_first_row).then(|| city - 1), city.checked_sub(rows), diagonal];
        all.into_iter().flatten().map(move |other| (other, city))
    };
    (0..cities).flat_map(earlier).collect()
}
