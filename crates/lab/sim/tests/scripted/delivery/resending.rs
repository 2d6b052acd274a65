//! A key that is sent again after a lost disk is no weaker than its pair allows, and comes first if it is asked for.

use keybraid_core::{Denied, Limits, MILLISECOND, NodeId, Priority, Refusal, SECOND, Topology};
use keybraid_model::LinkFault;
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate};

use crate::moves::relocate;
use crate::net::*;

const TWO_PATHS: &[(NodeId, NodeId)] = &[(A, R1), (R1, B), (A, R2), (R2, B), (R1, R3), (R3, R4), (R4, R1)];

#[test]
fn a_key_waits_for_a_second_path_unless_its_slave_asks_and_its_pair_allows_one() {
    let mut net = Net::warm_with(TWO_PATHS, Limits::default());
    let (picky, easy) =
        (Pair::a_to_b().with(|request| request.refuse_single_path = true), Pair::new(1, A, B));
    let [refused, asked, left] = [&picky, &easy, &easy].map(|pair| net.ask(pair).unwrap());
    let down = net.kill(R2, DiskFate::Kept);
    net.restart(&[B], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert!(net.collect_within(SECOND, &easy, &asked).single_path);
    assert_eq!(refusal(&net.collect(&picky, &refused)), Some(Refusal::CatchingUp));
    net.end(down);
    net.wait(10 * SECOND);
    assert!(!net.collect(&picky, &refused).unwrap().single_path);
    assert!(!net.collect(&easy, &left).unwrap().single_path);
}

#[test]
fn a_masters_node_gets_no_key_back_over_one_path() {
    let (mut net, pair) = (Net::warm_with(TWO_PATHS, Limits::default()), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    let down = net.kill(R2, DiskFate::Kept);
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert!(!net.disk_holds(A, keys.keys[0].1.expose()));
    net.end(down);
    net.within(20 * SECOND, |net| net.disk_holds(A, keys.keys[0].1.expose()));
}

#[test]
fn the_key_that_a_slave_asks_for_goes_ahead_of_a_backlog() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let (oldest, batches) = (net.ask(&pair).unwrap(), pair.clone().with(|request| request.count = 64));
    for _ in 0..60 {
        net.wait(SECOND);
        net.ask(&batches).unwrap();
    }
    net.restart(&[B], DiskFate::Empty);
    net.collect_within(4 * SECOND, &pair, &oldest);
}

#[test]
fn a_node_that_only_has_no_links_is_still_asked_for_its_keys() {
    let (mut net, mut mover, moved) = (Net::warm(), Mover::default(), Pair::new(0, A, R1));
    let keys = net.ask(&Pair::new(0, A, A)).unwrap();
    relocate(&mut net, &mut mover, "slave-0", A, R1);
    let whole = net.world().config(A).topology.clone();
    let rest = whole.links().iter().filter(|link| link.ends.leader != A).copied();
    for (topology, is_served) in
        [(Topology::new(rest.collect(), Default::default()).into(), false), (whole, true)]
    {
        for node in EVERY_NODE {
            net.world().reconfigure(node, |config| config.topology = std::sync::Arc::clone(&topology));
        }
        net.wait(10 * SECOND);
        let reply = net.collect(&moved, &keys);
        assert!(if is_served { reply.is_ok() } else { refusal(&reply).is_some() }, "{reply:?}");
    }
}

/// A critical pair takes whatever the links to `to` make, while `done` is tried now and then.
fn while_links_are_drained(
    net: &mut Net,
    to: NodeId,
    limit_s: u64,
    mut done: impl FnMut(&mut Net) -> bool,
) -> bool {
    let greedy =
        Pair::new(7, A, to).with(|request| (request.grade.priority, request.count) = (Priority::Critical, 4));
    let until = net.now() + limit_s * SECOND;
    while net.now() < until {
        for _ in 0..20 {
            for _ in 0..4 {
                net.begin_asking(&greedy);
            }
            net.wait(25 * MILLISECOND);
        }
        if done(net) {
            return true;
        }
    }
    false
}

#[test]
fn a_large_key_comes_back_over_links_that_never_hold_so_much_and_blocks_no_other() {
    let mut net = Net::warm_with(TWO_PATHS, Limits { quota_keys: 1 << 20, ..Limits::default() });
    let (small, large) = (Pair::a_to_b(), Pair::new(1, A, B).with(|request| request.key_bytes = 1024));
    let keys = [small, large].map(|pair| (net.ask(&pair).unwrap(), pair));
    [R1, R2].into_iter().for_each(|relay| _ = net.break_link(A, relay, LinkFault::Slow(0.1)));
    while_links_are_drained(&mut net, R1, 20, |_| false);
    net.restart(&[B], DiskFate::Empty);
    for (keys, pair) in keys {
        assert!(while_links_are_drained(&mut net, R1, 60, |net| net.collect(&pair, &keys).is_ok()));
    }
}

#[test]
fn a_moved_slave_gets_its_key_although_its_class_is_being_refused() {
    let mut net = Net::warm_with(TWO_PATHS, Limits { quota_keys: 1 << 20, ..Limits::default() });
    let bulk = |to| Pair::new(0, A, to).with(|request| request.grade.priority = Priority::Bulk);
    net.wait(20 * SECOND);
    let (keys, mut mover) = (net.ask(&bulk(A)).unwrap(), Mover::default());
    while_links_are_drained(&mut net, B, 40, |_| false);
    relocate(&mut net, &mut mover, "slave-0", A, B);
    assert!(while_links_are_drained(&mut net, B, 10, |net| net.collect(&bulk(B), &keys).is_ok()));
}

/// The threat model states this limit.
#[test]
fn a_slave_that_drops_a_whole_reply_would_get_the_key_again() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.rekey(&pair);
    // The checker is not told of this call.
    let denial = net.call(B, pair.collection(&keys), Delivery::Whole).unwrap().err();
    assert!(matches!(denial, None | Some(Denied::NotFound)), "{denial:?}");
    keybraid_bugs::open_bug("C17", "the key is lost", || assert!(denial.is_none(), "the key is lost"));
}
