//! Nodes say that `A` has been recovered, while it serves on.

use std::sync::Arc;

use keybraid_core::wire::{MachineMessage, Packet, RecoveryMessage};
use keybraid_core::{Event, Line, MachineId, NodeId, Recovery, SECOND};
use keybraid_sim::mover::Mover;

use crate::net::*;

const HEIR: NodeId = R4;
const STAMP: u64 = 1;

fn guarded_by(witnesses: &[NodeId]) -> (Net, Mover) {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    net.world().reconfigure(A, |config| config.witnesses = witnesses.into());
    mover.give_refuge(&"master-0".into(), A, Some(HEIR));
    mover.tell_all(net.world());
    net.wait(2 * SECOND);
    (net, mover)
}

fn is_believed(net: &mut Net, tellers: &[MachineId], up_to: u64) -> bool {
    let (recorders, view) = Default::default();
    let recovery = Recovery { node: A, up_to, ceiling: 0, recorders, witnesses: tellers.into(), view };
    let packet = Packet::Machine(MachineMessage::Recovery(RecoveryMessage::Recovered(recovery).into()));
    for &machine in tellers {
        let from = Line { machine, serial: 0 };
        net.world().command(HEIR.into(), Event::Message { from, bytes: packet.encode() });
    }
    net.wait(SECOND);
    !net.status(HEIR).recoveries.is_empty()
}

#[test]
fn only_a_quorum_of_witnesses_moves_anybody() {
    let (mut net, _) = guarded_by(&[R1, R2, R3]);
    assert!(!is_believed(&mut net, &[R1.into(), MachineId::first(R1).partner(), B.into()], STAMP));
    net.rekey(&Pair::a_to_b());
    assert!(is_believed(&mut net, &[R1.into(), R2.into()], STAMP));
}

#[test]
fn one_nodes_word_moves_nobody_even_if_it_is_the_only_witness() {
    let (mut net, _) = guarded_by(&[R1]);
    assert!(!is_believed(&mut net, &[R1.into(), MachineId::first(R1).partner(), B.into()], STAMP));
}

#[test]
fn a_former_list_counts_since_the_site_may_not_have_heard_of_the_next() {
    let (mut net, mover) = guarded_by(&[R1, R2, R3]);
    net.world().reconfigure(A, |config| config.witnesses = vec![R3, R4, B]);
    mover.tell_all(net.world());
    assert!(is_believed(&mut net, &[R1.into(), R2.into()], STAMP));
}

#[test]
fn retired_witnesses_are_not_awaited() {
    let (mut net, _) = guarded_by(&[R3, B, R1, R2]);
    net.world().reconfigure(HEIR, |config| Arc::make_mut(&mut config.topology).retired = [R3].into());
    assert!(is_believed(&mut net, &[R1.into(), R2.into()], STAMP));
}

#[test]
fn nobody_can_end_stays_that_have_yet_to_be_signed() {
    let (mut net, _) = guarded_by(&[R1, R2, R3]);
    assert!(!is_believed(&mut net, &[R1, R2, R3, A].map(MachineId::from), u64::MAX));
}

#[test]
fn two_nodes_move_nobody_under_a_map_with_no_lists() {
    let (mut net, _) = guarded_by(&[R1, R2, R3]);
    net.world().reconfigure(HEIR, |config| Arc::make_mut(&mut config.topology).witness_lists.clear());
    assert!(!is_believed(&mut net, &[R1.into(), MachineId::first(R1).partner()], STAMP));
    assert!(!is_believed(&mut net, &[R1.into(), B.into()], STAMP));
}
