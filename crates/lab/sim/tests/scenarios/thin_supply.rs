//! Tidewater with little key to spare, where a poor choice of paths feeds on itself.

use keybraid_model::Scenario;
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
