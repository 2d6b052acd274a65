//! How many rekeys a takeover costs.

use crate::harness::{SMALL, Scratch, run_in};

#[test]
fn a_drill_strikes_whichever_machine_is_active_and_breaks_no_promise() {
    let scratch = Scratch::new();
    std::fs::write(scratch.path().join("network.toml"), SMALL).unwrap();
    let scenario = scratch.path().join("scenario.toml");
    let text = "network = 'network.toml'\nhead_start_s = 10\nduration_s = 20\n\
        traffic = [{ from = 'west', to = 'east', pairs = 10 }]\nfault = [\n\
        { at_s = 2, for_s = 3, kind = 'node-kill', node = 'west', disk = 'old' },\n\
        { at_s = 8, for_s = 3, kind = 'machine-isolate', node = 'west' },\n\
        { at_s = 14, for_s = 3, kind = 'node-pause', node = 'east' }]";
    std::fs::write(&scenario, text).unwrap();
    let outcome =
        run_in(&scratch.path().join("net"), &format!("drill {} --standbys --json", scenario.display()));
    let report: serde_json::Value =
        serde_json::from_str(&outcome.stdout).unwrap_or_else(|_| panic!("{outcome:?}"));
    let rekeys = |outcome: &str| report["rekeys"][outcome].as_u64().unwrap();
    assert!(report["violations"] == serde_json::json!([]) && rekeys("excused") == 0, "{report}");
    // Without standbys these faults cost 90 of the 200. A busy machine may make some late.
    assert!(
        rekeys("served") + rekeys("late") >= 180 && report["takeovers"].as_array().unwrap().len() >= 3,
        "{report}"
    );
}
