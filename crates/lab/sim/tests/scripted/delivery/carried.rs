//! Which bound keys outlast a restart or a change of role, so that their link key is not spent again.

use keybraid_core::wire::{BindingMessage, Message, RestoringMessage};
use keybraid_core::{MILLISECOND, SECOND, Side};
use keybraid_sim::world::{Crash, DiskFate, Fault, Which};

use crate::net::*;

/// How many keys were ready, and how many of them were renumbered and shipped again after `fault`.
fn after(fault: Fault) -> (u64, usize, usize) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().add_standby(A);
    net.wait(2 * SECOND);
    net.rekey_for(5 * SECOND, &pair);
    net.wait(2 * SECOND);
    let (ready, since) = (net.status(A).stocks[0].working_bytes / 32, net.sent.len());
    let fault = net.begin(fault);
    net.wait(100 * MILLISECOND);
    net.end(fault);
    net.wait(3 * SECOND);
    let (mut renumbered, mut restored) = (0, 0);
    for message in net.sent[since..].iter().flat_map(|sent| sent.packet.messages()) {
        match message {
            Message::Binding(BindingMessage::Renumber(moves)) => renumbered += moves.len(),
            Message::Restoring(RestoringMessage::Restore(binding, ..)) => restored += binding.keys.len(),
            _ => {}
        }
    }
    for _ in 0..2 * ready {
        let keys = net.ask(&pair).unwrap();
        assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
    }
    assert!(ready > 10);
    (ready, renumbered, restored)
}

#[test]
fn ready_keys_outlast_a_restart_of_the_destination_and_a_handover_at_the_source() {
    for fault in [Fault::Kill(B, Crash::default()), Fault::HandOver(A)] {
        let (ready, renumbered, restored) = after(fault);
        assert_eq!((renumbered as u64, restored), (ready, 0));
    }
}

#[test]
fn all_but_the_next_few_outlast_a_crash_of_the_active_machine() {
    let (ready, renumbered, restored) = after(Fault::Kill(A, Crash::default()).at(Which::Side(Side::First)));
    assert!((ready - 3..ready).contains(&(renumbered as u64)) && restored == 0, "{renumbered} of {ready}");
}

#[test]
fn they_are_given_up_after_a_crash_of_the_whole_source_or_a_lost_disk_at_the_destination() {
    let empty = Crash { disk: DiskFate::Empty, ..Crash::default() };
    for fault in [Fault::Kill(A, Crash::default()), Fault::Kill(B, empty)] {
        assert!(matches!(after(fault), (_, 0, 0)));
    }
}
