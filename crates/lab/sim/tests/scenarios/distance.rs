//! Two cities, joined by two chains of relays. Each kind of pair has two sites of its own.

use keybraid_check::{Kind, Report};
use keybraid_core::Refusal;
use keybraid_model::{Network, Scenario};
use keybraid_sim::scenario::{Settings, simulate};

const TRAFFIC: &str = "traffic = [
    { from = 'a2', to = 'a3', pairs = 5 },
    { from = 'a2', to = 'b2', pairs = 10 },
    { from = 'a2', to = 'b2', pairs = 2, priority = 'critical', key_bits = 512 },
    { from = 'b3', to = 'a3', pairs = 1, start_s = 10 },
    { from = 'a4', to = 'b4', pairs = 3, rekey_hz = 0.05 },
    { from = 'b4', to = 'a2', pairs = 1, rekey_hz = 0.00833 },
    { from = 'a5', to = 'b5', pairs = 2, shielded = true },
]";

/// The round trip is 1 ms for each 100 km.
fn two_cities(km: u32, hops: u32) -> Network {
    let (mut nodes, mut links) = (Vec::new(), Vec::new());
    let mut link = |a: &str, b: &str| links.push(format!("{{ ends = ['{a}', '{b}'], kbps = 40 }}"));
    for (city, x) in [("a", 0), ("b", km)] {
        for i in 0..9 {
            let is_site = (2..6).contains(&i);
            let kind = if is_site { "standby" } else { "relay_only" };
            nodes.push(format!("{{ name = '{city}{i}', at_km = [{x}, {i}], {kind} = true }}"));
            let others = if is_site {
                6..9
            } else if i < 2 {
                2..9
            } else {
                0..0
            };
            others.for_each(|j| link(&format!("{city}{i}"), &format!("{city}{j}")));
        }
    }
    for chain in 0..2 {
        let mut last = format!("a{chain}");
        for i in 1..hops {
            let name = format!("t{chain}-{i}");
            nodes.push(format!(
                "{{ name = '{name}', at_km = [{}, {chain}], relay_only = true }}",
                km * i / hops
            ));
            link(&std::mem::replace(&mut last, name.clone()), &name);
        }
        link(&last, &format!("b{chain}"));
    }
    let text = format!("node = [{}]\nlink = [{}]", nodes.join(","), links.join(","));
    Network::parse(&text, "network.toml").unwrap()
}

fn run(network: Network, duration_s: u32, faults: &str, idempotent: bool) -> Report {
    let text = format!("head_start_s = 20\nduration_s = {duration_s}\n{TRAFFIC}\nfault = [{faults}]");
    let scenario = Scenario::parse_on(network, &text).unwrap();
    let report = simulate(&scenario, Settings { idempotent, ..Settings::default() }, |_| {}).unwrap().report;
    assert_eq!(report.violations, []);
    report
}

#[track_caller]
fn assert_warm_are_served(report: &Report) {
    for (_, score) in report.kinds.iter().filter(|(kind, _)| **kind != Kind::FarCold) {
        assert_eq!(score.served, score.asked, "{report}");
    }
    assert_eq!(report.rekeys.excused, 0, "{report}");
    assert!(report.refusal_reasons.keys().all(|reason| *reason == Refusal::WarmingUp), "{report}");
}

#[test]
fn overseas_pairs_rekey_as_if_next_door_however_seldom_they_ask() {
    for (hops, idempotent) in [(4, true), (70, false)] {
        let report = run(two_cities(15_000, hops), 250, "", idempotent);
        assert_warm_are_served(&report);
        assert_eq!((report.rekeys.possible_repeats, report.rekeys.single_path), (0, 0), "{report}");
        assert!([Kind::Far, Kind::FarSlow].iter().all(|it| report.kinds[it].wait_ms.max < 10.0), "{report}");
    }
}

#[test]
fn a_first_call_is_served_across_the_mainland() {
    for (km, hops, idempotent) in [(1000, 14, true), (6000, 4, true), (6000, 85, false)] {
        let report = run(two_cities(km, hops), 25, "", idempotent);
        assert!(report.passed() && report.kinds[&Kind::FarCold].asked > 10, "{report}");
    }
}

#[test]
fn far_pairs_miss_nothing_when_a_trunk_or_a_relay_fails() {
    let faults = "{ at_s = 15, for_s = 30, kind = 'link-cut', link = ['t0-3', 't0-4'] },
        { at_s = 50.3, for_s = 10, kind = 'node-kill', node = 't1-4' },
        { at_s = 70.6, for_s = 10, kind = 'node-pause', node = 't0-7' },
        { at_s = 90.1, for_s = 10, kind = 'partition', nodes = ['t1-1'] },
        { at_s = 110.8, for_s = 10, kind = 'node-kill', node = 'b0' }";
    for km in [6000, 15_000] {
        let plain = &TRAFFIC.replace("shielded = true", "rekey_hz = 10");
        let text = format!("head_start_s = 20\nduration_s = 130\n{plain}\nfault = [{faults}]");
        let scenario = Scenario::parse_on(two_cities(km, 8), &text).unwrap();
        let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
        assert_eq!(report.violations, []);
        assert_warm_are_served(&report);
    }
}
