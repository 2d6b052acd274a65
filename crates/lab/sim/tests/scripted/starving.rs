//! Sites whose machines are short of CPU, played as a string of pauses.

use keybraid_core::{MILLISECOND, MachineId, Micros, SECOND};
use keybraid_sim::world::{Fault, Which};

use crate::net::*;

fn covered() -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &pair);
    (net, pair)
}

/// Gives these machines a core for only a moment after each stall. Stalls grow to 300 ms.
fn starve(net: &mut Net, machines: &[Which]) {
    for stall in (1..=60).map(|nth: Micros| (10 * nth).min(300) * MILLISECOND) {
        for which in machines {
            let pause = net.begin(Fault::Pause(A).at(*which));
            net.wait(stall);
            net.end(pause);
            net.wait(2 * MILLISECOND);
        }
    }
}

fn takeovers(net: &mut Net) -> u64 {
    let machines = [MachineId::first(A), MachineId::first(A).partner()];
    machines.iter().map(|id| net.world().machine(*id).unwrap().status().machine.takeovers).sum()
}

#[test]
fn machines_that_starve_together_keep_their_roles_and_are_quick_again_afterwards() {
    let (mut net, pair) = covered();
    starve(&mut net, &[Which::Standby, Which::Active]);
    assert_eq!(takeovers(&mut net), 0);

    net.rekey_for(12 * SECOND, &pair);
    net.begin(Fault::Pause(A).at(Which::Active));
    net.rekey(&pair);
    assert_eq!(takeovers(&mut net), 1);
}

#[test]
fn a_healthy_standby_replaces_a_starved_partner() {
    let (mut net, _) = covered();
    starve(&mut net, &[Which::Active]);
    assert!(takeovers(&mut net) > 0);
}
