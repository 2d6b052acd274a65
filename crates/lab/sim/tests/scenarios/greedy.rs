//! Pairs of applications that share one stock, when some ask for far more than the links carry.

use keybraid_check::Report;
use keybraid_check::report::Kind;
use keybraid_model::{Network, Scenario, Traffic};
use keybraid_sim::scenario::{Settings, simulate};

const NETWORK: &str = r#"
node = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "d" }]
link = [
  { ends = ["a", "b"], kbps = 30 },
  { ends = ["b", "c"], kbps = 30 },
  { ends = ["a", "d"], kbps = 20 },
  { ends = ["d", "c"], kbps = 20 },
]"#;

/// Twenty modest pairs from `a` to `c`, after these greedy ones.
fn run(greedy: &[&str]) -> Report {
    let entry = |terms| format!(r#"{{ from = "a", to = "c", {terms} }}"#);
    let traffic: Vec<_> = greedy.iter().chain(&["pairs = 20"]).map(entry).collect();
    let text = format!("head_start_s = 5\nduration_s = 120\ntraffic = [{}]", traffic.join(","));
    let scenario = Scenario::parse_on(Network::parse(NETWORK, "network.toml").unwrap(), &text).unwrap();
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.shed > 0, "{report}");
    report
}

#[test]
fn modest_pairs_lose_nothing_and_greedy_ones_get_equal_shares() {
    let cases: [&[&str]; 3] = [
        &["pairs = 1, rekey_hz = 100, key_bits = 8192"],
        &["pairs = 1, rekey_hz = 500"],
        &["pairs = 1, rekey_hz = 100, key_bits = 8192", "pairs = 2, rekey_hz = 20, key_bits = 2048"],
    ];
    for greedy in cases {
        let report = run(greedy);
        // A pair that got all that it asked for is not listed.
        for share in report.shortages.iter().flat_map(|shortage| &shortage.application_shares) {
            assert!(share.share_bits < share.asked_bits && share.fraction > 0.6, "{greedy:?}: {share:?}");
        }
    }
}

/// Each of 15 pairs is due about 2.5 keys a second, and asks for 5. Others ask for little, of that stock or their own.
#[test]
fn a_pair_that_asks_for_under_half_of_its_share_is_served() {
    let modest = |from: &str, to: &str| {
        [1.0, 0.1, 1.0 / 120.0]
            .map(|hz| format!("{{ from = '{from}', to = '{to}', pairs = 1, rekey_hz = {hz} }}"))
    };
    let greedy = "{ from = 'a', to = 'c', pairs = 15, rekey_hz = 5 }";
    let quiet = "{ from = 'b', to = 'd', pairs = 1, rekey_hz = 0.01 }, { from = 'c', to = 'a', pairs = 1, rekey_hz = 0.02 }";
    let traffic = format!("{greedy}, {}, {quiet}", modest("a", "c").join(","));
    let network = Network::parse(&NETWORK.replace("30", "5").replace("20", "5"), "network.toml").unwrap();
    let text = format!("head_start_s = 5\nduration_s = 600\ntraffic = [{traffic}]");
    let scenario = Scenario::parse_on(network, &text).unwrap();
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.shed > 20_000, "{report}");
    for share in report.shortages.iter().flat_map(|shortage| &shortage.application_shares) {
        assert!(share.pair < Some(15) || share.fraction >= 0.99, "{share:?}");
    }
}

#[test]
fn pairs_that_seldom_ask_take_turns() {
    let traffic =
        r#"{ from = "a", to = "c", pairs = 40, rekey_hz = 0.08, key_bits = 4096, priority = "bulk" }"#;
    let text = format!("head_start_s = 200\nduration_s = 1200\ntraffic = [{traffic}]");
    let network = Network::parse(&NETWORK.replace("0 }", " }"), "network.toml").unwrap();
    let report =
        simulate(&Scenario::parse_on(network, &text).unwrap(), Settings::default(), |_| {}).unwrap().report;
    assert!(report.shortages[0].least_application_share.as_ref().unwrap().fraction >= 0.4, "{report}");
}

#[test]
fn a_greedy_pair_that_starts_on_thin_pools_costs_its_neighbours_nothing() {
    let mut scenario = Scenario { head_start_s: 20.0, duration_s: 25.0, ..Scenario::load("steady").unwrap() };
    let busiest = scenario.traffic.iter().max_by_key(|traffic| traffic.pairs).unwrap();
    let (from, to) = (busiest.from, busiest.to);
    scenario.traffic.push(Traffic {
        rekey_hz: 100.0,
        key_bits: 8192,
        start_s: 10.0,
        ..Traffic::new(from, to, 1)
    });
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.refused > 500, "{report}");
    assert_eq!(report.refused.len(), 1, "{report}");
}

/// Six links join two rings. Each of 36 pairs of sites is due over two keys a second, and 36 more ask every 10 to 120 s.
#[test]
fn sites_that_seldom_ask_are_served_in_a_rush() {
    let nodes = (0..6).map(|at| format!("{{ name = 'w{at}' }}, {{ name = 'e{at}' }},"));
    let links = (0..6).map(|at| {
        let next = (at + 1) % 6;
        format!(
            "{{ ends = ['w{at}', 'w{next}'], kbps = 30 }}, {{ ends = ['e{at}', 'e{next}'], kbps = 30 }},
             {{ ends = ['w{at}', 'e{at}'], kbps = 4 }},"
        )
    });
    let traffic = (0..36).map(|nth| {
        let (west, east) = (nth / 6, nth % 6);
        let hz = [0.1, 1.0 / 30.0, 1.0 / 120.0][(west + east) % 3];
        format!(
            "{{ from = 'w{west}', to = 'e{east}', pairs = 5 }},
             {{ from = 'e{west}', to = 'w{east}', pairs = 1, rekey_hz = {hz} }},"
        )
    });
    let network = format!("node = [{}]\nlink = [{}]", String::from_iter(nodes), String::from_iter(links));
    let text = format!("head_start_s = 5\nduration_s = 240\ntraffic = [{}]", String::from_iter(traffic));
    let scenario = Scenario::parse_on(Network::parse(&network, "network.toml").unwrap(), &text).unwrap();
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.shed > 20_000, "{report}");
    let slow = &report.kinds[&Kind::NearSlow];
    assert!(100 * slow.refused <= slow.asked, "under 99%\n{report}");
}

/// P212. Between bursts the greedy have had less than the modest, who must not yield to them for that.
#[test]
fn a_modest_pair_of_a_greedy_stock_is_served_between_bursts() {
    let traffic = "{ from = 'a', to = 'c', pairs = 2, rekey_hz = 0.2 }, { from = 'a', to = 'c', pairs = 15, rekey_hz = 5 }";
    let network = Network::parse(&NETWORK.replace("30", "5").replace("20", "5"), "network.toml").unwrap();
    let text = format!("burst_s = 20\nhead_start_s = 40\nduration_s = 600\ntraffic = [{traffic}]");
    let report =
        simulate(&Scenario::parse_on(network, &text).unwrap(), Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.rekeys.shed > 20_000, "{report}");
    for share in report.shortages.iter().flat_map(|shortage| &shortage.application_shares) {
        assert!(share.pair >= Some(2) || share.fraction >= 0.99, "{share:?}");
    }
}
