//! What each class of traffic leaves for those above it.

use keybraid_check::Report;
use keybraid_core::Priority;
use keybraid_model::{Network, Scenario, Traffic};
use keybraid_sim::generate::{Recipe, Shape};
use keybraid_sim::scenario::{Settings, simulate};

const TRIANGLE: &str = "node = [{ name = 'a' }, { name = 'b' }, { name = 'c' }]
    link = [{ ends = ['a', 'b'], kbps = 20 }, { ends = ['b', 'c'], kbps = 20 }, { ends = ['c', 'a'], kbps = 20 }]";

fn run(scenario: &Scenario) -> Report {
    let report = simulate(scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty(), "{report}");
    report
}

fn refused(report: &Report, class: Priority) -> u64 {
    report.refused.iter().filter(|each| each.priority == class).map(|each| each.refused).sum()
}

#[test]
fn critical_pairs_lose_nothing_in_a_deep_overload_and_others_are_refused_at_once() {
    let recipe = Recipe {
        nodes: 16,
        seed: 3,
        supply: 0.6,
        head_start_s: 10.0,
        duration_s: 60.0,
        ..Recipe::new(Shape::Mesh)
    };
    let mut scenario = recipe.generate().unwrap();
    for (place, traffic) in scenario.traffic.iter_mut().enumerate() {
        traffic.aligned = place % 2 == 0;
        if place % 9 == 0 {
            // Some start only once the links are dry.
            (traffic.priority, traffic.start_s) =
                (Priority::Critical, if place % 4 == 0 { 40.0 } else { 0.0 });
        }
    }
    let report = run(&scenario);
    assert!(report.refusals.over_10_ms <= report.rekeys.refused / 1000, "{report}");
    assert!(
        refused(&report, Priority::Normal) > 5000 && refused(&report, Priority::Critical) == 0,
        "{report}"
    );
}

#[test]
fn critical_pairs_lose_nothing_between_rare_bursts() {
    let recipe = Recipe {
        nodes: 12,
        pairs: Some(150),
        seed: 4,
        supply: 0.6,
        head_start_s: 90.0,
        duration_s: 300.0,
        ..Recipe::new(Shape::Rings)
    };
    let mut scenario = Scenario { burst_s: 60.0, ..recipe.generate().unwrap() };
    // They need four fifths of what the links make.
    scenario.traffic.iter_mut().step_by(6).for_each(|traffic| traffic.priority = Priority::Critical);
    scenario.traffic.iter_mut().step_by(2).for_each(|traffic| traffic.aligned = true);
    let report = run(&scenario);
    assert!(
        refused(&report, Priority::Normal) > 5000 && refused(&report, Priority::Critical) == 0,
        "{report}"
    );
}

#[test]
fn bulk_gets_the_inflow_that_others_leave_and_not_the_reserves() {
    let recipe = Recipe {
        nodes: 12,
        pairs: Some(120),
        seed: 3,
        supply: 2.0,
        head_start_s: 200.0,
        duration_s: 300.0,
        ..Recipe::new(Shape::Mesh)
    };
    let mut scenario = recipe.generate().unwrap();
    // Bulk asks for four times the inflow that is left. The rush then needs half of what the links had stored.
    let more = |times: f64, priority, start_s, stop_s| {
        let more = move |usual: &Traffic| Traffic {
            rekey_hz: times * usual.rekey_hz,
            priority,
            start_s,
            stop_s: Some(stop_s),
            ..usual.clone()
        };
        scenario.traffic.iter().map(more).collect::<Vec<_>>()
    };
    let (flood, rush) = (more(4.0, Priority::Bulk, 0.0, 200.0), more(3.0, Priority::Normal, 200.0, 300.0));
    let flood_keys: f64 = flood.iter().map(|bulk| 200.0 * bulk.rekey_hz * f64::from(bulk.pairs)).sum();
    scenario.traffic.extend(flood.into_iter().chain(rush));
    let report = run(&scenario);
    let served = 1.0 - refused(&report, Priority::Bulk) as f64 / flood_keys;
    assert!(refused(&report, Priority::Normal) == 0 && served >= 0.25, "{served} {report}");
}

/// Reserves are full, and hold 22 times the batch.
#[test]
fn bulk_may_draw_a_part_of_a_large_reserve() {
    const BATCH: &str = "head_start_s = 2700\nduration_s = 300
        traffic = [{ from = 'a', to = 'b', pairs = 600, rekey_hz = 0.0025, key_bits = 8192, aligned = true, priority = 'bulk' }]";
    let network = Network::parse(TRIANGLE, "network.toml").unwrap();
    let scenario = Scenario::parse_on(network, BATCH).unwrap();
    let report = run(&scenario);
    assert_eq!(report.rekeys.served, 600, "{report}");
}

/// 25.6 kbit/s are asked of 40, but the direct link alone is too low for bulk's floor.
#[test]
fn bulk_is_served_on_young_links() {
    const TRAFFIC: &str = "head_start_s = 5\nduration_s = 60
        traffic = [{ from = 'a', to = 'b', pairs = 60 }, { from = 'a', to = 'b', pairs = 40, priority = 'bulk' }]";
    let network = Network::parse(TRIANGLE, "network.toml").unwrap();
    let scenario = Scenario::parse_on(network, TRAFFIC).unwrap();
    for seed in 0..8 {
        let report = run(&Scenario { seed, ..scenario.clone() });
        assert_eq!(report.rekeys.refused, 0, "{report}");
    }
}

/// P47. The links store 300 kB in a minute. A rush then takes all that it may, and `a` loses both its links.
#[test]
fn a_normal_rush_leaves_critical_pairs_their_key_for_a_cut() {
    const TRAFFIC: &str = "head_start_s = 1\nduration_s = 180
        traffic = [{ from = 'a', to = 'b', pairs = 30, priority = 'critical' },
                   { from = 'a', to = 'b', pairs = 50, key_bits = 8192, start_s = 60, stop_s = 70 }]
        fault = [{ at_s = 70, kind = 'link-cut', link = ['a', 'b'] }, { at_s = 70, kind = 'link-cut', link = ['a', 'c'] }]";
    let network = Network::parse(TRIANGLE, "network.toml").unwrap();
    let report = run(&Scenario::parse_on(network, TRAFFIC).unwrap());
    assert!((200..400).contains(&refused(&report, Priority::Normal)), "{report}");
    assert_eq!((refused(&report, Priority::Critical), report.rekeys.missed), (0, 0), "{report}");
}
