//! What earlier releases stored for retries.

use std::hash::BuildHasher;

use keybraid_core::*;
use keybraid_sim::world::{Delivery, DiskFate, Request};
use keybraid_store::convert::Conversion;

use crate::mid_call::WITH_OWN_RECORDS;
use crate::net::*;
use crate::recovery::estates::set_protocol;

/// Written by that release at node 5, for one key and the token `[1; 16]`.
const RECORD: (&[u8], &[u8]) = (
    b"\x07\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01\x01",
    b"\x01\x10\x19\xdc\xfa\xb4\x00\x00\x80\x00\x80\x00\x11\xfd\x6d\xb3\x09\xd2\x20\
      \x89\x39\x20\x08\xd7\xc5\x74\x12\xa8\xb9\x4d\xd7\x35\x70\xf7\xc9\x2b\x8c\
      \x06\x83\xbe\xa6\x6b\x89\x1d\x0d\x6f\xce\x48\x1a\xc1\x9f\x00\x00",
);

pub fn convert(
    records: &mut std::collections::HashMap<RecordKey, Secret, impl BuildHasher>,
    node: NodeId,
    last_holders: Revocations,
) {
    // The rest of the disk is of today's format.
    const NOTE_AND_POSITION: [u8; 2] = [1, 9];
    let old = records.iter().filter(|(name, _)| !NOTE_AND_POSITION.contains(&name[0]));
    for (name, value) in (Conversion { node, last_holders }).changes(old).unwrap() {
        _ = if let Some(value) = value { records.insert(name, value) } else { records.remove(&name) };
    }
}

#[test]
fn a_stored_reply_answers_its_retry_and_is_then_erased() {
    let mut net = Net::warm_with(THREE_PATHS, Limits { key_lifetime_s: 30, ..Limits::default() });
    let (id, key) = (KeyId(uuid::Uuid::from_slice(&RECORD.1[2..18]).unwrap()), &RECORD.1[19..51]);
    let [source, destination] = [A, B].map(|node| net.kill(node, DiskFate::Kept));
    let records = net.world().records_mut(B.into()).unwrap();
    records.insert(RECORD.0.to_vec(), Secret::copy_of(RECORD.1));
    convert(records, B, Revocations::default());
    net.end(destination);
    net.wait(5 * SECOND);

    let mut collect = |retry, revoked| {
        let (master, slave, ids) = ("master-0".into(), "slave-0".into(), vec![id]);
        let request = CollectRequest { master, slave, ids, retry, revoked, ..Default::default() };
        net.call(B, Request::Collect(request), Delivery::Whole).unwrap()
    };
    for (retry, revoked) in [(None, [0, 0]), (Some([2; 16]), [0, 0]), (Some([1; 16]), [0, 1])] {
        assert_eq!(collect(retry, revoked).unwrap_err(), Denied::NotFound);
    }
    let served = collect(Some([1; 16]), [0, 0]).unwrap();
    assert!(served.keys[0].1.expose() == key && served.possible_repeat);
    net.end(source);
    net.wait(30 * SECOND);
    assert!(!net.disk_holds(B, key) && !net.disk_holds(A, key));
}

/// W695. Release 0.2.0 got each key or share back with a memo, and no owner.
#[test]
fn a_token_that_only_memos_have_is_converted() {
    const KEY_RECORD: u8 = 5;
    for (slave_node, holders) in [(B, &[B][..]), (A, &[R1, R2])] {
        let mut net = Net::warm();
        set_protocol(&mut net, WITH_OWN_RECORDS);
        let call = Pair::new(0, A, slave_node).with(|it| it.retry = Some([7; 16]));
        let joined = net.rekey(&Pair::new(1, A, A)).keys[0].0.untagged();
        let ask = |to: &NodeId| {
            net.ask(&Pair::new(2 + to.0 as u32, A, *to).with(|it| it.retry = Some([to.0 as u8; 16])))
        };
        let parts = Vec::from_iter(holders.iter().map(ask).map(|it| it.unwrap().keys.remove(0)));
        net.wait(10 * SECOND);
        set_protocol(&mut net, wire::AFTER_0_4);
        let recorder = net.recorder(A).unwrap();
        let outages = [A, recorder].map(|node| net.kill(node, DiskFate::Kept));
        net.world().records_mut(recorder.into()).unwrap().retain(|name, _| name[0] != RECORDED_RECORD);
        let (records, mut whole) = (net.world().records_mut(A.into()).unwrap(), Secret::zeroed(32));
        for (id, key) in &parts {
            let is_its = |name: &[u8]| name[0] == KEY_RECORD && name.ends_with(id.untagged().0.as_bytes());
            let (_, value) = records.iter_mut().find(|(name, _)| is_its(name)).unwrap();
            let (of, shares) = if slave_node == A { (joined, 2u8) } else { (id.untagged(), 0) };
            let memo = encode_secret(&Some((of, Some(([7u8; 16], [0u32; 2])), shares)));
            let (secrets, no_owner) = (&value.expose()[..2 + 32 + 16], [0; 8]);
            *value = Secret::concat(&[secrets, &no_owner, memo.expose()]);
            whole.xor(key.expose());
        }
        convert(records, A, Revocations::default());
        outages.into_iter().for_each(|fault| net.end(fault));
        net.wait(10 * SECOND);
        let again = net.call(A, Request::Issue(call.request), Delivery::Whole).unwrap().unwrap();
        assert!(again.keys[0].1 == whole, "the retry got another key");
        // The checker has seen the same bytes go to other pairs, so it is not asked.
        std::mem::forget(net);
    }
}
