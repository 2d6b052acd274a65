//! Two processes run as one node.

mod leftovers;
mod many_leftovers;

use keybraid_core::view::register::Verb;
use keybraid_core::wire::{MachineMessage, Message, Packet, PoolMessage, Seat};
use keybraid_core::{
    AlarmKind, AlarmSubject, MILLISECOND, MachineId, MachineStatus, NodeId, Refusal, Role, SECOND, Served,
    Side,
};
use keybraid_sim::world::{
    Crash, Cut, DEFAULT_SYNC, Delivery, DiskFate, Fault, FaultId, Partition, Request, Which,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::net::*;

const SIDES: [Side; 2] = [Side::First, Side::Second];

fn copy_of(node: NodeId, copy_is_left: bool) -> Fault {
    Fault::SecondCopy { node, copy_is_left }
}

/// The original does not answer in time, so the copy becomes the holder at every peer that it reaches.
fn copy_during_a_pause(net: &mut Net, node: NodeId, copy_is_left: bool) -> FaultId {
    let (pause, copy) = (net.begin(Fault::Pause(node)), net.begin(copy_of(node, copy_is_left)));
    net.wait(300 * MILLISECOND);
    net.end(pause);
    copy
}

#[track_caller]
fn assert_takes_in_key(net: &mut Net, node: NodeId) {
    let before = net.status(node).links;
    net.within(5 * SECOND, |net| {
        let links = net.status(node).links;
        links.iter().zip(&before).all(|(now, before)| now.usable && now.intake_bytes > before.intake_bytes)
    });
}

#[test]
fn whichever_copy_is_left_serves_again_once_it_is_restarted_or_if_it_never_lost() {
    let cases = [A, R1, B].into_iter().flat_map(|node| [(node, false), (node, true)]);
    for (node, copy_is_left, copy_wins) in
        cases.flat_map(|(node, left)| [(node, left, false), (node, left, true)])
    {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(SECOND, &pair);
        let waiting = net.ask(&pair).unwrap();
        let copy = match copy_wins {
            true => copy_during_a_pause(&mut net, node, copy_is_left),
            false => net.begin(copy_of(node, copy_is_left)),
        };
        net.wait(2 * SECOND);
        net.end(copy);
        net.wait(2 * SECOND);

        assert!(net.status(node).alarms.iter().any(|alarm| alarm.kind == AlarmKind::SecondCopy));
        let is_replaced = net.status(node).machine.role == Role::Replaced;
        assert_eq!(is_replaced, copy_wins != copy_is_left, "the wrong copy has stopped");
        net.world().restart_replaced();
        net.wait(2 * SECOND);
        assert!(net.status(node).ready);
        assert_takes_in_key(&mut net, node);
        net.collect_within(SECOND, &pair, &waiting);
        net.rekey_for(2 * SECOND, &pair);
    }
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "the wrong copy has stopped")]
fn the_wrong_one_would_stop_if_peers_never_gave_up_a_silent_holder() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::RefuseForEver));
    whichever_copy_is_left_serves_again_once_it_is_restarted_or_if_it_never_lost();
}

#[test]
fn the_holder_keeps_its_node_and_its_reserves_while_it_answers() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    let (run, copy) = (net.status(A).run, net.begin(copy_of(A, false)));
    net.rekey_for(10 * SECOND, &pair);
    assert_eq!(net.world().second_copy(A).unwrap().role(), Role::Replaced);
    assert!(net.status(A).alarms.iter().any(|alarm| alarm.kind == AlarmKind::SecondCopy));
    net.end(copy);
    net.rekey_for(2 * SECOND, &pair);
    assert_eq!(net.status(A).run, run);
    assert!(!net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
}

/// The original's announcement is replayed on the copy's connections, while the original sleeps.
#[test]
fn one_copy_stops_although_peers_have_been_told_that_it_is_the_other() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    let is_here =
        |it: &&Sent| it.from == A && matches!(it.packet, Packet::Machine(MachineMessage::Here { .. }));
    let here = net.sent.iter().rfind(is_here).unwrap().bytes.clone();
    let cut = net.begin(Fault::Cut(A, Cut::OriginalFromEveryone));
    net.begin(copy_of(A, true));
    net.wait(SECOND);
    [R1, R2, R3, R4, B].into_iter().for_each(|peer| net.world().inject(A, peer, here.clone()));
    net.wait(SECOND);
    net.end(cut);
    net.wait(5 * SECOND);
    let roles = [net.world().machine(A.into()).unwrap().role(), net.world().second_copy(A).unwrap().role()];
    assert_eq!(roles, [Role::Replaced, Role::Active]);
}

/// Nothing can tell a copy that has gone from one that is paused, and it may hold keys that no other disk does.
#[test]
fn a_copy_that_has_lost_stays_stopped_whatever_befalls_it_or_the_winner() {
    for fault in
        [Fault::Pause(A), Fault::Partition(Partition::of(vec![A])), Fault::Kill(R1, Default::default())]
    {
        for copy_wins in [false, true] {
            let mut net = Net::warm();
            _ = if copy_wins { copy_during_a_pause(&mut net, A, true) } else { net.begin(copy_of(A, true)) };
            net.wait(10 * SECOND);
            let held_up = net.begin(fault.clone());
            net.wait(6 * SECOND);
            net.end(held_up);
            for _ in 0..100 {
                net.wait(50 * MILLISECOND);
                let mut roles = [net.status(A).machine.role, net.world().second_copy(A).unwrap().role()];
                roles.rotate_left(usize::from(copy_wins));
                assert_eq!(roles, [Role::Active, Role::Replaced], "after {fault:?}");
            }
        }
    }
}

#[test]
fn an_original_that_lost_refuses_every_call_and_says_why() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    copy_during_a_pause(&mut net, A, false);
    for _ in 0..200 {
        net.wait(50 * MILLISECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
        assert_eq!((net.status(A).machine.role, net.status(A).ready), (Role::Replaced, false));
    }
    assert!(net.was_raised(AlarmKind::SecondCopy, AlarmSubject::Node(A)));
    assert!(net.world().second_copy(A).unwrap().status().links.iter().all(|link| link.usable));
}

/// The original is never told to stop, so its sessions with that neighbour must open again.
#[test]
fn a_copy_that_only_one_neighbour_saw_leaves_no_link_stuck() {
    let mut net = Net::warm();
    let apart = net.begin(Fault::Partition(Partition::of(vec![A, R1])));
    let copy = copy_during_a_pause(&mut net, A, false);
    net.wait(2 * SECOND);
    assert_eq!(net.status(A).machine.role, Role::Active);
    net.end(copy);
    net.end(apart);
    assert_takes_in_key(&mut net, A);
    net.rekey_for(2 * SECOND, &Pair::a_to_b());
}

#[test]
fn a_restart_is_not_taken_for_a_copy_although_the_clock_has_gone_back() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    net.begin(Fault::ClockJump { node: A, by_ms: -600_000 });
    let crash = Crash { silent: true, ..Default::default() };
    let kill = net.begin(Fault::Kill(A, crash));
    net.end(kill);
    net.wait(SECOND);
    net.rekey_for(2 * SECOND, &pair);
    assert!(!net.was_raised(AlarmKind::SecondCopy, AlarmSubject::Node(A)));
}

/// Too few witnesses see the copy for the original to stop, but the source has bound keys with it.
#[test]
fn a_copy_that_any_peer_calls_replaced_does_not_say_that_a_key_is_unknown() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, R1, B));
    net.rekey_for(SECOND, &pair);
    net.begin(Fault::Partition(Partition::of(vec![R1, B])));
    copy_during_a_pause(&mut net, B, false);
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    assert_eq!(net.status(B).machine.role, Role::Active);
    assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
}

#[test]
fn a_key_that_was_bound_with_a_copy_is_not_called_unknown_however_long_its_source_is_down() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, R1, B));
    net.rekey_for(SECOND, &pair);
    let apart = net.begin(Fault::Partition(Partition::of(vec![R1, B])));
    let copy = copy_during_a_pause(&mut net, B, false);
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    let source_is_down = net.kill(R1, DiskFate::Kept);
    net.end(copy);
    net.end(apart);
    for _ in 0..20 {
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
        net.wait(500 * MILLISECOND);
    }
    net.end(source_is_down);
    net.collect_within(5 * SECOND, &pair, &keys);
}

/// The earlier one may have leased higher IDs before it stopped, and the next stamp is up to 4 s away.
#[test]
fn the_later_copy_asks_each_witness_again_that_has_heard_from_the_earlier() {
    let mut net = Net::warm();
    net.begin(copy_of(A, true));
    net.wait(SECOND);
    for _ in 0..4 {
        let first = net.sent.len();
        net.wait(500 * MILLISECOND);
        assert!(net.sent[first..].iter().any(|sent| sent.from == A && sent.to_voter().is_some()));
    }
}

/// The new node would give the call a whole deadline of its own.
#[test]
fn a_call_that_waits_for_the_node_to_start_again_is_still_answered_in_time() {
    for delay_ms in (0..60).step_by(5) {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        net.kill(A, DiskFate::Kept);
        net.restart(&[B], DiskFate::Empty);
        net.wait(SECOND);
        net.begin(Fault::SlowDisk { node: B, sync_time: 30 * MILLISECOND });
        let copy = net.begin(copy_of(B, false));
        net.wait(4 * MILLISECOND);
        net.end(copy);
        net.wait(delay_ms * MILLISECOND);
        let asked_at = net.now();
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
        assert!(net.now() <= asked_at + 200 * MILLISECOND);
    }
}

/// The original wakes with a reserve in memory that its copy has spent, and the other end has it again too.
#[test]
fn a_grant_that_is_under_way_when_the_disk_turns_out_old_is_dropped() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.wait(10 * SECOND);
    net.begin(Fault::DevicesDown);
    let (old_disk, pause) = (net.back_up(), net.begin(Fault::Pause(R1)));
    let copy = net.begin(copy_of(R1, false));
    let large = pair.with(|request| request.count = 64);
    let spend = |net: &mut Net| (0..10).for_each(|_| _ = net.try_rekey(&large));
    net.wait(200 * MILLISECOND);
    spend(&mut net);
    net.end(copy);
    net.restart(&[B], old_disk);
    net.wait(3 * SECOND);
    let woke = net.sent.len();
    net.end(pause);
    net.wait(10 * MILLISECOND);
    net.world().restart_replaced();
    net.wait(SECOND);
    assert!(net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(R1)));
    let mut told =
        net.sent[woke..].iter().filter(|sent| sent.from == R1).flat_map(|sent| sent.packet.messages());
    assert!(!told.any(|message| matches!(message, Message::Pool(PoolMessage::Grant(_)))));
    spend(&mut net);
}

/// Operators say falsely that partners have stopped, so both machines of several nodes serve, from one
/// reserve. Only the order of IDs goes unchecked. Returns how often both served in one round.
fn false_word_storm(seed: u64) -> u32 {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut net, ends) = (Net::warm(), [(A, B), (A, R1), (B, A), (A, A)]);
    let paired = Vec::from_iter(EVERY_NODE.into_iter().filter(|node| *node == A || rng.random_ratio(2, 3)));
    paired.iter().for_each(|node| net.world().add_standby(*node));
    net.wait(2 * SECOND);
    if rng.random_ratio(3, 4) {
        net.begin(Fault::DevicesDown);
    }
    let split = Vec::from_iter(paired.into_iter().filter(|node| *node == A || rng.random()));
    split.iter().for_each(|node| _ = net.begin(Fault::Cut(*node, Cut::Partner)));
    if rng.random() {
        split.iter().for_each(|node| _ = net.begin(Fault::Cut(*node, Cut::OtherSide)));
    }
    let (mut faults, mut calls, mut both_served) = (Vec::new(), 0, 0);
    for _ in 0..30 {
        let (node, side) = (*split.choose(&mut rng).unwrap(), *SIDES.choose(&mut rng).unwrap());
        match rng.random_range(0..10) {
            0 | 1 => faults.push(net.begin(Fault::Cut(node, Cut::OtherNodes).at(Which::Side(side)))),
            2 => {
                let nodes = Vec::from_iter(EVERY_NODE.into_iter().filter(|_| rng.random()));
                faults.push(net.begin(Fault::Partition(Partition::of(nodes))));
            }
            3 => {
                let kill = net.begin(Fault::Kill(node, Default::default()).at(Which::Side(side)));
                net.end(kill);
            }
            4..=6 if !faults.is_empty() => net.end(faults.swap_remove(rng.random_range(0..faults.len()))),
            _ => {}
        }
        for machine in split.iter().flat_map(|&node| SIDES.map(|side| MachineId { node, side })) {
            if rng.random_ratio(1, 3) {
                net.world().take_over(machine);
            }
        }
        net.wait(rng.random_range(0..300 * MILLISECOND));
        let (node, slave_node) = *ends.choose(&mut rng).unwrap();
        let request = Pair::new(0, node, slave_node).with(|it| it.count = rng.random_range(1..32)).request;
        let served = net.world().machines_of(node).filter(|machine| {
            // Under a number of its own, a call is held to no earlier ID.
            calls += 1;
            let pair = Pair { number: calls, node, request: request.clone() };
            let call = net.world().call_machine(*machine, Request::Issue(request.clone()), Delivery::Whole);
            let Some(Ok(keys)) = net.finish_asking(&pair, call) else { return false };
            for machine in net.world().machines_of(slave_node) {
                let call = net.world().call_machine(machine, pair.collection(&keys), Delivery::Whole);
                net.finish_collecting(&pair, &keys, call);
            }
            true
        });
        both_served += u32::from(served.count() == 2 && split.contains(&node));
    }
    both_served
}

#[test]
fn a_false_take_over_issues_no_key_or_id_twice_and_uses_no_pad_twice() {
    let both_served: u32 = (0..500).map(false_word_storm).sum();
    assert!(both_served > 60, "{both_served}");
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "Reused")]
fn a_false_take_over_would_use_key_twice_if_an_old_disk_were_trusted() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::TrustOldDisk));
    (0..200).for_each(|seed| _ = false_word_storm(seed));
}

/// The winner takes the copy for its partner and gives its grants back, so the voters would let the original win too.
#[test]
fn a_machine_that_was_replaced_does_not_resume_although_its_copy_has_caught_up_in_its_place() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let first = |fault: Fault| fault.at(Which::Side(Side::First));
    net.world().add_standby(A);
    net.wait(2 * SECOND);
    net.rekey_for(SECOND, &pair);
    let (cut_off, paused) =
        (net.begin(first(Fault::Cut(A, Cut::Everyone))), net.begin(first(Fault::Pause(A))));
    net.wait(SECOND);
    let last = net.rekey(&pair).keys[0].0;
    net.end(cut_off);
    let copy = net.begin(first(copy_of(A, false)));
    net.within(2 * SECOND, |net| net.status(A).machine.covered);
    assert_eq!(net.world().second_copy(A).unwrap().role(), Role::Standby);
    net.begin(Fault::Kill(A, Default::default()).at(Which::Side(Side::Second)));
    // The copy would otherwise take the vote first, and so stop the original.
    net.end(copy);
    net.end(paused);
    for _ in 0..200 {
        assert!(net.try_ask(&pair).into_iter().flatten().all(|served| served.keys[0].0 > last));
        assert!(!net.world().machine(MachineId::first(A)).unwrap().is_alone(), "it has won with an old disk");
        net.wait(10 * MILLISECOND);
    }
}

#[cfg(debug_assertions)]
#[test]
#[should_panic(expected = "it has won with an old disk")]
fn it_would_resume_if_voters_took_any_disk() {
    keybraid_core::planted::plant(Some(keybraid_core::planted::Bug::ClaimWithAnyDisk));
    a_machine_that_was_replaced_does_not_resume_although_its_copy_has_caught_up_in_its_place();
}

/// It reads that it was replaced only after the copy has gone. By then no other node remembers the copy.
#[test]
fn a_process_that_slept_through_its_copy_does_not_spend_the_same_reserve() {
    let mut net = Net::warm_with(&[(A, R1)], Default::default());
    net.wait(10 * SECOND);
    net.begin(Fault::DevicesDown);
    let (old_disk, pause) = (net.back_up(), net.begin(Fault::Pause(A)));
    let copy = net.begin(copy_of(A, false));
    let large = Pair::new(0, R1, A).with(|request| request.count = 64);
    let spend = |net: &mut Net| {
        for _ in 0..20 {
            _ = net.ask(&large);
            net.wait(100 * MILLISECOND);
        }
    };
    spend(&mut net);
    net.end(copy);
    net.wait(10 * MILLISECOND);
    let down = net.kill(R1, old_disk);
    net.end(pause);
    net.wait(100 * MILLISECOND);
    net.end(down);
    spend(&mut net);
    assert_eq!(net.status(A).machine.role, Role::Replaced);
    net.world().restart_replaced();
    spend(&mut net);
    assert_eq!(net.link(A, R1).reserve_bytes, 0);
}

fn machine_of_a(side: Side) -> MachineId {
    MachineId { node: A, side }
}

/// `A` has a standby and is active on this side. Only its own two disks hold the pair's keys.
fn covered_and_active_on(side: Side) -> (Net, Pair) {
    let mut net = Net::warm();
    net.world().add_standby(A);
    net.wait(3 * SECOND);
    if side == Side::Second {
        net.world().hand_over(A);
        net.wait(3 * SECOND);
    }
    (net, Pair::new(0, A, A))
}

/// The standby is down for 2 s. The original is slow to answer it, so that the copy's offer would come first.
#[test]
fn a_copy_does_not_pair_with_a_restarted_standby_behind_the_back_of_the_machine_that_serves() {
    for side in SIDES {
        for head_start in [4 * SECOND, SECOND, 10 * MILLISECOND, 1] {
            println!("{side:?}, {head_start} µs ahead");
            let (mut net, pair) = covered_and_active_on(side);
            let back_at = net.now() + 5 * SECOND;
            let kill = Fault::Kill(A, Default::default()).at(Which::Side(side.other()));
            net.world().plan(back_at - 2 * SECOND, 2 * SECOND, kill);
            net.world().plan(back_at - head_start, 5 * SECOND, copy_of(A, false).at(Which::Side(side)));
            net.world().plan(back_at, 110 * MILLISECOND, Fault::Pause(A).at(Which::Side(side)));
            net.wait(5 * SECOND - 5 * MILLISECOND);
            let mut keys = vec![net.ask(&pair).unwrap()];
            let run = net.status(A).run;
            net.wait((back_at + 120 * MILLISECOND).saturating_sub(net.now()));
            for _ in 0..20 {
                let next = net.now() + 40 * MILLISECOND;
                keys.extend(net.ask(&pair));
                net.wait(next.saturating_sub(net.now()));
            }
            let refused = net.world().second_copy(A).unwrap().role();
            net.wait(7 * SECOND);
            keys.iter().for_each(|keys| drop(net.collect_within(SECOND, &pair, keys)));
            assert_eq!((refused, keys.len(), net.status(A).run), (Role::Replaced, 21, run));
            assert!(net.status(A).machine.covered);
        }
    }
}

/// The standby is slow to take the node, so that the copy's offer would come first.
#[test]
fn a_copy_of_the_standby_does_not_spoil_a_handover() {
    for (side, fault) in
        SIDES.into_iter().flat_map(|it| [(it, Fault::Terminate(A)), (it, Fault::HandOver(A))])
    {
        for head_start in
            [3 * SECOND, 200 * MILLISECOND, 150 * MILLISECOND, 100 * MILLISECOND, MILLISECOND, 500, 0]
        {
            println!("{side:?}, {fault:?}, {head_start} µs ahead");
            let (mut net, pair) = covered_and_active_on(side);
            let keys = net.ask(&pair).unwrap();
            let copy = net.begin(copy_of(A, false).at(Which::Standby));
            net.wait(head_start);
            let pause = net.begin(Fault::Pause(A).at(Which::Standby));
            net.begin(fault.clone().at(Which::Active));
            net.wait(60 * MILLISECOND);
            net.end(pause);
            net.rekey_for(2 * SECOND, &pair);
            let refused = net.world().second_copy(A).unwrap().role();
            net.end(copy);
            net.rekey_for(SECOND, &pair);
            net.collect(&pair, &keys).unwrap();
            let heir = net.world().machine(machine_of_a(side.other())).unwrap().role();
            assert!(refused == Role::Replaced && matches!(heir, Role::Active | Role::Standby));
        }
    }
}

/// Its connection to the partner stays open, and is the newest.
#[test]
fn a_refused_copy_does_not_keep_the_two_machines_from_agreeing() {
    for (side, copied) in SIDES.into_iter().flat_map(|it| SIDES.map(|copied| (it, copied))) {
        let (mut net, pair) = covered_and_active_on(side);
        net.begin(copy_of(A, false).at(Which::Side(copied)));
        net.wait(SECOND);
        let apart = net.begin(Fault::Cut(A, Cut::OtherNodes));
        let pause = net.begin(Fault::Pause(A).at(Which::Active));
        net.wait(SECOND);
        net.end(pause);
        for _ in 0..3 {
            net.wait(SECOND);
            let mut roles = SIDES.map(|side| net.world().machine(machine_of_a(side)).unwrap().role());
            roles.sort_by_key(|role| *role != Role::Active);
            assert_eq!(roles, [Role::Active, Role::Standby], "{side:?}, with a copy of {copied:?}");
            net.world().hand_over(A);
        }
        net.end(apart);
        net.wait(SECOND);
        net.rekey(&pair);
    }
}

#[test]
fn one_voter_cannot_stop_a_waiting_machine() {
    let (mut net, _) = covered_and_active_on(Side::First);
    let down = net.begin(Fault::Kill(A, Default::default()).at(Which::Side(Side::Second)));
    let (first, restart) = (net.sent.len(), net.begin(Fault::Kill(A, Default::default()).at(Which::Active)));
    net.end(restart);
    net.wait(10 * MILLISECOND);
    let session = net.sent[first..].iter().find_map(|sent| match sent.packet {
        Packet::Machine(MachineMessage::Seat(Seat::Wanted { session })) => Some(session),
        _ => None,
    });
    let taken = Packet::Machine(MachineMessage::Seat(Seat::Taken { session: session.unwrap() })).encode();
    (0..5).for_each(|_| net.world().inject(R1, A, taken.clone()));
    net.end(down);
    net.within(5 * SECOND, |net| net.status(A).machine.covered);
}

/// A copy follows in the standby's place, or goes on alone, and stores a key. Then every other machine goes back to
/// before the key. Returns the key, and the faults that keep the standby and the rest down.
fn restore_all_but_a_copy(net: &mut Net, active: Side, is_alone: bool) -> (Served, FaultId, Vec<FaultId>) {
    restore_once_the_copy_is(net, active, is_alone, |copy| copy.covered)
}

fn restore_once_the_copy_is(
    net: &mut Net,
    active: Side,
    is_alone: bool,
    is_ready: fn(MachineStatus) -> bool,
) -> (Served, FaultId, Vec<FaultId>) {
    let crash = Crash { disk: net.back_up(), ..Crash::default() };
    let restore = |net: &mut Net, side| net.begin(Fault::Kill(A, crash).at(Which::Side(side)));
    let standby = restore(net, active.other());
    net.begin(copy_of(A, false).at(Which::Side(active.other())));
    net.within(5 * SECOND, |net| is_ready(net.world().second_copy(A).unwrap().status().machine));
    let mut rest = Vec::from_iter(is_alone.then(|| restore(net, active)));
    net.wait(SECOND);
    assert_eq!(net.world().second_copy(A).unwrap().is_alone(), is_alone);
    // No key of this size was bound before the backup.
    let pair = Pair::a_to_b().with(|request| request.key_bytes = 100);
    let call = net.world().call_copy(A, Request::Issue(pair.request.clone()), Delivery::Whole);
    let keys = net.finish_asking(&pair, call).unwrap().unwrap();
    rest.extend((!is_alone).then(|| restore(net, active)));
    rest.extend([R1, R2, R3, R4, B].map(|node| net.begin(Fault::Kill(node, crash))));
    (keys, standby, rest)
}

/// The times vary the order in which the three processes speak.
#[test]
fn a_restored_machine_pairs_with_the_copy_of_its_partner_that_has_the_latest_disk() {
    for (side, is_alone) in SIDES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (down_ms, lag_ms) in (100..150).step_by(17).flat_map(|down| [(down, 0), (down, 25)]) {
            println!(
                "{side:?}, alone: {is_alone}, down for {down_ms} ms, and the standby {lag_ms} ms longer"
            );
            let (mut net, _) = covered_and_active_on(side);
            net.rekey_for(SECOND, &Pair::a_to_b());
            let (keys, standby, rest) = restore_all_but_a_copy(&mut net, side, is_alone);
            net.wait(down_ms * MILLISECOND);
            rest.into_iter().for_each(|restore| net.end(restore));
            net.wait(lag_ms * MILLISECOND);
            net.end(standby);
            net.collect_within(10 * SECOND, &Pair::a_to_b(), &keys);
            net.wait(SECOND);
            let roles = [side, side.other()].map(|it| net.world().machine(machine_of_a(it)).unwrap().role());
            assert_eq!(roles, [Role::Standby, Role::Replaced]);
        }
    }
}

/// Asks until the slave gets the keys, or a denial that is final.
fn final_reply(net: &mut Net, pair: &Pair, keys: &Served) -> Reply {
    let mut reply = net.collect(pair, keys);
    net.within(10 * SECOND, |net| {
        if refusal(&reply).is_some() {
            reply = net.collect(pair, keys);
        }
        refusal(&reply).is_none()
    });
    reply
}

/// Or any other time. With new keys flowing meanwhile, both ends have bound higher IDs by then.
#[test]
fn the_key_outlasts_a_second_in_which_that_copy_is_cut_off() {
    for (cut_s, is_busy) in [(0, false), (1, false), (1, true), (10, true), (600, false), (600, true)] {
        println!("cut off for {cut_s} s, busy: {is_busy}");
        let (mut net, _) = covered_and_active_on(Side::First);
        net.rekey_for(SECOND, &Pair::a_to_b());
        let (keys, standby, rest) = restore_all_but_a_copy(&mut net, Side::First, false);
        let cut = (cut_s > 0).then(|| net.begin(Fault::Cut(A, Cut::CopyFromEveryone)));
        net.wait(100 * MILLISECOND);
        rest.into_iter().chain([standby]).for_each(|restore| net.end(restore));
        if is_busy {
            net.within(10 * SECOND, |net| net.try_rekey(&Pair::a_to_b()).is_ok());
        }
        net.wait(cut_s * SECOND);
        cut.into_iter().for_each(|cut| net.end(cut));
        net.wait(2 * SECOND);
        let served = final_reply(&mut net, &Pair::a_to_b(), &keys).expect("the copy's disk has the key");
        assert!(served.possible_repeat);
    }
}

/// Its answer is that of a network which has only lost power, to an ID that nobody issued.
#[test]
fn a_slave_that_asks_while_that_copy_is_cut_off_is_denied_and_new_keys_flow() {
    let (mut net, _) = covered_and_active_on(Side::First);
    net.rekey_for(SECOND, &Pair::a_to_b());
    let (keys, standby, rest) = restore_all_but_a_copy(&mut net, Side::First, false);
    net.begin(Fault::Cut(A, Cut::CopyFromEveryone));
    net.wait(100 * MILLISECOND);
    rest.into_iter().chain([standby]).for_each(|restore| net.end(restore));
    assert_eq!(final_reply(&mut net, &Pair::a_to_b(), &keys).err(), Some(keybraid_core::Denied::NotFound));
    net.within(10 * SECOND, |net| net.try_rekey(&Pair::a_to_b()).is_ok());
}

#[test]
fn it_does_not_wait_for_such_a_copy_once_that_has_gone() {
    let (mut net, _) = covered_and_active_on(Side::First);
    let crash = Crash { disk: net.back_up(), ..Crash::default() };
    net.rekey_for(SECOND, &Pair::a_to_b());
    let copy = net.begin(copy_of(A, false).at(Which::Standby));
    let restore = net.begin(Fault::Kill(A, crash));
    net.wait(100 * MILLISECOND);
    net.end(restore);
    net.wait(120 * MILLISECOND);
    net.end(copy);
    net.wait(500 * MILLISECOND);
    let roles = SIDES.map(|side| net.world().machine(machine_of_a(side)).unwrap().role());
    assert_eq!(roles, [Role::Active, Role::Standby]);
}

/// The old list calls the original replaced, and the new one the copy.
#[test]
fn one_of_two_copies_stops_although_an_empty_disk_has_taken_a_wholly_new_list_of_witnesses() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2, R3]);
    net.rekey_for(2 * SECOND, &pair);
    let down = net.kill(A, DiskFate::Empty);
    // The new witness will know nothing of the old list, and hear the original first.
    let (witness_is_down, copy) = (net.kill(R4, DiskFate::Empty), net.begin(copy_of(A, false)));
    net.wait(2 * SECOND);
    net.world().reconfigure(A, |config| config.witnesses = vec![R4]);
    net.wait(10 * MILLISECOND);
    net.end(witness_is_down);
    net.end(down);
    net.wait(2 * SECOND);
    let roles = [net.world().machine(A.into()).unwrap().role(), net.world().second_copy(A).unwrap().role()];
    assert_eq!(roles, [Role::Replaced, Role::Active]);
    assert!(net.was_raised(AlarmKind::SecondCopy, AlarmSubject::Node(A)));
    net.end(copy);
    net.world().restart_replaced();
    net.wait(2 * SECOND);
    net.rekey_for(SECOND, &pair);
}

/// The two then share no witness.
#[test]
fn one_stops_although_the_copy_is_never_given_that_list() {
    let go_on = |is_told: bool| {
        let mut net = Net::warm();
        net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2, R3]);
        net.rekey_for(2 * SECOND, &Pair::a_to_b());
        let down = net.kill(A, DiskFate::Empty);
        let witness_is_down = net.kill(R4, DiskFate::Empty);
        net.begin(copy_of(A, false));
        net.wait(2 * SECOND);
        match is_told {
            true => net.world().reconfigure(A, |config| config.witnesses = vec![R4]),
            false => net.world().reconfigure_original(A.into(), |config| config.witnesses = vec![R4]),
        }
        net.wait(10 * MILLISECOND);
        net.end(witness_is_down);
        net.end(down);
        net.wait(20 * SECOND);
        let roles =
            [net.world().machine(A.into()).unwrap().role(), net.world().second_copy(A).unwrap().role()];
        roles == [Role::Active; 2]
    };
    assert!(!go_on(true));
    assert!(!go_on(false));
}

#[test]
fn an_empty_disk_under_a_wholly_new_list_waits_for_the_former_and_goes_on_from_its_last_view() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2, R3]);
    net.rekey_for(2 * SECOND, &pair);
    let down = net.kill(A, DiskFate::Empty);
    net.world().reconfigure(A, |config| config.witnesses = vec![R4]);
    let apart = net.begin(Fault::Partition(Partition::of(vec![R1, R2])));
    net.end(down);
    net.wait(10 * SECOND);
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::CatchingUp));
    assert_eq!(net.status(A).silent_witnesses, [R1, R2]);
    net.end(apart);
    net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
    net.within(SECOND, |net| net.was_raised(AlarmKind::RolledBack, AlarmSubject::Node(A)));
}

/// The list in force calls the copy replaced, and the wanted one the original.
#[test]
fn the_holder_outlasts_a_copy_that_only_the_wanted_witnesses_favour() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().reconfigure(A, |config| config.witnesses = vec![R1, R2, R3]);
    net.rekey_for(2 * SECOND, &pair);
    let witness_is_down = net.kill(R4, DiskFate::Empty);
    net.world().reconfigure(A, |config| config.witnesses = vec![R4]);
    net.wait(SECOND);
    let (first, apart) = (net.sent.len(), net.begin(Fault::Partition(Partition::of(vec![A, R4]))));
    net.end(witness_is_down);
    copy_during_a_pause(&mut net, A, false);
    net.wait(100 * MILLISECOND);
    let is_refusal = |packet: &Packet| matches!(packet, Packet::Machine(MachineMessage::Replaced { .. }));
    assert!(net.sent[first..].iter().any(|sent| sent.from == R4 && is_refusal(&sent.packet)));
    net.end(apart);
    net.wait(3 * SECOND);
    let roles = [net.status(A).machine.role, net.world().second_copy(A).unwrap().role()];
    assert_eq!(roles, [Role::Active, Role::Replaced]);
}

/// A copy of the first machine outranks the standby, which does not hear it. The original then leads that standby.
fn with_a_copy_that_leads_nobody() -> (Net, Pair) {
    let (mut net, pair) = covered_and_active_on(Side::First);
    let [first, second] = SIDES.map(|side| move |fault: Fault| fault.at(Which::Side(side)));
    // With equal disks, the standby offers itself to whichever process spoke last.
    net.within(SECOND, |net| net.are_disks_alike(A));
    let down = net.kill(A, DiskFate::Kept);
    net.end(down);
    net.begin(first(copy_of(A, false)));
    net.wait(30 * MILLISECOND);
    let pause = net.begin(first(Fault::Pause(A)));
    net.wait(100 * MILLISECOND);
    let deaf = net.begin(second(Fault::Cut(A, Cut::Inbound)));
    let unheard = net.begin(first(Fault::Cut(A, Cut::OtherNodes)));
    net.wait(120 * MILLISECOND);
    [deaf, unheard, pause].into_iter().for_each(|fault| net.end(fault));
    net.within(200 * MILLISECOND, |net| {
        net.world().machine(machine_of_a(Side::First)).unwrap().status().ready
    });
    (net, pair)
}

#[test]
fn a_copy_that_leads_nobody_stops_once_the_original_has_paired_up() {
    let (mut net, pair) = with_a_copy_that_leads_nobody();
    net.rekey_for(200 * MILLISECOND, &pair);
    assert_eq!(net.world().second_copy(A).unwrap().role(), Role::Replaced);
}

/// No disk is lost. The standby cannot take over, so it offers itself to the copy, which has seen that life of it before.
#[test]
fn nor_does_it_overwrite_what_its_partner_has_stored_for_the_original() {
    let (mut net, pair) = with_a_copy_that_leads_nobody();
    let keys = net.ask(&pair).unwrap();
    let apart = net.begin(Fault::Cut(A, Cut::OtherNodes));
    net.begin(Fault::Kill(A, Crash::default()).at(Which::Side(Side::First)));
    net.wait(SECOND);
    net.end(apart);
    net.collect_within(5 * SECOND, &pair, &keys);
}

/// Restarted voters count both machines as granted, so either process could win once the first machine gives way.
/// Returns a key that only the copy had.
fn wake_an_outdone_process(hears_its_partner: bool) -> (Net, Served) {
    let (mut net, _) = covered_and_active_on(Side::First);
    net.rekey_for(SECOND, &Pair::a_to_b());
    let (keys, standby, rest) = match hears_its_partner {
        true => restore_all_but_a_copy(&mut net, Side::First, false),
        // A copy that has had cover tells the voters how far its disk has come.
        false => {
            let unheard = net.begin(Fault::Cut(A, Cut::OtherNodes).at(Which::Side(Side::Second)));
            let restored =
                restore_once_the_copy_is(&mut net, Side::First, false, |copy| copy.role == Role::Standby);
            net.end(unheard);
            restored
        }
    };
    let cut = Fault::Cut(A, Cut::OriginalFromPartner).at(Which::Side(Side::Second));
    let cut = (!hears_its_partner).then(|| net.begin(cut));
    net.wait(SECOND);
    net.end(standby);
    net.wait(200 * MILLISECOND);
    rest.into_iter().for_each(|restore| net.end(restore));
    net.wait(125 * MILLISECOND);
    // It wakes, with any claim due again, just as another process has begun a ballot.
    let (first, pause) = (net.sent.len(), net.begin(Fault::Pause(A).at(Which::Side(Side::Second))));
    let is_ballot =
        |sent: &&Sent| sent.from == A && sent.to_voter().is_some_and(|(_, it)| it.verb != Verb::Ask);
    let deadline = net.now() + SECOND;
    while net.sent[first..].iter().filter(is_ballot).count() < 3 {
        assert!(net.step(deadline), "no ballot began");
    }
    net.end(pause);
    net.wait(SECOND);
    cut.into_iter().for_each(|cut| net.end(cut));
    (net, keys)
}

#[test]
fn a_process_that_its_copy_has_outdone_does_not_win_the_vote_as_their_partner_follows_that_copy() {
    let (mut net, keys) = wake_an_outdone_process(true);
    assert_eq!(net.world().machine(machine_of_a(Side::Second)).unwrap().status().machine.takeovers, 0);
    net.collect_within(10 * SECOND, &Pair::a_to_b(), &keys);
}

#[test]
fn nor_does_one_that_reaches_the_voters_but_not_its_partner() {
    let (mut net, _) = wake_an_outdone_process(false);
    let takeovers = net.world().machine(machine_of_a(Side::Second)).unwrap().status().machine.takeovers;
    assert_eq!(takeovers, 0, "the old process has won");
}

/// Both disks stored the key, but the voters last heard of the node before that.
#[test]
fn a_machine_that_is_restored_just_after_it_took_over_does_not_overwrite_its_partner() {
    for (is_on_word, lasts_ms) in [(true, 1), (true, 20), (true, 200), (false, 20), (false, 200)] {
        println!("on an operator's word: {is_on_word}, for {lasts_ms} ms");
        let (mut net, pair) = covered_and_active_on(Side::First);
        let kill = |net: &mut Net, side, disk| {
            net.begin(Fault::Kill(A, Crash { disk, ..Crash::default() }).at(Which::Side(side)))
        };
        net.rekey(&pair);
        net.wait(100 * MILLISECOND);
        let (old_disk, keys) = (net.back_up(), net.ask(&pair).unwrap());
        let partner_is_down = kill(&mut net, Side::First, DiskFate::Kept);
        if is_on_word {
            let restart = kill(&mut net, Side::Second, DiskFate::Kept);
            net.end(restart);
            net.wait(SECOND);
            net.world().take_over(machine_of_a(Side::Second));
        }
        net.wait(lasts_ms * MILLISECOND);
        let restore = kill(&mut net, Side::Second, old_disk);
        net.end(restore);
        net.wait(SECOND);
        net.end(partner_is_down);
        net.collect_within(5 * SECOND, &pair, &keys);
    }
}

/// The standby has its grants before its first commit, so its claim must tell the voters of its position.
#[test]
fn nor_does_one_that_is_killed_in_its_first_sync_after_winning_the_vote() {
    let reply = |lasts| {
        let (mut net, pair) = covered_and_active_on(Side::First);
        let kill = |net: &mut Net, side, disk| {
            net.begin(Fault::Kill(A, Crash { disk, ..Crash::default() }).at(Which::Side(side)))
        };
        net.rekey(&pair);
        net.wait(100 * MILLISECOND);
        let (old_disk, keys) = (net.back_up(), net.ask(&pair).unwrap());
        let partner_is_down = kill(&mut net, Side::First, DiskFate::Kept);
        let deadline = net.now() + SECOND;
        while net.world().machine(machine_of_a(Side::Second)).unwrap().role() != Role::Active {
            assert!(net.now() < deadline, "the standby did not win");
            net.wait(DEFAULT_SYNC / 10);
        }
        net.wait(lasts);
        let restore = kill(&mut net, Side::Second, old_disk);
        net.end(restore);
        net.wait(SECOND);
        net.end(partner_is_down);
        net.wait(2 * SECOND);
        final_reply(&mut net, &pair, &keys).err()
    };
    assert_eq!(reply(4 * DEFAULT_SYNC), None);
    assert_eq!(reply(DEFAULT_SYNC / 2), None, "its partner's disk had the key");
}
