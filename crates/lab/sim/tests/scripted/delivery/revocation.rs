//! A revoked holder's keys stay dead when its name is enrolled again, and no other key is erased.

use std::collections::BTreeMap;
use std::sync::Arc;

use keybraid_core::wire::Shares;
use keybraid_core::{
    AuditEvent, Denied, KeyId, MILLISECOND, NodeId, Refusal, RetryToken, Revocations, Revoked, SECOND,
    Secret, Served,
};
use keybraid_sim::world::{Delivery, DiskFate, Fault, Partition};

use crate::net::*;

/// Tells these nodes, and returns the pair's new holders.
fn revoke(net: &mut Net, nodes: &[NodeId], revoked: Revoked) -> Pair {
    let counts = Arc::new(Revocations {
        counts: ["master-0".into(), "slave-0".into()].into_iter().zip(revoked).collect(),
        ..Default::default()
    });
    nodes
        .iter()
        .for_each(|node| net.world().reconfigure(*node, |config| config.revocations = counts.clone()));
    net.wait(MILLISECOND);
    Pair::a_to_b().with(|request| request.revoked = revoked)
}

fn is_erased(net: &Net, keys: &Served) -> bool {
    [A, B].iter().all(|node| !net.disk_holds(*node, keys.keys[0].1.expose()))
}

#[test]
fn keys_are_erased_although_the_masters_node_has_restarted_or_was_down() {
    for (revoked, is_down) in [([1, 0], false), ([0, 1], false), ([1, 0], true)] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        let (keys, other) = (net.ask(&pair).unwrap(), net.ask(&Pair::new(1, A, B)).unwrap());
        net.wait(3 * SECOND);
        net.restart(&[A], DiskFate::Kept);
        let down = is_down.then(|| net.kill(A, DiskFate::Kept));
        let heirs = revoke(&mut net, &EVERY_NODE, revoked);
        assert_eq!(net.collect(&heirs, &keys).unwrap_err(), Denied::NotFound);
        down.into_iter().for_each(|down| net.end(down));
        net.within(5 * SECOND, |net| is_erased(net, &keys));
        net.collect(&Pair::new(1, A, B), &other).unwrap();
        net.within(5 * SECOND, |net| net.try_rekey(&heirs).is_ok());
    }
}

#[test]
fn a_key_is_dead_although_no_node_remembers_whose_it_was() {
    let mut net = Net::warm();
    let keys = net.ask(&Pair::a_to_b()).unwrap();
    net.restart(&[A], DiskFate::Empty);
    let heirs = revoke(&mut net, &EVERY_NODE, [2, 1]);
    net.wait(10 * SECOND);
    assert_eq!(net.collect(&heirs, &keys).unwrap_err(), Denied::NotFound);
}

#[test]
fn keys_that_were_sent_are_erased_and_the_old_token_gets_new_ones() {
    let (mut net, with_token) =
        (Net::warm(), |pair: Pair| pair.with(|request| request.retry = Some([1; 16])));
    let keys = net.rekey(&with_token(Pair::a_to_b()));
    net.wait(3 * SECOND);
    let heirs = with_token(revoke(&mut net, &EVERY_NODE, [1, 0]));
    assert_eq!(net.collect(&heirs, &keys).unwrap_err(), Denied::NotFound);
    assert_ne!(net.ask(&heirs).unwrap().keys, keys.keys);
    net.within(5 * SECOND, |net| is_erased(net, &keys));
}

#[test]
fn a_call_that_a_lagging_standby_admitted_is_not_served() {
    let (mut net, old) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&old).unwrap();
    revoke(&mut net, &EVERY_NODE, [1, 0]);
    assert_eq!(
        [net.ask(&old), net.collect(&old, &keys)].each_ref().map(refusal),
        [Some(Refusal::CatchingUp); 2]
    );
}

#[test]
fn a_node_that_knows_of_fewer_revocations_erases_nothing() {
    let mut net = Net::warm();
    let heirs = revoke(&mut net, &EVERY_NODE, [1, 1]).with(|request| request.retry = Some([1; 16]));
    let keys = net.ask(&heirs).unwrap();
    revoke(&mut net, &[A], [0, 0]);
    net.restart(&[A], DiskFate::Kept);
    net.wait(10 * SECOND);
    net.collect(&heirs, &keys).unwrap();
}

/// Format 4 had neither counts in its tags nor records of terms.
fn make_format_4(net: &mut Net, node: NodeId) {
    const TERMS_RECORD: u8 = 12;
    net.world().records_mut(node.into()).unwrap().retain(|name, _| name[0] != TERMS_RECORD);
    // Nor had it wraps.
    type Issued<'a> = Option<(KeyId, &'a str, &'a str, Option<RetryToken>)>;
    type Key<'a> = (Option<&'a [u8]>, [u8; 16], bool, Issued<'a>, bool, Shares, Revoked, Vec<RetryToken>);
    let own_keys = [5, node.0 as u8, node.0 as u8];
    for (_, value) in
        net.world().records_mut(node.into()).unwrap().iter_mut().filter(|it| it.0.starts_with(&own_keys))
    {
        let (_, rest) = postcard::take_from_bytes::<Key>(value.expose()).unwrap();
        *value = Secret::copy_of(&value.expose()[..value.len() - rest.len()]);
    }
    forget_recordings(net, node);
}

/// No release had recorders.
fn forget_recordings(net: &mut Net, node: NodeId) {
    let of_node = [RECORDED_RECORD, node.0 as u8];
    for other in EVERY_NODE {
        if net.world().disk(other).keys().any(|name| name.starts_with(&of_node)) {
            let down = net.world().node(other).is_some().then(|| net.kill(other, DiskFate::Kept));
            net.world().records_mut(other.into()).unwrap().retain(|name, _| !name.starts_with(&of_node));
            down.into_iter().for_each(|down| net.end(down));
        }
    }
}

/// As the store does at the next start, where the first pair has these counts.
fn convert(net: &mut Net, node: NodeId, counts: Revoked) {
    convert_among(net, node, counts, 0);
}

/// That many other names have been revoked too.
fn convert_among(net: &mut Net, node: NodeId, [master, slave]: Revoked, others: usize) {
    let others = (0..others).map(|number| (format!("other-{number}").into(), 1));
    let counts = [("master-0".into(), master), ("slave-0".into(), slave)].into_iter().chain(others);
    let last_holders = BTreeMap::from_iter(counts.filter(|(_, count)| *count > 0)).into();
    super::released::convert(net.world().records_mut(node.into()).unwrap(), node, last_holders);
}

#[test]
fn keys_that_wait_at_an_upgrade_live_until_the_next_revocation() {
    let (mut net, with_token) =
        (Net::warm(), |pair: Pair| pair.with(|request| request.retry = Some([1; 16])));
    let retried = net.ask(&with_token(Pair::a_to_b())).unwrap();
    let [first, second, third] = [(); 3].map(|()| net.ask(&Pair::a_to_b()).unwrap());
    net.wait(3 * SECOND);
    let down = [A, B].map(|node| net.kill(node, DiskFate::Kept));
    [A, B].into_iter().for_each(|node| make_format_4(&mut net, node));
    let pair = revoke(&mut net, &EVERY_NODE, [2, 1]);
    [A, B].into_iter().for_each(|node| convert(&mut net, node, [2, 1]));
    down.into_iter().for_each(|down| net.end(down));
    net.wait(10 * SECOND);
    net.collect(&pair, &first).unwrap();
    assert_eq!(net.ask(&with_token(pair.clone())).unwrap().keys, retried.keys);
    net.rekey(&pair);

    net.restart(&[B], DiskFate::Empty);
    net.wait(10 * SECOND);
    net.restart(&[A, B], DiskFate::Kept);
    net.collect_within(5 * SECOND, &pair, &second);
    let heirs = revoke(&mut net, &[B], [3, 1]);
    assert_eq!(net.collect(&heirs, &third).unwrap_err(), Denied::NotFound);
}

/// The slave's node goes back to its disk from before the upgrade. Returns what the pair's latest holders then get.
fn collect_from_a_disk_of_format_4(
    pair: Pair,
    at_upgrade: Revoked,
    later: Revoked,
    others: usize,
) -> Result<(), Denied> {
    let (mut net, home) = (Net::warm(), pair.request.slave_node);
    let keys = net.ask(&pair).unwrap();
    // Nor did it say whose each key was.
    let down = net.kill(A, DiskFate::Empty);
    net.wait(SECOND);
    // A key within the node comes back only by its deed.
    if home != A {
        forget_recordings(&mut net, A);
    }
    net.end(down);
    net.wait(10 * SECOND);
    let down = EVERY_NODE.map(|node| net.kill(node, DiskFate::Kept));
    EVERY_NODE.into_iter().for_each(|node| make_format_4(&mut net, node));
    let copy = net.back_up();
    revoke(&mut net, &EVERY_NODE, at_upgrade);
    EVERY_NODE.into_iter().for_each(|node| convert_among(&mut net, node, at_upgrade, others));
    down.into_iter().for_each(|down| net.end(down));
    net.wait(10 * SECOND);
    revoke(&mut net, &EVERY_NODE, later);
    net.wait(10 * SECOND);
    let down = net.kill(home, copy);
    convert_among(&mut net, home, later, others);
    net.wait(SECOND / 10);
    net.end(down);
    net.wait(10 * SECOND);
    // What it has heard must be on its disk.
    let down = (home != A).then(|| net.kill(A, DiskFate::Kept));
    net.restart(&[home], DiskFate::Kept);
    net.wait(10 * SECOND);
    let answer = net.collect(&pair.with(|request| request.revoked = later), &keys).map(drop);
    down.into_iter().for_each(|down| net.end(down));
    answer
}

#[test]
fn a_disk_from_before_the_upgrade_revives_no_key_and_loses_none() {
    for (at_upgrade, later) in [([0, 0], [0, 1]), ([2, 1], [3, 1]), ([2, 1], [2, 1])] {
        let expected = if at_upgrade == later { Ok(()) } else { Err(Denied::NotFound) };
        assert_eq!(
            collect_from_a_disk_of_format_4(Pair::a_to_b(), at_upgrade, later, 0),
            expected,
            "{later:?}"
        );
    }
    let within_a = |later| collect_from_a_disk_of_format_4(Pair::new(0, A, A), [2, 1], later, 0);
    assert_eq!(within_a([2, 1]), Ok(()));
    assert_eq!(within_a([2, 2]), Err(Denied::NotFound));
}

#[test]
fn nor_does_it_revive_one_among_many_revoked_names() {
    for others in [254, 255, 2047, 40_000] {
        let among = |later| collect_from_a_disk_of_format_4(Pair::new(0, A, A), [2, 1], later, others);
        assert_eq!(among([2, 2]), Err(Denied::NotFound), "the next holder got the key, among {others}");
        assert_eq!(among([2, 1]), Ok(()), "its holder lost the key, among {others}");
    }
}

/// The whole machine goes back, so it is upgraded under counts from before the key's holders.
#[test]
fn the_counts_of_a_master_node_from_long_before_the_upgrade_kill_no_key() {
    let mut net = Net::warm();
    net.ask(&Pair::a_to_b()).unwrap();
    net.wait(3 * SECOND);
    let down = net.kill(A, DiskFate::Kept);
    make_format_4(&mut net, A);
    let copy = net.back_up();
    net.end(down);
    net.wait(10 * SECOND);
    let keys = net.ask(&Pair::a_to_b()).unwrap();
    net.wait(3 * SECOND);
    let down = [net.kill(A, copy), net.kill(B, DiskFate::Kept)];
    [A, B].into_iter().for_each(|node| make_format_4(&mut net, node));
    let pair = revoke(&mut net, &[B], [2, 1]);
    convert(&mut net, A, [0, 0]);
    convert(&mut net, B, [2, 1]);
    net.end(down[1]);
    net.wait(10 * SECOND);
    net.end(down[0]);
    net.wait(10 * SECOND);
    revoke(&mut net, &EVERY_NODE, [2, 1]);
    net.restart(&[A], DiskFate::Kept);
    net.wait(10 * SECOND);
    net.collect(&pair, &keys).unwrap();
}

fn expired_at(net: &mut Net, node: NodeId) -> usize {
    net.world().trail(node.into()).iter().filter(|entry| entry.event == AuditEvent::Expired).count()
}

#[test]
fn keys_are_erased_although_the_masters_node_has_lost_its_disk() {
    for (pair, disk) in [
        (Pair::a_to_b(), DiskFate::Kept),
        (Pair::a_to_b(), DiskFate::Empty),
        (Pair::new(0, A, A), DiskFate::Empty),
    ] {
        let mut net = Net::warm();
        let keys = net.ask(&pair).unwrap();
        net.wait(3 * SECOND);
        net.restart(&[A], disk);
        net.wait(3 * SECOND);
        assert!(net.disk_holds(A, keys.keys[0].1.expose()));
        let before = expired_at(&mut net, A) + expired_at(&mut net, B);
        revoke(&mut net, &EVERY_NODE, [1, 0]);
        net.within(5 * SECOND, |net| is_erased(net, &keys));
        let entries = expired_at(&mut net, A) + expired_at(&mut net, B) - before;
        assert_eq!(entries, 1);
    }
}

#[test]
fn keys_are_erased_although_no_node_remembers_whose_they_are() {
    // The source has yet to tell, or the destination forgets in its turn.
    for (wait, lost) in [(0, &[A][..]), (3 * SECOND, &[A, B])] {
        let mut net = Net::warm();
        let keys = net.ask(&Pair::a_to_b()).unwrap();
        net.wait(wait);
        for node in lost {
            net.restart(&[*node], DiskFate::Empty);
            net.wait(10 * SECOND);
        }
        let heirs = revoke(&mut net, &EVERY_NODE, [1, 0]);
        net.wait(10 * SECOND);
        assert_eq!(net.collect(&heirs, &keys).unwrap_err(), Denied::NotFound);
        assert!(is_erased(&net, &keys), "the key is still on a disk after {lost:?} lost theirs");
    }
}

/// The source issues the key in a minority, with or without its recorder.
#[test]
fn and_although_the_source_had_no_recorder() {
    let is_erased_with = |has_recorder: bool| {
        let mut net = Net::warm();
        net.rekey_for(SECOND, &Pair::a_to_b());
        let recorder = net.recorder(A).unwrap();
        let relay =
            [R1, R2].into_iter().find(|it| *it != recorder).filter(|_| !has_recorder).unwrap_or(recorder);
        let split = net.begin(Fault::Partition(Partition::of(vec![A, B, relay])));
        let keys = net.ask(&Pair::a_to_b()).unwrap();
        let down = net.kill(A, DiskFate::Empty);
        if !has_recorder {
            net.restart(&[B], DiskFate::Kept);
        }
        net.wait(SECOND);
        [split, down].into_iter().for_each(|fault| net.end(fault));
        net.wait(10 * SECOND);
        let heirs = revoke(&mut net, &EVERY_NODE, [1, 0]);
        net.wait(10 * SECOND);
        assert_eq!(net.collect(&heirs, &keys).unwrap_err(), Denied::NotFound);
        is_erased(&net, &keys)
    };
    assert!(is_erased_with(true));
    assert!(is_erased_with(false), "the key is still on a disk");
}

#[test]
fn a_key_that_its_slave_was_sent_is_not_recorded_as_expired_after_a_restart() {
    // The source has heard and its destination is then down, or it has yet to hear.
    for (has_heard, wait) in [(true, 3 * SECOND), (false, 0)] {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        expired_at(&mut net, A);
        let keys = net.ask(&pair).unwrap();
        net.wait(3 * SECOND);
        net.collect_with(&pair, &keys, Delivery::Unconfirmed).unwrap().unwrap();
        net.wait(wait);
        let down = net.kill(A, DiskFate::Kept);
        has_heard.then(|| net.kill(B, DiskFate::Kept));
        revoke(&mut net, &[A], [1, 0]);
        net.end(down);
        net.wait(5 * SECOND);
        assert!(!net.disk_holds(A, keys.keys[0].1.expose()));
        assert_eq!(expired_at(&mut net, A), 0);
    }
}

#[test]
fn a_stream_of_revocations_does_not_put_off_an_erasure_whose_source_is_down() {
    let mut net = Net::warm();
    let keys = net.ask(&Pair::a_to_b()).unwrap();
    net.wait(3 * SECOND);
    net.kill(A, DiskFate::Kept);
    for count in 1..=50 {
        revoke(&mut net, &[B], [count, 0]);
        net.wait(99 * MILLISECOND);
    }
    assert!(!net.disk_holds(B, keys.keys[0].1.expose()));
}

#[test]
fn a_node_that_is_cut_off_would_soon_stop_serving_a_slave_that_the_others_have_revoked() {
    let (mut net, pair) = (Net::warm(), Pair::a_to_b());
    let keys = net.ask(&pair).unwrap();
    net.wait(SECOND);
    net.begin(Fault::Partition(Partition::of(vec![B])));
    revoke(&mut net, &[A, R1, R2, R3, R4], [0, 1]);
    net.wait(600 * SECOND);
    let is_served = net.collect(&pair, &keys).is_ok();
    keybraid_bugs::open_bug("A2442", "ten minutes later", || {
        assert!(!is_served, "he got a key ten minutes later")
    });
}
