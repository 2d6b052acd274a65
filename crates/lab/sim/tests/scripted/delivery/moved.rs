//! What is known of a key, or of its slave, survives the slave's move.

use std::sync::Arc;

use keybraid_core::{
    AuditEvent, CollectRequest, Denied, Event, Input, Limits, MILLISECOND, NodeId, Progress, Refusal,
    Revocations, SECOND, Served,
};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Delivery, DiskFate, Fault, Partition, Request};

use super::blind::has_called_0_4_by_skip;
use crate::moves::relocate;
use crate::net::*;

fn move_slave(net: &mut Net, to: NodeId) -> Pair {
    move_on(net, &mut Mover::default(), B, to)
}

fn move_on(net: &mut Net, mover: &mut Mover, from: NodeId, to: NodeId) -> Pair {
    relocate(net, mover, "slave-0", from, to);
    Pair::new(0, A, to)
}

fn is_marked(net: &mut Net, moved: &Pair, keys: &Served) -> bool {
    let mut reply = Err(Denied::NotFound);
    net.within(10 * SECOND, |net| {
        reply = net.collect_with(moved, keys, Delivery::Unconfirmed).unwrap();
        reply.is_ok()
    });
    reply.unwrap().single_path
}

#[test]
fn a_key_that_either_holder_sends_over_one_path_is_marked() {
    let links = [(A, R1), (A, R2), (R1, B), (R2, B), (A, R3), (R3, R4), (R1, R4)];
    let mut net = Net::warm_with(&links, Limits::default());
    let keys = [(); 10].map(|()| net.ask(&Pair::a_to_b()).unwrap());
    let moved = move_slave(&mut net, R4);
    net.kill(R2, DiskFate::Kept);
    net.wait(5 * SECOND);
    [A, B].into_iter().for_each(|holder| _ = net.world().trail(holder.into()));
    for key in keys {
        let mut is_marked = false;
        net.within(5 * SECOND, |net| {
            net.collect(&moved, &key).map(|got| is_marked = got.single_path).is_ok()
        });
        net.wait(SECOND);
        let took_one_path = [A, B].into_iter().any(|holder| {
            let trail = net.world().trail(holder.into());
            let mut own = trail.iter().filter(|entry| entry.id == key.keys[0].0.untagged());
            own.any(|entry| entry.event == AuditEvent::Resent && entry.paths.len() == 1)
        });
        assert_eq!(is_marked, took_one_path);
    }
}

#[test]
fn a_key_stays_marked_although_every_record_of_that_is_lost_or_out_of_reach() {
    stays_marked_with_no_record(false);
}

/// K1002.
#[test]
fn so_it_does_if_its_pair_has_since_come_to_refuse_one_path() {
    stays_marked_with_no_record(true);
}

fn stays_marked_with_no_record(comes_to_refuse: bool) {
    let links = [(A, R1), (A, R2), (R1, B), (R2, B), (B, R3), (R3, R4), (R2, R4), (A, R4), (R1, R2)];
    let mut net = Net::warm_with(&links, Limits::default());
    let keys = net.ask(&Pair::a_to_b()).unwrap();
    let down = [A, R2].map(|node| net.kill(node, DiskFate::Kept));
    net.wait(5 * SECOND);
    let moved = move_slave(&mut net, R4);
    assert!(is_marked(&mut net, &moved, &keys));
    net.kill(B, DiskFate::Kept);
    net.restart(&[R4], DiskFate::Empty);
    down.into_iter().for_each(|fault| net.end(fault));
    net.wait(20 * SECOND);
    let moved = moved.with(|it| it.refuse_single_path = comes_to_refuse);
    assert!(is_marked(&mut net, &moved, &keys), "the key lacks its mark");
}

/// The holder that sent it over one path loses its disk, and the home that fetched it is left and falls silent.
#[test]
fn a_key_stays_marked_through_a_second_move_and_a_lost_disk() {
    let links = [(A, R1), (A, R2), (R1, B), (R2, B), (B, R3), (R3, R4), (R2, R4), (A, R4), (R1, R2)];
    let mut net = Net::warm_with(&links, Limits::default());
    let keys = net.ask(&Pair::a_to_b()).unwrap();
    let down = [A, R2].map(|node| net.kill(node, DiskFate::Kept));
    net.wait(5 * SECOND);
    let mut mover = Mover::default();
    let moved = move_on(&mut net, &mut mover, B, R4);
    assert!(is_marked(&mut net, &moved, &keys));
    net.kill(R4, DiskFate::Kept);
    net.restart(&[B], DiskFate::Empty);
    down.into_iter().for_each(|fault| net.end(fault));
    net.wait(20 * SECOND);
    let moved = move_on(&mut net, &mut mover, R4, R1);
    assert!(is_marked(&mut net, &moved, &keys), "the key lacks its mark");
}

const SPUR: &[(NodeId, NodeId)] = &[(A, R1), (R1, B), (A, R2), (R2, B), (B, R3), (R3, R4)];

#[test]
fn a_key_reaches_a_new_home_that_has_one_path_and_is_marked() {
    let mut net = Net::warm_with(SPUR, Limits::default());
    let keys = [(); 2].map(|()| net.ask(&Pair::a_to_b()).unwrap());
    let moved = move_slave(&mut net, R4);
    net.within(5 * SECOND, |net| net.collect(&moved, &keys[0]).is_ok_and(|got| got.single_path));
    assert!(net.collect(&moved, &keys[1]).unwrap().single_path);
}

#[test]
fn a_blind_slave_is_still_spared_at_its_new_home() {
    // The master's node has not heard of it from the former home, which may also be down during the move.
    for is_down in [false, true] {
        let mut net = Net::warm_with(SPUR, Limits::default());
        has_called_0_4_by_skip(&mut net, B, "slave-0");
        net.wait(2 * SECOND);
        let down = is_down.then(|| net.kill(B, DiskFate::Kept));
        let moved = move_slave(&mut net, R4);
        down.into_iter().for_each(|down| net.end(down));
        net.wait(10 * SECOND);
        net.within(5 * SECOND, |net| net.try_rekey(&Pair::new(1, A, R4)).is_ok());
        assert_eq!(refusal(&net.ask(&moved)), Some(Refusal::Shortage));
    }
}

#[test]
fn a_blind_slave_is_spared_although_its_former_home_never_returns() {
    let mut net = Net::warm_with(&[THREE_PATHS, &[(R2, NodeId(6))]].concat(), Limits::default());
    has_called_0_4_by_skip(&mut net, B, "slave-0");
    net.kill(B, DiskFate::Kept);
    let moved = move_slave(&mut net, NodeId(6));
    net.within(5 * SECOND, |net| net.try_rekey(&Pair::new(1, A, NodeId(6))).is_ok());
    assert_eq!(refusal(&net.ask(&moved)), Some(Refusal::Shortage));
}

#[test]
fn a_blind_masters_key_never_takes_one_path_unless_it_accepts_that() {
    for disk in [DiskFate::Kept, DiskFate::Empty] {
        let mut net = Net::warm_with(SPUR, Limits::default());
        has_called_0_4_by_skip(&mut net, A, "master-0");
        let keys = net.ask(&Pair::a_to_b().with(|request| request.refuse_single_path = true)).unwrap();
        net.restart(&[A], disk);
        net.wait(5 * SECOND);
        let moved = move_slave(&mut net, R4);
        (0..20).for_each(|_| assert!(refusal(&net.collect(&moved, &keys)).is_some()));

        let Request::Collect(request) = moved.collection(&keys) else { unreachable!() };
        let accepted = Request::Collect(CollectRequest { master_accepts_single_path: true, ..request });
        net.within(5 * SECOND, |net| net.call(R4, accepted.clone(), Delivery::Whole).unwrap().is_ok());
    }
}

#[test]
fn the_next_holder_of_a_blind_slaves_name_starts_afresh() {
    let mut net = Net::warm_with(&[(A, R1), (R1, B), (R1, R2), (R2, R3), (R3, R4)], Limits::default());
    has_called_0_4_by_skip(&mut net, B, "slave-0");
    net.wait(3 * SECOND);
    assert_eq!(refusal(&net.ask(&Pair::a_to_b())), Some(Refusal::Shortage));
    let counts = Arc::new(Revocations { counts: [("slave-0".into(), 1)].into(), ..Default::default() });
    for node in EVERY_NODE {
        net.world().reconfigure(node, |config| config.revocations = counts.clone());
    }
    net.wait(SECOND);
    assert!(net.rekey(&Pair::a_to_b().with(|request| request.revoked = [0, 1])).single_path);
}

#[test]
fn evidence_counts_after_the_new_home_has_handed_over() {
    for (retry, hand_overs) in [(None, 1), (Some([1; 16]), 1), (None, 2)] {
        let mut net = Net::warm();
        net.world().add_standby(R1);
        net.wait(2 * SECOND);
        let keys = net.ask(&Pair::a_to_b()).unwrap();
        let plain = move_slave(&mut net, R1);
        let moved = plain.clone().with(|request| request.retry = retry);
        net.within(5 * SECOND, |net| net.collect_with(&moved, &keys, Delivery::Unconfirmed).unwrap().is_ok());
        for _ in 0..hand_overs {
            net.wait(3 * SECOND);
            net.world().hand_over(R1);
        }
        net.wait(SECOND);
        let (ids, progress) = (vec![keys.keys[0].0], retry.map_or(Progress::Read, Progress::ReadUnder));
        net.world().command(R1.into(), Event::Node(Input::Replied { ids, progress }));
        net.wait(6 * SECOND);
        assert_eq!(net.collect(&plain, &keys).unwrap_err(), Denied::NotFound);
        assert_eq!(net.disk_holds(A, keys.keys[0].1.expose()), retry.is_some());
        assert_eq!(net.collect(&moved, &keys).is_ok(), retry.is_some());
    }
}

#[test]
fn a_key_that_was_sent_at_a_new_home_is_not_recorded_as_expired() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 30, ..Limits::default() });
    let [sent, left] = [(); 2].map(|()| net.ask(&Pair::a_to_b()).unwrap());
    let moved = move_slave(&mut net, R1);
    net.within(5 * SECOND, |net| net.collect_with(&moved, &sent, Delivery::Unconfirmed).unwrap().is_ok());
    net.wait(5 * SECOND);
    net.restart(&[A], DiskFate::Kept);
    net.world().trail(A.into());
    net.wait(60 * SECOND);
    let entries = net.world().trail(A.into()).iter().map(|entry| (entry.event, entry.id));
    let ended = entries.filter(|(event, _)| matches!(event, AuditEvent::Expired | AuditEvent::Unknown));
    assert_eq!(Vec::from_iter(ended), [(AuditEvent::Unknown, left.keys[0].0)]);
}

#[test]
fn a_slave_with_a_long_backlog_is_never_refused_as_overloaded() {
    let mut net = Net::warm();
    let batches = Pair::a_to_b().with(|request| (request.count, request.key_bytes) = (128, 2));
    let backlog = [(); 70].map(|()| {
        net.wait(300 * MILLISECOND);
        net.ask(&batches).unwrap()
    });
    let moved = move_slave(&mut net, R1);
    let calls = backlog.each_ref().map(|keys| net.world().call(R1, moved.collection(keys), Delivery::Whole));
    for (keys, call) in backlog.iter().zip(calls) {
        assert_ne!(refusal(&net.finish_collecting(&moved, keys, call).unwrap()), Some(Refusal::Overloaded));
    }
}

/// After a race, the old home can know of as many moves as the others, or of more.
#[test]
fn a_new_home_gives_out_no_earlier_key_while_the_old_one_may() {
    let cases = [(R1, &[][..]), (A, &[]), (R1, &["carol"]), (R1, &["carol", "dave"])];
    let sites = [(true, true), (false, true), (true, false), (false, false)];
    for ((home, strangers), (has_standby, is_cut_off)) in
        cases.into_iter().flat_map(|it| sites.map(|b| (it, b)))
    {
        let (mut net, old, new) = (Net::warm(), Pair::a_to_b(), Pair::new(0, A, home));
        let (mut ours, mut theirs) = (Mover::default(), Mover::default());
        if has_standby {
            net.world().add_standby(B);
            net.wait(2 * SECOND);
        }
        net.rekey_for(SECOND, &old);
        let keys = net.ask(&old).unwrap();
        let cut = is_cut_off.then(|| net.begin(Fault::Partition(Partition::of(vec![B]))));
        ours.relocate(&old.request.slave, B, home);
        [A, R1].into_iter().for_each(|node| ours.tell(net.world(), node.into()));
        strangers.iter().for_each(|name| theirs.relocate(&(*name).into(), R2, R3));
        theirs.tell(net.world(), B.into());
        for _ in 0..5 {
            assert!(refusal(&net.collect(&new, &keys)).is_some(), "{has_standby} {is_cut_off}");
        }
        // Its reply is not read, so the key stays.
        net.collect_with(&old, &keys, Delivery::Unconfirmed).unwrap().unwrap();

        cut.into_iter().for_each(|cut| net.end(cut));
        relocate(&mut net, &mut Mover::default(), &old.request.slave, B, home);
        assert_eq!(refusal(&net.collect(&old, &keys)), Some(Refusal::CatchingUp));
        assert!(net.collect_within(5 * SECOND, &new, &keys).possible_repeat);
        net.wait(SECOND);
        assert!(!net.rekey(&Pair::new(1, A, B)).possible_repeat);
    }
}

#[test]
fn another_applications_move_marks_no_key_at_a_node_that_has_not_heard_of_it() {
    let (mut net, mut mover, pair) = (Net::warm(), Mover::default(), Pair::a_to_b());
    net.rekey_for(SECOND, &pair);
    mover.relocate(&"stranger".into(), R2, R1);
    mover.tell(net.world(), A.into());
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
}
