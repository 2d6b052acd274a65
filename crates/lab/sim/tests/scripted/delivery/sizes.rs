//! Several key sizes on one stock.

use keybraid_core::{MILLISECOND, Micros, SECOND};

use crate::net::*;

/// The mean wait for `enc_keys` when these pairs take turns, and the pad spent for each byte served.
/// `size` gives the bytes for a pair's number and the round.
fn measure(pairs: u32, size: impl Fn(u32, u32) -> u32) -> (f64, f64) {
    const ROUNDS: std::ops::Range<u32> = 200..1400;
    let mut net = Net::warm();
    let (mut waited, mut bytes): (Micros, u32) = (0, 0);
    for round in 0..ROUNDS.end {
        for number in 0..pairs {
            let pair = Pair::new(number, A, B).with(|request| request.key_bytes = size(number, round));
            let asked_at = net.now();
            let keys = net.ask(&pair).unwrap();
            waited += if ROUNDS.contains(&round) { net.now() - asked_at } else { 0 };
            bytes += pair.request.key_bytes;
            net.collect(&pair, &keys).unwrap();
            net.wait(100 * MILLISECOND);
        }
    }
    (waited as f64 / f64::from(pairs) / ROUNDS.len() as f64, net.pad_used_since(0) as f64 / f64::from(bytes))
}

#[test]
fn mixed_sizes_cost_little_time_and_no_link_key() {
    let now_and_then = |number, round| if number == 0 && round % 100 == 99 { 64 } else { 32 };
    let (wait, pad) = measure(1, |_, _| 32);
    for (case, mixed) in [
        ("two pairs, two sizes", measure(2, |number, _| 32 << number)),
        ("one pair that mixes", measure(1, now_and_then)),
        ("one of three that mixes", measure(3, now_and_then)),
    ] {
        assert!(mixed.0 <= 1.2 * wait && mixed.1 <= 1.05 * pad, "{case}: {mixed:?} against {wait}, {pad}");
    }
}

#[test]
fn a_pair_that_changes_size_every_time_wastes_no_link_key() {
    let pad = measure(1, |_, _| 32).1;
    for mixed in [measure(1, |_, round| 32 << (round % 2)), measure(2, |_, round| 16 + round * 7 % 50)] {
        assert!(mixed.1 <= 1.1 * pad, "{mixed:?} against {pad}");
    }
}

fn ready_keys(net: &mut Net) -> u64 {
    net.world().node(A).unwrap().stock_bytes(B, Default::default()) / 32
}

#[test]
fn status_starts_relay_again_once_a_stock_is_empty() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    for _ in 0..3 {
        net.within(10 * SECOND, |net| {
            net.world().ask_status(A, &pair.request);
            ready_keys(net) > 0
        });
        net.wait(2 * SECOND);
        let count = ready_keys(&mut net) as u32;
        net.rekey(&pair.clone().with(|request| request.count = count));
    }
}

#[test]
fn status_starts_relay_beside_keys_of_another_size_and_then_rests() {
    for key_bytes in [16, 48, 64, 1024] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        for _ in 0..3 {
            net.rekey(&pair.clone().with(|request| request.key_bytes = key_bytes));
            net.wait(500 * MILLISECOND);
        }
        let poll_for_5_s = |net: &mut Net| {
            for _ in 0..20 {
                net.world().ask_status(A, &pair.request);
                net.wait(250 * MILLISECOND);
            }
            assert!(ready_keys(net) > 0, "no key is counted beside those of {key_bytes} bytes");
        };
        poll_for_5_s(&mut net);
        let start = net.sent.len();
        poll_for_5_s(&mut net);
        assert_eq!(net.pad_used_since(start), 0);
    }
}

#[test]
fn status_does_not_count_keys_that_are_bound_in_another_size() {
    let mut net = Net::warm();
    for _ in 0..20 {
        net.rekey(&Pair::a_to_b().with(|request| request.key_bytes = 1024));
        net.wait(SECOND);
    }
    let stock = net.status(A).stocks.remove(0);
    assert!(32 * ready_keys(&mut net) + 1024 <= stock.working_bytes + stock.reserve_bytes, "{stock:?}");
}
