//! A key that was read under a token is erased after a minute of newer ones, through restarts and moves.

use keybraid_core::{Denied, MILLISECOND, Micros, SECOND, Served};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::DiskFate;

use super::ages::is_on_a_disk;
use crate::moves::relocate;
use crate::net::*;

fn with_token(pair: &Pair, token: u8) -> Pair {
    pair.clone().with(|request| request.retry = Some([token; 16]))
}

/// Four times a second, and any may be refused.
fn rekey_for_s(seconds: u64, net: &mut Net, pair: &Pair) {
    let until = net.now() + seconds * SECOND;
    while net.now() < until {
        if let Ok(keys) = net.ask(pair) {
            net.within(5 * SECOND, |net| net.collect(pair, &keys).is_ok());
        }
        net.wait(250 * MILLISECOND);
    }
}

/// Its slave has had this many seconds of its minute. It stays for the rest, and goes within `leeway_s` more.
#[track_caller]
fn assert_minute_goes_on(net: &mut Net, pair: &Pair, keys: &Served, had_s: u64, leeway_s: u64) {
    rekey_for_s(58 - had_s, net, pair);
    assert!(is_on_a_disk(net, keys), "it was erased early");
    rekey_for_s(2 + leeway_s, net, pair);
    assert!(!is_on_a_disk(net, keys), "its minute has started again");
}

/// How long a key that was read under a token stays stored, while its slave reads a newer one every 2 s.
fn time_to_erase(crashes_after_readings: Option<u64>) -> Micros {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let (read, began) = (net.rekey(&pair.clone().with(|it| it.retry = Some([1; 16]))), net.now());
    for reading in 1..100 {
        net.rekey(&pair);
        if crashes_after_readings == Some(reading) {
            net.restart(&[B], DiskFate::Kept);
        }
        net.wait(2 * SECOND);
        if reading >= 30 && !is_on_a_disk(&net, &read) {
            return net.now() - began;
        }
    }
    panic!("the key is never erased")
}

/// K2450.
#[test]
fn a_crash_puts_off_the_erasure_of_a_read_key_by_ten_seconds_at_most() {
    let longest = (8..20).map(|readings| time_to_erase(Some(readings))).max().unwrap();
    let added_s = (longest - time_to_erase(None)) / SECOND;
    assert!(added_s <= 10, "the crash added {added_s} s");
}

/// K2532. The older key is first read late, or is asked for again.
#[test]
fn an_older_key_that_was_just_wanted_holds_up_no_other_after_a_restart() {
    for (is_repeat, followed_s) in [(false, 2), (true, 2), (false, 0), (true, 0)] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let older = net.ask(&pair).unwrap();
        if is_repeat {
            net.collect(&with_token(&pair, 1), &older).unwrap();
        }
        let newer = net.rekey(&with_token(&pair, 2));
        rekey_for_s(48 - followed_s, &mut net, &pair);
        net.collect(&with_token(&pair, 1), &older).unwrap();
        rekey_for_s(followed_s, &mut net, &pair);
        net.wait(SECOND);
        net.restart(&[B], DiskFate::Kept);
        assert_minute_goes_on(&mut net, &pair, &newer, 50, 14);
        assert_minute_goes_on(&mut net, &pair, &older, followed_s + 27, 14);
    }
}

/// K2853. Each node numbers its own keys, and a restart takes a higher lease.
#[test]
fn another_masters_key_with_a_lower_id_does_not_start_the_minute_again_after_a_move() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let other = Pair::new(1, R2, B).with(|request| request.slave = pair.request.slave.clone());
    net.restart(&[A], DiskFate::Kept);
    net.wait(3 * SECOND);
    let read = net.rekey(&with_token(&pair, 1));
    rekey_for_s(45, &mut net, &pair);
    let new = net.ask(&other).unwrap();
    assert!(new.keys[0].0 < read.keys[0].0, "the test stages nothing");
    relocate(&mut net, &mut Mover::default(), &pair.request.slave, B, R1);
    let [pair, other] = [pair, other].map(|it| it.with(|request| request.slave_node = R1));
    net.within(5 * SECOND, |net| net.collect(&other, &new).is_ok());
    assert_minute_goes_on(&mut net, &pair, &read, 45, 14);
}

/// K2857. A key that he has asked for since has a whole minute again.
#[test]
fn nor_does_a_source_that_is_down_across_the_move() {
    for asks_again in [false, true] {
        let (mut net, pair, mut mover) = (Net::warm(), Pair::a_to_b(), Mover::default());
        let read = net.rekey(&with_token(&pair, 1));
        rekey_for_s(45, &mut net, &pair);
        net.wait(3 * SECOND);
        let down = net.kill(A, DiskFate::Kept);
        relocate(&mut net, &mut mover, &pair.request.slave, B, R1);
        let pair = pair.with(|request| request.slave_node = R1);
        net.wait(35 * SECOND);
        if asks_again {
            assert_ne!(net.collect(&with_token(&pair, 1), &read).err(), Some(Denied::NotFound));
        }
        net.end(down);
        net.wait(5 * SECOND);
        assert_minute_goes_on(&mut net, &pair, &read, if asks_again { 0 } else { 45 }, 14);
    }
}
