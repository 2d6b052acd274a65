//! `plan` and `generate`, and files as people really save them.

use keybraid_etsi::Request;
use serde_json::Value;

use crate::harness::{Net, SMALL, Scratch, keybraid, until};

/// Its two paths carry 25 and 20 kbit/s, and these pairs ask for 25.6.
const SCENARIO: &str = "network = 'network.toml'
duration_s = 2.0
head_start_s = 5.0
traffic = [{ from = 'west', to = 'east', pairs = 100, rekey_hz = 1.0 }]
";

/// Returns the scenario's path.
fn save(scratch: &Scratch, rewrite: impl Fn(&str) -> String) -> String {
    let [network, scenario] = ["network.toml", "scenario.toml"].map(|name| scratch.path().join(name));
    std::fs::write(network, rewrite(SMALL)).unwrap();
    std::fs::write(&scenario, rewrite(SCENARIO)).unwrap();
    scenario.display().to_string()
}

fn supply(plan: &[&str]) -> f64 {
    let plan: Value = serde_json::from_str(&keybraid(plan).succeeds().stdout).unwrap();
    plan["phases"][0]["supply"].as_f64().unwrap_or_else(|| panic!("{plan}"))
}

#[test]
fn plan_gives_the_bound_over_the_demand() {
    let scratch = Scratch::new();
    let scenario = save(&scratch, str::to_owned);
    assert!((supply(&["plan", &scenario, "--json"]) - 45.0 / 25.6).abs() < 1e-3);
    assert!((supply(&["plan", &scenario, "--json", "--load", "2"]) - 45.0 / 51.2).abs() < 1e-3);

    let scenario = save(&scratch, |text| text.replace("to = 'east'", "to = 'eats'"));
    keybraid(&["plan", &scenario]).fails(2, "scenario.toml:4:");
}

#[test]
fn a_network_and_a_scenario_are_told_apart() {
    let scratch = Scratch::new();
    let scenario = save(&scratch, str::to_owned);
    let network = scenario.replace("scenario.toml", "network.toml");
    for command in ["plan", "simulate"] {
        keybraid(&[command, &network]).fails(2, "is a network, not a scenario");
    }
    let dir = scratch.path().join("net");
    keybraid(&["up", &scenario, "--dir", dir.to_str().unwrap()]).fails(2, "give it with --scenario");
}

#[test]
fn a_generated_scenario_has_the_supply_asked_for_and_replaces_no_file_unasked() {
    let scratch = Scratch::new();
    let dir = scratch.path().to_str().unwrap();
    let generate = ["generate", "grid", "--nodes", "12", "--supply", "1.5", "--dir", dir];
    keybraid(&generate).succeeds();
    assert!((supply(&["plan", &format!("{dir}/scenario.toml"), "--json"]) - 1.5).abs() < 0.01);
    keybraid(&generate).fails(2, "--force");
}

#[test]
fn files_saved_in_other_ways_give_the_same_results() {
    let results = |rewrite: fn(&str) -> String| {
        let scratch = Scratch::new();
        let scenario = save(&scratch, rewrite);
        ["plan", "simulate"].map(|command| {
            keybraid(&[command, &scenario, "--json"]).succeeds().stdout.replace("wést 西", "west")
        })
    };
    let clean = results(str::to_owned);
    assert_eq!(results(|text| format!("\u{feff}{}", text.replace('\n', "\r\n"))), clean);
    assert_eq!(results(|text| text.replace(".0", "")), clean);
    assert_eq!(results(|text| text.replace("west", "wést 西")), clean);
}

/// W1680.
#[tokio::test]
async fn one_busy_pair_is_planned_as_one() {
    let net = Net::start(SMALL).await;
    let (alice, request) = (net.app("alice"), Request::enc_keys("bob", 40, 256));
    for _ in 0..3 {
        until("alice is served", async || alice.send(&request).await.is_ok_and(|it| it.keys().is_ok())).await;
    }
    let plan: Value = serde_json::from_str(&net.run("plan --seconds 3 --json").succeeds().stdout).unwrap();
    let phase = &plan["phases"][0];
    assert!(phase["pairs"] == 1 && phase["demand_kbps"].as_f64() > Some(0.512), "{plan}");
}
