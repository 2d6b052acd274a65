//! What becomes of a key at a moved slave's new home reaches its holders, and costs other pairs nothing.

use keybraid_core::{
    AuditEvent, Denied, Event, Input, Limits, MILLISECOND, NodeId, Priority, Progress, Refusal, SECOND,
    Served,
};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate, Fault, Partition};

use crate::moves::relocate;
use crate::net::*;

/// Two paths to `B`, and one on to `R4`.
const SPUR: &[(NodeId, NodeId)] = &[(A, R1), (R1, B), (A, R2), (R2, B), (B, R3), (R3, R4)];

fn move_slave(net: &mut Net, mover: &mut Mover, pair: &mut Pair, to: NodeId) {
    relocate(net, mover, &pair.request.slave, std::mem::replace(&mut pair.request.slave_node, to), to);
}

/// A key that its slave has been sent at `R1`, and was not seen to read.
fn sent(limits: Limits) -> (Net, Mover, Pair, Served) {
    let (mut net, mut mover, mut pair) =
        (Net::warm_with(THREE_PATHS, limits), Mover::default(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    move_slave(&mut net, &mut mover, &mut pair, R1);
    net.within(5 * SECOND, |net| net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().is_ok());
    (net, mover, pair, keys)
}

fn report_read(net: &mut Net, node: NodeId, keys: &Served) {
    let (ids, progress) = (vec![keys.keys[0].0], Progress::Read);
    net.world().command(node.into(), Event::Node(Input::Replied { ids, progress }));
}

#[track_caller]
fn assert_finished(net: &mut Net, pair: &Pair, keys: &Served) {
    net.wait(15 * SECOND);
    assert!(EVERY_NODE.iter().all(|node| !net.disk_holds(*node, keys.keys[0].1.expose())));
    net.within(5 * SECOND, |net| refusal(&net.collect(pair, keys)).is_none());
    assert_eq!(net.collect(pair, keys).unwrap_err(), Denied::NotFound);
}

fn endings(net: &mut Net) -> Vec<AuditEvent> {
    let events = net.world().trail(A.into()).iter().map(|entry| entry.event);
    events.filter(|event| matches!(event, AuditEvent::Expired | AuditEvent::Unknown)).collect()
}

/// K2141. Only the former home knows that the key was read, and it is silent when the slave asks once more.
#[test]
fn a_guest_goes_once_a_holder_that_was_silent_says_that_its_key_is_finished() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    net.wait(SECOND);
    let cut = net.begin(Fault::Partition(Partition::of(vec![B])));
    net.within(10 * SECOND, |net| net.collect(&pair, &keys).is_ok());
    net.wait(SECOND);
    let down = net.kill(B, DiskFate::Kept);
    net.end(cut);
    move_slave(&mut net, &mut mover, &mut pair, R1);
    net.within(5 * SECOND, |net| {
        net.collect_with(&pair, &keys, Delivery::Broken);
        net.disk_holds(R1, keys.keys[0].1.expose())
    });
    net.wait(5 * SECOND);
    net.end(down);
    net.wait(SECOND);
    assert_finished(&mut net, &pair, &keys);
}

/// K2141. The slave closed on the key at his former home, and his one call at the new is refused before the guest comes.
#[test]
fn a_guest_that_was_never_sent_goes_when_its_slave_has_moved_on() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    net.collect_with(&pair, &keys, Delivery::Closed { is_late: false }).unwrap().unwrap();
    move_slave(&mut net, &mut mover, &mut pair, R1);
    let slow = [A, B].map(|node| net.begin(Fault::SlowDisk { node, sync_time: 300 * MILLISECOND }));
    net.within(5 * SECOND, |net| {
        assert!(refusal(&net.collect(&pair, &keys)).is_some());
        net.wait(2 * SECOND);
        net.disk_holds(R1, keys.keys[0].1.expose())
    });
    slow.into_iter().for_each(|slow| net.end(slow));
    for _ in 0..75 {
        net.wait(SECOND);
        net.rekey(&pair);
    }
    assert_finished(&mut net, &pair, &keys);
}

#[test]
fn holders_that_were_down_hear_that_a_key_was_read_even_after_the_new_home_has_crashed() {
    let (mut net, _, pair, keys) = sent(Limits::default());
    let down = [A, B].map(|node| net.kill(node, DiskFate::Kept));
    report_read(&mut net, R1, &keys);
    net.wait(30 * SECOND);
    net.restart(&[R1], DiskFate::Kept);
    down.into_iter().for_each(|down| net.end(down));
    assert_finished(&mut net, &pair, &keys);
}

#[test]
fn holders_that_were_down_for_longer_than_a_lifetime_hear_that_a_key_was_read() {
    let (mut net, _, pair, keys) = sent(Limits::default());
    net.world().reconfigure(R1, |config| config.limits.key_lifetime_s = 15);
    let down = [A, B].map(|node| net.kill(node, DiskFate::Kept));
    report_read(&mut net, R1, &keys);
    net.wait(30 * SECOND);
    down.into_iter().for_each(|down| net.end(down));
    assert_finished(&mut net, &pair, &keys);
}

#[test]
fn holders_that_were_down_do_not_record_a_sent_key_as_expired() {
    let (mut net, ..) = sent(Limits { key_lifetime_s: 60, ..Limits::default() });
    net.ask(&Pair::new(1, A, B)).unwrap();
    let down = [A, B].map(|node| net.kill(node, DiskFate::Kept));
    net.wait(20 * SECOND);
    down.into_iter().for_each(|down| net.end(down));
    net.world().trail(A.into());
    net.wait(100 * SECOND);
    assert_eq!(endings(&mut net), [AuditEvent::Expired], "only the other pair's key was never sent");
}

#[test]
fn a_key_is_not_recorded_as_expired_if_the_new_home_crashes_as_it_sends_it() {
    let (mut net, ..) = sent(Limits { key_lifetime_s: 10, ..Limits::default() });
    net.restart(&[R1], DiskFate::Kept);
    net.world().trail(A.into());
    net.wait(20 * SECOND);
    assert_eq!(endings(&mut net), []);
}

#[test]
fn evidence_counts_after_the_slave_has_moved_again() {
    for next in [R2, B] {
        let (mut net, mut mover, mut pair, keys) = sent(Limits::default());
        move_slave(&mut net, &mut mover, &mut pair, next);
        net.wait(SECOND);
        report_read(&mut net, R1, &keys);
        assert_finished(&mut net, &pair, &keys);
    }
}

#[test]
fn a_key_that_was_finished_elsewhere_is_not_waiting_when_its_slave_returns() {
    let (mut net, mut mover, mut pair, keys) = sent(Limits::default());
    move_slave(&mut net, &mut mover, &mut pair, B);
    net.collect(&pair, &keys).unwrap();
    net.wait(5 * SECOND);
    move_slave(&mut net, &mut mover, &mut pair, R1);
    assert_finished(&mut net, &pair, &keys);
}

/// A key that was read under a token at `from`, and the pair, with that token, once its slave is at `to`.
fn read_and_moved(from: NodeId, to: NodeId) -> (Net, Pair, Served) {
    let (mut net, mut pair) = (Net::warm(), Pair::new(0, A, from));
    let keys = net.ask(&pair).unwrap();
    pair.request.retry = Some([1; 16]);
    net.collect(&pair, &keys).unwrap();
    move_slave(&mut net, &mut Mover::default(), &mut pair, to);
    net.within(5 * SECOND, |net| net.try_rekey(&Pair::new(0, A, to)).is_ok());
    (net, pair, keys)
}

#[test]
fn a_slave_moves_on_from_a_key_that_it_read_at_a_former_home() {
    for (from, to) in [(B, R1), (B, A), (A, B)] {
        let (mut net, pair, keys) = read_and_moved(from, to);
        net.rekey_for(70 * SECOND, &Pair::new(0, A, to));
        assert_finished(&mut net, &pair, &keys);
    }
}

/// K602.
#[test]
fn a_slave_moves_on_from_a_key_that_it_read_while_it_was_away() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    pair.request.retry = Some([1; 16]);
    move_slave(&mut net, &mut mover, &mut pair, R1);
    net.collect_within(SECOND, &pair, &keys);
    net.wait(3 * SECOND);
    move_slave(&mut net, &mut mover, &mut pair, B);
    net.rekey_for(70 * SECOND, &Pair::a_to_b());
    assert_finished(&mut net, &pair, &keys);
}

/// K602.
#[test]
fn a_slave_moves_on_from_a_key_that_it_read_before_its_node_lost_its_disk() {
    for home in [B, A] {
        let (mut net, mut pair) = (Net::warm(), Pair::new(0, A, home));
        let keys = net.ask(&pair).unwrap();
        pair.request.retry = Some([1; 16]);
        net.collect(&pair, &keys).unwrap();
        net.wait(3 * SECOND);
        net.restart(&[home], DiskFate::Empty);
        net.wait(10 * SECOND);
        net.rekey_for(70 * SECOND, &Pair::new(0, A, home));
        assert_finished(&mut net, &pair, &keys);
    }
}

/// K602.
#[test]
fn a_slave_moves_on_from_a_guest_of_an_earlier_run_whose_source_is_lost() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    pair.request.retry = Some([1; 16]);
    move_slave(&mut net, &mut mover, &mut pair, R1);
    net.collect_within(SECOND, &pair, &keys);
    net.wait(3 * SECOND);
    net.kill(A, DiskFate::Empty);
    crate::moves::relocate(&mut net, &mut mover, "master-0", A, B);
    net.restart(&[R1], DiskFate::Kept);
    net.wait(3 * SECOND);
    for _ in 0..75 {
        net.rekey(&Pair::new(0, B, R1));
        net.wait(SECOND);
    }
    assert!(!net.disk_holds(B, keys.keys[0].1.expose()));
}

#[test]
fn a_key_that_was_read_at_a_former_home_stays_while_its_slave_asks_for_it_or_reads_no_other() {
    for to in [R1, A] {
        let (mut net, pair, keys) = read_and_moved(B, to);
        net.wait(100 * SECOND);
        for _ in 0..3 {
            net.within(5 * SECOND, |net| net.collect(&pair, &keys).is_ok());
            net.rekey_for(45 * SECOND, &Pair::new(0, A, to));
        }
        assert!(net.disk_holds(B, keys.keys[0].1.expose()));
    }
}

#[test]
fn a_new_home_keeps_a_key_no_longer_than_its_source_does() {
    for delivery in [Delivery::Unconfirmed, Delivery::Broken] {
        let limits = Limits { key_lifetime_s: 30, ..Limits::default() };
        let (mut net, mut pair) = (Net::warm_with(THREE_PATHS, limits), Pair::a_to_b());
        net.world().reconfigure(R1, |config| config.limits.key_lifetime_s *= 2);
        let keys = net.ask(&pair).unwrap();
        let is_kept = |net: &Net| net.disk_holds(R1, keys.keys[0].1.expose());
        net.wait(10 * SECOND);
        move_slave(&mut net, &mut Mover::default(), &mut pair, R1);
        for _ in 0..5 {
            net.collect_with(&pair, &keys, delivery);
        }
        net.wait(17 * SECOND);
        assert!(is_kept(&net));
        net.wait(5 * SECOND);
        assert!(!is_kept(&net));
    }
}

#[test]
fn a_key_stays_marked_whichever_holder_sends_it_again_to_whichever_home() {
    for next in [R4, R2] {
        let links = [(A, R1), (A, R2), (R1, B), (R2, B), (B, R3), (R3, R4), (R2, R4), (A, R4), (R1, R2)];
        let (mut net, mut mover, mut pair) =
            (Net::warm_with(&links, Limits::default()), Mover::default(), Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        let faults = [net.kill(A, DiskFate::Kept), net.kill(R2, DiskFate::Kept)];
        net.wait(5 * SECOND);
        move_slave(&mut net, &mut mover, &mut pair, R4);
        let is_marked = |net: &mut Net, pair: &Pair| {
            let mut reply = Err(Denied::NotFound);
            net.within(10 * SECOND, |net| {
                reply = net.collect_with(pair, &keys, Delivery::Unconfirmed).unwrap();
                reply.is_ok()
            });
            reply.unwrap().single_path
        };
        assert!(is_marked(&mut net, &pair));
        faults.into_iter().for_each(|fault| net.end(fault));
        net.wait(10 * SECOND);
        net.kill(B, DiskFate::Kept);
        match next {
            R4 => net.restart(&[R4], DiskFate::Empty),
            _ => move_slave(&mut net, &mut mover, &mut pair, next),
        }
        assert!(is_marked(&mut net, &pair));
    }
}

#[test]
fn a_key_that_its_slave_sought_in_vain_is_recorded_as_ended() {
    let mut net = Net::warm_with(SPUR, Limits { key_lifetime_s: 30, ..Limits::default() });
    let mut pair = Pair::a_to_b().with(|request| request.refuse_single_path = true);
    let keys = net.ask(&pair).unwrap();
    move_slave(&mut net, &mut Mover::default(), &mut pair, R4);
    net.world().trail(A.into());
    (0..10).for_each(|_| assert!(refusal(&net.collect(&pair, &keys)).is_some()));
    net.wait(40 * SECOND);
    assert_eq!(endings(&mut net), [AuditEvent::Unknown]);
}

#[test]
fn a_quota_does_not_wait_for_a_dead_former_home() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 4, ..Limits::default() });
    let mut pair = Pair::a_to_b().with(|request| request.count = 4);
    let keys = net.ask(&pair).unwrap();
    net.wait(2 * SECOND);
    net.collect(&pair, &keys).unwrap();
    net.kill(B, DiskFate::Kept);
    move_slave(&mut net, &mut Mover::default(), &mut pair, R1);
    net.within(5 * SECOND, |net| net.try_rekey(&pair).is_ok());
}

#[test]
fn a_quota_is_recounted_in_each_of_its_pairs_grades() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { quota_keys: 2, ..Limits::default() });
    let pairs = [false, true].map(|shielded| {
        Pair::a_to_b().with(|request| (request.count, request.grade.shielded) = (2, shielded))
    });
    for pair in pairs.iter().cycle().take(12) {
        net.rekey(pair);
        net.wait(300 * MILLISECOND);
    }
}

/// As many batches of 128 keys.
fn backlog(net: &mut Net, pair: &Pair, batches: usize, key_bytes: u32) -> Vec<Served> {
    let batch = pair.clone().with(|request| (request.count, request.key_bytes) = (128, key_bytes));
    Vec::from_iter((0..batches).map(|_| {
        net.wait(300 * MILLISECOND);
        net.ask(&batch).unwrap()
    }))
}

#[test]
fn keys_that_wait_for_a_second_path_hold_up_no_other_however_many() {
    let (mut net, mut mover) = (Net::warm_with(SPUR, Limits::default()), Mover::default());
    let (mut picky, mut other) = (Pair::a_to_b().with(|it| it.refuse_single_path = true), Pair::new(1, A, B));
    let (waiting, keys) = (backlog(&mut net, &picky, 10, 2), net.ask(&other).unwrap());
    [&mut picky, &mut other].into_iter().for_each(|pair| move_slave(&mut net, &mut mover, pair, R4));
    for keys in waiting.iter().cycle().take(20) {
        assert!(refusal(&net.collect(&picky, keys)).is_some());
    }
    net.within(2 * SECOND, |net| net.collect(&other, &keys).is_ok());
}

#[test]
fn one_slaves_search_for_dead_keys_leaves_room_for_anothers() {
    let (mut net, mut mover) = (Net::warm(), Mover::default());
    let (mut greedy, mut other) = (Pair::a_to_b(), Pair::new(1, A, B));
    let (dead, live) = (backlog(&mut net, &greedy, 70, 2), [(); 2].map(|()| net.ask(&other).unwrap()));
    dead.iter().for_each(|keys| assert!(net.collect(&greedy, keys).is_ok()));
    net.wait(5 * SECOND);
    [&mut greedy, &mut other].into_iter().for_each(|pair| move_slave(&mut net, &mut mover, pair, R1));
    net.within(5 * SECOND, |net| net.collect(&other, &live[0]).is_ok());
    dead.iter().for_each(|keys| assert!(net.collect(&greedy, keys).is_err()));
    assert!(net.collect(&other, &live[1]).is_ok());
}

#[test]
fn a_moved_bulk_slaves_backlog_does_not_starve_a_critical_pair() {
    let mut net = Net::warm_with(&[(A, R1), (R1, B), (A, R2), (R2, B), (B, R3), (R3, R4)], Limits::default());
    let mut bulk = Pair::new(1, A, B).with(|request| request.grade.priority = Priority::Bulk);
    // These wait for no link key, with a standby to hold their second copies.
    bulk.request.slave_node = A;
    net.world().add_standby(A);
    net.wait(2 * SECOND);
    let small = bulk.clone().with(|request| (request.count, request.key_bytes) = (16, 128));
    let mut waiting = Vec::from_iter((0..200).map(|_| net.ask(&small).unwrap()));
    let critical = Pair::a_to_b().with(|it| (it.count, it.grade.priority) = (4, Priority::Critical));
    net.rekey_for(2 * SECOND, &critical);
    let mut mover = Mover::default();
    move_slave(&mut net, &mut mover, &mut bulk, B);
    mover.tell(net.world(), keybraid_core::MachineId::first(A).partner());
    for _ in 0..400 {
        let keys = waiting.last().unwrap();
        let call = net.world().call(B, bulk.collection(keys), Delivery::Whole);
        assert_ne!(refusal(&net.try_rekey(&critical)), Some(Refusal::Shortage));
        if net.finish_collecting(&bulk, keys, call).unwrap().is_ok() {
            waiting.pop();
        }
        net.wait(50 * MILLISECOND);
    }
    assert!(waiting.len() < 190);
}

#[test]
fn a_key_that_was_read_just_before_a_move_does_not_come_again() {
    let (mut net, mut pair) = (Net::warm(), Pair::a_to_b());
    net.within(5 * SECOND, |net| net.try_rekey(&Pair::new(1, A, R1)).is_ok());
    net.rekey_for(SECOND, &pair);
    net.wait(5 * SECOND);
    let keys = net.rekey(&pair);
    net.wait(MILLISECOND);
    move_slave(&mut net, &mut Mover::default(), &mut pair, R1);
    (0..5).for_each(|_| assert!(net.collect(&pair, &keys).is_err()));
}

/// W2210. The source has never compared the stock with the slave's second home, so it cannot say that no key is there.
#[test]
fn a_source_fetches_no_key_that_its_slave_has_just_read_there() {
    let (mut net, mut mover, mut pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    [R1, A].into_iter().for_each(|home| move_slave(&mut net, &mut mover, &mut pair, home));
    net.begin(Fault::Pause(R1));
    net.wait(2 * SECOND);
    net.collect_within(SECOND, &pair, &keys);
    let again = net.collect_with(&pair, &keys, Delivery::Whole).unwrap();
    assert_eq!(again.err(), Some(Denied::NotFound));
    net.wait(15 * SECOND);
    assert!(EVERY_NODE.iter().all(|node| !net.disk_holds(*node, keys.keys[0].1.expose())));
}
