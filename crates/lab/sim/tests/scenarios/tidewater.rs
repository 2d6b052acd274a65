//! Tidewater's scenarios at full load, with the quiet time between their faults cut short.

use keybraid_check::Report;
use keybraid_core::AlarmKind;
use keybraid_model::Scenario;
use keybraid_sim::scenario::{Settings, simulate};

fn run(scenario: &Scenario) -> Report {
    let report = simulate(scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.passed(), "{report}");
    assert_eq!(report.rekeys.asked, 3000 * scenario.duration_s as u64);
    report
}

/// Everything after time 0 happens `times` sooner.
fn shortened(name: &str, times: f64) -> Scenario {
    let mut scenario = Scenario::load(name).unwrap();
    scenario.duration_s /= times;
    for fault in &mut scenario.faults {
        (fault.at_s, fault.for_s) = (fault.at_s / times, fault.for_s.map(|for_s| for_s / times));
    }
    scenario
}

#[test]
fn steady() {
    let report = run(&shortened("steady", 15.0));
    assert_eq!((report.rekeys.served, report.rekeys.single_path), (report.rekeys.asked, 0));
    assert!(report.wait_ms.p999 <= 10.0);
}

#[test]
fn crashes() {
    assert!(run(&shortened("crashes", 6.0)).rekeys.excused > 0);
}

#[test]
fn tampering() {
    let report = run(&shortened("tampering", 10.0));
    assert_eq!(report.rekeys.served, report.rekeys.asked);
    for kind in [AlarmKind::Eavesdropping, AlarmKind::Divergence, AlarmKind::BadFrame] {
        assert!(report.alarms.iter().any(|alarm| alarm.kind == kind && alarm.link.is_some()), "{kind:?}");
    }
}

#[test]
fn the_same_seed_gives_the_same_history() {
    let folder = tempfile::tempdir().unwrap();
    let history = |seed| {
        let path = folder.path().join("history.csv");
        let scenario = Scenario { seed, head_start_s: 5.0, ..shortened("crashes", 210.0) };
        simulate(&scenario, Settings { history: Some(path.clone()), ..Settings::default() }, |_| {}).unwrap();
        std::fs::read_to_string(path).unwrap()
    };
    let first = history(1);
    assert_eq!(first.lines().count(), 6001);
    assert!(first == history(1) && first != history(2));
}
