//! A link's devices are replaced. Here the new ones yield nothing, so any key that is served is from the old.

use std::sync::Arc;

use keybraid_core::{Limits, LinkSpec, MILLISECOND, NodeId, Refusal, SECOND, Topology};
use keybraid_sim::world::{DiskFate, Fault, Which};

use crate::net::*;

const RING: &[(NodeId, NodeId)] = &[(A, R1), (R1, R2), (R2, B), (A, R3), (R3, R4), (R4, B)];

/// A pair across the ring, whose stock has keys that are ready and a reserve.
fn stocked() -> (Net, Pair) {
    let (mut net, pair) = (Net::warm_with(RING, Limits::default()), Pair::a_to_b());
    net.within(600 * SECOND, |net| {
        net.rekey(&pair);
        net.wait(200 * MILLISECOND);
        net.status(A).stocks.iter().any(|stock| stock.reserve_bytes > 0 && stock.working_bytes > 0)
    });
    (net, pair)
}

/// The map in which the middle link of each path has other devices.
fn replaced(net: &mut Net) -> Arc<Topology> {
    let links = net.world().topology().links().iter();
    let links = links.map(|link| LinkSpec {
        generation: if [R1, R3].contains(&link.ends.leader) { 7 } else { 0 },
        ..*link
    });
    Arc::new(Topology::new(links.collect(), Default::default()))
}

fn tell(net: &mut Net, nodes: &[NodeId]) {
    let topology = replaced(net);
    nodes.iter().for_each(|node| net.world().reconfigure(*node, |config| config.topology = topology.clone()));
    net.wait(MILLISECOND);
}

#[track_caller]
fn assert_nothing_is_served(net: &mut Net, pair: &Pair) {
    for _ in 0..50 {
        let refused = refusal(&net.ask(pair));
        assert!(matches!(refused, Some(Refusal::Shortage | Refusal::CatchingUp)), "{refused:?}");
        net.wait(100 * MILLISECOND);
    }
}

#[test]
fn no_key_of_the_old_devices_is_issued_and_none_that_was_is_lost() {
    let (mut net, pair) = stocked();
    let (waiting, other_link) = (net.ask(&pair).unwrap(), net.link(A, R1).reserve_bytes);
    let dry = net.begin(Fault::DevicesDown);
    tell(&mut net, &EVERY_NODE);
    assert_eq!([net.pool_bytes(R1, R2), net.pool_bytes(R2, R1)], [0, 0]);
    assert!(net.link(A, R1).reserve_bytes > other_link / 2, "other links keep their key");
    assert_nothing_is_served(&mut net, &pair);
    net.collect(&pair, &waiting).unwrap();

    net.end(dry);
    net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
    // The change is stored, so it does not cost the new key too.
    net.wait(20 * SECOND);
    net.restart(&[R1], DiskFate::Kept);
    net.wait(100 * MILLISECOND);
    assert!(net.link(R1, R2).reserve_bytes > 0);
}

#[test]
fn nodes_that_were_down_erase_the_old_key_as_they_start() {
    let (mut net, pair) = stocked();
    net.begin(Fault::DevicesDown);
    let kills = [A, R1, R2].map(|node| net.kill(node, DiskFate::Kept));
    tell(&mut net, &EVERY_NODE);
    kills.into_iter().for_each(|kill| net.end(kill));
    net.wait(SECOND);
    let (link, stocks) = (net.link(R1, R2), net.status(A).stocks);
    assert_eq!([link.reserve_bytes, link.frozen_bytes, net.link(R2, R1).frozen_bytes], [0; 3]);
    assert!(stocks.iter().all(|stock| stock.reserve_bytes + stock.frozen_bytes == 0), "{stocks:?}");
    assert_nothing_is_served(&mut net, &pair);
}

#[test]
fn a_source_that_hears_first_ships_nothing_under_the_pad_of_relays_that_have_yet_to() {
    let (mut net, pair) = stocked();
    tell(&mut net, &[A]);
    assert_nothing_is_served(&mut net, &pair);
    tell(&mut net, &EVERY_NODE);
    net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

#[test]
fn a_standby_that_has_heard_issues_none_of_the_ready_keys_that_are_handed_over_to_it() {
    let (mut net, pair) = stocked();
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &pair);
    let (standby, topology) = (net.world().resolve(A, Which::Standby), replaced(&mut net));
    net.world().reconfigure_machine(standby, |config| config.topology = topology);
    net.world().hand_over(A);
    net.wait(SECOND);
    assert_nothing_is_served(&mut net, &pair);
}

#[test]
fn a_link_that_is_retired_takes_the_stock_that_crossed_it() {
    let (mut net, pair) = stocked();
    [1, 4].into_iter().for_each(|link| _ = net.begin(Fault::Retire { link, node: A }));
    net.wait(MILLISECOND);
    assert!(net.status(A).stocks.iter().all(|stock| stock.reserve_bytes + stock.working_bytes == 0));
    assert!(net.ask(&pair).is_err());
}
