//! What a crash leaves in the audit trail.

use std::collections::BTreeSet;

use keybraid_bugs::open_bug;
use keybraid_core::{AuditEvent, KeyId, MILLISECOND, MachineId, NodeId, SECOND};
use keybraid_sim::world::{Crash, DiskFate, Fault, Which};

use crate::net::*;

const ENDS: [(NodeId, AuditEvent); 2] = [(A, AuditEvent::Issued), (B, AuditEvent::Delivered)];

fn recording(standbys: &[NodeId]) -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    standbys.iter().for_each(|node| net.world().add_standby(*node));
    net.rekey_for(2 * SECOND, &pair);
    for first in [A, B].map(MachineId::first) {
        [first, first.partner()].into_iter().for_each(|machine| _ = net.world().trail(machine));
    }
    (net, pair)
}

/// Too quickly for a commit to come between the last few and a crash.
fn rekey(net: &mut Net, pair: &Pair) -> BTreeSet<KeyId> {
    (0..5).map(|_| net.rekey(pair).keys[0].0.untagged()).collect()
}

fn recorded(net: &mut Net, machine: MachineId, event: AuditEvent) -> BTreeSet<KeyId> {
    let entries = net.world().trail(machine).iter().filter(|entry| entry.event == event);
    entries.map(|entry| entry.id.untagged()).collect()
}

#[test]
fn losing_one_machine_of_two_loses_no_entry_and_leaves_no_doubt() {
    for (node, event) in ENDS {
        for (which, silent) in [(Which::Active, false), (Which::Active, true), (Which::Standby, false)] {
            let (mut net, pair) = recording(&[node]);
            for _ in 0..3 {
                let (given, survivor) = (rekey(&mut net, &pair), net.world().resolve(node, which).partner());
                let crash = Crash { disk: DiskFate::Empty, silent, ..Crash::default() };
                let fault = net.begin(Fault::Kill(node, crash).at(which));
                net.wait(SECOND);
                assert!(recorded(&mut net, survivor, event).is_superset(&given), "{node:?} {which:?}");
                net.end(fault);
                net.rekey_for(3 * SECOND + 130 * MILLISECOND, &pair);
                assert_eq!(recorded(&mut net, survivor, AuditEvent::InDoubt), [].into());
            }
        }
    }
}

#[test]
fn every_key_that_a_crash_leaves_without_an_entry_is_listed_as_in_doubt() {
    for (node, event) in ENDS {
        for standbys in [&[][..], &[node]] {
            let (mut net, pair) = recording(standbys);
            let long_ago = rekey(&mut net, &pair);
            net.wait(5 * SECOND);
            let given = rekey(&mut net, &pair);
            let machines = Vec::from_iter(net.world().machines_of(node));
            net.restart(&[node], DiskFate::Kept);
            net.wait(2 * SECOND);

            let mut at_either =
                |event| BTreeSet::from_iter(machines.iter().flat_map(|at| recorded(&mut net, *at, event)));
            let (lost, in_doubt) = (&given - &at_either(event), at_either(AuditEvent::InDoubt));
            assert!(!lost.is_empty() && lost.is_subset(&in_doubt), "{node:?} {standbys:?}: {lost:?}");
            assert!(in_doubt.is_disjoint(&long_ago));
        }
    }
}

#[test]
fn a_crash_of_all_of_a_nodes_machines_loses_no_entry() {
    for (node, event) in ENDS {
        for standbys in [&[][..], &[node]] {
            let (mut net, pair) = recording(standbys);
            let (given, machines) = (rekey(&mut net, &pair), Vec::from_iter(net.world().machines_of(node)));
            net.restart(&[node], DiskFate::Kept);
            net.wait(2 * SECOND);
            let kept = BTreeSet::from_iter(machines.iter().flat_map(|at| recorded(&mut net, *at, event)));
            open_bug("L31", "before its entry was stored", || {
                assert!(kept.is_superset(&given), "a reply left before its entry was stored");
            });
        }
    }
}
