//! When a key that has been written to its slave is finished.

use keybraid_core::{
    Denied, Event, Input, Limits, MILLISECOND, NodeId, Progress, Refusal, SECOND, Served, Side,
};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Crash, Cut, Delivery, DiskFate, Fault, Partition, Request, Which};

use crate::moves::relocate;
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
    relocate(net, mover, "slave-0", from, to);
}

/// Whether both disks hold the key, once any erasure has had its 5 s.
fn is_kept(net: &mut Net, keys: &Served) -> bool {
    net.wait(5 * SECOND);
    let is_kept = [A, B].iter().all(|node| net.disk_holds(*node, keys.keys[0].1.expose()));
    assert!(is_kept || is_erased(net, keys));
    is_kept
}

#[test]
fn the_same_slave_may_ask_again_much_later_and_is_told_of_the_repeat() {
    let (mut net, pair, keys) = unread();
    net.wait(3000 * SECOND);
    let stranger = pair.clone().with(|request| request.slave = "stranger".into());
    assert_eq!(net.collect(&stranger, &keys).unwrap_err(), Denied::WrongPair);
    assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
    assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
    assert!(!is_kept(&mut net, &keys));
}

fn under(token: u8, pair: &Pair) -> Pair {
    pair.clone().with(|request| request.retry = Some([token; 16]))
}

/// Rekeys this many times, with a rest before each.
fn read_on(net: &mut Net, pair: &Pair, times: u32, rest_s: u64) {
    for _ in 0..times {
        net.wait(rest_s * SECOND);
        net.rekey(pair);
    }
}

#[test]
fn a_key_that_was_read_under_a_token_is_finished_by_a_minute_of_later_ones_even_across_a_restart() {
    for restart in [false, true] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let keys = net.rekey(&under(1, &pair));
        net.wait(100 * SECOND);
        if restart {
            net.restart(&[A, B], DiskFate::Kept);
        }
        read_on(&mut net, &pair, 7, 9);
        net.wait(SECOND / 2);
        read_on(&mut net, &pair, 1, 5);
        assert!(is_kept(&mut net, &keys));
        net.rekey(&pair);
        assert!(!is_kept(&mut net, &keys));
        assert_eq!(net.collect(&under(1, &pair), &keys).unwrap_err(), Denied::NotFound);
    }
}

#[test]
fn no_later_keys_finish_one_that_was_not_seen_to_be_read() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 3, ..Limits::default() });
    let pair = Pair::a_to_b();
    let keys = net.ask(&pair).unwrap();
    net.collect_with(&pair, &keys, Delivery::Unread);
    for token in 0..20 {
        read_on(&mut net, &under(token, &pair), 1, 5);
    }
    assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
}

/// As behind a proxy, which reads one more reply for a slave that has just gone down.
#[test]
fn a_slave_that_was_down_for_a_minute_has_not_moved_on() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.rekey(&under(1, &pair));
    net.rekey(&pair);
    read_on(&mut net, &pair, 2, 100);
    net.collect(&under(1, &pair), &keys).unwrap();
}

/// A client that calls both machines drops the slower reply, and word of the other's reading has yet to come.
#[test]
fn a_repeat_waits_for_evidence_although_another_reply_with_the_key_was_dropped() {
    for is_masters in [false, true] {
        let (mut net, node) = (Net::warm(), if is_masters { A } else { B });
        let (pair, retrying) = (Pair::new(0, A, node), under(1, &Pair::new(0, A, node)));
        let keys = net.ask(&retrying).unwrap();
        net.collect_with(&retrying, &keys, Delivery::Stalled);
        let slower =
            if is_masters { Request::Issue(retrying.request.clone()) } else { retrying.collection(&keys) };
        net.call(node, slower, Delivery::Broken);
        net.wait(MILLISECOND);
        let repeat = net.world().call(node, pair.collection(&keys), Delivery::Whole);
        net.wait(10 * MILLISECOND);
        for progress in [Progress::Written, Progress::ReadUnder(retrying.request.retry.unwrap())] {
            let ids = vec![keys.keys[0].0];
            net.world().command(node.into(), Event::Node(Input::Replied { ids, progress }));
        }
        assert_eq!(net.finish_collecting(&pair, &keys, repeat).unwrap().err(), Some(Denied::NotFound));
        net.collect(&retrying, &keys).unwrap();
    }
}

/// A session that ends reports all of the standby's replies at once.
#[test]
fn one_pairs_rekeys_finish_no_other_pairs_key() {
    let (mut net, busy, quiet) = (Net::warm(), Pair::a_to_b(), Pair::new(1, A, B));
    let keys = [&busy, &quiet].map(|pair| net.ask(pair).unwrap());
    let ids = Vec::from_iter(keys.iter().map(|keys| keys.keys[0].0));
    for delivery in [Delivery::Unread, Delivery::Stalled] {
        net.collect_with(&busy, &keys[0], delivery);
        net.collect_with(&under(1, &quiet), &keys[1], delivery);
    }
    for progress in [Progress::Unknown, Progress::ReadUnder([1; 16])] {
        net.world().command(B.into(), Event::Node(Input::Replied { ids: ids.clone(), progress }));
    }
    read_on(&mut net, &busy, 10, 9);
    net.collect(&under(1, &quiet), &keys[1]).unwrap();
}

#[test]
fn only_later_keys_of_the_pair_since_it_last_asked_show_that_a_slave_has_moved_on() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let earlier = [(); 8].map(|()| net.ask(&pair).unwrap());
    let keys = net.rekey(&under(1, &pair));
    for earlier in earlier {
        net.collect(&pair, &earlier).unwrap();
        read_on(&mut net, &Pair::new(1, A, B), 1, 10);
    }
    for _ in 0..2 {
        read_on(&mut net, &pair, 5, 10);
        net.collect(&under(1, &pair), &keys).unwrap();
    }
}

#[test]
fn reading_a_later_key_again_does_not_show_that_a_slave_has_moved_on() {
    for delivery in [Delivery::Whole, Delivery::Unread] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let [keys, later] = [1, 2].map(|token| net.rekey(&under(token, &pair)));
        for _ in 0..15 {
            net.wait(9 * SECOND);
            assert!(net.collect_with(&under(2, &pair), &later, delivery).is_none_or(|reply| reply.is_ok()));
        }
        assert!(is_kept(&mut net, &keys));
        net.collect(&under(1, &pair), &keys).unwrap();
    }
}

#[test]
fn a_reply_to_a_slave_that_had_given_up_does_not_show_that_it_has_moved_on() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let [first, second, third] = [(); 3].map(|()| net.ask(&pair).unwrap());
    for keys in [&first, &second] {
        assert!(net.collect_with(&pair, keys, Delivery::Unread).is_none());
    }
    net.wait(240 * SECOND);
    assert_eq!(net.status(A).uncollected_keys, 1);
    for keys in [third, second, first] {
        assert_eq!(net.collect(&pair, &keys).unwrap().keys, keys.keys);
    }
}

#[test]
fn a_call_that_fails_for_another_keys_sake_still_counts_as_asking() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.rekey(&under(1, &pair));
    let mut batch = net.rekey(&pair);
    read_on(&mut net, &pair, 5, 10);
    batch.keys.extend(keys.keys.clone());
    assert_eq!(net.collect(&under(1, &pair), &batch).unwrap_err(), Denied::NotFound);
    read_on(&mut net, &pair, 5, 10);
    assert!(is_kept(&mut net, &keys));
}

#[test]
fn past_a_quota_of_keys_that_were_read_under_tokens_the_oldest_goes_and_is_counted() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 3, ..Limits::default() });
    let all = [1, 2, 3, 4].map(|token| net.rekey(&under(token, &Pair::a_to_b())));
    assert_eq!(all.map(|keys| is_kept(&mut net, &keys)), [false, true, true, true]);
    assert_eq!((net.status(B).counters.unconfirmed_keys_dropped, net.status(A).uncollected_keys), (1, 0));
}

/// L2001.
#[test]
fn a_restart_crowds_out_no_key_that_its_slave_has_lately_wanted() {
    for disk in [DiskFate::Kept, DiskFate::Empty] {
        let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 4, ..Limits::default() });
        let calls = [1, 2, 3, 4, 5, 6, 7, 8, 9].map(|token| under(token, &Pair::a_to_b()));
        let late = net.ask(&calls[0]).unwrap();
        calls[1..4].iter().for_each(|call| drop(net.rekey(call)));
        net.collect(&calls[0], &late).unwrap();
        net.wait(2 * SECOND);
        net.restart(&[B], disk);
        net.wait(10 * SECOND);
        calls[4..7].iter().for_each(|call| drop(net.rekey(call)));
        assert!(is_kept(&mut net, &late), "{disk:?}");
        calls[7..].iter().for_each(|call| drop(net.rekey(call)));
        assert!(!is_kept(&mut net, &late), "{disk:?}");
    }
}

#[test]
fn a_master_whose_slave_never_shows_that_it_has_read_is_refused_and_nothing_is_erased() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 40, ..Limits::default() });
    let pair = Pair::a_to_b().with(|request| (request.count, request.key_bytes) = (40, 16));
    let all = [(); 10].map(|()| {
        net.wait(2 * SECOND);
        let keys = net.ask(&pair).unwrap();
        net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().unwrap()
    });
    assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Quota));
    net.collect(&pair, &all[0]).unwrap();
    net.wait(2 * SECOND);
    net.ask(&pair).unwrap();
}

#[test]
fn with_no_other_sign_a_key_goes_when_its_lifetime_ends() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 60, ..Limits::default() });
    let pair = Pair::a_to_b();
    let keys = net.ask(&pair).unwrap();
    net.collect_with(&pair, &keys, Delivery::Unread);
    net.wait(54 * SECOND);
    assert_eq!([(); 2].map(|()| is_kept(&mut net, &keys)), [true, false]);
    assert_eq!(net.status(A).counters.keys_expired, 0);
}

#[test]
fn a_pause_a_restart_or_a_second_copy_finishes_nothing() {
    let kill = |disk| Fault::Kill(B, Crash { disk, ..Crash::default() });
    let copy = Fault::SecondCopy { node: B, copy_is_left: true };
    for fault in [Fault::Pause(B), kill(DiskFate::Kept), kill(DiskFate::Empty), copy] {
        let (mut net, pair, keys) = unread();
        net.wait(SECOND);
        let fault = net.begin(fault);
        net.wait(20 * SECOND);
        net.end(fault);
        net.world().restart_replaced();
        net.wait(20 * SECOND);
        assert!(net.collect(&pair, &keys).unwrap().possible_repeat);
    }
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

/// The machine that was cut off ends up with the later disk, since its partner's is restored.
#[test]
fn a_machine_that_cannot_reply_finishes_nothing() {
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

#[test]
fn a_slave_that_moves_to_the_source_can_ask_again_there_through_a_restart() {
    for (is_cut_off, disk) in [(true, DiskFate::Kept), (false, DiskFate::Empty)] {
        let ((mut net, _, keys), moved) = (unread(), Pair::new(0, A, A));
        move_slave(&mut net, &mut Mover::default(), B, A);
        net.wait(2 * SECOND);
        let apart = is_cut_off.then(|| net.begin(Fault::Partition(Partition::of(vec![B]))));
        assert!(net.collect_with(&moved, &keys, Delivery::Unread).is_none());
        net.wait(2 * SECOND);
        net.restart(&[A], disk);
        apart.into_iter().for_each(|apart| net.end(apart));
        net.wait(10 * SECOND);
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

/// As when the slave has asked both machines. The world gives no evidence that late, so this drives a node itself.
#[test]
fn evidence_counts_although_a_second_reply_is_on_its_way() {
    use keybraid_core::*;
    use rand::SeedableRng;

    let (topology, moves, revocations, limits) = Default::default();
    let config = Config { id: A, topology, moves, revocations, witnesses: vec![], limits, own_mask: None };
    let entropy = || Box::new(rand_chacha::ChaCha8Rng::seed_from_u64(0)) as _;
    let mut now = Now { micros: 0, unix_ms: 0 };
    let mut node = Machine::new(config, Machines::default(), Vec::new(), entropy, now).unwrap();
    let mut give = |input| {
        let (mut actions, mut reply) = (Vec::new(), None);
        node.handle(now, Event::Node(input));
        for _ in 0..100 {
            now.micros += MILLISECOND;
            node.poll(now, &mut actions);
            for action in actions.drain(..) {
                match action {
                    Action::Node(Output::Commit(_)) => node.handle(now, Event::Node(Input::Synced)),
                    Action::Node(Output::Reply(_, answer)) => reply = Some(answer),
                    _ => {}
                }
            }
        }
        reply
    };
    let request = Pair::new(0, A, A).request;
    let ids = vec![give(Input::Issue(RequestId(0), request.clone())).unwrap().unwrap().keys[0].0];
    let collect = CollectRequest {
        master: request.master,
        slave: request.slave,
        ids: ids.clone(),
        retry: None,
        ..Default::default()
    };
    for (number, progress) in [(1, Progress::Written), (2, Progress::Read)] {
        assert!(give(Input::Collect(RequestId(number), collect.clone())).unwrap().is_ok());
        give(Input::Replied { ids: ids.clone(), progress });
    }
    give(Input::Replied { ids, progress: Progress::Unsent });
    assert_eq!(give(Input::Collect(RequestId(3), collect)).unwrap().unwrap_err(), Denied::NotFound);
}
