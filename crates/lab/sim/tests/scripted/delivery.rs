//! What applications are promised about each key.

mod absence;
mod ages;
mod blind;
mod carried;
mod closes;
mod dropped;
mod evidence;
mod forgotten;
mod lifetimes;
mod minute;
mod moved;
mod quota;
mod rate;
mod released;
mod repeats;
mod resending;
mod retried;
mod revocation;
mod sizes;
mod visits;

use keybraid_core::{CollectRequest, Denied, Limits, MILLISECOND, Refusal, SECOND};
use keybraid_sim::world::{Crash, Delivery, DiskFate, Fault, Request};

use crate::net::*;

#[test]
fn both_ends_get_the_same_key_at_every_size_and_in_batches() {
    let mut net = Net::warm();
    for (number, slave_node) in [(0, B), (1, R1), (2, A)] {
        for (count, key_bytes) in [(1, 2), (1, 32), (1, 33), (1, 1024), (128, 2), (128, 32), (4, 1024)] {
            let pair = Pair::new(number, A, slave_node)
                .with(|request| (request.count, request.key_bytes) = (count, key_bytes));
            assert!(!net.rekey(&pair).single_path);
        }
    }
}

#[test]
fn the_first_rekey_after_a_cold_start_is_served_or_promptly_refused() {
    // The links' first blocks hold one small key, and not a large one.
    Net::cold(THREE_PATHS, Limits::default()).rekey(&Pair::a_to_b());
    let (mut net, pair) = (Net::cold(THREE_PATHS, Limits::default()), Pair::a_to_b());
    assert!(refusal(&net.ask(&pair.clone().with(|it| it.key_bytes = 1024))).is_some());
    net.within(2 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

#[test]
fn a_key_is_handed_over_once() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.rekey(&pair);
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);

    net.wait(5 * SECOND);
    for disk in [DiskFate::Kept, DiskFate::Empty] {
        net.restart(&[B], disk);
        net.wait(3 * SECOND);
        assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
    }
}

#[test]
fn a_key_goes_only_to_its_own_pair() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    let other_slave = pair.clone().with(|request| request.slave = "stranger".into());
    let other_master = pair.clone().with(|request| request.master = "stranger".into());
    for stranger in [other_slave, other_master] {
        assert_eq!(net.collect(&stranger, &keys).unwrap_err(), Denied::WrongPair);
    }
    assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
}

#[test]
fn a_batch_is_collected_whole_or_not_at_all() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let (spent, fresh) = (net.rekey(&pair), net.ask(&pair).unwrap());
    let mut both = fresh.clone();
    both.keys.extend(spent.keys);
    assert_eq!(net.collect(&pair, &both).unwrap_err(), Denied::NotFound);
    assert!(net.collect(&pair, &fresh).is_ok());
}

#[test]
fn a_slave_whose_connection_broke_gets_the_key_again_marked() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    assert!(net.collect_with(&pair, &keys, Delivery::Broken).is_none());
    assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn a_delivery_that_a_crash_left_in_doubt_is_marked() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.rekey(&pair);
    net.restart(&[B], DiskFate::Kept);
    assert!(net.collect_within(SECOND, &pair, &keys).possible_repeat);
}

#[test]
fn an_idempotency_key_makes_retries_exact_until_the_slave_has_moved_on() {
    let mut net = Net::warm();
    let pair = Pair::a_to_b().with(|request| (request.count, request.retry) = (3, Some([1; 16])));
    assert!(net.call(A, Request::Issue(pair.request.clone()), Delivery::Unread).is_none());
    let keys = net.ask(&pair).unwrap();
    assert_eq!(net.status(A).counters.keys_issued, 3);
    net.wait(20 * SECOND);
    assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);

    assert!(net.collect_with(&pair, &keys, Delivery::Unread).is_none());
    for _ in 0..2 {
        net.wait(20 * SECOND);
        assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
        assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
    }

    net.rekey_for(62 * SECOND, &Pair::a_to_b());
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
}

/// Found by the independent audit: the master had a key that its slave could never get.
#[test]
fn a_retry_gets_its_key_although_the_slaves_node_has_crashed_since_the_reply() {
    for wait in [0, 300, MILLISECOND, 20 * MILLISECOND, SECOND, 2500 * MILLISECOND] {
        let mut net = Net::warm();
        let pair = Pair::a_to_b().with(|request| request.retry = Some([1; 16]));
        let keys = net.ask(&pair).unwrap();
        assert!(net.collect_with(&pair, &keys, Delivery::Unread).is_none());
        net.wait(wait);
        net.restart(&[B], DiskFate::Kept);
        net.wait(2 * SECOND);
        assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
        net.rekey_for(65 * SECOND, &Pair::a_to_b());
        assert!(!net.disk_holds(B, keys.keys[0].1.expose()));
    }
}

#[test]
fn an_uncollected_key_expires() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 60, ..Limits::default() });
    let pair = Pair::a_to_b();
    net.rekey_for(5 * SECOND, &pair);
    let (prompt, tardy) = (net.ask(&pair).unwrap(), net.ask(&pair).unwrap());
    net.wait(60 * SECOND - 100 * MILLISECOND);
    assert!(net.collect(&pair, &prompt).is_ok());

    net.wait(5 * SECOND);
    assert_eq!(net.collect(&pair, &tardy).unwrap_err(), Denied::NotFound);
    assert!([A, B].iter().all(|node| !net.disk_holds(*node, tardy.keys[0].1.expose())));
}

#[test]
fn a_quota_stops_one_application_and_no_other() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 10, ..Limits::default() });
    let hoarder = Pair::a_to_b().with(|request| request.count = 5);
    let keys = net.ask(&hoarder).unwrap();
    net.ask(&hoarder).unwrap();
    assert_eq!(refusal(&net.ask(&hoarder)), Some(Refusal::Quota));
    net.rekey(&Pair::new(1, A, B));

    net.collect(&hoarder, &keys).unwrap();
    net.within(3 * SECOND, |net| net.ask(&hoarder).is_ok());
}

/// Found by the fault search: nobody can collect such keys, and they filled the quota for an hour.
#[test]
fn a_request_refused_for_a_slow_disk_costs_no_quota() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 10, ..Limits::default() });
    let pair = Pair::new(0, A, A).with(|request| request.count = 10);
    let slow = net.begin(Fault::SlowDisk { node: A, sync_time: 400 * MILLISECOND });
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Overloaded));
    net.end(slow);
    net.wait(SECOND);
    net.rekey(&pair);
}

#[test]
fn a_slave_that_guesses_at_ids_is_held_back_and_its_other_pairs_are_not() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let others = net.ask(&Pair::new(1, A, B)).unwrap();
    let (ids, slave) = (vec![others.keys[0].0], pair.request.slave.clone());
    let guess = CollectRequest { master: "accomplice".into(), slave, ids, retry: None, ..Default::default() };
    let started = net.now();
    let tries = (0..3000).map(|_| net.call(B, Request::Collect(guess.clone()), Delivery::Whole));
    let answered = tries.filter(|reply| matches!(reply, Some(Err(Denied::WrongPair)))).count() as u64;
    assert!((1000..=1001 + 10 * (net.now() - started).div_ceil(SECOND)).contains(&answered), "{answered}");
    net.rekey(&pair);
    net.collect(&Pair::new(1, A, B), &others).unwrap();
}

#[test]
fn no_key_would_be_issued_once_its_slaves_node_has_died_in_silence() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(5 * SECOND, &pair);
    net.begin(Fault::Kill(B, Crash { silent: true, ..Crash::default() }));
    net.wait(SECOND / 2);
    let is_issued = net.ask(&pair).is_ok();
    net.wait(3 * SECOND);
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::PeerUnreachable));
    keybraid_bugs::open_bug("P2447", "cannot collect", || {
        assert!(!is_issued, "the master has a key that her slave cannot collect")
    });
}
