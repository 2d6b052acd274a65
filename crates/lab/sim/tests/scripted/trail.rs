//! What a crash leaves in the audit trail.

use std::collections::BTreeSet;

use keybraid_core::{
    AuditEvent, KeyId, Limits, MILLISECOND, MachineId, NodeId, Refusal, RequestId, SECOND, Served,
};
use keybraid_model::{Conditions, Place};
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, Request, Which};

use crate::net::*;

const ENDS: [(NodeId, AuditEvent); 2] = [(A, AuditEvent::Issued), (B, AuditEvent::Delivered)];

fn recording(standbys: &[NodeId]) -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    standbys.iter().for_each(|node| net.world().add_standby(*node));
    net.rekey_for(2 * SECOND, &pair);
    for first in [A, B].map(MachineId::first) {
        [first, first.partner()].into_iter().for_each(|machine| _ = net.world().trail(machine));
    }
    (net, pair)
}

/// Too quickly for a lazy commit to come between the last few and a crash.
fn rekey(net: &mut Net, pair: &Pair) -> BTreeSet<KeyId> {
    (0..5).map(|_| net.rekey(pair).keys[0].0.untagged()).collect()
}

fn recorded(net: &mut Net, machine: MachineId, event: AuditEvent) -> BTreeSet<KeyId> {
    let entries = net.world().trail(machine).iter().filter(|entry| entry.event == event);
    entries.map(|entry| entry.id.untagged()).collect()
}

#[test]
fn losing_one_machine_of_two_loses_no_entry() {
    for (node, event) in ENDS {
        for (which, silent) in [(Which::Active, false), (Which::Active, true), (Which::Standby, false)] {
            let (mut net, pair) = recording(&[node]);
            for _ in 0..3 {
                let (given, survivor) = (rekey(&mut net, &pair), net.world().resolve(node, which).partner());
                let crash = Crash { disk: DiskFate::Empty, silent, ..Crash::default() };
                let fault = net.begin(Fault::Kill(node, crash).at(which));
                net.wait(SECOND);
                assert!(recorded(&mut net, survivor, event).is_superset(&given), "{node:?} {which:?}");
                net.end(fault);
                net.rekey_for(3 * SECOND + 130 * MILLISECOND, &pair);
            }
        }
    }
}

#[test]
fn a_crash_of_all_of_a_nodes_machines_loses_no_entry() {
    for (node, event) in ENDS {
        for standbys in [&[][..], &[node]] {
            let (mut net, pair) = recording(standbys);
            let (given, machines) = (rekey(&mut net, &pair), Vec::from_iter(net.world().machines_of(node)));
            net.restart(&[node], DiskFate::Kept);
            net.wait(2 * SECOND);
            let kept = BTreeSet::from_iter(machines.iter().flat_map(|at| recorded(&mut net, *at, event)));
            assert!(kept.is_superset(&given), "a reply left before its entry was stored");
        }
    }
}

#[test]
fn no_key_leaves_while_the_disk_hangs_and_none_is_lost() {
    let (mut net, pair) = recording(&[]);
    let keys = net.ask(&pair).unwrap();
    let hangs = [A, B].map(|node| net.begin(Fault::HungDisk(node)));
    for _ in 0..8 {
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Overloaded));
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::Overloaded));
    }
    let asked = net.now();
    assert!(net.ask(&pair).is_err() && net.collect(&pair, &keys).is_err());
    assert!(net.now() < asked + 10 * MILLISECOND, "a call waited for a disk that had hung");

    hangs.into_iter().for_each(|hang| net.end(hang));
    assert!(net.collect(&pair, &keys).is_ok());
    net.rekey_for(SECOND, &pair);
    net.within(5 * SECOND, |net| net.status(A).uncollected_keys == 0);
    assert!(recorded(&mut net, A.into(), AuditEvent::Expired).len() <= 1);
}

#[test]
fn calls_that_come_during_a_sync_share_the_next() {
    let (mut net, pair) = recording(&[]);
    net.begin(Fault::SlowDisk { node: A, sync_time: 40 * MILLISECOND });
    let calls = Vec::from_iter((0..8).map(|_| {
        net.wait(MILLISECOND);
        net.begin_asking(&pair)
    }));
    let asked = net.now();
    calls.into_iter().for_each(|id| assert!(net.finish_asking(&pair, id).unwrap().is_ok()));
    assert!(net.now() <= asked + 130 * MILLISECOND);
}

/// W799.
#[test]
fn a_source_that_cannot_hear_the_slaves_node_does_not_call_a_key_expired() {
    let (mut net, pair) =
        (Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() }), Pair::a_to_b());
    net.world().trail(A.into());
    let keys = net.ask(&pair).unwrap();
    net.begin(Fault::Cut(B, Cut::Everyone));
    net.collect_within(5 * SECOND, &pair, &keys);
    net.wait(30 * SECOND);
    assert_eq!(recorded(&mut net, A.into(), AuditEvent::Expired), [].into());
    assert_eq!(recorded(&mut net, A.into(), AuditEvent::Unknown), [keys.keys[0].0.untagged()].into());
}

/// W799.
#[test]
fn the_history_counts_no_refused_key_and_no_retry() {
    for (slave_node, retry) in [A, B].into_iter().flat_map(|it| [(it, None), (it, Some(Default::default()))])
    {
        let (mut net, plain) = (Net::warm(), Pair::new(1, A, slave_node));
        net.within(5 * SECOND, |net| net.try_rekey(&plain).is_ok());
        net.wait(2 * SECOND);
        let pair = plain.with(|request| request.retry = retry);
        net.world().given = [0, 0];
        let hung = net.begin(Fault::HungDisk(A));
        assert!(net.ask(&pair).is_err());
        net.end(hung);
        net.wait(2 * SECOND);
        assert_eq!(net.world().given, [0, 0]);
        let keys = net.ask(&pair).unwrap();
        retry.inspect(|_| drop(net.ask(&pair).unwrap()));
        let hung = net.begin(Fault::HungDisk(slave_node));
        assert!(net.collect(&pair, &keys).is_err());
        net.end(hung);
        net.collect_within(5 * SECOND, &pair, &keys);
        assert_eq!(net.world().given, [1, 1]);
    }
}

/// W725.
#[test]
fn the_history_counts_each_key_once_whenever_a_hand_over_comes() {
    let ((mut net, _), mut served) = (recording(&[A]), 0);
    net.world().given = [0, 0];
    for step in 0..150 {
        let pair =
            Pair::a_to_b().with(|it| it.retry = (step % 2 == 0).then(|| std::array::from_fn(|_| step as u8)));
        let early = net.begin_asking(&pair);
        net.wait(step * MILLISECOND / 100);
        net.world().hand_over(A);
        served += u64::from(net.finish_asking(&pair, early).unwrap().is_ok());
        net.wait(3 * SECOND);
        let pair = pair.with(|it| it.retry.iter_mut().for_each(|token| token[0] = u8::MAX));
        net.world().hand_over(A);
        net.wait(step * MILLISECOND / 50);
        served += u64::from(net.ask(&pair).is_ok());
        net.wait(3 * SECOND);
    }
    assert_eq!(net.world().given, [served, 0]);
}

/// W725.
#[test]
fn an_orderly_hand_over_enters_no_key_that_nobody_gets() {
    for (node, event) in ENDS {
        for fault in [Fault::HandOver(node), Fault::Terminate(node).at(Which::Active)] {
            let ((mut net, pair), mut served) = (recording(&[node]), Vec::new());
            net.world().given = [0, 0];
            for step in 0..40 {
                let keys = (node == B).then(|| net.ask(&pair).unwrap());
                let mut order = None;
                if step % 2 == 0 {
                    order = Some(net.begin(fault.clone()));
                    net.wait(step * MILLISECOND / 20);
                }
                let call = match &keys {
                    Some(keys) => net.world().call(B, pair.collection(keys), Delivery::Whole),
                    None => net.begin_asking(&pair),
                };
                let order = order.unwrap_or_else(|| {
                    net.wait(step * MILLISECOND / 40);
                    net.begin(fault.clone())
                });
                let answer = match &keys {
                    Some(keys) => net.finish_collecting(&pair, keys, call),
                    None => net.finish_asking(&pair, call),
                };
                served.push(answer.unwrap().unwrap().keys[0].0);
                net.wait(SECOND);
                net.end(order);
                net.wait(3 * SECOND);
            }
            let first = MachineId::first(node);
            let entries = [first, first.partner()].into_iter().flat_map(|machine| {
                let entries = net.world().trail(machine).iter().filter(|entry| entry.event == event);
                Vec::from_iter(entries.map(|entry| (entry.unix_ms, entry.id)))
            });
            let entered = Vec::from_iter(BTreeSet::from_iter(entries).into_iter().map(|(_, id)| id));
            assert!(entered == served, "{} entries for {} keys: {fault:?}", entered.len(), served.len());
            assert_eq!(net.world().given[usize::from(node == B)], served.len() as u64);
        }
    }
}

/// Those in any trail but that of `node`.
fn copied(net: &mut Net, node: NodeId, event: AuditEvent) -> BTreeSet<KeyId> {
    let others = (0..6).map(NodeId).filter(|other| *other != node);
    others.flat_map(|other| recorded(net, other.into(), event.copy().unwrap())).collect()
}

/// L721.
#[test]
fn a_recorder_has_who_got_a_key_however_soon_its_node_loses_its_disk() {
    let (mut net, pair) = recording(&[]);
    copied(&mut net, B, AuditEvent::Issued);
    let given = BTreeSet::from_iter((0..5).map(|_| net.ask(&pair).unwrap().keys[0].0.untagged()));
    net.restart(&[A], DiskFate::Empty);
    net.wait(SECOND);
    assert!(copied(&mut net, A, AuditEvent::Issued).is_superset(&given));
}

#[test]
fn entries_that_a_recorder_lost_or_missed_are_copied_again() {
    let (mut net, pair) = recording(&[]);
    copied(&mut net, B, AuditEvent::Issued);
    let mut given = rekey(&mut net, &pair);
    net.restart(&[1, 2, 3, 4, 5].map(NodeId), DiskFate::Kept);
    net.wait(3 * SECOND);
    given.extend(rekey(&mut net, &pair));
    net.wait(2 * SECOND);
    assert!(copied(&mut net, A, AuditEvent::Issued).is_superset(&given));
}

/// L1081.
#[test]
fn entries_that_a_blackout_left_uncopied_are_copied_by_the_next_run_and_no_later_one() {
    for (node, event) in ENDS {
        let (mut net, pair) = recording(&[]);
        copied(&mut net, R1, event);
        copied(&mut net, node, event);
        // The node's own disk has the entry, and the recorder's has yet to.
        let keys = (node == B).then(|| net.ask(&pair).unwrap());
        let recorder = net.recorder(node).unwrap();
        let slow = net.begin(Fault::SlowDisk { node: recorder, sync_time: 50 * MILLISECOND });
        net.world().trail(node.into());
        let earlier = recorded(&mut net, node.into(), event);
        match &keys {
            Some(keys) => net.world().call(B, pair.collection(keys), Delivery::Whole),
            None => net.begin_asking(&pair),
        };
        net.wait(10 * MILLISECOND);
        let given = &recorded(&mut net, node.into(), event) - &earlier;
        net.restart(&EVERY_NODE, DiskFate::Kept);
        net.end(slow);
        assert!(!copied(&mut net, node, event).is_superset(&given), "the blackout came too late");
        net.wait(10 * SECOND);
        assert!(copied(&mut net, node, event).is_superset(&given));

        let count = |net: &mut Net| {
            let is_copy = |entry: &&keybraid_core::AuditEntry| entry.event.original().is_some();
            EVERY_NODE.map(|node| net.world().trail(node.into()).iter().filter(is_copy).count())
        };
        let before = count(&mut net);
        net.restart(&[node], DiskFate::Kept);
        net.wait(10 * SECOND);
        assert_eq!(count(&mut net), before);
    }
}

/// L1081.
#[test]
fn what_a_node_served_while_cut_off_is_copied_after_it_restarts() {
    for stop in [Fault::Terminate(B), Fault::Kill(B, Crash::default())] {
        let (mut net, pair) = recording(&[]);
        copied(&mut net, B, AuditEvent::Delivered);
        let waiting = Vec::from_iter((0..100).map(|_| {
            net.wait(100 * MILLISECOND);
            net.ask(&pair).unwrap()
        }));
        net.wait(3 * SECOND);
        let cut = net.begin(Fault::Cut(B, Cut::Everyone));
        waiting.iter().for_each(|keys| drop(net.collect_within(5 * SECOND, &pair, keys)));
        for _ in 0..2 {
            let stop = net.begin(stop.clone());
            net.wait(5 * SECOND);
            net.end(stop);
            net.wait(5 * SECOND);
        }
        net.end(cut);
        net.wait(20 * SECOND);
        let given = BTreeSet::from_iter(waiting.iter().map(|keys| keys.keys[0].0.untagged()));
        assert!(copied(&mut net, B, AuditEvent::Delivered).is_superset(&given), "{stop:?}");
    }
}

/// L1260. The recorder's disk is the slower, so a reply that did not wait for it would leave first.
#[test]
fn a_recorder_has_who_got_a_key_although_it_crashes_as_the_disk_is_lost() {
    for (node, event) in ENDS {
        for retry in [None, Some([1; 16])] {
            let (mut net, pair) = recording(&[]);
            let (pair, recorder) = (pair.with(|it| it.retry = retry), net.recorder(node).unwrap());
            copied(&mut net, node, event);
            net.begin(Fault::SlowDisk { node: recorder, sync_time: 20 * MILLISECOND });
            let keys = if node == A { net.ask(&pair).unwrap() } else { net.rekey(&pair) };
            let kills = [net.kill(recorder, DiskFate::Kept), net.kill(node, DiskFate::Empty)];
            kills.into_iter().for_each(|kill| net.end(kill));
            net.wait(10 * SECOND);
            let has_it = copied(&mut net, node, event).contains(&keys.keys[0].0.untagged());
            assert!(has_it, "no trail says who got a key: {event:?} {retry:?}");
        }
    }
}

/// L1260.
#[test]
fn a_reply_outlasts_a_recorder_whose_disk_hangs_and_waits_for_the_next() {
    for (node, event) in ENDS {
        let (mut net, pair) = recording(&[]);
        copied(&mut net, node, event);
        let keys = (node == B).then(|| net.ask(&pair).unwrap());
        let recorder = net.recorder(node).unwrap();
        net.begin(Fault::HungDisk(recorder));
        let keys = keys.map_or(net.ask(&pair), |keys| net.collect(&pair, &keys)).unwrap();
        assert!(copied(&mut net, node, event).contains(&keys.keys[0].0.untagged()), "{event:?}");
    }
}

/// A round trip to any recorder and its sync together outlast a call.
fn with_far_recorders(round_trip_ms: f64, sync_ms: u64) -> (Net, Pair) {
    let (mut net, pair) = recording(&[]);
    for (node, event) in ENDS {
        copied(&mut net, R1, event);
        copied(&mut net, node, event);
    }
    net.begin(Fault::Line(Conditions { round_trip_ms, ..Conditions::default() }.at(Place::Everywhere)));
    net.world().sync_time = sync_ms * MILLISECOND;
    for _ in 0..30 {
        net.wait(SECOND);
        if let Ok(keys) = net.ask(&pair) {
            let _ = net.collect(&pair, &keys);
        }
    }
    net.wait(5 * SECOND);
    (net, pair)
}

#[track_caller]
fn at_second_try(net: &mut Net, call: impl Fn(&mut Net) -> Reply) -> Served {
    call(net).or_else(|_| call(net)).expect("the second try is served")
}

/// L1541.
#[test]
fn a_node_whose_recorder_is_too_far_to_sync_in_time_serves_the_second_try() {
    let (mut net, plain) = with_far_recorders(150.0, 60);
    for number in 0..10 {
        let pair = plain.clone().with(|it| it.retry = (number % 2 == 1).then_some([number; 16]));
        let keys = at_second_try(&mut net, |net| net.ask(&pair));
        assert!(copied(&mut net, A, AuditEvent::Issued).contains(&keys.keys[0].0.untagged()));
        if pair.request.retry.is_some() {
            assert_eq!(at_second_try(&mut net, |net| net.ask(&pair)).keys, keys.keys);
        }
        at_second_try(&mut net, |net| net.collect(&pair, &keys));
        net.wait(SECOND);
    }
}

#[test]
fn a_key_that_waited_for_a_second_try_would_still_have_its_lifetime() {
    let (mut net, pair) = with_far_recorders(150.0, 60);
    net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 20);
    net.wait(10 * SECOND);
    assert!(net.ask(&pair).is_err());
    net.wait(5 * SECOND / 2);
    let keys = net.ask(&pair).expect("the second try is served");
    net.wait(39 * SECOND / 2);
    let reply = net.collect(&pair, &keys).or_else(|_| net.collect(&pair, &keys));
    keybraid_bugs::open_bug("L4260", "ended early", || assert!(reply.is_ok(), "the key has ended early"));
}

/// The checker sees to it that IDs rise.
#[test]
fn keys_that_wait_for_a_second_try_are_given_up_once_later_ones_have_left_or_none_comes() {
    let (mut net, pair) = with_far_recorders(150.0, 60);
    net.within(10 * SECOND, |net| {
        net.ask(&pair).is_ok_and(|keys| {
            at_second_try(net, |net| net.collect(&pair, &keys));
            true
        })
    });
    net.wait(5 * SECOND);
    let (before, with_token) =
        (net.status(A).uncollected_keys, pair.clone().with(|it| it.retry = Some([1; 16])));
    assert!(net.ask(&pair).is_err());
    let later = at_second_try(&mut net, |net| net.ask(&with_token));
    assert!(at_second_try(&mut net, |net| net.ask(&pair)).keys[0].0 > later.keys[0].0);
    assert!(net.ask(&pair).is_err());
    net.wait(4 * SECOND);
    assert_eq!(net.status(A).uncollected_keys, before + 2);
}

/// A call that came in between is served while the second try waits for its confirmation.
#[test]
fn keys_that_a_second_try_has_taken_do_not_leave_after_later_ones() {
    let (mut net, pair) = with_far_recorders(150.0, 60);
    let first = net.begin_asking(&pair);
    net.wait(100 * MILLISECOND);
    net.world().sync_time = MILLISECOND;
    let between = net.begin_asking(&pair);
    assert!(net.finish_asking(&pair, first).unwrap().is_err());
    let second_try = net.begin_asking(&pair);
    let later = net.finish_asking(&pair, between).unwrap().unwrap();
    let keys = net.finish_asking(&pair, second_try).unwrap().or_else(|_| net.ask(&pair)).unwrap();
    assert!(keys.keys[0].0 > later.keys[0].0, "IDs fell");
}

/// L1541. Its other witnesses answer, and take a while to choose the next recorder.
#[test]
fn who_got_a_key_outlives_the_disk_of_a_node_that_is_between_two_recorders() {
    let mut lost = Vec::new();
    for (node, event) in ENDS {
        for (round_trip_ms, sync_ms) in [(0.0, 1), (0.0, 20), (0.0, 60), (30.0, 1), (30.0, 20), (60.0, 5)] {
            for (silent, after_ms) in [(false, 0), (false, 50), (true, 0), (true, 100)] {
                let (mut net, pair) = with_far_recorders(round_trip_ms, sync_ms);
                let (mut keys, recorder) = (net.ask(&pair).unwrap(), net.recorder(node).unwrap());
                net.wait(3 * SECOND);
                let first = net.begin(Fault::Kill(recorder, Crash { silent, ..Crash::default() }));
                net.wait(after_ms * MILLISECOND);
                net.within(2 * SECOND, |net| {
                    let reply = if node == A { net.ask(&pair) } else { net.collect(&pair, &keys) };
                    reply.map(|served| keys = served).is_ok()
                });
                let second = net.kill(node, DiskFate::Empty);
                [first, second].into_iter().for_each(|kill| net.end(kill));
                net.wait(10 * SECOND);
                if !copied(&mut net, node, event).contains(&keys.keys[0].0.untagged()) {
                    lost.push((event, round_trip_ms, sync_ms, silent, after_ms));
                }
            }
        }
    }
    assert_eq!(lost, [], "no trail says who got a key");
}

/// The node and its recorder crash as a reply leaves, and the node's disk is lost.
fn is_entry_kept(
    (mut net, pair): (Net, Pair),
    (node, event): (NodeId, AuditEvent),
    is_cut_off: bool,
) -> bool {
    let (mut keys, recorder) = (at_second_try(&mut net, |net| net.ask(&pair)), net.recorder(node).unwrap());
    net.wait(3 * SECOND);
    let cut = is_cut_off.then(|| net.begin(Fault::Cut(node, Cut::Everyone)));
    keys = at_second_try(&mut net, |net| if node == A { net.ask(&pair) } else { net.collect(&pair, &keys) });
    let kills = [net.kill(recorder, DiskFate::Kept), net.kill(node, DiskFate::Empty)];
    kills.into_iter().chain(cut).for_each(|fault| net.end(fault));
    net.wait(20 * SECOND);
    copied(&mut net, node, event).contains(&keys.keys[0].0.untagged())
}

/// L1541.
#[test]
fn who_got_a_key_outlives_the_disk_of_a_node_however_far_its_recorder() {
    for (end, round_trip_ms) in ENDS.into_iter().flat_map(|it| [(it, 0.0), (it, 110.0), (it, 160.0)]) {
        let is_kept = is_entry_kept(with_far_recorders(round_trip_ms, 80), end, false);
        assert!(is_kept, "no trail says who got a key: {end:?} at {round_trip_ms} ms");
    }
}

#[test]
fn who_got_a_key_would_outlive_the_disk_of_a_node_that_was_cut_off() {
    let is_kept = is_entry_kept(with_far_recorders(0.0, 80), ENDS[1], true);
    keybraid_bugs::open_bug("L782", "no trail says", || assert!(is_kept, "no trail says who got a key"));
}

/// S1540. The second and third leave no time for the usual wait for evidence.
#[test]
fn a_slaves_repeat_is_served_however_far_the_recorder() {
    for (round_trip_ms, sync_ms) in [(100.0, 1), (155.0, 1), (100.0, 50)] {
        let (mut net, pair) = recording(&[]);
        let keys = net.ask(&pair).unwrap();
        net.begin(Fault::Line(Conditions { round_trip_ms, ..Conditions::default() }.at(Place::Everywhere)));
        net.world().sync_time = sync_ms * MILLISECOND;
        for _ in 0..20 {
            net.wait(SECOND);
            let _ = net.ask(&Pair::new(1, B, A));
        }
        assert!(net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().is_ok());
        let repeat = net.collect(&pair, &keys);
        assert!(repeat.is_ok_and(|it| it.possible_repeat), "{round_trip_ms} {sync_ms}");
    }
}

/// L1260.
#[test]
fn a_long_backlog_leaves_the_nodes_records_and_is_copied_whole() {
    const KEYS: usize = 110_000;
    for restarts in [false, true] {
        let limits = Limits { quota_keys: 2 * KEYS as u32, ..Limits::default() };
        let (mut net, pair) = (Net::warm_with(THREE_PATHS, limits), Pair::a_to_b());
        let pair = pair.with(|it| (it.count, it.key_bytes) = (128, 8));
        let mut waiting = Vec::new();
        while 128 * waiting.len() < KEYS {
            waiting.extend(net.ask(&pair));
            net.wait(100 * MILLISECOND);
        }
        net.collect_within(SECOND, &pair, &waiting.pop().unwrap());
        net.wait(3 * SECOND);
        net.world().trail(B.into());
        copied(&mut net, B, AuditEvent::Delivered);
        let cut = net.begin(Fault::Cut(B, Cut::Everyone));
        waiting.iter().for_each(|keys| drop(net.collect_within(5 * SECOND, &pair, keys)));
        net.wait(SECOND);
        let bytes: usize = net.world().disk(B).values().map(|it| it.len()).sum();
        assert!(bytes < 20 * KEYS, "{bytes} bytes of records, where an entry takes over 50");
        if restarts {
            net.restart(&[B], DiskFate::Kept);
        }
        net.end(cut);
        net.wait(60 * SECOND);
        let given = waiting.iter().flat_map(|served| &served.keys).map(|(id, _)| id.untagged());
        let copies = copied(&mut net, B, AuditEvent::Delivered);
        assert_eq!(given.filter(|id| !copies.contains(id)).count(), 0, "entries were dropped");
    }
}

/// W1212.
#[test]
fn the_history_counts_no_retry_after_a_restart() {
    for (node, disk) in [(B, DiskFate::Kept), (A, DiskFate::Kept), (A, DiskFate::Empty)] {
        let (mut net, pair) = recording(&[]);
        let pair = pair.with(|request| request.retry = Some([1; 16]));
        net.world().given = [0, 0];
        let keys = net.ask(&pair).unwrap();
        assert!(net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().is_ok());
        net.wait(2 * SECOND);
        net.restart(&[node], disk);
        net.wait(5 * SECOND);
        assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
        net.collect_within(5 * SECOND, &pair, &keys);
        assert_eq!(net.world().given, [1, 1], "{node:?} {disk:?}");
    }
}

/// Every other node is 4 ms from `A` and back, so `A` pledges its ready keys to its standby.
fn pledging() -> (Net, [Pair; 2], MachineId) {
    let at_km = |node| [if node == A.index() { 400.0 } else { 0.0 }, 0.0];
    let (mut net, pairs) =
        (Net::cold_at(THREE_PATHS, Limits::default(), at_km), [0, 7].map(|it| Pair::new(it, A, B)));
    net.wait(20 * SECOND);
    net.world().add_standby(A);
    pairs.iter().for_each(|pair| net.rekey_for(4 * SECOND, pair));
    let active = net.world().resolve(A, Which::Active);
    [active, active.partner()].into_iter().for_each(|machine| _ = net.world().trail(machine));
    (net, pairs, active)
}

fn ask_machine(net: &mut Net, machine: MachineId, pair: &Pair) -> RequestId {
    net.world().call_machine(machine, Request::Issue(pair.request.clone()), Delivery::Whole)
}

/// W1721.
#[test]
fn a_machine_that_is_cut_off_in_mid_call_enters_no_key_that_its_heir_issues() {
    let (mut net, [first, second], active) = pledging();
    net.rekey(&first);
    let cut = net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Side(active.side)));
    let call = ask_machine(&mut net, active, &first);
    // The heir soon renumbers the keys that it has not issued.
    let waiting = ask_machine(&mut net, active.partner(), &second);
    let heirs = net.finish_asking(&second, waiting).unwrap().unwrap().keys[0].0.untagged();
    assert!(net.finish_asking(&first, call).unwrap().is_err());
    net.end(cut);
    net.wait(3 * SECOND);
    assert!(net.status(A).machine.covered);
    for entry in net.world().trail(active).iter().filter(|it| it.id.untagged() == heirs) {
        assert_eq!(entry.master, second.request.master, "an ID went to two pairs");
    }
}

/// L1800. The commit is lost on its way, and the next session begins in time for its reply.
#[test]
fn a_standby_has_the_entries_of_a_commit_that_outlasts_its_session() {
    for is_pledged in [false, true] {
        let (mut net, pair, active) = match is_pledged {
            true => {
                let (net, [pair, _], active) = pledging();
                (net, pair, active)
            }
            false => {
                let (net, pair) = recording(&[A]);
                (net, pair, MachineId::first(A))
            }
        };
        net.rekey(&pair);
        let cut = net.begin(Fault::Cut(A, Cut::Partner));
        let call = ask_machine(&mut net, active, &pair);
        net.wait(MILLISECOND);
        net.end(cut);
        let id = net.finish_asking(&pair, call).unwrap().unwrap().keys[0].0;
        let entries = net.world().trail(active.partner()).iter().filter(|it| it.id == id).count();
        assert_eq!(entries, 1, "pledged: {is_pledged}");
    }
}

#[test]
fn a_first_try_would_be_served_however_far_the_recorder() {
    let (mut net, pair) = with_far_recorders(150.0, 60);
    let first_tries = Vec::from_iter((0..10).map(|_| {
        net.wait(4 * SECOND);
        refusal(&net.ask(&pair))
    }));
    keybraid_bugs::open_bug("P2456", "Some(Overloaded)", || assert_eq!(first_tries, [None; 10]));
}
