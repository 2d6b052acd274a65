//! When a node may say that it has no such key.

use keybraid_core::{CollectRequest, Denied, Refusal, SECOND};
use keybraid_sim::world::{Delivery, DiskFate, Fault, Request};

use crate::net::*;

/// What the source sent during the pause is read after the call, but is older than the key.
#[test]
fn old_packets_that_are_read_after_a_pause_are_no_word_from_the_source() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, R1, B));
    net.rekey_for(SECOND, &pair);
    let waiting = net.ask(&pair).unwrap();
    let paused = net.begin(Fault::Pause(B));
    net.wait(4 * SECOND);
    // So that nobody remembers the original, and tells it of the copy.
    net.restart(&Vec::from_iter(EVERY_NODE.into_iter().filter(|node| *node != B)), DiskFate::Kept);
    let copy = net.begin(Fault::SecondCopy { node: B, copy_is_left: false });
    let mut keys = Err(Denied::NotFound);
    net.within(5 * SECOND, |net| {
        keys = net.ask(&pair);
        keys.is_ok()
    });
    let keys = keys.unwrap();
    let source_is_down = net.kill(R1, DiskFate::Kept);
    net.end(copy);

    let (master, slave) = (pair.request.master.clone(), pair.request.slave.clone());
    let collect = CollectRequest { master, slave, ids: vec![keys.keys[0].0], retry: None };
    let call = net.world().call(B, Request::Collect(collect), Delivery::Whole);
    net.wait(SECOND);
    net.end(paused);
    assert_eq!(refusal(&net.finish_asking(&pair, call).unwrap()), Some(Refusal::CatchingUp));

    net.end(source_is_down);
    [keys, waiting].iter().for_each(|keys| _ = net.collect_within(5 * SECOND, &pair, keys));
}
