//! Every site loses a machine at the same instant, as when one of a bank's two power feeds fails.

use clap::ValueEnum;
use keybraid_core::AlarmKind;
use keybraid_model::{Disk, Fault, FaultKind, Node, Scenario, Target};
use keybraid_sim::generate::{Recipe, Shape};
use keybraid_sim::scenario::{Settings, simulate};

/// Long enough for a loss, a return, and any frozen key to raise its alarm.
const ROUND_S: f64 = 7.0;

/// Which machine each site loses, by turns, and whether it is paused or killed.
type Round = (&'static [Target], bool);
const STANDBYS: &[Target] = &[Target::Standby];
const ACTIVE: &[Target] = &[Target::Active];
const EITHER: &[Target] = &[Target::Active, Target::Standby];
const EVERY_WAY: &[Round] =
    &[(STANDBYS, false), (STANDBYS, true), (ACTIVE, false), (EITHER, true), (EITHER, false), (ACTIVE, true)];

fn assert_survives(mut scenario: Scenario, rounds: &[Round]) {
    scenario.network.add_standbys();
    scenario.duration_s = ROUND_S * rounds.len() as f64 + 1.0;
    let sites = Vec::from_iter(scenario.network.node_ids().filter(|id| scenario.network.node(*id).standby));
    for (&(targets, is_pause), round) in rounds.iter().zip(0..) {
        for (&node, &machine) in sites.iter().zip(targets.iter().cycle()) {
            let kind = match is_pause {
                true => FaultKind::NodePause { node, machine },
                false => FaultKind::NodeKill { node, disk: Disk::Kept, machine },
            };
            scenario.faults.push(Fault { at_s: 1.0 + ROUND_S * f64::from(round), for_s: Some(3.0), kind });
        }
    }
    let report = simulate(&scenario, Settings::default(), |_| {}).unwrap().report;
    assert!(report.passed() && report.rekeys.served == report.rekeys.asked, "{}: {report}", scenario.name);
    assert!(!report.alarms.iter().any(|alarm| alarm.kind == AlarmKind::FrozenKey), "{}", scenario.name);
}

fn small(shape: Shape) -> Scenario {
    Recipe { nodes: 24, pairs: Some(240), supply: 2.0, ..Recipe::new(shape) }.generate().unwrap()
}

#[test]
fn tidewater_loses_a_machine_at_every_site() {
    assert_survives(Scenario::load("steady").unwrap(), &[(STANDBYS, true), (ACTIVE, false), (EITHER, true)]);
}

#[test]
fn takeovers_do_not_lengthen_paths() {
    let mut scenario = small(Shape::Mesh);
    scenario.network.add_standbys();
    scenario.duration_s = 30.0;
    let burnt = |scenario: &Scenario| {
        let report = simulate(scenario, Settings::default(), |_| {}).unwrap().report;
        report.link_bits.payload_in_keys.unwrap() as f64
    };
    let quiet = burnt(&scenario);
    for node in scenario.network.node_ids().filter(|id| scenario.network.node(*id).standby) {
        let kind = FaultKind::NodeKill { node, disk: Disk::Kept, machine: Target::Active };
        scenario.faults.push(Fault { at_s: f64::from(node.0) / 2.0 + 1.0, for_s: Some(2.0), kind });
    }
    let ratio = burnt(&scenario) / quiet;
    assert!(ratio < 1.03, "{ratio}");
}

#[test]
fn every_shape_does_with_relays_or_else_arbiters() {
    for mut scenario in Shape::value_variants().iter().copied().map(small) {
        let nodes = &mut scenario.network.nodes;
        if !nodes.iter().any(|node| node.relay_only) {
            nodes.extend(["x", "y", "z"].map(|name| Node { name: name.into(), ..Node::default() }));
        }
        assert_survives(scenario, EVERY_WAY);
    }
}
