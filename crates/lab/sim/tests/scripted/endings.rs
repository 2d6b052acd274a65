//! When a key leaves the disks: no sooner than it was promised, and no later.

use keybraid_bugs::open_bug;
use keybraid_core::{Limits, MILLISECOND, SECOND};
use keybraid_sim::world::{Delivery, DiskFate, Fault, Request};

use crate::net::*;

/// L783. The other nodes have heard of the rise, and the setting has fallen again by the next start.
#[test]
fn a_key_keeps_a_rise_of_its_lifetime_that_its_source_died_before_storing() {
    for pair in [Pair::a_to_b(), Pair::new(0, A, A)] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() });
        let waiting = net.ask(&pair).unwrap();
        net.wait(SECOND);
        let hung = net.begin(Fault::HungDisk(A));
        net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 60);
        net.wait(20 * MILLISECOND);
        let death = net.kill(A, DiskFate::Kept);
        net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 10);
        [hung, death].into_iter().for_each(|fault| net.end(fault));
        net.wait(3 * SECOND);
        let later = net.ask(&pair).unwrap();
        net.wait(30 * SECOND);
        net.collect(&pair, &waiting).expect("the key has had its longer lifetime");
        assert!(net.collect(&pair, &later).is_err(), "a later key has had it too");
    }
}

/// K726.
#[test]
fn a_node_that_is_stopped_first_reports_the_keys_that_it_has_finished() {
    for is_read_first in [true, false] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(2 * SECOND, &pair);
        let keys = net.ask(&pair).unwrap();
        net.wait(3 * SECOND);
        let stop = |net: &mut Net| {
            net.begin(Fault::Terminate(B));
            net.wait(MILLISECOND);
        };
        (!is_read_first).then(|| stop(&mut net));
        net.collect(&pair, &keys).unwrap();
        is_read_first.then(|| stop(&mut net));
        net.wait(5 * SECOND);
        assert!(!net.disk_holds(A, keys.keys[0].1.expose()), "the finished key is still stored");
    }
}

/// K795.
#[test]
fn a_key_that_was_read_under_a_token_would_be_finished_in_a_minute_across_a_restart() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    let Request::Collect(mut request) = pair.collection(&keys) else { panic!("it collects") };
    request.retry = Some([7; 16]);
    net.call(B, Request::Collect(request), Delivery::Whole).unwrap().unwrap();
    for second in 0..80 {
        if second == 40 {
            net.restart(&[B], DiskFate::Kept);
            net.wait(3 * SECOND);
        }
        net.rekey(&pair);
        net.wait(SECOND);
    }
    open_bug("K795", "still stored", || {
        assert!(!net.disk_holds(B, keys.keys[0].1.expose()), "the key is still stored");
    });
}
