//! A link whose key comes in rare bursts. These come every 20 minutes, so that several fit in a test.

use keybraid_check::Report;
use keybraid_core::{AlarmKind, Limits};
use keybraid_model::{Network, Scenario};
use keybraid_sim::scenario::{Settings, simulate};

const SATELLITE: &str = "{ ends = ['a', 'b'], kbps = 0.0926, burst_s = 1200 }";

/// A usual reserve is a fifth of the time between bursts, as it is for a real satellite.
fn run(links: &str, rest: &str) -> Report {
    let network = format!("node = [{{ name = 'a' }}, {{ name = 'b' }}, {{ name = 'c' }}]\nlink = [{links}]");
    let text = format!("head_start_s = 1200\ndevices = {{}}\n{rest}");
    let scenario = Scenario::parse_on(Network::parse(&network, "network.toml").unwrap(), &text).unwrap();
    let settings = Settings { limits: Limits { reserve_s: 240, ..Limits::default() }, ..Settings::default() };
    simulate(&scenario, settings, |_| {}).unwrap().report
}

fn dry_at_s(report: &Report) -> Option<f64> {
    report.alarms.iter().find(|alarm| alarm.kind == AlarmKind::NoKey).map(|alarm| alarm.at_s)
}

#[test]
fn a_steady_pair_gets_nine_tenths_of_the_mean_rate_with_no_alarm() {
    let report = run(
        SATELLITE,
        "duration_s = 4800\ntraffic = [{ from = 'a', to = 'b', pairs = 1, rekey_hz = 0.3255 }]",
    );
    assert!(report.passed() && report.rekeys.refused == 0, "{report}");
    assert_eq!(dry_at_s(&report), None, "{report}");
}

#[test]
fn two_missed_bursts_raise_the_alarm_and_stop_no_pair_that_has_let_the_reserve_fill() {
    let traffic = "traffic = [{ from = 'a', to = 'b', pairs = 1, rekey_hz = 0.2, start_s = 2400 }]";
    let fault = "fault = [{ at_s = 2400, kind = 'link-cut', link = ['a', 'b'] }]";
    let report = run(SATELLITE, &format!("duration_s = 5500\n{traffic}\n{fault}"));
    assert!(report.violations.is_empty() && report.rekeys.refused == 0, "{report}");
    assert!(dry_at_s(&report).is_some_and(|at_s| (4200.0..5500.0).contains(&at_s)), "{report}");
}

/// The others' second lanes would take twice all that the satellite gives.
#[test]
fn a_fibres_second_lanes_leave_a_burst_to_the_pair_that_needs_it() {
    let fibre = "{ ends = ['a', 'c'], kbps = 8 }, { ends = ['c', 'b'], kbps = 8 }";
    let traffic = "{ from = 'a', to = 'b', pairs = 1, rekey_hz = 0.1, shielded = true },
        { from = 'b', to = 'a', pairs = 20 }";
    let report = run(&format!("{SATELLITE}, {fibre}"), &format!("duration_s = 1800\ntraffic = [{traffic}]"));
    assert!(report.violations.is_empty() && report.rekeys.refused == 0, "{report}");
}
