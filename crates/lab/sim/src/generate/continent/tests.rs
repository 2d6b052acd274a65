use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::NodeId;
use keybraid_model::{Network, Scenario, Traffic};
use pathfinding::directed::bfs::bfs_reach;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::generate::{Pattern, Recipe, Shape, Trouble};

#[track_caller]
fn assert_near(what: &str, value: f64, wanted: f64, tolerance: f64) {
    println!("{what}: {value}");
    assert!((value / wanted - 1.0).abs() <= tolerance, "{what}: {value}, not {wanted}");
}

fn assert_reads_back(scenario: &Scenario) {
    let network = Network::parse(&scenario.network.to_toml(), "network").unwrap();
    let read = Scenario::parse_on(network, &scenario.to_toml("network")).unwrap();
    assert!(Scenario { name: scenario.name.clone(), ..read } == *scenario);
}

#[test]
fn every_size_has_its_nodes_in_one_piece() {
    for nodes in (12..700).step_by(7).chain([1500, 16_000]) {
        let network = Shape::Continent.lay_out(nodes, &mut ChaCha8Rng::seed_from_u64(nodes as u64)).network;
        let topology = network.topology();
        let reached = bfs_reach(NodeId(0), |node| topology.neighbours(*node).iter().map(|step| step.0));
        assert_eq!((network.nodes.len(), reached.count()), (nodes, nodes));
    }
}

#[test]
fn the_solver_finds_the_supply_that_was_asked_for() {
    for (nodes, traffic) in
        [(12, vec![]), (60, vec![Pattern::Shielded]), (60, vec![Pattern::Cold, Pattern::Failover])]
    {
        let recipe = Recipe { nodes, traffic, faults: vec![Trouble::Cut], ..Recipe::new(Shape::Continent) };
        let scenario = recipe.generate().unwrap();
        assert!(recipe.generate().unwrap() == scenario);
        assert_reads_back(&scenario);
        let unfaulted = Scenario { faults: Vec::new(), ..scenario };
        let supplies = keybraid_plan::phases(&unfaulted).into_iter().map(|phase| phase.supply().lower);
        assert_near("supply", supplies.fold(f64::INFINITY, f64::min), 1.25, 0.005);
    }
}

#[test]
fn a_few_cities_are_enough_for_the_supply_to_be_built_in() {
    let mut rng = ChaCha8Rng::seed_from_u64(7);
    let mut layout = Shape::Continent.lay_out(250, &mut rng);
    let placed = super::place(&mut layout, 25_000, 1.25, &mut rng);
    assert!(placed.has_supply);
    let scenario = Scenario { traffic: placed.traffic, ..Scenario::new(layout.network, 60.0) };
    assert_near("supply", keybraid_plan::phases(&scenario)[0].supply().lower, 1.25, 0.005);
}

#[test]
#[ignore = "generates 5,000 nodes"]
fn the_whole_continent_has_its_stated_figures() {
    let recipe = Recipe::new(Shape::Continent);
    let scenario = recipe.generate().unwrap();
    let layout = Shape::Continent.lay_out(recipe.nodes, &mut ChaCha8Rng::seed_from_u64(recipe.seed.into()));
    let (network, topology) = (&scenario.network, scenario.network.topology());
    assert_eq!((network.nodes.len(), network.links.len(), layout.regions.len()), (5000, 11_000, 100));
    assert_eq!(layout.regions.concat().len(), 5000 - 700);
    assert!(network.node_ids().any(|node| topology.neighbours(node).len() == 1));

    for (is_trunk, median, most) in [(false, 30.0, 500.0), (true, 20.0, 150.0)] {
        let links = network.links.iter().enumerate().filter(|(it, _)| layout.trunks.contains(it) == is_trunk);
        let mut rates = Vec::from_iter(links.map(|(_, link)| link.kbps));
        rates.sort_by(f64::total_cmp);
        assert_near("median link", rates[rates.len() / 2], median, 0.1);
        assert_near("fastest link", rates[rates.len() - 1], most, 0.1);
    }
    let longest_ms = |cities: &[Vec<NodeId>]| {
        let all = cities.iter().flat_map(|a| cities.iter().map(|b| network.distance_km(a[0], b[0])));
        all.fold(0.0, f64::max) / 100.0
    };
    assert_near("mainland round trip", longest_ms(&layout.regions[..97]), 59.0, 0.02);
    assert_near("overseas round trip", longest_ms(&layout.regions), 149.0, 0.01);

    let city: BTreeMap<_, _> = layout
        .regions
        .iter()
        .zip(0..)
        .flat_map(|(nodes, it)| nodes.iter().map(move |node| (*node, it)))
        .collect();
    let is_far = |it: &&Traffic| city[&it.from] != city[&it.to];
    let (all, far) = (|| scenario.traffic.iter(), || scenario.traffic.iter().filter(is_far));
    let (pairs, rekeys) = (|it: &Traffic| it.pairs, |it: &Traffic| f64::from(it.pairs) * it.rekey_hz);
    assert_eq!((all().map(pairs).sum::<u32>(), far().map(pairs).sum::<u32>()), (500_000, 50_000));
    assert_eq!(all().filter(|it| it.rekey_hz == 1.0).map(pairs).sum::<u32>(), 100_000);
    assert_near("rekeys", all().map(rekeys).sum(), 100_000.0, 0.1);
    assert_near("far share", far().map(rekeys).sum::<f64>() / all().map(rekeys).sum::<f64>(), 0.01, 0.1);
    let hub = layout.regions[50][0];
    assert_near("members", far().filter(|it| it.from == hub).map(pairs).sum::<u32>().into(), 11_000.0, 0.01);
    assert_near(
        "pairs of sites",
        BTreeSet::from_iter(all().map(|it| (it.from, it.to))).len() as f64,
        170_000.0,
        0.05,
    );
    // The most that a file may have.
    assert!(scenario.to_toml("network").len() < 32 << 20);

    let areas = BTreeSet::from_iter(city.keys().map(|node| topology.areas.of(*node)));
    let backbone = topology.links().iter().filter(|link| topology.areas.is_backbone(link.ends));
    assert_eq!((areas.len(), backbone.count()), (100, layout.trunks.len()));
    println!("trunk links: {}", layout.trunks.len());
}
