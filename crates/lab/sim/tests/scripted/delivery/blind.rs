//! A slave that cannot be told that a key took one path.

use keybraid_core::{AuditEvent, CollectRequest, Denied, Limits, NodeId, Refusal, SECOND, Secret, Served};
use keybraid_model::LinkFault;
use keybraid_sim::world::{Delivery, DiskFate, Fault, Request};

use crate::net::*;
use crate::recovery::estates::set_protocol;

const BLIND_RECORD: u8 = 16;

/// Leaves what release 0.4.0 stored at an application's first SKIP call, in a network that is not finalised.
pub(super) fn has_called_0_4_by_skip(net: &mut Net, node: NodeId, name: &str) {
    set_protocol(net, 5);
    net.wait(2 * SECOND);
    let outage = net.kill(node, DiskFate::Kept);
    let record = Secret::concat(&[&[name.len() as u8], name.as_bytes(), &[0, 1]]);
    net.world().records_mut(node.into()).unwrap().insert(vec![BLIND_RECORD, 0], record);
    net.end(outage);
    net.wait(5 * SECOND);
}

fn collect_blind(net: &mut Net, pair: &Pair, keys: &Served) -> Reply {
    let Request::Collect(request) = pair.collection(keys) else { unreachable!() };
    net.call(
        pair.request.slave_node,
        Request::Collect(CollectRequest { is_blind: true, ..request }),
        Delivery::Whole,
    )
    .unwrap()
}

fn one_path() -> Net {
    Net::warm_with(&[(A, R1), (R1, B), (R1, R2), (R2, R3), (R3, R4)], Limits::default())
}

#[test]
fn the_master_of_one_that_called_0_4_is_refused_unless_it_accepts_such_keys() {
    let (mut net, pair) = (one_path(), Pair::a_to_b());
    has_called_0_4_by_skip(&mut net, B, "slave-0");
    for _ in 0..2 {
        net.wait(3 * SECOND);
        assert_eq!(refusal(&net.ask(&pair)), Some(Refusal::Shortage));
        net.restart(&[A, B], DiskFate::Kept);
    }
    net.wait(5 * SECOND);
    assert!(net.rekey(&Pair::new(1, A, B)).single_path);
    assert!(net.rekey(&pair.with(|request| request.slave_accepts_single_path = true)).single_path);
}

#[test]
fn a_key_that_it_is_refused_is_not_recorded_as_delivered() {
    let (mut net, pair) = (one_path(), Pair::a_to_b());
    net.world().trail(B.into());
    let keys = net.ask(&pair).unwrap();
    assert_eq!(collect_blind(&mut net, &pair, &keys).unwrap_err(), Denied::SinglePath);
    net.wait(SECOND);
    assert!(net.world().trail(B.into()).iter().all(|entry| entry.event != AuditEvent::Delivered));
    assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
}

#[test]
fn it_is_still_known_and_spared_after_any_nodes_crash_or_both_ends_lose_their_disks() {
    for (nodes, disk) in [(&EVERY_NODE[..], DiskFate::Kept), (&[A, B], DiskFate::Empty)] {
        let mut net = one_path();
        has_called_0_4_by_skip(&mut net, B, "slave-0");
        net.restart(nodes, disk);
        net.within(20 * SECOND, |net| net.try_rekey(&Pair::new(1, A, B)).is_ok());
        assert_eq!(refusal(&net.ask(&Pair::a_to_b())), Some(Refusal::Shortage));
        collect_blind(&mut net, &Pair::a_to_b(), &Served::default()).unwrap();
    }
}

#[test]
fn no_new_caller_is_noted_and_the_known_ones_are_forgotten_after_finalise() {
    let mut net = one_path();
    has_called_0_4_by_skip(&mut net, B, "slave-0");
    let denial = collect_blind(&mut net, &Pair::new(1, A, B), &Served::default()).err();
    assert_eq!(denial, Some(Denied::SinglePath));
    net.wait(70 * SECOND);
    assert_eq!(net.status(A).skip_callers, Some(vec![("slave-0".into(), 0)]));

    set_protocol(&mut net, keybraid_core::wire::AFTER_0_4);
    net.wait(70 * SECOND);
    assert!(net.rekey(&Pair::a_to_b()).single_path);
    assert!(net.world().disk(A).keys().all(|name| name[0] != BLIND_RECORD));
}

#[test]
fn a_blind_masters_key_is_not_sent_again_over_one_path() {
    let mut net = Net::warm_with(&[(A, R1), (R1, B), (A, R2), (R2, B)], Limits::default());
    let pair = Pair::a_to_b();
    has_called_0_4_by_skip(&mut net, A, "master-0");
    let keys = net.ask(&pair).unwrap();
    net.break_link(R2, B, LinkFault::Cut);
    let down = net.begin(Fault::DevicesDown);
    net.restart(&[B], DiskFate::Empty);
    net.wait(3 * SECOND);
    net.end(down);
    for _ in 0..50 {
        assert_eq!(refusal(&net.collect(&pair, &keys)), Some(Refusal::CatchingUp));
    }
}

/// L1100.
#[test]
fn a_sole_keeper_takes_no_key_from_one_that_refuses_one_path_with_the_standby_or_without() {
    for loses_standby in [false, true] {
        let (mut net, pair) = (one_path(), Pair::new(0, A, A).with(|it| it.refuse_single_path = true));
        net.world().add_standby(A);
        net.wait(5 * SECOND);
        let issued = [(); 3].map(|()| (net.ask(&pair).unwrap(), net.wait(5 * SECOND)).0);
        if loses_standby {
            net.world().remove_standby(A);
            net.wait(10 * SECOND);
        }
        for keys in issued {
            assert_eq!(collect_blind(&mut net, &pair, &keys).unwrap().keys, keys.keys);
        }
    }
}

/// No call of the slave's has shown which interface it uses.
#[test]
fn there_the_keys_of_any_other_slave_outlive_both_disks() {
    let (mut net, pair) = (one_path(), Pair::new(0, A, A));
    net.world().add_standby(A);
    net.wait(5 * SECOND);
    net.rekey(&Pair::new(1, A, A));
    net.wait(SECOND);
    let keys = net.ask(&pair).unwrap();
    net.restart(&[A], DiskFate::Empty);
    net.wait(10 * SECOND);
    assert!(net.collect_within(5 * SECOND, &pair, &keys).single_path);
}
