//! The third mask of a key within one node: that no other node has it, and that no key is lost for want of it.

use keybraid_core::masks::Masks;
use keybraid_core::{Limits, Refusal};

use keybraid_sim::world::Crash;

use super::*;

fn within_a() -> Pair {
    large(Pair::new(0, A, A))
}

/// The keys are also rebuilt from their keepers.
fn story(net: Net) -> Story {
    let mut net = keeping_trails(net);
    let keys = net.ask(&within_a()).unwrap();
    net.restart(&[A], DiskFate::Empty);
    net.collect_within(5 * SECOND, &within_a(), &keys);
    (net, keys, vec![A])
}

pub fn with_two_keepers() -> Story {
    story(Net::warm())
}

pub fn with_a_sole_keeper() -> Story {
    story(Net::warm_with(&[(A, R1), (R1, R2), (R2, R3), (R3, R4), (R4, B)], Limits::default()))
}

pub fn with_no_other_node() -> Story {
    story(Net::warm_with(&[(A, R1)], Limits::default()))
}

#[test]
fn a_key_waits_for_its_nodes_own_mask_to_be_put_back() {
    let mut net = Net::warm_with(&[(A, R1)], Limits::default());
    let (keys, own) = (net.ask(&within_a()).unwrap(), net.world().config(A).own_mask.clone());
    net.world().reconfigure(A, |config| config.own_mask = Some(Masks::new(0, Mixer(Box::new([0; _])))));
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert_eq!(refusal(&net.collect(&within_a(), &keys)), Some(Refusal::CatchingUp));
    net.world().reconfigure(A, |config| config.own_mask = own);
    net.restart(&[A], DiskFate::Kept);
    net.collect_within(5 * SECOND, &within_a(), &keys);
}

/// The node that dies is idle, and leaves its connections open.
#[test]
fn no_key_rests_on_a_node_that_has_died_unnoticed() {
    for dead in [R1, R2, R3, R4, B] {
        let mut net = Net::warm();
        net.rekey(&within_a());
        net.begin(Fault::Kill(dead, Crash { silent: true, disk: DiskFate::Empty, ..Crash::default() }));
        net.wait(4 * SECOND);
        let keys = net.ask(&within_a()).unwrap();
        net.restart(&[A], DiskFate::Empty);
        net.wait(10 * SECOND);
        let rests_on_it = net.pads_of(&keys).iter().any(|(stock, _)| stock.destination == dead);
        assert!(!rests_on_it, "{dead:?} keeps a pad");
        net.collect_within(5 * SECOND, &within_a(), &keys);
    }
}

#[test]
fn keys_are_wrapped_anew_under_a_mask_that_their_node_is_given_later() {
    let (mut net, pair) = (Net::warm(), within_a());
    let own = net.world().config(A).own_mask.clone();
    net.world().reconfigure(A, |config| config.own_mask = None);
    let keys = net.ask(&pair).unwrap();
    let pads = net.pads_of(&keys);
    net.world().reconfigure(A, |config| config.own_mask = own);
    net.within(5 * SECOND, |net| net.pads_of(&keys) != pads);
    net.wait(SECOND);
    net.restart(&[A], DiskFate::Empty);
    net.collect_within(5 * SECOND, &pair, &keys);
}

/// K733. Its only keeper has the same `mask.key`, and could have made up the earlier key's token.
#[test]
fn a_second_mask_hides_later_keys_from_a_node_with_the_same_first_and_loses_no_earlier_one() {
    let mut net = keeping_trails(Net::warm_with(&[(A, R1)], Limits::default()));
    let [early, late] = [1, 2].map(|token| within_a().with(|it| it.retry = Some([token; 16])));
    let (before, shared) = (net.ask(&early).unwrap(), net.world().config(A).own_mask.clone());
    let own = shared.clone().map(|masks| masks.with_second(Some(Mixer(Box::new([7; _])))));
    net.world().reconfigure(A, |config| config.own_mask = own);
    net.wait(SECOND);
    let after = net.ask(&late).unwrap();
    let twin = Attacker { trusted: &[A], has_pad: true, own_mask: shared };
    assert_eq!(twin.share_recovered(&net, &before, 1), 1.0);
    assert!(twin.share_recovered(&net, &after, 1) < BY_CHANCE);

    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert_eq!(refusal(&net.ask(&early)), Some(Refusal::CatchingUp));
    assert_eq!(net.ask(&late).unwrap().keys, after.keys);
    net.collect_within(SECOND, &early, &before);
    net.collect_within(SECOND, &late, &after);
}
