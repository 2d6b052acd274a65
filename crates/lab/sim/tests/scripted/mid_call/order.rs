//! A new token's deed goes to the recorder ahead of the site's syncs.

use keybraid_core::wire;
use keybraid_model::{Conditions, Place};

use super::*;

const SYNC: Micros = 30 * MILLISECOND;
const ROUND_TRIP: Micros = 40 * MILLISECOND;

fn slow_site(limits: Limits, has_standby: bool, is_guarded: bool) -> (Net, Option<Mover>) {
    let (mut net, pair) = (Net::warm_with(THREE_PATHS, limits), Pair::a_to_b());
    if has_standby {
        net.world().add_standby(A);
    }
    let mover = is_guarded.then(|| guard(&mut net));
    net.rekey_for(3 * SECOND, &pair);
    net.rekey(&pair.clone().with(|it| it.retry = Some([99; 16])));
    let line = Conditions { round_trip_ms: (ROUND_TRIP / MILLISECOND) as f64, ..Conditions::default() };
    net.begin(Fault::Line(line.at(Place::Sites(vec![A]))));
    net.world().sync_time = SYNC;
    for _ in 0..30 {
        net.wait(300 * MILLISECOND);
        if let Ok(keys) = net.ask(&pair) {
            net.collect(&pair, &keys).unwrap();
        }
    }
    (net, mover)
}

/// P1331.
#[test]
fn a_new_token_waits_for_one_sync_and_one_round_trip() {
    for (has_standby, is_guarded) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut net, _mover) = slow_site(Limits::default(), has_standby, is_guarded);
        for token in 0..10 {
            net.wait(170 * MILLISECOND);
            let (call, asked) = (Pair::a_to_b().with(|it| it.retry = Some([token; 16])), net.now());
            let (keys, took) = (net.ask(&call).unwrap(), net.now() - asked);
            assert!(took < SYNC + ROUND_TRIP + 10 * MILLISECOND, "{took} µs: {has_standby} {is_guarded}");
            net.collect(&call, &keys).unwrap();
        }
    }
}

/// The site is cut off when its recorder has the deed, and its receipt is on the way.
fn recorded_only(limits: Limits) -> (Net, Mover, FaultId) {
    let (mut net, mover) = slow_site(limits, true, true);
    net.rekey(&Pair::a_to_b());
    call_active_machine(&mut net, &with_token(&Pair::a_to_b()));
    net.wait(ROUND_TRIP / 4);
    let cut = net.begin(Fault::Partition(Partition::of(vec![A])));
    net.wait(6 * SECOND);
    (net, mover.unwrap(), cut)
}

#[test]
fn a_token_that_only_the_recorder_had_goes_home_with_its_master() {
    let is_same_at_home = || {
        let ((mut net, mut mover, cut), call) =
            (recorded_only(Limits::default()), with_token(&Pair::a_to_b()));
        let away = retry(&mut net, &recovered(&call)).unwrap();
        assert_eq!(away.keys[0].0.origin().unwrap().0, A, "the test stages nothing");
        net.end(cut);
        net.wait(5 * SECOND);
        net.world().sync_time = MILLISECOND;
        bring_back(&mut net, &mut mover);
        let mut home = None;
        net.within(10 * SECOND, |net| {
            let id = net.begin_asking(&call);
            net.wait(DEADLINE);
            home = net.answers[&id].clone().and_then(Result::ok);
            home.is_some()
        });
        net.collect_within(SECOND, &call, &away);
        home.unwrap().keys == away.keys
    };
    assert!(is_same_at_home());
    #[cfg(debug_assertions)]
    {
        keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::DropOwnDeeds));
        assert!(!is_same_at_home(), "the test stages nothing");
    }
}

/// W2321. The standby takes over before it has the first try's token. The master has no recovery node of its own.
#[test]
fn a_retry_gets_no_earlier_trys_keys_from_a_recorder_that_has_gone_back() {
    let (mut net, mover) = slow_site(Limits::default(), true, true);
    let recorder = |net: &mut Net| {
        let active = net.world().resolve(A, Which::Active);
        net.world().machine(active).unwrap().status().machine.recorder.unwrap()
    };
    // The other witnesses are farther, so that the heir keeps this one.
    let (pair, first_recorder) = (Pair::new(7, A, B), recorder(&mut net));
    let others = EVERY_NODE.into_iter().filter(|it| ![A, first_recorder].contains(it)).collect();
    let line = Conditions { round_trip_ms: 70.0, ..Conditions::default() };
    net.begin(Fault::Line(line.at(Place::Between(vec![A], others))));
    net.wait(30 * SECOND);
    (0..3).for_each(|_| _ = retry(&mut net, &pair));
    let call = with_token(&pair);
    call_active_machine(&mut net, &call);
    net.wait(ROUND_TRIP / 4);
    net.begin(power_cut().at(Which::Active));
    net.wait(ROUND_TRIP / 2 + SYNC);
    let copy = net.back_up();
    net.wait(5 * SECOND);
    let second = retry(&mut net, &call).unwrap();
    let is_first_try = |((_, id), deed): (wire::Place, wire::Deed)| {
        deed.facts.issued.is_some_and(|it| it.retry == call.request.retry) && id < second.keys[0].0.untagged()
    };
    assert!(net.sent.iter().flat_map(|it| it.packet.deeds()).any(is_first_try), "the test stages nothing");
    assert_eq!(recorder(&mut net), first_recorder, "the test stages nothing");

    let outage = net.kill(A, DiskFate::Kept);
    net.restart(&[first_recorder], copy);
    net.wait(5 * SECOND);
    crate::moves::relocate(&mut net, &mut mover.unwrap(), "master-7", A, HEIR);
    let call = Pair { node: HEIR, ..call };
    for _ in 0..20 {
        let id = net.begin_asking(&call);
        net.wait(DEADLINE);
        assert!(matches!(net.answers[&id], Some(Err(_))), "it got the first try's keys");
    }
    net.end(outage);
    crate::recovery::estates::retry_within(&mut net, 20 * SECOND, &call, &second);
}

/// The site is back, and the key is about to expire there.
#[test]
fn a_retry_gets_no_key_that_a_site_which_lacks_its_token_is_ending() {
    let (call, mut served) = (recovered(&with_token(&Pair::a_to_b())), 0);
    for after in (0..24).map(|step| 13 * SECOND + step * 700 * MILLISECOND) {
        let (mut net, _mover, cut) = recorded_only(Limits { key_lifetime_s: 20, ..Limits::default() });
        net.end(cut);
        net.wait(after);
        for _ in 0..3 {
            let id = net.begin_asking(&call);
            net.wait(DEADLINE);
            if let Some(Ok(keys)) = net.answers[&id].clone().filter(|it| it.as_ref().is_ok_and(is_from_home))
            {
                net.finish_asking(&with_token(&Pair::a_to_b()), id);
                net.wait(300 * MILLISECOND);
                net.collect_within(SECOND, &call, &keys);
                served += 1;
                break;
            }
        }
    }
    assert!((1..24).contains(&served), "the test stages nothing: {served} were served");
}

fn is_from_home(keys: &Served) -> bool {
    keys.keys[0].0.origin().is_some_and(|(node, _)| node == A)
}

#[test]
fn a_new_token_would_be_served_at_once_however_far_its_slave() {
    let [out_of_site, within_site] = pairs().map(|pair| {
        let mut net = Net::warm();
        net.begin(Fault::Line(
            Conditions { round_trip_ms: 100.0, ..Conditions::default() }.at(Place::Everywhere),
        ));
        let served = (0..30).map(|token| {
            net.wait(SECOND);
            net.ask(&pair.clone().with(|it| it.retry = Some([token; 16]))).is_ok()
        });
        Vec::from_iter(served).ends_with(&[true; 8])
    });
    assert!(out_of_site);
    keybraid_bugs::open_bug("P1331", "was refused", || assert!(within_site, "a first try was refused"));
}
