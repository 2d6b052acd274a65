//! A lost site's backlog holds up only its own retries, on lines of 10 Mbit/s.

use keybraid_core::Served;
use keybraid_model::{Conditions, Place};

use super::estates::is_retried;
use super::*;

fn call(token: u128) -> Pair {
    pairs()[2].clone().with(|it| (it.count, it.retry) = (128, Some(token.to_be_bytes())))
}

/// The recovery node's own pair.
fn own() -> Pair {
    Pair::new(7, HEIR, B)
}

/// Returns once `A` has been recovered, with the keys of its first and last calls.
fn lose_backlog(calls: u128) -> (Net, [Served; 2]) {
    let links = THREE_PATHS.iter().map(|&(a, b)| (a, b, 4000.0));
    let (mut net, mut mover) = (Net::cold_on(&Vec::from_iter(links)), Mover::default());
    for node in EVERY_NODE {
        net.world().reconfigure(node, |it| (it.limits.quota_keys, it.limits.reserve_s) = (1 << 21, 2));
    }
    NAMES.iter().for_each(|name| mover.give_refuge(&(*name).into(), A, Some(HEIR)));
    mover.tell_all(net.world());
    net.wait(5 * SECOND);
    let mut calls = (1..=calls).map(|token| {
        net.wait(25 * MILLISECOND);
        net.sent.clear();
        net.ask(&call(token)).unwrap()
    });
    let samples = [calls.next().unwrap(), calls.reduce(|_, later| later).unwrap()];
    net.rekey_for(4 * SECOND, &own());
    let conditions = Conditions { round_trip_ms: 1.0, mbit_s: Some(10.0), ..Conditions::default() };
    net.begin(Fault::Line(conditions.at(Place::Everywhere)));
    net.rekey_for(2 * SECOND, &own());
    destroy(&mut net);
    net.within(10 * SECOND, |net| is_recovered(net, HEIR));
    (net, samples)
}

/// S3704. The fetch lasts into the first review of the deeds.
#[test]
fn a_recovery_node_serves_its_own_pairs_while_it_fetches_a_backlog() {
    let (mut net, _) = lose_backlog(900);
    let (began, mut refused) = (net.now(), 0);
    while net.now() < began + SECOND || !net.status(HEIR).awaited_facts.is_empty() {
        refused += u32::from(net.try_rekey(&own()).is_err());
        net.wait(100 * MILLISECOND);
        net.sent.clear();
        assert!(net.now() < began + 120 * SECOND);
    }
    println!("the fetch took {} ms", (net.now() - began) / MILLISECOND);
    assert_eq!(refused, 0, "its own pair was refused");
}

/// S3705.
#[test]
fn a_new_token_does_not_wait_for_a_lost_sites_backlog_and_a_retry_does() {
    let (mut net, samples) = lose_backlog(300);
    let new = recovered(&pairs()[0].clone().with(|it| it.retry = Some(0_u128.to_be_bytes())));
    net.within(2 * SECOND, |net| net.ask(&new).is_ok());
    assert!(!net.status(HEIR).awaited_facts.is_empty(), "the backlog was too small to show anything");
    for (token, keys) in [(300, &samples[1]), (1, &samples[0])] {
        net.within(120 * SECOND, |net| {
            net.sent.clear();
            is_retried(net, &recovered(&call(token)), keys)
        });
    }
}
