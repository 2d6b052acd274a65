//! Runs long enough for a poor choice of paths to feed on itself, on devices of a real size.

use keybraid_bugs::open_bug;
use keybraid_check::Report;
use keybraid_model::{DeviceSizes, Scenario, Traffic};
use keybraid_sim::generate::{Recipe, Shape};
use keybraid_sim::scenario::{Settings, simulate};

/// With a head start of one burst and 30 s. Keys are large and rare, which keeps the run quick.
fn network(shape: Shape, burst_s: f64, duration_s: f64) -> Scenario {
    let recipe = Recipe { nodes: 24, pairs: Some(600), seed: 7, supply: 1.0, ..Recipe::new(shape) };
    let (head_start_s, devices) = (burst_s + 30.0, Some(DeviceSizes::USUAL));
    let mut scenario = Scenario { burst_s, head_start_s, duration_s, devices, ..recipe.generate().unwrap() };
    scenario.traffic.iter_mut().for_each(|flow| (flow.key_bits, flow.rekey_hz) = (512, flow.rekey_hz / 2.0));
    scenario
}

fn at_load(scenario: Scenario, share_of_bound: f64) -> Scenario {
    let supply = keybraid_plan::phases(&scenario)[0].supply().lower;
    scenario.with_load(supply * share_of_bound).unwrap()
}

/// 90% of the bound, and as much again until `stop_s`.
fn with_rush(scenario: Scenario, stop_s: f64) -> Scenario {
    let mut scenario = at_load(scenario, 0.9);
    let rush = |flow: &Traffic| Traffic { stop_s: Some(stop_s), ..flow.clone() };
    scenario.traffic.extend(Vec::from_iter(scenario.traffic.iter().map(rush)));
    scenario
}

fn run(scenario: &Scenario) -> Report {
    let report = simulate(scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.late + report.rekeys.failed == 0, "{report}");
    report
}

fn last_refusal_s(report: &Report) -> f64 {
    report.refused.iter().map(|some| some.last_s).reduce(f64::max).expect("the rush is too much")
}

#[test]
fn bursts_five_minutes_apart_serve_nine_tenths_of_the_bound() {
    let report = run(&at_load(network(Shape::Grid, 300.0, 600.0), 0.9));
    assert_eq!(report.rekeys.refused, 0, "{report}");
}

#[test]
fn refusals_end_within_two_bursts_and_half_a_minute_of_a_rush() {
    let report = run(&with_rush(network(Shape::Mesh, 60.0, 330.0), 120.0));
    assert!(last_refusal_s(&report) < 120.0 + 2.0 * 60.0 + 30.0, "{report}");
}

/// Without savings, the pools are still so thin after half a minute that a dip in one link empties it. With them,
/// about half of all runs still refuse a few rekeys, and any change of timing or load decides afresh which.
#[test]
fn a_shortage_does_not_come_back_with_the_next_dip() {
    let mut scenario = network(Shape::Hub, 1.0, 280.0);
    scenario.traffic.iter_mut().for_each(|flow| flow.shielded = true);
    let rush = with_rush(scenario, 160.0);
    // For each of eight loads, how many pairs of sites are still refused half a minute after the rush.
    let late = std::thread::scope(|threads| {
        let runs = [0, 1, 2, 3, 4, 5, 6, 7].map(|step| {
            let scenario = rush.clone().with_load(1.0 - 0.0001 * f64::from(step)).unwrap();
            threads.spawn(move || {
                run(&scenario).refused.iter().filter(|some| some.last_s >= 160.0 + 30.0).count()
            })
        });
        runs.map(|run| run.join().unwrap())
    });
    assert!(late.iter().sum::<usize>() <= 32, "savings do too little: {late:?}");
    open_bug("P7", "the shortage came back", || assert_eq!(late, [0; 8], "the shortage came back"));
}

#[test]
fn shielded_keys_recover_from_a_rush_and_spend_little_on_check_values() {
    let mut scenario = network(Shape::Halves, 20.0, 240.0);
    scenario.traffic.iter_mut().for_each(|flow| flow.shielded = true);
    let report = run(&with_rush(scenario, 100.0));
    assert!(last_refusal_s(&report) < 100.0 + 2.0 * 20.0 + 30.0, "{report}");
    assert!(report.link_bits.tags.unwrap() < report.link_bits.payload.unwrap() / 25, "{report}");
}

/// Reserves of 2,400 s and devices of 300 s could meet six times the bound for 540 s.
#[test]
fn full_reserves_ride_out_a_rush_nearly_as_long_as_foresight_could() {
    let mut scenario =
        Scenario { head_start_s: 2700.0, devices: None, ..network(Shape::Mesh, 2.0, 0.9 * 540.0) };
    scenario.traffic.iter_mut().for_each(|flow| (flow.key_bits, flow.rekey_hz) = (4096, flow.rekey_hz / 8.0));
    let report = run(&at_load(scenario, 6.0));
    assert_eq!(report.rekeys.refused, 0, "{report}");
}
