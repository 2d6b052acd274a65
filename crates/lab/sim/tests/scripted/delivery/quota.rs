//! Whom uncollected keys hold up.

use keybraid_core::{AlarmKind, Export, Limits, MILLISECOND, MachineId, Refusal, SECOND, Side};
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Request, Which};

use crate::net::*;

fn with_quota(quota_keys: u32) -> Net {
    Net::warm_with(THREE_PATHS, Limits { quota_keys, ..Limits::default() })
}

/// One master's pair with the slave of this number, which asks for batches of the smallest keys.
fn to_slave(number: u32, node: keybraid_core::NodeId, count: u32) -> Pair {
    let batch = |pair: Pair| pair.with(|request| (request.count, request.key_bytes) = (count, 2));
    batch(Pair::new(number, A, node)).with(|request| request.master = "master".into())
}

#[test]
fn a_dead_slave_holds_up_only_its_own_pair_and_an_alarm_names_it() {
    let mut net = with_quota(10);
    let dead = to_slave(0, B, 10);
    let keys = net.ask(&dead).unwrap();
    assert_eq!(refusal(&net.ask(&dead)), Some(Refusal::Quota));
    net.rekey(&to_slave(1, B, 10));

    let is_raised = |net: &Net| net.status(A).alarms.iter().any(|alarm| alarm.kind == AlarmKind::Quota);
    net.wait(60 * SECOND);
    let full = net.status(A).full_quotas;
    assert!(is_raised(&net) && full.len() == 1 && full[0].slave == dead.request.slave, "{full:?}");
    net.collect(&dead, &keys).unwrap();
    net.within(4 * SECOND, |net| !is_raised(net));
}

/// P1226.
#[test]
fn a_batch_over_the_quota_waits_for_no_reply_that_left_room() {
    let (small, large) = (to_slave(0, A, 1), to_slave(0, A, 11));
    let at_km = |node: usize| [if node == A.index() { 2000.0 } else { 0.0 }, 0.0];
    let mut net = Net::cold_at(THREE_PATHS, Limits { quota_keys: 10, ..Limits::default() }, at_km);
    net.wait(20 * SECOND);
    net.within(10 * SECOND, |net| net.try_rekey(&small).is_ok());
    for after in (0..20).map(|ms| ms * MILLISECOND) {
        let first = net.begin_asking(&small);
        net.wait(after);
        let began = net.now();
        assert_eq!(refusal(&net.ask(&large)), Some(Refusal::Quota));
        assert!(net.now() - began < MILLISECOND, "it took {} µs, after {after}", net.now() - began);
        let keys = net.finish_asking(&small, first).unwrap().unwrap();
        net.collect(&small, &keys).unwrap();
        net.wait(SECOND);
    }
}

#[test]
fn a_key_stops_counting_the_moment_that_its_slave_has_it() {
    for (node, delivery) in [(B, Delivery::Whole), (B, Delivery::Unconfirmed), (A, Delivery::Unconfirmed)] {
        let (mut net, pair) = (with_quota(10), to_slave(0, node, 10));
        for _ in 0..20 {
            let keys = net.ask(&pair).unwrap();
            net.collect_with(&pair, &keys, delivery).unwrap().unwrap();
        }
    }
}

#[test]
fn a_master_with_many_dead_slaves_hoards_little_more_and_keeps_its_live_ones() {
    let mut net = with_quota(1000);
    let mut hoard = |number| {
        // For link key: the pads of such short keys are five times as long.
        net.wait(10 * SECOND);
        let batches = Vec::from_iter(std::iter::from_fn(|| net.ask(&to_slave(number, A, 100)).ok()));
        assert!(
            batches.last().is_some_and(|keys| net.wrap_of(keys).is_some()),
            "wrapped keys must count too"
        );
        batches.len()
    };
    assert_eq!(Vec::from_iter((0..12).map(&mut hoard)), [10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 2, 2]);
    for _ in 0..10 {
        net.rekey(&to_slave(12, A, 128));
    }
}

#[test]
fn a_small_quota_is_still_counted_from_the_last_key_collected_once_the_master_is_at_its_bound() {
    let mut net = with_quota(4);
    (1..=10).for_each(|number| _ = net.ask(&to_slave(number, B, 4)).unwrap());
    let one = to_slave(0, B, 1);
    for _ in 0..20 {
        net.ask(&one).unwrap();
        net.rekey(&one);
    }
    net.ask(&to_slave(0, B, 4)).unwrap();
    assert_eq!(refusal(&net.ask(&one)), Some(Refusal::Quota));
}

#[test]
fn a_repeat_does_not_keep_a_key_counted_where_no_recount_can_be_had() {
    let (mut net, pair) = (with_quota(10), to_slave(0, B, 10));
    let keys = net.ask(&pair).unwrap();
    for _ in 0..2 {
        net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().unwrap();
        net.wait(2 * SECOND);
    }
    net.begin(Fault::Pause(B));
    assert_ne!(refusal(&net.ask(&pair)), Some(Refusal::Quota));
}

#[test]
fn a_key_that_its_slave_has_had_is_not_counted_again_after_a_restart() {
    for restarted in [&[A][..], &[A, B]] {
        let (mut net, plain) = (with_quota(10), to_slave(0, B, 10));
        net.rekey(&plain.clone().with(|request| request.retry = Some([1; 16])));
        net.wait(SECOND);
        net.restart(restarted, DiskFate::Kept);
        net.within(5 * SECOND, |net| {
            let reply = net.try_ask(&plain);
            assert_ne!(reply.as_ref().and_then(refusal), Some(Refusal::Quota));
            reply.is_some_and(|reply| reply.is_ok())
        });
    }
}

#[test]
fn abandoned_keys_leave_the_quota_once_a_later_one_is_collected_and_are_never_evicted() {
    for node in [A, B] {
        let (mut net, one) = (with_quota(10), to_slave(0, node, 1));
        let mut abandoned = Vec::new();
        while let Ok(keys) = net.ask(&to_slave(0, node, 9)) {
            abandoned.push(keys);
            net.rekey(&one);
        }
        abandoned.push(net.ask(&to_slave(0, node, 4)).unwrap());
        // Past ten quotas, 256 keys for each pair are all the memory that a master may take.
        let held: usize = abandoned.iter().map(|issued| issued.keys.len()).sum();
        assert_eq!((held, refusal(&net.ask(&one))), (256, Some(Refusal::Quota)));
        net.rekey(&to_slave(1, node, 10));
        abandoned.iter().for_each(|keys| assert!(net.collect(&one, keys).is_ok()));
        net.rekey(&one);
    }
}

#[test]
fn keys_whose_reply_was_never_written_are_erased_unless_a_retry_may_want_them() {
    for (node, retry) in [(A, None), (B, None), (B, Some([1; 16]))] {
        let (mut net, pair) = (with_quota(10), to_slave(0, node, 10));
        let lost = pair.clone().with(|request| request.retry = retry);
        assert!(net.call(A, Request::Issue(lost.request), Delivery::Broken).is_none());
        net.wait(MILLISECOND);
        assert_eq!(net.status(A).uncollected_keys, if retry.is_some() { 10 } else { 0 });
        net.rekey(&pair);
    }
}

#[test]
fn a_call_that_has_waited_at_its_machine_gets_only_the_rest_of_its_time() {
    let mut net = with_quota(10);
    let late = to_slave(0, B, 10).with(|request| request.waited = 180 * MILLISECOND);
    let slow = net.begin(Fault::SlowDisk { node: B, sync_time: 50 * MILLISECOND });
    assert_eq!(refusal(&net.ask(&late)), Some(Refusal::CatchingUp));
    net.end(slow);
    net.wait(SECOND);
    assert_eq!(net.status(A).counters.keys_issued, 0);
}

/// The standby passes a call on and stops. The node issues the keys, and no master ever sees them.
#[test]
fn calls_through_a_standby_that_stalls_do_not_lock_their_pair_out() {
    for (stall, is_told) in [(Fault::Pause(A), true), (Fault::Cut(A, Cut::Everyone), false)] {
        let (mut net, pair) = (with_quota(10), to_slave(0, B, 10));
        net.world().add_standby(A);
        let (second, mut lost) = (MachineId { node: A, side: Side::Second }, 0);
        // The stall comes later each time, until the reply, which waits for a sync, has left before it.
        for after in (0..DEADLINE).step_by(50) {
            net.wait(3 * SECOND);
            net.rekey(&pair);
            let id = net.world().call_machine(second, Request::Issue(pair.request.clone()), Delivery::Whole);
            net.wait(after);
            let stall = net.begin(stall.clone().at(Which::Side(Side::Second)));
            net.wait(SECOND);
            net.end(stall);
            match net.finish_asking(&pair, id).unwrap() {
                Ok(keys) => {
                    assert!(net.collect(&pair, &keys).is_ok());
                    break;
                }
                Err(_) => lost += 1,
            }
        }
        // Keys are erased only on the standby's word that nobody had them.
        net.wait(3 * SECOND);
        assert!(lost > 0 && (net.status(A).uncollected_keys == 0) == is_told);
    }
}

#[test]
fn a_crash_that_undoes_collections_does_not_leave_the_pair_refused() {
    let mut net = with_quota(8);
    let pair = Pair::a_to_b().with(|request| request.count = 8);
    net.rekey(&pair);
    net.restart(&[B], DiskFate::Kept);
    net.wait(5 * SECOND);
    net.rekey(&pair);
}

#[test]
fn a_pair_is_not_said_to_be_at_its_quota_while_its_slaves_node_is_silent() {
    let mut net = with_quota(8);
    let pair = Pair::a_to_b().with(|request| request.count = 8);
    net.rekey(&pair);
    net.begin(Fault::Pause(B));
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::PeerUnreachable));
    assert!(net.status(A).full_quotas.is_empty());
}

#[test]
fn a_reply_that_is_still_under_way_counts_as_collected_and_does_not_block_its_retry() {
    for slave_node in [A, B] {
        let (mut net, pair) = (with_quota(1), Pair::new(0, A, slave_node));
        let keys = net.ask(&pair).unwrap();
        assert!(net.collect_with(&pair, &keys, Delivery::Stalled).is_none());
        net.ask(&pair).unwrap();
        assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
    }
}

#[test]
fn an_order_that_waits_for_a_recount_is_charged_once_against_its_cap() {
    for (has_standby, collect_after) in (0..16).map(|nth| (nth % 2 == 0, nth / 2 * MILLISECOND)) {
        let mut net = with_quota(2);
        if has_standby {
            net.world().add_standby(A);
            net.wait(3 * SECOND);
        }
        let pair = Pair::a_to_b().with(|request| request.max_bits_per_s = 600.try_into().ok());
        let earlier = net.ask(&pair).unwrap();
        // Both wait for keys of a new size. The first takes the pair's last room, until the earlier key is collected.
        let pair_now = pair.clone().with(|request| request.key_bytes = 33);
        let calls = [(); 2].map(|()| net.begin_asking(&pair_now));
        net.wait(collect_after);
        net.collect(&pair, &earlier).unwrap();
        for call in calls {
            let refused = refusal(&net.finish_asking(&pair_now, call).unwrap());
            assert_ne!(refused, Some(Refusal::RateLimit), "{has_standby} {collect_after}");
        }
    }
}

/// S54. The slow syncs are far enough apart for calls to take keys, until those are past the master's bound.
#[test]
fn keys_that_a_slow_disk_kept_from_their_master_fill_no_quota() {
    let disks = [None, Some(DiskFate::Kept), Some(DiskFate::Empty)];
    for (attempts, restart) in [1, 2].into_iter().flat_map(|attempts| disks.map(|disk| (attempts, disk))) {
        let (mut net, pair) = (with_quota(16), to_slave(0, B, 16));
        let call = |number| pair.clone().with(|request| request.retry = Some([number; 16]));
        for number in (0..20).flat_map(|number| vec![number; attempts]) {
            net.wait(2 * SECOND);
            net.rekey(&pair);
            let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 220 * MILLISECOND });
            assert!(refusal(&net.ask(&call(number))).is_some());
            net.end(slow);
        }
        net.wait(SECOND / 2);
        assert!(net.status(A).uncollected_keys > 256);
        // A retry takes no more keys, and so slows nothing.
        assert_eq!(refusal(&net.ask(&call(20))), (attempts == 1).then_some(Refusal::Overloaded));
        net.wait(SECOND);
        if let Some(disk) = restart {
            net.restart(&[A], disk);
            net.wait(3 * SECOND);
            net.within(30 * SECOND, |net| {
                net.status(B).alarms.iter().all(|it| it.kind != AlarmKind::OneCopy)
            });
            assert!(net.status(A).uncollected_keys > 256);
        }
        net.rekey(&call(20));
        net.rekey(&pair);
    }
}

/// A slow disk has a call refused, and then its retry.
fn refused_twice() -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), to_slave(0, B, 8));
    net.rekey_for(2 * SECOND, &pair);
    let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 220 * MILLISECOND });
    let call = pair.with(|request| request.retry = Some([1; 16]));
    for _ in 0..2 {
        assert!(refusal(&net.ask(&call)).is_some());
        net.wait(SECOND);
    }
    net.end(slow);
    net.wait(SECOND);
    (net, call)
}

#[test]
fn keys_that_a_third_attempt_has_had_outlive_a_restart() {
    for nth in 0..3 {
        let (mut net, call) = refused_twice();
        let disk = [DiskFate::Kept, net.back_up(), DiskFate::Empty][nth];
        let keys = net.ask(&call).unwrap();
        net.restart(&[A], disk);
        net.wait(30 * SECOND);
        net.collect(&call, &keys).unwrap();
    }
}

#[test]
fn keys_that_a_refused_calls_retry_has_had_outlive_an_old_disk() {
    let (mut net, pair) = (Net::warm(), to_slave(0, B, 8));
    net.rekey_for(2 * SECOND, &pair);
    let old = net.back_up();
    let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 220 * MILLISECOND });
    let call = pair.with(|request| request.retry = Some([1; 16]));
    assert_eq!(refusal(&net.ask(&call)), Some(Refusal::Overloaded));
    net.end(slow);
    net.wait(3 * SECOND);
    let keys = net.ask(&call).unwrap();
    net.restart(&[A], old);
    net.wait(30 * SECOND);
    net.collect(&call, &keys).unwrap();
}

#[test]
fn one_large_call_leaves_no_alarm_on_a_pair_that_keeps_up() {
    let is_raised = |net: &Net| net.status(A).alarms.iter().any(|alarm| alarm.kind == AlarmKind::Quota);
    for count in [10, 11] {
        let (mut net, pair) = (with_quota(10), to_slave(0, B, 1));
        let mut waiting = net.ask(&pair).unwrap();
        assert_eq!(refusal(&net.ask(&to_slave(0, B, count))), Some(Refusal::Quota));
        assert_eq!(is_raised(&net), count == 10, "only a call that could fit is held up by the slave");
        for _ in 0..3 {
            let earlier = std::mem::replace(&mut waiting, net.ask(&pair).unwrap());
            net.collect(&pair, &earlier).unwrap();
            net.wait(SECOND);
        }
        assert!(!is_raised(&net) && net.status(A).full_quotas.is_empty());
    }
}

/// S1005.
#[test]
fn a_pair_is_counted_afresh_once_either_application_has_been_away() {
    for (name, home) in [("master", A), ("slave-0", B)] {
        let (mut net, mut mover, pair) = (with_quota(16), Default::default(), to_slave(0, B, 16));
        net.ask(&pair).unwrap();
        crate::moves::relocate(&mut net, &mut mover, name, home, R1);
        crate::moves::relocate(&mut net, &mut mover, name, R1, home);
        net.within(2 * SECOND, |net| net.ask(&pair).is_ok());
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Quota));
    }
}

/// Each pair asks once a second, and none collects. Returns how many keys each got.
fn hoard_for(net: &mut Net, seconds: u32, pairs: &[Pair]) -> Vec<u32> {
    let mut counts = vec![0; pairs.len()];
    for _ in 0..seconds {
        for (pair, count) in pairs.iter().zip(&mut counts) {
            *count += net.ask(pair).map_or(0, |_| pair.request.count);
        }
        net.wait(SECOND);
    }
    counts
}

/// S2568.
#[test]
fn a_full_quota_lets_a_batch_through_every_ten_seconds_and_its_collection_ends_the_refusals() {
    for node in [A, B] {
        let (mut net, pair) = (with_quota(6), to_slave(0, node, 3));
        assert_eq!(hoard_for(&mut net, 40, std::slice::from_ref(&pair)), [6 + 3 * 3]);
        net.wait(10 * SECOND);
        assert_eq!(refusal(&net.ask(&to_slave(0, node, 7))), Some(Refusal::Quota));
        let calls = [(); 2].map(|()| net.begin_asking(&pair));
        let [first, second] = calls.map(|call| net.finish_asking(&pair, call).unwrap());
        assert_eq!(refusal(&second), Some(Refusal::Quota));
        net.collect(&pair, &first.unwrap()).unwrap();
        (0..10).for_each(|_| _ = net.rekey(&pair));
    }
}

/// S3091.
#[test]
fn an_overdraft_covers_every_part_of_a_peers_call_and_no_part_opens_one() {
    let (mut net, pair) = (with_quota(6), to_slave(0, B, 3));
    let part = pair.clone().with(|it| it.is_continued = true);
    (0..2).for_each(|_| _ = net.ask(&pair).unwrap());
    assert_eq!(refusal(&net.ask(&part)), Some(Refusal::Quota));
    net.wait(11 * SECOND);
    net.ask(&pair).unwrap();
    (0..7).for_each(|_| _ = net.ask(&part).unwrap());
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Quota));
    net.wait(3 * SECOND);
    assert_eq!(refusal(&net.ask(&part)), Some(Refusal::Quota));
}

/// S2595.
#[test]
fn keys_that_fill_a_masters_bound_stop_no_pair_once_a_later_one_is_collected() {
    for restart in [None, Some(DiskFate::Kept)] {
        let mut net = with_quota(300);
        let pairs = Vec::from_iter((0..10).map(|number| to_slave(number, B, 100)));
        for (number, pair) in (0..).zip(pairs.iter().cycle().take(30)) {
            net.ask(&pair.clone().with(|request| request.retry = Some([number; 16]))).unwrap();
            net.wait(SECOND);
        }
        if let Some(disk) = restart {
            net.restart(&[A], disk);
            net.wait(5 * SECOND);
        }
        for pair in &pairs {
            assert_eq!(refusal(&net.ask(pair)), Some(Refusal::Quota));
        }
        net.wait(10 * SECOND);
        for pair in pairs.iter().flat_map(|pair| [pair; 4]) {
            net.rekey(pair);
            net.wait(SECOND / 2);
        }
    }
}

/// A pair's limit is four quotas, and a master's twenty. Neither ever stops a pair.
#[test]
fn slaves_that_never_collect_cost_a_bounded_number_of_keys() {
    const LIFETIME_S: u32 = 1000;
    for (slaves, most) in [(1, 4 * 1024), (12, 20 * 1024)] {
        let limits = Limits { quota_keys: 1024, key_lifetime_s: LIFETIME_S.into(), ..Limits::default() };
        let mut net = Net::warm_with(THREE_PATHS, limits);
        let pairs = Vec::from_iter((0..slaves).map(|number| to_slave(number, B, 128)));
        let halves = [(); 2].map(|()| hoard_for(&mut net, LIFETIME_S / 2, &pairs));
        assert!(halves.concat().iter().sum::<u32>() <= most + 128 * slaves, "{halves:?}");
        assert!(!halves[1].contains(&0), "{halves:?}");
    }
}

/// S2594. Some calls are retried, and refused again.
#[test]
fn keys_of_a_refused_export_fill_no_quota() {
    for (attempts, restart) in [(1, None), (2, None), (2, Some(DiskFate::Kept))] {
        let (mut net, pair) = (with_quota(16), to_slave(0, B, 16));
        for number in (0..16).flat_map(|number| vec![number; attempts]) {
            let keys = net.ask(&pair.clone().with(|request| request.retry = Some([number; 16]))).unwrap();
            net.world().report_export(A, &keys, Export::Refused);
            net.wait(SECOND);
        }
        if let Some(disk) = restart {
            net.restart(&[A], disk);
            net.wait(5 * SECOND);
        }
        net.rekey(&pair);
    }
}
