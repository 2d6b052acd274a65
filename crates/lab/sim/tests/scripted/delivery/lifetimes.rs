//! A key waits for as long as it was promised, and ends without holding up the node.

use keybraid_core::{AuditEvent, Denied, Limits, MILLISECOND, NodeId, SECOND, Side};
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Partition, Which};

use crate::net::*;

fn with_lifetime(key_lifetime_s: u64) -> (Net, Pair) {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s, ..Limits::default() });
    net.rekey_for(5 * SECOND, &Pair::a_to_b());
    (net, Pair::a_to_b())
}

fn set_lifetime(net: &mut Net, nodes: &[NodeId], lifetime_s: u64) {
    for node in nodes {
        net.world().reconfigure(*node, |config| config.limits.key_lifetime_s = lifetime_s);
    }
    net.wait(SECOND);
}

#[test]
fn a_raised_lifetime_holds_for_waiting_keys_and_for_those_that_were_bound_ahead() {
    let (mut net, pair) = with_lifetime(10);
    let waiting = net.ask(&pair).unwrap();
    set_lifetime(&mut net, &[A, B], 900);
    let later = net.ask(&pair).unwrap();
    net.wait(890 * SECOND);
    for keys in [later, waiting] {
        net.collect(&pair, &keys).unwrap();
    }
}

#[test]
fn a_lowered_lifetime_holds_only_for_later_keys() {
    let (mut net, pair) = with_lifetime(900);
    let waiting = net.ask(&pair).unwrap();
    set_lifetime(&mut net, &[A, B], 10);
    let later = net.ask(&pair).unwrap();
    net.wait(15 * SECOND);
    assert_eq!(net.collect(&pair, &later).unwrap_err(), Denied::NotFound);
    net.wait(800 * SECOND);
    net.collect(&pair, &waiting).unwrap();
}

#[test]
fn the_slaves_node_keeps_a_key_for_the_lifetime_of_the_masters_even_while_that_is_down() {
    let (mut net, pair) = with_lifetime(10);
    set_lifetime(&mut net, &[A], 900);
    let keys = net.ask(&pair).unwrap();
    net.kill(A, DiskFate::Kept);
    net.restart(&[B], DiskFate::Kept);
    net.wait(890 * SECOND);
    net.collect(&pair, &keys).unwrap();
}

/// The old disk has every key of the stock, so none comes back with word of the rise.
#[test]
fn a_raised_lifetime_holds_after_a_restore_of_the_disk_and_the_setting() {
    for pair in [Pair::a_to_b(), Pair::new(0, A, A)] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 60, ..Limits::default() });
        let waiting = net.ask(&pair).unwrap();
        net.wait(10 * SECOND);
        let backup = net.back_up();
        set_lifetime(&mut net, &[A], 900);
        net.wait(10 * SECOND);
        let down = net.kill(A, backup);
        set_lifetime(&mut net, &[A], 60);
        net.end(down);
        net.wait(3 * SECOND);
        let later = net.ask(&pair).unwrap();
        net.wait(70 * SECOND);
        assert_eq!(net.collect(&pair, &later).unwrap_err(), Denied::NotFound);
        net.collect(&pair, &waiting).expect("it was promised 900 s");
    }
}

/// The copy counts from its own start.
#[test]
fn a_key_that_the_original_issues_after_its_copy_has_started_gets_its_whole_lifetime() {
    let (mut net, pair) = with_lifetime(60);
    net.rekey_for(15 * SECOND, &pair);
    // No witness stops the copy.
    let cut = net.begin(Fault::Partition(Partition::of(vec![A, B])));
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: true });
    net.wait(1500 * MILLISECOND);
    let keys = net.ask(&pair).unwrap();
    net.end(copy);
    net.end(cut);
    net.wait(60 * SECOND - 100 * MILLISECOND);
    net.collect(&pair, &keys).unwrap();
}

#[test]
fn a_backlog_that_expires_at_once_is_erased_in_small_steps() {
    // With no link, its keys need no link key.
    let mut net = Net::warm_with(&[(R1, R2)], Limits { key_lifetime_s: 20, ..Limits::default() });
    let pair = Pair::new(0, A, A).with(|request| request.count = 128);
    (0..40).for_each(|_| _ = net.ask(&pair).unwrap());
    net.wait(3 * SECOND);
    net.restart_with_ages_lost(&[A]);
    net.wait(19 * SECOND);
    let (mut left, until) = (net.status(A).uncollected_keys, net.now() + 4 * SECOND);
    assert_eq!(left, 40 * 128);
    while left > 0 && net.now() < until {
        net.wait(MILLISECOND);
        let before = std::mem::replace(&mut left, net.status(A).uncollected_keys);
        assert!(before - left <= 1000, "{} keys went in one turn", before - left);
    }
    assert_eq!(left, 0);
}

#[test]
fn a_key_that_is_collected_just_before_it_ends_is_not_recorded_as_expired() {
    for (early_ms, delivery) in [(100, Delivery::Whole), (300, Delivery::Unconfirmed), (700, Delivery::Whole)]
    {
        let (mut net, pair) = with_lifetime(10);
        net.world().trail(A.into());
        let [collected, left] = [(); 2].map(|()| net.ask(&pair).unwrap());
        net.wait(10 * SECOND - early_ms * MILLISECOND);
        net.collect_with(&pair, &collected, delivery).unwrap().unwrap();
        net.wait(5 * SECOND);
        let expired = net.world().trail(A.into()).iter().filter(|entry| entry.event == AuditEvent::Expired);
        assert_eq!(Vec::from_iter(expired.map(|entry| entry.id)), [left.keys[0].0]);
    }
}

#[test]
fn a_key_is_not_recorded_as_expired_if_its_slaves_node_crashes_just_after_the_reply() {
    for (slave_node, key_bytes) in [(B, 32), (B, 256), (A, 32)] {
        let (mut net, _) = with_lifetime(10);
        let pair = Pair::new(1, A, slave_node).with(|request| request.key_bytes = key_bytes);
        net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
        net.wait(2 * SECOND);
        net.world().trail(A.into());
        let [collected, left] = [(); 2].map(|()| net.ask(&pair).unwrap());
        net.collect(&pair, &collected).unwrap();
        net.restart(&[slave_node], DiskFate::Kept);
        net.wait(15 * SECOND);
        let expired = net.world().trail(A.into()).iter().filter(|entry| entry.event == AuditEvent::Expired);
        assert_eq!(Vec::from_iter(expired.map(|entry| entry.id)), [left.keys[0].0]);
    }
}

#[test]
fn a_machine_that_was_replaced_in_a_pause_records_no_key_as_expired() {
    let (mut net, _) = with_lifetime(10);
    net.world().add_standby(A);
    net.wait(2 * SECOND);
    net.world().trail(A.into());
    let pairs = [Pair::new(1, A, A), Pair::a_to_b()];
    let keys = pairs.each_ref().map(|pair| net.ask(pair).unwrap());
    // So that no news of the takeover is waiting for it.
    let faults = [Fault::Pause(A), Fault::Cut(A, Cut::Everyone)];
    let [paused, cut] = faults.map(|fault| net.begin(fault.at(Which::Side(Side::First))));
    net.wait(2 * SECOND);
    for (pair, keys) in pairs.iter().zip(&keys) {
        net.collect(pair, keys).unwrap();
    }
    net.wait(12 * SECOND);
    for fault in [paused, cut] {
        net.end(fault);
        net.wait(3 * SECOND);
    }
    assert!(net.world().trail(A.into()).iter().all(|entry| entry.event != AuditEvent::Expired));
}

/// K2530 and K2651.
#[test]
fn a_lost_disk_at_the_masters_node_adds_no_ten_minutes_to_a_keys_life() {
    for (is_empty, loses_deeds) in [(true, false), (true, true), (false, false)] {
        let (mut net, pair) = with_lifetime(10);
        let backup = net.back_up();
        let [collected, left] = [(); 2].map(|()| net.ask(&pair).unwrap());
        net.wait(3 * SECOND);
        let recorder = net.recorder(A).filter(|_| loses_deeds);
        let nodes = Vec::from_iter([A].into_iter().chain(recorder));
        assert!(!nodes.contains(&B), "the test stages nothing");
        net.restart(&nodes, if is_empty { DiskFate::Empty } else { backup });
        net.wait(6800 * MILLISECOND);
        net.collect(&pair, &collected).unwrap();
        net.wait(4 * SECOND);
        assert_eq!(net.collect(&pair, &left).unwrap_err(), Denied::NotFound, "{is_empty}, {loses_deeds}");
        assert!(EVERY_NODE.iter().all(|node| !net.disk_holds(*node, left.keys[0].1.expose())));
    }
}
