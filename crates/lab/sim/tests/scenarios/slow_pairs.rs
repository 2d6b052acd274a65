//! Pairs between cities that seldom ask, over trunks with little to spare.

use keybraid_check::report::Kind;
use keybraid_model::{Network, Scenario};
use keybraid_sim::scenario::{Settings, simulate};

/// The trunks hold too little for key to be fetched a whole period early, so each is fetched when it is due.
#[test]
fn a_far_pair_whose_gaps_vary_by_a_fifth_does_not_wait_for_thin_trunks() {
    let nodes = (0..3).map(|at| {
        format!("{{ name = 'w{at}', at_km = [0, {at}] }}, {{ name = 'e{at}', at_km = [2500, {at}] }},")
    });
    let links = (0..3).map(|at| {
        let next = (at + 1) % 3;
        format!(
            "{{ ends = ['w{at}', 'w{next}'], kbps = 20 }}, {{ ends = ['e{at}', 'e{next}'], kbps = 20 }},
             {{ ends = ['w{at}', 'e{at}'], kbps = 0.095 }},"
        )
    });
    let traffic = (0..9).map(|nth| {
        format!("{{ from = 'w{}', to = 'e{}', pairs = 2, rekey_hz = 0.05, jitter = 0.2 }},", nth / 3, nth % 3)
    });
    let network = format!("node = [{}]\nlink = [{}]", String::from_iter(nodes), String::from_iter(links));
    let text = format!("head_start_s = 350\nduration_s = 4000\ntraffic = [{}]", String::from_iter(traffic));
    let scenario = Scenario::parse_on(Network::parse(&network, "network.toml").unwrap(), &text).unwrap();
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.passed() && report.rekeys.refused == 0, "{report}");
    assert!(report.kinds[&Kind::FarSlow].wait_ms.p99 < 10.0, "{report}");
}
