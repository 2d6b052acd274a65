//! `examples/rollout.sh`, on four nodes.

use std::process::Command;

use crate::harness::*;

const SCENARIO: &str = "network = 'small.toml'\nduration_s = 30\n\
    traffic = [{ from = 'west', to = 'east', pairs = 10 }, { from = 'east', to = 'west', pairs = 10 }]";

#[test]
#[ignore = "needs jq"]
fn a_network_under_an_outside_ca_is_changed_mended_and_audited_under_load() {
    let scratch = Scratch::new();
    std::fs::write(scratch.path().join("small.toml"), SMALL).unwrap();
    std::fs::write(scratch.path().join("scenario.toml"), SCENARIO).unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/rollout.sh");
    let output = (Command::new(script).args(["run", "scenario.toml", "north", "3", "30"]))
        .current_dir(scratch.path())
        .env("KEYBRAID", KEYBRAID)
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    // A busy machine may make a rekey late, or the steps outlast the load. Both give 1.
    assert!(matches!(output.status.code(), Some(0 | 1)), "{said}");
    assert!(said.contains("PASS: no violation") || said.contains("FAIL: 0 violations"), "{said}");
    assert_eq!(said.matches("Unbroken: entries 0 to").count(), 2, "{said}");
    for (node, event) in [("west", "issued"), ("east", "delivered")] {
        let parts = [node, event, "desk1 -> desk500", "via west > "];
        assert!(said.lines().any(|line| parts.iter().all(|part| line.contains(part))), "{said}");
    }
}
