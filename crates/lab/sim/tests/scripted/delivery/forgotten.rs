//! No trail calls a collected key expired, although the slave's node has lost the disk that knew of it.

use std::sync::Arc;

use keybraid_core::{AuditEvent, Limits, Micros, NodeId, Revocations, SECOND, Served};
use keybraid_sim::world::{Delivery, DiskFate};

use crate::net::*;

/// What any trail says of the ends of keys.
fn endings(net: &mut Net) -> Vec<AuditEvent> {
    let of = |node: NodeId| Vec::from_iter(net.world().trail(node.into()).iter().map(|it| it.event));
    let events = EVERY_NODE.map(of).into_iter().flatten();
    events.filter(|event| matches!(event, AuditEvent::Expired | AuditEvent::Unknown)).collect()
}

fn with_waiting_key(pair: &Pair) -> (Net, Served) {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 30, ..Limits::default() });
    net.rekey_for(5 * SECOND, pair);
    endings(&mut net);
    let keys = net.ask(pair).unwrap();
    net.wait(3 * SECOND);
    (net, keys)
}

/// The slave collects a key while its source hears nothing. Its node then has an empty disk, or one from `age` before.
fn collect_and_lose_the_disk(pair: &Pair, age: Option<Micros>) -> (Net, Served) {
    let (mut net, keys) = with_waiting_key(pair);
    let outage = (pair.request.slave_node != A).then(|| net.kill(A, DiskFate::Kept));
    net.wait(3 * SECOND);
    let disk = age.map_or(DiskFate::Empty, |_| net.back_up());
    net.wait(age.unwrap_or(0));
    net.collect_with(pair, &keys, Delivery::Unconfirmed).unwrap().unwrap();
    net.restart(&[pair.request.slave_node], disk);
    outage.into_iter().for_each(|outage| net.end(outage));
    net.wait(5 * SECOND);
    (net, keys)
}

/// W2310.
#[test]
fn a_key_that_a_lost_disk_delivered_is_not_recorded_as_expired() {
    let mut wrong = Vec::new();
    for pair in [Pair::a_to_b(), Pair::new(0, A, A)] {
        for age in [None, Some(5 * SECOND), Some(0)] {
            for restarted in [&[][..], &[A, B]] {
                let (mut net, keys) = collect_and_lose_the_disk(&pair, age);
                net.restart(restarted, DiskFate::Kept);
                net.wait(40 * SECOND);
                assert!(!net.disk_holds(A, keys.keys[0].1.expose()), "the key has not ended");
                if endings(&mut net).contains(&AuditEvent::Expired) {
                    wrong.push((pair.request.slave_node, age, restarted));
                }
            }
        }
    }
    assert_eq!(wrong, []);
}

/// W3552.
#[test]
fn nor_is_it_after_a_short_rollback_if_the_recorder_has_restarted() {
    let pair = Pair::a_to_b();
    let (mut net, keys) = with_waiting_key(&pair);
    let source = net.kill(A, DiskFate::Kept);
    net.wait(3 * SECOND);
    let disk = net.back_up();
    net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().unwrap();
    let recorder = net.recorder(B).unwrap();
    let destination = net.kill(B, disk);
    net.restart(&[recorder], DiskFate::Kept);
    net.wait(SECOND);
    [destination, source].into_iter().for_each(|outage| net.end(outage));
    net.wait(45 * SECOND);
    assert!(!net.disk_holds(A, keys.keys[0].1.expose()), "the key has not ended");
    assert_eq!(endings(&mut net), [AuditEvent::Unknown]);
    net.ask(&pair).unwrap();
    net.wait(40 * SECOND);
    assert_eq!(endings(&mut net), [AuditEvent::Unknown, AuditEvent::Expired], "a later key is in doubt");
}

/// W3722 and W3786. Its pads come back before or after its deposits, by when its keepers do.
#[test]
fn nor_is_a_key_within_a_site_that_comes_back_from_its_keepers() {
    let pair = Pair::new(0, A, A);
    let endings_after = |pause: Micros| {
        let mut net = Net::warm();
        net.rekey_for(8 * SECOND, &pair);
        endings(&mut net);
        let [keys, later] = [(); 2].map(|()| net.ask(&pair).unwrap());
        net.wait(3 * SECOND);
        let keepers = net.pads_of(&keys).into_iter().map(|(stock, _)| stock.destination);
        let down = Vec::from_iter(keepers.map(|keeper| net.kill(keeper, DiskFate::Kept)));
        net.collect_within(SECOND, &pair, &keys);
        net.wait(2 * SECOND);
        net.collect_within(SECOND, &pair, &later);
        net.restart(&[A], DiskFate::Empty);
        net.wait(pause);
        down.into_iter().for_each(|outage| net.end(outage));
        net.wait(15 * SECOND);
        assert!(net.disk_holds(A, keys.keys[0].1.expose()), "the test stages nothing");
        let counts = [(pair.request.master.clone(), 1)].into_iter().collect();
        let revocations = Arc::new(Revocations { counts, ..Default::default() });
        net.world().reconfigure(A, |config| config.revocations = revocations.clone());
        net.wait(5 * SECOND);
        endings(&mut net)
    };
    let all = [0, 1, 3, 7, 13, 29, 53].map(|tenths| endings_after(tenths * SECOND / 10));
    assert!(
        all.iter().all(|it| it.contains(&AuditEvent::Unknown) && !it.contains(&AuditEvent::Expired)),
        "{all:?}"
    );
}

#[test]
fn nor_is_it_once_its_source_has_lost_a_disk_too() {
    let (mut net, _) = collect_and_lose_the_disk(&Pair::a_to_b(), None);
    net.restart(&[A], DiskFate::Empty);
    net.wait(45 * SECOND);
    assert_eq!(endings(&mut net), [AuditEvent::Unknown]);
}

#[test]
fn nor_if_the_slaves_node_ends_it_alone() {
    let pair = Pair::a_to_b();
    let (mut net, _) = collect_and_lose_the_disk(&pair, None);
    net.kill(A, DiskFate::Kept);
    let counts = [(pair.request.master.clone(), 1)].into_iter().collect();
    let revocations = Arc::new(Revocations { counts, ..Default::default() });
    net.world().reconfigure(B, |config| config.revocations = revocations.clone());
    net.wait(5 * SECOND);
    assert_eq!(endings(&mut net), [AuditEvent::Unknown]);
}

#[test]
fn a_key_from_after_the_loss_is_still_recorded_as_expired() {
    let pair = Pair::a_to_b();
    let (mut net, _) = collect_and_lose_the_disk(&pair, None);
    net.ask(&pair).unwrap();
    net.wait(40 * SECOND);
    assert_eq!(endings(&mut net), [AuditEvent::Unknown, AuditEvent::Expired]);
}

#[test]
fn and_so_is_one_that_has_only_waited_through_a_crash() {
    let (mut net, _) = with_waiting_key(&Pair::a_to_b());
    net.restart(&[B], DiskFate::Kept);
    net.wait(40 * SECOND);
    assert_eq!(endings(&mut net), [AuditEvent::Expired]);
}
