//! A refused attempt has left its memos with one keeper, and the attempt that was served has its own with others.

use keybraid_core::wire::{MemoMessage, Message};
use keybraid_core::{MILLISECOND, Micros, SECOND};
use keybraid_sim::world::{Cut, DiskFate, Fault};

use super::{retry, with_token, within_a};
use crate::net::*;

/// After the lost disk, the served attempt's keepers are silent for `pause`.
fn retry_after_a_lost_disk(pause: Micros) {
    let (mut net, pair) = (Net::warm(), with_token(within_a()));
    net.rekey_for(SECOND, &within_a());
    let others = [R2, R3].map(|node| net.begin(Fault::Pause(node)));
    let (id, until) = (net.begin_asking(&pair), net.now() + DEADLINE);
    let is_memo = |message: &Message| matches!(message, Message::Memo(MemoMessage::Memos(_)));
    net.sent.clear();
    while !net.sent.last().is_some_and(|sent| sent.packet.messages().iter().any(is_memo)) {
        assert!(net.step(until), "no memo was sent");
    }
    let unheard = net.begin(Fault::Cut(R1, Cut::Outbound));
    net.wait(10 * MILLISECOND);
    let first_keeper = net.begin(Fault::Cut(R1, Cut::Everyone));
    assert!(refusal(&net.finish_asking(&pair, id).unwrap()).is_some());
    others.into_iter().for_each(|fault| net.end(fault));
    let keys = retry(&mut net, &pair);

    let down = net.kill(A, DiskFate::Empty);
    let others = [R2, R3].map(|node| net.begin(Fault::Pause(node)));
    net.wait(SECOND);
    [unheard, first_keeper, down].into_iter().for_each(|fault| net.end(fault));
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
fn a_retry_gets_the_keys_that_were_served_although_a_refused_attempts_are_back_first() {
    for pause in [0, 500 * MILLISECOND] {
        retry_after_a_lost_disk(pause);
    }
}

#[test]
fn it_gets_no_others_while_the_served_attempts_keepers_stay_silent() {
    retry_after_a_lost_disk(3 * SECOND);
}
