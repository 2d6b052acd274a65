//! No disk says how old a key is, and a crash loses some of a slave's minute. So keys stay for longer than they should.

use keybraid_bugs::open_bug;
use keybraid_core::{Limits, Micros, SECOND, Served};
use keybraid_sim::world::DiskFate;

use crate::net::*;
use crate::recovery::estates::set_lifetime;

fn is_on_a_disk(net: &Net, keys: &Served) -> bool {
    [A, B].iter().any(|node| net.disk_holds(*node, keys.keys[0].1.expose()))
}

#[test]
fn a_key_would_keep_its_own_lifetime_after_a_lost_disk_although_an_earlier_key_has_a_longer_one() {
    let is_kept = |loses_disk: bool| {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 100, ..Limits::default() });
        let pair = Pair::a_to_b();
        net.ask(&pair).unwrap();
        set_lifetime(&mut net, &EVERY_NODE, 5);
        net.wait(2 * SECOND);
        let later = net.ask(&pair).unwrap();
        if loses_disk {
            net.restart(&[A], DiskFate::Empty);
        }
        net.wait(40 * SECOND);
        is_on_a_disk(&net, &later)
    };
    assert!(!is_kept(false));
    let is_kept = is_kept(true);
    open_bug("K2403", "still stored", || assert!(!is_kept, "a key with a lifetime of 5 s is still stored"));
}

#[test]
fn a_key_would_expire_although_its_masters_node_restarts_often() {
    let is_served = |restarts: bool| {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() });
        let pair = Pair::a_to_b();
        let keys = net.ask(&pair).unwrap();
        for _ in 0..10 {
            if restarts {
                net.restart(&[A], DiskFate::Kept);
            }
            net.wait(7 * SECOND);
        }
        (0..10).any(|_| {
            net.wait(SECOND / 10);
            net.collect(&pair, &keys).is_ok()
        })
    };
    assert!(!is_served(false));
    let is_served = is_served(true);
    open_bug("K2441", "seven lifetimes", || assert!(!is_served, "a key was served after seven lifetimes"));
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

#[test]
fn a_crash_would_put_off_the_erasure_of_a_read_key_by_ten_seconds_at_most() {
    let longest = (8..20).map(|readings| time_to_erase(Some(readings))).max().unwrap();
    let added_s = (longest - time_to_erase(None)) / SECOND;
    assert!(added_s <= 24, "that is {added_s} s, and more than the manual states");
    open_bug("K2450", "the crash added", || assert!(added_s <= 10, "the crash added {added_s} s"));
}
