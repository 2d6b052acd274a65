//! A call has one deadline from its arrival, and what it waits for gives its refusal and its metrics.

use keybraid_core::{CollectRequest, MILLISECOND, Refusal, Revocations, SECOND, WaitTotals, WaitingFor};
use keybraid_model::{Conditions, Place};
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Request};

use crate::net::*;

const QUEUED: u64 = 140 * MILLISECOND;

fn waits(net: &Net, what: WaitingFor) -> WaitTotals {
    net.status(A).counters.waits.get(&what).copied().unwrap_or_default()
}

fn warm() -> (Net, Pair) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    net.wait(SECOND);
    (net, pair)
}

#[test]
fn time_in_the_queue_counts_against_the_deadline() {
    let (mut net, pair) = warm();
    let late = pair.with(|request| request.queued = QUEUED);
    let keys = net.ask(&late).unwrap();
    [A, B].into_iter().for_each(|node| _ = net.begin(Fault::HungDisk(node)));

    let began = net.now();
    assert_eq!(refusal(&net.ask(&late)), Some(Refusal::Overloaded));
    assert!(net.now() - began + QUEUED <= DEADLINE);

    let (began, Request::Collect(request)) = (net.now(), late.collection(&keys)) else { unreachable!() };
    let request = Request::Collect(CollectRequest { queued: QUEUED, ..request });
    assert_eq!(refusal(&net.call(B, request, Delivery::Whole).unwrap()), Some(Refusal::Overloaded));
    assert!(net.now() - began + QUEUED <= DEADLINE);
}

#[test]
fn after_too_long_a_queue_a_master_takes_no_key_and_a_slave_still_gets_its_own() {
    let (mut net, pair) = warm();
    let keys = net.ask(&pair).unwrap();
    let issued = net.status(A).counters.keys_issued;
    let late = pair.with(|request| request.queued = DEADLINE);
    assert_eq!(refusal(&net.ask(&late)), Some(Refusal::Overloaded));
    assert_eq!((net.status(A).counters.keys_issued, waits(&net, WaitingFor::Processor).overdue), (issued, 1));

    let Request::Collect(request) = late.collection(&keys) else { unreachable!() };
    let request = Request::Collect(CollectRequest { queued: DEADLINE, ..request });
    assert_eq!(net.call(B, request, Delivery::Whole).unwrap().unwrap().keys, keys.keys);
}

#[test]
fn a_wait_is_counted_for_as_long_as_it_lasts() {
    let (mut net, pair) = warm();
    let sync_time = 30 * MILLISECOND;
    net.begin(Fault::SlowDisk { node: A, sync_time });
    let before = waits(&net, WaitingFor::Commit);
    net.ask(&pair).unwrap();
    let after = waits(&net, WaitingFor::Commit);
    assert_eq!((after.count - before.count, after.overdue), (1, 0));
    assert!((sync_time..2 * sync_time).contains(&(after.micros - before.micros)), "{before:?} {after:?}");
}

#[test]
fn a_refusal_names_the_wait_that_ran_out() {
    let (mut net, pair) = warm();
    net.begin(Fault::Cut(B, Cut::Everyone));
    // It is more than is bound ahead.
    assert_eq!(refusal(&net.ask(&pair.with(|it| it.count = 128))), Some(Refusal::PeerUnreachable));
    assert_eq!(waits(&net, WaitingFor::Peer).overdue, 1);
}

/// The slave's node must hear the master's before it denies a key that it has never had.
#[test]
fn a_call_goes_on_as_soon_as_the_other_node_has_answered() {
    let (mut net, pair) = warm();
    let keys = net.ask(&pair).unwrap();
    net.collect(&pair, &keys).unwrap();
    net.wait(5 * SECOND);
    net.restart(&[B], DiskFate::Kept);
    net.wait(5 * SECOND);
    let began = net.now();
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), keybraid_core::Denied::NotFound);
    assert_eq!(net.status(B).counters.waits[&WaitingFor::Recovery].count, 1);
    assert!(net.now() - began < 2 * MILLISECOND);
}

/// `A` has issued some 40,000 keys under tokens.
fn with_backlog() -> Net {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 400.0))));
    net.world().reconfigure(A, |config| config.limits.quota_keys = 50_000);
    net.wait(10 * SECOND);
    for call in 0..320_u128 {
        let pair =
            Pair::a_to_b().with(|it| (it.count, it.key_bytes, it.retry) = (128, 4, Some(call.to_be_bytes())));
        net.ask(&pair).unwrap();
    }
    net
}

/// Restarts `A`, whose recorder is slow to answer, and calls it all the while.
fn every_call_is_answered_in_time_after_a_restart(
    mut net: Net,
    disk: DiskFate,
    while_down: impl FnOnce(&mut Net),
) {
    const GAP: u64 = 2 * MILLISECOND;
    let (recorder, pair) = (net.recorder(A).unwrap(), Pair::new(1, A, B));
    let (pause, kill) = (net.begin(Fault::Pause(recorder)), net.kill(A, disk));
    while_down(&mut net);
    net.end(kill);
    let mut calls = std::collections::VecDeque::new();
    for step in 0..750 {
        if step == 250 {
            net.end(pause);
        }
        calls.push_back((net.now(), net.begin_asking(&pair)));
        net.wait(GAP);
        while let Some((_, call)) = calls.pop_front_if(|(at, _)| net.now() >= *at + DEADLINE) {
            assert!(net.answers.contains_key(&call), "a call is overdue at step {step}");
            net.finish_asking(&pair, call);
        }
    }
    net.within(20 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

#[test]
fn a_backlog_that_comes_back_from_the_recorder_holds_up_no_call() {
    every_call_is_answered_in_time_after_a_restart(with_backlog(), DiskFate::Empty, |_| {});
}

#[test]
fn a_backlog_that_ends_at_a_restart_holds_up_no_call() {
    let revoked =
        Revocations { counts: [("master-0".into(), 1)].into_iter().collect(), ..Default::default() };
    every_call_is_answered_in_time_after_a_restart(with_backlog(), DiskFate::Kept, |net| {
        net.world().reconfigure(A, |config| config.revocations = revoked.clone().into());
    });
}

#[test]
fn a_backlog_comes_back_from_a_far_recorder_within_half_a_minute() {
    let is_served = |round_trip_ms: f64| {
        let (mut net, pair) = (with_backlog(), Pair::new(1, A, B));
        net.begin(Fault::Line(
            Conditions { round_trip_ms, ..Conditions::default() }.at(Place::Sites(vec![A])),
        ));
        net.restart(&[A], DiskFate::Empty);
        let limit = net.now() + 30 * SECOND;
        while net.now() < limit && net.ask(&pair).is_err() {
            net.wait(DEADLINE);
        }
        net.now() < limit
    };
    assert!(is_served(2.0));
    assert!(is_served(150.0), "it still refuses every call");
}

/// P560.
#[test]
fn a_backlog_that_comes_back_to_a_slow_disk_holds_up_no_call() {
    let mut net = with_backlog();
    net.begin(Fault::SlowDisk { node: A, sync_time: 60 * MILLISECOND });
    every_call_is_answered_in_time_after_a_restart(net, DiskFate::Empty, |_| {});
}
