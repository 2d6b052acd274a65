//! A process that a second copy has replaced serves again once the copy has gone.

use keybraid_core::{MILLISECOND, Role, SECOND};
use keybraid_sim::world::{Fault, FaultId, Partition};

use crate::net::*;

fn replaced() -> (Net, Pair, FaultId) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
    net.wait(2 * SECOND);
    assert_eq!(net.status(A).machine.role, Role::Replaced);
    (net, pair, copy)
}

#[test]
fn the_original_starts_again_as_soon_as_its_witnesses_see_the_copy_close() {
    let (mut net, pair, copy) = replaced();
    net.end(copy);
    net.wait(20 * MILLISECOND);
    assert_eq!(net.status(A).machine.role, Role::Active);
    net.wait(100 * MILLISECOND);
    net.rekey_for(2 * SECOND, &pair);
}

#[test]
fn a_witness_that_restarts_does_not_bring_the_original_back() {
    let (mut net, _, _) = replaced();
    net.restart(&[R1], Default::default());
    for _ in 0..200 {
        net.wait(10 * MILLISECOND);
        assert_eq!(net.status(A).machine.role, Role::Replaced);
    }
}

#[test]
fn the_original_starts_again_although_nobody_saw_the_copy_close() {
    let (mut net, pair, copy) = replaced();
    let apart = net.begin(Fault::Partition(Partition::of(vec![A])));
    net.end(copy);
    net.end(apart);
    net.wait(2 * SECOND);
    net.rekey_for(2 * SECOND, &pair);
}
