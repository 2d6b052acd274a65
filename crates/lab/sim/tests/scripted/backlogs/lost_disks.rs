//! A site on an empty disk serves while it fetches a backlog's deeds, and no retry gets a second key (S3701).

use keybraid_core::{MILLISECOND, SECOND, Served};
use keybraid_model::{Conditions, Place};
use keybraid_sim::world::{DiskFate, Fault};

use super::{rich, with_token};
use crate::net::*;
use crate::recovery::estates::{is_retried, set_protocol};

fn call(token: u128) -> Pair {
    with_token(&Pair::a_to_b(), token).with(|it| (it.count, it.key_bytes) = (128, 16))
}

/// Returns once `A` serves a new token again, with the keys of its first call and its last.
fn after_a_lost_disk(calls: u128, mbit_s: f64) -> (Net, [(Pair, Served); 2]) {
    let mut net = rich();
    net.world().reconfigure(A, |config| config.limits.quota_keys = 1 << 20);
    let mut calls = (1..=calls).map(|token| {
        net.wait(25 * MILLISECOND);
        net.sent.clear();
        (call(token), net.ask(&call(token)).unwrap())
    });
    let samples = [calls.next().unwrap(), calls.reduce(|_, later| later).unwrap()];
    net.wait(3 * SECOND);
    let conditions = Conditions { round_trip_ms: 1.0, mbit_s: Some(mbit_s), ..Conditions::default() };
    net.begin(Fault::Line(conditions.at(Place::Sites(vec![A]))));
    net.restart(&[A], DiskFate::Empty);
    let (began, new) = (net.now(), with_token(&Pair::new(1, A, B), 0));
    net.within(10 * SECOND, |net| net.try_ask(&new).is_some_and(|reply| reply.is_ok()));
    println!("a new token was served after {} ms", (net.now() - began) / MILLISECOND);
    assert!(net.status(A).machine.awaits_admission, "the backlog was too small to show anything");
    (net, samples)
}

#[track_caller]
fn retry_all(net: &mut Net, samples: &[(Pair, Served)]) {
    for (call, keys) in samples.iter().rev() {
        let limit = net.now() + 300 * SECOND;
        while !is_retried(net, call, keys) {
            assert!(net.now() < limit, "the retry was never served");
            net.wait(200 * MILLISECOND);
            net.sent.clear();
        }
    }
}

#[test]
fn other_pairs_are_served_meanwhile_and_retries_get_their_keys() {
    let (mut net, samples) = after_a_lost_disk(1000, 10.0);
    let bystanders = [Pair::new(1, A, B), Pair::new(2, A, A), Pair::new(3, B, A)];
    let (began, mut calls, mut refused) = (net.now(), 0, 0);
    while net.status(A).machine.awaits_admission {
        for pair in &bystanders {
            calls += 1;
            if let Err(why) = net.try_rekey(&with_token(pair, calls << 16)) {
                println!(
                    "{} was {why:?} after {} ms",
                    pair.request.master,
                    (net.now() - began) / MILLISECOND
                );
                refused += u32::from(net.now() > began + 3 * SECOND);
            }
        }
        is_retried(&mut net, &samples[1].0, &samples[1].1);
        net.wait(200 * MILLISECOND);
        net.sent.clear();
        assert!(net.now() < began + 200 * SECOND);
    }
    println!("the fetch took {} ms more", (net.now() - began) / MILLISECOND);
    assert_eq!(refused, 0, "of {calls} calls");
    retry_all(&mut net, &samples);
}

#[test]
fn no_token_is_forgotten_by_a_second_fault_during_the_fetch_or_after_it() {
    for (wait_s, is_recorder, disk) in [
        (3, false, DiskFate::Kept),
        (3, false, DiskFate::Empty),
        (3, true, DiskFate::Kept),
        (120, false, DiskFate::Empty),
    ] {
        let (mut net, samples) = after_a_lost_disk(300, 2.0);
        let new = with_token(&Pair::new(1, A, B), 0);
        let keys = net.ask(&new).unwrap();
        net.wait(wait_s * SECOND);
        let node = if is_recorder { net.recorder(A).unwrap() } else { A };
        net.restart(&[node], disk);
        net.wait(SECOND);
        retry_all(&mut net, &[&[(new, keys)], &samples[..]].concat());
    }
}

#[test]
fn a_backlog_within_a_site_would_not_hold_up_its_other_pairs() {
    let mut net = rich();
    net.world().reconfigure(A, |config| config.limits.quota_keys = 1 << 20);
    for _ in 0..200 {
        net.wait(25 * MILLISECOND);
        net.ask(&Pair::new(0, A, A).with(|it| it.count = 128)).unwrap();
    }
    net.wait(3 * SECOND);
    let conditions = Conditions { mbit_s: Some(2.0), ..Conditions::default() };
    net.begin(Fault::Line(conditions.at(Place::Sites(vec![A]))));
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    let waits = net.status(A).machine.awaits_admission && net.ask(&Pair::new(1, A, B)).is_err();
    keybraid_bugs::open_bug("S3760", "serves nobody", || assert!(!waits, "it serves nobody after 10 s"));
}

/// W3880. Release 0.5.0 may yet run on this disk or a copy of it, and would take that for one with every deed.
#[test]
fn before_finalise_a_site_serves_only_once_it_has_every_deed() {
    let mut net = rich();
    set_protocol(&mut net, keybraid_core::wire::AFTER_0_5 - 1);
    net.world().reconfigure(A, |config| config.limits.quota_keys = 1 << 20);
    for token in 1..=100 {
        net.wait(25 * MILLISECOND);
        net.ask(&call(token)).unwrap();
    }
    net.wait(3 * SECOND);
    net.begin(Fault::Line(
        Conditions { mbit_s: Some(2.0), ..Conditions::default() }.at(Place::Sites(vec![A])),
    ));
    net.restart(&[A], DiskFate::Empty);
    net.within(60 * SECOND, |net| net.try_ask(&Pair::new(1, A, B)).is_some_and(|reply| reply.is_ok()));
    assert!(!net.status(A).machine.awaits_admission, "it serves from a disk that lacks deeds");
}

/// P3592. The world fails a machine that answers late. Some call's time is up in every long turn, and each line puts the
/// turn that stores the deeds at another moment.
#[test]
fn a_site_with_a_standby_refuses_in_time_although_it_stores_a_backlogs_deeds_in_one_turn() {
    let mut net = rich();
    net.world().add_standby(A);
    net.world().reconfigure(A, |config| config.limits.quota_keys = 1 << 20);
    net.wait(2 * SECOND);
    for token in 1..=200 {
        net.ask(&call(token)).unwrap();
        net.wait(25 * MILLISECOND);
        net.sent.clear();
    }
    for round_trip_ms in [0.5, 1.0, 2.0, 4.0, 6.0, 9.0] {
        net.wait(5 * SECOND);
        let conditions = Conditions { round_trip_ms, ..Conditions::default() };
        let line = net.begin(Fault::Line(conditions.at(Place::Sites(vec![A]))));
        net.restart(&[A], DiskFate::Empty);
        for _ in 0..250 {
            net.begin_asking(&Pair::new(1, A, B));
            net.wait(2 * MILLISECOND);
        }
        net.end(line);
        net.sent.clear();
    }
}
