//! Networks with little key to spare, where a poor choice of paths feeds on itself.

use keybraid_core::{Limits, NodeId, Priority, Tuning};
use keybraid_model::{Scenario, Traffic};
use keybraid_sim::generate::{Recipe, Shape};
use keybraid_sim::scenario::{Settings, simulate};

/// Detours around links that were only between bursts once burnt a third more key, for good.
#[test]
fn bursty_links_that_start_with_one_burst_do_not_collapse() {
    let mut scenario = Scenario { head_start_s: 20.0, duration_s: 60.0, ..Scenario::load("lumpy").unwrap() };
    scenario.traffic.iter_mut().for_each(|flow| flow.rekey_hz *= 1.2);
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.rekeys.missed < report.rekeys.asked / 20, "{report}");
}

/// As just after every node has restarted. With no credit 25 are refused, and 101 if young stocks hoard.
#[test]
fn links_that_hold_two_seconds_of_key_refuse_next_to_nothing() {
    let scenario = Scenario { head_start_s: 2.0, duration_s: 6.0, ..Scenario::load("steady").unwrap() };
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.served + 10 > report.rekeys.asked, "{report}");
}

/// P4080. The links start empty, and stay low for ten seconds. Those that rationed for that alone refused 6,000 rekeys.
#[test]
fn links_that_are_low_but_refuse_nobody_start_no_ration() {
    let steady = Scenario::load("steady").unwrap();
    let kills = steady
        .network
        .nodes
        .iter()
        .map(|node| format!("{{ at_s = 0.5, kind = 'node-kill', node = '{}', for_s = 0.2 }}", node.name));
    let text = format!(
        "base = 'steady'\nseed = 7\nhead_start_s = 3\nduration_s = 14\nfault = [{}]",
        Vec::from_iter(kills).join(", ")
    );
    let report = simulate(&Scenario::parse(&text, "restart.toml").unwrap(), Settings::default(), |_| {})
        .unwrap()
        .report;
    assert!(report.violations.is_empty() && report.rekeys.missed < report.rekeys.asked / 100, "{report}");
}

/// With no credit, 3% are refused.
#[test]
fn a_link_that_waits_for_its_next_burst_is_gone_around() {
    let recipe =
        Recipe { seed: 77, supply: 1.07, head_start_s: 20.0, duration_s: 12.0, ..Recipe::new(Shape::Grid) };
    let scenario = Scenario { burst_s: 20.0, ..recipe.generate().unwrap() };
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.refused < report.rekeys.asked / 200, "{report}");
}

/// Release 0.2.0 refused 143, and this allows a quarter more.
#[test]
fn and_as_well_as_in_the_last_release() {
    let recipe =
        Recipe { seed: 77, supply: 1.07, head_start_s: 20.0, duration_s: 200.0, ..Recipe::new(Shape::Grid) };
    let scenario = Scenario { burst_s: 20.0, duration_s: 45.0, ..recipe.generate().unwrap() };
    let refused = simulate(&scenario, Settings::default(), |_| {}).unwrap().report.rekeys.refused;
    keybraid_bugs::open_bug("P16", "rekeys were refused", || {
        assert!(refused <= 178, "{refused} rekeys were refused")
    });
}

/// P550. With its band narrow, bulk's window sent normal traffic around every link that was draining, which burnt 1.2% more.
/// That is in the first of these networks. Any change of timing moves each one's figure by 0.2% either way.
#[test]
fn what_holds_bulk_back_burns_no_key_where_there_is_no_bulk() {
    let burnt = |seed, tuning: &'static Tuning| {
        let recipe = Recipe { nodes: 24, pairs: Some(300), seed, supply: 0.9, ..Recipe::new(Shape::Mesh) };
        let scenario = Recipe { head_start_s: 40.0, duration_s: 120.0, ..recipe }.generate().unwrap();
        let settings = Settings { limits: Limits { tuning, ..Limits::default() }, ..Settings::default() };
        let report = simulate(&scenario, settings, |_| {}).unwrap().report;
        assert!(report.passed() && report.rekeys.refused == 0, "seed {seed}: {report}");
        report.link_bits.payload_in_keys.unwrap()
    };
    // With the usual band and with a wide one.
    let both = move |seed, has_fix: bool| {
        [false, true].map(|is_wide| {
            let tuning = Box::leak(Box::new(Tuning::USUAL));
            if is_wide {
                tuning.set("bulk_band_s", 15.0).unwrap();
            }
            if !has_fix {
                tuning.set("leeway_s", 0.0).unwrap();
            }
            burnt(seed, tuning)
        })
    };
    let is_within = |[usual, wide]: [u64; 2], part: u64| usual <= wide + wide / part;
    let unfixed = std::thread::spawn(move || both(8, false));
    let runs = Vec::from_iter((8..16).map(|seed| std::thread::spawn(move || both(seed, true))));
    let (each, unfixed) =
        (Vec::from_iter(runs.into_iter().map(|run| run.join().unwrap())), unfixed.join().unwrap());
    println!("{each:?}, and without the fix {unfixed:?}");
    assert!(is_within(each[0], 200), "{:?}", each[0]);
    assert!(!is_within(unfixed, 200), "it holds without the fix: {unfixed:?}");
    assert!(is_within([0, 1].map(|band| each.iter().map(|it| it[band]).sum()), 1000), "{each:?}");
}

/// Sixteen flows each ask for 24 kbit/s.
#[test]
fn each_flow_of_bulk_on_an_overloaded_grid_would_get_most_of_its_fair_share() {
    let recipe = Recipe { nodes: 24, head_start_s: 5.0, duration_s: 100.0, ..Recipe::new(Shape::Grid) };
    let flow = |number: u16| {
        let [from, to] = [7 * number, 7 * number + 1 + 13 * number % 23].map(|it| NodeId(it % 24));
        Traffic { priority: Priority::Bulk, key_bits: 8192, rekey_hz: 3.0, ..Traffic::new(from, to, 1) }
    };
    let scenario = Scenario { traffic: (0..16).map(flow).collect(), ..recipe.generate().unwrap() };
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty(), "{report}");
    let least = report.shortages[0].least_fair_share.as_ref().unwrap().fraction;
    assert!(least >= 0.35, "one got {least} of its share");
    keybraid_bugs::open_bug("P2797", "of its share", || {
        assert!(least >= 0.8, "one got {least} of its share")
    });
}
