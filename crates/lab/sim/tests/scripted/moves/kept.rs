//! A reply that is kept for a next try must not outlast the stay that it was made in.

use keybraid_core::{Limits, MILLISECOND, Micros, NodeId, SECOND};
use keybraid_model::{Conditions, Place};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::Fault;

use super::{relocate, tell};
use crate::net::*;

fn move_master(net: &mut Net, mover: &mut Mover, pair: &Pair, to: NodeId) -> Pair {
    mover.relocate(&pair.request.master, pair.node, to);
    tell(net, mover, &EVERY_NODE);
    mover.settle(net.world(), &pair.request.master, false, |_| true).unwrap();
    tell(net, mover, &EVERY_NODE);
    Pair { node: to, ..pair.clone() }
}

/// The checker sees to it that IDs rise too.
fn ids_rise_through_a_move_and_back(far: Vec<NodeId>, pair: &Pair, away: NodeId, slow_sync: Micros) {
    let ring = [(A, R1), (R1, R3), (R3, R4), (R4, B), (B, R2), (R2, A)];
    let (mut net, mut mover) = (Net::warm_with(&ring, Limits::default()), Mover::default());
    let line = Conditions { round_trip_ms: 120.0, ..Conditions::default() };
    net.begin(Fault::Line(line.at(Place::Sites(far))));
    net.wait(20 * SECOND);
    // Each node then has keys at hand for the pair.
    relocate(&mut net, &mut mover, &pair.request.master, away, A);
    for pair in [&Pair::new(1, away, pair.request.slave_node), pair] {
        for _ in 0..20 {
            _ = net.ask(pair).map(|keys| net.collect(pair, &keys));
            net.wait(300 * MILLISECOND);
        }
    }
    net.wait(4 * SECOND);

    let quick_sync = std::mem::replace(&mut net.world().sync_time, slow_sync);
    assert!(net.ask(pair).is_err(), "the test stages nothing");
    let refused_at = net.now();
    net.world().sync_time = quick_sync;
    let ask = |net: &mut Net, pair: &Pair| {
        let mut keys = None;
        net.within(2 * SECOND, |net| {
            keys = net.ask(pair).ok();
            keys.is_some()
        });
        keys.unwrap().keys[0].0
    };
    let moved = move_master(&mut net, &mut mover, pair, away);
    let there = ask(&mut net, &moved);
    let returned = move_master(&mut net, &mut mover, &moved, A);
    assert!(net.now() < refused_at + 2500 * MILLISECOND, "the test stages nothing");
    assert!(ask(&mut net, &returned) > there, "IDs fell");
}

/// W2500.
#[test]
fn a_reply_that_waited_for_a_far_recorder_is_not_given_to_a_master_that_has_been_away() {
    ids_rise_through_a_move_and_back(vec![A], &Pair::a_to_b(), R4, 85 * MILLISECOND);
}

/// W2855.
#[test]
fn nor_is_one_that_waited_for_far_keepers() {
    ids_rise_through_a_move_and_back(vec![R1, R2], &Pair::new(0, A, A), R4, 85 * MILLISECOND);
}
