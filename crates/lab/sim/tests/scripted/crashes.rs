//! Restarts with kept, old and empty disks, pauses, partitions and clocks.

use keybraid_core::wire::{BindingMessage, Message};
use keybraid_core::{AlarmKind, AlarmSubject, Denied, Limits, MILLISECOND, NodeId, Refusal, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::{Crash, DiskFate, Fault, Partition};

use crate::net::*;

/// Restarts `nodes` between a key's acknowledgement and its collection.
fn acknowledged_key_survives(nodes: &[NodeId], disk: impl Fn(DiskFate) -> DiskFate) -> Net {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(2 * SECOND, &pair);
    let old = net.back_up();
    net.rekey_for(10 * SECOND, &pair);
    let keys = net.ask(&pair).unwrap();

    net.restart(nodes, disk(old));
    net.collect_within(2 * SECOND, &pair, &keys);
    net.within(2 * SECOND, |net| net.try_rekey(&pair).is_ok());
    net.wait(2 * SECOND);
    net.rekey_for(10 * SECOND, &pair);
    net
}

#[test]
fn the_masters_node_restarts_with_its_disk() {
    let net = acknowledged_key_survives(&[A], |_| DiskFate::Kept);
    assert!(!net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
}

#[test]
fn the_masters_node_restarts_with_an_old_disk() {
    let net = acknowledged_key_survives(&[A], |old| old);
    assert!(net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
}

#[test]
fn the_masters_node_restarts_with_an_empty_disk() {
    acknowledged_key_survives(&[A], |_| DiskFate::Empty);
}

#[test]
fn the_slaves_node_restarts_with_its_disk() {
    acknowledged_key_survives(&[B], |_| DiskFate::Kept);
}

#[test]
fn the_slaves_node_restarts_with_an_old_disk() {
    let net = acknowledged_key_survives(&[B], |old| old);
    assert!(net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(B)));
}

#[test]
fn the_slaves_node_restarts_with_an_empty_disk() {
    acknowledged_key_survives(&[B], |_| DiskFate::Empty);
}

#[test]
fn every_node_restarts_at_once() {
    acknowledged_key_survives(&EVERY_NODE, |_| DiskFate::Kept);
}

#[test]
fn a_key_can_be_collected_while_the_masters_node_is_down() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let (first, second) = (net.ask(&pair).unwrap(), net.ask(&pair).unwrap());
    net.kill(A, DiskFate::Kept);
    assert!(net.collect(&pair, &first).is_ok());

    net.restart(&[B], DiskFate::Kept);
    net.collect_within(SECOND, &pair, &second);
}

#[test]
fn a_key_survives_its_nodes_losing_their_disks_in_turn() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    for node in [A, B, A, B] {
        net.restart(&[node], DiskFate::Empty);
        net.wait(10 * SECOND);
    }
    assert!(net.collect(&pair, &keys).is_ok());
}

#[test]
fn ids_still_increase_after_both_nodes_lose_their_disks_and_the_clock_goes_back() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let before = net.rekey(&pair).keys[0].0;
    net.begin(Fault::ClockJump { node: A, by_ms: -86_400_000 });
    net.restart(&[A, B], DiskFate::Empty);
    net.wait(5 * SECOND);
    assert!(net.rekey(&pair).keys[0].0.to_string() > before.to_string());
}

#[test]
fn both_ends_of_a_link_restored_together_discard_its_reserve() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, R1).with(|request| request.key_bytes = 128));
    net.break_link(A, R1, LinkFault::Cut);
    net.wait(3 * SECOND);
    let (old, reserve) = (net.back_up(), net.link(A, R1).reserve_bytes);
    net.rekey_for(10 * SECOND, &pair);
    assert!(net.link(A, R1).reserve_bytes < reserve, "some of the copy's reserve has been used");

    net.restart(&[A, R1], old);
    net.wait(2 * SECOND);
    assert_eq!((net.pool_bytes(A, R1), net.pool_bytes(R1, A)), (0, 0));
    assert!(net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
    assert!(net.try_rekey(&pair).is_ok());
}

#[test]
fn both_ends_of_a_pair_restored_together_never_serve_old_stock() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.wait(30 * SECOND);
    net.rekey_for(20 * SECOND, &pair);
    let old = net.back_up();
    net.rekey_for(20 * SECOND, &pair);

    net.restart(&[A, B], old);
    net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
    net.wait(2 * SECOND);
    // The checker would see any key, or any of its bytes, come round again.
    net.rekey_for(20 * SECOND, &pair);
}

#[test]
fn a_rolled_back_node_catches_up_before_it_answers() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let collected_since = net.ask(&pair).unwrap();
    net.wait(SECOND);
    let old = net.back_up();
    net.collect(&pair, &collected_since).unwrap();
    net.wait(10 * SECOND);
    let issued_since = net.ask(&pair).unwrap();

    let cut_off = net.begin(Fault::Partition(Partition::of(vec![B])));
    net.restart(&[B], old);
    for keys in [&collected_since, &issued_since] {
        assert_eq!(refusal(&net.collect(&pair, keys)), Some(Refusal::CatchingUp));
    }
    net.end(cut_off);
    net.collect_within(3 * SECOND, &pair, &issued_since);
    assert_eq!(net.collect(&pair, &collected_since).unwrap_err(), Denied::NotFound);
}

#[test]
fn a_failing_relay_costs_pairs_that_pass_through_it_nothing() {
    let kill = |disk, silent| Fault::Kill(R1, Crash { disk, silent, ..Crash::default() });
    let one_way = Partition { nodes: vec![R1], one_way: true, stalls: false };
    for fault in [
        kill(DiskFate::Kept, false),
        kill(DiskFate::Empty, true),
        Fault::Pause(R1),
        Fault::DiskFull(R1),
        Fault::Partition(Partition::of(vec![R1])),
        Fault::Partition(one_way),
    ] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(3 * SECOND, &pair);
        let fault = net.begin(fault);
        // This pair has no stock, so its first key must find a way round at once.
        assert!(!net.rekey(&Pair::new(1, B, A)).single_path);
        net.rekey_for(10 * SECOND, &pair);
        net.end(fault);
        net.rekey_for(3 * SECOND, &pair);
        assert!(net.link(A, R1).usable && net.link(B, R1).usable);
    }
}

#[test]
fn keys_bound_ahead_are_issued_for_only_three_seconds_of_silence() {
    let faults = [Fault::Pause(B), Fault::Partition(Partition { stalls: true, ..Partition::of(vec![B]) })];
    for (fault, has_standby) in faults.into_iter().flat_map(|it| [(it.clone(), false), (it, true)]) {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        if has_standby {
            net.world().add_standby(A);
        }
        net.rekey_for(3 * SECOND, &pair);
        // The silence starts just after B has confirmed a new lot.
        let is_bound = |message: &Message| matches!(message, Message::Binding(BindingMessage::Bound(_)));
        let seen = net.sent.len();
        net.within(30 * SECOND, |net| {
            net.rekey(&pair);
            net.sent[seen..].iter().any(|sent| sent.packet.messages().iter().any(is_bound))
        });
        net.wait(10 * MILLISECOND);
        net.begin(fault);
        net.wait(2900 * MILLISECOND);
        assert_eq!(refusal(&net.ask(&pair)), None);
        net.wait(100 * MILLISECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::PeerUnreachable));
    }
}

#[test]
fn a_pair_whose_far_node_is_gone_is_refused_at_once_and_recovers() {
    for fault in [Fault::Kill(B, Crash::default()), Fault::Pause(B), Fault::Partition(Partition::of(vec![B]))]
    {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(3 * SECOND, &pair);
        let fault = net.begin(fault);
        let mut owed = Vec::new();
        for _ in 0..50 {
            owed.extend(net.ask(&pair));
            net.wait(100 * MILLISECOND);
        }
        let asked_at = net.now();
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::PeerUnreachable));
        assert!(net.now() - asked_at <= 10 * MILLISECOND);

        net.end(fault);
        net.wait(2 * SECOND);
        assert!(owed.iter().all(|keys| net.collect(&pair, keys).is_ok()));
        net.rekey_for(2 * SECOND, &pair);
    }
}

#[test]
fn either_node_may_die_at_any_write() {
    for (node, unsynced_survives) in [(A, false), (A, true), (B, false), (B, true)] {
        for after_writes in 0..12 {
            let (mut net, pair) = (Net::warm(), Pair::a_to_b());
            let crash = Crash { unsynced_survives, ..Crash::default() };
            net.begin(Fault::KillAtWrite { node, after_writes, crash, down_for: 100 * MILLISECOND });
            let mut owed = Vec::new();
            net.within(10 * SECOND, |net| {
                owed.extend(net.try_ask(&pair).and_then(Result::ok));
                net.kills > 0
            });
            net.wait(2 * SECOND);
            assert!(owed.iter().all(|keys| net.collect(&pair, keys).is_ok()));
            net.rekey(&pair);
        }
    }
}

#[test]
fn links_refill_after_the_link_simulator_restarts() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let down = net.begin(Fault::DevicesDown);
    net.rekey_for(5 * SECOND, &pair);
    net.end(down);
    let taken_in = net.link(A, R1).intake_bytes;
    net.rekey_for(5 * SECOND, &pair);
    assert!(net.link(A, R1).intake_bytes >= taken_in + 2 * BYTES_PER_S);
}

#[test]
fn a_neighbour_whose_link_has_no_key_yet_is_not_reported_down() {
    let mut net = Net::cold(THREE_PATHS, Limits::default());
    net.break_link(A, R1, LinkFault::Cut);
    net.wait(10 * SECOND);
    assert!(!net.was_raised(AlarmKind::PeerDown, AlarmSubject::Node(R1)));
    net.kill(R1, DiskFate::Kept);
    net.within(4 * SECOND, |net| net.was_raised(AlarmKind::PeerDown, AlarmSubject::Node(R1)));
}

#[test]
fn clock_jumps_neither_expire_keys_nor_stop_service() {
    for by_ms in [-7_200_000, 7_200_000] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        [A, R1, B].into_iter().for_each(|node| _ = net.begin(Fault::ClockJump { node, by_ms }));
        net.rekey_for(5 * SECOND, &pair);
        assert!(net.collect(&pair, &keys).is_ok());
    }
}

#[test]
fn a_key_whose_bind_was_confirmed_late_gets_its_whole_lifetime() {
    let limits = Limits { key_lifetime_s: 300, ..Limits::default() };
    let (mut net, pair) = (Net::warm_with(THREE_PATHS, limits), Pair::a_to_b());
    let is_bind = |message: &Message| matches!(message, Message::Binding(BindingMessage::Bind(_)));
    net.begin_asking(&pair);
    while !net.sent.last().is_some_and(|sent| sent.packet.messages().iter().any(is_bind)) {
        assert!(net.step(net.now() + SECOND));
    }
    let unheard = net.begin(Fault::Partition(Partition { one_way: true, ..Partition::of(vec![B]) }));
    net.wait(800 * SECOND);
    net.end(unheard);

    let mut reply = net.ask(&pair);
    net.within(5 * SECOND, |net| {
        reply = reply.clone().or_else(|_| net.ask(&pair));
        reply.is_ok()
    });
    net.wait(290 * SECOND);
    assert!(net.collect(&pair, &reply.unwrap()).is_ok());
}

/// Found by the independent audit: what was left of the stock was bound in the lost session.
#[test]
fn an_idle_stock_serves_its_first_request_after_the_destination_loses_its_disk() {
    // So far apart that neither is the other's witness, and nothing else makes them talk.
    let (mut net, pair) = Net::across_ring(14);
    net.rekey(&pair);
    net.wait(30 * SECOND);
    net.restart(&[pair.request.slave_node], DiskFate::Empty);
    net.wait(30 * SECOND);
    net.rekey(&pair);
}

/// Found by the independent audit: until their heartbeats were missed, such relays cost each
/// urgent shipment a try, and a request has time for only four.
#[test]
fn a_relay_that_leaves_a_reservation_unanswered_is_soon_routed_around() {
    let mut net = Net::warm();
    let paused = [R1, R2].map(|relay| net.begin(Fault::Pause(relay)));
    _ = net.ask(&Pair::a_to_b());
    net.wait(300 * MILLISECOND);
    assert!(!net.link(A, R1).usable && !net.link(A, R2).usable && net.link(A, R3).usable);
    paused.into_iter().for_each(|pause| net.end(pause));
    net.within(100 * MILLISECOND, |net| net.link(A, R1).usable && net.link(A, R2).usable);
}

#[test]
fn a_waiting_key_keeps_its_lifetime_through_a_fall_of_the_setting_and_a_restart() {
    for (pair, falls_while_down) in
        [Pair::a_to_b(), Pair::new(0, A, A)].into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 900, ..Limits::default() });
        let waiting = net.ask(&pair).unwrap();
        let down = falls_while_down.then(|| [A, B].map(|node| net.kill(node, DiskFate::Kept)));
        for node in [A, B] {
            net.world().reconfigure(node, |config| config.limits.key_lifetime_s = 10);
        }
        down.into_iter().flatten().for_each(|fault| net.end(fault));
        for _ in 0..2 {
            net.wait(3 * SECOND);
            net.restart(&[A, B], DiskFate::Kept);
        }
        net.wait(3 * SECOND);
        let later = net.ask(&pair).unwrap();
        net.wait(15 * SECOND);
        assert_eq!(net.collect(&pair, &later).unwrap_err(), Denied::NotFound);
        let asleep = EVERY_NODE.map(|node| net.begin(Fault::Pause(node)));
        net.wait(800 * SECOND);
        asleep.into_iter().for_each(|fault| net.end(fault));
        net.wait(3 * SECOND);
        net.collect(&pair, &waiting).expect("it was promised 900 s");
    }
}

#[test]
fn a_waiting_key_keeps_its_lifetime_through_a_fall_of_the_setting_and_an_empty_disk() {
    for (pair, emptied) in [(Pair::a_to_b(), A), (Pair::a_to_b(), B), (Pair::new(0, A, A), A)] {
        let mut net = Net::warm();
        let waiting = net.ask(&pair).unwrap();
        for node in EVERY_NODE {
            net.world().reconfigure(node, |config| config.limits.key_lifetime_s = 10);
        }
        net.wait(3 * SECOND);
        net.restart(&[emptied], DiskFate::Empty);
        net.wait(8 * SECOND);
        let asleep = EVERY_NODE.map(|node| net.begin(Fault::Pause(node)));
        net.wait(3000 * SECOND);
        asleep.into_iter().for_each(|fault| net.end(fault));
        net.wait(3 * SECOND);
        let collected = net.collect(&pair, &waiting);
        assert!(
            collected.is_ok(),
            "at {:?}, with {emptied:?} emptied: {collected:?}",
            pair.request.slave_node
        );
    }
}

#[test]
fn a_raised_lifetime_holds_after_a_crash_soon_after_the_rise() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() });
    let pair = Pair::a_to_b();
    net.rekey_for(5 * SECOND, &pair);
    let waiting = net.ask(&pair).unwrap();
    net.wait(3 * SECOND);
    net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 900);
    net.wait(20 * MILLISECOND);
    let down = [A, B].map(|node| net.kill(node, DiskFate::Kept));
    net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 10);
    net.wait(SECOND);
    down.into_iter().for_each(|fault| net.end(fault));
    net.wait(20 * SECOND);
    net.collect(&pair, &waiting).expect("it was promised 900 s");
}
