//! Changes that an operator makes while keys flow. Nodes hear of each one at different times.

use std::collections::BTreeSet;
use std::sync::Arc;

use keybraid_core::{LinkEnds, MILLISECOND, NodeId, SECOND, Topology};
use keybraid_sim::world::DiskFate;

use crate::net::*;

fn roll_out(net: &mut Net, pair: &Pair, without: &[LinkEnds], drained: &[NodeId]) {
    let links = net.world().topology().links().iter().filter(|link| !without.contains(&link.ends));
    let topology =
        Arc::new(Topology::new(links.copied().collect(), BTreeSet::from_iter(drained.iter().copied())));
    for node in EVERY_NODE {
        net.world().reconfigure(node, |config| config.topology = topology.clone());
        net.rekey_for(300 * MILLISECOND, pair);
    }
}

/// Rekeys for a while, and returns the links that carried key.
fn links_used(net: &mut Net, pair: &Pair) -> BTreeSet<LinkEnds> {
    let start = net.sent.len();
    net.rekey_for(20 * SECOND, pair);
    net.frames_since(start).iter().map(|(link, _)| *link).collect()
}

#[test]
fn a_link_is_retired_and_added_again() {
    let (mut net, pair, link) = (Net::warm(), Pair::a_to_b(), LinkEnds::new(R1, B));
    roll_out(&mut net, &pair, &[link], &[]);
    assert!(!links_used(&mut net, &pair).contains(&link));
    assert!(net.status(B).links.iter().all(|link| link.peer != R1));

    roll_out(&mut net, &pair, &[], &[]);
    assert!(links_used(&mut net, &pair).contains(&link));
}

#[test]
fn a_drained_relay_carries_nothing_until_it_is_put_back() {
    let (mut net, pair, link) = (Net::warm(), Pair::a_to_b(), LinkEnds::new(A, R1));
    roll_out(&mut net, &pair, &[], &[R1]);
    assert!(!links_used(&mut net, &pair).contains(&link));
    roll_out(&mut net, &pair, &[], &[]);
    assert!(links_used(&mut net, &pair).contains(&link));
}

#[test]
fn every_relay_restarts_in_turn() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    for relay in [R1, R2, R3, R4] {
        let down = net.kill(relay, DiskFate::Kept);
        net.rekey_for(SECOND, &pair);
        net.end(down);
        net.rekey_for(SECOND, &pair);
    }
}
