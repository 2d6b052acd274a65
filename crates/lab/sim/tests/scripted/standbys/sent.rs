//! The tokens of keys that were sent to their master while a standby covered them.

use keybraid_core::{SECOND, Served};
use keybraid_sim::world::{DiskFate, Fault, Which};

use super::covered;
use crate::net::*;

#[test]
fn a_retry_gets_keys_that_were_sent_before_the_standby_was_removed() {
    for (count, sent) in [(1, 1), (4, 2)] {
        let (mut net, pair) = covered();
        let pair = pair.with(|request| (request.retry, request.count) = (Some([7; 16]), count));
        let keys = net.ask(&pair).unwrap();
        net.collect(&pair, &Served { keys: keys.keys[..sent].to_vec(), ..Served::default() }).unwrap();
        net.wait(2 * SECOND);
        net.world().remove_standby(A);
        net.wait(5 * SECOND);
        net.restart(&[A], DiskFate::Empty);
        let mut reply = net.ask(&pair);
        net.within(5 * SECOND, |net| {
            reply = net.ask(&pair);
            refusal(&reply).is_none()
        });
        assert_eq!(reply.unwrap().keys, keys.keys);
    }
}

#[test]
fn a_silent_destination_holds_up_no_retry() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b().with(|request| request.retry = Some([7; 16])));
    net.world().add_standby(A);
    net.rekey_for(2 * SECOND, &Pair::new(1, A, B));
    let keys = net.ask(&pair).unwrap();
    net.begin(Fault::Pause(B));
    net.begin(Fault::Pause(A).at(Which::Standby));
    for _ in 0..5 {
        net.wait(SECOND);
        assert_eq!(net.ask(&pair).unwrap().keys, keys.keys);
    }
    assert!(net.status(A).machine.is_alone);
}
