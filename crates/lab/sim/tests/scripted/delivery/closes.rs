//! An orderly close is no evidence that a reply was read (L1490, L1482, K1481).

use keybraid_bugs::open_bug;
use keybraid_core::{Denied, Limits, MILLISECOND, SECOND, Served};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate};

use crate::moves::relocate;
use crate::net::*;

const PROMPT: Delivery = Delivery::Closed { is_late: false };
const LATE: Delivery = Delivery::Closed { is_late: true };

fn under(token: Option<u8>, pair: &Pair) -> Pair {
    pair.clone().with(|request| request.retry = token.map(|token| [token; 16]))
}

fn rekey_and_close(net: &mut Net, pair: &Pair, delivery: Delivery) -> Served {
    let keys = net.ask(pair).unwrap();
    net.collect_with(pair, &keys, delivery).unwrap().unwrap();
    keys
}

fn go_on_closing(net: &mut Net, pair: &Pair, seconds: u64, delivery: Delivery) {
    for _ in 0..seconds {
        net.wait(SECOND);
        rekey_and_close(net, pair, delivery);
    }
}

/// Once any erasure has had its 5 s.
fn is_on_a_disk(net: &mut Net, keys: &Served) -> bool {
    net.wait(5 * SECOND);
    EVERY_NODE.iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()))
}

#[test]
fn after_a_close_any_call_of_the_slaves_gets_the_key_marked_and_a_reading_finishes_it() {
    for (slave_node, is_late, token) in
        [(B, false, None), (B, true, None), (B, false, Some(1)), (A, false, None)]
    {
        let (mut net, pair) = (Net::warm(), Pair::new(0, A, slave_node));
        let keys = net.ask(&pair).unwrap();
        net.collect_with(&under(token, &pair), &keys, Delivery::ClosedUnread { is_late });
        net.wait(10 * SECOND);
        let stranger = pair.clone().with(|request| request.slave = "stranger".into());
        assert_eq!(net.collect(&stranger, &keys).unwrap_err(), Denied::WrongPair);
        assert!(net.collect(&pair, &keys).expect("the key was lost").possible_repeat);
        assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
        assert!(!is_on_a_disk(&mut net, &keys));
    }
}

#[test]
fn a_reading_under_a_token_shuts_out_other_calls_before_a_close_or_after_it() {
    for deliveries in [[PROMPT, Delivery::Whole], [Delivery::Whole, PROMPT], [LATE, Delivery::Whole]] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        for delivery in deliveries {
            net.collect_with(&under(Some(1), &pair), &keys, delivery).unwrap().unwrap();
        }
        assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
        net.collect(&under(Some(1), &pair), &keys).unwrap();
    }
}

#[test]
fn a_minute_of_newer_keys_finishes_one_that_was_closed_on_promptly_and_no_other() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let [prompt, asked_again, late] = [PROMPT, PROMPT, LATE].map(|it| rekey_and_close(&mut net, &pair, it));
    go_on_closing(&mut net, &pair, 55, PROMPT);
    net.collect_with(&pair, &asked_again, PROMPT).unwrap().unwrap();
    assert!(is_on_a_disk(&mut net, &prompt));
    go_on_closing(&mut net, &pair, 5, PROMPT);
    assert!(!is_on_a_disk(&mut net, &prompt));
    net.collect(&pair, &asked_again).unwrap();
    go_on_closing(&mut net, &pair, 100, PROMPT);
    net.collect(&pair, &late).unwrap();
}

#[test]
fn calls_that_may_all_have_timed_out_are_no_minute_of_newer_keys() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = rekey_and_close(&mut net, &pair, PROMPT);
    go_on_closing(&mut net, &pair, 100, LATE);
    net.collect(&pair, &keys).unwrap();
}

#[test]
fn the_key_stays_open_after_a_restart_with_any_disk_and_is_then_finished() {
    for (fate, node) in [0, 1, 2].into_iter().flat_map(|fate| [(fate, A), (fate, B)]) {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let old = net.back_up();
        let [wanted, late, left] = [PROMPT, LATE, PROMPT].map(|it| rekey_and_close(&mut net, &pair, it));
        net.wait(5 * SECOND);
        net.restart(&[node], [DiskFate::Kept, old, DiskFate::Empty][fate]);
        net.wait(20 * SECOND);
        assert!(net.collect_within(10 * SECOND, &pair, &wanted).possible_repeat);
        go_on_closing(&mut net, &pair, 62, PROMPT);
        assert!(!is_on_a_disk(&mut net, &left), "{fate} at {node:?}");
        assert!(net.collect_within(10 * SECOND, &pair, &late).possible_repeat);
    }
}

#[test]
fn it_is_the_same_for_a_slave_that_moves_before_the_close_or_after_it() {
    for closes_first in [true, false] {
        let (mut net, pair, moved) = (Net::warm(), Pair::a_to_b(), Pair::new(0, A, R1));
        let all = [PROMPT, LATE, PROMPT].map(|delivery| (net.ask(&pair).unwrap(), delivery));
        let close_on_all = |net: &mut Net, pair: &Pair| {
            for (keys, delivery) in &all {
                net.within(5 * SECOND, |net| net.collect_with(pair, keys, *delivery).unwrap().is_ok());
            }
            net.wait(3 * SECOND);
        };
        if closes_first {
            close_on_all(&mut net, &pair);
        }
        relocate(&mut net, &mut Mover::default(), "slave-0", B, R1);
        if !closes_first {
            close_on_all(&mut net, &moved);
            net.restart(&[R1], DiskFate::Kept);
        }
        net.wait(5 * SECOND);
        let [(wanted, _), (late, _), (left, _)] = &all;
        assert!(net.collect_within(5 * SECOND, &moved, wanted).possible_repeat);
        assert!(!is_on_a_disk(&mut net, wanted));
        go_on_closing(&mut net, &moved, 70, PROMPT);
        assert!(!is_on_a_disk(&mut net, left));
        assert!(net.collect_within(5 * SECOND, &moved, late).possible_repeat);
    }
}

/// Apache HttpClient closes each connection some calls later.
#[test]
fn a_slave_that_always_closes_late_loses_only_the_oldest_keys_and_only_at_its_masters_bound() {
    for (slave_node, restarts) in [(B, false), (B, true), (A, false)] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 40, ..Limits::default() });
        let pair = Pair::new(0, A, slave_node).with(|request| (request.count, request.key_bytes) = (10, 16));
        let rekey = |net: &mut Net| {
            net.wait(500 * MILLISECOND);
            rekey_and_close(net, &pair, LATE)
        };
        let first = Vec::from_iter((0..39).map(|_| rekey(&mut net)));
        assert!(is_on_a_disk(&mut net, &first[0]));
        if restarts {
            net.restart(&[A], DiskFate::Kept);
            net.wait(5 * SECOND);
        }
        let later = Vec::from_iter((0..60).map(|_| rekey(&mut net)));
        assert!(!is_on_a_disk(&mut net, &later[20]) && !is_on_a_disk(&mut net, &first[0]));
        net.collect(&pair, &later[21]).unwrap();
    }
}

/// K1720.
#[test]
fn its_keys_also_make_room_for_the_masters_other_pairs() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 400, ..Limits::default() });
    let closing = Pair::a_to_b().with(|request| (request.count, request.key_bytes) = (50, 16));
    let other = closing.clone().with(|request| request.slave = "other".into());
    let closed = Vec::from_iter((0..80).map(|_| {
        net.wait(SECOND);
        rekey_and_close(&mut net, &closing, LATE)
    }));
    for _ in 0..8 {
        net.wait(2 * SECOND);
        net.ask(&other).expect("a pair within its own quota was refused");
    }
    assert!(!is_on_a_disk(&mut net, &closed[7]));
    net.collect(&closing, &closed[9]).unwrap();
}

/// Seed 3299834884335 of the fault search.
#[test]
fn keys_that_were_seen_to_be_read_crowd_out_none_that_was_only_closed_on() {
    for token in [None, Some(0)] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 40, ..Limits::default() });
        let pair = Pair::a_to_b().with(|request| (request.count, request.key_bytes) = (10, 16));
        let dropped = net.ask(&pair).unwrap();
        net.collect_with(&under(token, &pair), &dropped, Delivery::ClosedUnread { is_late: false });
        let newer = Vec::from_iter((1..=20).map(|token| {
            net.wait(SECOND);
            let keys = net.ask(&pair).unwrap();
            net.collect(&under(Some(token), &pair), &keys).unwrap();
            keys
        }));
        assert!(!is_on_a_disk(&mut net, &newer[15]) && is_on_a_disk(&mut net, &newer[16]));
        net.collect(&under(token, &pair), &dropped).expect("the key was lost");
    }
}

/// The slave drops one reply, and collects newer keys before he asks again. After `harmless` rounds of those his key is
/// still there. A second key, dropped with it, is gone after `more`.
fn retry_after_newer_keys(limits: Limits, batch: u32, is_late: bool, [harmless, more]: [u64; 2]) {
    let mut net = Net::warm_with(THREE_PATHS, limits);
    let pair = Pair::a_to_b().with(|request| request.key_bytes = 16);
    let newer = pair.clone().with(|request| request.count = batch);
    let [early, late] = [(); 2].map(|()| {
        let keys = net.ask(&pair).unwrap();
        net.collect_with(&pair, &keys, Delivery::ClosedUnread { is_late });
        keys
    });
    go_on_closing(&mut net, &newer, harmless, Delivery::Closed { is_late });
    assert!(net.collect(&pair, &early).expect("a key went before its limit").possible_repeat);
    go_on_closing(&mut net, &newer, more, Delivery::Closed { is_late });
    net.wait(2 * SECOND);
    assert_ne!(net.collect(&pair, &late).err(), Some(Denied::NotFound), "the key was lost");
}

#[test]
fn a_reply_that_was_closed_on_unread_outlasts_a_minute_of_newer_keys() {
    open_bug("L1200", "the key was lost", || retry_after_newer_keys(Limits::default(), 1, false, [59, 3]));
}

#[test]
fn a_reply_that_was_closed_on_unread_outlasts_two_quotas_of_newer_ones() {
    let limits = Limits { quota_keys: 40, ..Limits::default() };
    open_bug("L1200", "the key was lost", || retry_after_newer_keys(limits, 2, false, [39, 1]));
}

#[test]
fn a_reply_that_timed_out_outlasts_its_masters_limit() {
    let limits = Limits { quota_keys: 40, ..Limits::default() };
    open_bug("L2452", "the key was lost", || retry_after_newer_keys(limits, 10, true, [39, 3]));
}

#[test]
fn a_slaves_last_key_would_be_erased_once_he_has_read_it_and_closed() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = rekey_and_close(&mut net, &pair, PROMPT);
    net.wait(120 * SECOND);
    let is_stored = is_on_a_disk(&mut net, &keys);
    open_bug("K2451", "still stored", || assert!(!is_stored, "it is still stored after two minutes"));
}

#[test]
fn a_master_would_not_be_refused_for_a_slave_whose_proxy_hides_each_reading() {
    let first_refusal = |delivery| {
        let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 40, ..Limits::default() });
        let pair = Pair::a_to_b().with(|request| (request.count, request.key_bytes) = (10, 16));
        (0..100).find_map(|_| {
            net.wait(500 * MILLISECOND);
            refusal(&net.ask(&pair).and_then(|keys| net.collect_with(&pair, &keys, delivery).unwrap()))
        })
    };
    assert_eq!(first_refusal(Delivery::Whole), None);
    let refused = first_refusal(Delivery::Unconfirmed);
    open_bug("P2440", "Some(Quota)", || assert_eq!(refused, None));
}
