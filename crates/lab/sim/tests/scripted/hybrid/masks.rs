//! The third mask of a key within one node: who has it, for how long, and that no key is lost for want of it.

use keybraid_core::{Denied, Limits, Refusal};

use super::*;
use crate::moves::retire;

fn within_a() -> Pair {
    large(Pair::new(0, A, A))
}

/// The mask that the latest memo names.
fn last_mask(net: &Net) -> MaskId {
    net.sent.iter().flat_map(memos).filter_map(|(_, memo)| memo.mask).next_back().unwrap()
}

fn disks_with(net: &Net, mask: MaskId) -> Vec<NodeId> {
    let mixer = net.sent.iter().flat_map(mixers).find(|mixer| mixer.mask_name() == mask.name).unwrap();
    EVERY_NODE.into_iter().filter(|node| net.disk_holds(*node, &*mixer.0)).collect()
}

/// The keys are also rebuilt from their keepers.
fn story(net: Net) -> Story {
    let mut net = keeping_trails(net);
    let keys = net.ask(&within_a()).unwrap();
    let holder = last_mask(&net).holder;
    net.restart(&[A], DiskFate::Empty);
    net.collect_within(5 * SECOND, &within_a(), &keys);
    (net, keys, Vec::from_iter(BTreeSet::from([A, holder])))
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
fn a_mask_is_replaced_and_leaves_both_disks_with_its_last_key() {
    let (mut net, pair) = (Net::warm(), Pair::new(0, A, A));
    let waiting = net.ask(&pair).unwrap();
    let first = last_mask(&net);
    net.wait(20 * SECOND);
    net.rekey(&Pair::new(1, A, A));
    let second = last_mask(&net);
    net.wait(6 * SECOND);
    assert_eq!((disks_with(&net, first), disks_with(&net, second)), (vec![A, first.holder], vec![]));
    net.collect(&pair, &waiting).unwrap();
    net.within(3 * SECOND, |net| disks_with(net, first).is_empty());
}

#[test]
fn an_earlier_runs_mask_goes_when_no_key_of_that_run_can_be_left() {
    for disk in [DiskFate::Kept, DiskFate::Empty] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 10, ..Limits::default() });
        net.rekey(&within_a());
        let mask = last_mask(&net);
        net.wait(1500 * MILLISECOND);
        net.restart(&[A], disk);
        net.wait(600 * SECOND);
        assert!(disks_with(&net, mask).contains(&mask.holder));
        net.wait(100 * SECOND);
        assert_eq!(disks_with(&net, mask), []);
    }
}

#[test]
fn the_disks_of_the_node_and_its_holder_may_be_lost_in_turn() {
    let mut net = Net::warm();
    let keys = net.ask(&within_a()).unwrap();
    let holder = last_mask(&net).holder;
    for (node, disk) in [(A, DiskFate::Kept), (holder, DiskFate::Empty), (A, DiskFate::Empty)].repeat(2) {
        net.restart(&[node], disk);
        net.wait(5 * SECOND);
    }
    net.collect_within(SECOND, &within_a(), &keys);
}

#[test]
fn a_holder_that_is_down_stops_no_call_and_has_no_key_called_unknown() {
    let mut net = Net::warm();
    let keys = net.ask(&within_a()).unwrap();
    let down = net.kill(last_mask(&net).holder, DiskFate::Kept);
    for _ in 0..50 {
        net.rekey(&Pair::new(1, A, A));
        net.wait(100 * MILLISECOND);
    }
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    net.rekey(&Pair::new(1, A, A));
    assert_eq!(refusal(&net.collect(&within_a(), &keys)), Some(Refusal::CatchingUp));
    net.end(down);
    net.collect_within(5 * SECOND, &within_a(), &keys);
}

#[test]
fn a_retired_holders_masks_pass_to_another_node() {
    let mut net = Net::warm();
    let keys = net.ask(&within_a()).unwrap();
    let holder = last_mask(&net).holder;
    net.kill(holder, DiskFate::Empty);
    retire(&mut net, holder);
    net.wait(SECOND);
    net.restart(&[A], DiskFate::Empty);
    net.collect_within(5 * SECOND, &within_a(), &keys);
}

#[test]
fn a_key_whose_mask_went_with_both_disks_is_unknown_and_never_wrong() {
    let mut net = Net::warm();
    let keys = net.ask(&within_a()).unwrap();
    net.restart(&[A, last_mask(&net).holder], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert_eq!(net.collect(&within_a(), &keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn a_key_waits_for_its_nodes_own_mask_to_be_put_back() {
    let mut net = Net::warm_with(&[(A, R1)], Limits::default());
    let (keys, own) = (net.ask(&within_a()).unwrap(), net.world().config(A).own_mask.clone());
    net.world().reconfigure(A, |config| config.own_mask = Some(Mixer(Box::new([0; _]))));
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert_eq!(refusal(&net.collect(&within_a(), &keys)), Some(Refusal::CatchingUp));
    net.world().reconfigure(A, |config| config.own_mask = own);
    net.restart(&[A], DiskFate::Kept);
    net.collect_within(5 * SECOND, &within_a(), &keys);
}

#[test]
fn new_keys_stop_resting_on_a_holder_that_has_died() {
    let mut net = Net::warm_with(&[(A, R1), (A, R2), (R1, R3), (R2, R3)], Limits::default());
    net.rekey(&within_a());
    net.kill(last_mask(&net).holder, DiskFate::Empty);
    net.wait(10 * SECOND);
    let keys = net.ask(&within_a()).unwrap();
    net.restart(&[A], DiskFate::Empty);
    net.collect_within(10 * SECOND, &within_a(), &keys);
}
