//! Stored key stays frozen until something that was not rolled back with it speaks for it.

use keybraid_core::{AlarmKind, AlarmSubject, MILLISECOND, MachineId, NodeId, SECOND};
use keybraid_model::LinkFault;
use keybraid_sim::world::{DiskFate, Fault, FaultId, Partition, Which};

use crate::net::*;

/// A warm network whose links then stop, so that only the reserves are left.
fn on_reserves() -> (Net, Vec<FaultId>) {
    let mut net = Net::warm();
    let cuts = THREE_PATHS.iter().map(|&(a, b)| net.break_link(a, b, LinkFault::Cut)).collect();
    net.wait(3 * SECOND);
    (net, cuts)
}

fn reserves(net: &Net) -> Vec<u64> {
    THREE_PATHS.iter().map(|&(a, b)| net.link(a, b).reserve_bytes).collect()
}

fn pools(net: &Net) -> Vec<u64> {
    THREE_PATHS.iter().map(|&(a, b)| net.pool_bytes(a, b)).collect()
}

fn frozen(net: &Net) -> u64 {
    EVERY_NODE.iter().map(|node| net.status(*node).frozen_bytes).sum()
}

fn is_alarmed(net: &Net, node: NodeId) -> bool {
    net.status(node).alarms.iter().any(|alarm| alarm.kind == AlarmKind::FrozenKey)
}

/// Spends from the reserves, and then puts every disk back to before that.
fn spend_and_restore_all(net: &mut Net) {
    let (old, before) = (net.back_up(), reserves(net));
    net.rekey_for(10 * SECOND, &Pair::a_to_b().with(|request| request.key_bytes = 256));
    assert!(reserves(net) < before);
    net.restart(&EVERY_NODE, old);
    net.wait(SECOND);
}

#[test]
fn reserves_survive_every_node_restarting_once_an_operator_thaws_them() {
    let (mut net, _) = on_reserves();
    let before = reserves(&net);
    assert!(before.iter().all(|bytes| *bytes > 10 * BYTES_PER_S));

    net.restart(&EVERY_NODE, DiskFate::Kept);
    net.wait(200 * SECOND);
    assert_eq!((frozen(&net), pools(&net)), (before.iter().sum(), vec![0; before.len()]));
    assert!(is_alarmed(&net, A));

    net.begin(Fault::Thaw { discard: false });
    net.wait(SECOND);
    assert_eq!((frozen(&net), pools(&net)), (0, before));
    assert!(!is_alarmed(&net, A));
    net.rekey_for(10 * SECOND, &Pair::a_to_b());
}

#[test]
fn a_restored_network_serves_fresh_key_and_hands_over_what_it_had_acknowledged() {
    let ((mut net, cuts), pair) = (on_reserves(), Pair::a_to_b());
    let waiting = net.ask(&pair).unwrap();
    spend_and_restore_all(&mut net);
    assert!(net.collect(&pair, &waiting).is_ok());
    assert!(net.ask(&pair).is_err());

    cuts.into_iter().for_each(|cut| net.end(cut));
    net.wait(3 * SECOND);
    // The checker would see any pad or key come round again.
    net.rekey_for(10 * SECOND, &pair);
    assert!(frozen(&net) > 0);
    net.begin(Fault::Thaw { discard: true });
    net.wait(MILLISECOND);
    assert_eq!(frozen(&net), 0);
}

#[test]
fn restored_nodes_that_restart_in_turn_do_not_vouch_for_one_another() {
    let (mut net, _) = on_reserves();
    spend_and_restore_all(&mut net);
    let before = frozen(&net);
    for nodes in EVERY_NODE.chunks(1).chain([&[A, R1][..]]) {
        net.wait(10 * SECOND);
        net.restart(nodes, DiskFate::Kept);
    }
    net.wait(SECOND);
    assert_eq!((frozen(&net), pools(&net)), (before, vec![0; THREE_PATHS.len()]));
}

#[test]
fn witnesses_do_not_vouch_for_a_copy_from_an_abandoned_history() {
    let ((mut net, _), pair) = (on_reserves(), Pair::new(0, A, R1).with(|request| request.key_bytes = 256));
    let earlier = net.back_up();
    net.wait(30 * SECOND);
    let later = net.back_up();
    net.rekey_for(5 * SECOND, &pair);
    net.restart(&EVERY_NODE, earlier);
    net.wait(3 * SECOND);
    net.restart(&[A, R1], later);
    net.wait(SECOND);
    assert_eq!(net.pool_bytes(A, R1), 0);
}

/// This copy names the witnesses' runs, and has started more often than any that they have seen.
#[test]
fn nor_for_one_whose_stamps_never_reached_them() {
    let ((mut net, _), pair) = (on_reserves(), Pair::new(0, A, R1).with(|request| request.key_bytes = 256));
    let mut down = net.kill(A, DiskFate::Kept);
    let earlier = net.back_up();
    net.restart(&[R1], DiskFate::Kept);
    let apart = net.begin(Fault::Partition(Partition::of(vec![R3, R4])));
    // Each start hears a quorum, too few of whom can vouch, and falls silent before it tells them its new stamp.
    for is_last in (0..40).rev().map(|left| left == 0) {
        net.end(down);
        net.wait(100 * MILLISECOND);
        let mute = net.begin(Fault::Partition(Partition { one_way: true, ..Partition::of(vec![A]) }));
        net.wait(100 * MILLISECOND);
        if is_last {
            let run = net.status(A).run;
            net.world().thaw(A, run, false);
            net.wait(10 * MILLISECOND);
        }
        down = net.kill(A, DiskFate::Kept);
        net.end(mute);
    }
    let later = net.back_up();
    let restored = net.kill(A, earlier);
    [apart, down, restored].into_iter().for_each(|fault| net.end(fault));
    net.wait(SECOND);
    (0..40).for_each(|_| _ = net.rekey(&pair));

    net.restart(&[A, R1], later);
    net.wait(SECOND);
    assert_eq!(net.pool_bytes(A, R1), 0, "spent key has thawed");
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "spent key has thawed"]
fn they_would_if_they_trusted_any_disk() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::TrustOldDisk));
    nor_for_one_whose_stamps_never_reached_them();
}

#[cfg(debug_assertions)]
#[test]
#[should_panic = "spent key has thawed"]
fn they_would_without_lineages() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::OneLineage));
    let (mut net, _) = on_reserves();
    spend_and_restore_all(&mut net);
    assert_eq!(net.pool_bytes(A, R1), 0, "spent key has thawed");
}

/// It may have slept while a copy of it spent that key.
#[test]
fn a_peer_that_kept_running_does_not_thaw_the_key_that_it_shares() {
    let (mut net, _) = on_reserves();
    let before = net.link(A, R1).reserve_bytes;
    net.restart(&[A, R2, R3, R4, B], DiskFate::Kept);
    net.wait(SECOND);
    assert_eq!((net.pool_bytes(A, R1), net.pool_bytes(A, R2)), (0, 0));
    net.begin(Fault::Thaw { discard: false });
    net.wait(SECOND);
    assert_eq!(net.pool_bytes(A, R1), before);
}

#[test]
fn witnesses_that_kept_running_thaw_the_key_of_two_nodes_that_restart_together() {
    let (mut net, _) = on_reserves();
    // The witnesses have restarted too, but have been told of the disk since.
    for node in [R2, R3, R4, B] {
        net.restart(&[node], DiskFate::Kept);
        net.wait(5 * SECOND);
    }
    let before = net.link(A, R1).reserve_bytes;
    net.restart(&[A, R1], DiskFate::Kept);
    net.wait(100 * MILLISECOND);
    assert_eq!((net.pool_bytes(A, R1), frozen(&net)), (before, 0));
    net.wait(10 * SECOND);
    assert!(!net.was_raised(AlarmKind::FrozenKey, AlarmSubject::Node(A)));
}

#[test]
fn a_thaw_for_an_earlier_run_does_nothing() {
    let (mut net, _) = on_reserves();
    let run = net.status(A).run;
    spend_and_restore_all(&mut net);
    let before = frozen(&net);
    net.world().thaw(A, run, false);
    net.wait(SECOND);
    assert_eq!(frozen(&net), before);
}

#[test]
fn a_thaw_does_not_override_evidence_of_a_rollback_at_either_end() {
    // One witness of the leader, and then one of the follower alone, runs on.
    for (link, survivor) in [((NodeId(0), NodeId(1)), NodeId(10)), ((NodeId(2), NodeId(3)), NodeId(5))] {
        let (mut net, _) = Net::across_ring(12);
        net.break_link(link.0, link.1, LinkFault::Cut);
        let old = net.back_up();
        net.wait(10 * SECOND);
        net.restart(&(0..12).map(NodeId).filter(|node| *node != survivor).collect::<Vec<_>>(), old);
        net.wait(SECOND);
        net.begin(Fault::Thaw { discard: false });
        net.wait(SECOND);
        assert_eq!(net.pool_bytes(link.0, link.1), 0);
    }
}

/// Each site hands over to a standby that is stopping too, so a relay's witnesses seem to restart together.
#[test]
fn reserves_survive_every_machine_being_asked_to_stop_at_once() {
    let sites = [A, B, R2, R4];
    for (early, lag) in
        [Which::Active, Which::Standby].into_iter().flat_map(|it| [(it, 0), (it, 3 * MILLISECOND)])
    {
        let (mut net, _) = on_reserves();
        sites.into_iter().for_each(|site| net.world().add_standby(site));
        net.wait(3 * SECOND);
        let (before, early) = (reserves(&net), sites.map(|site| net.world().resolve(site, early)));
        let stop =
            |net: &mut Net, it: MachineId| net.begin(Fault::Terminate(it.node).at(Which::Side(it.side)));
        let mut stops = Vec::from_iter(
            [R1, R3].map(MachineId::first).into_iter().chain(early).map(|it| stop(&mut net, it)),
        );
        net.wait(lag);
        stops.extend(early.map(|it| stop(&mut net, it.partner())));
        net.wait(SECOND);
        stops.into_iter().for_each(|stop| net.end(stop));
        net.wait(3 * SECOND);
        net.begin(Fault::Thaw { discard: false });
        net.wait(SECOND);
        // Each run of a node takes some key from the reserve, and leaves none of it.
        let after = pools(&net);
        assert!(
            after.iter().zip(&before).all(|(after, before)| *after > before / 2),
            "{after:?} of {before:?}"
        );
    }
}

#[test]
fn they_survive_the_relays_being_asked_a_moment_later() {
    let discarded = |lag| {
        let ((mut net, _), sites) = (on_reserves(), [A, B, R2, R4]);
        sites.into_iter().for_each(|site| net.world().add_standby(site));
        net.wait(3 * SECOND);
        let before = reserves(&net);
        let mut stops = Vec::from(sites.map(|site| net.begin(Fault::Terminate(site))));
        net.wait(lag);
        stops.extend([R1, R3].map(|relay| net.begin(Fault::Terminate(relay))));
        net.wait(SECOND);
        stops.into_iter().for_each(|stop| net.end(stop));
        net.wait(3 * SECOND);
        net.begin(Fault::Thaw { discard: false });
        net.wait(SECOND);
        pools(&net).iter().zip(&before).filter(|(after, before)| **after <= *before / 2).count()
    };
    assert_eq!(discarded(0), 0);
    assert_eq!(discarded(100 * MILLISECOND), 0, "links lost their reserves");
}

/// The checker judges the run as it ends.
#[test]
fn no_pad_would_be_used_twice_after_a_false_thaw() {
    let go_on = |discard| {
        let (mut net, _) = on_reserves();
        spend_and_restore_all(&mut net);
        net.begin(Fault::Thaw { discard });
        for _ in 0..50 {
            net.wait(100 * MILLISECOND);
            _ = net.try_rekey(&Pair::a_to_b().with(|request| request.key_bytes = 256));
        }
    };
    go_on(true);
    keybraid_bugs::open_bug("K2443", "PadReused", || go_on(false));
}
