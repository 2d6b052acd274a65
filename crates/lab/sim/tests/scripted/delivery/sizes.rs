//! Several key sizes on one stock.

use keybraid_core::{MILLISECOND, Micros};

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
