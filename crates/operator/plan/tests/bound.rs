//! The solver against a textbook linear program that shares none of its code: one variable for
//! each demand on each direction of each link.

use clarabel::algebra::CscMatrix;
use clarabel::solver::{DefaultSettings, DefaultSolver, IPSolver, NonnegativeConeT, ZeroConeT};
use keybraid_core::{LinkEnds, NodeId};
use keybraid_model::{Link, Network, Node, Scenario, Traffic};
use keybraid_plan::{Lost, Options, Plan, bound, phases};
use proptest::prelude::*;

const OPTIONS: Options = Options { reserve_s: 600.0, all_phases: true };

/// λ, when no link carries more than `most_on_a_link` of any unshielded demand.
fn textbook(scenario: &Scenario, most_on_a_link: f64) -> f64 {
    let (network, traffic) = (&scenario.network, &scenario.traffic);
    let arcs: Vec<_> =
        network.links.iter().flat_map(|link| [link.ends, [link.ends[1], link.ends[0]]]).collect();
    let lambda = traffic.len() * arcs.len();
    let (mut equal, mut at_most) = (Vec::new(), Vec::new());
    for (index, demand) in traffic.iter().enumerate() {
        let (kbps, first) = (demand.bits_per_s() / 1000.0, index * arcs.len());
        let (copies, most) = if demand.shielded { (2.0, 1.0) } else { (1.0, most_on_a_link) };
        for node in network.node_ids().filter(|node| *node != demand.to) {
            let touching = |end: usize, sign: f64| {
                arcs.iter()
                    .zip(first..)
                    .filter(move |(arc, _)| arc[end] == node)
                    .map(move |(_, flow)| (flow, sign))
            };
            let sent = (node == demand.from).then_some((lambda, -copies * kbps));
            equal.push((touching(0, 1.0).chain(touching(1, -1.0)).chain(sent).collect(), 0.0));
            if demand.shielded && node != demand.from {
                at_most.push((touching(1, 1.0).chain([(lambda, -kbps)]).collect(), 0.0));
            }
        }
        for flow in first..first + arcs.len() {
            at_most.extend([(vec![(flow, -1.0)], 0.0), (vec![(flow, 1.0), (lambda, -most * kbps)], 0.0)]);
        }
    }
    for (index, link) in network.links.iter().enumerate() {
        let flows = (0..lambda).filter(|flow| flow % arcs.len() / 2 == index);
        at_most.push((flows.map(|flow| (flow, 1.0)).collect(), link.kbps));
    }

    let cones = [ZeroConeT(equal.len()), NonnegativeConeT(at_most.len())];
    let (rows, limits): (Vec<Vec<(usize, f64)>>, Vec<f64>) = equal.into_iter().chain(at_most).unzip();
    let entries =
        rows.iter().enumerate().flat_map(|(row, terms)| terms.iter().map(move |(x, a)| (row, *x, *a)));
    let (i, j, values) = entries.collect();
    let matrix = CscMatrix::new_from_triplets(rows.len(), lambda + 1, i, j, values);
    let objective = [vec![0.0; lambda], vec![-1.0]].concat();
    let settings = DefaultSettings { verbose: false, ..DefaultSettings::default() };
    let linear = CscMatrix::zeros((lambda + 1, lambda + 1));
    let mut solver = DefaultSolver::new(&linear, &objective, &matrix, &limits, &cones, settings).unwrap();
    solver.solve();
    solver.solution.x[lambda]
}

/// A ring with chords, so that every pair has two disjoint paths. Rates span four decades.
fn scenarios() -> impl Strategy<Value = Scenario> {
    (4..10u16).prop_flat_map(|nodes| {
        let two =
            move || (0..nodes, 1..nodes).prop_map(move |(a, step)| (NodeId(a), NodeId((a + step) % nodes)));
        let chords = prop::collection::vec(two(), 0..8);
        let kbps = prop::collection::vec((0.0..4.0).prop_map(|power| 10f64.powf(power)), 18);
        let traffic = prop::collection::vec((two(), 1..30u32, prop::bool::weighted(0.2)), 1..8);
        (chords, kbps, traffic).prop_map(move |(chords, kbps, traffic)| {
            let named = |node| Node { name: format!("n{node}"), ..Node::default() };
            let mut network = Network { nodes: (0..nodes).map(named).collect(), ..Network::default() };
            let ring = (0..nodes).map(|node| (NodeId(node), NodeId((node + 1) % nodes)));
            for ((a, b), kbps) in ring.chain(chords).zip(kbps) {
                if network.link_index(a, b).is_none() {
                    network.links.push(Link::simulated(a, b, kbps, 0.0));
                }
            }
            let entry = |((from, to), pairs, shielded)| Traffic { shielded, ..Traffic::new(from, to, pairs) };
            Scenario { traffic: traffic.into_iter().map(entry).collect(), ..Scenario::new(network, 1.0) }
        })
    })
}

fn is_close(a: f64, b: f64) -> bool {
    (a - b).abs() <= 1e-4 * b
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn the_bound_and_the_second_path_match_the_textbook(scenario in scenarios()) {
        let phase = &Plan::new(&scenario, OPTIONS).phases[0];
        let second_path = &phase.study.as_ref().unwrap().second_path;
        prop_assert!(is_close(phase.supply, textbook(&scenario, 1.0)), "{phase:?}");
        prop_assert!(is_close(phase.supply + phase.supply_error, phase.supply), "{phase:?}");
        prop_assert!(is_close(second_path.supply, textbook(&scenario, 31.0 / 32.0)), "{phase:?}");
    }

    #[test]
    fn the_approximation_brackets_the_truth_closely(mut scenario in scenarios()) {
        scenario.traffic.iter_mut().for_each(|traffic| traffic.shielded = false);
        // An idle chain makes the network too large to be solved exactly.
        let chain = (100..600).map(|node| (LinkEnds::new(NodeId(node), NodeId(node + 1)), 1.0));
        let links: Vec<_> = phases(&scenario)[0].capacities.iter().copied().chain(chain).collect();
        let demands: Vec<_> = scenario.traffic.iter().map(|t| (t.from, t.to, t.bits_per_s())).collect();
        let (found, truth) = (bound(&links, &demands), textbook(&scenario, 1.0));
        prop_assert!(found.lower <= truth * 1.00001 && truth <= found.upper * 1.00001, "{found:?} {truth}");
        prop_assert!(found.error() <= 0.001 * truth, "{found:?}");
    }

    #[test]
    fn a_link_is_listed_just_when_its_loss_causes_a_shortage(scenario in scenarios(), supply in 1.05..3.0) {
        let load = phases(&scenario)[0].supply().lower / supply;
        let scenario = scenario.with_load(load).unwrap();
        let plan = Plan::new(&scenario, OPTIONS);
        for (index, link) in scenario.network.links.iter().enumerate() {
            let lost = Lost::Link(scenario.network.link_names(link));
            let listed = plan.phases[0].study.as_ref().unwrap().losses.iter().find(|loss| loss.of == lost);
            let mut after = scenario.clone();
            after.network.links[index].kbps = 0.0;
            let truth = textbook(&after, 1.0);
            prop_assert!((listed.map_or(1.0, |loss| loss.supply) - truth.min(1.0)).abs() < 1e-3, "{listed:?} {truth}");

            // When the reserves run out, all the key held and made has just met the demand.
            if let Some(loss) = listed.filter(|loss| loss.reserves_last_s < 600_000.0) {
                for (spent, whole) in after.network.links.iter_mut().zip(&scenario.network.links) {
                    spent.kbps += whole.kbps * 600.0 / loss.reserves_last_s;
                }
                prop_assert!((textbook(&after, 1.0) - 1.0).abs() < 0.02, "{loss:?}");
            }
        }
    }
}
