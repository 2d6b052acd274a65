//! A lone machine and the witness that confirms its replies and keeps its facts.

use std::sync::Arc;

use keybraid_core::view::register::Verb;
use keybraid_core::wire::{CheckMessage, MachineMessage, Message, Packet, RecorderMessage};
use keybraid_core::{AlarmKind, AlarmSubject, KeyId, MILLISECOND, Micros, NodeId, Refusal, SECOND, Side};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, FaultId, Partition, Request, Which};

use crate::net::*;

fn with_token(number: u8) -> Pair {
    Pair::a_to_b().with(|request| request.retry = Some([number; 16]))
}

/// Also returns `A`'s recorder.
fn recorded() -> (Net, NodeId) {
    let mut net = Net::warm();
    net.rekey_for(SECOND, &Pair::a_to_b());
    let recorder = net.recorder(A).expect("a node with calls has a recorder");
    (net, recorder)
}

fn to_recorders(net: &Net) -> impl Iterator<Item = (&Sent, &RecorderMessage)> {
    net.sent.iter().filter_map(|sent| match &sent.packet {
        Packet::Machine(MachineMessage::Recorder(message)) => Some((sent, &**message)),
        _ => None,
    })
}

fn facts_at(net: &mut Net, recorder: NodeId) -> usize {
    let of_a = [RECORDED_RECORD, A.0 as u8];
    net.world()
        .disk(recorder)
        .keys()
        .filter(|name| name.len() > of_a.len() && name.starts_with(&of_a))
        .count()
}

#[track_caller]
fn retry(net: &mut Net, pair: &Pair) -> keybraid_core::Served {
    let mut reply = None;
    net.within(5 * SECOND, |net| {
        reply = net.ask(pair).ok();
        reply.is_some()
    });
    reply.unwrap()
}

#[test]
fn only_the_ends_have_recorders_and_no_call_asks_the_other_end() {
    let (mut net, _) = recorded();
    assert_eq!(
        EVERY_NODE.map(|node| net.recorder(node).is_some()),
        EVERY_NODE.map(|node| [A, B].contains(&node))
    );
    let seen = net.sent.len();
    (0..20).for_each(|number| drop(net.rekey(&with_token(number))));
    let mut messages = net.sent[seen..].iter().flat_map(|sent| sent.packet.messages());
    assert!(!messages.any(|message| matches!(message, Message::Check(CheckMessage::Check(_)))));
}

#[test]
fn a_recorder_is_sent_no_key_and_keeps_no_fact_of_a_finished_one() {
    let (mut net, recorder) = recorded();
    let pairs = [Pair::a_to_b(), Pair::new(1, A, A)];
    let keys = pairs.each_ref().map(|pair| net.ask(pair).unwrap());
    net.wait(SECOND);
    assert!(facts_at(&mut net, recorder) >= keys.len());
    for (pair, keys) in pairs.iter().zip(&keys) {
        let key = keys.keys[0].1.expose();
        assert!(!net.disk_holds(recorder, key));
        let shows_key = |sent: &Sent| sent.bytes.windows(8).any(|run| key.windows(8).any(|own| own == run));
        assert!(!to_recorders(&net).any(|(sent, _)| shows_key(sent)));
        net.collect(pair, keys).unwrap();
    }
    net.within(5 * SECOND, |net| facts_at(net, recorder) == 0);
}

#[test]
fn a_token_costs_one_sync_at_each_member_side_by_side() {
    let (mut net, _) = recorded();
    net.world().sync_time = 20 * MILLISECOND;
    let waits = (0..20).map(|number| {
        net.wait(130 * MILLISECOND);
        let asked_at = net.now();
        net.ask(&with_token(number)).unwrap();
        net.now() - asked_at
    });
    let mut waits = Vec::from_iter(waits);
    waits.sort_unstable();
    assert!(waits[10] < 22 * MILLISECOND && waits[19] < 42 * MILLISECOND, "{waits:?}");
}

/// The recorder loses power as the reply leaves, so only what it had synced is left. Returns whether a retry gets the same
/// keys. The checker is not told of that call.
fn token_outlives(is_empty: bool) -> bool {
    let (mut net, recorder) = recorded();
    let old = net.back_up();
    net.begin(Fault::SlowDisk { node: recorder, sync_time: 30 * MILLISECOND });
    let keys = net.ask(&with_token(1)).unwrap();
    let down =
        [net.kill(A, if is_empty { DiskFate::Empty } else { old }), net.kill(recorder, DiskFate::Kept)];
    net.wait(SECOND);
    down.into_iter().for_each(|down| net.end(down));
    net.wait(5 * SECOND);
    let again = net.call(A, Request::Issue(with_token(1).request), Delivery::Whole);
    net.collect(&with_token(1), &keys).unwrap();
    again.unwrap().unwrap().keys == keys.keys
}

#[test]
fn a_token_outlives_the_active_disk_and_the_recorders_memory() {
    assert_eq!([false, true].map(token_outlives), [true; 2]);
}

#[cfg(debug_assertions)]
#[test]
fn it_would_not_without_the_recorders_sync_or_the_seal() {
    use keybraid_core::planted::{Bug, plant};
    for bug in [Bug::RecordInMemory, Bug::SkipSeal] {
        plant(Some(bug));
        assert_eq!([false, true].map(token_outlives), [false; 2], "{bug:?}");
    }
}

#[test]
fn no_rekey_is_missed_or_marked_when_the_recorder_fails() {
    let faults: [fn(NodeId) -> Fault; 6] = [
        |node| Fault::Kill(node, Crash::default()),
        |node| Fault::Kill(node, Crash { silent: true, ..Crash::default() }),
        |node| Fault::Cut(node, Cut::Everyone),
        |node| Fault::SlowDisk { node, sync_time: 300 * MILLISECOND },
        Fault::Pause,
        Fault::HungDisk,
    ];
    for (fault, end) in faults.into_iter().flat_map(|it| [(it, A), (it, B)]) {
        let (mut net, _) = recorded();
        let recorder = net.recorder(end).unwrap();
        net.begin(fault(recorder));
        for number in 0..20 {
            let (began, pair) = (net.now(), with_token(number));
            let keys = net.ask(&pair).unwrap();
            assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
            assert!(net.now() < began + 150 * MILLISECOND);
            net.wait(50 * MILLISECOND);
        }
        assert_ne!(net.recorder(A), Some(recorder).filter(|_| end == A));
    }
}

/// The next recorder has been sent only what the last call rested on.
#[test]
fn a_lost_disk_waits_for_a_former_recorder_that_has_facts_which_the_next_lacks() {
    let (mut net, first) = recorded();
    let keys = net.ask(&with_token(1)).unwrap();
    let asleep = net.begin(Fault::Pause(first));
    net.world().sync_time = 5 * MILLISECOND;
    while net.recorder(A) == Some(first) {
        net.wait(100);
    }
    let second = net.recorder(A).unwrap();
    let down = [net.kill(A, DiskFate::Empty), net.kill(second, DiskFate::Kept)];
    assert_eq!(facts_at(&mut net, second), 0);
    down.into_iter().for_each(|down| net.end(down));
    net.wait(5 * SECOND);
    assert_eq!(refusal(&net.ask(&with_token(1))), Some(Refusal::CatchingUp));
    assert_eq!(net.status(A).machine.awaited_recorder, Some(first));
    net.end(asleep);
    assert_eq!(retry(&mut net, &with_token(1)).keys, keys.keys);
}

#[test]
fn a_backlog_is_copied_to_the_next_recorder_and_the_last_erases_it() {
    let (mut net, first) = recorded();
    let calls = Vec::from_iter((0..10).map(|number| with_token(number).with(|request| request.count = 32)));
    let keys = Vec::from_iter(calls.iter().map(|call| retry(&mut net, call)));
    let asleep = net.begin(Fault::Pause(first));
    net.rekey_for(6 * SECOND, &Pair::new(1, A, B));
    net.restart(&[A], DiskFate::Empty);
    for (call, keys) in calls.iter().zip(keys) {
        assert_eq!(retry(&mut net, call).keys, keys.keys);
    }
    assert!(facts_at(&mut net, first) >= 320);
    net.end(asleep);
    net.within(10 * SECOND, |net| facts_at(net, first) == 0);
}

#[test]
fn a_recorder_that_loses_its_disk_is_sent_every_fact_again() {
    let (mut net, recorder) = recorded();
    let keys = net.ask(&with_token(1)).unwrap();
    net.wait(5 * SECOND);
    net.restart(&[recorder], DiskFate::Empty);
    net.wait(10 * SECOND);
    net.restart(&[A], DiskFate::Empty);
    assert_eq!(retry(&mut net, &with_token(1)).keys, keys.keys);
}

#[test]
fn a_restart_waits_for_its_recorder_or_an_operators_word_and_relays_meanwhile() {
    for has_word in [false, true] {
        let (mut net, recorder) = recorded();
        let keys = net.ask(&with_token(1)).unwrap();
        let down = [A, recorder].map(|node| net.kill(node, DiskFate::Kept));
        net.end(down[0]);
        net.wait(5 * SECOND);
        let asked_at = net.now();
        assert_eq!(refusal(&net.ask(&Pair::a_to_b())), Some(Refusal::CatchingUp));
        assert!(net.now() < asked_at + 10 * MILLISECOND && net.link(A, R1).usable);
        assert_eq!(net.status(A).machine.awaited_recorder, Some(recorder));
        if has_word {
            net.world().take_over(A.into())
        } else {
            net.end(down[1])
        }
        assert_eq!(retry(&mut net, &with_token(1)).keys, keys.keys);
        assert_eq!(net.status(A).frozen_bytes, 0);
    }
}

/// W2020.
#[test]
fn an_empty_disk_waits_for_no_witness_but_its_recorder_and_then_blames_no_other() {
    for away in [R1, R2, R3, R4, B] {
        let (mut net, recorder) = recorded();
        net.kill(away, DiskFate::Kept);
        net.restart(&[A], DiskFate::Empty);
        net.wait(2 * SECOND);
        assert_eq!(net.status(A).ready, away != recorder, "{away:?}");
        net.wait(10 * SECOND);
        assert_eq!(net.was_raised(AlarmKind::NoActive, AlarmSubject::Node(A)), away == recorder);
        assert!(!net.was_raised(AlarmKind::NoWitnesses, AlarmSubject::Node(A)), "four of five answer");
    }
}

#[test]
fn a_restart_that_lacks_its_recorder_and_a_quorum_says_both() {
    let (mut net, _) = recorded();
    [R1, R2, R3, R4, B].into_iter().for_each(|witness| _ = net.kill(witness, DiskFate::Kept));
    net.restart(&[A], DiskFate::Kept);
    net.wait(10 * SECOND);
    for kind in [AlarmKind::NoActive, AlarmKind::NoWitnesses] {
        assert!(net.was_raised(kind, AlarmSubject::Node(A)), "{kind:?}");
    }
}

#[test]
fn a_restart_fetches_only_the_facts_that_its_disk_may_lack() {
    let (mut net, _) = recorded();
    retry(&mut net, &with_token(1).with(|request| request.count = 32));
    net.wait(10 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    retry(&mut net, &with_token(2));
    let fetched = to_recorders(&net).filter_map(|(_, message)| match message {
        RecorderMessage::Sealed { facts, .. } => Some(facts.len()),
        _ => None,
    });
    assert_eq!(fetched.max(), Some(0));
}

#[test]
fn in_a_minority_a_node_serves_all_with_its_recorder_and_without_it_marks_keys_and_refuses_tokens() {
    for has_recorder in [true, false] {
        let (mut net, recorder) = recorded();
        let pair = Pair::new(1, B, A);
        let keys = net.ask(&pair).unwrap();
        let relay = if has_recorder { recorder } else { R1 };
        let split = net.begin(Fault::Partition(Partition::of(vec![A, B, relay])));
        net.rekey(&Pair::a_to_b());
        assert_eq!(net.collect(&pair, &keys).unwrap().possible_repeat, !has_recorder);
        assert_eq!(refusal(&net.ask(&with_token(1))), (!has_recorder).then_some(Refusal::CatchingUp));
        net.end(split);
        retry(&mut net, &with_token(1));
    }
}

/// The original still reaches its recorder, and hears from nobody else that it has been replaced.
#[test]
fn a_sealed_recorder_confirms_nothing_for_the_original() {
    let (mut net, recorder) = recorded();
    let asleep = [Fault::Pause(A), Fault::Cut(A, Cut::OriginalFromEveryone)].map(|fault| net.begin(fault));
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
    net.within(5 * SECOND, |net| {
        let call = net.world().call_copy(A, Request::Issue(Pair::a_to_b().request), Delivery::Whole);
        net.finish_asking(&Pair::a_to_b(), call).unwrap().is_ok()
    });
    net.end(copy);
    net.begin(Fault::Partition(Partition::of(vec![A, recorder])));
    let calls = [(); 3].map(|()| net.begin_asking(&Pair::a_to_b()));
    asleep.into_iter().for_each(|fault| net.end(fault));
    assert!(calls.into_iter().all(|call| net.finish_asking(&Pair::a_to_b(), call).unwrap().is_err()));
}

#[test]
fn a_site_has_a_recorder_only_while_its_standby_is_away_if_it_has_no_tokens() {
    let (mut net, _) = recorded();
    net.world().add_standby(A);
    net.within(5 * SECOND, |net| net.status(A).machine.covered && net.recorder(A).is_none());
    let down = net.begin(Fault::Kill(A, Crash::default()).at(Which::Standby));
    net.ask(&Pair::a_to_b()).unwrap();
    let recorder = net.recorder(A).unwrap();
    net.end(down);
    net.within(10 * SECOND, |net| net.recorder(A).is_none() && facts_at(net, recorder) == 0);
}

/// The second restore comes after the keys are back on both machines.
#[test]
fn a_wrapped_key_outlives_both_machines_disks_after_the_standby_has_returned() {
    for restores in [1, 2] {
        let (mut net, _) = recorded();
        let is_covered = |net: &mut Net| net.status(A).machine.covered;
        net.world().add_standby(A);
        net.within(5 * SECOND, is_covered);
        let (old, pair) = (net.back_up(), Pair::new(1, A, A));
        let down = net.begin(Fault::Kill(A, Crash::default()).at(Which::Standby));
        net.wait(SECOND);
        let [read, waiting] = [(); 2].map(|()| retry(&mut net, &pair));
        let recorder = net.recorder(A).unwrap();
        net.end(down);
        net.within(5 * SECOND, is_covered);
        net.collect(&pair, &read).unwrap();
        for _ in 0..restores {
            net.wait(5 * SECOND);
            net.restart(&[A], old);
        }
        net.wait(5 * SECOND);
        assert_eq!(net.collect(&pair, &waiting).unwrap().keys, waiting.keys);
        assert!(net.collect(&pair, &read).is_err());
        net.within(10 * SECOND, |net| facts_at(net, recorder) == 0);
    }
}

/// Each end has first had to do without the other for a while.
#[test]
fn two_sites_come_back_from_a_blackout_without_either_relay() {
    const EAST: NodeId = R3;
    for missing in [R1, R2] {
        let mut net = Net::warm_with(&[(A, R1), (A, R2), (R1, EAST), (R2, EAST)], Default::default());
        let pair = Pair::new(0, A, EAST);
        net.rekey(&Pair::new(1, A, A));
        for end in [A, EAST] {
            net.rekey(&pair);
            net.restart(&[end], DiskFate::Kept);
            net.wait(10 * SECOND);
        }
        assert_eq!([A, R1, R2, EAST].map(|node| net.recorder(node)), [Some(EAST), None, None, Some(A)]);
        let down = [A, R1, R2, EAST].map(|node| (node, net.kill(node, DiskFate::Kept)));
        down.into_iter().filter(|(node, _)| *node != missing).for_each(|(_, down)| net.end(down));
        net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
    }
}

/// `A` has answered these calls and been recovered, while `R1`, its recovery node, slept. Also returns both pauses.
fn recovered_unheard(
    meanwhile: fn(&mut Net, NodeId, DiskFate),
) -> (Net, Vec<(Pair, keybraid_core::Served)>, [FaultId; 2]) {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    mover.give_refuge(&"master-0".into(), A, Some(R1));
    mover.tell_all(net.world());
    net.wait(2 * SECOND);
    let old = net.back_up();
    // Their deeds fill several pages.
    let calls = Vec::from_iter((0..20).map(|number| {
        let pair = Pair::new(0, A, R2).with(|it| (it.retry, it.count) = (Some([number; 16]), 16));
        let keys = retry(&mut net, &pair);
        (Pair { node: R1, ..pair }, keys)
    }));
    let recorder = net.recorder(A).unwrap();
    let asleep = [A, R1].map(|node| net.begin(Fault::Pause(node)));
    net.wait(6 * SECOND);
    meanwhile(&mut net, recorder, old);
    (net, calls, asleep)
}

#[test]
fn a_recovery_node_refuses_tokens_until_the_site_is_back_if_the_recorder_has_lost_its_disk() {
    let losses: [fn(&mut Net, NodeId, DiskFate); 2] = [
        |net, recorder, _| net.restart(&[recorder], DiskFate::Empty),
        |net, recorder, old| net.restart(&[recorder], old),
    ];
    for lose in losses {
        let (mut net, calls, [site, heir]) = recovered_unheard(lose);
        net.end(heir);
        net.wait(5 * SECOND);
        retry(&mut net, &calls[0].0.clone().with(|it| it.retry = None));
        assert_eq!(refusal(&net.ask(&calls[0].0)), Some(Refusal::CatchingUp));
        net.end(site);
        calls.iter().for_each(|(pair, first)| assert_eq!(retry(&mut net, pair).keys, first.keys));
        retry(&mut net, &calls[0].0.clone().with(|it| it.retry = Some([99; 16])));
    }
}

#[test]
fn a_recorder_that_has_only_restarted_gives_a_recovery_node_every_token() {
    let (mut net, calls, [_, heir]) =
        recovered_unheard(|net, recorder, _| net.restart(&[recorder], DiskFate::Kept));
    net.end(heir);
    net.wait(5 * SECOND);
    calls.iter().for_each(|(pair, first)| assert_eq!(retry(&mut net, pair).keys, first.keys));
}

#[test]
fn a_restart_waits_for_no_standby_that_the_map_says_was_removed() {
    let mut net = Net::warm();
    net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2, R3]);
    [R1, R2, R3].into_iter().for_each(|node| net.world().add_standby(node));
    net.wait(5 * SECOND);
    // A witness's second machine is named while its first is away.
    let away = [R1, R2, R3].map(|node| {
        let away = net.begin(Fault::Kill(node, Crash::default()).at(Which::Side(Side::First)));
        net.wait(5 * SECOND);
        net.rekey_for(SECOND, &Pair::a_to_b());
        away
    });
    let (recorder, down) = (net.recorder(A).unwrap(), net.kill(A, DiskFate::Kept));
    away.into_iter().for_each(|fault| net.end(fault));
    net.wait(5 * SECOND);
    net.world().remove_standby(recorder);
    net.end(down);
    net.wait(5 * SECOND);
    // Until it has the edition that records the removal, its map might be from before that machine was added.
    let awaited = net.status(A).machine.awaited_recorder;
    assert!(awaited.is_some(), "it does not wait");
    net.world()
        .reconfigure(A, |config| Arc::make_mut(&mut config.topology).removed_standbys = [recorder].into());
    net.within(5 * SECOND, |net| net.try_rekey(&Pair::a_to_b()).is_ok());
}

/// The view that was being chosen comes to light only when the new run tries to choose its own.
#[test]
fn an_operators_word_outlasts_a_view_that_was_half_chosen() {
    for delay in (0..8).map(|step| step * MILLISECOND / 2) {
        let (mut net, recorder) = recorded();
        net.sent.clear();
        let proposes = |sent: &Sent| {
            sent.from == A && sent.to_voter().is_some_and(|(_, it)| matches!(it.verb, Verb::Accept(..)))
        };
        while !net.sent.iter().any(proposes) {
            net.sent.clear();
            assert!(net.step(net.now() + 10 * SECOND));
        }
        net.wait(delay);
        let down = net.kill(A, DiskFate::Kept);
        net.kill(recorder, DiskFate::Kept);
        net.end(down);
        net.within(5 * SECOND, |net| net.status(A).machine.awaited_recorder.is_some());
        net.world().take_over(A.into());
        retry(&mut net, &Pair::new(1, A, A));
    }
}

/// Calls with new tokens come every 16 ms from when the recorder is cut off. Returns the IDs in the order that they left.
fn ids_across_a_change(sync_time: Micros, delay: Micros) -> Vec<KeyId> {
    let (mut net, recorder) = recorded();
    net.world().sync_time = sync_time;
    for number in 200..230 {
        net.begin_asking(&with_token(number));
        net.wait(60 * MILLISECOND);
    }
    net.wait(SECOND + delay);
    net.answers.clear();
    net.begin(Fault::Cut(recorder, Cut::Everyone));
    let mut ids = Vec::new();
    for number in 0..37 {
        net.begin_asking(&with_token(number));
        let until = net.now() + 16 * MILLISECOND;
        while net.step(until) {
            let served = std::mem::take(&mut net.answers).into_values().flatten().flatten();
            ids.extend(served.map(|it| it.keys[0].0));
        }
    }
    assert_ne!(net.recorder(A), Some(recorder));
    ids
}

/// W2145.
#[test]
fn overlapping_calls_with_tokens_get_rising_ids_across_a_change_of_recorder() {
    let runs_out_of_order = || {
        let runs = [25, 40].into_iter().flat_map(|sync_ms| (0..6).map(move |step| (sync_ms, 9 * step)));
        let ids = runs
            .map(|(sync_ms, delay_ms)| ids_across_a_change(sync_ms * MILLISECOND, delay_ms * MILLISECOND));
        ids.inspect(|ids| assert!(ids.len() >= 30)).filter(|ids| !ids.is_sorted()).count()
    };
    assert_eq!(runs_out_of_order(), 0);
    #[cfg(debug_assertions)]
    {
        keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::PassTokens));
        assert!(runs_out_of_order() > 0, "the test stages nothing");
    }
}

/// W2400. A run that has ended will never catch up, so a site with a standby does not wait to see whether it does.
#[test]
fn a_token_outlives_both_disks_just_after_their_recorder_has_stopped_or_restarted() {
    for restarts in [true, false] {
        let (mut net, call) = (Net::warm(), |token| Pair::a_to_b().with(|it| it.retry = Some([token; 16])));
        net.world().add_standby(A);
        net.wait(5 * SECOND);
        net.ask(&call(1)).unwrap();
        net.wait(3 * SECOND);
        match net.recorder(A).unwrap() {
            recorder if restarts => net.restart(&[recorder], DiskFate::Kept),
            recorder => _ = net.kill(recorder, DiskFate::Kept),
        }
        net.wait(SECOND / 4);
        let keys = net.ask(&call(2)).unwrap();
        net.restart(&[A], DiskFate::Empty);
        crate::recovery::estates::retry_within(&mut net, 10 * SECOND, &call(2), &keys);
    }
}
