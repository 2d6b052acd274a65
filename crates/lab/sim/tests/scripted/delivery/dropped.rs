//! A key whose lifetime ends first at the slave's node.

use std::sync::Arc;

use keybraid_core::wire::{LedgerMessage, Message};
use keybraid_core::{
    AlarmKind, AuditEvent, Denied, KeyId, Limits, MILLISECOND, NodeId, Refusal, SECOND, Served,
};
use keybraid_sim::mover::Mover;
use keybraid_sim::world::{Cut, Delivery, DiskFate, Fault, FaultId};

use crate::moves::relocate;
use crate::net::*;

/// The slave's node allows a key ten minutes more than its lifetime.
const OUTLASTS: u64 = 640 * SECOND;

fn warm(pair: &Pair) -> Net {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 30, ..Limits::default() });
    net.within(5 * SECOND, |net| net.try_rekey(pair).is_ok());
    [A, B].into_iter().for_each(|node| _ = net.world().trail(node.into()));
    net
}

/// By then they know each key's owner and age.
fn restart_later(net: &mut Net, nodes: &[NodeId]) {
    net.wait(4 * SECOND);
    net.restart(nodes, DiskFate::Kept);
    net.wait(4 * SECOND);
}

fn raise(net: &mut Net) {
    net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 900);
}

fn expired(net: &mut Net, node: NodeId) -> Vec<KeyId> {
    let entries = net.world().trail(node.into()).iter().filter(|entry| entry.event == AuditEvent::Expired);
    entries.inspect(|entry| assert!(entry.key_bits >= 256)).map(|entry| entry.id).collect()
}

fn holds(net: &Net, node: NodeId, keys: &Served) -> bool {
    net.disk_holds(node, keys.keys[0].1.expose())
}

#[test]
fn a_rise_that_the_slaves_node_missed_holds() {
    for (key_bytes, restarted) in [(32, &[][..]), (32, &[B]), (256, &[B]), (32, &[A, B])] {
        let pair = Pair::a_to_b().with(|request| request.key_bytes = key_bytes);
        let mut net = warm(&pair);
        let [waiting, unread, read] = [(); 3].map(|()| net.ask(&pair).unwrap());
        restart_later(&mut net, &[B]);
        let cut = net.begin(Fault::Cut(B, Cut::Everyone));
        raise(&mut net);
        net.collect(&pair, &read).unwrap();
        net.collect_with(&pair, &unread, Delivery::Unread);
        net.wait(OUTLASTS);
        assert!(!holds(&net, B, &waiting) && !holds(&net, B, &unread));
        restart_later(&mut net, restarted);
        assert_eq!(refusal(&net.collect(&pair, &waiting)), Some(Refusal::CatchingUp));

        net.end(cut);
        net.within(10 * SECOND, |net| holds(net, B, &waiting));
        net.wait(40 * SECOND);
        net.collect(&pair, &waiting).unwrap();
        assert!(net.collect(&pair, &unread).unwrap().possible_repeat);
        assert_eq!(net.collect(&pair, &read).unwrap_err(), Denied::NotFound);
    }
}

#[test]
fn keepers_that_missed_a_rise_have_their_shares_again() {
    let (pair, keepers) = (Pair::new(0, A, A), [R1, R2, R3]);
    let mut net = warm(&pair);
    let keys = net.ask(&pair).unwrap();
    restart_later(&mut net, &keepers);
    let cut = net.begin(Fault::Cut(A, Cut::Everyone));
    raise(&mut net);
    net.wait(OUTLASTS);
    net.end(cut);
    net.wait(10 * SECOND);
    net.restart(&[A], DiskFate::Empty);
    net.collect_within(5 * SECOND, &pair, &keys);
}

#[test]
fn a_key_that_ends_first_at_the_slaves_node_is_recorded_as_expired_and_not_sent_again() {
    for source_is_down in [false, true] {
        let pair = Pair::a_to_b();
        let mut net = warm(&pair);
        let [left, unread] = [(); 2].map(|()| net.ask(&pair).unwrap());
        restart_later(&mut net, &[B]);
        let down = net.kill(A, DiskFate::Kept);
        net.collect_with(&pair, &unread, Delivery::Unconfirmed);
        net.wait(if source_is_down { 640 } else { 610 } * SECOND);
        restart_later(&mut net, if source_is_down { &[B] } else { &[] });
        net.end(down);
        net.wait(20 * SECOND);

        assert_eq!([expired(&mut net, A), expired(&mut net, B)], [vec![left.keys[0].0], vec![]]);
        assert_eq!(net.collect(&pair, &left).unwrap_err(), Denied::NotFound);
        assert!(!holds(&net, A, &left) && !holds(&net, B, &left));
        assert!(net.world().trail(A.into()).iter().all(|entry| entry.event != AuditEvent::Resent));
    }
}

#[test]
fn the_slaves_node_ends_the_keys_of_a_source_that_is_gone() {
    for is_retired in [true, false] {
        let pair = Pair::a_to_b();
        let mut net = warm(&pair);
        let keys = net.ask(&pair).unwrap();
        net.wait(4 * SECOND);
        net.kill(A, DiskFate::Kept);
        let sleep = |net: &mut Net, time| {
            let faults = [B, R1, R2, R3, R4].map(Fault::Pause).into_iter().chain([Fault::DevicesDown]);
            let faults = Vec::from_iter(faults.map(|fault| net.begin(fault)));
            net.wait(time);
            faults.into_iter().for_each(|fault| net.end(fault));
            net.wait(3 * SECOND);
        };
        sleep(&mut net, OUTLASTS);
        assert!(!holds(&net, B, &keys));
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
        if is_retired {
            net.world().reconfigure(B, |config| _ = Arc::make_mut(&mut config.topology).retired.insert(A));
            net.wait(SECOND);
        } else {
            sleep(&mut net, 30 * 86_400 * SECOND);
        }
        assert_eq!(net.collect(&pair, &keys).unwrap_err(), Denied::NotFound);
        assert_eq!(expired(&mut net, B), [keys.keys[0].0]);
    }
}

#[test]
fn a_backlog_that_was_dropped_expires_in_steps_and_is_not_sent_again() {
    let pair = Pair::a_to_b().with(|request| request.count = 64);
    let mut net = warm(&pair);
    let mut batches = 0;
    net.within(20 * SECOND, |net| {
        batches += usize::from(net.ask(&pair).is_ok());
        batches == 20
    });
    restart_later(&mut net, &[B]);
    let down = net.kill(A, DiskFate::Kept);
    net.wait(OUTLASTS);
    net.end(down);
    let (mut recorded, until) = (0, net.now() + 5 * SECOND);
    while net.now() < until {
        net.wait(MILLISECOND);
        let now = net.world().node(A).map_or(0, |node| node.status().counters.keys_expired);
        assert!(now - std::mem::replace(&mut recorded, now) <= 512);
    }
    assert_eq!(expired(&mut net, A).len(), 20 * 64);
    assert!(net.world().trail(A.into()).iter().all(|entry| entry.event != AuditEvent::Resent));
}

#[test]
fn a_slave_that_is_moved_from_its_silent_node_has_the_longer_lifetime() {
    let (pair, mut mover) = (Pair::a_to_b(), Mover::default());
    let mut net = warm(&pair);
    let keys = net.ask(&pair).unwrap();
    restart_later(&mut net, &[B]);
    let cut = net.begin(Fault::Cut(B, Cut::Everyone));
    raise(&mut net);
    net.wait(OUTLASTS);
    relocate(&mut net, &mut mover, &pair.request.slave, B, R1);
    net.end(cut);
    net.wait(5 * SECOND);
    let moved = Pair::new(0, A, R1);
    net.collect_within(5 * SECOND, &moved, &keys);
    net.wait(10 * SECOND);
    assert_eq!(net.collect(&moved, &keys).unwrap_err(), Denied::NotFound);
    assert!(!holds(&net, A, &keys) && !holds(&net, B, &keys));
}

/// The emptied source gives each key the longest lifetime that any has at its destination, and says so only when asked.
#[test]
fn a_dropped_key_is_sent_again_at_most_once() {
    let pair = Pair::a_to_b();
    let mut net = warm(&pair);
    raise(&mut net);
    net.ask(&pair).unwrap();
    net.wait(SECOND);
    net.world().reconfigure(A, |config| config.limits.key_lifetime_s = 30);
    net.wait(2 * SECOND);
    let id = net.ask(&pair.clone().with(|request| request.key_bytes = 48)).unwrap().keys[0].0.untagged();
    restart_later(&mut net, &[]);
    net.restart(&[A], DiskFate::Empty);
    net.wait(OUTLASTS + 120 * SECOND);
    let trail = net.world().trail(A.into());
    let resent = trail.iter().filter(|entry| entry.event == AuditEvent::Resent && entry.id == id).count();
    assert!(resent <= 1, "it was sent again {resent} times");
}

#[test]
fn an_old_disk_leaves_it_to_the_source_to_record_a_revoked_key() {
    let pair = Pair::a_to_b();
    let mut net = warm(&pair);
    let [read, left] = [(); 2].map(|()| net.ask(&pair).unwrap());
    net.wait(4 * SECOND);
    let old_disk = net.back_up();
    net.collect(&pair, &read).unwrap();
    net.wait(6 * SECOND);
    let down = [net.kill(A, DiskFate::Kept), net.kill(B, old_disk)];
    for node in [A, B] {
        net.world().reconfigure(node, |config| {
            Arc::make_mut(&mut config.revocations).counts.insert(pair.request.master.clone(), 1);
        });
    }
    net.end(down[1]);
    net.wait(5 * SECOND);
    assert!(!holds(&net, B, &read) && !holds(&net, B, &left));
    net.end(down[0]);
    net.wait(5 * SECOND);
    // The disk that was lost may have delivered it, for all that either node knows.
    let endings = [A, B].map(|node| {
        let entries = net.world().trail(node.into()).iter();
        let ended = entries.filter(|entry| matches!(entry.event, AuditEvent::Expired | AuditEvent::Unknown));
        Vec::from_iter(ended.map(|entry| (entry.event, entry.id)))
    });
    assert_eq!(endings, [vec![(AuditEvent::Unknown, left.keys[0].0)], vec![]]);
}

/// With no link key the emptied source can open no session, so nothing ends the key's record.
#[test]
fn a_dropped_key_is_not_reported_as_the_only_copy() {
    let pair = Pair::a_to_b();
    let mut net = warm(&pair);
    let keys = net.ask(&pair).unwrap();
    net.wait(4 * SECOND);
    net.begin(Fault::DevicesDown);
    net.restart(&[A], DiskFate::Empty);
    let is_raised = |net: &Net| net.status(B).alarms.iter().any(|alarm| alarm.kind == AlarmKind::OneCopy);
    net.within(20 * SECOND, |net| is_raised(net));
    net.wait(OUTLASTS);
    assert!(!holds(&net, B, &keys));
    assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
    assert!(!is_raised(&net) && net.status(B).owed_nodes.is_empty());
}

#[test]
fn a_key_that_a_retry_gets_after_a_long_outage_is_sent_again() {
    let pair = Pair::a_to_b().with(|request| request.retry = Some([1; 16]));
    let mut net = warm(&Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    restart_later(&mut net, &[B]);
    let down = net.kill(A, DiskFate::Kept);
    net.wait(OUTLASTS);
    assert!(!holds(&net, B, &keys));
    let cut = net.begin(Fault::Cut(B, Cut::Everyone));
    net.end(down);
    net.within(5 * SECOND, |net| net.ask(&pair).is_ok_and(|again| again.keys == keys.keys));
    net.end(cut);
    net.wait(10 * SECOND);
    net.collect(&pair, &keys).expect("its slave was refused a key that the master got");
}

/// The source is back from an outage in which the slave's node has dropped the keys, and has yet to hear that.
fn back_unaware(net: &mut Net, keys: &Served) -> FaultId {
    restart_later(net, &[B]);
    let down = net.kill(A, DiskFate::Kept);
    net.wait(OUTLASTS);
    assert!(!holds(net, B, keys));
    let cut = net.begin(Fault::Cut(B, Cut::Everyone));
    net.end(down);
    cut
}

fn retry(net: &mut Net, pair: &Pair, keys: &Served) {
    net.within(5 * SECOND, |net| net.ask(pair).is_ok_and(|again| again.keys == keys.keys));
}

fn collect_later(net: &mut Net, pair: &Pair, keys: &Served) {
    net.wait(10 * SECOND);
    let reply = net.collect(pair, keys);
    assert!(!matches!(reply, Err(Denied::NotFound)), "the retry's key has ended");
    reply.unwrap();
}

#[test]
fn it_is_sent_again_although_the_source_restarts_once_more() {
    let run = |restarted: &[NodeId]| {
        let pair = Pair::a_to_b().with(|request| request.retry = Some([1; 16]));
        let mut net = warm(&Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        let cut = back_unaware(&mut net, &keys);
        retry(&mut net, &pair, &keys);
        net.restart(restarted, DiskFate::Kept);
        net.end(cut);
        collect_later(&mut net, &pair, &keys);
    };
    run(&[]);
    run(&[A]);
}

#[test]
fn it_is_sent_again_although_the_session_breaks_as_the_source_hears_of_the_drop() {
    let run = |restarted: &[NodeId]| {
        let pair = Pair::a_to_b().with(|request| request.retry = Some([1; 16]));
        let mut net = warm(&Pair::a_to_b());
        let keys = net.ask(&pair).unwrap();
        let cut = back_unaware(&mut net, &keys);
        retry(&mut net, &pair, &keys);
        net.end(cut);
        let is_drop = |message: &Message| match message {
            Message::Ledger(LedgerMessage::Answer(Some(listing), _)) => {
                listing.keys.iter().any(|key| key.dropped_after_s.is_some())
            }
            other => matches!(other, Message::Ledger(LedgerMessage::Dropped(_))),
        };
        let until = net.now() + 5 * SECOND;
        net.sent.clear();
        while !net.sent.last().is_some_and(|sent| sent.packet.messages().iter().any(is_drop)) {
            assert!(net.step(until), "no drop was reported");
        }
        net.restart(restarted, DiskFate::Kept);
        collect_later(&mut net, &pair, &keys);
    };
    run(&[]);
    run(&[B]);
}

/// A backlog makes the sweep last for some steps. The retry may get new keys, if its slave can collect them.
#[test]
fn a_retry_gets_no_key_that_the_sweep_is_about_to_end() {
    let run = |pause| {
        let pair = Pair::a_to_b().with(|request| request.retry = Some([1; 16]));
        let batch = Pair::a_to_b().with(|request| request.count = 64);
        let mut net = warm(&batch);
        (0..10).for_each(|_| net.within(5 * SECOND, |net| net.ask(&batch).is_ok()));
        net.wait(SECOND);
        let first = net.ask(&pair).unwrap();
        let cut = back_unaware(&mut net, &first);
        net.wait(2 * SECOND);
        net.end(cut);
        let until = net.now() + 5 * SECOND;
        while net.status(A).counters.keys_expired == 0 {
            assert!(net.now() < until, "no sweep began");
            net.wait(MILLISECOND);
        }
        net.wait(pause);
        let mut reply = Err(Denied::NotFound);
        net.within(5 * SECOND, |net| {
            reply = net.ask(&pair);
            refusal(&reply).is_none()
        });
        collect_later(&mut net, &pair, &reply.unwrap());
    };
    run(SECOND);
    run(0);
}
