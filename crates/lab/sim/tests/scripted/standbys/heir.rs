//! What a standby has at hand when it takes over, and what it puts off.

use keybraid_core::wire::{BindingMessage, Message};
use keybraid_core::{KeyId, Priority, Served};
use keybraid_model::{Conditions, Place};

use super::*;

const MS: Micros = MILLISECOND;
const TRIP: Micros = 10 * MS;

/// A pair has rekeyed 50 times a second, over quick lines.
fn near_stock() -> (Net, Pair) {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 2000.0))));
    let pair = Pair::a_to_b();
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    rekey_closely(&mut net, 5 * SECOND, &[&pair]);
    (net, pair)
}

fn with_token(number: u32) -> Pair {
    Pair::new(number, A, B).with(|it| it.retry = Some(u128::from(number).to_be_bytes()))
}

/// The old IDs in each `Renumber`.
fn renumberings(net: &Net, since: usize) -> Vec<Vec<KeyId>> {
    let messages = net.sent[since..].iter().flat_map(|sent| sent.packet.messages());
    let moves = |message: &Message| match message {
        Message::Binding(BindingMessage::Renumber(moves)) => {
            Some(moves.iter().map(|(old, _)| *old).collect())
        }
        _ => None,
    };
    messages.filter_map(moves).collect()
}

fn ask_at_once(net: &mut Net, pairs: &[Pair]) -> Vec<Served> {
    let calls = Vec::from_iter(pairs.iter().map(|pair| net.begin_asking(pair)));
    let answers = pairs.iter().zip(calls).map(|(pair, call)| net.finish_asking(pair, call));
    answers.map(|answer| answer.unwrap().unwrap()).collect()
}

fn slow_lines(net: &mut Net) -> FaultId {
    let line = Conditions { round_trip_ms: (TRIP / MS) as f64, ..Conditions::default() };
    net.begin(Fault::Line(line.at(Place::Everywhere)))
}

/// Two are for the vote, two for the session, and one each for new IDs and the recorder.
#[track_caller]
fn assert_first_key_after_six_round_trips(net: &mut Net, pair: &Pair) {
    let lines = slow_lines(net);
    let (heir, began) = (net.world().resolve(A, Which::Standby), net.now());
    let pause = net.begin(Fault::Pause(A).at(Which::Active));
    let call = net.begin_asking(pair);
    while machine(net, heir).role == Role::Standby {
        net.wait(MS);
    }
    let gave_up = net.now();
    let keys = net.finish_asking(pair, call).unwrap().unwrap();
    assert!(net.now() - gave_up < 7 * TRIP, "it took {} us", net.now() - gave_up);
    assert!(!net.collect(pair, &keys).unwrap().possible_repeat && net.now() - began < DEADLINE);
    [lines, pause].into_iter().for_each(|fault| net.end(fault));
}

/// P2431.
#[test]
fn an_heir_gives_its_first_key_after_six_round_trips() {
    for has_token in [false, true] {
        let (mut net, usual) = near_stock();
        for turn in 1..=4 {
            let pair = if has_token { with_token(turn) } else { usual.clone() };
            assert_first_key_after_six_round_trips(&mut net, &pair);
            net.wait(SECOND);
            rekey_closely(&mut net, 4 * SECOND, &[&usual]);
        }
    }
}

/// P3511. Its pledge listed only keys that were long gone.
#[test]
fn so_it_does_if_the_stock_was_far_for_a_while() {
    let (mut net, pair) = near_stock();
    let lines = slow_lines(&mut net);
    rekey_closely(&mut net, 70 * SECOND, &[&pair]);
    net.end(lines);
    rekey_closely(&mut net, 10 * SECOND, &[&pair]);
    assert_first_key_after_six_round_trips(&mut net, &pair);
}

/// P4181. The pair is still a regular, and the heir knows no round trip.
#[test]
fn a_hand_over_does_not_renew_the_trust_in_a_silent_destination_that_was_far() {
    let (mut net, other) = near_stock();
    let pair = Pair::new(1, A, B);
    let line = Conditions { round_trip_ms: 40.0, ..Conditions::default() };
    let lines = net.begin(Fault::Line(line.at(Place::Sites(vec![B]))));
    for _ in 0..70 {
        _ = (net.try_rekey(&pair), net.try_rekey(&other));
        net.wait(SECOND);
    }
    net.end(lines);
    rekey_closely(&mut net, 5 * SECOND, &[&other]);
    net.begin(Fault::Pause(B));
    net.wait(4 * SECOND);
    let heir = net.world().resolve(A, Which::Standby);
    net.world().hand_over(A);
    for _ in 0..10 {
        assert!(net.try_ask(&pair).is_none_or(|reply| reply.is_err()));
        net.wait(100 * MS);
    }
    assert_eq!(machine(&mut net, heir).role, Role::Active);
}

#[test]
fn a_burst_that_reaches_the_earmarked_keys_waits_for_their_release_and_the_next_does_not() {
    let (mut net, pair) = near_stock();
    let [one_call, first, next] = [1, 20, 20].map(|calls| {
        rekey_closely(&mut net, 2 * SECOND, &[&pair]);
        let began = net.now();
        ask_at_once(&mut net, &Vec::from_iter((1..=calls).map(|number| Pair::new(number, A, B))));
        net.now() - began
    });
    assert!(next < first && first <= 3 * one_call, "{one_call}, {first}, {next} us");
}

/// L2850.
#[test]
fn an_inherited_key_has_its_whole_lifetime_however_old_it_was() {
    for age_s in [560, 575, 700] {
        let (mut net, pair) = near_stock();
        for node in [A, B] {
            net.world().reconfigure(node, |config| config.limits.key_lifetime_s = 60);
        }
        net.wait(age_s * SECOND);
        let since = net.sent.len();
        net.begin(kill(A, DiskFate::Kept, false).at(Which::Active));
        let keys = net.ask(&pair).unwrap();
        assert!(age_s > 570 || !renumberings(&net, since).is_empty());
        net.wait(55 * SECOND);
        net.collect(&pair, &keys).unwrap();
    }
}

/// The active machine is cut off, and has a call for more keys than are free. The call has no token, which would keep
/// its commit from that machine's disk, and so hide which keys it took.
fn take_over_during_a_batch() {
    let (mut net, _) = near_stock();
    let (active, since) = (net.world().resolve(A, Which::Active), net.sent.len());
    net.world().trail(active);
    net.begin(Fault::Cut(A, Cut::Everyone).at(Which::Active));
    let batch = with_token(1).with(|it| (it.count, it.retry) = (30, None));
    net.world().call_machine(active, Request::Issue(batch.request), Delivery::Whole);
    net.wait(SECOND / 2);
    ask_at_once(&mut net, &Vec::from_iter((31..=60).map(with_token)));
    let taken = Vec::from_iter(net.world().trail(active).iter().map(|entry| entry.id.untagged()));
    let inherited = renumberings(&net, since).concat();
    assert!(inherited.len() >= 30);
    assert!(inherited.iter().all(|id| !taken.contains(id)), "both machines have taken one key");
}

#[test]
fn an_heir_has_no_key_that_the_other_disk_gives_to_a_pair() {
    take_over_during_a_batch();
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "both machines have taken one key")]
fn it_would_if_earmarked_keys_were_taken() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::TakeEarmarked));
    take_over_during_a_batch();
}

/// K3510. The link's retirement is stored with the next commit, and the erasure of its keys only by the next tick. A
/// destination that is down has not heard of that.
#[test]
fn an_heir_has_no_key_that_crossed_a_retired_link() {
    for delay in [0, 70, 140].map(|ms| ms * MS) {
        let (mut net, pair) = near_stock();
        let heir = net.world().resolve(A, Which::Standby);
        net.world().trail(heir);
        let away = net.kill(B, DiskFate::Kept);
        net.within(SECOND, |net| net.ask(&pair).is_err());
        net.wait(delay);
        let link = net.world().topology().link_index(A, R1).unwrap();
        net.begin(Fault::Retire { link, node: A });
        // Even a refused call of a master with a cap makes a commit.
        net.begin_asking(&pair.clone().with(|it| it.max_bits_per_s = std::num::NonZero::new(1_000_000)));
        net.wait(2 * MS);
        net.begin(kill(A, DiskFate::Kept, false).at(Which::Active));
        net.end(away);
        net.wait(SECOND);
        (0..20).for_each(|_| _ = net.rekey(&pair));
        let paths = Vec::from_iter(net.world().trail(heir).iter().flat_map(|entry| entry.paths.to_vec()));
        assert!(!paths.is_empty() && paths.iter().all(|path| path[1] != R1), "after {delay} us");
    }
}

/// The calls that wait share one message, where each had rewritten pages at both nodes.
#[test]
fn keys_that_many_waiting_pairs_have_passed_are_renumbered_together() {
    let (mut net, _) = near_stock();
    let pairs = Vec::from_iter((1..=4).map(|number| Pair::new(number, A, B)));
    for pair in &pairs {
        net.rekey(&pair.clone().with(|it| it.grade.priority = Priority::Critical));
    }
    let (since, now) = (net.sent.len(), net.now());
    net.world().plan(now + 1, 10 * MS, Fault::Pause(A).at(Which::Active));
    net.wait(MS);
    ask_at_once(&mut net, &pairs);
    assert_eq!(renumberings(&net, since)[0].len(), pairs.len());
}

/// P2430.
#[test]
fn a_new_recorder_gets_the_older_deeds_only_after_the_calls_that_piled_up() {
    let (mut net, pair) = near_stock();
    for number in 1..=20 {
        net.ask(&with_token(number).with(|it| it.count = 128)).unwrap();
        net.wait(100 * MS);
    }
    let (since, late) = (net.sent.len(), pair.with(|it| it.queued = 20 * MS));
    let deeds = |net: &Net| net.sent[since..].iter().map(|sent| sent.packet.deeds().len()).sum::<usize>();
    net.begin(kill(A, DiskFate::Kept, false).at(Which::Active));
    rekey_closely(&mut net, 500 * MS, &[&late]);
    assert!(deeds(&net) <= 2 * 128, "{} deeds", deeds(&net));
    rekey_closely(&mut net, SECOND, &[&late]);
    assert!(deeds(&net) >= 20 * 128, "{} deeds", deeds(&net));
}
