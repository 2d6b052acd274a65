//! A slave that does not read its reply, and has no `Idempotency-Key`.

use keybraid_core::{Denied, MILLISECOND, NodeId, SECOND, Served, Side};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, Partition, Which};

use crate::net::*;

/// A key whose one reply was written to the slave, and never read.
fn unread() -> (Net, Pair, Served) {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    assert!(net.collect_with(&pair, &keys, Delivery::Unread).is_none());
    (net, pair, keys)
}

fn is_erased(net: &Net, keys: &Served) -> bool {
    [A, B].iter().all(|node| !net.disk_holds(*node, keys.keys[0].1.expose()))
}

fn move_slave(net: &mut Net, mover: &mut Mover, from: NodeId, to: NodeId) {
    mover.relocate(&"slave-0".into(), from, to);
    for machine in Vec::from_iter(EVERY_NODE.iter().flat_map(|node| net.world().machines_of(*node))) {
        mover.tell(net.world(), machine);
    }
    net.wait(MILLISECOND);
}

#[test]
fn the_same_slave_may_ask_again_for_three_seconds_and_is_told_of_the_repeat() {
    let (mut net, pair, keys) = unread();
    net.wait(2900 * MILLISECOND);
    let stranger = pair.clone().with(|request| request.slave = "stranger".into());
    assert_eq!(net.collect(&stranger, &keys).unwrap_err(), Denied::WrongPair);
    assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn with_no_evidence_a_key_still_leaves_both_disks_in_time() {
    let (mut net, pair, keys) = unread();
    net.within(4 * SECOND, |net| is_erased(net, &keys));
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn the_time_starts_again_after_a_pause() {
    for pause in [400 * MILLISECOND, 60 * SECOND] {
        let (mut net, pair, keys) = unread();
        net.wait(2500 * MILLISECOND);
        let paused = net.begin(Fault::Pause(B));
        net.wait(pause);
        net.end(paused);
        net.wait(2900 * MILLISECOND);
        assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
    }
}

#[test]
fn the_time_starts_again_after_a_restart_with_any_disk() {
    for lose_disk in [false, true] {
        let (mut net, pair, keys) = unread();
        net.wait(2500 * MILLISECOND);
        let down = net.kill(B, if lose_disk { DiskFate::Empty } else { DiskFate::Kept });
        net.wait(20 * SECOND);
        net.end(down);
        net.wait(2900 * MILLISECOND);
        assert!(net.collect_within(SECOND, &pair, &keys).possible_repeat);
    }
}

#[test]
fn a_restart_does_not_keep_a_key_that_was_handed_over_for_its_whole_lifetime() {
    let (mut net, _, keys) = unread();
    net.wait(SECOND);
    net.restart(&[B], DiskFate::Kept);
    net.within(5 * SECOND, |net| is_erased(net, &keys));
}

#[test]
fn once_a_reply_with_a_token_is_read_only_that_token_gets_it_again() {
    let (mut net, plain) = (Net::warm(), Pair::a_to_b());
    let with = |token| plain.clone().with(|request| request.retry = Some([token; 16]));
    let keys = net.rekey(&with(1));
    for other in [plain.clone(), with(2)] {
        assert_eq!(net.collect(&other, &keys).unwrap_err(), Denied::NotFound);
    }
    assert!(!net.collect(&with(1), &keys).unwrap().possible_repeat);

    net.wait(2 * SECOND);
    net.restart(&[B], DiskFate::Empty);
    assert!(net.collect_within(5 * SECOND, &with(1), &keys).possible_repeat);
}

/// The disk is too recent for the witnesses to know it for old, and the source has erased the key.
#[test]
fn a_key_that_an_old_disk_brings_back_gets_its_time_again_if_it_is_served() {
    let (mut net, pair, keys) = unread();
    net.wait(2900 * MILLISECOND);
    let old_disk = net.back_up();
    net.within(SECOND, |net| is_erased(net, &keys));
    let source_is_down = net.kill(A, DiskFate::Kept);
    net.restart(&[B], old_disk);
    net.wait(300 * MILLISECOND);
    assert!(net.collect_with(&pair, &keys, Delivery::Unread).is_none());
    net.end(source_is_down);
    net.wait(2 * SECOND);
    assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
}

#[test]
fn the_source_keeps_a_key_for_as_long_as_a_crash_could_start_its_time_again() {
    for restart_source in [false, true] {
        let (mut net, pair, keys) = unread();
        net.wait(2900 * MILLISECOND);
        let slow = net.begin(Fault::SlowDisk { node: B, sync_time: 10 * SECOND });
        net.wait(SECOND);
        if restart_source {
            net.restart(&[A], DiskFate::Kept);
        }
        net.wait(SECOND);
        net.end(slow);
        net.restart(&[B], DiskFate::Kept);
        net.wait(2 * SECOND);
        assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
        net.within(4 * SECOND, |net| is_erased(net, &keys));
    }
}

#[test]
fn the_time_does_not_run_at_a_second_copy_while_the_slave_may_be_calling_the_first() {
    let (mut net, pair, keys) = unread();
    net.wait(SECOND);
    let copy = net.begin(Fault::SecondCopy { node: B, copy_is_left: true });
    net.wait(10 * SECOND);
    net.end(copy);
    net.wait(2900 * MILLISECOND);
    assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
}

/// The machine that was cut off ends up with the later disk, since its partner's is restored.
#[test]
fn the_time_does_not_run_at_a_machine_that_cannot_reply() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    net.world().add_standby(B);
    net.wait(2 * SECOND);
    let keys = net.ask(&pair).unwrap();
    let disk = net.back_up();
    assert!(net.collect_with(&pair, &keys, Delivery::Unread).is_none());
    net.wait(2 * SECOND);
    let cut = net.begin(Fault::Cut(B, Cut::Everyone).at(Which::Side(Side::First)));
    net.wait(SECOND);
    let down = net.begin(Fault::Kill(B, Crash { disk, ..Crash::default() }).at(Which::Side(Side::Second)));
    net.wait(2 * SECOND);
    net.end(cut);
    net.end(down);
    assert!(net.collect_within(2 * SECOND, &pair, &keys).possible_repeat);
}

/// The new home asks nobody, so the old one's time would run out first. If that one is cut off it does.
#[test]
fn a_slave_that_moves_to_the_source_has_its_time_there_through_a_restart() {
    for (is_cut_off, disk) in [(true, DiskFate::Kept), (false, DiskFate::Empty)] {
        let ((mut net, _, keys), moved) = (unread(), Pair::new(0, A, A));
        move_slave(&mut net, &mut Mover::default(), B, A);
        net.wait(2 * SECOND);
        let apart = is_cut_off.then(|| net.begin(Fault::Partition(Partition::of(vec![B]))));
        assert!(net.collect_with(&moved, &keys, Delivery::Unread).is_none());
        net.wait(2 * SECOND);
        net.restart(&[A], disk);
        apart.into_iter().for_each(|apart| net.end(apart));
        net.wait(2500 * MILLISECOND);
        assert!(net.collect_within(SECOND, &moved, &keys).possible_repeat);
        net.within(5 * SECOND, |net| is_erased(net, &keys));
    }
}

#[test]
fn a_key_that_was_sought_elsewhere_leaves_both_disks_once_its_slave_has_it_at_the_first_home() {
    let ((mut net, pair, keys), mut mover) = (unread(), Mover::default());
    move_slave(&mut net, &mut mover, B, A);
    assert!(net.collect_with(&Pair::new(0, A, A), &keys, Delivery::Broken).is_none());
    net.wait(10 * SECOND);
    move_slave(&mut net, &mut mover, A, B);
    net.collect(&pair, &keys).unwrap();
    net.within(5 * SECOND, |net| is_erased(net, &keys));
}
