//! A slave that cannot be told that a key took one path.

use keybraid_core::{AuditEvent, CollectRequest, Denied, Limits, Refusal, SECOND, Served};
use keybraid_sim::world::{Delivery, DiskFate, Request};

use crate::net::*;

fn collect_blind(net: &mut Net, keys: &Served) -> Reply {
    let Request::Collect(request) = Pair::a_to_b().collection(keys) else { unreachable!() };
    net.call(B, Request::Collect(CollectRequest { is_blind: true, ..request }), Delivery::Whole).unwrap()
}

fn one_path() -> Net {
    Net::warm_with(&[(A, R1), (R1, B), (R1, R2), (R2, R3), (R3, R4)], Limits::default())
}

#[test]
fn its_master_is_refused_from_its_first_call_on_unless_it_accepts_such_keys() {
    let (mut net, pair) = (one_path(), Pair::a_to_b());
    collect_blind(&mut net, &Served::default()).unwrap();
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
    assert_eq!(collect_blind(&mut net, &keys).unwrap_err(), Denied::SinglePath);
    net.wait(SECOND);
    assert!(net.world().trail(B.into()).iter().all(|entry| entry.event != AuditEvent::Delivered));
    assert!(!net.collect(&pair, &keys).unwrap().possible_repeat);
}

#[test]
fn it_is_still_spared_after_any_nodes_crash_or_both_ends_lose_their_disks() {
    for (nodes, disk) in [(&EVERY_NODE[..], DiskFate::Kept), (&[A, B], DiskFate::Empty)] {
        let mut net = one_path();
        collect_blind(&mut net, &Served::default()).unwrap();
        net.restart(nodes, disk);
        net.within(20 * SECOND, |net| net.try_rekey(&Pair::new(1, A, B)).is_ok());
        assert_eq!(refusal(&net.ask(&Pair::a_to_b())), Some(Refusal::Shortage));
    }
}
