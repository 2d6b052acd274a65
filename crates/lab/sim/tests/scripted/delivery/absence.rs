//! A node that lacks a key: when it may say so, and how soon it has it again.

use keybraid_core::{CollectRequest, Denied, Limits, MILLISECOND, Refusal, SECOND, Side};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, Partition, Request, Which};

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
    let collect =
        CollectRequest { master, slave, ids: vec![keys.keys[0].0], retry: None, ..Default::default() };
    let call = net.world().call(B, Request::Collect(collect), Delivery::Whole);
    net.wait(SECOND);
    net.end(paused);
    assert_eq!(refusal(&net.finish_asking(&pair, call).unwrap()), Some(Refusal::CatchingUp));

    net.end(source_is_down);
    [keys, waiting].iter().for_each(|keys| _ = net.collect_within(5 * SECOND, &pair, keys));
}

/// Until then it has one copy. Its peer is told of the connection before a node runs there, and again just after.
#[test]
fn a_node_whose_two_machines_have_lost_their_disks_has_its_keys_back_at_once() {
    for node in [A, B] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.world().add_standby(node);
        net.wait(2 * SECOND);
        let keys = net.ask(&pair).unwrap();
        let down = net.kill(node, DiskFate::Empty);
        net.wait(SECOND / 2);
        net.end(down);
        net.within(SECOND / 2, |net| net.disk_holds(node, keys.keys[0].1.expose()));
    }
}

#[test]
fn keys_that_a_slave_has_been_sent_come_back_last_unless_it_asks_again() {
    let (mut net, one) = (Net::warm(), Pair::a_to_b());
    let oldest = net.ask(&one).unwrap();
    net.collect_with(&one, &oldest, Delivery::Unread);
    let (uncollected, batch) = (net.ask(&one).unwrap(), one.clone().with(|request| request.count = 16));
    for _ in 0..150 {
        let keys = net.ask(&batch).unwrap();
        net.collect_with(&batch, &keys, Delivery::Unconfirmed);
        net.wait(SECOND / 2);
        net.collect_with(&one, &oldest, Delivery::Unread);
        net.rekey(&Pair::new(1, A, B));
    }
    net.wait(2 * SECOND);
    net.restart(&[B], DiskFate::Empty);
    net.within(SECOND / 2, |net| net.disk_holds(B, uncollected.keys[0].1.expose()));
    assert!(net.collect_within(SECOND / 2, &one, &oldest).possible_repeat);
    net.rekey_for(5 * SECOND, &one);
}

/// Normal traffic takes all that the first link makes, so bulk gets nothing there.
#[test]
fn a_key_whose_reply_was_lost_soon_has_two_copies_again_although_nobody_asks_for_it() {
    let (mut net, pair) = (Net::warm_with(&[(A, R1), (R1, R2)], Limits::default()), Pair::new(0, A, R2));
    let busy = Pair::new(1, A, R1).with(|request| request.count = 4);
    let unread = net.ask(&pair).unwrap();
    net.collect_with(&pair, &unread, Delivery::Unread);
    for _ in 0..1000 {
        _ = net.try_rekey(&busy);
        net.wait(20 * MILLISECOND);
    }
    net.restart(&[R2], DiskFate::Empty);
    net.within(SECOND, |net| {
        _ = net.try_rekey(&busy);
        net.disk_holds(R2, unread.keys[0].1.expose())
    });
}

/// One node goes back to an old disk, and may learn the key's ID. The other's machine that holds the key is paused, and
/// the one that it replaced wakes.
#[test]
fn a_machine_that_has_been_replaced_gives_no_word_that_a_key_is_unknown() {
    for (paired, restored, learns_id) in [(A, B, false), (A, B, true), (B, A, true)] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let pause = |side| Fault::Pause(paired).at(Which::Side(side));
        net.world().add_standby(paired);
        net.wait(2 * SECOND);
        net.rekey(&pair);
        let (old_disk, loser_is_paused) = (net.back_up(), net.begin(pause(Side::First)));
        // So that no news of the takeover is waiting for it.
        let loser_is_cut_off = net.begin(Fault::Cut(paired, Cut::Everyone).at(Which::Side(Side::First)));
        net.wait(SECOND);
        // No key of this size has been bound ahead.
        let pair = pair.with(|request| request.key_bytes = 48);
        let keys = net.ask(&pair).unwrap();
        let no_relays = net.begin(Fault::Partition(Partition::of(vec![A, B])));
        if learns_id {
            net.restart(&[restored], old_disk);
            net.wait(SECOND);
        }
        let winner_is_paused = net.begin(pause(Side::Second));
        net.restart(&[restored], if learns_id { DiskFate::Kept } else { old_disk });
        net.wait(SECOND);

        [loser_is_cut_off, loser_is_paused].into_iter().for_each(|fault| net.end(fault));
        if restored == B {
            assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
        }
        net.wait(SECOND);
        [no_relays, winner_is_paused].into_iter().for_each(|fault| net.end(fault));
        net.wait(3 * SECOND);
        net.collect_within(5 * SECOND, &pair, &keys);
    }
}

/// They go after every key that is bound ahead, since the emptied node may have issued any of those.
#[test]
fn an_emptied_node_has_even_its_handed_over_keys_back_within_a_moment() {
    for node in [A, B] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(3 * SECOND, &pair);
        let unread = net.ask(&pair).unwrap();
        net.collect_with(&pair, &unread, Delivery::Unread);
        net.rekey_for(2 * SECOND, &pair);
        let down = net.kill(node, DiskFate::Empty);
        net.wait(SECOND / 2);
        net.end(down);
        net.within(100 * MILLISECOND, |net| net.disk_holds(node, unread.keys[0].1.expose()));
    }
}

/// Each crash of the source leaves keys that it had bound ahead, and that it must treat as issued.
#[test]
fn a_recent_key_that_was_handed_over_does_not_wait_behind_all_that_crashes_have_stranded() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    for _ in 0..12 {
        net.rekey_for(3 * SECOND, &pair.clone().with(|request| request.count = 4));
        net.restart(&[A], DiskFate::Kept);
        net.wait(SECOND);
    }
    let unread = net.ask(&pair).unwrap();
    net.collect_with(&pair, &unread, Delivery::Unread);
    net.wait(2 * SECOND);
    net.restart(&[A], DiskFate::Empty);
    net.within(SECOND / 5, |net| net.disk_holds(A, unread.keys[0].1.expose()));
}

/// All of a source's stocks share its serial numbers, so the new home's key can be below the old home's last.
#[test]
fn a_home_that_has_not_heard_of_its_slaves_move_does_not_deny_a_later_key() {
    for is_cut_off in [true, false] {
        let (mut net, mut mover, old, new) =
            (Net::warm(), Mover::default(), Pair::a_to_b(), Pair::new(0, A, R1));
        net.rekey_for(2 * SECOND, &Pair::new(1, A, R1));
        net.rekey_for(2 * SECOND, &Pair::new(2, A, B));
        let finished = net.rekey(&old);
        let cut = is_cut_off.then(|| net.begin(Fault::Cut(B, Cut::Everyone)));
        mover.relocate(&old.request.slave, B, R1);
        [A, R1].into_iter().for_each(|node| mover.tell(net.world(), node.into()));
        net.wait(SECOND);
        let keys = net.ask(&new).unwrap();
        assert_eq!(refusal(&net.collect(&old, &keys)), Some(Refusal::CatchingUp));
        assert_eq!(net.collect(&old, &finished).unwrap_err(), Denied::NotFound);
        net.collect(&new, &keys).unwrap();
        cut.into_iter().for_each(|cut| net.end(cut));
    }
}
