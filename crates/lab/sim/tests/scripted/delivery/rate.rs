//! An operator's cap on a master's rate, and batches that take more than their share.

use std::num::NonZeroU32;
use std::sync::Arc;

use keybraid_core::{MILLISECOND, Refusal, Revocations, SECOND};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::DiskFate;

use crate::moves::relocate;
use crate::net::*;

#[test]
fn a_capped_master_gets_its_rate_over_all_its_pairs_and_is_refused_the_rest_at_once() {
    let mut net = Net::warm();
    let capped = |number, slave_node, count| {
        Pair::new(number, A, slave_node).with(|request| {
            (request.master, request.count) = ("capped".into(), count);
            request.max_bits_per_s = NonZeroU32::new(2560);
        })
    };
    // The batch is more than a second's worth.
    let (pairs, until) = ([capped(1, B, 1), capped(2, R1, 16), capped(3, A, 1)], net.now() + 20 * SECOND);
    let mut keys = 0;
    for pair in pairs.iter().cycle() {
        let asked_at = net.now();
        match net.try_rekey(pair) {
            Ok(served) => keys += served.keys.len(),
            refused => {
                assert!(refusal(&refused) == Some(Refusal::RateLimit) && net.now() < asked_at + MILLISECOND)
            }
        }
        net.rekey(&Pair::a_to_b());
        net.wait(30 * MILLISECOND);
        if net.now() >= until {
            break;
        }
    }
    // Ten keys a second, a second's lead, and the request that overdraws it.
    assert!((200..=226).contains(&keys), "{keys}");
}

#[test]
fn greedy_batches_cost_a_modest_pair_nothing() {
    let mut net = Net::warm();
    let greedy = Pair::new(1, A, B).with(|request| request.count = 128);
    let mut refused = 0;
    for _ in 0..400 {
        let batch = net.begin_asking(&greedy);
        net.rekey(&Pair::a_to_b());
        match net.finish_asking(&greedy, batch).unwrap() {
            Ok(keys) => assert!(net.collect(&greedy, &keys).is_ok()),
            Err(_) => refused += 1,
        }
        net.wait(100 * MILLISECOND);
    }
    assert!((100..400).contains(&refused), "{refused}");
}

#[test]
fn a_debt_outlasts_a_restart_until_it_is_paid() {
    let mut net = Net::warm();
    let pair =
        Pair::a_to_b().with(|request| (request.count, request.max_bits_per_s) = (30, 256.try_into().ok()));
    net.rekey(&pair);
    net.wait(SECOND);
    for (rest_s, expected) in [(0, Some(Refusal::RateLimit)), (30, None)] {
        net.wait(rest_s * SECOND);
        net.restart(&[A], DiskFate::Kept);
        net.wait(SECOND / 2);
        assert_eq!(refusal(&net.ask(&pair)), expected);
    }
}

/// W799.
#[test]
fn a_debt_outlasts_a_lost_disk_until_it_is_paid() {
    let mut net = Net::warm();
    let pair =
        Pair::a_to_b().with(|request| (request.count, request.max_bits_per_s) = (30, 256.try_into().ok()));
    net.ask(&pair).unwrap();
    for (rest_s, expected) in [(0, Some(Refusal::RateLimit)), (30, None)] {
        net.wait(rest_s * SECOND);
        net.restart(&[A], DiskFate::Empty);
        net.wait(10 * SECOND);
        assert_eq!(refusal(&net.ask(&pair)), expected);
    }
}

#[test]
fn restarts_neither_add_to_a_masters_lead_nor_take_from_its_rate() {
    let mut net = Net::warm();
    let pair = Pair::a_to_b().with(|request| request.max_bits_per_s = NonZeroU32::new(2560));
    let (began, mut keys) = (net.now(), 0);
    for _ in 0..5 {
        net.within(5 * SECOND, |net| {
            let reply = net.ask(&pair);
            keys += u64::from(reply.is_ok());
            refusal(&reply) == Some(Refusal::RateLimit)
        });
        // Ten keys a second, a second's lead, and the request that overdraws it.
        let due = (net.now() - began) / (100 * MILLISECOND) + 11;
        assert!((due - 1..=due).contains(&keys), "{keys} keys where {due} were due");
        net.wait(300 * MILLISECOND);
        net.restart(&[A], DiskFate::Kept);
        net.wait(200 * MILLISECOND);
    }
}

/// Half a minute's worth at once.
fn in_debt() -> (Net, Pair) {
    let mut net = Net::warm();
    let pair =
        Pair::a_to_b().with(|request| (request.count, request.max_bits_per_s) = (30, 256.try_into().ok()));
    net.rekey(&pair);
    (net, pair.with(|request| request.count = 1))
}

#[test]
fn a_debt_follows_its_master_from_home_to_home_and_is_paid_only_once() {
    let ((mut net, mut pair), mut mover) = (in_debt(), Mover::default());
    for home in [R1, R2] {
        mover.relocate(&pair.request.master, std::mem::replace(&mut pair.node, home), home);
        EVERY_NODE.into_iter().for_each(|node| mover.tell(net.world(), node.into()));
        net.wait(SECOND);
        mover.settle(net.world(), &pair.request.master, false, |_| true).unwrap();
        EVERY_NODE.into_iter().for_each(|node| mover.tell(net.world(), node.into()));
        net.wait(SECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::RateLimit));
    }
    net.wait(30 * SECOND);
    net.restart(&[R2], DiskFate::Kept);
    net.wait(SECOND);
    net.rekey(&pair);
}

#[test]
fn a_former_home_that_has_lost_its_disk_does_not_take_a_paid_debt_again() {
    let ((mut net, mut pair), mut mover) = (in_debt(), Mover::default());
    relocate(&mut net, &mut mover, &pair.request.master, A, R1);
    net.wait(40 * SECOND);
    relocate(&mut net, &mut mover, &pair.request.master, R1, R2);
    net.restart(&[R1], DiskFate::Empty);
    net.wait(2 * SECOND);
    relocate(&mut net, &mut mover, &pair.request.master, R2, R1);
    pair.node = R1;
    net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

#[test]
fn the_next_holder_of_a_name_owes_nothing() {
    let (mut net, pair) = in_debt();
    let counts = Arc::new(Revocations { counts: [("master-0".into(), 1)].into(), ..Default::default() });
    for node in EVERY_NODE {
        net.world().reconfigure(node, |config| config.revocations = counts.clone());
    }
    net.wait(SECOND);
    net.rekey(&pair.with(|request| request.revoked = [1, 0]));
}
