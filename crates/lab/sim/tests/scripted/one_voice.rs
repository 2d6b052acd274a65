//! Only a machine that is current speaks for its node, whatever the clocks say.

use keybraid_core::{AuditEvent, Event, MILLISECOND, MachineId, NodeId, Refusal, Role, SECOND, Served, Side};
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, Partition, Request, Which};

use crate::net::*;

const FIRST: Which = Which::Side(Side::First);
const SECOND_MACHINE: Which = Which::Side(Side::Second);
const STANDBY: MachineId = MachineId { node: A, side: Side::Second };
const OLD: &[NodeId] = &[R1];
const NEW: &[NodeId] = &[R2, R3, R4];

fn power_cut(node: NodeId, disk: DiskFate) -> Fault {
    Fault::Kill(node, Crash { disk, silent: true, ..Crash::default() })
}

fn role(net: &mut Net, node: NodeId, side: Side) -> Role {
    net.world().machine(MachineId { node, side }).expect("it is running").role()
}

fn roles(net: &mut Net) -> [Role; 2] {
    [Side::First, Side::Second].map(|side| role(net, A, side))
}

/// `A` has a standby. Only its own two disks hold the pair's keys.
fn covered(voters: &[NodeId]) -> (Net, Pair) {
    let mut net = Net::warm();
    net.world().reconfigure(A, |config| config.witnesses = voters.into());
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    assert!(net.status(A).machine.covered);
    (net, Pair::new(0, A, A))
}

/// Draws on the reserves of the links between the pair's nodes.
fn spend(net: &mut Net, pair: &Pair) {
    let large = pair.clone().with(|request| request.count = 64);
    for _ in 0..20 {
        _ = net.try_ask(&large);
        net.wait(100 * MILLISECOND);
    }
}

#[track_caller]
fn assert_one_wins_at_most(net: &mut Net) {
    for _ in 0..2000 {
        net.wait(MILLISECOND);
        let is_alone = |side| net.world().machine(MachineId { node: A, side }).unwrap().is_alone();
        assert_ne!([Side::First, Side::Second].map(is_alone), [true; 2], "both have won");
    }
}

/// No copy runs, and nobody wins twice. The active machine is suspended, its standby serves, and all other machines are restored.
fn sleep_through_a_takeover_and_a_restore(links: &[(NodeId, NodeId)], nodes: &[NodeId], sleeper: NodeId) {
    let (mut net, pair) = (Net::warm_with(links, Default::default()), Pair::new(0, A, R1));
    net.world().add_standby(sleeper);
    net.wait(5 * SECOND);
    net.begin(Fault::DevicesDown);
    net.wait(3 * SECOND);
    let snapshot = net.back_up();
    // A suspended virtual machine receives nothing.
    let suspended =
        [Fault::Cut(sleeper, Cut::Everyone), Fault::Pause(sleeper)].map(|it| net.begin(it.at(FIRST)));
    net.wait(SECOND);
    assert_eq!(role(&mut net, sleeper, Side::Second), Role::Active);
    spend(&mut net, &pair);

    let others = nodes.iter().filter(|node| **node != sleeper);
    let mut down = Vec::from_iter(others.map(|node| net.kill(*node, snapshot)));
    down.push(net.begin(power_cut(sleeper, snapshot).at(SECOND_MACHINE)));
    net.wait(10 * SECOND);
    down.into_iter().for_each(|fault| net.end(fault));
    net.wait(2 * SECOND);
    suspended.into_iter().for_each(|fault| net.end(fault));
    net.wait(3 * SECOND);
    spend(&mut net, &pair);
}

#[test]
fn a_machine_that_was_taken_over_from_does_not_tell_its_neighbour_that_key_is_unspent() {
    sleep_through_a_takeover_and_a_restore(THREE_PATHS, &EVERY_NODE, R1);
}

#[test]
fn a_machine_that_was_taken_over_from_does_not_thaw_a_link_that_it_leads() {
    sleep_through_a_takeover_and_a_restore(THREE_PATHS, &EVERY_NODE, A);
}

#[test]
fn a_machine_that_was_taken_over_from_does_not_vouch_as_a_witness() {
    sleep_through_a_takeover_and_a_restore(&[(A, R1)], &[A, R1], R1);
}

/// It wakes to a confirmation from before the takeover, and to a call. Keys that it stored for a retry of that call
/// would be given out once its disk is the later one, under IDs below its successor's.
#[test]
fn a_confirmation_that_waited_through_a_pause_does_not_let_the_machine_store_keys_for_a_retry() {
    let (mut net, pair) = covered(NEW);
    net.rekey(&pair);
    let old_disk = net.back_up();
    let first = MachineId::first(A);
    net.world().call_machine(first, Request::Issue(pair.request.clone()), Delivery::Broken);
    net.wait(850);
    let asleep = [Fault::Cut(A, Cut::Everyone), Fault::Pause(A)].map(|it| net.begin(it.at(FIRST)));
    net.wait(SECOND);
    let last = net.rekey(&pair).keys[0].0;
    let retrying = pair.with(|request| request.retry = Some([7; 16]));
    net.world().call_machine(first, Request::Issue(retrying.request.clone()), Delivery::Broken);
    let down = net.begin(power_cut(A, old_disk).at(SECOND_MACHINE));
    net.wait(SECOND);
    net.end(asleep[1]);
    net.wait(SECOND / 2);
    [down, asleep[0]].into_iter().for_each(|fault| net.end(fault));
    net.wait(SECOND);
    assert!(net.rekey(&retrying).keys[0].0 > last);
}

fn cut_off_until_its_partner_restarts((disk, does_partner_hear_others): (DiskFate, bool)) {
    let (mut net, pair) = covered(NEW);
    net.rekey(&pair);
    let [from_partner, from_others] =
        [Cut::Everyone, Cut::OtherNodes].map(|cut| net.begin(Fault::Cut(A, cut).at(FIRST)));
    net.wait(SECOND);
    let waiting = net.ask(&pair).unwrap();
    let down = net.begin(power_cut(A, disk).at(SECOND_MACHINE));
    let deaf =
        (!does_partner_hear_others).then(|| net.begin(Fault::Cut(A, Cut::OtherNodes).at(SECOND_MACHINE)));
    [from_partner, down].into_iter().for_each(|fault| net.end(fault));
    for _ in 0..100 {
        let request = Request::Issue(pair.request.clone());
        let call = net.world().call_machine(MachineId::first(A), request, Delivery::Whole);
        if let Some(Ok(served)) = net.finish_asking(&pair, call) {
            assert!(served.keys[0].0 > waiting.keys[0].0, "an ID went back");
        }
        net.wait(20 * MILLISECOND);
    }
    deaf.into_iter().chain([from_others]).for_each(|fault| net.end(fault));
    net.collect_within(5 * SECOND, &pair, &waiting);
}

/// The first machine hears no other node. If its partner's disk is empty, only that one's new life shows what it missed.
#[test]
fn a_machine_that_was_cut_off_does_not_resume_with_a_partner_that_has_served_since() {
    let cases = [DiskFate::Kept, DiskFate::Empty].into_iter().flat_map(|disk| [(disk, true), (disk, false)]);
    cases.for_each(cut_off_until_its_partner_restarts);
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "an ID went back")]
fn resuming_after_a_takeover_would_issue_below_that_partner() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::ResumeAfterTakeover));
    a_machine_that_was_cut_off_does_not_resume_with_a_partner_that_has_served_since();
}

/// A node with one machine needs no vote, and would get none from voters that wait to hear from the second.
#[test]
fn a_machine_whose_standby_is_removed_serves_although_its_voters_have_restarted() {
    let (mut net, pair) = covered(NEW);
    let voters = [R2, R3, R4].map(|node| net.kill(node, DiskFate::Kept));
    net.begin(power_cut(A, DiskFate::Kept).at(SECOND_MACHINE));
    net.wait(SECOND);
    voters.into_iter().for_each(|fault| net.end(fault));
    net.world().remove_standby(A);
    net.wait(SECOND);
    net.rekey(&pair);
}

/// Only the first machine has the edition that drops the second, which is active.
#[test]
fn a_second_machine_that_has_been_dropped_does_not_win_against_the_first() {
    let (mut net, pair) = covered(NEW);
    net.world().hand_over(A);
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    net.world().command(MachineId::first(A), Event::Rearrange(Default::default()));
    net.begin(Fault::Cut(A, Cut::Partner));
    assert_one_wins_at_most(&mut net);
    net.collect(&pair, &keys).unwrap();
}

#[test]
fn a_machine_that_learns_that_it_is_shut_out_serves_no_more_even_if_it_was_alone() {
    let dropped = Event::Rearrange(keybraid_core::Machines { side: Side::Second, ..Default::default() });
    for event in [Event::Dismissed, dropped] {
        let (mut net, pair) = covered(NEW);
        net.begin(power_cut(A, DiskFate::Kept).at(FIRST));
        net.rekey_for(SECOND, &pair);
        net.world().command(STANDBY, event);
        net.wait(SECOND);
        net.world().take_over(STANDBY);
        net.wait(SECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
    }
}

#[test]
fn a_machine_that_stands_alone_cannot_lose_to_the_partner_that_is_then_shut_out() {
    let (mut net, pair) = covered(NEW);
    net.world().command(MachineId::first(A), Event::StandAlone(true));
    net.rekey_for(SECOND, &pair);
    assert!(net.status(A).machine.is_alone && roles(&mut net) == [Role::Active, Role::Standby]);
    net.begin(Fault::Cut(A, Cut::Partner));
    let pause = net.begin(Fault::Pause(A).at(FIRST));
    net.wait(SECOND);
    net.end(pause);
    net.wait(SECOND);
    assert_eq!(roles(&mut net), [Role::Active, Role::Waiting]);
}

/// Nothing has prepared for it, as with a CRL, and neither the voters nor the revoked machine have the edition yet.
#[test]
fn a_machine_that_hangs_up_on_a_revoked_partner_wins_the_vote() {
    for side in [Side::First, Side::Second] {
        let ((mut net, pair), survivor) = (covered(NEW), MachineId { node: A, side });
        net.wait(SECOND / 2);
        net.begin(Fault::Cut(A, Cut::Partner));
        net.begin(Fault::SlowDisk { node: A, sync_time: 5 * MILLISECOND }.at(Which::Side(side)));
        net.world().command(survivor, Event::PartnerRevoked);
        net.world().command(survivor.partner(), Event::Disconnected(survivor));
        net.wait(SECOND);
        assert_eq!(role(&mut net, A, side), Role::Active);
        net.rekey(&pair);
    }
}

#[test]
fn cover_returns_if_the_operator_never_ends_standing_alone() {
    let (mut net, pair) = covered(NEW);
    net.world().command(MachineId::first(A), Event::StandAlone(true));
    net.wait(59 * SECOND);
    assert!(!net.status(A).machine.covered);
    net.rekey_for(2 * SECOND, &pair);
    assert!(net.status(A).machine.covered);
}

/// The loser of a vote is sent every record of the winner's. A machine that was alone still holds its grants.
#[test]
fn a_machine_with_an_old_or_empty_disk_does_not_win_and_overwrite_its_partners_later_one() {
    for (was_alone, is_empty) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut net, pair) = covered(NEW);
        let disk = if is_empty { DiskFate::Empty } else { net.back_up() };
        net.wait(if was_alone { 60 * SECOND } else { 10 * MILLISECOND });
        let keys = net.ask(&pair).unwrap();
        let second = net.begin(power_cut(A, DiskFate::Kept).at(SECOND_MACHINE));
        net.wait(if was_alone { 2 * SECOND } else { 0 });
        let first = net.begin(power_cut(A, disk).at(FIRST));
        net.wait(10 * SECOND);
        net.end(first);
        net.wait(2 * SECOND);
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
        net.end(second);
        net.wait(5 * SECOND);
        net.collect_within(5 * SECOND, &pair, &keys);
    }
}

/// It believes that it needs no vote. Its partner may be down, and it may hear of that one before any witness answers.
#[test]
fn a_machine_with_a_map_from_before_its_standby_does_not_overwrite_that_one() {
    let cases = (0..3).flat_map(|disk| (0..4).map(move |fault| (disk, fault)));
    for ((disk, fault), stale_for) in cases.flat_map(|it| [(it, 30 * MILLISECOND), (it, 30 * SECOND)]) {
        println!("disk {disk}, fault {fault}, for {stale_for} µs");
        let (mut net, pair, first) = (Net::warm(), Pair::new(0, A, A), MachineId::first(A));
        let disk = [net.back_up(), DiskFate::Kept, DiskFate::Empty][disk];
        net.world().add_standby(A);
        net.wait(5 * SECOND);
        let down = net.begin(power_cut(A, disk).at(FIRST));
        net.wait(SECOND);
        let keys = net.ask(&pair).unwrap();
        let mut faults = vec![net.begin(Fault::Cut(A, Cut::Partner))];
        faults.extend((fault % 2 == 1).then(|| net.begin(power_cut(A, DiskFate::Kept).at(SECOND_MACHINE))));
        faults.extend((fault >= 2).then(|| net.begin(Fault::Cut(A, Cut::OtherNodes).at(FIRST))));
        net.world().set_old_map(first, true);
        net.end(down);
        net.wait(stale_for);
        let call = net.world().call_machine(first, Request::Issue(pair.request.clone()), Delivery::Whole);
        assert!(net.finish_asking(&pair, call).unwrap().is_err(), "it serves with no vote");
        net.world().set_old_map(first, false);
        net.wait(SECOND);
        faults.into_iter().for_each(|fault| net.end(fault));
        net.within(5 * SECOND, |net| net.status(A).machine.covered);
        net.collect(&pair, &keys).expect("the standby's disk is kept");
    }
}

#[test]
fn nor_does_it_issue_while_its_witnesses_are_silent() {
    let (mut net, pair, first) = (Net::warm(), Pair::a_to_b(), MachineId::first(A));
    net.rekey(&pair);
    net.world().add_standby(A);
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.wait(5 * SECOND);
    net.begin(power_cut(A, DiskFate::Kept).at(SECOND_MACHINE));
    let down = net.begin(power_cut(A, DiskFate::Empty).at(FIRST));
    let cut = net.begin(Fault::Partition(Partition::of(NEW.into())));
    net.world().set_old_map(first, true);
    net.end(down);
    for _ in 0..20 {
        net.wait(SECOND);
        let call = net.world().call_machine(first, Request::Issue(pair.request.clone()), Delivery::Whole);
        assert!(net.finish_asking(&pair, call).unwrap().is_err(), "it serves with no vote");
    }
    net.world().remove_standby(A);
    net.end(cut);
    net.within(10 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

#[test]
fn a_machine_that_hears_first_that_its_standby_has_left_serves_once_its_witnesses_have_too() {
    let (mut net, pair) = covered(NEW);
    let down = net.kill(A, DiskFate::Kept);
    net.begin(power_cut(A, DiskFate::Kept).at(SECOND_MACHINE));
    net.world().set_old_map(MachineId::first(A), true);
    net.end(down);
    net.wait(3 * SECOND);
    net.world().remove_standby(A);
    net.wait(2 * SECOND);
    net.rekey(&pair);
}

/// A lone machine's copy from the last second passes for its own disk, but only until its partner could take over.
#[test]
fn a_lone_machines_latest_copy_does_not_win_once_the_site_has_cover() {
    let mut cases = [0; 2];
    for (hears_voters, delay) in [false, true].into_iter().flat_map(|it| (0..15).map(move |nth| (it, nth))) {
        let (mut net, pair) = covered(NEW);
        let away = net.begin(Fault::Kill(A, Crash::default()).at(SECOND_MACHINE));
        net.wait(2 * SECOND);
        let disk = net.back_up();
        let keys = net.ask(&pair).unwrap();
        let cut = (!hears_voters).then(|| net.begin(Fault::Cut(A, Cut::OtherNodes).at(FIRST)));
        net.end(away);
        net.wait(delay * delay * 10 * MILLISECOND);
        let has_cover = net.status(A).machine.covered;
        let down = [(DiskFate::Kept, SECOND_MACHINE), (disk, FIRST)];
        let [second, first] = down.map(|(disk, which)| net.begin(power_cut(A, disk).at(which)));
        cut.into_iter().chain([first]).for_each(|fault| net.end(fault));
        net.wait(2 * SECOND);
        net.end(second);
        net.wait(2 * SECOND);
        if has_cover {
            net.collect(&pair, &keys).expect("a key that had cover is kept");
        }
        cases[usize::from(has_cover)] += 1;
    }
    assert!(cases[0] > 15 && cases[1] > 2, "{cases:?}");
}

/// L9. The partner has caught up, but only the recorder is in reach, so no view names it.
#[test]
fn nor_does_it_lose_a_key_that_was_issued_before_then() {
    let (mut net, _) = covered(NEW);
    let (pair, away) = (Pair::new(1, A, A), net.begin(Fault::Kill(A, Crash::default()).at(SECOND_MACHINE)));
    net.wait(2 * SECOND);
    net.rekey_for(5 * SECOND, &Pair::a_to_b());
    let (disk, recorder) = (net.back_up(), net.recorder(A).unwrap());
    let split = net.begin(Fault::Partition(Partition::of(vec![A, recorder])));
    net.end(away);
    let issued = Vec::from_iter((0..30).filter_map(|_| {
        net.wait(50 * MILLISECOND);
        net.ask(&pair).ok()
    }));
    let down = [(DiskFate::Kept, SECOND_MACHINE), (disk, FIRST)];
    let [second, first] = down.map(|(disk, which)| net.begin(power_cut(A, disk).at(which)));
    [split, first].into_iter().for_each(|fault| net.end(fault));
    net.wait(5 * SECOND);
    net.end(second);
    net.wait(5 * SECOND);
    issued.iter().for_each(|keys| _ = net.collect_within(5 * SECOND, &pair, keys));
    net.rekey(&pair);
}

/// Both machines lose power and come back together, so their disks alone decide which one overwrites the other.
#[track_caller]
fn assert_outlasts_a_restart_of_both(
    net: &mut Net,
    pair: &Pair,
    keys: &Served,
    away: keybraid_sim::world::FaultId,
) {
    let down = net.kill(A, DiskFate::Kept);
    net.end(away);
    net.end(down);
    net.wait(2 * SECOND);
    net.collect(pair, keys).expect("the disk that has the key is the later one");
}

#[test]
fn a_machine_that_is_behind_does_not_outrank_its_partner_because_its_clock_is_ahead() {
    let mut served = 0;
    for delay in (0..1500).step_by(50) {
        let (mut net, pair) = covered(NEW);
        net.begin(Fault::ClockJump { node: A, by_ms: 1000 }.at(SECOND_MACHINE));
        net.world().hand_over(A);
        net.wait(delay);
        let cut = net.begin(Fault::Cut(A, Cut::Everyone).at(SECOND_MACHINE));
        net.wait(2 * SECOND);
        let Ok(keys) = net.ask(&pair) else { continue };
        assert_outlasts_a_restart_of_both(&mut net, &pair, &keys, cut);
        served += 1;
    }
    assert_eq!(served, 30);
}

/// The second machine served alone, with a fast clock and through restarts. The voters may have forgotten that.
#[test]
fn a_disk_that_took_over_on_an_operators_word_outranks_the_one_that_it_left_behind() {
    for (disk, is_blackout) in
        [DiskFate::Kept, DiskFate::Empty].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut net, pair) = covered(NEW);
        net.begin(Fault::ClockJump { node: A, by_ms: 120_000 }.at(SECOND_MACHINE));
        let first = net.begin(power_cut(A, disk).at(FIRST));
        for _ in 0..3 {
            net.wait(SECOND);
            let restart = net.begin(Fault::Kill(A, Crash::default()).at(SECOND_MACHINE));
            net.end(restart);
        }
        net.wait(SECOND);
        net.rekey(&pair);
        let second = net.begin(power_cut(A, DiskFate::Kept).at(SECOND_MACHINE));
        net.restart(if is_blackout { NEW } else { &[] }, DiskFate::Kept);
        net.end(first);
        net.wait(SECOND);
        net.world().take_over(MachineId::first(A));
        net.wait(SECOND);
        let keys = net.ask(&pair).unwrap();
        assert_outlasts_a_restart_of_both(&mut net, &pair, &keys, second);
    }
}

#[test]
fn a_history_that_was_abandoned_neither_stops_a_takeover_nor_outranks_the_present_one() {
    let (mut net, pair) = covered(NEW);
    let snapshot = net.back_up();
    let ahead = net.begin(Fault::ClockJump { node: A, by_ms: 86_400_000 }.at(SECOND_MACHINE));
    for _ in 0..5 {
        net.world().hand_over(A);
        net.wait(4 * SECOND);
    }
    let (abandoned, down) = (net.back_up(), net.kill(A, snapshot));
    net.end(ahead);
    net.end(down);
    net.wait(3 * SECOND);
    let keys = net.ask(&pair).unwrap();
    let second = net.begin(power_cut(A, abandoned).at(SECOND_MACHINE));
    net.rekey_for(2 * SECOND, &Pair::new(1, A, B));
    assert_outlasts_a_restart_of_both(&mut net, &pair, &keys, second);
}

/// Every disk goes back, so no witness or voter knows how far its numbers had come.
#[test]
fn nor_does_one_that_the_whole_network_has_forgotten() {
    let (mut net, pair) = covered(NEW);
    let snapshot = net.back_up();
    for _ in 0..5 {
        let crash = net.begin(power_cut(A, DiskFate::Kept).at(Which::Active));
        net.wait(SECOND);
        net.end(crash);
        net.wait(3 * SECOND);
    }
    let abandoned = net.back_up();
    net.restart(&EVERY_NODE, snapshot);
    net.wait(5 * SECOND);
    let keys = net.ask(&pair).unwrap();
    let second = net.begin(power_cut(A, abandoned).at(SECOND_MACHINE));
    assert_outlasts_a_restart_of_both(&mut net, &pair, &keys, second);
}

#[test]
fn one_machine_wins_at_most_if_both_go_back_to_before_a_change_of_voters_and_one_goes_forward_again() {
    let (mut net, _) = covered(OLD);
    let (before, old_settings) = (net.back_up(), net.world().config(A).clone());
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.wait(5 * SECOND);
    let (after, new_settings) = (net.back_up(), net.world().config(A).clone());
    let down = net.kill(A, before);
    net.world().reconfigure(A, |config| *config = old_settings);
    net.end(down);
    net.wait(5 * SECOND);
    net.begin(Fault::Cut(A, Cut::Partner));
    let down = net.begin(power_cut(A, after).at(FIRST));
    net.world().configure(MachineId::first(A), &new_settings);
    net.end(down);
    assert_one_wins_at_most(&mut net);
}

#[test]
fn one_machine_wins_at_most_if_both_lose_their_disks_during_a_change_of_voters_and_one_is_restored() {
    let (mut net, _) = covered(OLD);
    let (before, old_settings) = (net.back_up(), net.world().config(A).clone());
    let down = net.kill(A, DiskFate::Empty);
    net.world().reconfigure(A, |config| config.witnesses = NEW.into());
    net.end(down);
    net.wait(5 * SECOND);
    net.begin(Fault::Cut(A, Cut::Partner));
    let down = net.begin(power_cut(A, before).at(FIRST));
    net.world().configure(MachineId::first(A), &old_settings);
    net.end(down);
    assert_one_wins_at_most(&mut net);
}

/// The second machine reaches the voter's copy, and the first, once the copy has gone, the original.
#[test]
fn two_copies_of_one_voter_are_not_two_votes() {
    let (mut net, _) = covered(OLD);
    net.begin(Fault::Partition(Partition::of(vec![A, R1])));
    let asleep = net.begin(Fault::Pause(R1));
    let copy = net.begin(Fault::SecondCopy { node: R1, copy_is_left: false });
    net.wait(5 * SECOND);
    let apart = net.begin(Fault::Cut(A, Cut::Everyone).at(FIRST));
    net.wait(2 * SECOND);
    assert_eq!(roles(&mut net), [Role::Waiting, Role::Active]);
    net.begin(Fault::Cut(A, Cut::Everyone).at(SECOND_MACHINE));
    net.end(copy);
    net.end(asleep);
    net.end(apart);
    assert_one_wins_at_most(&mut net);
}

/// Each would leave a reply and an audit entry in memory, until the machine could commit again.
#[test]
fn a_machine_that_waits_for_the_vote_hands_no_key_to_a_call_that_it_refuses() {
    let (mut net, pair) = covered(NEW);
    let keys = net.ask(&pair).unwrap();
    let voters = Vec::from_iter(NEW.iter().map(|voter| net.kill(*voter, DiskFate::Kept)));
    let down = net.begin(power_cut(A, DiskFate::Kept).at(SECOND_MACHINE));
    net.wait(SECOND);
    net.world().trail(MachineId::first(A));
    for _ in 0..100 {
        let call = net.world().call_machine(MachineId::first(A), pair.collection(&keys), Delivery::Whole);
        assert_eq!(refusal(&net.finish_collecting(&pair, &keys, call).unwrap()), Some(Refusal::CatchingUp));
    }
    net.wait(SECOND);
    net.end(down);
    net.wait(2 * SECOND);
    let trail = net.world().trail(MachineId::first(A));
    assert_eq!(trail.iter().filter(|entry| entry.event == AuditEvent::Delivered).count(), 0);
    voters.into_iter().for_each(|voter| net.end(voter));
    net.collect_within(SECOND, &pair, &keys);
}
