//! Waits that grow with the number of keys that a node holds.

use std::time::Duration;

use cpu_time::ThreadTime;
use keybraid_bugs::{open_bug, timing_bug};
use keybraid_core::{AlarmKind, SECOND};
use keybraid_sim::world::DiskFate;

use crate::net::*;

/// The two paths make 250 kB of key a second between them, and hold 5 MB.
#[test]
fn keys_would_be_sent_again_as_fast_as_the_links_allow() {
    let mut net = Net::cold_on(&[(A, R1), (R1, B), (A, R2), (R2, B)].map(|(a, b)| (a, b, 1000.0)));
    net.wait(20 * SECOND);
    let pair = Pair::a_to_b().with(|it| (it.count, it.key_bytes) = (16, 1024));
    for _ in 0..50 {
        net.ask(&pair).unwrap();
        net.wait(SECOND / 10);
    }
    net.restart(&[B], DiskFate::Empty);
    let has_one_copy = |net: &Net| net.status(A).alarms.iter().any(|it| it.kind == AlarmKind::OneCopy);
    let began = net.now();
    net.within(10 * SECOND, |net| has_one_copy(net));
    net.within(60 * SECOND, |net| !has_one_copy(net));
    let took_s = (net.now() - began) / SECOND;
    open_bug("S3220", "had one copy", || assert!(took_s <= 10, "800 kB of keys had one copy for {took_s} s"));
}

/// The processor time from a restart to the first key. With no link, these keys need no link key.
fn cost_of_a_restart(batches: u32) -> Duration {
    let mut net = Net::warm_with(&[(R1, R2)], Default::default());
    for batch in 0..batches {
        net.ask(&Pair::new(batch / 50, A, A).with(|it| it.count = 128)).unwrap();
    }
    net.wait(3 * SECOND);
    let began = ThreadTime::now();
    net.restart(&[A], DiskFate::Kept);
    net.within(10 * SECOND, |net| net.try_ask(&Pair::new(u32::MAX, A, A)).is_some_and(|it| it.is_ok()));
    began.elapsed()
}

#[test]
fn a_restart_would_take_no_longer_for_a_backlog() {
    let [small, large] = [40, 400].map(cost_of_a_restart);
    timing_bug("S2425", "ten times the keys", || {
        assert!(large < 3 * small, "with ten times the keys it took {large:?}, against {small:?}");
    });
}
