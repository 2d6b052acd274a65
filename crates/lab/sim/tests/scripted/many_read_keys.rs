//! A destination loses its disk while it keeps many keys that were read under tokens.

use keybraid_bugs::open_bug;
use keybraid_core::{MILLISECOND, SECOND};
use keybraid_sim::world::DiskFate;

use crate::net::*;

/// Whether the first key is still stored once they are all back, and the slave has gone on reading for over a minute.
fn is_first_kept_after(batches: u8) -> bool {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 400.0))));
    net.wait(10 * SECOND);
    let batch = |token| Pair::a_to_b().with(|it| (it.count, it.retry) = (128, Some([token; 16])));
    let first = net.rekey(&batch(0));
    for token in 1..batches {
        net.wait(200 * MILLISECOND);
        net.rekey(&batch(token));
    }
    net.wait(5 * SECOND);
    net.restart(&[B], DiskFate::Empty);
    net.within(60 * SECOND, |net| net.disk_holds(B, first.keys[0].1.expose()));
    for _ in 0..80 {
        net.wait(SECOND);
        net.rekey(&Pair::a_to_b());
    }
    net.disk_holds(A, first.keys[0].1.expose())
}

#[test]
fn the_oldest_would_be_finished_once_their_slave_has_moved_on() {
    assert!(!is_first_kept_after(8));
    let is_kept = is_first_kept_after(20);
    open_bug("K2146", "still stored", || assert!(!is_kept, "the first key is still stored"));
}
