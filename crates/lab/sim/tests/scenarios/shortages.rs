//! The judge of shortages, on what the wire shows of real pools and stocks.

use keybraid_check::Report;
use keybraid_model::{Network, Scenario};
use keybraid_sim::scenario::{Settings, simulate};

/// `far` hangs off a ring by a link that carries 40 keys a second.
const NETWORK: &str = r#"
node = [{ name = "a" }, { name = "b" }, { name = "c" }, { name = "far" }]
link = [
  { ends = ["a", "b"], kbps = 100 },
  { ends = ["b", "c"], kbps = 100 },
  { ends = ["a", "c"], kbps = 100 },
  { ends = ["b", "far"], kbps = 10.24, swing = 0 },
]"#;

/// `a` asks for 20 keys a second to `far`, and as many to `c`.
fn run(faults: &str) -> Report {
    let traffic = r#"{ from = "a", to = "far", pairs = 20 }, { from = "a", to = "c", pairs = 20 }"#;
    let text = format!("head_start_s = 5\nduration_s = 200\ntraffic = [{traffic}]\nfault = [{faults}]");
    let scenario = Scenario::parse_on(Network::parse(NETWORK, "network.toml").unwrap(), &text).unwrap();
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.passed() && report.rekeys.shed > 0, "{report}");
    report
}

#[test]
fn each_cut_is_a_shortage_from_when_the_stored_key_must_run_out() {
    let cut = |at_s| format!(r#"{{ at_s = {at_s}, kind = "link-cut", link = ["b", "far"], for_s = 60 }}"#);
    let report = run(&[cut(10), cut(100)].join(","));
    // 15 s of key lasts until 30 s. The first cut leaves next to nothing, and 30 s of key then lasts 60 s.
    let times: Vec<_> = report.shortages.iter().map(|s| [s.from_s, s.dry_s, s.to_s]).collect();
    let expected = [[10.0, 30.0, 70.0], [100.0, 130.0, 160.0]];
    let mut errors = times.as_flattened().iter().zip(expected.as_flattened()).map(|(a, b)| (a - b).abs());
    assert!(times.len() == 2 && errors.all(|error| error <= 3.0), "{report}");
}

/// A stock lasts longest just after a top-up, so the relay dies at each second between two of them.
#[test]
fn behind_a_dead_relay_only_the_stock_is_supply() {
    let lasted_s = [50.5, 51.5, 52.5, 53.5].map(|at_s| {
        let report = run(&format!(r#"{{ at_s = {at_s}, kind = "node-kill", node = "b", for_s = 100 }}"#));
        let shortage = &report.shortages[0];
        assert!((shortage.first_refusal_s - shortage.dry_s).abs() < 3.0, "{report}");
        shortage.dry_s - at_s
    });
    assert!(lasted_s.iter().sum::<f64>() / 4.0 >= 1.0, "{lasted_s:?}");
}
