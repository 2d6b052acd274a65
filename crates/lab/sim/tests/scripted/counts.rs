//! What the nodes count for `report`.

use keybraid_core::{MILLISECOND, SECOND, Side};
use keybraid_sim::world::{Delivery, Fault, Which};

use crate::net::*;

/// W1321.
#[test]
fn a_slow_hand_over_counts_each_collection_once() {
    let (mut net, plain) = (Net::warm(), Pair::a_to_b());
    net.world().add_standby(B);
    net.rekey_for(2 * SECOND, &plain);
    for side in [Side::First, Side::Second] {
        net.begin(Fault::SlowDisk { node: B, sync_time: 40 * MILLISECOND }.at(Which::Side(side)));
    }
    net.wait(3 * SECOND);
    net.world().given = [0, 0];
    let mut served = 0;
    for round in 0..30 {
        let pairs = (0..20)
            .map(|n| Pair::a_to_b().with(|it| it.retry = Some([[round, n]; 8].concat().try_into().unwrap())));
        let issued = Vec::from_iter(pairs.map(|pair| (net.ask(&pair).unwrap(), pair)));
        let mut calls = Vec::new();
        for (step, (keys, pair)) in issued.iter().enumerate() {
            if step == 8 {
                net.wait(u64::from(round) * MILLISECOND);
                net.world().hand_over(B);
            }
            calls.push(net.world().call(B, pair.collection(keys), Delivery::Whole));
            net.wait(7 * MILLISECOND);
        }
        for ((keys, pair), call) in issued.iter().zip(calls) {
            if !matches!(net.finish_collecting(pair, keys, call), Some(Ok(_))) {
                net.collect_within(5 * SECOND, pair, keys);
            }
            served += 1;
        }
        net.wait(3 * SECOND);
    }
    assert_eq!(net.world().given, [served, served]);
}

/// W1264.
#[test]
fn a_key_whose_call_is_refused_counts_as_unseen_unless_a_retry_gets_it() {
    for (retry, is_retried) in [(None, false), (Some([1; 16]), false), (Some([1; 16]), true)] {
        let limits = keybraid_core::Limits { key_lifetime_s: 20, ..Default::default() };
        let (mut net, plain) = (Net::warm_with(THREE_PATHS, limits), Pair::a_to_b());
        net.within(20 * SECOND, |net| net.try_rekey(&plain).is_ok());
        net.rekey_for(2 * SECOND, &plain);
        (net.world().given, net.world().unseen) = ([0, 0], 0);
        let (pair, hung) = (plain.with(|it| it.retry = retry), net.begin(Fault::HungDisk(A)));
        assert!(net.ask(&pair).is_err());
        net.end(hung);
        net.wait(2 * SECOND);
        if is_retried {
            net.rekey(&pair);
        }
        net.wait(100 * SECOND);
        let counts = (net.world().given, net.world().unseen);
        assert_eq!(counts, ([1, is_retried.into()], (!is_retried).into()), "{retry:?}");
    }
}
