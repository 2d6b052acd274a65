//! W786. A retry gets its first keys, or is refused, wherever its master has gone.

use keybraid_bugs::open_bug;
use keybraid_core::Micros;
use keybraid_model::{Conditions, Place};
use keybraid_sim::world::Crash;

use super::*;
use crate::recovery::estates::{is_retried, retry_within, set_lifetime, set_protocol, sign_lifetime};

fn with_token(number: u8, pair: Pair) -> Pair {
    pair.with(|it| (it.retry, it.count) = (Some([number; 16]), 2))
}

fn at(node: NodeId, pair: &Pair) -> Pair {
    Pair { node, ..pair.clone() }
}

#[track_caller]
fn is_refused_for(net: &mut Net, time: Micros, pair: &Pair) {
    let end = net.now() + time;
    while net.now() < end {
        assert_eq!(refusal(&net.ask(pair)), Some(Refusal::CatchingUp));
        net.wait(SECOND / 4);
    }
}

#[test]
fn a_token_follows_its_master_from_home_to_home() {
    for slave_node in [B, A] {
        let (mut net, mut mover) = (Net::warm(), Mover::default());
        let (mut calls, mut home) = (Vec::new(), A);
        for (number, next) in (0..).zip([R1, B, R3, A]) {
            let pair = with_token(number, Pair::new(0, home, slave_node));
            calls.push((net.ask(&pair).unwrap(), pair));
            relocate(&mut net, &mut mover, "master-0", std::mem::replace(&mut home, next), next);
            calls.iter().for_each(|(first, pair)| retry_within(&mut net, SECOND, &at(home, pair), first));
        }
        calls.iter().for_each(|(first, pair)| _ = net.collect_within(SECOND, pair, first));
    }
}

#[test]
fn a_new_home_takes_no_token_for_new_while_the_old_one_is_silent() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "master-0", A, R1);
    retry_within(&mut net, SECOND, &at(R1, &pair), &first);
    let outage = net.kill(A, DiskFate::Kept);
    net.restart(&[R1], DiskFate::Kept);
    net.wait(2 * SECOND);
    retry_within(&mut net, SECOND, &at(R1, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R1, B)));

    net.restart(&[R1], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert!(!is_retried(&mut net, &at(R1, &pair), &first));
    net.end(outage);
    net.wait(2 * SECOND);
    retry_within(&mut net, SECOND, &at(R1, &pair), &first);
}

#[test]
fn a_home_hands_on_the_tokens_of_one_that_has_since_stopped() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "master-0", A, R1);
    net.wait(SECOND);
    net.kill(A, DiskFate::Kept);
    net.wait(SECOND);
    relocate(&mut net, &mut mover, "master-0", R1, R3);
    retry_within(&mut net, SECOND, &at(R3, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
}

#[test]
fn a_stopped_homes_recorder_gives_its_tokens() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    net.kill(A, DiskFate::Empty);
    relocate(&mut net, &mut mover, "master-0", A, R3);
    retry_within(&mut net, SECOND, &at(R3, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
    net.collect_within(SECOND, &pair, &first);
}

#[test]
fn its_recorder_is_waited_for_although_the_operator_did_not_reach_that() {
    for is_given_up in [false, true] {
        let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
        let (first, recorder) = (net.ask(&pair).unwrap(), net.recorder(A).unwrap());
        let home = if recorder == R1 { R2 } else { R1 };
        let [_, outage] = [A, recorder].map(|node| net.kill(node, DiskFate::Kept));
        relocate(&mut net, &mut Mover::default(), "master-0", A, home);
        net.wait(5 * SECOND);
        assert!(!is_retried(&mut net, &at(home, &pair), &first));
        if is_given_up {
            // W2851. The keys are the former home's, and so is their lifetime.
            set_lifetime(&mut net, &[home], 5);
            sign_lifetime(&mut net, A, 20);
            net.restart(&[home], DiskFate::Kept);
            net.world().declare_gone(recorder);
            is_refused_for(&mut net, 18 * SECOND, &at(home, &pair));
            net.within(10 * SECOND, |net| net.try_rekey(&with_token(8, Pair::new(0, home, B))).is_ok());
        } else {
            net.end(outage);
            retry_within(&mut net, 5 * SECOND, &at(home, &pair), &first);
        }
    }
}

/// W2321. The recorder cannot tell that its disk is the last, so only what it has counts.
#[test]
fn a_recorder_that_has_restarted_shows_no_token_to_be_new() {
    for disk in [DiskFate::Kept, DiskFate::Empty, DiskFate::CopyFrom(0)] {
        let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
        net.rekey(&with_token(6, Pair::a_to_b()));
        let copy = net.back_up();
        let (first, recorder) = (net.ask(&pair).unwrap(), net.recorder(A).unwrap());
        let home = if recorder == R1 { R2 } else { R1 };
        let outage = net.kill(A, DiskFate::Kept);
        net.restart(&[recorder], if disk == DiskFate::CopyFrom(0) { copy } else { disk });
        net.wait(3 * SECOND);
        relocate(&mut net, &mut Mover::default(), "master-0", A, home);
        let (pair, new) = (at(home, &pair), with_token(8, Pair::new(0, home, B)));
        match disk {
            DiskFate::Kept => retry_within(&mut net, 5 * SECOND, &pair, &first),
            _ => is_refused_for(&mut net, 10 * SECOND, &pair),
        }
        is_refused_for(&mut net, SECOND, &new);
        assert_eq!((net.status(home).awaited_tokens, net.status(home).doubted_tokens), (vec![], vec![A]));
        net.end(outage);
        retry_within(&mut net, 10 * SECOND, &pair, &first);
        net.within(5 * SECOND, |net| net.try_rekey(&new).is_ok());
        assert_eq!(net.status(home).doubted_tokens, []);
    }
}

/// Its disk is the last, but nothing shows that.
#[test]
fn a_recorder_that_has_only_restarted_would_hold_up_no_new_token() {
    let mut net = Net::warm();
    net.rekey(&with_token(7, Pair::a_to_b()));
    let recorder = net.recorder(A).unwrap();
    let home = if recorder == R1 { R2 } else { R1 };
    net.kill(A, DiskFate::Kept);
    net.restart(&[recorder], DiskFate::Kept);
    net.wait(3 * SECOND);
    relocate(&mut net, &mut Mover::default(), "master-0", A, home);
    net.wait(60 * SECOND);
    let refused = refusal(&net.try_rekey(&with_token(8, Pair::new(0, home, B))));
    open_bug("S3480", "Some(CatchingUp)", || assert!(refused.is_none(), "it is still {refused:?}"));
}

#[test]
fn one_that_was_replaced_before_its_node_stopped_holds_up_no_token() {
    let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    net.restart(&[net.recorder(A).unwrap()], DiskFate::Kept);
    net.wait(3 * SECOND);
    net.kill(A, DiskFate::Kept);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R3);
    retry_within(&mut net, SECOND, &at(R3, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
}

/// S3077. It never heard that it was replaced, and so still has deeds.
#[test]
fn nor_does_one_that_was_down_from_then_until_its_node_had_stopped() {
    let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    net.wait(3 * SECOND);
    let outage = net.kill(net.recorder(A).unwrap(), DiskFate::Kept);
    net.wait(5 * SECOND);
    net.kill(A, DiskFate::Kept);
    net.end(outage);
    net.wait(3 * SECOND);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R3);
    retry_within(&mut net, SECOND, &at(R3, &pair), &first);
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
}

/// `A` has three witnesses. Returns them, its recorder first.
fn three_witnesses() -> (Net, [NodeId; 3]) {
    let (mut net, mut witnesses) = (Net::warm(), [R1, R2, R3]);
    net.world().reconfigure(A, |config| config.witnesses = witnesses.to_vec());
    net.rekey(&with_token(6, Pair::a_to_b()));
    net.wait(5 * SECOND);
    witnesses.sort_by_key(|it| net.recorder(A) != Some(*it));
    (net, witnesses)
}

/// W3080. Of the two witnesses that chose its successor, one is down during the move and the other has forgotten.
#[test]
fn a_recorder_that_was_replaced_unawares_shows_no_token_to_be_new() {
    for goes_back in [false, true] {
        let ((mut net, [stale, mut next, mut third]), pair) =
            (three_witnesses(), with_token(7, Pair::a_to_b()));
        let copy = net.back_up();
        let cut = net.begin(Fault::Partition(Partition::of(vec![stale])));
        net.rekey_for(3 * SECOND, &Pair::new(1, A, A));
        let first = net.ask(&pair).unwrap();
        net.wait(5 * SECOND);
        if net.recorder(A) == Some(third) {
            std::mem::swap(&mut next, &mut third);
        }
        let outages = [A, third].map(|node| net.kill(node, DiskFate::Kept));
        net.restart(&[next], if goes_back { copy } else { DiskFate::Empty });
        net.end(cut);
        net.wait(3 * SECOND);
        relocate(&mut net, &mut Mover::default(), "master-0", A, B);
        net.end(outages[1]);
        is_refused_for(&mut net, 10 * SECOND, &at(B, &pair));
        assert_eq!((net.status(B).awaited_tokens, net.status(B).doubted_tokens), (vec![], vec![A]));
        net.end(outages[0]);
        retry_within(&mut net, 10 * SECOND, &at(B, &pair), &first);
    }
}

#[test]
fn witnesses_that_could_hide_no_later_recorder_hold_up_no_token() {
    let (down, kept, empty) = (None, Some(DiskFate::Kept), Some(DiskFate::Empty));
    for fates in [&[down][..], &[kept], &[empty], &[kept, kept]] {
        let ((mut net, witnesses), pair) = (three_witnesses(), with_token(7, Pair::a_to_b()));
        let first = net.ask(&pair).unwrap();
        net.kill(A, DiskFate::Kept);
        for (&witness, fate) in witnesses[1..].iter().zip(fates) {
            match fate {
                Some(disk) => net.restart(&[witness], *disk),
                None => _ = net.kill(witness, DiskFate::Kept),
            }
        }
        net.wait(3 * SECOND);
        relocate(&mut net, &mut Mover::default(), "master-0", A, B);
        retry_within(&mut net, 5 * SECOND, &at(B, &pair), &first);
        net.within(5 * SECOND, |net| net.try_rekey(&with_token(8, Pair::new(0, B, B))).is_ok());
    }
}

/// S3221. The new home had been given every token, so its own recorder stands in for its former home's.
#[test]
fn a_home_that_was_its_former_homes_recorder_can_lose_its_disk() {
    for changes_recorder in [false, true] {
        let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
        let (first, home) = (net.ask(&pair).unwrap(), net.recorder(A).unwrap());
        net.wait(3 * SECOND);
        relocate(&mut net, &mut mover, "master-0", A, home);
        net.wait(3 * SECOND);
        net.kill(A, DiskFate::Kept);
        net.wait(5 * SECOND);
        if changes_recorder {
            net.restart(&[net.recorder(home).unwrap()], DiskFate::Empty);
            net.wait(5 * SECOND);
        }
        net.restart(&[home], DiskFate::Empty);
        net.wait(10 * SECOND);
        let new = with_token(8, Pair::new(0, home, B));
        is_refused_for(&mut net, SECOND, &new);
        mover.vouch_for_earlier_stays("master-0", &[home.into()]);
        tell(&mut net, &mover, &EVERY_NODE);
        retry_within(&mut net, 5 * SECOND, &at(home, &pair), &first);
        net.rekey(&new);
    }
}

/// Returns the outage of its two machines. With no witnesses it has no recorder.
fn leave_a_stopped_site_with_a_standby(
    has_recorder: bool,
) -> (Net, Pair, Served, keybraid_sim::world::FaultId) {
    let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
    if !has_recorder {
        net.world().reconfigure(A, |config| config.witnesses.clear());
    }
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    let first = net.ask(&pair).unwrap();
    assert_eq!(net.recorder(A).is_some(), has_recorder);
    let outage = net.kill(A, DiskFate::Kept);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R3);
    (net, at(R3, &pair), first, outage)
}

#[test]
fn no_retry_gets_new_keys_while_a_site_that_had_no_recorder_is_away() {
    let (mut net, pair, first, outage) = leave_a_stopped_site_with_a_standby(false);
    net.rekey(&Pair::new(0, R3, B));
    for disk in [DiskFate::Kept, DiskFate::Empty] {
        is_refused_for(&mut net, 10 * SECOND, &pair);
        assert_eq!(net.status(R3).awaited_tokens, [], "a command would wait for a site that is off");
        net.restart(&[R3], disk);
        net.wait(10 * SECOND);
    }
    net.end(outage);
    net.wait(5 * SECOND);
    retry_within(&mut net, SECOND, &pair, &first);
    net.rekey(&with_token(8, Pair::new(0, R3, B)));
}

#[test]
fn such_a_site_holds_up_new_tokens_until_it_is_retired_or_once_for_a_lifetime() {
    for is_retired in [true, false] {
        let (mut net, ..) = leave_a_stopped_site_with_a_standby(false);
        let [second, third] = [8, 9].map(|number| with_token(number, Pair::new(0, R3, B)));
        set_lifetime(&mut net, &[R3], 20);
        sign_lifetime(&mut net, A, 20);
        net.restart(&[R3], DiskFate::Kept);
        net.wait(2 * SECOND);
        is_refused_for(&mut net, if is_retired { SECOND } else { 17 * SECOND }, &second);
        if is_retired {
            retire(&mut net, A);
        }
        net.within(5 * SECOND, |net| net.try_rekey(&second).is_ok());
        net.wait(SECOND);
        net.restart(&[R3], DiskFate::Kept);
        net.within(5 * SECOND, |net| net.try_rekey(&third).is_ok());
    }
}

#[test]
fn one_that_was_given_up_before_finalise_holds_up_none() {
    let mut net = Net::warm();
    set_protocol(&mut net, 5);
    net.world().reconfigure(A, |config| config.witnesses.clear());
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    net.kill(A, DiskFate::Kept);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R3);
    net.wait(SECOND);
    set_protocol(&mut net, keybraid_core::wire::AFTER_0_4);
    net.restart(&[R3], DiskFate::Kept);
    net.within(5 * SECOND, |net| net.try_rekey(&with_token(8, Pair::new(0, R3, B))).is_ok());
}

#[test]
fn a_stopped_site_with_a_standby_has_a_recorder_that_gives_its_tokens() {
    let (mut net, pair, first, _) = leave_a_stopped_site_with_a_standby(true);
    retry_within(&mut net, SECOND, &pair, &first);
}

#[test]
fn no_retry_gets_a_key_that_its_former_home_is_about_to_end_and_the_token_is_then_free() {
    for slave_node in [B, A] {
        let (mut net, pair) = (Net::warm(), with_token(7, Pair::new(0, A, slave_node)));
        set_lifetime(&mut net, &EVERY_NODE, 20);
        let (first, pair) = (net.ask(&pair).unwrap(), at(R1, &pair));
        relocate(&mut net, &mut Mover::default(), "master-0", A, R1);
        let mut last_offered = None;
        net.within(40 * SECOND, |net| {
            let has_expired = net.status(A).counters.keys_expired > 0;
            last_offered = is_retried(net, &pair, &first).then_some(net.now()).or(last_offered);
            has_expired
        });
        assert!(net.now() - last_offered.unwrap() >= SECOND / 2, "its slave had no time to collect it");
        net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
    }
}

#[test]
fn a_retry_gets_no_other_keys_just_after_its_own_were_finished() {
    let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    net.collect(&Pair::a_to_b(), &first).unwrap();
    net.wait(SECOND);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R1);
    is_retried(&mut net, &at(R1, &pair), &first);
}

/// K789. `A` ties a key to the token after the master has left, and before the master has used that.
#[test]
fn a_masters_former_home_would_choose_no_key_for_a_token_that_it_guesses() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::a_to_b()));
    relocate(&mut net, &mut mover, "master-0", A, R1);
    net.within(5 * SECOND, |net| net.try_rekey(&with_token(8, Pair::new(1, R1, B))).is_ok());
    let outage = net.kill(R1, DiskFate::Empty);
    net.world().reconfigure(A, |config| config.moves = Default::default());
    let mut chosen = None;
    net.within(5 * SECOND, |net| {
        chosen = net.ask(&pair).ok();
        chosen.is_some()
    });
    mover.tell_all(net.world());
    net.end(outage);
    net.wait(10 * SECOND);
    let is_given = (0..10).any(|_| is_retried(&mut net, &at(R1, &pair), chosen.as_ref().unwrap()));
    open_bug("K789", "its former home chose", || assert!(!is_given, "its former home chose the key"));
}

/// W1021.
#[test]
fn a_token_outlives_its_first_home_and_the_disk_of_its_next() {
    for changes_recorder in [false, true] {
        let (mut net, pair) = (Net::warm(), with_token(7, Pair::new(0, R2, B)));
        let first = net.ask(&pair).unwrap();
        relocate(&mut net, &mut Mover::default(), "master-0", R2, A);
        net.wait(3 * SECOND);
        retire(&mut net, R2);
        net.kill(R2, DiskFate::Empty);
        net.wait(5 * SECOND);
        if changes_recorder {
            let former = net.recorder(A).unwrap();
            let outage = net.kill(former, DiskFate::Kept);
            net.world().records_mut(former.into()).unwrap().retain(|name, _| name[0] != RECORDED_RECORD);
            net.wait(5 * SECOND);
            net.end(outage);
        }
        net.restart(&[A], DiskFate::Empty);
        retry_within(&mut net, 10 * SECOND, &at(A, &pair), &first);
    }
}

/// The master has a key that took two paths, and has moved to a spur. The disks were copied just before.
fn move_to_a_spur() -> (Net, Mover, Pair, Served, DiskFate) {
    let mut net = Net::warm_with(&[&THREE_PATHS[..5], &[(R3, B), (R4, B)]].concat(), Default::default());
    let (pair, mut mover) = (with_token(7, Pair::a_to_b()), Mover::default());
    let first = net.ask(&pair).unwrap();
    assert!(!first.single_path);
    net.wait(SECOND);
    let copy = net.back_up();
    relocate(&mut net, &mut mover, "master-0", A, R4);
    net.wait(2 * SECOND);
    (net, mover, pair, first, copy)
}

fn retry_over_one_path(net: &mut Net, pair: &Pair, first: &Served) {
    retry_within(net, 5 * SECOND, &at(R4, pair), first);
    assert!(net.ask(&at(R4, pair)).unwrap().single_path);
    net.wait(SECOND);
}

fn restart_destination(net: &mut Net, disk: DiskFate) {
    net.restart(&[B], disk);
    net.wait(10 * SECOND);
    net.world().take_over(B.into());
    net.wait(5 * SECOND);
}

/// K1002. The master's new home has `fault` as the destination's disk is lost or goes back.
#[test]
fn a_key_that_a_retry_has_fetched_over_one_path_is_marked_whatever_disks_are_lost() {
    let kill = |disk| Some(Fault::Kill(R4, Crash { disk, ..Crash::default() }));
    for fault in [None, Some(Fault::Pause(R4)), kill(DiskFate::Kept), kill(DiskFate::Empty)] {
        for (is_source_down, goes_back) in [(false, false), (true, false), (false, true), (true, true)] {
            let (mut net, _, pair, first, copy) = move_to_a_spur();
            let outage = is_source_down.then(|| net.kill(A, DiskFate::Kept));
            retry_over_one_path(&mut net, &pair, &first);
            let begun = fault.clone().map(|it| (matches!(it, Fault::Kill(..)), net.begin(it)));
            outage.into_iter().for_each(|outage| net.end(outage));
            let loss = net.kill(B, if goes_back { copy } else { DiskFate::Empty });
            net.wait(100 * MILLISECOND);
            net.end(loss);
            begun.into_iter().filter(|(is_kill, _)| *is_kill).for_each(|(_, kill)| net.end(kill));
            net.wait(10 * SECOND);
            net.world().take_over(B.into());
            net.wait(5 * SECOND);
            let is_marked = net.collect_within(10 * SECOND, &pair, &first).single_path;
            assert!(is_marked, "no mark after {fault:?}, {is_source_down}, {goes_back}");
        }
    }
}

#[test]
fn so_it_is_for_its_master_back_at_a_source_that_never_heard_of_that() {
    let (mut net, mut mover, pair, first, _) = move_to_a_spur();
    let outage = net.kill(A, DiskFate::Kept);
    retry_over_one_path(&mut net, &pair, &first);
    net.restart(&[R4], DiskFate::Empty);
    net.end(outage);
    net.wait(10 * SECOND);
    relocate(&mut net, &mut mover, "master-0", R4, A);
    retry_within(&mut net, 5 * SECOND, &pair, &first);
    assert!(net.ask(&pair).unwrap().single_path);
}

#[test]
fn a_later_retry_shows_that_the_key_has_since_taken_one_path_to_its_slave() {
    let (mut net, mut mover, pair, first, _) = move_to_a_spur();
    relocate(&mut net, &mut mover, "master-0", R4, R1);
    retry_within(&mut net, 5 * SECOND, &at(R1, &pair), &first);
    assert!(!net.ask(&at(R1, &pair)).unwrap().single_path);
    relocate(&mut net, &mut mover, "slave-0", B, R4);
    let pair = at(R1, &pair).with(|it| it.slave_node = R4);
    assert!(net.collect_within(5 * SECOND, &pair, &first).single_path);
    net.within(3 * SECOND, |net| net.ask(&pair).is_ok_and(|again| again.single_path));
}

#[test]
fn one_that_no_retry_has_fetched_is_not_while_its_destination_runs() {
    let (mut net, _, pair, first, _) = move_to_a_spur();
    net.restart(&[A, R4], DiskFate::Kept);
    net.wait(5 * SECOND);
    assert!(!net.collect_within(SECOND, &pair, &first).single_path);
}

#[test]
fn nor_is_one_whose_pair_refuses_one_path_or_whose_master_had_moved_before() {
    let (mut net, mut mover, ..) = move_to_a_spur();
    let picky = with_token(8, Pair::new(1, A, B)).with(|it| it.refuse_single_path = true);
    let pickys = net.ask(&picky).unwrap();
    relocate(&mut net, &mut mover, "master-1", A, R4);
    relocate(&mut net, &mut mover, "master-0", R4, A);
    net.wait(2 * SECOND);
    let later = with_token(9, Pair::a_to_b());
    let laters = net.ask(&later).unwrap();
    is_refused_for(&mut net, 2 * SECOND, &at(R4, &picky));
    restart_destination(&mut net, DiskFate::Empty);
    for (pair, keys) in [(picky, pickys), (later, laters)] {
        assert!(!net.collect_within(10 * SECOND, &pair, &keys).single_path);
    }
}

/// The disks and messages that are left are just those of a run in which a retry did fetch the key over one path.
#[test]
fn a_key_that_took_two_paths_has_no_mark_once_every_witness_of_that_is_lost() {
    let (mut net, _, pair, first, _) = move_to_a_spur();
    net.restart(&[R4], DiskFate::Empty);
    restart_destination(&mut net, DiskFate::Empty);
    let is_marked = net.collect_within(10 * SECOND, &pair, &first).single_path;
    open_bug("W2080", "it is marked", || assert!(!is_marked, "it is marked"));
}

#[test]
fn a_key_that_took_one_path_is_marked_though_its_pair_has_since_come_to_refuse_that() {
    for (goes_back, knew_terms) in [(false, false), (true, false), (true, true)] {
        let (mut net, _, pair, first, early) = move_to_a_spur();
        let copy = if knew_terms { net.back_up() } else { early };
        retry_over_one_path(&mut net, &pair, &first);
        restart_destination(&mut net, if goes_back { copy } else { DiskFate::Empty });
        let pair = pair.with(|it| it.refuse_single_path = true);
        assert!(net.collect_within(10 * SECOND, &pair, &first).single_path, "no mark, {goes_back}");
    }
}

/// Only the master's new home and the destination know of the one path, and both lose their disks.
#[test]
fn so_it_is_if_its_source_had_missed_that_and_its_destination_has_no_owner() {
    let is_marked = |source_returns: bool| {
        let (mut net, _, pair, first, early) = move_to_a_spur();
        let outage = net.kill(A, DiskFate::Kept);
        retry_over_one_path(&mut net, &pair, &first);
        net.restart(&[R4], DiskFate::Empty);
        if source_returns {
            net.end(outage);
        }
        restart_destination(&mut net, early);
        let reply = net.collect(&pair.with(|it| it.refuse_single_path = true), &first);
        // The checker takes a pair's terms to be fixed.
        std::mem::forget(net);
        reply.ok().is_none_or(|served| served.single_path)
    };
    assert_eq!([false, true].map(is_marked), [true; 2], "it was served with no mark");
}

/// K2407. The slave calls once all is quiet, or without a pause from the moment that his node starts.
#[test]
fn a_key_that_took_one_path_keeps_its_mark_when_both_of_its_nodes_have_bad_disks() {
    for (terms_narrow, is_eager) in [(false, false), (true, false), (true, true)] {
        let (mut net, _, pair, first, early) = move_to_a_spur();
        retry_over_one_path(&mut net, &pair, &first);
        net.restart(&[A], DiskFate::Empty);
        let pair = pair.with(|it| it.refuse_single_path = terms_narrow);
        if is_eager {
            net.restart(&[B], early);
            net.within(5 * SECOND, |net| net.world().node(B).is_some());
            net.world().take_over(B.into());
        } else {
            restart_destination(&mut net, early);
        }
        let is_marked = net.collect_within(20 * SECOND, &pair, &first).single_path;
        // The checker takes a pair's terms to be fixed.
        std::mem::forget(net);
        assert!(is_marked, "it was served with no mark: {terms_narrow} {is_eager}");
    }
}

/// The same steps, where the slave's node is the source's only witness. Its copy is from before the issue.
#[test]
fn so_it_would_if_its_deed_has_gone_back_with_its_destination() {
    let mut net = Net::warm_with(&[&THREE_PATHS[..5], &[(R3, B), (R4, B)]].concat(), Default::default());
    net.world().reconfigure(A, |config| config.witnesses = vec![B]);
    net.wait(5 * SECOND);
    (100..120).for_each(|token| drop(net.rekey(&with_token(token, Pair::a_to_b()))));
    net.wait(SECOND);
    assert_eq!(net.recorder(A), Some(B));
    let (early, pair) = (net.back_up(), with_token(7, Pair::a_to_b()));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut Mover::default(), "master-0", A, R4);
    net.wait(2 * SECOND);
    retry_over_one_path(&mut net, &pair, &first);
    let down = net.kill(A, DiskFate::Empty);
    net.restart(&[B], early);
    net.end(down);
    net.wait(10 * SECOND);
    net.world().take_over(B.into());
    let pair = pair.with(|it| it.refuse_single_path = true);
    let is_marked = net.collect_within(20 * SECOND, &pair, &first).single_path;
    // The checker takes a pair's terms to be fixed.
    std::mem::forget(net);
    open_bug("K4143", "no mark", || assert!(is_marked, "it was served with no mark"));
}

/// W2144. Its destination has restarted before it heard whose the key is.
#[test]
fn a_pair_that_has_always_refused_one_path_gets_no_mark_after_a_move() {
    for mover in ["master-0", "slave-0"] {
        let (mut net, mut pair) = (Net::warm(), Pair::a_to_b().with(|it| it.refuse_single_path = true));
        net.rekey_for(2 * SECOND, &pair);
        let (early, keys) = (net.back_up(), net.ask(&pair).unwrap());
        net.wait(5 * SECOND);
        net.restart(&[B], early);
        net.wait(5 * SECOND);
        relocate(&mut net, &mut Mover::default(), mover, if mover == "master-0" { A } else { B }, R1);
        if mover == "slave-0" {
            pair.request.slave_node = R1;
        }
        assert!(!net.collect_within(5 * SECOND, &pair, &keys).single_path, "{mover}");
    }
}

#[test]
fn so_it_is_for_a_retry_back_at_its_source() {
    let (mut net, mut mover, pair, first, _) = move_to_a_spur();
    retry_over_one_path(&mut net, &pair, &first);
    relocate(&mut net, &mut mover, "master-0", R4, A);
    let pair = pair.with(|it| it.refuse_single_path = true);
    retry_within(&mut net, 5 * SECOND, &pair, &first);
    assert!(net.ask(&pair).unwrap().single_path);
    // The checker takes a pair's terms to be fixed, and would call that mark a violation.
    std::mem::forget(net);
}

/// L2125. Release 0.4.0 tells a destination of every key that its pair does not refuse one path.
#[test]
fn no_key_from_before_finalise_is_taken_for_one_on_laxer_terms() {
    let (mut net, pair) = (Net::warm(), with_token(7, Pair::a_to_b()));
    set_protocol(&mut net, 5);
    let first = net.ask(&pair).unwrap();
    net.wait(5 * SECOND);
    net.restart(&[B], DiskFate::Kept);
    set_protocol(&mut net, keybraid_core::wire::AFTER_0_4);
    relocate(&mut net, &mut Mover::default(), "master-0", A, R1);
    net.wait(5 * SECOND);
    let pair = pair.with(|it| it.refuse_single_path = true);
    assert!(!net.collect_within(SECOND, &pair, &first).single_path);
}

/// L1310.
#[test]
fn a_masters_silent_new_home_holds_up_no_key_that_its_destination_has_lost() {
    let (mut net, _, pair, first, _) = move_to_a_spur();
    net.kill(R4, DiskFate::Kept);
    restart_destination(&mut net, DiskFate::Empty);
    net.wait(5 * SECOND);
    net.kill(A, DiskFate::Empty);
    net.wait(5 * SECOND);
    net.collect_within(10 * SECOND, &pair, &first);
}

/// P1001.
#[test]
fn a_master_does_not_wait_for_the_tokens_of_another_that_moved_with_it() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(255, Pair::a_to_b()));
    let batches = Vec::from_iter((0..70).map(|number| {
        let call = with_token(number, Pair::new(1, A, B)).with(|it| (it.count, it.key_bytes) = (128, 2));
        net.wait(300 * MILLISECOND);
        (net.ask(&call).unwrap(), at(R1, &call))
    }));
    let first = net.ask(&pair).unwrap();
    net.begin(Fault::Line(
        Conditions { round_trip_ms: 30.0, ..Conditions::default() }.at(Place::Between(vec![A], vec![R1])),
    ));
    net.wait(2 * SECOND);
    let names = ["master-0", "master-1"];
    names.iter().for_each(|name| mover.relocate(&(*name).into(), A, R1));
    tell(&mut net, &mover, &EVERY_NODE);
    names.iter().for_each(|name| mover.settle(net.world(), name, false, |_| true).unwrap());
    tell(&mut net, &mover, &EVERY_NODE);
    retry_within(&mut net, SECOND, &at(R1, &pair), &first);
    for (first, call) in batches.iter().step_by(23) {
        retry_within(&mut net, 10 * SECOND, call, first);
    }
}

/// W3020.
#[test]
fn a_stopped_homes_recorder_gives_the_tokens_that_came_from_a_retired_one() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), with_token(7, Pair::new(0, R2, B)));
    let first = net.ask(&pair).unwrap();
    relocate(&mut net, &mut mover, "master-0", R2, A);
    net.wait(3 * SECOND);
    retire(&mut net, R2);
    net.kill(R2, DiskFate::Empty);
    net.wait(5 * SECOND);
    net.kill(A, DiskFate::Kept);
    relocate(&mut net, &mut mover, "master-0", A, R4);
    retry_within(&mut net, 10 * SECOND, &at(R4, &pair), &first);
}

/// W3026.
#[test]
fn a_token_outlives_a_disk_although_its_slave_has_moved_and_the_pair_has_been_shielded() {
    for slave_node in [B, A] {
        let (mut net, pair) = (Net::warm(), with_token(7, Pair::new(0, A, slave_node)));
        let first = net.ask(&pair).unwrap();
        relocate(&mut net, &mut Mover::default(), "slave-0", slave_node, R1);
        net.restart(&[A], DiskFate::Empty);
        net.wait(5 * SECOND);
        let shielded = pair.with(|it| (it.slave_node, it.grade.shielded) = (R1, true));
        net.within(10 * SECOND, |net| {
            let id = net.begin_asking(&shielded);
            net.wait(DEADLINE);
            let again = net.answers[&id].clone().and_then(Result::ok);
            again.inspect(|again| assert!(again.keys == first.keys, "the retry got other keys")).is_some()
        });
    }
}
