//! Generated scenarios are what their recipes ask for.

use clap::ValueEnum;
use keybraid_core::{NodeId, Priority};
use keybraid_model::{FaultKind, Network, Scenario, Traffic};
use keybraid_plan::phases;
use keybraid_sim::generate::{Pattern, Recipe, Shape, Trouble};
use pathfinding::directed::bfs::{bfs, bfs_reach};
use proptest::prelude::*;
use proptest::sample::{select, subsequence};

fn survives_any_loss(network: &Network) -> bool {
    let topology = network.topology();
    network.node_ids().all(|lost| {
        let steps =
            |node: &NodeId| topology.neighbours(*node).iter().map(|step| step.0).filter(move |n| *n != lost);
        bfs_reach(NodeId(u16::from(lost.0 == 0)), steps).count() == network.nodes.len() - 1
    })
}

fn least_supply(scenario: &Scenario) -> f64 {
    phases(scenario).iter().map(|phase| phase.supply().lower).fold(f64::INFINITY, f64::min)
}

fn recipes() -> impl Strategy<Value = Recipe> {
    let traffic = subsequence(Pattern::value_variants(), 0..4);
    let faults = subsequence(Trouble::value_variants(), 0..=5);
    // A continent has faster links, and sites with only one. Its own tests are beside its code.
    let shapes = Shape::value_variants().iter().copied().filter(|shape| *shape != Shape::Continent);
    (select(Vec::from_iter(shapes)), 12..70usize, 10..2000u32, 0.5..3.0, traffic, faults, any::<u32>())
        .prop_map(|(shape, nodes, pairs, supply, traffic, faults, seed)| Recipe {
            nodes,
            pairs: Some(pairs),
            supply,
            traffic,
            faults,
            seed,
            ..Recipe::new(shape)
        })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), cases: 64, ..ProptestConfig::default() })]

    #[test]
    fn every_recipe_gives_valid_files_at_its_supply(recipe in recipes()) {
        let mut scenario = recipe.generate().unwrap();
        prop_assert_eq!(&recipe.generate().unwrap(), &scenario);
        let network = Network::parse(&scenario.network.to_toml(), "network").unwrap();
        prop_assert!(network.nodes.len() == recipe.nodes && survives_any_loss(&network));
        prop_assert!(network.links.iter().all(|link| (2.0..=40.0).contains(&link.kbps)));
        let read = Scenario::parse_on(network, &scenario.to_toml("network")).unwrap();
        prop_assert_eq!(&Scenario { name: scenario.name.clone(), ..read }, &scenario);
        prop_assert_eq!(scenario.faults.len(), recipe.faults.len());

        scenario.faults.clear();
        scenario.traffic.retain(|traffic| traffic.priority != Priority::Bulk && traffic.from != traffic.to);
        let supply = least_supply(&scenario);
        prop_assert!((supply / recipe.supply - 1.0).abs() < 0.005, "{supply}");
    }
}

#[test]
fn each_kind_of_traffic_is_present_when_asked_for() {
    type Sign = fn(&Traffic) -> bool;
    let signs: [(Pattern, Sign); 7] = [
        (Pattern::Slow, |traffic| traffic.rekey_hz == 1.0 / 120.0),
        (Pattern::Cold, |traffic| traffic.start_s == 200.0),
        (Pattern::Aligned, |traffic| traffic.aligned),
        (Pattern::Failover, |traffic| traffic.stop_s == Some(300.0)),
        (Pattern::LargeKeys, |traffic| traffic.key_bits == 8192),
        (Pattern::BulkFlood, |traffic| traffic.priority == Priority::Bulk),
        (Pattern::Shielded, |traffic| traffic.shielded),
    ];
    let steady = Recipe::new(Shape::Mesh).generate().unwrap();
    for (pattern, sign) in signs {
        let scenario = Recipe { traffic: vec![pattern], ..Recipe::new(Shape::Mesh) }.generate().unwrap();
        assert!(scenario.traffic.iter().any(sign) && !steady.traffic.iter().any(sign), "{pattern:?}");
        assert_eq!(least_supply(&scenario) < 1.0, pattern == Pattern::BulkFlood, "{pattern:?}");
    }
}

#[test]
fn a_thousand_nodes_make_twenty_cities_with_far_cold_pairs() {
    let faults = vec![Trouble::Cut, Trouble::Kill, Trouble::Isolate];
    let scenario = Recipe { nodes: 1000, faults, ..Recipe::new(Shape::Cities) }.generate().unwrap();
    assert_eq!((scenario.network.links.len(), scenario.pairs().len()), (2200, 50_000));
    assert!(scenario.traffic.iter().all(|traffic| traffic.rekey_hz == 1.0));
    assert!((1.27..1.3).contains(&phases(&scenario)[1].supply().upper));

    let topology = scenario.network.topology();
    let steps = |node: &NodeId| topology.neighbours(*node).iter().map(|step| step.0);
    let hops = |traffic: &Traffic| bfs(&traffic.from, steps, |node| *node == traffic.to).unwrap().len() - 1;
    let pairs =
        |test: &dyn Fn(&&Traffic) -> bool| scenario.traffic.iter().filter(test).map(|t| t.pairs).sum::<u32>();
    assert_eq!(pairs(&|traffic| traffic.start_s > 0.0 && hops(traffic) > 35), 100);
    assert!(pairs(&|traffic| hops(traffic) < 8) > 45_000);
    let FaultKind::Partition { nodes: city } = &scenario.faults.last().unwrap().kind else {
        panic!("no partition")
    };
    assert_eq!(city.len(), 38);
}

#[test]
fn options_out_of_range_are_refused() {
    let error = |recipe: Recipe| recipe.generate().unwrap_err().to_string();
    assert!(error(Recipe { nodes: 3, ..Recipe::new(Shape::Grid) }).starts_with("--nodes"));
    assert!(error(Recipe { supply: f64::NAN, ..Recipe::new(Shape::Grid) }).starts_with("--supply"));
    let crowded = Recipe { nodes: 12, pairs: Some(100_000), supply: 100.0, ..Recipe::new(Shape::Ring) };
    assert!(error(Recipe { traffic: vec![Pattern::Slow], ..crowded }).contains("fewer pairs"));
}
