//! The simulator makes nodes feel a scenario's lines, and their own long turns.

use std::thread::available_parallelism;

use keybraid_bugs::open_bug_seed;
use keybraid_core::{Limits, MILLISECOND, Micros, NodeId, SECOND};
use keybraid_model::{Conditions, Network, Place, Scenario};
use keybraid_sim::scenario::{Settings, simulate};
use keybraid_sim::search::{LINE_SEEDS, Reached, search};
use keybraid_sim::world::{Notice, World};

fn two_sites(lists: &str) -> Scenario {
    let network = "node = [{ name = 'a', standby = true }, { name = 'b' }, { name = 'c' }, { name = 'd' }]
        link = [{ ends = ['a', 'b'], kbps = 900 }, { ends = ['b', 'c'], kbps = 900 }, { ends = ['c', 'd'], kbps = 900 },
                { ends = ['d', 'a'], kbps = 900 }]";
    let traffic = "traffic = [{ from = 'a', to = 'b', pairs = 30, key_bits = 8192 }]";
    let text = format!("head_start_s = 5\nduration_s = 20\n{traffic}\n{lists}");
    Scenario::parse_on(Network::parse(network, "network.toml").unwrap(), &text).unwrap()
}

/// The pairs need 245 kbit/s of key, and it must cross the line.
#[test]
fn no_more_key_is_served_than_a_line_carries() {
    for (lists, served) in [
        ("line = [{ mbit_s = 100, round_trip_ms = 2 }]", 600..=600),
        ("line = [{ nodes = ['b'], mbit_s = 0.1 }]", 0..=305),
        ("line = [{ node = 'a', machine = 'both', loss = 1 }]", 0..=0),
        ("fault = [{ at_s = 3, for_s = 8, kind = 'line', node = 'b', loss = 1 }]", 270..=480),
    ] {
        let report = simulate(&two_sites(lists), Settings::default(), |_| {}).unwrap().report;
        assert!(served.contains(&report.rekeys.served), "{lists}: {report}");
    }
}

#[test]
fn a_seed_fixes_the_run_over_a_lossy_line() {
    let scenario = two_sites("line = [{ round_trip_ms = 20, jitter_ms = 5, mbit_s = 10, loss = 0.02 }]");
    let run = |idempotent| {
        let run = simulate(&scenario, Settings { idempotent, ..Settings::default() }, |_| {}).unwrap();
        assert_eq!(run.report.violations, []);
        run.to_string()
    };
    assert_eq!(run(true), run(true));
    assert_ne!(run(true), run(false));
}

#[test]
fn a_machine_is_silent_while_it_works_through_long_messages() {
    const SILENCE: Micros = 500 * MILLISECOND;
    let (near, far) = (NodeId(1), NodeId(2));
    let mut world = World::new(&two_sites(""), Limits::default());
    let speaks_by = |world: &mut World, until| {
        let notices = std::iter::from_fn(|| world.run_until(until));
        notices.filter(|notice| matches!(notice, Notice::Sent { from, .. } if *from == near)).count() > 0
    };
    assert!(speaks_by(&mut world, SECOND));
    (0..51).for_each(|_| world.inject(far, near, vec![0xff; 1_000_000]));
    speaks_by(&mut world, SECOND + 30 * MILLISECOND);
    assert!(!speaks_by(&mut world, SECOND + SILENCE));
    assert!(speaks_by(&mut world, SECOND + SILENCE + 50 * MILLISECOND));
}

#[test]
fn a_hundred_seeds_with_poor_lines_break_no_promise() {
    let mut summary = search(LINE_SEEDS..LINE_SEEDS + 100, available_parallelism().unwrap(), || {});
    open_bug_seed("P4082", "pair 1 cannot collect", LINE_SEEDS + 64, &mut summary.failures);
    assert!(summary.reached[&Reached::PoorLine] > 0, "{summary}");
    assert!(summary.failures.is_empty(), "{summary}");
}

/// Its stocks all begin in one second, which is more than such lines carry.
#[test]
fn tidewater_on_slow_lines_refuses_nobody_once_it_has_started() {
    let mut scenario = Scenario::load("steady").unwrap();
    let line = Conditions { round_trip_ms: 2.0, mbit_s: Some(10.0), ..Conditions::default() };
    (scenario.seed, scenario.head_start_s, scenario.duration_s) = (41, 30.0, 5.0);
    scenario.lines.push(line.at(Place::Everywhere));
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.violations.is_empty() && report.refused.iter().all(|it| it.last_s < 3.0), "{report}");
}
