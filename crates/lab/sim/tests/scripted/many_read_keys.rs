//! A destination loses its disk while it keeps many keys that were read under tokens.

use keybraid_core::wire::AFTER_0_4;
use keybraid_core::{MILLISECOND, Micros, SECOND, Served};
use keybraid_sim::world::DiskFate;

use crate::net::*;
use crate::recovery::estates::set_protocol;

fn batch(token: u8) -> Pair {
    Pair::a_to_b().with(|it| (it.count, it.retry) = (128, Some([token; 16])))
}

/// Returns the first and the last of so many batches, which the slave has read.
fn read(batches: u8) -> (Net, [Served; 2]) {
    let mut net = Net::cold_on(&Vec::from_iter(THREE_PATHS.iter().map(|&(a, b)| (a, b, 400.0))));
    net.wait(10 * SECOND);
    let mut keys = Vec::from_iter((0..batches).map(|token| {
        net.wait(200 * MILLISECOND);
        net.rekey(&batch(token))
    }));
    net.wait(5 * SECOND);
    (net, [keys.remove(0), keys.pop().unwrap()])
}

fn is_stored(net: &Net, keys: &Served) -> bool {
    [A, B].into_iter().any(|node| net.disk_holds(node, keys.keys[0].1.expose()))
}

fn await_return(net: &mut Net, keys: &Served) {
    net.within(60 * SECOND, |net| {
        net.wait(SECOND);
        net.disk_holds(B, keys.keys[0].1.expose())
    });
}

fn read_on(net: &mut Net, time: Micros) {
    for _ in 0..time / SECOND {
        net.wait(SECOND);
        net.rekey(&Pair::a_to_b());
    }
}

/// K2146.
#[test]
fn the_oldest_are_finished_once_their_slave_has_moved_on() {
    for batches in [8, 20] {
        let (mut net, [first, last]) = read(batches);
        net.restart(&[B], DiskFate::Empty);
        await_return(&mut net, &first);
        read_on(&mut net, 40 * SECOND);
        assert!(is_stored(&net, &first));
        read_on(&mut net, 40 * SECOND);
        assert!(!is_stored(&net, &first) && !is_stored(&net, &last), "of {batches} batches");
    }
}

/// Release 0.4.0 is asked nothing. Once the node knows whose a key is, it has a whole minute, even across a restart.
#[test]
fn a_key_whose_owner_comes_late_gains_nothing_from_earlier_reading() {
    let (mut net, [first, last]) = read(20);
    set_protocol(&mut net, AFTER_0_4 - 1);
    net.restart(&[B], DiskFate::Empty);
    await_return(&mut net, &first);
    net.rekey(&batch(20));
    read_on(&mut net, 55 * SECOND);
    set_protocol(&mut net, AFTER_0_4);
    net.wait(7 * SECOND);
    net.restart(&[B], DiskFate::Kept);
    net.wait(2 * SECOND);
    read_on(&mut net, 40 * SECOND);
    assert!(is_stored(&net, &first), "it went within a minute");
    read_on(&mut net, 30 * SECOND);
    assert!(!is_stored(&net, &first) && !is_stored(&net, &last));
}
