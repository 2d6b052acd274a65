//! Bugs that the fault search found, each cut down to its cause.

use keybraid_core::{Denied, Limits, MILLISECOND, NodeId, Priority, Refusal, Role, SECOND, Side};
use keybraid_model::LinkFault;
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, Partition, Request, Which};

use crate::net::*;

#[test]
fn a_link_without_a_secret_gets_past_diverged_key_in_its_device() {
    let mut net = Net::warm();
    let diverging = net.break_link(A, R1, LinkFault::Diverge);
    net.wait(3 * SECOND);
    net.restart(&[R1], DiskFate::Empty);
    net.wait(60 * SECOND);
    net.end(diverging);
    net.within(10 * SECOND, |net| net.link(A, R1).usable);
}

#[test]
fn a_key_issued_just_after_the_slaves_node_restarted_gets_its_whole_lifetime() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 20, ..Limits::default() });
    let pair = Pair::a_to_b();
    // Only a machine with a standby issues keys without asking.
    net.world().add_standby(A);
    net.rekey_for(5 * SECOND, &pair);
    net.begin(Fault::Partition(Partition::of(vec![A])));
    net.restart(&[B], DiskFate::Kept);
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    net.wait(20 * SECOND - 100 * MILLISECOND);
    assert!(net.collect(&pair, &keys).is_ok());
}

#[test]
fn a_pair_that_refuses_single_path_keys_does_not_burn_the_one_path() {
    let mut net = Net::warm();
    [R1, R2].into_iter().for_each(|relay| _ = net.kill(relay, DiskFate::Kept));
    net.wait(2 * SECOND);
    let picky = Pair::a_to_b().with(|request| request.refuse_single_path = true);
    let mut refuse_for = |seconds| {
        let start = net.sent.len();
        for _ in 0..10 * seconds {
            assert!(net.ask(&picky).is_err());
            net.wait(100 * MILLISECOND);
        }
        net.pad_used_since(start)
    };
    refuse_for(60);
    assert_eq!(refuse_for(30), 0);
}

#[test]
fn a_short_age_limit_does_not_starve_bulk_traffic() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { reserve_age_s: 1, ..Limits::default() });
    net.rekey(
        &Pair::a_to_b().with(|request| (request.grade.priority, request.key_bytes) = (Priority::Bulk, 1024)),
    );
}

/// A second booking is overdue too soon after the first to be followed by a probe, and then its frame comes.
#[test]
fn a_neighbour_is_not_suspected_for_failing_to_answer_a_probe_that_was_never_sent() {
    let ring = Vec::from_iter((0..9).map(|place| (NodeId(place), NodeId((place + 1) % 9))));
    for gap in (8..20).map(|ms| ms * MILLISECOND) {
        let mut net = Net::cold_at(&ring, Limits::default(), |node| [node as f64 % 2.0 * 230.0, 0.0]);
        net.wait(5 * SECOND);
        for priority in [Priority::Critical, Priority::Normal] {
            for far_end in [R2, R3] {
                net.begin_asking(&Pair::new(0, A, far_end).with(|request| request.grade.priority = priority));
                net.wait(gap);
            }
            for _ in 0..14 {
                net.wait(50 * MILLISECOND);
                let is_usable = |&(a, b)| net.link(a, b).usable && net.link(b, a).usable;
                assert!(ring.iter().all(is_usable), "with {gap} µs between bookings");
            }
        }
    }
}

/// Each would be reported as held up at once, and sixteen that stall stop a stock for two seconds.
#[test]
fn a_request_for_a_silent_destination_does_not_book_again_and_again() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey(&pair);
    net.begin(Fault::Pause(B));
    let before = net.status(A).counters.shipments;
    assert!(net.ask(&pair.with(|request| request.count = 64)).is_err());
    let booked = net.status(A).counters.shipments - before;
    assert!((1..=6).contains(&booked), "{booked} shipments");
}

#[test]
fn after_a_restart_the_oldest_unconfirmed_key_goes_first_whatever_its_stock() {
    for (older, newer) in [(false, true), (true, false)] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 2, ..Limits::default() });
        let miss_reply = |net: &mut Net, shielded| {
            let pair = Pair::a_to_b().with(|request| request.grade.shielded = shielded);
            let keys = net.ask(&pair).unwrap();
            net.collect_with(&pair, &keys, Delivery::Unread);
            net.wait(2 * SECOND);
            (pair, keys)
        };
        miss_reply(&mut net, older);
        let (pair, keys) = miss_reply(&mut net, newer);
        net.restart(&[B], DiskFate::Kept);
        net.wait(SECOND);
        miss_reply(&mut net, false);
        net.collect(&pair, &keys).expect("the newer key was dropped");
    }
}

#[test]
fn bulk_gets_the_key_of_a_link_whose_reserve_is_limited_by_age() {
    let mut net = Net::warm_with(&[(A, R1)], Limits { reserve_age_s: 15, ..Limits::default() });
    // The device's backlog comes in at once, and expires at once.
    let partition = net.begin(Fault::Partition(Partition::of(vec![A])));
    net.wait(100 * SECOND);
    net.end(partition);
    net.wait(30 * SECOND);
    let bulk = Pair::new(0, A, R1).with(|request| request.grade.priority = Priority::Bulk);
    assert!(net.try_rekey(&bulk).is_ok());
}

#[test]
fn a_critical_pair_that_has_stopped_asking_does_not_go_on_draining_its_links() {
    let mut net = Net::warm_with(&[(A, R1), (R1, R2), (A, R2)], Limits::default());
    let greedy = Pair::new(0, A, R1).with(|it| (it.grade.priority, it.count) = (Priority::Critical, 128));
    for _ in 0..400 {
        _ = net.ask(&greedy);
        net.wait(20 * MILLISECOND);
    }
    net.wait(3 * SECOND);
    let quiet_from = net.sent.len();
    net.wait(10 * SECOND);
    // It may still stock one request, of 4 kB over two links.
    assert!(net.pad_used_since(quiet_from) < 10_000);
}

/// With the first path held up at a silent relay, a shipment takes the second. That link has key only for thin lanes,
/// and declines with no time passing. Requests of two modest sizes must not reset each other's count of declines.
#[test]
fn a_node_does_not_spin_on_its_own_links_declines() {
    let mut net = Net::cold(&[(A, R1), (R1, R2), (A, R2)], Limits::default());
    net.within(SECOND, |net| net.pool_bytes(A, R2) > 400);
    net.break_link(A, R2, LinkFault::Cut);
    net.wait(30 * SECOND);
    // Only a critical stock's second lanes may draw a link so low.
    let critical =
        |number| Pair::new(number, A, R2).with(|it| it.grade.priority = keybraid_core::Priority::Critical);
    let pair = |number, count| critical(number).with(|it| (it.count, it.key_bytes) = (count, 128));
    net.rekey(&pair(0, 128));
    net.wait(SECOND);
    net.begin(Fault::Pause(R1));
    let before = net.status(A).counters.shipments;
    let modest = [pair(1, 8), pair(2, 24)];
    for (pair, call) in modest.each_ref().map(|pair| (pair, net.begin_asking(pair))) {
        assert_eq!(refusal(&net.finish_asking(pair, call).unwrap()), Some(Refusal::Shortage));
    }
    let shipments = net.status(A).counters.shipments - before;
    assert!((6..200).contains(&shipments), "{shipments}");
}

#[test]
fn a_refused_repeat_does_not_make_a_key_that_was_read_outlast_one_that_was_not() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 2, ..Limits::default() });
    let keyed = |token| Pair::a_to_b().with(|request| request.retry = Some([token; 16]));
    let read = net.rekey(&keyed(1));
    let unread = net.ask(&keyed(2)).unwrap();
    net.collect_with(&keyed(2), &unread, Delivery::Unread);
    assert_eq!(net.collect(&Pair::a_to_b(), &read).unwrap_err(), Denied::NotFound);
    net.rekey(&keyed(3));
    net.wait(MILLISECOND);
    net.collect(&keyed(2), &unread).expect("the key that was read should have gone");
}

/// Both applications are at one node, which hears of each reply only by its keys.
#[test]
fn a_masters_broken_retry_is_not_taken_for_the_reply_that_its_slave_reads() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    let keyed = pair.clone().with(|request| request.retry = Some([1; 16]));
    let keys = net.ask(&keyed).unwrap();
    net.world().call(A, Request::Issue(keyed.request), Delivery::Broken);
    net.wait(1);
    net.collect(&pair, &keys).unwrap();
    net.wait(SECOND);
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
}

/// Its peers are still challenging the dead process when that is restarted, so the copy never held the node.
#[test]
fn a_copy_that_starts_just_before_its_dead_original_may_lose_and_is_then_restarted() {
    let mut net = Net::warm();
    let down = net.begin(Fault::Kill(A, Crash { silent: true, ..Crash::default() }));
    net.wait(SECOND);
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: true });
    net.wait(134 * MILLISECOND);
    net.end(down);
    net.wait(2 * SECOND);
    assert_eq!(net.world().second_copy(A).unwrap().role(), Role::Replaced);
    net.end(copy);
    net.world().restart_replaced();
    net.within(5 * SECOND, |net| net.try_rekey(&Pair::a_to_b()).is_ok());
}

#[test]
fn so_may_one_that_its_witnesses_have_yet_to_hear_since_they_came_back() {
    let mut net = Net::warm();
    let [own, others @ ..] = EVERY_NODE.map(|node| net.kill(node, DiskFate::Kept));
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: true });
    net.wait(50 * MILLISECOND);
    others.into_iter().for_each(|kill| net.end(kill));
    net.wait(10 * MILLISECOND);
    net.end(own);
    net.wait(2 * SECOND);
    assert_eq!(net.world().second_copy(A).unwrap().role(), Role::Replaced);
    net.end(copy);
    net.world().restart_replaced();
    net.within(5 * SECOND, |net| net.status(A).machine.role == Role::Active);
}

/// The original hears of the copy from its witnesses first, and renumbers its ready keys above the copy's.
#[test]
fn a_copys_key_outlives_the_return_of_an_original_that_was_cut_off() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.rekey_for(5 * SECOND, &pair);
    let cut = net.begin(Fault::Cut(A, Cut::OriginalFromEveryone));
    let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
    net.wait(SECOND);
    let call = net.world().call_copy(A, Request::Issue(pair.request.clone()), Delivery::Whole);
    let keys = net.finish_asking(&pair, call).unwrap().unwrap();
    let apart = net.begin(Fault::Partition(Partition::of(vec![B])));
    [copy, cut].into_iter().for_each(|fault| net.end(fault));
    for pair in [&Pair::new(1, A, A), &pair].repeat(4) {
        _ = net.ask(pair);
        net.wait(50 * MILLISECOND);
    }
    net.end(apart);
    net.wait(5 * SECOND);
    let denial = net.call(B, pair.collection(&keys), Delivery::Whole).unwrap().err();
    assert_eq!(denial, None, "its master has the key");
}

/// The original sleeps through the call's deadline and ends its keys, which its copy has given to a retry.
#[test]
fn a_key_that_a_copy_gave_to_a_retry_outlives_the_return_of_the_original() {
    let pair = Pair::a_to_b().with(|request| request.retry = Some([1; 16]));
    let denial = (200..3000).step_by(200).find_map(|copied_after| {
        let (mut net, request) = (Net::warm(), Request::Issue(pair.request.clone()));
        net.rekey_for(SECOND, &Pair::a_to_b());
        net.world().call(A, request.clone(), Delivery::Unread);
        net.wait(copied_after);
        let [cut, pause] =
            [Fault::Cut(A, Cut::OriginalFromEveryone), Fault::Pause(A)].map(|it| net.begin(it));
        let copy = net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
        net.wait(SECOND);
        let retry = net.world().call_copy(A, request, Delivery::Whole);
        let keys = net.finish_asking(&pair, retry).unwrap().unwrap();
        for fault in [pause, copy, cut] {
            net.end(fault);
            net.wait(SECOND);
        }
        net.call(B, pair.collection(&keys), Delivery::Whole).unwrap().err()
    });
    assert_eq!(denial, None, "its master has the key");
}

/// The original has told the keepers of the key, and has not stored it. Its copy has it from them.
#[test]
fn an_original_that_is_cut_off_does_not_deny_a_key_that_its_copy_gave_under_its_serial() {
    let (plain, mut has_shown) = (Pair::new(0, A, A), false);
    let pair = plain.clone().with(|request| request.retry = Some([1; 16]));
    for cut_after in (200..2000).step_by(200) {
        let (mut net, request) = (Net::warm(), Request::Issue(pair.request.clone()));
        net.rekey_for(SECOND, &plain);
        let last = net.rekey(&plain).keys[0].0;
        net.world().call(A, request.clone(), Delivery::Unread);
        net.wait(cut_after);
        net.begin(Fault::Cut(A, Cut::OriginalFromEveryone));
        net.begin(Fault::SecondCopy { node: A, copy_is_left: false });
        net.wait(2 * SECOND);
        let retry = net.world().call_copy(A, request, Delivery::Whole);
        let keys = net.finish_asking(&pair, retry).unwrap().unwrap();
        has_shown |= keys.keys[0].0.serial() < last.serial() + 1000;
        let call = net.world().call_machine(A.into(), pair.collection(&keys), Delivery::Whole);
        let reply = net.finish_collecting(&pair, &keys, call).unwrap();
        assert_ne!(reply.err(), Some(Denied::NotFound), "cut off after {cut_after} µs");
    }
    assert!(has_shown, "the copy never gave a key under the original's serial");
}

/// The original wakes with no standby to confirm it, among witnesses that have restarted and know of the copy.
#[test]
fn a_copys_key_outlives_the_return_of_an_original_that_has_a_standby() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let (first, second) = (Which::Side(Side::First), Which::Side(Side::Second));
    net.world().add_standby(A);
    net.rekey_for(5 * SECOND, &pair);
    let [cut, pause] =
        [Fault::Cut(A, Cut::OriginalFromEveryone), Fault::Pause(A)].map(|it| net.begin(it.at(first)));
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    net.end(pause);
    let apart = net.begin(Fault::Partition(Partition::of(vec![B])));
    let standby = net.begin(Fault::Kill(A, Crash::default()).at(second));
    net.restart(&[R1, R2, R3, R4], DiskFate::Kept);
    net.end(cut);
    for pair in [&Pair::new(1, A, A), &pair].repeat(4) {
        _ = net.ask(pair);
        net.wait(50 * MILLISECOND);
    }
    [standby, apart].into_iter().for_each(|fault| net.end(fault));
    net.wait(5 * SECOND);
    let denial = net.call(B, pair.collection(&keys), Delivery::Whole).unwrap().err();
    assert_eq!(denial, None, "its master has the key");
}
