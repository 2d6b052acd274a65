//! A call has one deadline from its arrival, and what it waits for gives its refusal and its metrics.

use keybraid_core::{CollectRequest, MILLISECOND, Refusal, SECOND, WaitTotals, WaitingFor};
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
