//! What routing makes of thin supply, a real shortage and a surplus.

use keybraid_check::Report;
use keybraid_core::{Limits, Priority};
use keybraid_model::Scenario;
use keybraid_sim::generate::{Pattern, Recipe, Shape};
use keybraid_sim::scenario::{Run, Settings, simulate};

fn recipe(shape: Shape, supply: f64, head_start_s: f64, duration_s: f64) -> Recipe {
    Recipe { nodes: 24, seed: 7, supply, head_start_s, duration_s, ..Recipe::new(shape) }
}

fn run(scenario: &Scenario) -> Run {
    let run = simulate(scenario, Settings::default(), |_| {}).unwrap();
    assert!(run.report.violations.is_empty(), "{run}");
    run
}

/// The worst pair of sites' part of its fair share, in the longest shortage, which must refuse at once.
fn least_share(report: &Report) -> f64 {
    assert!(report.refusals.over_10_ms <= report.rekeys.refused / 1000, "{report}");
    let shortage = report.shortages.iter().max_by_key(|shortage| shortage.refused).unwrap();
    assert_eq!(shortage.class_inversion_s, 0.0);
    shortage.least_fair_share.as_ref().unwrap().fraction
}

#[test]
fn nearly_all_of_the_bound_is_served() {
    let report = run(&recipe(Shape::Mesh, 0.99, 30.0, 600.0).generate().unwrap()).report;
    assert!(report.passed() && report.rekeys.refused == 0, "{report}");
    assert!(report.bound_share.unwrap() >= 0.96, "{report}");
}

#[test]
fn a_thin_margin_serves_bulk_as_well_as_normal_traffic() {
    let mut scenario = recipe(Shape::Mesh, 0.972, 10.0, 120.0).generate().unwrap();
    for priority in [Priority::Normal, Priority::Bulk] {
        scenario.traffic.iter_mut().for_each(|flow| flow.priority = priority);
        let report = run(&scenario).report;
        assert!(report.margin.as_ref().unwrap().supply < 1.04 && report.rekeys.refused == 0, "{report}");
    }
}

#[test]
fn a_local_shortage_is_shared_fairly_and_ends_with_its_repair() {
    let mut scenario =
        Scenario { head_start_s: 10.0, duration_s: 175.0, ..Scenario::load("shortage").unwrap() };
    scenario.faults.iter_mut().for_each(|fault| (fault.at_s, fault.for_s) = (5.0, Some(160.0)));
    let report = run(&scenario).report;
    assert!(report.passed() && least_share(&report) >= 0.8, "{report}");
    assert!(report.shortages[0].recovery_s.unwrap() < 5.0, "{report}");
}

#[test]
fn a_network_wide_overload_is_shared_fairly() {
    let report = run(&recipe(Shape::Grid, 0.85, 10.0, 200.0).generate().unwrap()).report;
    assert!(least_share(&report) >= 0.6, "{report}");
}

#[test]
fn a_bulk_flood_between_cities_is_shared_fairly() {
    let flood = Recipe { traffic: vec![Pattern::BulkFlood], ..recipe(Shape::Cities, 1.1, 10.0, 300.0) };
    let report = run(&flood.generate().unwrap()).report;
    assert!(least_share(&report) >= 0.6, "{report}");
}

#[test]
fn keys_are_spread_over_relays_only_while_reserves_are_full() {
    let spread = |head_start_s| {
        let settings =
            Settings { limits: Limits { reserve_s: 600, ..Limits::default() }, ..Settings::default() };
        let scenario = recipe(Shape::Grid, 1.6, head_start_s, 30.0).generate().unwrap();
        let run = simulate(&scenario, settings, |_| {}).unwrap();
        assert!(run.report.passed(), "{run}");
        run.spread_keys as f64 / run.report.rekeys.served as f64
    };
    let (filling, full) = (spread(60.0), spread(650.0));
    assert!(filling < 0.5 && full > 0.95, "{filling} and {full}");
}
