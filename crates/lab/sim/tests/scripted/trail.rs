//! What a crash leaves in the audit trail.

use std::collections::BTreeSet;

use keybraid_core::{AuditEvent, KeyId, MILLISECOND, MachineId, NodeId, Refusal, SECOND};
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

/// Too quickly for a lazy commit to come between the last few and a crash.
fn rekey(net: &mut Net, pair: &Pair) -> BTreeSet<KeyId> {
    (0..5).map(|_| net.rekey(pair).keys[0].0.untagged()).collect()
}

fn recorded(net: &mut Net, machine: MachineId, event: AuditEvent) -> BTreeSet<KeyId> {
    let entries = net.world().trail(machine).iter().filter(|entry| entry.event == event);
    entries.map(|entry| entry.id.untagged()).collect()
}

#[test]
fn losing_one_machine_of_two_loses_no_entry() {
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
            }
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
            assert!(kept.is_superset(&given), "a reply left before its entry was stored");
        }
    }
}

#[test]
fn no_key_leaves_while_the_disk_hangs_and_none_is_lost() {
    let (mut net, pair) = recording(&[]);
    let keys = net.ask(&pair).unwrap();
    let hangs = [A, B].map(|node| net.begin(Fault::HungDisk(node)));
    for _ in 0..8 {
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Overloaded));
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::Overloaded));
    }
    let asked = net.now();
    assert!(net.ask(&pair).is_err() && net.collect(&pair, &keys).is_err());
    assert!(net.now() < asked + 10 * MILLISECOND, "a call waited for a disk that had hung");

    hangs.into_iter().for_each(|hang| net.end(hang));
    assert!(net.collect(&pair, &keys).is_ok());
    net.rekey_for(SECOND, &pair);
    net.within(5 * SECOND, |net| net.status(A).uncollected_keys == 0);
    assert!(recorded(&mut net, A.into(), AuditEvent::Expired).len() <= 1);
}

#[test]
fn calls_that_come_during_a_sync_share_the_next() {
    let (mut net, pair) = recording(&[]);
    net.begin(Fault::SlowDisk { node: A, sync_time: 40 * MILLISECOND });
    let calls = Vec::from_iter((0..8).map(|_| {
        net.wait(MILLISECOND);
        net.begin_asking(&pair)
    }));
    let asked = net.now();
    calls.into_iter().for_each(|id| assert!(net.finish_asking(&pair, id).unwrap().is_ok()));
    assert!(net.now() <= asked + 130 * MILLISECOND);
}

/// Those in any trail but that of `node`.
fn copied(net: &mut Net, node: NodeId, event: AuditEvent) -> BTreeSet<KeyId> {
    let others = (0..6).map(NodeId).filter(|other| *other != node);
    others.flat_map(|other| recorded(net, other.into(), event.copy().unwrap())).collect()
}

/// L721.
#[test]
fn a_recorder_has_who_got_a_key_however_soon_its_node_loses_its_disk() {
    let (mut net, pair) = recording(&[]);
    copied(&mut net, B, AuditEvent::Issued);
    let given = BTreeSet::from_iter((0..5).map(|_| net.ask(&pair).unwrap().keys[0].0.untagged()));
    net.restart(&[A], DiskFate::Empty);
    net.wait(SECOND);
    assert!(copied(&mut net, A, AuditEvent::Issued).is_superset(&given));
}

#[test]
fn entries_that_a_recorder_lost_or_missed_are_copied_again() {
    let (mut net, pair) = recording(&[]);
    copied(&mut net, B, AuditEvent::Issued);
    let mut given = rekey(&mut net, &pair);
    net.restart(&[1, 2, 3, 4, 5].map(NodeId), DiskFate::Kept);
    net.wait(3 * SECOND);
    given.extend(rekey(&mut net, &pair));
    net.wait(2 * SECOND);
    assert!(copied(&mut net, A, AuditEvent::Issued).is_superset(&given));
}
