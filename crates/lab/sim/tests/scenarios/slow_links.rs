//! Links so slow that a few keys are many seconds of their rate.

use keybraid_model::{Network, Scenario};
use keybraid_sim::scenario::{Settings, simulate};

/// The links are 20 s old, and the pair asks for an eighth of what the two paths make.
#[test]
fn a_young_slow_link_rations_nobody_while_it_fills() {
    for kbps in [0.2, 0.25, 0.3, 0.5] {
        let links = [("a", "n"), ("n", "b"), ("a", "s"), ("s", "b")]
            .map(|(a, b)| format!("{{ ends = ['{a}', '{b}'], kbps = {kbps} }}"));
        let nodes = "node = [{ name = 'a' }, { name = 'b' }, { name = 'n' }, { name = 's' }]";
        let network =
            Network::parse(&format!("{nodes}\nlink = [{}]", links.join(",")), "network.toml").unwrap();
        let traffic = format!("traffic = [{{ from = 'a', to = 'b', pairs = 1, rekey_hz = {kbps} }}]");
        let scenario =
            Scenario::parse_on(network, &format!("head_start_s = 20\nduration_s = 200\n{traffic}")).unwrap();
        let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
        assert_eq!(report.rekeys.served, report.rekeys.asked, "{kbps} kbit/s: {report}");
    }
}

/// Supply is 1.3 times demand, but the thin links cannot also carry a second lane for every key from `a` to `b`.
#[test]
fn second_lanes_do_not_starve_the_pairs_that_need_their_links() {
    const NETWORK: &str = "node = [{ name = 'a' }, { name = 'b' }, { name = 'c' }]
        link = [{ ends = ['a', 'b'], kbps = 40 }, { ends = ['b', 'c'], kbps = 2 }, { ends = ['c', 'a'], kbps = 2 }]";
    for (large, small) in [("bulk", "critical"), ("normal", "normal")] {
        let text = format!(
            "head_start_s = 30\nduration_s = 300\ntraffic = [{{ from = 'a', to = 'b', pairs = 120, priority = '{large}' }},
             {{ from = 'a', to = 'c', pairs = 10, priority = '{small}' }}]"
        );
        let scenario = Scenario::parse_on(Network::parse(NETWORK, "network.toml").unwrap(), &text).unwrap();
        let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
        assert!(report.passed() && report.rekeys.refused == 0, "{report}");
    }
}
