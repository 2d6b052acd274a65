//! A refused attempt has left its deeds with a recorder that was not heard, and a later attempt was served.

use std::collections::BTreeSet;

use keybraid_core::{MILLISECOND, Micros, SECOND};
use keybraid_sim::world::{Cut, DiskFate, Fault};

use super::{retry, with_token, within_a};
use crate::net::*;

/// After the lost disk, the served attempt's keepers are silent for `pause`.
fn retry_after_a_lost_disk(pause: Micros) {
    let (mut net, pair) = (Net::warm(), with_token(within_a()));
    net.rekey_for(SECOND, &within_a());
    let (id, until) = (net.begin_asking(&pair), net.now() + DEADLINE);
    net.sent.clear();
    while !net
        .sent
        .last()
        .is_some_and(|it| it.packet.deeds().iter().any(|(_, deed)| deed.facts.wrap.is_some()))
    {
        assert!(net.step(until), "no deed was sent");
    }
    let unheard = net.begin(Fault::Cut(A, Cut::Inbound));
    assert!(refusal(&net.finish_asking(&pair, id).unwrap()).is_some());
    net.end(unheard);
    let keys = retry(&mut net, &pair);

    let down = net.kill(A, DiskFate::Empty);
    let keepers = BTreeSet::from_iter(net.pads_of(&keys).iter().map(|(stock, _)| stock.destination));
    let others = Vec::from_iter(keepers.into_iter().map(|node| net.begin(Fault::Pause(node))));
    net.wait(SECOND);
    net.end(down);
    let until = net.now() + pause;
    while net.now() < until {
        net.ask(&pair)
            .into_iter()
            .for_each(|again| assert_eq!(again.keys, keys.keys, "the retry got other keys"));
        net.wait(20 * MILLISECOND);
    }
    others.into_iter().for_each(|fault| net.end(fault));
    assert_eq!(retry(&mut net, &pair).keys, keys.keys);
    net.collect_within(5 * SECOND, &pair, &keys);
}

#[test]
fn a_retry_gets_the_keys_that_were_served_after_an_attempt_that_was_refused() {
    for pause in [0, 500 * MILLISECOND] {
        retry_after_a_lost_disk(pause);
    }
}

#[test]
fn it_gets_no_others_while_the_served_attempts_keepers_stay_silent() {
    retry_after_a_lost_disk(3 * SECOND);
}
