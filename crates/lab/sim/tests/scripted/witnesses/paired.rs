//! `A` has one machine, and three witnesses that each have two.

use keybraid_core::{Micros, NodeId, SECOND, Side};
use keybraid_sim::world::{Crash, Fault, FaultId, Which};

use crate::net::*;

/// Kills the first machines of these witnesses, so far apart. No call is made meanwhile.
fn after_losing(lost: [NodeId; 2], apart: Micros, silent: bool) -> (Net, [FaultId; 2]) {
    let mut net = Net::warm();
    net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2, R3]);
    [R1, R2, R3].into_iter().for_each(|node| net.world().add_standby(node));
    net.wait(5 * SECOND);
    net.rekey_for(SECOND, &Pair::a_to_b());
    let faults = lost.map(|node| {
        net.wait(apart);
        net.begin(Fault::Kill(node, Crash { silent, ..Crash::default() }).at(Which::Side(Side::First)))
    });
    net.wait(15 * SECOND);
    (net, faults)
}

/// It needs a recorder.
fn with_token() -> Pair {
    Pair::a_to_b().with(|request| request.retry = Some([1; 16]))
}

#[test]
fn it_keeps_a_recorder_while_their_first_machines_fail_in_turn() {
    for lost in [[R1, R2], [R2, R1], [R2, R3], [R3, R1]] {
        for silent in [false, true] {
            let (mut net, _) = after_losing(lost, 6 * SECOND, silent);
            assert_eq!(net.status(A).silent_witnesses, []);
            assert_eq!(net.world().machine(A.into()).unwrap().voting_standbys().count(), 2);
            net.rekey(&with_token());
        }
    }
}

/// W4060.
#[test]
fn it_reports_those_whose_first_machines_failed_together_and_goes_on_when_one_is_back() {
    let (mut net, [first, _]) = after_losing([R1, R2], 0, false);
    assert_eq!(net.status(A).silent_witnesses, [R1, R2]);
    net.end(first);
    net.wait(15 * SECOND);
    assert_eq!(net.status(A).silent_witnesses, []);
}
