//! What the nodes count for `report`.

use keybraid_bugs::open_bug;
use keybraid_core::{Export, MILLISECOND, SECOND, Side};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Which};

use crate::moves::relocate;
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

/// W1264. The active machine is cut off or paused at each point of a commit, and every call is retried under its token.
#[test]
fn a_takeover_counts_each_key_once() {
    for (node, strike) in
        [A, B].into_iter().flat_map(|it| [(it, Fault::Cut(it, Cut::Everyone)), (it, Fault::Pause(it))])
    {
        let (mut net, plain) = (Net::warm(), Pair::a_to_b());
        net.world().add_standby(node);
        net.rekey_for(2 * SECOND, &plain);
        for side in [Side::First, Side::Second] {
            net.begin(Fault::SlowDisk { node, sync_time: 10 * MILLISECOND }.at(Which::Side(side)));
        }
        net.wait(3 * SECOND);
        net.world().given = [0, 0];
        for round in 0..16 {
            let pair = Pair::a_to_b().with(|it| it.retry = Some([round; 16]));
            let early = (node == B).then(|| net.ask(&pair).unwrap());
            let call = match &early {
                Some(keys) => net.world().call(B, pair.collection(keys), Delivery::Whole),
                None => net.begin_asking(&pair),
            };
            net.wait(u64::from(round) * MILLISECOND);
            let fault = net.begin(strike.clone().at(Which::Active));
            net.wait(2 * SECOND);
            net.end(fault);
            net.wait(3 * SECOND);
            match &early {
                Some(keys) if matches!(net.finish_collecting(&pair, keys, call), Some(Ok(_))) => {}
                Some(keys) => _ = net.collect_within(5 * SECOND, &pair, keys),
                None => {
                    net.finish_asking(&pair, call);
                    net.rekey(&pair);
                }
            }
            net.wait(SECOND);
            assert_eq!(net.world().given, [u64::from(round) + 1; 2], "{strike:?} after {round} ms");
            assert_eq!(net.world().in_doubt, 0, "{strike:?} after {round} ms");
        }
    }
}

/// W1264.
#[test]
fn a_slave_that_asks_again_after_a_move_or_a_lost_disk_is_counted_once() {
    for moves in [false, true] {
        let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
        net.world().given = [0, 0];
        let keys = net.ask(&pair).unwrap();
        net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().unwrap();
        net.wait(10 * MILLISECOND);
        if moves {
            relocate(&mut net, &mut mover, &pair.request.slave, B, R1);
            pair.request.slave_node = R1;
        } else {
            // The source hears of it by then. An earlier loss takes the first count with the disk.
            net.wait(2 * SECOND);
            net.restart(&[B], DiskFate::Empty);
        }
        assert!(net.collect_within(15 * SECOND, &pair, &keys).possible_repeat);
        net.wait(SECOND);
        assert_eq!(net.world().given, [1, 1], "moves: {moves}");
        assert_eq!(net.world().in_doubt, 0, "moves: {moves}");
    }
}

/// W1264. The machine that has lost the node restarts before it can hear which of its commits its successor has.
#[test]
fn counts_that_go_with_a_deposed_machine_are_in_doubt() {
    let (mut net, plain, mut lost) = (Net::warm(), Pair::a_to_b(), 0);
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &plain);
    for side in [Side::First, Side::Second] {
        net.begin(Fault::SlowDisk { node: A, sync_time: 10 * MILLISECOND }.at(Which::Side(side)));
    }
    net.wait(3 * SECOND);
    for round in 0..16 {
        (net.world().given, net.world().in_doubt) = ([0, 0], 0);
        let pair = Pair::a_to_b().with(|it| it.retry = Some([round; 16]));
        let (call, side) = (net.begin_asking(&pair), net.status(A).machine.side);
        net.wait(u64::from(round) * MILLISECOND);
        let cut = net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Side(side)));
        net.wait(5 * SECOND);
        let death = net.begin(Fault::Kill(A, Default::default()).at(Which::Side(side)));
        net.end(cut);
        net.end(death);
        net.wait(5 * SECOND);
        net.finish_asking(&pair, call);
        net.rekey(&pair);
        net.wait(SECOND);
        let (error, in_doubt) = (net.world().given[0].abs_diff(1), net.world().in_doubt);
        assert!(error <= in_doubt, "off by {error} after {round} ms, with {in_doubt} in doubt");
        lost += error;
    }
    open_bug("W2270", "counts were lost", || assert_eq!(lost, 0, "counts were lost"));
}

/// W1264. The node's record may outlive its disk, at its standby or in a saved report.
#[test]
fn a_collection_that_a_lost_node_may_have_counted_is_in_doubt() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().given = [0, 0];
    let keys = net.ask(&pair).unwrap();
    net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().unwrap();
    net.restart(&[B], DiskFate::Empty);
    net.collect_within(15 * SECOND, &pair, &keys);
    net.wait(SECOND);
    assert_eq!((net.world().given, net.world().in_doubt), ([1, 2], 1));
    open_bug("W2270", "counted twice", || assert_eq!(net.world().given, [1, 1], "counted twice"));
}

/// W1264.
#[test]
fn a_refused_export_is_unseen_or_in_doubt_if_its_master_has_moved() {
    for moves in [false, true] {
        let limits = keybraid_core::Limits { key_lifetime_s: 20, ..Default::default() };
        let (mut net, plain) = (Net::warm_with(THREE_PATHS, limits), Pair::a_to_b());
        net.within(20 * SECOND, |net| net.try_rekey(&plain).is_ok());
        let pair = plain.with(|it| it.retry = Some([1; 16]));
        let keys = net.ask(&pair).unwrap();
        net.world().unseen = 0;
        net.world().report_export(A, &keys, Export::Refused);
        if moves {
            relocate(&mut net, &mut Mover::default(), &pair.request.master, A, R1);
        }
        net.wait(100 * SECOND);
        assert_eq!((net.world().unseen, net.world().in_doubt), ((!moves).into(), moves.into()));
        if moves {
            open_bug("W2270", "not counted", || assert_eq!(net.world().unseen, 1, "not counted"));
        }
    }
}

/// W2894.
#[test]
fn takeovers_change_no_count_of_keys_that_wait() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().add_standby(A);
    net.rekey_for(5 * SECOND, &pair);
    net.within(5 * SECOND, |net| net.status(A).uncollected_keys == 0);
    let other = Pair::new(1, A, B).with(|it| it.count = 3);
    let waiting = net.ask(&other).unwrap();
    for _ in 0..3 {
        let death = net.begin(Fault::Kill(A, Default::default()).at(Which::Active));
        net.wait(SECOND);
        net.end(death);
        net.rekey_for(5 * SECOND, &pair);
    }
    net.wait(30 * SECOND);
    assert!(net.status(A).uncollected_keys > 3, "the test stages nothing");
    assert_eq!(net.status(A).waiting_keys(), 3);
    net.collect(&other, &waiting).unwrap();
    net.within(5 * SECOND, |net| net.status(A).waiting_keys() == 0);
}
